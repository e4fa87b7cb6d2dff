"""Record a mixed load on a cluster without TLS, evaluate its downloads, and check the history."""

import argparse
import asyncio
import json
import multiprocessing
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

import uvloop

from tests.faults.client import RecordedClient
from tests.faults.commands import CommandLine, print_report
from tests.faults.history import Event, HistoryWriter, load_history
from tests.faults.mixed.checks import check_mixed_history
from tests.faults.mixed.load import MODELS, MixedLoad
from tests.faults.mixed.objectives import bound_optima, evaluate_downloads
from tests.faults.mixed.readers import record_reads
from tests.faults.recorder import record_final_state
from tests.faults.reference import list_partitions
from tests.faults.workload import run_imports


def run_readers(urls: list[str], directory: Path, interval: float, stop_event) -> None:
    async def read_until_stopped() -> None:
        task = asyncio.create_task(record_reads(urls, HistoryWriter(directory), interval))
        while not (stop_event.is_set() or task.done()):
            await asyncio.sleep(0.1)
        if not task.cancel():
            task.result()

    uvloop.run(read_until_stopped())


def run_record(arguments: argparse.Namespace) -> int:
    urls, writer = arguments.cluster.split(","), HistoryWriter(arguments.history)
    client, stop_event = RecordedClient(urls, writer), threading.Event()
    request = {"unix_offset": time.time() - time.monotonic()}
    writer.write_event(Event("clock", "client", 0, 0, request))
    load_ended = multiprocessing.Event()
    reader_arguments = urls, arguments.history, arguments.read_interval, load_ended
    readers = multiprocessing.Process(target=run_readers, args=reader_arguments, daemon=True)
    readers.start()

    def run_client(function: Callable[[], None]) -> None:
        """Record a failure as a violation, and keep the load running."""
        while not stop_event.wait(0.5):
            try:
                function()
            except Exception:
                now, text = time.monotonic(), traceback.format_exc()
                writer.write_event(Event("client_error", "client", now, now, {}, 1, text))

    paths = list_partitions(arguments.data)
    load = MixedLoad(client, paths, stop_event)
    load.import_datasets()
    print("recording", flush=True)
    load.run_single_job(arguments.single_job_seconds)
    functions = [load.run_background_jobs, load.run_window_jobs, load.run_urgent_jobs]
    functions.append(lambda: run_imports(client, paths[:4], stop_event))
    threads = [threading.Thread(target=run_client, args=(item,)) for item in functions]
    for thread in threads:
        thread.start()
    time.sleep(arguments.seconds)
    stop_event.set()
    for thread in threads:
        thread.join()
    load.wait_for_audits()
    for model in MODELS:
        record_final_state(client, model)
    load_ended.set()
    readers.join()
    return readers.exitcode


def run_evaluate(arguments: argparse.Namespace) -> int:
    history = load_history(arguments.history)
    result = evaluate_downloads(history, arguments.data, arguments.processes)
    (arguments.history / "objectives.json").write_text(json.dumps(result))
    return 0


def run_check(arguments: argparse.Namespace) -> int:
    history = load_history(arguments.history)
    objectives = json.loads((arguments.history / "objectives.json").read_text())
    offset = history.select_events("clock")[0].request["unix_offset"]
    for start, end, *nodes in arguments.outage:
        interval = float(start) - offset, float(end) - offset
        history.events.append(Event("worker_outage", "operator", *interval, {"nodes": nodes}))
    optima = bound_optima(
        history, objectives["best"], arguments.data, arguments.processes, arguments.iterations
    )
    report = check_mixed_history(history, objectives["files"], optima)
    return print_report(report)


def main() -> None:
    commands = CommandLine("tests.faults.mixed", __doc__)
    add_command = commands.add_command
    data = {"type": Path, "required": True, "help": "8 or more .npz files"}
    add = add_command("record", run_record, "run one job alone, and then competing jobs")
    add("--data", **data)
    add("--cluster", required=True, metavar="URL,...")
    add("--single-job-seconds", type=float, default=60)
    add("--seconds", type=float, default=300)
    add("--read-interval", type=float, default=0.5, help="mean seconds between a reader's reads")
    add = add_command("evaluate", run_evaluate, "recompute the objective of every download")
    add("--data", **data)
    add("--processes", type=int)
    add = add_command("check", run_check, "print a report, and exit with 1 if it has a violation")
    add("--data", **data)
    add("--processes", type=int)
    add("--iterations", type=int, default=100, help="of L-BFGS-B, from each problem's best model")
    add("--outage", nargs="+", action="append", default=[], help="UNIX_TIME UNIX_TIME WORKER...")
    commands.run_command()


if __name__ == "__main__":
    main()
