"""Measures each role's CPU time per job start and per round, with a large job's block count.

    dualgap generate DATA --rows 640000 --features 5000 --partitions 400 --size-ratio 1
    python -m benchmarks.leader_load DATA --workers 100

Blocks have a few rows each, so nearly all of the time is a cost per block or per worker.
"""

import argparse
import os
from pathlib import Path
from unittest.mock import patch

from benchmarks.main_job import DATASET, add_cluster_arguments, start_cluster
from dualgap import Client, LocalCluster
from dualgap.client.jobs import create_job_options

ROUND_COUNT = 10
ROLES = "coordinator", "server", "worker"


def read_cpu_seconds(cluster: LocalCluster, role: str) -> float:
    """Return the mean CPU time of the role's processes."""
    paths = [Path(f"/proc/{node.pid}/stat") for node in cluster.nodes if node.role == role]
    ticks = [sum(map(int, path.read_text().rpartition(")")[2].split()[11:13])) for path in paths]
    return sum(ticks) / len(ticks) / os.sysconf("SC_CLK_TCK")


def measure_job(cluster: LocalCluster, client: Client, **options: object) -> dict[str, float]:
    before = {role: read_cpu_seconds(cluster, role) for role in ROLES}
    job = client.submit_job(create_job_options("model", DATASET, l2="10/n", **options))
    client.wait_for_job(job.options.job_id)
    return {role: read_cpu_seconds(cluster, role) - seconds for role, seconds in before.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="a directory of partitions")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with start_cluster(arguments) as (cluster, client):
        with patch("dualgap.ingest.import_planning.MIN_BLOCK_SIZE_FACTOR", 0):
            client.import_files(DATASET, arguments.data)
        first = measure_job(cluster, client, max_rounds=1)
        short = measure_job(cluster, client, max_rounds=1)
        long = measure_job(cluster, client, max_rounds=1 + ROUND_COUNT, gap=1e-12)
        measure_job(cluster, client, gap=0.01)
        warm = measure_job(cluster, client, gap=0.01, warm_start=True)
    for role, seconds in short.items():
        print(
            f"{role} CPU seconds: first_job={first[role]:.2f} repeated_job={seconds:.2f} "
            f"warm_job={warm[role]:.2f} per_round={(long[role] - seconds) / ROUND_COUNT:.3f}"
        )


if __name__ == "__main__":
    main()
