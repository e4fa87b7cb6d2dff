"""Runs the main job's stages on a running cluster without TLS, and prints their measurements.

The workers' import directories hold partitions in three subdirectories:

    job="--schema criteo --format parquet --rows 8000000 --features 100000 --partitions 400"
    dualgap generate IMPORT/0-old $job --only 0-15
    dualgap generate IMPORT/1-kept $job --only 16-399
    dualgap generate IMPORT/2-new $job --only 400-415
    python -m benchmarks.retrain --cluster URLS --output result.json

import   imports 0-old and 1-kept.
cold     trains from zero, and then waits for the readers.
move     imports 2-new and deletes 0-old. If that has been done, it does the reverse.
warm     trains from the last version, and then waits for the readers.
audit    audits the certified version on the workers.
"""

import argparse
import json
import signal
import socket
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.retrain.monitor import Monitor
from benchmarks.retrain.readers import MODEL, run_readers
from benchmarks.retrain.rounds import Roofline, RoundTable
from dualgap import Client
from dualgap.client.jobs import create_job_options, get_certified_version
from dualgap.errors import DualgapError
from dualgap.transport.addresses import format_address, parse_address

DATASET = "retrain"
OLD_PATH, KEPT_PATH, NEW_PATH = "0-old", "1-kept", "2-new"
STAGES = ("import", "cold", "move", "warm", "audit")
Result = dict[str, Any]


class StageTimeoutError(BaseException):
    """Not an Exception, so that no retry loop of the client catches it."""


class Benchmark:
    """Each stage adds its figures to a result as it goes, so that a timeout loses none."""

    def __init__(self, client: Client, monitor: Monitor, arguments: argparse.Namespace) -> None:
        self.results: list[Result] = []
        self._client = client
        self._monitor = monitor
        self._arguments = arguments

    def run_stage(self, stage: str) -> None:
        functions = {
            "import": partial(self._import_paths, [OLD_PATH, KEPT_PATH]),
            "cold": partial(self._run_job, False),
            "move": self._move_window,
            "warm": partial(self._run_job, True),
            "audit": self._audit_version,
        }
        self._measure_stage(stage, functions[stage])
        if stage in ("cold", "warm") and self._arguments.readers:
            self._measure_stage(f"{stage}_readers", self._wait_for_readers)

    def _measure_stage(self, name: str, function: Callable[[Result], None]) -> None:
        print(f"== {name} at {time.strftime('%X')}", flush=True)
        self._monitor.pop_measurements()
        result: Result = {"stage": name, "seconds": 0.0}
        self.results.append(result)
        start_time = time.monotonic()
        signal.alarm(self._arguments.timeout)
        try:
            function(result)
        except (DualgapError, StageTimeoutError) as error:
            result["error"] = repr(error)
            raise
        finally:
            signal.alarm(0)
            result.update(seconds=time.monotonic() - start_time, **self._monitor.pop_measurements())
            fields = (
                f"{key}={value:.4g}" if isinstance(value, float) else f"{key}={value}"
                for key, value in result.items()
                if not isinstance(value, list)
            )
            print(*fields, flush=True)
            if self._arguments.output:
                self._arguments.output.write_text(json.dumps(self.results, indent=1))

    def _import_paths(self, paths: list[str], result: Result) -> None:
        directory = self._arguments.directory
        files = [directory / path for path in paths] if directory else paths
        added = self._client.import_files(DATASET, files, on_workers=not directory).added
        result.update(partitions=len(added), rows=sum(part.summary.row_count for part in added))

    def _move_window(self, result: Result) -> None:
        partitions = self._client.get_dataset(DATASET).partitions
        has_moved = any(Path(part.name).parent.name == NEW_PATH for part in partitions)
        added_path, deleted_path = (OLD_PATH, NEW_PATH) if has_moved else (NEW_PATH, OLD_PATH)
        self._import_paths([added_path], result)
        identities = [
            part.identity for part in partitions if Path(part.name).parent.name == deleted_path
        ]
        self._client.delete_dataset(DATASET, identities)
        result["deleted_partitions"] = len(identities)

    def _create_roofline(self) -> Roofline:
        arguments = self._arguments
        roles = [node.role for node in self._client.get_status().nodes if node.is_live]
        partitions = self._client.get_dataset(DATASET).partitions
        nonzero_count = sum(part.summary.nonzero_count for part in partitions)
        core_count = arguments.worker_cores or roles.count("worker")
        link_count = min(roles.count("server"), roles.count("worker"))
        return Roofline(
            nonzero_count * arguments.nonzero_nanoseconds * 1e-9 / core_count,
            link_count * arguments.link_megabytes * 1e6,
        )

    def _run_job(self, is_warm: bool, result: Result) -> None:
        table = RoundTable(self._create_roofline())
        result["round_table"] = table.rows
        penalties = {"l1": self._arguments.l1, "l2": self._arguments.l2}
        options = create_job_options(MODEL, DATASET, warm_start=is_warm, **penalties)
        self._client.submit_job(options)
        try:
            job = self._client.wait_for_job(options.job_id, table.add_rounds)
        except (StageTimeoutError, KeyboardInterrupt):
            self._client.cancel_job(options.job_id)
            raise
        result.update(rounds=job.round_count, gigabytes=job.sent_byte_count / 1e9)
        result.update(table.summarize_rounds(), gap=get_certified_version(job).gap)

    def _wait_for_readers(self, result: Result) -> None:
        start_time = time.monotonic()
        expected_version = self._client.get_version(MODEL).version
        while result.get("loaded_readers", 0) < self._arguments.readers:
            time.sleep(0.02)
            reports = list(self._monitor.reader_versions.values())
            times = sorted(when for version, when in reports if version == expected_version)
            result.update(known_readers=len(reports), loaded_readers=len(times))
            if times:
                result["first_seconds"] = times[0] - start_time
                result["median_seconds"] = times[len(times) // 2] - start_time

    def _audit_version(self, result: Result) -> None:
        report = self._client.audit_version(MODEL, "certified", on_workers=True)
        result["report"] = repr(report)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cluster", required=True, metavar="URLS")
    parser.add_argument("--stages", nargs="+", choices=STAGES, default=STAGES[:-1])
    parser.add_argument("--directory", type=Path, help="import from this machine, not the workers")
    parser.add_argument("--output", type=Path, help="a JSON file, rewritten after each stage")
    parser.add_argument("--l1")
    for option, default, description in (
        ("--l2", "40/n", "penalty"),
        ("--timeout", 300, "seconds for each stage"),
        ("--pollers", 100, "clients that read the latest version once a second"),
        ("--readers", 0, "ModelReaders to wait for, local or from benchmarks.retrain.readers"),
        ("--local-readers", 0, "ModelReaders to start on this machine"),
        ("--listen", "127.0.0.1:0", "UDP address for the readers' reports"),
        ("--worker-cores", 0, "roofline: cores of all workers together; 0 is one per worker"),
        ("--nonzero-nanoseconds", 14.0, "roofline: time of a pass per nonzero on one core"),
        ("--link-megabytes", 130.0, "roofline: MB/s of one machine's network"),
    ):
        text = f"{description} (default: {default})"
        parser.add_argument(option, type=type(default), default=default, help=text)
    arguments = parser.parse_args()
    arguments.readers = max(arguments.readers, arguments.local_readers)
    return arguments


def print_totals(results: list[Result]) -> None:
    for stages in (["import", "cold"], ["move", "warm", "warm_readers"]):
        for start in range(len(results)):
            selected = results[start : start + len(stages)]
            if [result["stage"] for result in selected] == stages:
                print(f"{' + '.join(stages)}: {sum(item['seconds'] for item in selected):.1f} s")


def main() -> None:
    arguments = parse_arguments()

    def raise_timeout(*_: object) -> None:
        raise StageTimeoutError(f"timeout={arguments.timeout} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    report_socket = socket.socket(type=socket.SOCK_DGRAM)
    report_socket.bind(parse_address(arguments.listen))
    report_address = format_address(*report_socket.getsockname())
    with (
        run_readers(arguments.cluster, arguments.local_readers, report_address),
        Client(arguments.cluster) as client,
    ):
        monitor = Monitor(arguments.cluster.split(","), arguments.pollers, report_socket)
        benchmark = Benchmark(client, monitor, arguments)
        try:
            for stage in arguments.stages:
                benchmark.run_stage(stage)
        except (DualgapError, StageTimeoutError):
            sys.exit(1)  # The stage has printed the error.
        print_totals(benchmark.results)


if __name__ == "__main__":
    main()
