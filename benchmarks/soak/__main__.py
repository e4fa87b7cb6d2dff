"""Run hourly refreshes beside other jobs, audits, evaluations, readers and backups, under limits.

    python -m benchmarks.soak DIR --cgroup GROUP [--refreshes 1000]

Each node has a tmpfs, so the command needs root, and a memory cgroup in GROUP, which is that of
benchmarks.memory_limit. DIR receives the nodes' logs and samples.jsonl. The exit status is 1 if a
node is killed, an operation fails or exceeds --timeout, or a node's memory, disk use, descriptors
or threads grow from the first half of the run to its last quarter.
"""

import argparse
import collections
import contextlib
import json
import signal
import statistics
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from benchmarks.measurements import print_result
from benchmarks.retrain.local_cluster import compile_kernels
from benchmarks.soak.cluster import LimitedNode, run_cluster
from benchmarks.soak.growth import NOISE, compute_levels
from benchmarks.soak.workload import WINDOW_HOURS, Workload
from dualgap import Client

PROGRESS_PERIOD_HOURS = 50


class Soak:
    """An operation runs beside the others, and waits only for its own previous run."""

    def __init__(self, nodes: list[LimitedNode], timeout: float) -> None:
        self._nodes, self._timeout = nodes, timeout
        self._threads: dict[str, threading.Thread] = {}
        self._durations = collections.defaultdict[str, list[float]](list)
        self._samples: list[dict[str, dict[str, float]]] = []
        self.failures: list[str] = []

    def start_operation(self, operation: Callable[[int], None], hour: int) -> None:
        name = operation.__name__

        def run_operation() -> None:
            start_time = time.monotonic()
            try:
                operation(hour)
            except Exception as error:
                traceback.print_exc()
                self.failures.append(f"{name} has failed at {hour=}: {error!r}")
            self._durations[name].append(time.monotonic() - start_time)

        self.wait_for_operation(name)
        self._threads[name] = threading.Thread(target=run_operation, daemon=True)
        self._threads[name].start()

    def wait_for_operation(self, name: str) -> None:
        if thread := self._threads.pop(name, None):
            thread.join(self._timeout)
        if failures := [failure for node in self._nodes if (failure := node.find_failure())]:
            raise SystemExit("; ".join(failures))
        if thread and thread.is_alive():
            raise SystemExit(f"{name} has not ended within timeout={self._timeout:g} s")

    def run_refreshes(self, workload: Workload, count: int, sample_path: Path) -> None:
        start_time = time.monotonic()
        with sample_path.open("w") as sample_file:
            for index in range(1, count + 1):
                hour = WINDOW_HOURS + index - 1
                self.start_operation(workload.refresh_model, hour)
                for operation, period in workload.list_side_operations():
                    if index % period == 0:
                        self.start_operation(operation, hour)
                self.wait_for_operation(workload.refresh_model.__name__)
                self._samples.append({node.node_id: node.measure_usage() for node in self._nodes})
                print(json.dumps(self._samples[-1]), file=sample_file, flush=True)
                if index % PROGRESS_PERIOD_HOURS == 0:
                    seconds = time.monotonic() - start_time
                    print_result("progress", {"refreshes": index, "seconds": seconds})
        for name in list(self._threads):
            self.wait_for_operation(name)

    def report_results(self) -> None:
        for name, seconds in self._durations.items():
            fields = {"median_seconds": statistics.median(seconds), "max_seconds": max(seconds)}
            print_result(name, {"count": len(seconds), **fields})
        for node in self._nodes:
            deciles = {}
            for resource in NOISE:
                values = [sample[node.node_id][resource] for sample in self._samples]
                levels = compute_levels(resource, values)
                deciles[resource] = ",".join(f"{decile:.0f}" for decile in levels.deciles)
                if levels.is_growing:
                    self.failures.append(f"{node.node_id} grows: {resource}={deciles[resource]}")
            print_result(node.node_id, deciles)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="a new directory")
    parser.add_argument("--cgroup", type=Path, required=True)
    parser.add_argument("--refreshes", type=int, default=1000, help="at least 4")
    parser.add_argument("--rows", type=int, default=300_000, help=f"in {WINDOW_HOURS} hours")
    parser.add_argument("--timeout", type=float, default=300.0, help="of an operation, in seconds")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    compile_kernels(Path(sys.executable).parent)
    with run_cluster(directory, arguments.cgroup) as nodes:
        urls = [node.url for node in nodes if node.node_id.startswith("coordinator")]
        soak = Soak(nodes, arguments.timeout)
        with (
            Client(urls, retry_timeout=arguments.timeout) as client,
            contextlib.closing(Workload(client, urls, arguments.rows, directory)) as workload,
        ):
            workload.prepare_cluster()
            soak.run_refreshes(workload, arguments.refreshes, directory / "samples.jsonl")
        soak.report_results()
    if soak.failures:
        raise SystemExit("\n".join(soak.failures))
    print("no node was killed, every operation succeeded, and all resources are level")


if __name__ == "__main__":
    main()
