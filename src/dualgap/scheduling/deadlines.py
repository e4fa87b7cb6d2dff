"""Decides from the reports and the progress of a running attempt which of its tasks are late."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from dualgap.membership.heartbeats import TaskProgress
from dualgap.scheduling.assignment import MAX_BACKUP_WORKER_COUNT
from dualgap.scheduling.job_slots import OPERATION
from dualgap.scheduling.progress import StageSeconds, estimate_stages, split_stages
from dualgap.scheduling.throughput import NOISE_SECONDS
from dualgap.scheduling.timing import MIN_DEADLINE_SECONDS, Timing, compute_deadline, count_quorum
from dualgap.solver.parameters import StepKind
from dualgap.training.attempt import Attempt

# An owner without a forecast is late after this multiple of the median time, and any other after
# its square.
LATE_FACTOR = 1.5
# A backup task is late after this multiple of the others' time. A pass closes after this multiple
# of the time at which its owners are late.
TIMEOUT_FACTOR = 2.0
# An owner is overdue if it has started no row, or needs this multiple of the typical time for them.
OVERDUE_FACTOR = 3.5
# Backup tasks also load and number their rows, which multiplies the time that the owner needs.
BACKUP_COST = 3.0
# Backup tasks load the servers, so they must be expected to save this fraction of the median time.
MIN_GAIN = 0.2
# Until two thirds have reported, workers on shared cores can still speed up. The gain must then be
# this fraction, and also this many seconds or a whole median.
MIN_EARLY_GAIN, MIN_EARLY_GAIN_SECONDS = 0.4, 2.0
# The loads of backup tasks delay other workers. So at most this fraction of the running owners is
# raced at once, or this many.
MAX_RACED_FRACTION, MIN_RACE_LIMIT = 1 / 8, 2
# A load can delay heartbeats, so a worker is silent only after this fraction of a round.
SILENCE_FRACTION = 0.25
# The reports of this fraction of the owners give the typical times. One with less than the second
# fraction of the median work says little about the others' times.
MIN_REPORTED_FRACTION, MIN_TYPICAL_WORK = 0.1, 0.5
# Until then, so does the progress of most owners, from this fraction of their rows on.
MIN_TYPICAL_PROGRESS = 0.5
# Among fewer owners, backup tasks cost a pass more than omitted rows, unless it may end the job.
MIN_BACKUP_PASS_OWNER_COUNT = 16


class Deadlines(NamedTuple):
    """Pending owners are late at late_seconds. A pass omits what it lacks at close_seconds."""

    late_seconds: float = math.inf
    close_seconds: float = math.inf


class BackupPlan(NamedTuple):
    """It is worth dividing the blocks among task_count of worker_ids, which has the earliest first,
    if their task would end after end_time."""

    worker_ids: list[str]
    task_count: int
    end_time: float


class AttemptTimes:
    """All times are seconds since the attempt's start.

    work has each owner's relative to the median. owner_count includes the owners without a selected
    block. job_counts has the number of other jobs and operations of each worker that has had more
    than the rest, which multiplies its time. With needs_all_rows, any pass has backup tasks.
    """

    def __init__(
        self,
        attempt: Attempt,
        timing: Timing,
        work: Mapping[str, float],
        owner_count: int,
        needs_all_rows: bool = False,
    ) -> None:
        self._attempt, self._timing = attempt, timing
        self._work, self._owner_count = work, owner_count
        parameters, is_large = (
            attempt.request.parameters,
            owner_count >= MIN_BACKUP_PASS_OWNER_COUNT,
        )
        needs_all_rows |= bool(parameters.probes) or parameters.resets_metric
        self._may_omit_rows = attempt.request.phase == "pass" and not needs_all_rows
        self._race_limit = max(MIN_RACE_LIMIT, int(MAX_RACED_FRACTION * owner_count))
        # A fixed sigma holds only for the number of owners that it was chosen for.
        self.allows_backups = attempt.request.phase != "pass" or (
            (is_large or needs_all_rows) and not parameters.proximal.sigma
        )
        self.job_counts = Counter[str]()
        self._neighbors: dict[str, set[str]] = {}
        self._owner_seconds: list[float] = []
        self._backup_seconds: list[float] = []
        self._reported_stages: list[StageSeconds] = []
        self._running_stages: dict[str, StageSeconds] = {}
        self._typical: StageSeconds | None = None
        # The last two heartbeats of each owner, and their times.
        self._progress: dict[str, list[tuple[TaskProgress, float]]] = {}
        self._start_times: dict[str, float] = {}
        self._backup_work: dict[str, float] = {}
        self._added_work = defaultdict[str, float](float)
        self._last_report_time = self._obstruction_time = 0.0

    def record_neighbors(self, neighbors: Mapping[str, set[str]]) -> None:
        """Note the workers that other jobs use now."""
        if all(ids <= self._neighbors.get(name, set()) for name, ids in neighbors.items()):
            return
        for name, ids in neighbors.items():
            self._neighbors.setdefault(name, set()).update(ids)
        self.job_counts.clear()
        for name, ids in self._neighbors.items():
            # A job on all workers delays them equally. An operation does not.
            if name == OPERATION or not ids >= self._attempt.groups.keys():
                self.job_counts.update(ids)

    def record_start(self, task_id: str, time: float, work: float) -> None:
        self._start_times[task_id], self._backup_work[task_id] = time, work
        self._added_work[self._attempt.tasks[task_id].worker_id] += BACKUP_COST * work

    def record_progress(self, owner_id: str, progress: TaskProgress, time: float) -> None:
        if not (last := self._progress.get(owner_id, [])[-1:]) or last[0][0] is not progress:
            self._progress[owner_id] = [*last, (progress, time)]
            if (
                progress.fraction >= MIN_TYPICAL_PROGRESS
                and (work := self._work[owner_id]) >= MIN_TYPICAL_WORK
            ):
                stages = StageSeconds(progress.seconds[0], progress.row_seconds, 0.0)
                self._running_stages[owner_id] = stages.multiply_seconds(1 / work)
                self._typical = None

    def record_report(self, task_id: str, time: float) -> None:
        if (result := self._attempt.reports.get(task_id)) is None:
            self._backup_seconds.append(time - self._start_times[task_id])
            self._timing.backup_seconds.append(self._backup_seconds[-1])
        else:
            stages = split_stages(result)
            self._owner_seconds.append(max(time, sum(stages)))
            if (work := self._work[task_id]) >= MIN_TYPICAL_WORK:
                self._reported_stages.append(stages.multiply_seconds(1 / work))
                self._typical = None
        self._last_report_time = time

    def record_missing_owners(self, worker_count: int) -> None:
        """Backup tasks for many late or failed workers cost a pass more than omitted rows."""
        self.allows_backups &= not (self._may_omit_rows and worker_count > self._race_limit)

    def record_obstruction(self, time: float) -> None:
        """Workers may be waiting for a server, so none is late before twice this time."""
        self._obstruction_time = time

    def compute_deadlines(self) -> Deadlines:
        attempt, count = self._attempt, self._owner_count
        pending = [key for key in attempt.pending_tasks if key in attempt.groups]
        if count - len(pending) < count_quorum(count):
            return Deadlines()
        missing = [key for key in attempt.groups if key not in attempt.reports] or [*attempt.groups]
        weights = (
            (max(1.0, self._work[key]) + self._added_work[key]) * (1 + self.job_counts[key])
            for key in missing
        )
        median = self._estimate_median(len(pending)) * max(weights, default=1.0)

        def compute_late_time(missing_count: int) -> float:
            deadline = compute_deadline(median, missing_count, count)
            return max(deadline, LATE_FACTOR * median + NOISE_SECONDS, 2 * self._obstruction_time)

        if not self.allows_backups and attempt.request.parameters.kind != StepKind.REPAIR:
            deadline = compute_deadline(median, len(pending), count)
            # The pending workers learn their time limit only with the last report of another.
            close_time = max(deadline, self._last_report_time) + deadline - median
            close_time += typical.sending if (typical := self._get_typical_stages()) else 0.0
            # No time limit interrupts the preparation of moved blocks.
            close_time *= 1 + any(map(attempt.has_moved_blocks, pending))
            stall_time = self._timing.get_stall_seconds()
            return Deadlines(deadline, max(close_time, stall_time, 2 * self._obstruction_time))
        missing_count = min(count - 1, len(attempt.groups) - len(attempt.reports))
        close_time = TIMEOUT_FACTOR * compute_late_time(missing_count)
        if self._backup_seconds:  # Closing would also discard the finished ones.
            close_time = max(close_time, self._last_report_time + median)
        return Deadlines(
            compute_late_time(len(pending)) if pending else math.inf,
            max(close_time, self._timing.get_stall_seconds()),
        )

    def forecast_owners(self, time: float) -> dict[str, float]:
        """Return the expected time of the report of each pending owner that has sent progress.

        It is the earlier one of two heartbeats, because a short stall looks like a low speed.
        """

        def estimate_end_time(key: str, progress: TaskProgress, progress_time: float) -> float:
            assert typical is not None
            stages = estimate_stages(progress, typical.multiply_seconds(self._work[key]))
            return max(time, progress_time + sum(stages) - sum(progress.seconds))

        if time <= 2 * self._obstruction_time or not (typical := self._get_typical_stages()):
            return {}
        return {
            key: min(estimate_end_time(key, *sample) for sample in samples)
            for key, samples in self._progress.items()
            if len(samples) == 2 and key in self._attempt.pending_tasks
        }

    def estimate_unreported_stages(self) -> dict[str, StageSeconds]:
        """Return them for the owners without a report that were last seen processing rows."""
        typical = self._get_typical_stages()
        return {
            key: estimate_stages(progress, typical.multiply_seconds(self._work[key]))
            for key, (*_, (progress, _)) in self._progress.items()
            if typical and 0 < progress.fraction < 1 and key not in self._attempt.reports
        }

    def list_overdue_owners(self) -> list[str]:
        """Return those without a report whose rows the next passes would probably omit."""
        typical = self._get_typical_stages()
        is_small = self._owner_count < MIN_BACKUP_PASS_OWNER_COUNT
        if not (typical and is_small and self._last_report_time > MIN_DEADLINE_SECONDS):
            return []
        return [
            key
            for key, (*_, (progress, _)) in self._progress.items()
            if key not in self._attempt.reports
            and 2 * sum(progress.seconds) > sum(typical)  # Otherwise it may only have paused.
            and not 0 < progress.row_seconds < OVERDUE_FACTOR * typical.rows * self._work[key]
        ]

    def compute_free_times(
        self, worker_ids: Iterable[str], forecast: Mapping[str, float], time: float
    ) -> dict[str, float]:
        """Return when each worker is expected to have finished its tasks."""
        free_times = {key: forecast.get(key, time) for key in worker_ids}
        cost = self._estimate_backup_seconds()
        for task_id, task in self._attempt.pending_tasks.items():
            if task.worker_id in free_times:
                free_times[task.worker_id] += cost * self._backup_work.get(task_id, 0.0)
        return free_times

    def plan_backups(
        self, work: float, fraction: float, free_times: Mapping[str, float]
    ) -> BackupPlan:
        """The attempt cannot end before the median worker, so all earlier ones are candidates.

        fraction is that of the owner's blocks. Each task has fixed costs, so a late backup task
        mostly moves as a whole.
        """
        task_count = max(1, round(fraction * min(MAX_BACKUP_WORKER_COUNT, len(free_times))))
        ordered, cost = sorted(free_times.values()), work * self._estimate_backup_seconds()
        median = statistics.median_low(ordered)
        end_time = min(
            max(median, time) + cost / count for count, time in enumerate(ordered[:task_count], 1)
        )
        worker_ids = [key for key, time in free_times.items() if time <= end_time]
        worker_ids.sort(key=free_times.__getitem__)
        end_time = max(end_time, ordered[0] + statistics.median(self._timing.backup_seconds or [0]))
        has_quorum = len(self._owner_seconds) >= count_quorum(len(self._work))
        early_gain = max(MIN_EARLY_GAIN * median, min(median, MIN_EARLY_GAIN_SECONDS))
        gain = MIN_GAIN * median if has_quorum else early_gain
        return BackupPlan(worker_ids, task_count, end_time + gain + NOISE_SECONDS)

    def count_allowed_races(self) -> int:
        attempt = self._attempt
        raced_ids = attempt.divided_ids & attempt.groups.keys() & attempt.pending_tasks.keys()
        return self._race_limit - len(raced_ids)

    def compute_silence_seconds(self, time: float) -> float:
        seconds = SILENCE_FRACTION * max(time, self._timing.get_round_seconds())
        return max(seconds, self._timing.pass_seconds)

    def get_work(self, owner_id: str) -> float:
        return self._work.get(owner_id, 1.0)

    def list_late_backups(self, time: float) -> list[str]:
        """A worker runs its backup tasks together, so each extends the timeout."""
        attempt = self._attempt
        task_ids = [key for key in attempt.pending_tasks if key not in attempt.groups]
        if len(self._backup_seconds) >= max(1, len(task_ids)):
            timeout = TIMEOUT_FACTOR * max(self._backup_seconds) + NOISE_SECONDS
        else:
            timeout = max(
                self._timing.get_stall_seconds(), TIMEOUT_FACTOR * self._estimate_median(0)
            )
        counts = Counter(attempt.tasks[key].worker_id for key in task_ids) + self.job_counts
        return [
            key
            for key in task_ids
            if attempt.tasks[key].worker_id not in attempt.pending_tasks
            and time > 2 * self._obstruction_time
            and time - self._start_times[key] > timeout * counts[attempt.tasks[key].worker_id]
        ]

    def _get_typical_stages(self) -> StageSeconds | None:
        """Before enough reports, use the progress once most owners are far enough."""
        stages = self._reported_stages
        if not stages or len(stages) < MIN_REPORTED_FRACTION * len(self._work):
            stages = list(self._running_stages.values())
            if 2 * len(stages) <= len(self._work):
                return None
        if self._typical is None:
            self._typical = StageSeconds(*map(statistics.median, zip(*stages, strict=True)))
        return self._typical

    def _estimate_backup_seconds(self) -> float:
        """Return the total time of the backup tasks for the median work."""
        typical = self._get_typical_stages()
        return BACKUP_COST * (sum(typical) if typical else self._timing.get_round_seconds())

    def _estimate_median(self, pending_count: int) -> float:
        """Return that of the owners that have not failed, or a round's time if most are pending."""
        ordered = sorted(self._owner_seconds)
        index = (len(ordered) + pending_count - 1) // 2
        if 0 <= index < len(ordered):
            return ordered[index]
        return max([self._timing.get_round_seconds(), *ordered])
