#!/usr/bin/env bash
# Selects a click model's penalty on a holdout, gates the model per device, and releases it.
#
# Usage: DUALGAP_CLUSTER=URL pipeline.sh RUN_ID WINDOW HOLDOUT BACKUP_FILE
#
# WINDOW and HOLDOUT are files or directories of write_logs.py, as paths or s3:// URIs.
# Repeating a run with the same RUN_ID and files repeats none of its effects.
# Use one directory for every BACKUP_FILE: its bids-runs.txt records the order of the runs.
set -euo pipefail

run_id=$1 window=$2 holdout=$3 backup_file=$4
run_state=(python3 "$(dirname "$0")/run_state.py")
columns=(--label-column clicked --time-column time --features 65536 --offset-column position_bias)
features=(
  --feature-columns price,site,advertiser,country,device --numeric-columns price
  --cross site,device --cross advertiser,country
)

# This precedes every request, because a run can fail before the cluster has a record of it.
run_log=$(dirname "$backup_file")/bids-runs.txt
echo "bids-$run_id" >>"$run_log"

# Runs share their datasets and models, so each waits until the running one has ended.
exec {lock_descriptor}>>"$run_log"
flock "$lock_descriptor"

later_job=$("${run_state[@]}" later-job "bids-$run_id" bids "$run_log")
if [[ -n $later_job ]]; then
  echo "run $run_id is superseded by the released job $later_job; a new RUN_ID trains again" >&2
  exit 0
fi

"${run_state[@]}" wait bids-staging
dualgap import "$window" --dataset bids --replace --max-invalid-rows 10 \
  "${columns[@]}" "${features[@]}"
# A new column appears in the holdout first, which may have only the features of the model.
trained_features=$("${run_state[@]}" features bids)
mapfile -t features <<<"$trained_features"
# A dataset keeps its columns, so the holdout needs a new one when the window loses a column.
lost_features=$("${run_state[@]}" lost-features bids-holdout bids)
[[ -z $lost_features ]] || dualgap dataset delete bids-holdout
dualgap import "$holdout" --dataset bids-holdout --replace "${columns[@]}" "${features[@]}"
"${run_state[@]}" check-holdout "$holdout" bids

job_id=$("${run_state[@]}" job-id "bids-$run_id" bids bids-holdout)

# The priority suspends experiments. Only the best candidate becomes a version of bids-staging.
result=$(
  dualgap train --dataset bids --model bids-staging --job-id "$job_id" --priority 10 \
    --warm-start --half-life 12h --l2 3/n,10/n,30/n --validation-dataset bids-holdout --json
)
version=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["version"])' <<<"$result")

dualgap audit --model bids-staging --version "$version"
metrics=$(
  dualgap evaluate "$holdout" --model bids-staging --version "$version" \
    --group-by device --calibration-bins 10 --json
)
python3 "$(dirname "$0")/release_gate.py" 0.6 <<<"$metrics"

# With --if-newer, a rollback holds until there are newer rows, and older rows are never released.
release=$("${run_state[@]}" release "$job_id" bids)
if [[ -z $release ]]; then
  dualgap promote --model bids --from "bids-staging:$version" --if-newer
  release=$("${run_state[@]}" release "$job_id" bids)
  [[ -n $release ]] || exit 0
fi
# The version is retained until `dualgap version unpin`. `dualgap model load` reads the file.
dualgap version pin --model bids --version "$release"
dualgap export --model bids --version "$release" --output "$backup_file"
