"""Time rounds with almost no data, which leaves only messages, fsyncs and the commit.

python -m benchmarks.round_overhead --workers 1000
"""

import argparse
import json

from benchmarks.main_job import (
    DATASET,
    JOB_ID,
    MODEL,
    add_cluster_arguments,
    start_cluster,
    summarize_rounds,
)
from benchmarks.measurements import get_cpu_seconds
from dualgap.client.jobs import create_job_options
from dualgap.synthetic.generator import GeneratorSettings, generate_partition

ROWS_PER_WORKER = 512
FEATURE_COUNT = 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=30)
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    settings = GeneratorSettings(ROWS_PER_WORKER * arguments.workers, FEATURE_COUNT, 1)
    with start_cluster(arguments) as (cluster, client):
        client.import_rows(DATASET, {"rows": generate_partition(settings, 0)}, FEATURE_COUNT)
        initial_cpu_seconds = get_cpu_seconds(cluster)
        client.submit_job(
            create_job_options(MODEL, DATASET, JOB_ID, gap=1e-9, max_rounds=arguments.rounds)
        )
        client.wait_for_job(JOB_ID)
        rounds = client.get_job(JOB_ID).rounds
        cpu_milliseconds = {
            role: round(1000 * (seconds - initial_cpu_seconds[role]) / len(rounds))
            for role, seconds in get_cpu_seconds(cluster).items()
        }
    result = {"rounds": len(rounds), "cpu_ms_per_round": cpu_milliseconds}
    print(json.dumps(result | summarize_rounds(rounds)))


if __name__ == "__main__":
    main()
