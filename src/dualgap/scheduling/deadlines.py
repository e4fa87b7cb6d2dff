"""Decides from the reports of a running attempt which of its workers are late."""

import math
import statistics
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from dualgap.scheduling.job_slots import OPERATION
from dualgap.scheduling.throughput import NOISE_SECONDS
from dualgap.scheduling.timing import Timing, compute_deadline, count_quorum, extrapolate_seconds
from dualgap.solver.parameters import StepKind
from dualgap.training.attempt import Attempt

# In multiples of the median time. An interrupted scan or repair must be repeated, so only a worker
# that would exceed the first is interrupted. Any that exceeds the second gets backup tasks.
SCAN_LIMIT_FACTOR, BACKUP_FACTOR = 2.0, 1.5


class Deadlines(NamedTuple):
    """Pending owners should report by limit_seconds. Those without a report by late_seconds are
    omitted from a pass, or get backup tasks in a scan."""

    limit_seconds: float = math.inf
    late_seconds: float = math.inf


class AttemptTimes:
    """All times are seconds since the attempt's start.

    An owner's weight, at least 1, is its work relative to the median. owner_count includes the
    owners without a selected block. job_counts has the number of other jobs and operations of each
    worker that has had more than the rest, which multiplies its weight.
    """

    def __init__(
        self, attempt: Attempt, timing: Timing, weights: Mapping[str, float], owner_count: int
    ) -> None:
        self._attempt, self._timing = attempt, timing
        self._weights, self._owner_count = weights, owner_count
        self.job_counts = Counter[str]()
        self._neighbors: dict[str, set[str]] = {}
        self._owner_seconds: list[float] = []
        self._sending_seconds: list[float] = []
        self._backup_seconds: list[float] = []
        self._start_times: dict[str, float] = {}
        self._report_times: dict[str, float] = {}
        self._last_report_time = self._obstruction_time = 0.0

    @property
    def is_shared(self) -> bool:
        return bool(self._neighbors)

    def record_neighbors(self, neighbors: Mapping[str, set[str]]) -> bool:
        """Note the workers that other jobs use now. Return whether any of that is new."""
        if all(ids <= self._neighbors.get(name, set()) for name, ids in neighbors.items()):
            return False
        for name, ids in neighbors.items():
            self._neighbors.setdefault(name, set()).update(ids)
        self.job_counts.clear()
        for name, ids in self._neighbors.items():
            # A job on all workers delays them equally. An operation does not.
            if name == OPERATION or not ids >= self._attempt.groups.keys():
                self.job_counts.update(ids)
        return True

    def record_start(self, task_id: str, time: float) -> None:
        self._start_times[task_id] = time

    def record_report(self, task_id: str, time: float) -> None:
        if (result := self._attempt.reports.get(task_id)) is None:
            self._backup_seconds.append(time - self._get_start_time(task_id))
        else:
            phases = result.phase_seconds
            self._owner_seconds.append(max(time, extrapolate_seconds(result)))
            self._sending_seconds.append(phases.get("encode", 0.0) + phases.get("push", 0.0))
        self._report_times[self._attempt.tasks[task_id].worker_id] = self._last_report_time = time

    def record_obstruction(self, time: float) -> None:
        """Workers may be waiting for a server, so none is late before twice this time."""
        self._obstruction_time = time

    def compute_deadlines(self) -> Deadlines:
        attempt, count = self._attempt, self._owner_count
        request, round_seconds = attempt.request, self._timing.get_round_seconds()
        pending = [key for key in attempt.pending_tasks if key in attempt.groups]
        if not pending or count - len(pending) < count_quorum(count):
            return Deadlines()
        weight = max(self._weights[key] * (1 + self.job_counts[key]) for key in pending)
        median = self._estimate_median(len(pending)) * weight
        deadline = compute_deadline(median, len(pending), count)
        limit = max(deadline, SCAN_LIMIT_FACTOR * median + NOISE_SECONDS)
        if request.phase != "pass":
            late = max(deadline, BACKUP_FACTOR * median + NOISE_SECONDS)
        else:
            is_repair = request.parameters.kind == StepKind.REPAIR
            limit = max(limit, round_seconds) if is_repair else deadline
            if request.parameters.probes:  # Backup tasks would evaluate all its rows again.
                limit = max(limit, BACKUP_FACTOR * median + NOISE_SECONDS)
            # The pending workers learn the final limit only with the last report of another.
            late = max(limit, self._last_report_time) + deadline - median
            late += statistics.median(self._sending_seconds or [0.0])
            late = max(late, self._timing.get_stall_seconds())
            # No time limit interrupts the preparation of moved blocks, or an exact Gram matrix.
            if request.parameters.resets_metric or any(map(attempt.has_moved_blocks, pending)):
                late *= 2
        return Deadlines(limit, max(late, 2 * self._obstruction_time))

    def list_late_backups(self, time: float) -> list[str]:
        """A worker runs its tasks in turn, so a backup task starts after the previous one."""
        attempt = self._attempt
        task_ids = [key for key in attempt.pending_tasks if key not in attempt.groups]
        if len(self._backup_seconds) >= max(1, len(task_ids)):
            timeout = SCAN_LIMIT_FACTOR * max(self._backup_seconds) + NOISE_SECONDS
        else:
            timeout = max(self._timing.get_stall_seconds(), self._estimate_median(0))
        return [
            key
            for key in task_ids
            if attempt.tasks[key].worker_id not in attempt.pending_tasks
            and time > 2 * self._obstruction_time
            and time - self._get_start_time(key)
            > timeout * (1 + self.job_counts[attempt.tasks[key].worker_id])
        ]

    def _estimate_median(self, pending_count: int) -> float:
        """Return that of the owners that have not failed, or a round's time if most are pending."""
        ordered = sorted(self._owner_seconds)
        index = (len(ordered) + pending_count - 1) // 2
        if 0 <= index < len(ordered):
            return ordered[index]
        return max([self._timing.get_round_seconds(), *ordered])

    def _get_start_time(self, task_id: str) -> float:
        worker_id = self._attempt.tasks[task_id].worker_id
        return max(self._start_times[task_id], self._report_times.get(worker_id, 0.0))
