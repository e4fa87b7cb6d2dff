"""Time jobs on one worker under each of several memory limits, which a cgroup enforces.

The cgroup also limits the worker's page cache. It is created in --cgroup, a writable memory cgroup
of version 1, or of version 2 with the memory controller in cgroup.subtree_control. The rows are
generated and imported in parts, so DIR needs about 130 bytes per row, and later runs reuse it.

python -m benchmarks.memory_limit DIR --cgroup GROUP --rows 60000000 --limits 16GB 2GB
python -m benchmarks.memory_limit DIR --cgroup GROUP --rows 400000000 --features 50000000 \\
    --limits 32GB
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from benchmarks.main_job import DATASET, MODEL, summarize_rounds
from benchmarks.measurements import print_result
from dualgap import Client
from dualgap.cli.role import parse_byte_count
from dualgap.cluster.settings import format_sqlite_endpoint

COMMAND = [sys.executable, "-m", "dualgap"]
PARTITION_ROW_COUNT, IMPORT_PARTITION_COUNT = 1_000_000, 20
ROLES = "coordinator", "server", "worker"


def wrap_in_cgroup(command: list[str], group: Path) -> list[str]:
    return ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(group), *command]


@contextlib.contextmanager
def run_node(
    arguments: argparse.Namespace, role: str, group: Path | None = None, options: Sequence[str] = ()
) -> Iterator[psutil.Process]:
    endpoint = format_sqlite_endpoint(arguments.directory / "coordinator")
    command = [
        *(*COMMAND, role, f"--data-directory={arguments.directory / role}"),
        f"--listen=127.0.0.1:{arguments.port + ROLES.index(role)}",
        f"--metadata-endpoints={endpoint}",
        *options,
    ]
    if group:  # The worker's default --memory-limit is that of its cgroup.
        command = wrap_in_cgroup(command, group)
    with (arguments.directory / f"{role}.log").open("a") as log:
        process = psutil.Popen(command, stderr=log)
        try:
            yield process
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
            process.wait()


@contextlib.contextmanager
def create_cgroup(parent: Path, byte_count: int, node_id: str = "worker") -> Iterator[Path]:
    group = parent / f"dualgap-{os.getpid()}-{node_id}"
    group.mkdir()
    try:
        name = "memory.max" if (group / "memory.max").exists() else "memory.limit_in_bytes"
        (group / name).write_text(str(byte_count))
        yield group
    finally:
        while (group / "cgroup.procs").read_text():
            time.sleep(0.1)
        group.rmdir()


def import_rows(arguments: argparse.Namespace, client: Client) -> None:
    files, count = arguments.directory / "files", max(1, arguments.rows // PARTITION_ROW_COUNT)
    for start in range(0, count, IMPORT_PARTITION_COUNT):
        options = {
            "schema": "criteo",
            "rows": arguments.rows,
            "features": arguments.features,
            "partitions": count,
            "only": f"{start}-{min(count, start + IMPORT_PARTITION_COUNT) - 1}",
        }
        flags = [f"--{name}={value}" for name, value in options.items()]
        subprocess.run([*COMMAND, "generate", files, *flags], check=True, capture_output=True)
        client.import_files(DATASET, files)
        shutil.rmtree(files)


def measure_jobs(arguments: argparse.Namespace, client: Client, limit: str) -> None:
    """The first job fetches the rows, and the repeated one also starts from zero."""
    with (
        create_cgroup(arguments.cgroup, parse_byte_count(limit)) as group,
        run_node(arguments, "worker", group) as worker,
    ):
        for name in "first", "repeated":
            job_id, read_bytes = f"{name}-{time.time_ns()}", worker.io_counters().read_bytes
            version = client.train_model(MODEL, DATASET, job_id=job_id, l2="10/n")
            status, process_status = client.get_job(job_id), Path(f"/proc/{worker.pid}/status")
            fields = {
                "limit": limit,
                "seconds": status.rounds[-1].elapsed_seconds,
                "rounds": status.job.round_count,
                "gap": f"{version.gap:.1e}",
                "median_round_seconds": summarize_rounds(status.rounds)["median_round_seconds"],
                "peak_rss_gb": int(process_status.read_text().split("VmHWM:")[1].split()[0]) / 1e6,
                "disk_read_gb": (worker.io_counters().read_bytes - read_bytes) / 1e9,
            }
            print_result(name, fields)
    shutil.rmtree(arguments.directory / "worker" / "cache")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--cgroup", type=Path, required=True)
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--features", type=int, default=2**22)
    parser.add_argument("--limits", nargs="*", default=[], metavar="SIZE")
    parser.add_argument("--port", type=int, default=7400, help="the first of three")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    is_new = not arguments.directory.exists()
    (arguments.directory / "coordinator").mkdir(parents=True, exist_ok=True)
    with (
        run_node(arguments, "coordinator"),
        run_node(arguments, "server"),
        Client(f"http://127.0.0.1:{arguments.port}", retry_timeout=600) as client,
    ):
        if is_new:
            import_rows(arguments, client)
        for limit in arguments.limits:
            measure_jobs(arguments, client, limit)


if __name__ == "__main__":
    main()
