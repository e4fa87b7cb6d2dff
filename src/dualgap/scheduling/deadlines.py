"""Decides from the reports and the progress of a running attempt which of its tasks are late."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from dualgap.membership.heartbeats import RECENT_FRACTION, TaskProgress
from dualgap.scheduling.assignment import MAX_BACKUP_WORKER_COUNT
from dualgap.scheduling.job_slots import OPERATION
from dualgap.scheduling.progress import StageSeconds, estimate_stages, split_stages
from dualgap.scheduling.throughput import NOISE_SECONDS
from dualgap.scheduling.timing import Timing, compute_deadline, count_quorum
from dualgap.solver.parameters import StepKind
from dualgap.training.attempt import Attempt, Task

# An owner without a forecast is late after this multiple of the median time, and any other after
# its square. So is a backup task, among those of its owner.
LATE_FACTOR = 1.5
# Until half of its owner's tasks have ended, a backup task is late after this multiple of others'
# time. A pass closes after this multiple of the time at which its owners are late.
TIMEOUT_FACTOR = 2.0
# Backup tasks also load and number their rows, which multiplies the time that the owner needs.
BACKUP_COST = 3.0
# Each task also takes this long for each shard, up to this limit, however few rows it has.
TASK_SECONDS_PER_SHARD, MAX_FIXED_SECONDS = 3e-3, 1.2
# Workers are often lost together. Their backup tasks are planned after this fraction of a pass.
FAILURE_WAIT_FRACTION = 0.1
# Each other worker then gets about this many. Larger tasks cost less, but are dearer to repeat.
TASKS_PER_SURVIVOR = 2
# Backup tasks compute in turn, so they slow their worker's own task down by at most this factor.
BACKUP_CONTENTION = 2.0
# Backup tasks load the servers, so they must be expected to save this fraction of the median time.
MIN_GAIN = 0.1
# Until two thirds have reported, workers on shared cores can still speed up. The gain must then be
# this fraction, and also this many seconds or a whole median.
MIN_EARLY_GAIN, MIN_EARLY_GAIN_SECONDS = 0.25, 2.0
# The loads of backup tasks delay other workers. So at most this fraction of the running owners is
# raced at once, or this many. Forecasts start at most twice as many races in one attempt.
MAX_RACED_FRACTION, MIN_RACE_LIMIT = 1 / 8, 2
# A load can delay heartbeats, so a worker is silent only after this fraction of a round.
SILENCE_FRACTION = 0.25
# The reports of this fraction of the owners give the typical times. One with less than the second
# fraction of the median work says little about the others' times.
MIN_REPORTED_FRACTION, MIN_TYPICAL_WORK = 0.1, 0.5
# Until then, so does the progress of most owners, after this fraction or time of their rows.
MIN_TYPICAL_PROGRESS, MIN_TYPICAL_SECONDS = 0.5, 2.0
# Among fewer owners, backup tasks cost a pass more than omitted rows, unless it may end the job.
# That ends once this many passes of a job have taken partial work: further ones cost rounds.
MIN_BACKUP_PASS_OWNER_COUNT, MAX_PARTIAL_PASS_COUNT = 16, 2


class Deadlines(NamedTuple):
    """Pending owners are late at late_seconds. A pass omits what it lacks at close_seconds."""

    late_seconds: float = math.inf
    close_seconds: float = math.inf


class BackupPlan(NamedTuple):
    """It is worth dividing the blocks among task_count of worker_ids, which has the earliest first,
    if their task would end after end_time. A start before start_time would end no sooner, and the
    owner may recover until then."""

    worker_ids: list[str]
    task_count: int
    end_time: float
    start_time: float


class _BackupEnd(NamedTuple):
    """seconds excludes the wait for the worker's earlier backup tasks."""

    time: float
    seconds: float


class AttemptTimes:
    """All times are seconds since the attempt's start.

    work has each owner's relative to the median. owner_count includes the owners without a selected
    block. job_counts has the number of other jobs and operations of each worker that has had more
    than the rest, which multiplies its time. With needs_all_rows, any pass has backup tasks.
    partial_pass_count is that of the job so far.
    """

    def __init__(
        self,
        attempt: Attempt,
        timing: Timing,
        work: Mapping[str, float],
        owner_count: int,
        needs_all_rows: bool = False,
        partial_pass_count: int = 0,
    ) -> None:
        self._attempt, self._timing = attempt, timing
        self._work, self._owner_count = work, owner_count
        parameters = attempt.request.parameters
        prefers_backups = (
            owner_count >= MIN_BACKUP_PASS_OWNER_COUNT
            or partial_pass_count >= MAX_PARTIAL_PASS_COUNT
        )
        needs_all_rows |= bool(parameters.probes) or parameters.resets_metric
        self._may_omit_rows = attempt.request.phase == "pass" and not needs_all_rows
        self._race_limit = max(MIN_RACE_LIMIT, int(MAX_RACED_FRACTION * owner_count))
        # A fixed sigma holds only for the number of owners that it was chosen for.
        self.allows_backups = attempt.request.phase != "pass" or (
            (prefers_backups or needs_all_rows) and not parameters.proximal.sigma
        )
        count = sum(len(group.block_ids) for part in attempt.groups.values() for group in part)
        self._selected_fraction = (
            sum(map(len, attempt.selected_ids.values())) / max(1, count) or 1.0
        )
        self.job_counts = Counter[str]()
        self._neighbors: dict[str, set[str]] = {}
        self._owner_seconds: list[float] = []
        self._backup_seconds: list[float] = []
        self._backup_ends = defaultdict[str, list[_BackupEnd]](list)  # By owner.
        self._backup_end_times: dict[str, float] = {}  # The last one of each worker.
        # Those of each measured owner for the median work, from its report or else its progress.
        self._stages: dict[str, StageSeconds] = {}
        self._preparation_seconds: dict[str, float] = {}  # Of the owners that have started rows.
        # The time for all rows of each owner with a backup task, at its speed before that task.
        self._unshared_row_seconds: dict[str, float] = {}
        self._raced_work = 0.0
        self._typical: StageSeconds | None = None
        # The last two heartbeats of each owner, and their times.
        self._progress: dict[str, list[tuple[TaskProgress, float]]] = {}
        self._start_times: dict[str, float] = {}
        self._backup_work: dict[str, float] = {}
        self._undisturbed_ids: set[str] = set()  # Backup tasks that started on an idle worker.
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
        (worker_id, owner_id, *_), pending = (
            self._attempt.tasks[task_id],
            self._attempt.pending_tasks,
        )
        self._raced_work += work * (owner_id in pending)
        if not (self._added_work[worker_id] or worker_id in pending):
            self._undisturbed_ids.add(task_id)
        elif not self._added_work[worker_id] and worker_id in self._stages:
            progress = self._progress[worker_id][-1][0]
            self._unshared_row_seconds[worker_id] = progress.seconds[1] / progress.fraction
        self._added_work[worker_id] += BACKUP_COST * work

    def record_progress(self, owner_id: str, progress: TaskProgress, time: float) -> None:
        if not (last := self._progress.get(owner_id, [])[-1:]) or last[0][0] is not progress:
            self._progress[owner_id] = [*last, (progress, time)]
            if len(progress.seconds) > 1:
                self._preparation_seconds[owner_id] = progress.seconds[0]
            is_measured = progress.fraction >= MIN_TYPICAL_PROGRESS or (
                progress.row_seconds and progress.seconds[1] >= MIN_TYPICAL_SECONDS
            )
            if is_measured:
                stages = StageSeconds(progress.seconds[0], progress.row_seconds, 0.0)
                self._record_stages(owner_id, stages)

    def record_report(self, task_id: str, time: float) -> None:
        if (result := self._attempt.reports.get(task_id)) is None:
            task, start_time = self._attempt.tasks[task_id], self._start_times[task_id]
            seconds = time - max(start_time, self._backup_end_times.get(task.worker_id, 0.0))
            self._backup_seconds.append(time - start_time)
            self._backup_ends[task.owner_id].append(_BackupEnd(time, seconds))
            self._backup_end_times[task.worker_id] = time
            if task_id in self._undisturbed_ids:
                self._timing.backup_seconds.append(seconds)
        else:
            stages = split_stages(result)
            self._owner_seconds.append(max(time, sum(stages)))
            self._record_stages(task_id, stages)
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
        weight = max(map(self._get_weight, missing), default=1.0)
        median = self._estimate_median(len(pending)) * weight
        # A needless race in an evaluation stores nothing, and delays no preparation of a pass.
        is_evaluation = attempt.request.phase == "evaluation"
        noise_seconds = min(NOISE_SECONDS, median / 2) if is_evaluation else NOISE_SECONDS

        def compute_late_time(missing_count: int) -> float:
            deadline = compute_deadline(median, missing_count, count, noise_seconds)
            return max(deadline, LATE_FACTOR * median + noise_seconds, 2 * self._obstruction_time)

        if self._takes_partial_work():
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
            contention = BACKUP_CONTENTION if key in busy_ids else 1.0
            expected = typical.multiply_seconds(self._work[key])
            stages = estimate_stages(progress, expected, contention, waiting_seconds)
            return max(time, progress_time + sum(stages) - sum(progress.seconds))

        if time <= 2 * self._obstruction_time or not (typical := self._get_typical_stages()):
            return {}
        waiting_seconds = self._compute_waiting_seconds()
        tasks, recent_time = self._attempt.pending_tasks.items(), (1 - RECENT_FRACTION) * time
        busy_ids = {task.worker_id for key, task in tasks if key in self._backup_work}
        busy_ids.update(key for key, end in self._backup_end_times.items() if end > recent_time)
        return {
            key: min(estimate_end_time(key, *sample) for sample in samples)
            for key, samples in self._progress.items()
            if len(samples) == 2 and key in self._attempt.pending_tasks
        }

    def remove_contention(self, owner_id: str, stages: StageSeconds) -> StageSeconds:
        """Return the stages without the delay of the owner's rows by its own backup tasks."""
        seconds = self._unshared_row_seconds.get(owner_id, math.inf)
        return stages._replace(rows=min(stages.rows, seconds))

    def estimate_unreported_stages(self) -> dict[str, StageSeconds]:
        """Return them for the owners without a report that were last seen at rows or shards."""
        typical = self._get_typical_stages()
        return {
            key: estimate_stages(progress, typical.multiply_seconds(self._work[key]))
            for key, (*_, (progress, _)) in self._progress.items()
            if typical
            and key not in self._attempt.reports
            and (0 < progress.fraction < 1 or progress.remaining_seconds)
        }

    def compute_time_limits(self, forecast: Mapping[str, float]) -> dict[str, float]:
        """Return one for each owner whose rows are too slow for a pass without backup tasks.

        A slow worker also sends slowly, so it must stop its rows before the others have reported.
        """
        end_times, count = [*self._owner_seconds, *forecast.values()], self._owner_count
        if not self._takes_partial_work() or len(end_times) < max(2, count_quorum(count)):
            return {}
        median = statistics.median_low(end_times)
        late_time = LATE_FACTOR * compute_deadline(median, 1, count)
        limits = {
            key: median * self._get_weight(key)
            for key, end_time in forecast.items()
            if end_time > late_time * self._get_weight(key)
            and all(progress.row_seconds for progress, _ in self._progress[key])
        }
        return limits if len(limits) <= self._race_limit else {}

    def compute_free_times(
        self, worker_ids: Iterable[str], forecast: Mapping[str, float], time: float
    ) -> dict[str, float]:
        """Return when each worker is expected to have finished its tasks.

        A slow one, whose small share may end early, is free later by its delay in a backup task.
        """
        free_times = {key: forecast.get(key, time) for key in worker_ids}
        fixed, cost = self._estimate_backup_seconds()
        for task_id, task in self._attempt.pending_tasks.items():
            if task.worker_id in free_times and task_id in self._backup_work:
                seconds = fixed + cost * self._backup_work[task_id]
                free_times[task.worker_id] += seconds * self._get_slowdown(task.worker_id)
        seconds = fixed + cost / min(MAX_BACKUP_WORKER_COUNT, max(1, len(free_times)))
        return {
            key: item + (self._get_slowdown(key) - 1) * seconds for key, item in free_times.items()
        }

    def plan_backups(
        self, work: float, fraction: float, free_times: Mapping[str, float], failed_count: int = 1
    ) -> BackupPlan:
        """The attempt cannot end before the median worker, so all earlier ones are candidates.

        fraction is that of the owner's blocks. No task is mostly fixed costs, and a late backup
        task mostly moves as a whole. failed_count owners are being divided at the same time.
        """
        (fixed, cost), ordered = self._estimate_backup_seconds(), sorted(free_times.values())
        max_count = fraction * min(
            MAX_BACKUP_WORKER_COUNT, TASKS_PER_SURVIVOR * len(ordered) / failed_count, len(ordered)
        )
        # The first of two tasks shows whether the other is late.
        max_count = min(max_count, max(2.0, work * cost / fixed))
        median = statistics.median_low(ordered)
        end_time, task_count = min(
            (max(median, time) + fixed + work * cost / count, count)
            for count, time in enumerate(ordered[: max(1, round(max_count))], 1)
        )
        # Among these, the workers with copies are preferred, because rows are most of the bytes.
        free_time = max(median, ordered[task_count - 1])
        worker_ids = [key for key, time in free_times.items() if time <= free_time]
        worker_ids.sort(key=free_times.__getitem__)
        end_time = max(end_time, ordered[0] + statistics.median(self._timing.backup_seconds or [0]))
        has_quorum = len(self._owner_seconds) >= count_quorum(len(self._work))
        early_gain = max(MIN_EARLY_GAIN * median, min(median, MIN_EARLY_GAIN_SECONDS))
        gain = MIN_GAIN * median if has_quorum else early_gain
        # Earlier races raise it by their extra work. A fixed budget would instead leave the attempt
        # waiting for a worker that becomes slow later (journal/backup-budget.md).
        gain += median * BACKUP_COST * self._raced_work / self._owner_count
        start_time = median - BACKUP_CONTENTION * (fixed + work * cost / task_count)
        return BackupPlan(worker_ids, task_count, end_time + gain + NOISE_SECONDS, start_time)

    def get_failure_wait_seconds(self) -> float:
        is_pass = self._attempt.request.phase == "pass"
        return FAILURE_WAIT_FRACTION * self._timing.pass_seconds * is_pass

    def count_allowed_races(self) -> int:
        attempt = self._attempt
        raced_ids = attempt.divided_ids & attempt.groups.keys() & attempt.pending_tasks.keys()
        return self._race_limit - len(raced_ids)

    def allows_early_race(self, started_count: int) -> bool:
        return self.count_allowed_races() > 0 and started_count < 2 * self._race_limit

    def compute_silence_seconds(self, time: float) -> float:
        seconds = SILENCE_FRACTION * max(time, self._timing.get_round_seconds())
        return max(seconds, self._timing.pass_seconds)

    def get_work(self, owner_id: str) -> float:
        return self._work.get(owner_id, 1.0)

    def list_late_backups(self, time: float) -> list[str]:
        """An owner's tasks start together, so the first half shows when the others should end.

        Before that, each of a worker's tasks extends their timeout, because they run in turn.
        """

        def is_late(task_id: str, task: Task) -> bool:
            is_busy = task.worker_id in attempt.pending_tasks
            ends = self._backup_ends.get(task.owner_id, [])
            if len(ends) >= pending_counts[task.owner_id]:
                seconds = statistics.median_high(item.seconds for item in ends)
                seconds *= LATE_FACTOR * (1 + is_busy + self.job_counts[task.worker_id])
                end_time = statistics.median_high(item.time - item.seconds for item in ends)
                return time > max(end_time, self._start_times[task_id]) + seconds + NOISE_SECONDS
            count = task_counts[task.worker_id] + self.job_counts[task.worker_id]
            return not is_busy and time > self._start_times[task_id] + timeout * count

        attempt = self._attempt
        if time <= 2 * self._obstruction_time:
            return []
        tasks = {
            key: item for key, item in attempt.pending_tasks.items() if key in self._start_times
        }
        task_counts = Counter(task.worker_id for task in tasks.values())
        pending_counts = Counter(task.owner_id for task in tasks.values())
        timeout = max(self._timing.get_stall_seconds(), TIMEOUT_FACTOR * self._estimate_median(0))
        if len(self._backup_seconds) >= max(1, len(tasks)):
            timeout = TIMEOUT_FACTOR * statistics.median_high(self._backup_seconds) + NOISE_SECONDS
        return [key for key, task in tasks.items() if is_late(key, task)]

    def _takes_partial_work(self) -> bool:
        return not self.allows_backups and self._attempt.request.parameters.kind != StepKind.REPAIR

    def _get_weight(self, owner_id: str) -> float:
        """Return the multiple of the median time in which the owner is not slow."""
        work = max(1.0, self._work[owner_id]) + self._added_work[owner_id]
        return work * (1 + self.job_counts[owner_id])

    def _record_stages(self, owner_id: str, stages: StageSeconds) -> None:
        self._preparation_seconds[owner_id] = stages.preparation
        stages = self.remove_contention(owner_id, stages)
        self._stages[owner_id] = stages.multiply_seconds(1 / max(1e-6, self._work[owner_id]))
        self._typical = None

    def _compute_waiting_seconds(self) -> float:
        """Return the time until which more owners were preparing than can be raced at once.

        So many wait for the servers, which their backup tasks would need too.
        """
        attempt, seconds = self._attempt, self._preparation_seconds
        owner_ids = attempt.groups.keys() & attempt.pending_tasks | seconds.keys()
        ordered = sorted((seconds.get(key, math.inf) for key in owner_ids), reverse=True)
        return max(ordered[self._race_limit :], default=0.0)

    def _get_slowdown(self, worker_id: str) -> float:
        typical, stages = self._get_typical_stages(), self._stages.get(worker_id)
        return max(1.0, stages.rows / (typical.rows + NOISE_SECONDS)) if typical and stages else 1.0

    def _get_typical_stages(self) -> StageSeconds | None:
        """It needs enough reports, or the progress of most owners. The first reports alone would
        describe only the fastest owners."""
        if self._typical is None:
            items, work = self._stages.items(), self._work
            stages = {key: item for key, item in items if work[key] >= MIN_TYPICAL_WORK}
            sending = [item.sending for key, item in stages.items() if key in self._attempt.reports]
            count = len(self._work)
            if 2 * len(stages) > count or len(sending) >= max(1, MIN_REPORTED_FRACTION * count):
                preparation, rows, _ = map(statistics.median, zip(*stages.values(), strict=True))
                self._typical = StageSeconds(preparation, rows, statistics.median(sending or [0]))
        return self._typical

    def _estimate_backup_seconds(self) -> tuple[float, float]:
        """Return the fixed time of each backup task, and the rest of all for the median work."""
        fixed = TASK_SECONDS_PER_SHARD * self._attempt.request.shards.shard_count
        fixed = min(MAX_FIXED_SECONDS, fixed)
        if typical := self._get_typical_stages():
            return fixed, BACKUP_COST * max(typical.rows, sum(typical) - fixed)
        return fixed, BACKUP_COST * self._selected_fraction * self._timing.get_round_seconds()

    def _estimate_median(self, pending_count: int) -> float:
        """Return that of the owners that have not failed, or a round's time if most are pending."""
        ordered = sorted(self._owner_seconds)
        index = (len(ordered) + pending_count - 1) // 2
        if 0 <= index < len(ordered):
            return ordered[index]
        return max([self._timing.get_round_seconds(), *ordered])
