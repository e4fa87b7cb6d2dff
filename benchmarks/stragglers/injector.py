"""Applies one scenario's faults to a running job."""

import math
import random
import signal
import threading
import time

from benchmarks.stragglers.cluster import REPLICA_COUNT, Cluster, Node

SCENARIOS = {
    "rotating": "5% of the workers are 5x slower, and others in each round",
    "slow": "1% of the workers are 5x slower",
    "known_slow": "the same workers are already slow in the untimed job",
    "pause": "1% of the workers are paused for one round",
    "kill": "1% of the workers are killed",
    "kill_many": "30% of the workers are killed",
    "pause_many": "30% of the workers are paused until the job ends",
    "terminate": "1% of the workers get SIGTERM",
    "replace": "every 2 rounds, 1% of the workers are killed, and empty ones start 1.5 s later",
    "add": "the job starts without 25% of the workers, which then start empty",
    "kill_server": "one server is killed",
    "kill_leader": "the leader is killed",
}
FRACTIONS = {"rotating": 0.05, "kill_many": 0.3, "pause_many": 0.3, "add": 0.25}
SLOW_SCENARIOS = "rotating", "slow", "known_slow"
SLOWDOWN, RUN_SECONDS = 5, 0.004
# A fault begins this fraction of a round after a commit.
FAULT_ROUND_FRACTION = 0.3
REPLACEMENT_ROUNDS, REPLACEMENT_SECONDS = 2, 1.5


class Injector:
    """A fault begins after fault_round commits, but slow workers are slow from the start."""

    def __init__(
        self, cluster: Cluster, scenario: str, round_seconds: float, fault_round: int, seed: int
    ) -> None:
        self._cluster, self._scenario, self._round_seconds = cluster, scenario, round_seconds
        self._workers = random.Random(seed).sample(cluster.workers, len(cluster.workers))
        self._count = max(1, round(FRACTIONS.get(scenario, 0.01) * len(self._workers)))
        self._fault_round: float = fault_round
        self._round_count, self._commit_time = 0, 0.0
        self._timers: list[threading.Timer] = []
        self._is_stopped = threading.Event()
        self._throttle = threading.Thread(target=self._throttle_workers)
        self._capacity_changes: list[tuple[float, float]] = []

    def list_initial_workers(self) -> list[Node]:
        return self._workers[self._count * (self._scenario == "add") :]

    def __enter__(self) -> "Injector":
        self._start_time = time.monotonic()
        self._record_capacity(len(self.list_initial_workers()))
        if self._scenario in SLOW_SCENARIOS:
            self._record_capacity(self._count * (1 / SLOWDOWN - 1))
        self._throttle.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        for timer in self._timers:
            timer.cancel()
        for thread in self._throttle, *self._timers:
            thread.join()

    def compute_ideal_seconds(self, undisturbed_seconds: float) -> float:
        """Return the time in which the running workers would do the undisturbed job's work."""
        work, capacity, seconds = undisturbed_seconds * len(self._workers), 0.0, 0.0
        if not self._cluster.is_pinned:
            return undisturbed_seconds  # The others inherit the CPU time of a lost worker.
        for change_seconds, change in self._capacity_changes:
            if capacity * (change_seconds - seconds) >= work:
                break
            work -= capacity * (change_seconds - seconds)
            seconds, capacity = change_seconds, capacity + change
        return seconds + work / capacity

    def handle_poll(self, round_count: int) -> None:
        if round_count != self._round_count:
            self._round_count, self._commit_time = round_count, time.monotonic()
        fault_time = self._commit_time + FAULT_ROUND_FRACTION * self._round_seconds
        if round_count >= self._fault_round and time.monotonic() > fault_time:
            self._fault_round = math.inf
            self._inject_fault(self._workers[: self._count])

    def _inject_fault(self, workers: list[Node]) -> None:
        cluster = self._cluster
        match self._scenario:
            case "kill" | "kill_many":
                self._stop_workers(workers, signal.SIGKILL)
            case "terminate":
                self._stop_workers(workers, signal.SIGTERM)
            case "pause_many":
                self._stop_workers(workers, signal.SIGSTOP)
            case "pause":
                self._stop_workers(workers, signal.SIGSTOP)
                self._call_later(self._round_seconds, self._resume_workers, workers)
            case "replace":
                self._stop_workers(workers, signal.SIGKILL)
                added = [Node("worker", node.index + len(self._workers)) for node in workers]
                self._workers = self._workers[self._count :] + added
                self._fault_round = self._round_count + REPLACEMENT_ROUNDS
                self._call_later(REPLACEMENT_SECONDS, self._start_workers, added)
            case "add":
                self._start_workers(workers)
            case "kill_server":
                cluster.kill_nodes([Node("server", workers[0].index % REPLICA_COUNT)])
            case "kill_leader":
                cluster.kill_nodes([cluster.find_leader()])

    def _call_later(self, seconds: float, function, workers: list[Node]) -> None:
        self._timers.append(threading.Timer(seconds, function, [workers]))
        self._timers[-1].start()

    def _stop_workers(self, workers: list[Node], signal_number: int) -> None:
        self._send_signals(workers, signal_number)
        self._record_capacity(-len(workers))

    def _resume_workers(self, workers: list[Node]) -> None:
        self._send_signals(workers, signal.SIGCONT)
        self._record_capacity(len(workers))

    def _start_workers(self, workers: list[Node]) -> None:
        for node in workers:
            self._cluster.start_node(node)
        self._record_capacity(len(workers))

    def _send_signals(self, workers: list[Node], signal_number: int) -> None:
        for node in workers:
            self._cluster.send_signal(node, signal_number)

    def _record_capacity(self, change: float) -> None:
        self._capacity_changes.append((time.monotonic() - self._start_time, change))

    def _throttle_workers(self) -> None:
        while self._scenario in SLOW_SCENARIOS and not self._is_stopped.is_set():
            start = self._round_count * self._count * (self._scenario == "rotating")
            workers = (2 * self._workers)[start % len(self._workers) :][: self._count]
            start_time = time.monotonic()
            time.sleep(RUN_SECONDS)
            self._send_signals(workers, signal.SIGSTOP)
            time.sleep((SLOWDOWN - 1) * (time.monotonic() - start_time))
            self._send_signals(workers, signal.SIGCONT)
