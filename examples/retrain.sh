#!/usr/bin/env bash
# Retrains a click model on a sliding window, validates it and releases it.
#
# Usage: DUALGAP_CLUSTER=URL retrain.sh LOG_DIRECTORY [WINDOW_SIZE] [MIN_AUC]
#
# LOG_DIRECTORY has one complete TSV file per hour, with names that sort by time. The newest file
# validates the model that the WINDOW_SIZE files before it train. Run this after each new file.
# Every step is idempotent, so a scheduler may repeat a run that failed or was killed.
set -euo pipefail

# Runs share their datasets and models, so each waits until the running one has ended.
# A run whose caller has locked LOG_DIRECTORY takes only a second lock, which other runs then take too.
second_lock=${TMPDIR:-/tmp}/dualgap-retrain-lock-$UID-$(stat -Lc %d-%i "$1") || exit 2
lock_directories=("$1" "$second_lock")
for path in /proc/$$/fd/*; do
  if [[ $path -ef $1 ]] && grep -q FLOCK "/proc/$$/fdinfo/${path##*/}"; then
    lock_directories=("$second_lock")
    mkdir -p "$second_lock"
  fi
done
for directory in "${lock_directories[@]}"; do
  [[ $directory == "$second_lock" && ! -d $directory ]] && continue
  exec {lock_descriptor}<"$directory" || exit 2
  flock "$lock_descriptor"
done

files=("$1"/*.tsv)
window_size=${2:-24}
min_auc=${3:-0.6}
if ((${#files[@]} <= window_size)); then
  echo "$1 needs more than $window_size files" >&2
  exit 2
fi
holdout=${files[${#files[@]} - 1]}
window=("${files[@]:${#files[@]} - window_size - 1:window_size}")
run_state=(python3 "$(dirname "$0")/run_state.py")
columns=(--label-column clicked --numeric-columns price --ignore-columns request_id --features 65536)

# Only the files that are new to a dataset are parsed and stored.
dualgap import "${window[@]}" --dataset hourly-window --replace "${columns[@]}"

# A repeated run attaches to its job, unless a file has changed.
job_id=$("${run_state[@]}" job-id "hourly-$(basename "$holdout" .tsv)" hourly-window)

# The first run has no certified version to start from, and starts cold.
result=$(
  dualgap train --dataset hourly-window --model hourly-staging --l2 10/n --warm-start \
    --job-id "$job_id" --expected-partitions "$window_size" --json
)
version=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["version"])' <<<"$result")

# The file is scored as in serving, also in the first hour in which a column has values.
metrics=$(
  dualgap evaluate "$holdout" --model hourly-staging --version "$version" \
    --calibration-bins 10 --json
)
python3 "$(dirname "$0")/release_gate.py" "$min_auc" <<<"$metrics"

# Releasing a job for the second time would undo a rollback.
release=$("${run_state[@]}" release "$job_id" hourly)
if [[ -z $release ]]; then
  dualgap promote --model hourly --from "hourly-staging:$version"
fi
