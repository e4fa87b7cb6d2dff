"""Runs the main job on raw logs, and prints each phase's costs beside their roofline.

    python -m benchmarks.retrain miniature --directory DIR [--product CHECKOUT/.venv]

cold         imports 168 hours, trains from zero, and waits for the readers.
refresh      imports a peak hour, expires the oldest, trains warm, and waits for the readers.
undisturbed  is a refresh without stragglers.
preemption   is a refresh in which workers are killed during the job, and return empty.
sharing      is a refresh beside 24 small models, which have 12% of its rows in total.
audit        audits the certified version on the workers.

docs/performance.md describes the presets, and how to use a cluster of several machines.
"""

import argparse
import contextlib
import json
import shlex
import signal
import socket
import sys
from pathlib import Path

from benchmarks.retrain.local_cluster import LocalCluster
from benchmarks.retrain.monitor import Monitor
from benchmarks.retrain.options import add_field_options, apply_field_options
from benchmarks.retrain.presets import MAX_REFRESH_COUNT, PRESETS, WINDOW_HOURS, Preset
from benchmarks.retrain.product import BenchmarkError, Product, has_time_column_option
from benchmarks.retrain.report import print_stage, print_summary
from benchmarks.retrain.roofline import Roofline
from benchmarks.retrain.stages import REFRESH_STAGES, STAGES, Benchmark


def parse_arguments() -> tuple[argparse.Namespace, Preset]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("preset", choices=PRESETS)
    location = parser.add_mutually_exclusive_group(required=True)
    location.add_argument("--directory", type=Path, help="run all nodes on this machine, in here")
    location.add_argument("--cluster", metavar="URLS", help="a new cluster without TLS")
    parser.add_argument(
        "--product", type=Path, default=sys.prefix, help="the measured virtual environment"
    )
    parser.add_argument("--output", type=Path, help="a JSON file, rewritten after each stage")
    parser.add_argument("--train-options", default="--l2=10/n", help="default: %(default)s")
    parser.add_argument("--worker-options", default="", help="of local workers")
    parser.add_argument("--timeout", type=float, default=1800, help="seconds for each phase")
    parser.add_argument("--listen", default="127.0.0.1:0", help="UDP address for the reports")
    parser.add_argument("--base-port", type=int, help="of local nodes (default: unused ports)")
    add_field_options(parser, Preset, "changes of the preset; see presets.py")
    arguments = parser.parse_args()
    preset = apply_field_options(PRESETS[arguments.preset], arguments)
    first_stage, *stages = preset.stages.split(",")
    if first_stage != "cold" or not set(stages) <= set(STAGES[1:]):
        parser.error(f"--stages must be cold, followed by any of {', '.join(STAGES[1:])}")
    if "audit" in stages[:-1]:
        parser.error("audit must be the last of --stages")
    if preset.metadata_nodes and preset.servers < preset.replica_count:
        parser.error(f"--metadata-nodes requires at least {preset.replica_count} --servers")
    if sum(stage in REFRESH_STAGES for stage in stages) > MAX_REFRESH_COUNT:
        parser.error(f"--stages has more than {MAX_REFRESH_COUNT} refreshes")
    if preset.workers > preset.shards:
        parser.error(f"--workers {preset.workers} exceeds --shards {preset.shards}")
    return arguments, preset


def run_stages(benchmark: Benchmark, preset: Preset, output_path: Path | None) -> None:
    for stage in preset.stages.split(","):
        result_count = len(benchmark.results)
        try:
            benchmark.run_stage(stage)
        finally:
            for result in benchmark.results[result_count:]:
                print_stage(result)
            if output_path:
                content = {"preset": repr(preset), "stages": benchmark.results}
                output_path.write_text(json.dumps(content, indent=1))
    print_summary(benchmark.results)


def main() -> None:
    arguments, preset = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    bin_directory = arguments.product.absolute() / "bin"
    host, port = arguments.listen.rsplit(":", 1)
    report_socket = socket.socket(type=socket.SOCK_DGRAM)
    report_socket.bind((host, int(port)))
    with contextlib.ExitStack() as stack:
        if arguments.cluster:
            urls, supervisors = arguments.cluster.split(","), {}
            core_count = preset.workers * preset.threads
        else:
            worker_options = shlex.split(arguments.worker_options)
            cluster = LocalCluster(preset, bin_directory, arguments.base_port, worker_options)
            report_address = "{}:{}".format(*report_socket.getsockname())
            stack.enter_context(cluster.run_nodes(arguments.directory.resolve(), report_address))
            urls, supervisors = cluster.urls, cluster.supervisors
            core_count = len(cluster.worker_cores)
        train_options = shlex.split(arguments.train_options)
        has_event_time = has_time_column_option(bin_directory)
        product = Product(
            bin_directory, urls, preset, train_options, arguments.timeout, has_event_time
        )
        monitor = Monitor(urls, preset.pollers, report_socket)
        roofline = Roofline(preset, sum(preset.list_file_rows(range(WINDOW_HOURS))), core_count)
        benchmark = Benchmark(product, monitor, roofline, supervisors)
        try:
            run_stages(benchmark, preset, arguments.output)
        except BenchmarkError as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
