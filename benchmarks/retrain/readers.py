"""Runs ModelReaders, one per process, which report their version to `benchmarks.retrain`.

python -m benchmarks.retrain.readers --cluster URLS --count 20 --report-to HOST:PORT

A report is one datagram, repeated after every poll, so either program may be restarted. This
module runs in the Python of the measured release, so it uses only documented names.
"""

import argparse
import contextlib
import json
import multiprocessing
import multiprocessing.connection
import os
import random
import signal
import socket
import sys
import time
from datetime import UTC, datetime

from dualgap import ModelReader
from dualgap.errors import DualgapError

MODEL = "retrain"
POLL_SECONDS = 1.0


def follow_model(cluster: str, report_address: str) -> None:
    reader_id = f"{socket.gethostname()}/{os.getpid()}"
    host, port = report_address.rsplit(":", 1)
    reader = None
    time.sleep(random.random() * POLL_SECONDS)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            start_time, old_version = time.monotonic(), reader.version if reader else 0
            if reader is not None:
                reader.refresh_model()
            else:
                with contextlib.suppress(DualgapError):  # There may be no version yet.
                    reader = ModelReader(cluster, MODEL, poll_seconds=None)
            if reader and reader.version != old_version:
                now = datetime.now(UTC).isoformat(timespec="milliseconds")
                fields = f"request=ReadModel seconds={time.monotonic() - start_time:.4f} outcome=ok"
                sys.stderr.write(f"time={now} node={reader_id} event=request_served {fields}\n")
            report = {"name": reader_id, "version": reader.version if reader else 0}
            sender.sendto(json.dumps(report).encode(), (host, int(port)))
            time.sleep(POLL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, metavar="URLS")
    parser.add_argument("--count", type=int, required=True)
    parser.add_argument("--report-to", required=True, metavar="HOST:PORT")
    arguments = parser.parse_args()
    addresses = arguments.cluster, arguments.report_to
    processes = [
        multiprocessing.Process(target=follow_model, args=addresses, daemon=True)
        for _ in range(arguments.count)
    ]
    for process in processes:
        process.start()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        multiprocessing.connection.wait([process.sentinel for process in processes])
        sys.exit("a reader has exited")


if __name__ == "__main__":
    main()
