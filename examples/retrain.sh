#!/usr/bin/env bash
# Retrains a click model on a sliding window, validates it and releases it.
#
# Usage: DUALGAP_CLUSTER=URL retrain.sh LOG_DIRECTORY [WINDOW] [MIN_AUC]
#
# LOG_DIRECTORY has one complete TSV file per hour, with names that sort by time. The newest file
# validates the model that the WINDOW before it, such as 24h, trains. Run this after each new file,
# and repeat a run that has failed. A repetition with the same rows releases nothing twice.
set -euo pipefail

# Runs share a dataset and a staging model, so those on this machine wait for each other.
exec {lock_descriptor}>>"${TMPDIR:-/tmp}/dualgap-retrain-$UID.lock"
flock "$lock_descriptor"

files=("$1"/*.tsv)
run_state=(python3 "$(dirname "$0")/run_state.py")
"${run_state[@]}" wait hourly-staging

# Only new and corrected files are parsed, and the oldest hour expires in the same commit.
dualgap import "${files[@]:0:${#files[@]}-1}" --dataset hourly-window --overwrite \
  --time-column time --window "${2:-24h}" --label-column clicked --features 65536 \
  --feature-columns price,site,advertiser,country,device --numeric-columns price

# After a file has been withdrawn, the newest one may be among the training rows.
"${run_state[@]}" check-holdout "${files[-1]}" hourly-window

# The first run starts cold. A repeated run attaches to its job, unless the rows have changed.
job_id=$("${run_state[@]}" job-id "hourly-$(basename "${files[-1]}" .tsv)" hourly-window)
result=$(
  dualgap train --dataset hourly-window --model hourly-staging --l2 10/n --half-life 12h \
    --warm-start --job-id "$job_id" --json
)
# Unlike `certified`, a number names the same version when it is validated and when it is released.
version=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["version"])' <<<"$result")

metrics=$(
  dualgap evaluate "${files[-1]}" --model hourly-staging --version "$version" \
    --calibration-bins 10 --json
)
python3 "$(dirname "$0")/release_gate.py" "${3:-0.6}" <<<"$metrics"

# With --if-newer, a rollback holds until there are newer rows, and older rows are never released.
release=$("${run_state[@]}" release "$job_id" hourly)
if [[ -z $release ]]; then
  dualgap promote --model hourly --from "hourly-staging:$version" --if-newer
fi
