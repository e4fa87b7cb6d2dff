"""Record what clients of a running cluster send and receive, and check it against the promises."""

import argparse
import asyncio
import signal
import threading
import time
from pathlib import Path

import uvloop

from tests.faults.client import PROGRESS_TIMEOUT, RecordedClient
from tests.faults.commands import CommandLine, print_report
from tests.faults.history import Event, HistoryWriter, load_history
from tests.faults.recorder import record_final_state, record_requests
from tests.faults.retraining import run_retraining
from tests.faults.workload import run_workload


def parse_dataset(text: str) -> tuple[str, Path]:
    name, separator, path = text.partition("=")
    if not separator or not Path(path).is_dir():
        raise argparse.ArgumentTypeError(f"{text!r} is not NAME=DIRECTORY")
    return name, Path(path)


async def run_clients(arguments: argparse.Namespace, client: RecordedClient) -> None:
    loop = asyncio.get_running_loop()
    stop_requested, load_ended = threading.Event(), asyncio.Event()
    for signal_number in signal.SIGINT, signal.SIGTERM:
        loop.add_signal_handler(signal_number, stop_requested.set)
    if arguments.seconds is not None:
        loop.call_later(arguments.seconds, stop_requested.set)

    def run_load() -> None:
        if arguments.train:
            name, directory = arguments.train
            paths = sorted(directory.glob("*.npz"))
            run_workload(client, arguments.model, name, paths, stop_requested)
        elif arguments.retrain:
            timeline, other_paths = (sorted(path.glob("*.npz")) for path in arguments.retrain)
            run_retraining(client, arguments.model, timeline, other_paths, stop_requested)
        stop_requested.wait()

    load = loop.run_in_executor(None, run_load)
    load.add_done_callback(lambda _: load_ended.set())
    print("recording", flush=True)
    try:
        await record_requests(
            client,
            arguments.model,
            load_ended,
            reader_count=arguments.readers,
            read_interval=arguments.read_interval,
            download_interval=arguments.download_interval,
            status_interval=arguments.status_interval,
        )
    finally:
        stop_requested.set()
    await load


def run_record(arguments: argparse.Namespace) -> int:
    urls, writer = arguments.cluster.split(","), HistoryWriter(arguments.history)
    client = RecordedClient(urls, writer, arguments.timeout, arguments.tls_directory)
    try:
        uvloop.run(run_clients(arguments, client))
    finally:
        record_final_state(client, arguments.model)
    if arguments.audit:
        version = client.read_version(arguments.model).response["version"]
        client.audit_version(arguments.model, version)
    return 0


def run_outage(arguments: argparse.Namespace) -> int:
    offset = time.monotonic() - time.time()
    start_time, end_time = (unix_time + offset for unix_time in arguments.between)
    event = Event("worker_outage", "operator", start_time, end_time, {"nodes": arguments.nodes})
    HistoryWriter(arguments.history).write_event(event)
    return 0


def run_check(arguments: argparse.Namespace) -> int:
    from tests.faults.checker import check_history  # The recorder starts faster without SciPy.

    history = load_history(arguments.history)
    report = check_history(history, dict(arguments.dataset), not arguments.no_optimum)
    return print_report(report)


def main() -> None:
    commands = CommandLine("tests.faults", __doc__)
    add_command = commands.add_command
    dataset = {"type": parse_dataset, "metavar": "NAME=DIRECTORY"}
    add = add_command("record", run_record, "poll until SIGTERM, then read the final state")
    add("--cluster", required=True, metavar="URL,...")
    add("--tls-directory", type=Path, help="the operator credential of a cluster with TLS")
    add("--model", required=True)
    add("--seconds", type=float, help="stop after this time")
    add("--readers", type=int, default=100)
    add("--read-interval", type=float, default=0.25, help="mean seconds between a reader's reads")
    add("--download-interval", type=float, default=0.5, help="raise it for a large model")
    add("--status-interval", type=float, default=0.05, help="raise it for many workers")
    add("--train", **dataset, help="also import these .npz files, and train and audit in a loop")
    add("--retrain", type=Path, nargs=2, metavar="DIRECTORY", help="or vary the rows between jobs")
    add("--audit", action="store_true", help="audit the latest version at the end")
    add("--timeout", type=float, default=PROGRESS_TIMEOUT, help="limit for a job or a command")
    add = add_command("outage", run_outage, "declare a worker outage, on the recorder's machine")
    add("--between", type=float, nargs=2, required=True, metavar="UNIX_TIME", help="its start")
    add("nodes", nargs="+", metavar="NODE_ID")
    add = add_command("check", run_check, "print a report, and exit with 1 if it has a violation")
    add("--dataset", **dataset, action="append", default=[], help="recompute P(w) from these files")
    add("--no-optimum", action="store_true", help="do not solve the problem, which needs all rows")
    commands.run_command()


if __name__ == "__main__":
    main()
