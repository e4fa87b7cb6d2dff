"""Runs one peer in a process of its own, which loads the rows once and then trains on request.

Each line of standard input is an effort. The process prints READY after loading, and after it has
written each result.
"""

import os
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.peers.solvers import PEERS
from benchmarks.peers.task import Task

READY = b"ready\n"
WEIGHTS_FILE = "weights.npy"


class PeerProcess:
    """Methods return wall seconds, and raise TimeoutError after timeout seconds."""

    def __init__(self, peer: str, task: Task, timeout: float) -> None:
        self._task = task
        self._timeout = timeout
        self._start_time = time.perf_counter()
        arguments = [peer, task.data_directory, str(task.feature_count), task.scratch_directory]
        self._process = subprocess.Popen(
            [sys.executable, "-m", "benchmarks.peers.peer_process", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            process_group=0,
        )

    def wait_until_ready(self) -> float:
        while select.select([self._process.stdout], [], [], self._timeout)[0]:
            line = self._process.stdout.readline()
            if line == READY:
                return time.perf_counter() - self._start_time
            if not line:
                raise RuntimeError(f"{self._process.args} has exited")
        raise TimeoutError

    def train_model(self, effort: int) -> tuple[np.ndarray, float]:
        self._start_time = time.perf_counter()
        self._process.stdin.write(b"%d\n" % effort)
        seconds = self.wait_until_ready()
        return np.load(self._task.scratch_directory / WEIGHTS_FILE), seconds

    def close(self) -> None:
        with self._process:
            os.killpg(self._process.pid, signal.SIGKILL)


def main() -> None:
    peer, data_directory, feature_count, scratch_directory = sys.argv[1:]
    task = Task(Path(data_directory), int(feature_count), Path(scratch_directory))
    train_model = PEERS[peer](task)
    os.write(sys.stdout.fileno(), READY)
    for line in sys.stdin:
        np.save(task.scratch_directory / WEIGHTS_FILE, train_model(int(line)).astype(np.float64))
        os.write(sys.stdout.fileno(), READY)


if __name__ == "__main__":
    main()
