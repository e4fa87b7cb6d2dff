"""Plans one attempt of a phase, and records its times and failures."""

import asyncio
import statistics
from collections import Counter
from collections.abc import Collection, Mapping

from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.coordinator.jobs.task_runner import TaskRunner
from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.coordinator.state.root_writer import WriteLease
from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.deadlines import AttemptTimes
from dualgap.scheduling.timing import Timing
from dualgap.solver.parameters import StepParameters
from dualgap.storage.digests import Digest
from dualgap.training.attempt import NO_WORKER, Attempt, Task
from dualgap.training.job_feedback import JobFeedback
from dualgap.training.messages import Phase, RunAttempt

# After this many consecutive attempts without an owner's report, no pass omits its rows. The
# statistics count as that many, because rows that the first pass omits cost two rounds.
MAX_MISSED_COUNT = 2
# A pass counts as partial if an owner has reported less than this fraction of its rows.
MAX_PARTIAL_FRACTION = 0.5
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
        self._missed_counts = Counter[str]()
        self._partial_pass_count = 0
        # The base of the last pass, and the owners without a complete result in it.
        self._late_ids: dict[Digest, list[str]] = {}

    async def run_phase(
        self,
        phase: Phase,
        base: Digest,
        lease: WriteLease,
        parameters: StepParameters,
        block_ids: Collection[int] | None = None,
    ) -> Attempt:
        """Return a closed attempt on block_ids (None: all blocks).

        Raises UnavailableError if it includes nothing, or if its statistics lack a block.
        """
        pool, timing, get_time = self._pool, self._timing, self._term.context.get_monotonic_time
        wait_start_time = get_time()
        lease.start_expiry()
        await pool.wait_for_owners(needs_all_blocks=phase == "statistics")
        write_sequence = lease.hold_write_sequence()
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
            timeout=timing.get_transfer_timeout(),
            model_digest=self._shards.model_digest,
            parent_id=self._shards.parent_id,
            parent_seconds=get_time() - self._shards.last_call_time,
        )
        if not request.is_evaluation:
            blocks = {pool.workers[worker_id]: owned_blocks[worker_id] for worker_id in groups}
            self._feedback.start_attempt(pool.manifest, request.parameters, blocks)
        attempt = Attempt(request, groups, selected_ids)
        attempt.wait_seconds = get_time() - wait_start_time
        if phase != "pass":
            self._add_unowned_blocks(attempt, owned_blocks, block_ids)
        times = await self._run_tasks(attempt, owned_blocks, costs)
        self._record_failures(attempt)
        self._shards.record_pulls(attempt)
        pool.finish_attempt(attempt, times)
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
    ) -> AttemptTimes:
        base, is_evaluation = attempt.request.base, attempt.request.is_evaluation
        work = {
            key: costs[key] * len(attempt.selected_ids.get(key, owned[key])) / len(owned[key])
            for key in attempt.groups
        }
        median = statistics.median_low(work.values() or [1.0])
        work = {key: value / median for key, value in work.items()}
        is_starved = any(self._missed_counts[key] >= MAX_MISSED_COUNT for key in attempt.groups)
        times = AttemptTimes(
            attempt, self._timing, work, len(owned), is_starved, self._partial_pass_count
        )
        self._pool.has_backup_pass = attempt.request.phase == "pass" and times.allows_backups
        runner = TaskRunner(
            self._term,
            self._pool,
            self._shards,
            self._feedback,
            attempt,
            owned,
            times,
            self._notifications,
        )
        seconds = await runner.run_tasks(self._late_ids.get(base, ()) if is_evaluation else ())
        if attempt.request.phase == "pass":
            self._late_ids = {base: list(filter(attempt.list_missing_blocks, attempt.groups))}
            fractions = (report.completed_fraction for report in attempt.reports.values())
            self._partial_pass_count += min(fractions, default=1.0) < MAX_PARTIAL_FRACTION
        if not is_evaluation:
            missed_ids = attempt.groups.keys() - attempt.reports
            count = MAX_MISSED_COUNT if attempt.request.phase == "statistics" else 1
            counts = self._missed_counts
            self._missed_counts = Counter({key: counts[key] + count for key in missed_ids})
        attempt.deadline_seconds = max(self._timing.get_deadline_seconds(), 2 * seconds)
        return times

    def _record_failures(self, attempt: Attempt) -> None:
        """Blame a server that many workers cannot reach, and workers that fail alone."""
        if not attempt.failures:
            return
        pool = self._pool
        counts = Counter(filter(None, (item.server_address for item in attempt.failures.values())))
        fault_counts = Counter(
            item.server_address for item in attempt.failures.values() if item.is_server_fault
        )
        for address, count in counts.items():
            # One failure beside a report says no more about the server than about that worker.
            if 3 * count > len(pool.workers) and (count > 1 or not attempt.reports):
                is_server_fault = 3 * fault_counts[address] > len(pool.workers)
                self._shards.suspend_server(
                    address, f"the calls of {count} workers failed", is_server_fault
                )
        # A repeated attempt may call only the failing workers, and a small job has idle ones.
        available_ids = self._term.membership.list_available_nodes("worker").keys()
        has_uncalled_worker = not (pool.workers.keys() | available_ids) <= attempt.groups.keys()
        has_substitute = bool(attempt.reports) or (
            has_uncalled_worker and not self._shards.has_silent_server()
        )
        for worker_id, failure in attempt.failures.items():
            is_own_fault = has_substitute and not failure.is_storage_full
            pool.record_error(worker_id, failure.create_error(), is_own_fault)
            if failure.is_memory_full:
                pool.release_owner(worker_id)
