"""Plans one attempt of a phase, and records its times and failures."""

import asyncio
import math
import statistics
from collections import Counter
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.coordinator.jobs.task_runner import TaskRunner
from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.deadlines import BACKUP_FACTOR, AttemptTimes
from dualgap.scheduling.timing import (
    PASS_LIMIT_FACTOR,
    Timing,
    compute_time_limit,
    extrapolate_seconds,
)
from dualgap.solver.parameters import StepKind, StepParameters
from dualgap.storage.digests import Digest
from dualgap.training.attempt import NO_WORKER, Attempt, Task
from dualgap.training.job_feedback import JobFeedback
from dualgap.training.messages import Phase, RunAttempt

# If a worker has completed less of a pass, others evaluate its rows without waiting for it.
# A pass with probes has a longer limit, so there this applies to any worker that it interrupts.
SLOW_FRACTION = 0.5
# An evaluation takes about half of a pass, so this part of the limit of a pass is twice its time.
EVALUATION_LIMIT_FRACTION = 0.75
OwnedBlocks = Mapping[str, tuple[int, ...]]


class AttemptRunner:
    def __init__(
        self,
        term: Term,
        workers: WorkerPool,
        shards: ShardPool,
        timing: Timing,
        feedback: JobFeedback,
    ) -> None:
        self._feedback = feedback
        self._term, self._pool, self._shards, self._timing = term, workers, shards, timing
        self._notifications = TaskSet()
        # The base of the last pass, and its slow workers.
        self._slow_ids: dict[Digest, list[str]] = {}

    async def run_phase(
        self,
        phase: Phase,
        base: Digest,
        write_sequence: int,
        parameters: StepParameters,
        block_ids: Collection[int] | None = None,
    ) -> Attempt:
        """Return a closed attempt on block_ids (None: all blocks).

        Raises UnavailableError if it includes nothing, or if its statistics lack a block.
        """
        pool, timing, get_time = self._pool, self._timing, self._term.context.get_monotonic_time
        wait_start_time = get_time()
        await pool.wait_for_owners(needs_all_blocks=phase == "statistics")
        self._shards.assign_servers(pool.manifest)
        # Loads may end at any await, so the whole attempt uses this copy of the assignment.
        owned_blocks, costs = pool.scheduler.owned_blocks, pool.scheduler.get_fractions()
        groups, selected_ids, selected = {}, {}, None if block_ids is None else set(block_ids)
        for worker_id, owned_ids in owned_blocks.items():
            if selected is not None:
                selected_ids[worker_id] = tuple(filter(selected.__contains__, owned_ids))
            if selected_ids.get(worker_id, owned_ids):
                groups[worker_id] = pool.group_index.select_groups(owned_ids)
            await asyncio.sleep(0)  # Reads and heartbeats do not wait for a loop over all workers.
        included = set(pool.manifest.included_workers)
        last_groups = (group for group in pool.manifest.groups if group.worker_id in included)
        sizes = [(group.worker_id, len(group.block_ids)) for group in last_groups]
        request = RunAttempt(
            attempt_id=self._term.create_id(),
            task_id="",
            incarnation="",
            plan=pool.manifest.plan,
            base=base,
            round=pool.manifest.round + 1,
            write_sequence=write_sequence,
            parameters=parameters.scale_changes(sizes, groups),
            shards=self._shards.get_servers(),
            groups=(),
            selected_block_ids=None,
            phase=phase,
            time_limit_seconds=math.inf,
            timeout=timing.get_transfer_timeout(),
            model_digest=self._shards.model_digest,
            parent_id=self._shards.parent_id,
        )
        if not request.is_evaluation:
            blocks = {pool.workers[worker_id]: owned_blocks[worker_id] for worker_id in groups}
            self._feedback.start_attempt(pool.manifest, request.parameters, blocks)
        attempt = Attempt(request, groups, selected_ids)
        attempt.wait_seconds = get_time() - wait_start_time
        if phase != "pass":
            self._add_unowned_blocks(attempt, owned_blocks, block_ids)
        shared_ids = await self._run_tasks(attempt, owned_blocks, costs)
        self._record_failures(attempt)
        pool.finish_attempt(attempt, shared_ids)
        is_incomplete = phase == "statistics" and attempt.has_missing_blocks()
        if is_incomplete or (attempt.tasks and not attempt.included):
            raise UnavailableError(f"no worker completed the attempt; last: {pool.last_error}")
        return attempt

    def _add_unowned_blocks(
        self, attempt: Attempt, owned: OwnedBlocks, block_ids: Collection[int] | None
    ) -> None:
        """Treat them like the blocks of late workers, in parts of one worker's size."""
        pool, table = self._pool, self._pool.table
        count = table.current_count if attempt.request.is_evaluation else len(table)
        if sum(map(len, owned.values())) == count:
            return
        missing = set(range(count) if block_ids is None else block_ids).difference(*owned.values())
        groups = pool.group_index.select_groups(sorted(missing))
        ids = [block_id for group in groups for block_id in group.block_ids]
        size = max(1, count // max(1, len(owned)))
        for start in range(0, len(ids), size):
            attempt.add_task(Task(NO_WORKER, NO_WORKER, (), tuple(ids[start : start + size])))

    async def _run_tasks(
        self, attempt: Attempt, owned: OwnedBlocks, costs: Mapping[str, float]
    ) -> Collection[str]:
        """Return the workers that had more other work than the rest."""
        pool, timing, request = self._pool, self._timing, attempt.request
        work = {
            key: costs[key] * len(attempt.selected_ids.get(key, owned[key])) / len(owned[key])
            for key in attempt.groups
        }
        median = statistics.median_low(work.values() or [1.0])
        weights = {key: max(1.0, value / median) for key, value in work.items()}
        # Workers first read the duals of blocks that have moved, so earlier times do not apply.
        has_moved = any(map(attempt.has_moved_blocks, attempt.groups))
        is_solve = request.phase == "pass" and request.parameters.kind == StepKind.SOLVE
        attempt_times = AttemptTimes(attempt, timing, weights, len(owned))
        attempt_times.record_neighbors(self._term.job_slots.find_neighbors(pool.slot))
        is_predicted = (is_solve or request.is_evaluation) and not has_moved
        is_predicted &= not attempt_times.is_shared
        limit = timing.predict_pass_limit() if is_predicted else math.inf
        if request.is_evaluation:
            limit *= EVALUATION_LIMIT_FRACTION
        elif request.parameters.probes:
            limit *= BACKUP_FACTOR / PASS_LIMIT_FACTOR
        requests = {}
        for key, groups in attempt.groups.items():
            worker, parameters = pool.workers[key], request.parameters
            if request.phase == "pass":
                parameters = self._feedback.create_parameters(worker)
            requests[key] = replace(
                request,
                task_id=key,
                incarnation=worker.incarnation,
                parameters=parameters,
                groups=groups,
                selected_block_ids=attempt.selected_ids.get(key),
                time_limit_seconds=limit * weights[key],
            )
        runner = TaskRunner(
            self._term, pool, self._shards, attempt, owned, attempt_times, self._notifications
        )
        seconds = await runner.run_tasks(requests, self._slow_ids.get(request.base, ()))
        attempt.deadline_seconds = max(timing.get_deadline_seconds(), 2 * seconds)
        if request.phase == "pass":
            fractions = {key: item.completed_fraction for key, item in attempt.reports.items()}
            min_fraction = 1.0 if request.parameters.probes else SLOW_FRACTION
            slow_ids = [key for key in attempt.groups if fractions.get(key, 0) < min_fraction]
            self._slow_ids = {request.base: slow_ids}
        if is_solve and not attempt_times.is_shared:
            times = [
                extrapolate_seconds(item) / weights[key] for key, item in attempt.reports.items()
            ]
            timing.record_pass_limit(compute_time_limit(times, len(attempt.groups)))
        return attempt_times.job_counts

    def _record_failures(self, attempt: Attempt) -> None:
        """Blame a server that many workers cannot reach, and workers that fail alone."""
        if not attempt.failures:
            return
        pool = self._pool
        counts = Counter(filter(None, (item.server_address for item in attempt.failures.values())))
        for address, count in counts.items():
            if 3 * count > len(pool.workers):
                self._shards.suspend_server(address, f"{count} workers could not reach it")
        # A repeated attempt may call only the failing workers, and a small job has idle ones.
        available_ids = self._term.membership.list_available_nodes("worker").keys()
        has_uncalled_worker = not (pool.workers.keys() | available_ids) <= attempt.groups.keys()
        has_substitute = bool(attempt.reports) or (
            has_uncalled_worker and not self._shards.has_silent_server()
        )
        for worker_id, failure in attempt.failures.items():
            is_own_fault = has_substitute and not failure.is_storage_full
            pool.record_error(worker_id, failure.create_error(), is_own_fault)
