#!/usr/bin/env bash
# Retrains a click model on a sliding window, validates it and releases it.
#
# Usage: DUALGAP_CLUSTER=URL retrain.sh LOG_DIRECTORY [WINDOW] [MIN_AUC]
#
# LOG_DIRECTORY has one complete TSV file per hour, with names that sort by time. The newest file
# validates the model that the WINDOW before it, such as 24h, trains. Run this after each new file,
# and repeat a run that has failed. After a rollback, pause the scheduler: every run releases a model.
set -euo pipefail

# Runs on this machine wait for each other, so that an older model is never released last.
exec {lock_descriptor}>>"${TMPDIR:-/tmp}/dualgap-retrain-$UID.lock"
flock "$lock_descriptor"

files=("$1"/*.tsv)

# Only new and corrected files are parsed, and the oldest hour expires in the same commit.
dualgap import "${files[@]:0:${#files[@]}-1}" --dataset hourly-window --overwrite \
  --time-column time --window "${2:-24h}" --label-column clicked --features 65536 \
  --feature-columns price,site,advertiser,country,device --numeric-columns price

# The first run has no certified version to start from, and starts cold.
dualgap train --dataset hourly-window --model hourly-staging --l2 10/n --half-life 12h --warm-start

metrics=$(dualgap evaluate "${files[-1]}" --model hourly-staging --calibration-bins 10 --json)
python3 "$(dirname "$0")/release_gate.py" "${3:-0.6}" <<<"$metrics"

dualgap promote --model hourly --from hourly-staging:certified
