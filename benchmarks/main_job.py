"""Time a job twice on a new local cluster, with its phases and the memory of all nodes.

The repeated job is a cold start too, but finds its rows in the workers' memory.

dualgap generate DATA --rows 4000000 --features 50000 --partitions 400 --seed 5081
python -m benchmarks.main_job DATA --workers 400 --memory
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path

import psutil

from benchmarks.measurements import get_cpu_seconds, measure_peak_memory
from dualgap import Client
from dualgap.cluster.certificates import create_certificates
from dualgap.cluster.local import LocalCluster
from dualgap.protocol.records import RoundRecord

DATASET = JOB_ID = MODEL = "benchmark"
MEMORY_SAMPLE_SECONDS = 0.5


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--threads", type=int, help="per worker (default: its share of the cores)")
    parser.add_argument("--servers", type=int)
    parser.add_argument("--metadata", choices=("sqlite", "etcd"))
    parser.add_argument("--tls", action="store_true", help="use mutual TLS on every connection")


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace) -> Iterator[tuple[LocalCluster, Client]]:
    with tempfile.TemporaryDirectory() as directory:
        tls_directory = Path(directory, "tls") if arguments.tls else None
        if tls_directory:
            create_certificates(tls_directory)
        options = {"metadata": arguments.metadata, "tls_directory": tls_directory}
        options["thread_count"] = arguments.threads
        with (
            LocalCluster.start(None, arguments.workers, arguments.servers, **options) as cluster,
            Client(cluster.urls, tls_directory=tls_directory) as client,
        ):
            yield cluster, client


def summarize_rounds(rounds: Sequence[RoundRecord]) -> dict[str, object]:
    """The first round loads the blocks and sweeps them, so medians exclude it."""
    first, *others = rounds
    seconds = [end.elapsed_seconds - start.elapsed_seconds for start, end in pairwise(rounds)]
    return {
        "median_round_seconds": round(statistics.median(seconds), 3),
        "max_round_seconds": round(max(seconds), 3),
        "min_included_workers": min(record.included_workers for record in rounds),
        "first_round_ms": compute_median_phases([first]),
        "median_round_ms": compute_median_phases(others),
    }


def compute_median_phases(rounds: Sequence[RoundRecord]) -> dict[str, float]:
    return {
        name: round(1000 * statistics.median(item.phase_seconds.get(name, 0) for item in rounds), 1)
        for name in rounds[0].phase_seconds
    }


def run_job(cluster: LocalCluster, client: Client, job_id: str) -> dict[str, object]:
    initial_cpu_seconds = get_cpu_seconds(cluster)
    version = client.train_model(MODEL, DATASET, job_id=job_id, l2="10/n")
    status = client.get_job(job_id)
    return {
        "rounds": status.job.round_count,
        "gap": round(version.gap, 7),
        "train_seconds": round(status.job.elapsed_seconds, 2),
        "sent_megabytes": round(status.job.sent_byte_count / 1e6),
        "cpu_seconds": {
            role: round(seconds - initial_cpu_seconds[role], 2)
            for role, seconds in get_cpu_seconds(cluster).items()
        },
        **summarize_rounds(status.rounds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="a directory of partitions")
    parser.add_argument("--memory", action="store_true", help="sample PSS, which slows the job")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    start_time = time.perf_counter()
    with start_cluster(arguments) as (cluster, client):
        result = {"start_seconds": round(time.perf_counter() - start_time, 2)}
        nodes = [psutil.Process(node.pid) for node in cluster.nodes]
        processes = [nodes[0].parent(), *nodes] if arguments.memory else []
        with measure_peak_memory(lambda: processes, MEMORY_SAMPLE_SECONDS) as peak_memory:
            start_time = time.perf_counter()
            client.import_files(DATASET, arguments.data)
            result["import_seconds"] = round(time.perf_counter() - start_time, 2)
            for job_id in ("first_job", "repeated_job"):
                result[job_id] = run_job(cluster, client, job_id)
        if arguments.memory:
            result["peak_pss_gigabytes"] = round(peak_memory.result() / 1e9, 2)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
