"""Generate click logs, train on a local cluster, kill 30% of its workers, certify and audit."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from dualgap.cli.audit import describe_report, require_match
from dualgap.cli.output import print_json
from dualgap.cli.progress import display_progress, print_message
from dualgap.cli.train import describe_result
from dualgap.client.client import Client
from dualgap.client.jobs import create_job_options, get_certified_version
from dualgap.client.temporary_cluster import TemporaryClient
from dualgap.cluster.local import LocalCluster
from dualgap.errors import DualgapError, InvalidInputError
from dualgap.protocol.api import JobStatus
from dualgap.runtime.parallel import count_cores
from dualgap.synthetic.generator import GeneratorSettings, generate_partition

MODEL = "demo"
DATASET = "clicks"
PARTITION_COUNT = 24
ROWS_PER_FEATURE = 80
MIN_ROW_COUNT = 10_000
KILLED_FRACTION = 0.3
KILL_ROUND = 3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rows", type=int, default=1_000_000, help="default: %(default)s")
    parser.add_argument("--workers", type=int, default=10, help="default: %(default)s")
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def run_command(arguments: argparse.Namespace) -> None:
    if arguments.workers < 2 or arguments.rows < MIN_ROW_COUNT:
        raise InvalidInputError(f"the demo needs --workers >= 2 and --rows >= {MIN_ROW_COUNT}")
    feature_count = arguments.rows // ROWS_PER_FEATURE
    settings = GeneratorSettings(arguments.rows, feature_count, PARTITION_COUNT)
    print_message(
        f"Generating {arguments.rows:,} click rows x {feature_count:,} features and starting "
        f"{arguments.workers} workers. The first run also compiles the kernels."
    )
    with ThreadPoolExecutor(count_cores()) as executor:
        partitions = executor.map(partial(generate_partition, settings), range(PARTITION_COUNT))
        with (
            LocalCluster.start(None, arguments.workers) as cluster,
            TemporaryClient(cluster) as client,
        ):
            named = {f"hour-{index:02}": rows for index, rows in enumerate(partitions)}
            start_time = time.monotonic()
            client.import_rows(DATASET, named, feature_count)
            import_seconds = time.monotonic() - start_time
            named.clear()
            print_message("Training logistic regression with l2 = 10/n to a duality gap of 1e-4.")
            job_id = client.submit_job(create_job_options(MODEL, DATASET, l2="10/n")).options.job_id
            killed_ids = _kill_workers_during_job(cluster, client, job_id)
            job = client.get_job(job_id).job
            version = get_certified_version(job)
            print_message("Auditing: recomputing the model and its gap from stored rows and duals.")
            report = client.audit_version(MODEL, version.version)
    require_match(report)
    if not killed_ids:
        raise DualgapError("the job ended before workers could be killed; increase --rows")
    if arguments.json:
        result = describe_result(job, import_seconds, None)
        print_json(result | {"killed_workers": killed_ids, "audit": describe_report(report)})
    else:
        print(
            f"Version {version.version} is certified with gap {version.gap:.2e} after "
            f"{job.round_count} rounds and {job.elapsed_seconds:.1f} s, "
            f"with {len(killed_ids)} of {arguments.workers} workers killed.\n"
            f"The audit passed: the weights match bit for bit, and the gap is {report.gap:.2e}."
        )


def _kill_workers_during_job(cluster: LocalCluster, client: Client, job_id: str) -> list[str]:
    """Wait for the job to end, and return the ids of the workers killed while it ran."""
    worker_ids = [node.node_id for node in cluster.nodes if node.role == "worker"]
    killed_ids: list[str] = []
    with display_progress() as show_progress:

        def handle_progress(status: JobStatus) -> None:
            show_progress(status)
            if status.job.is_active and status.job.round_count >= KILL_ROUND and not killed_ids:
                killed_ids.extend(worker_ids[: round(KILLED_FRACTION * len(worker_ids))])
                cluster.kill_nodes(killed_ids)
                print_message(f"Sent SIGKILL to {', '.join(killed_ids)}.")

        client.wait_for_job(job_id, handle_progress)
    return killed_ids
