#!/usr/bin/env bash
# Refreshes a click and a conversion model for each market, from one import.
#
# Usage: DUALGAP_CLUSTER=URL markets.sh LOG_DIRECTORY MARKET...
#
# LOG_DIRECTORY has the files of `dualgap generate --schema logs`. Run this after each new hour.
set -euo pipefail

# With --overwrite, a file whose conversions have arrived late replaces its earlier version.
dualgap import "$1" --dataset market-logs --overwrite --time-column event_time --window 168h \
  --label-column click --extra-label-columns conversion --attribute-columns market \
  --numeric-columns user_clicks-product_sales --numeric-transform log

# A model that fails, as for a market without conversions, keeps its version and stops no other.
exit_status=0
for market in "${@:2}"; do
  for label in click conversion; do
    dualgap train --dataset market-logs --model "$label-$market" --label-column "$label" \
      --where "market=$market" --l2 10/n --half-life 72h --warm-start || {
      exit_status=$?
      echo "model $label-$market was not refreshed" >&2
    }
  done
done
exit "$exit_status"
