"""The round deadline, and the deadline of an attempt."""

import statistics
from collections import deque

from dualgap.membership.liveness import IDLE_ABSENCE_SECONDS
from dualgap.scheduling.throughput import NOISE_SECONDS

MIN_DEADLINE_SECONDS = 1.0
ROUNDS_PER_DEADLINE = 3
# The fraction of its own rows that each survivor loads when 30% of the workers fail.
RELOAD_FRACTION = 0.3 / 0.7
TRANSFER_TIMEOUT_DEADLINES = 4
# A probe of a link waits for half a deadline, or 4 s, so one suffices for a job with short rounds.
CUT_OFF_DEADLINE_FRACTION = 0.4
# Omitting rows from a pass, or having others scan them, costs this multiple of their time.
LATE_ROW_COST = 1.5
# A thread's time in a pass, for each unit of the cost in assignment.py.
SECONDS_PER_COST = 1e-8


def count_quorum(worker_count: int) -> int:
    """Return two thirds of worker_count. A worker is slow only in comparison with that many."""
    return worker_count - (worker_count + 1) // 3


def compute_deadline(
    median_seconds: float,
    pending_count: int,
    worker_count: int,
    noise_seconds: float = NOISE_SECONDS,
) -> float:
    """Return the time at which waiting has cost as much as the loss of the pending workers would.

    It falls toward median_seconds as reports arrive (journal/tasks.md).
    """
    ratio = pending_count / (worker_count - pending_count)
    return median_seconds * (1 + LATE_ROW_COST * ratio) + noise_seconds


class Timing:
    """The times of one job. Its owner keeps the public attributes current.

    pass_seconds is the time that the size of the rows suggests for a pass. A worker with that many
    may stall for as long, and no measurement is available in a first round or after a short one.
    """

    def __init__(self, previous_deadline_seconds: float | None, min_round_seconds: float) -> None:
        """The arguments apply until the first round has been recorded."""
        self.reload_seconds = self.absence_seconds = self.pass_seconds = 0.0
        self.backup_seconds = deque[float](maxlen=32)
        deadline_seconds = previous_deadline_seconds or 2 * IDLE_ABSENCE_SECONDS
        self._initial_seconds = max(deadline_seconds / ROUNDS_PER_DEADLINE, min_round_seconds)
        self._round_seconds = deque[float](maxlen=5)
        self._backoff_factor = 1

    def get_round_seconds(self) -> float:
        """Return the duration of an undisturbed round, which is the cost of a further attempt."""
        return min(self._round_seconds, default=self._initial_seconds)

    def get_deadline_seconds(self) -> float:
        round_seconds = statistics.median_high(self._round_seconds or [self._initial_seconds])
        seconds = ROUNDS_PER_DEADLINE * max(round_seconds, self.pass_seconds) + self.reload_seconds
        return max(MIN_DEADLINE_SECONDS, 2 * self.absence_seconds, self._backoff_factor * seconds)

    def get_stall_seconds(self) -> float:
        """Return the time for which a healthy worker may stall."""
        return max(MIN_DEADLINE_SECONDS / 2, self.absence_seconds, self.pass_seconds)

    def get_silence_seconds(self) -> float:
        """Return the time for which a worker without heartbeats keeps its blocks.

        Each further round would omit its rows, or run them in backup tasks.
        """
        seconds = max(2 * self.get_stall_seconds(), self.get_round_seconds())
        return min(seconds, self.get_deadline_seconds())

    def get_cut_off_seconds(self) -> float:
        """Return the time for which a node with a broken link keeps its blocks or shards."""
        return CUT_OFF_DEADLINE_FRACTION * self.get_deadline_seconds()

    def get_transfer_timeout(self) -> float:
        return TRANSFER_TIMEOUT_DEADLINES * self.get_deadline_seconds()

    def record_round(self, seconds: float) -> None:
        """Clipping keeps a first round that a fault delayed from inflating every timeout."""
        self._round_seconds.append(min(seconds, self.get_deadline_seconds()))
        self._backoff_factor = 1

    def record_aborted_round(self, seconds: float) -> None:
        """Double the timeouts if they may have caused the failure."""
        if seconds >= self.get_transfer_timeout():
            self._backoff_factor = min(16, 2 * self._backoff_factor)
