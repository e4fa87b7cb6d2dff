"""Runs one node or `benchmarks.retrain.readers`, measures it, and injects its faults.

python -m benchmarks.retrain.supervisor --cluster URLS --report-to HOST:PORT --name worker-7 -- ...

The name starts with the role. Each report is one datagram with the CPU time and resident memory of
the process and its descendants. The supervisor accepts no requests: it derives a worker's faults
from its own options, its clock and `GET /v1/jobs`. A preempted worker is killed, loses its
--data-directory, and starts again afterwards. The machine's counters go to the node's log, for
`benchmarks.retrain.timeline`.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from datetime import UTC, datetime

import psutil

from benchmarks.retrain.faults import FaultSchedule, Job
from benchmarks.retrain.options import add_field_options, apply_field_options
from benchmarks.retrain.readers import MODEL

SLOWDOWN = 5
RUN_SECONDS = 0.004
REPORT_SECONDS = 0.2
# Listing descendants reads the whole process table.
REPORTS_PER_LISTING = 5
JOB_POLL_SECONDS = 0.5
REQUEST_TIMEOUT_SECONDS = 2


class Supervisor:
    def __init__(self, name: str, command: list[str]) -> None:
        self._name, self._command = name, command
        self._state = "running"
        self._process: psutil.Popen | None = None
        self._descendants: list[psutil.Process] = []

    def run_node(self) -> int:
        """Return the node's exit status if it exits by itself."""
        try:
            while True:
                if self._state == "preempted":
                    if self._process:
                        self._kill_node()
                        shutil.rmtree(self._command[self._command.index("--data-directory") + 1])
                elif not self._process:
                    self._process = psutil.Popen(self._command, stdin=subprocess.DEVNULL)
                elif self._process.poll() is not None:
                    return self._process.returncode
                if self._state == "slow":
                    self._throttle_node()
                else:
                    time.sleep(0.05)
        finally:
            self._kill_node()

    def follow_schedule(self, schedule: FaultSchedule, urls: list[str]) -> None:
        """Only fault candidates poll, to limit the coordinators' load."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        jobs: list[Job] = []
        while True:
            now = time.time()
            if schedule.is_fault_candidate(self._name, now):
                url = f"{random.choice(urls)}/v1/jobs"
                with (
                    contextlib.suppress(OSError, http.client.HTTPException),
                    opener.open(url, timeout=REQUEST_TIMEOUT_SECONDS) as response,
                ):
                    jobs = [job for job in json.load(response)["jobs"] if job["model"] == MODEL]
            self._state = schedule.select_state(self._name, now, jobs)
            time.sleep(JOB_POLL_SECONDS)

    def send_reports(self, address: tuple[str, int]) -> None:
        sender = socket.socket(type=socket.SOCK_DGRAM)
        while True:
            self._descendants = self._list_descendants()
            for _ in range(REPORTS_PER_LISTING):
                with contextlib.suppress(OSError, psutil.Error):
                    usage = self._measure_usage()
                    self._log_counters(usage)
                    sender.sendto(json.dumps(usage).encode(), address)
                time.sleep(REPORT_SECONDS)

    def _measure_usage(self) -> dict[str, object]:
        """The time of a process that has exited is in the children's times of its parent."""
        cpu_seconds, byte_count = sum(psutil.Process().cpu_times()[2:4]), 0
        for process in self._list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_seconds += sum(process.cpu_times()[:4])
                byte_count += process.memory_info().rss
        return {"name": self._name, "cpu_seconds": cpu_seconds, "memory_bytes": byte_count}

    def _log_counters(self, usage: dict[str, object]) -> None:
        cores, network = os.sched_getaffinity(0), psutil.net_io_counters(pernic=True)
        times = [item for core, item in enumerate(psutil.cpu_times(percpu=True)) if core in cores]
        network = {name: item for name, item in network.items() if name != "lo"} or network
        # A tunnel's bytes also pass a physical interface.
        link = max(network.values(), key=lambda item: item.bytes_sent + item.bytes_recv)
        disk = max(psutil.disk_io_counters(perdisk=True).values(), key=lambda item: item.busy_time)
        counters = {
            "state": self._state,
            "cores": len(cores),
            "cpu_seconds": f"{usage['cpu_seconds']:.2f}",
            "machine_seconds": f"{sum(sum(cpu) - cpu.idle - cpu.iowait for cpu in times):.2f}",
            "disk_seconds": disk.busy_time / 1000,
            "sent_megabytes": link.bytes_sent // 10**6,
            "received_megabytes": link.bytes_recv // 10**6,
        }
        fields = " ".join(f"{key}={value}" for key, value in counters.items())
        now = datetime.now(UTC).isoformat(timespec="milliseconds")
        sys.stderr.write(f"time={now} node={self._name} event=machine_sampled {fields}\n")

    def _throttle_node(self) -> None:
        start_time = time.monotonic()
        time.sleep(RUN_SECONDS)
        self._send_signal(signal.SIGSTOP)
        # On a busy machine the first sleep lasts longer than requested.
        time.sleep((SLOWDOWN - 1) * (time.monotonic() - start_time))
        self._send_signal(signal.SIGCONT)

    def _kill_node(self) -> None:
        self._descendants = self._list_descendants()
        self._send_signal(signal.SIGKILL)
        if self._process:
            self._process.wait()
        self._process = None

    def _send_signal(self, signal_number: int) -> None:
        for process in self._list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    def _list_processes(self) -> list[psutil.Process]:
        return [process for process in (self._process, *self._descendants) if process]

    def _list_descendants(self) -> list[psutil.Process]:
        process = self._process
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.children(recursive=True) if process else []
        return []


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cluster", required=True, metavar="URLS")
    parser.add_argument("--report-to", required=True, metavar="HOST:PORT")
    parser.add_argument("--name", required=True)
    parser.add_argument("command", nargs="+")
    add_field_options(parser, FaultSchedule, "faults; the same as the benchmark's, see faults.py")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    host, port = arguments.report_to.rsplit(":", 1)
    supervisor = Supervisor(arguments.name, arguments.command)
    address = host, int(port)
    threading.Thread(target=supervisor.send_reports, args=(address,), daemon=True).start()
    fault_arguments = apply_field_options(FaultSchedule(), arguments), arguments.cluster.split(",")
    threading.Thread(target=supervisor.follow_schedule, args=fault_arguments, daemon=True).start()
    with contextlib.suppress(KeyboardInterrupt):
        sys.exit(f"{arguments.name} has exited with status {supervisor.run_node()}")


if __name__ == "__main__":
    main()
