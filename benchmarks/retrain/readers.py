"""Runs ModelReaders, one per process, which report their version to `benchmarks.retrain`.

python -m benchmarks.retrain.readers --cluster URLS --count 20 --report-to HOST:PORT

A report is one datagram, repeated after every poll, so either program may be restarted.
"""

import argparse
import contextlib
import multiprocessing
import os
import random
import signal
import socket
import time
from collections.abc import Iterator

from dualgap import ModelReader
from dualgap.errors import DualgapError
from dualgap.transport.addresses import parse_address

MODEL = "retrain"
POLL_SECONDS = 1.0


def follow_model(cluster: str, report_address: str) -> None:
    reader_id = f"{socket.gethostname()}/{os.getpid()}"
    reader = None
    time.sleep(random.random() * POLL_SECONDS)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            if reader is not None:
                reader.refresh_model()
            else:
                with contextlib.suppress(DualgapError):  # There may be no version yet.
                    reader = ModelReader(cluster, MODEL, poll_seconds=None)
            report = f"{reader_id} {reader.version if reader else 0}"
            sender.sendto(report.encode(), parse_address(report_address))
            time.sleep(POLL_SECONDS)


@contextlib.contextmanager
def run_readers(cluster: str, count: int, report_address: str) -> Iterator[None]:
    """Forks, so it must be entered before any thread starts."""
    processes = [
        multiprocessing.Process(target=follow_model, args=(cluster, report_address), daemon=True)
        for _ in range(count)
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, metavar="URLS")
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--report-to", required=True, metavar="HOST:PORT")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        contextlib.suppress(KeyboardInterrupt),
        run_readers(arguments.cluster, arguments.count, arguments.report_to),
    ):
        signal.pause()


if __name__ == "__main__":
    main()
