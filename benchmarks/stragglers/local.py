"""Times the straggler scenarios on a local cluster, whose workers have fixed shares of the cores.

    dualgap generate DATA --rows 40000000 --features 500000 --partitions 400
    python -m benchmarks.stragglers.local DATA --workers 100 --worker-cores 25 --servers 6

The first available core switches the time slots. Servers and coordinators get the remaining ones.
"""

import argparse
import os
from functools import partial
from pathlib import Path
from unittest.mock import patch

from benchmarks.main_job import DATASET, add_cluster_arguments, start_cluster
from benchmarks.stragglers import policies
from benchmarks.stragglers.injector import SLOWDOWN, select_state
from benchmarks.stragglers.series import add_series_arguments, run_series
from benchmarks.stragglers.time_slots import set_affinity, share_cores
from dualgap.cluster import local
from dualgap.protocol.records import JobOptions

PERIODS = {"running": 1, "slow": SLOWDOWN, "paused": 0}


def set_periods(periods, options: JobOptions, round_count: int) -> None:
    for rank in range(len(periods)):
        periods[rank] = PERIODS[select_state(options, round_count, rank, len(periods))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="a directory of partitions")
    parser.add_argument("--worker-cores", type=int, required=True)
    parser.add_argument("--policy", choices=policies.POLICIES, default="adaptive")
    add_cluster_arguments(parser)
    add_series_arguments(parser)
    arguments = parser.parse_args()
    os.environ[policies.POLICY_VARIABLE] = arguments.policy
    patch.object(local, "LAUNCHER_MODULE", policies.__name__).start()
    own_core, *cores = sorted(os.sched_getaffinity(0))
    with start_cluster(arguments) as (cluster, client):
        client.import_files(DATASET, arguments.data)
        set_affinity(os.getpid(), [own_core])
        for node in cluster.nodes:
            set_affinity(node.pid, cores[arguments.worker_cores :] or [own_core])
        pids = [node.pid for node in cluster.nodes if node.role == "worker"]
        with share_cores(pids, cores[: arguments.worker_cores]) as periods:
            run_series(client, DATASET, arguments, partial(set_periods, periods))
        for node in cluster.nodes if arguments.verbose else ():
            lines = node.log_path.read_text().splitlines(keepends=True)
            print(*(line for line in lines if "level=info" not in line), sep="", end="")


if __name__ == "__main__":
    main()
