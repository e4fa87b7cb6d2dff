"""Runs one attempt of a phase on the workers, and collects their reports until it closes."""

import asyncio
import math
import random
import statistics
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.coordinator.state.term import Term
from dualgap.errors import CallTimeoutError, DualgapError, UnavailableError
from dualgap.membership.heartbeats import GetIdentity, NodeIdentity
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling import timing as limits
from dualgap.scheduling.throughput import MIN_SPEED
from dualgap.scheduling.timing import Timing, count_quorum, extrapolate_seconds
from dualgap.solver.parameters import StepKind, StepParameters
from dualgap.storage.digests import Digest
from dualgap.training.attempt import Attempt
from dualgap.training.job_feedback import JobFeedback
from dualgap.training.messages import (
    Phase,
    ReviseAttempt,
    RunAttempt,
    TransferFailure,
    WorkerResult,
)

# An attempt waits at least this many time limits for a worker's partial work.
WAIT_TIME_LIMITS = 1.2
# A worker that completes less of its rows is very slow.
MIN_FRACTION = 0.5


def may_omit_rows(request: RunAttempt) -> bool:
    """Any other step needs a further attempt for omitted rows, which costs about a round."""
    return request.phase == "pass" and request.parameters.kind != StepKind.REPAIR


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

    async def run_phase(
        self,
        phase: Phase,
        base: Digest,
        write_sequence: int,
        parameters: StepParameters,
        block_ids: Collection[int] | None = None,
    ) -> Attempt:
        """Return a closed attempt on block_ids (None: all blocks), whose reports may be partial.

        To finish a statistics pass or an evaluation, repeat the call with the blocks that no report
        lists. Raises UnavailableError if workers were called and none has reported.
        """
        pool, timing, get_time = self._pool, self._timing, self._term.context.get_monotonic_time
        wait_start_time = get_time()
        await self._wait_for_owners(phase)
        self._shards.assign_servers(pool.manifest)
        owned_blocks, costs = pool.scheduler.owned_blocks, pool.scheduler.get_costs()
        groups, selected_ids, selected = {}, {}, None if block_ids is None else set(block_ids)
        for worker_id, owned_ids in owned_blocks.items():
            if selected is not None:
                selected_ids[worker_id] = tuple(filter(selected.__contains__, owned_ids))
            if selected_ids.get(worker_id, owned_ids):
                groups[worker_id] = pool.group_index.select_groups(owned_ids)
            await asyncio.sleep(0)  # Reads and heartbeats do not wait for a loop over all workers.
        # Workers first read the duals of blocks that have moved, so earlier times do not apply.
        has_moved = any(len(worker_groups) > 1 for worker_groups in groups.values())
        time_limit = math.inf if has_moved else timing.predict_time_limit((phase, parameters.kind))
        if len(owned_blocks) - len(groups) >= count_quorum(len(owned_blocks)):
            # These few workers have no quorum of their own, from whose times a limit would follow.
            time_limit = min(time_limit, timing.get_round_seconds())
        included = set(pool.manifest.included_workers)
        last_groups = (group for group in pool.manifest.groups if group.worker_id in included)
        sizes = [(group.worker_id, len(group.block_ids)) for group in last_groups]
        request = RunAttempt(
            attempt_id=self._term.create_id(),
            incarnation="",
            plan=pool.manifest.plan,
            base=base,
            round=pool.manifest.round + 1,
            write_sequence=write_sequence,
            parameters=parameters.scale_changes(sizes, groups),
            shards=self._shards.get_locations(),
            groups=(),
            selected_block_ids=None,
            phase=phase,
            time_limit_seconds=time_limit,
            timeout=timing.get_transfer_timeout(),
        )
        if not request.is_evaluation:
            blocks = {pool.workers[worker_id]: owned_blocks[worker_id] for worker_id in groups}
            self._feedback.start_attempt(pool.manifest, request.parameters, blocks)
        attempt = Attempt(request, groups)
        attempt.selected_ids, attempt.wait_seconds = selected_ids, get_time() - wait_start_time
        with TaskSet() as tasks:
            # On shared cores the first workers finish first, which must not look like throughput.
            for key in random.Random(request.attempt_id[1]).sample(list(groups), len(groups)):
                tasks.start_task(self._call_worker(attempt, pool.workers[key]))
                await asyncio.sleep(0)
            await self._wait_for_reports(attempt, len(owned_blocks), tasks)
        self._record_failures(attempt)
        if attempt.included and selected_ids in ({}, owned_blocks):
            self._record_times(attempt, costs)
        stragglers = sorted(attempt.groups.keys() - attempt.complete_workers)
        if phase != "pass" and stragglers and attempt.included:
            pool.lend_blocks(attempt.list_unfinished_blocks(stragglers), timing.get_round_seconds())
        else:
            pool.return_blocks()
        pool.rebalance_blocks()
        if groups and not attempt.included:
            raise UnavailableError(f"no worker completed the attempt; last: {pool.last_error}")
        return attempt

    async def _wait_for_owners(self, phase: Phase) -> None:
        """Rows that two passes in a row omit cost several rounds, and other phases need all."""
        pool, count_unowned = self._pool, self._pool.scheduler.count_unowned_blocks
        await pool.wait_until(lambda: not count_unowned(), self._timing.get_deadline_seconds())
        await pool.wait_for_moves()
        max_count = pool.table.current_count // 2 if phase == "pass" else 0
        await pool.wait_until(
            lambda: count_unowned() <= max_count and not pool.lacks_memory(), math.inf
        )

    async def _call_worker(self, attempt: Attempt, worker: NodeIdentity) -> None:
        pool, worker_id, network = self._pool, worker.node_id, self._term.context.network
        request = replace(
            attempt.request,
            incarnation=worker.incarnation,
            groups=attempt.groups[worker_id],
            selected_block_ids=attempt.selected_ids.get(worker_id),
        )
        if request.phase == "pass":
            request = replace(request, parameters=self._feedback.create_parameters(worker))
        reply: WorkerResult | TransferFailure | None = None
        try:
            while reply is None:
                try:
                    reply = await network.call(worker.address, request, request.timeout)
                except CallTimeoutError:
                    # Without a quorum there is no deadline. A worker that is only slow answers.
                    await network.call(worker.address, GetIdentity(), request.timeout)
        except DualgapError as error:
            pool.record_error(worker_id, error)
        if isinstance(reply, TransferFailure):
            attempt.failures[worker_id] = reply
        elif reply is not None and attempt.accept_report(worker_id, reply):
            self._term.membership.record_sent_bytes(worker_id, reply.sent_byte_count)
            pool.record_success(worker_id)
        attempt.exclude_worker(worker_id)
        count = len(attempt.groups)
        counts = count_quorum(count), math.ceil(limits.FINISHED_FRACTION * count)
        if not attempt.pending_workers or len(attempt.complete_workers) in counts:
            pool.changes.notify_waiters()

    async def _wait_for_reports(self, attempt: Attempt, owner_count: int, tasks: TaskSet) -> None:
        """Wait until the pending workers are far later than a quorum, and than the time limit.

        Unless the phase is a pass, others meanwhile load the blocks of those workers.
        """
        pool, request, call = self._pool, attempt.request, self._term.context.network.call
        workers, start_time, quorum_seconds = dict(pool.workers), self._term.membership.time, 0.0
        addresses = tuple(address for address, _ in request.shards)
        sent = ReviseAttempt(request.attempt_id, 0, request.time_limit_seconds, addresses)
        round_seconds, may_lend_blocks = self._timing.get_round_seconds(), request.phase != "pass"
        while True:
            pool.update_workers()
            for worker_id in list(attempt.pending_workers):
                if pool.workers.get(worker_id) is not workers[worker_id]:
                    attempt.exclude_worker(worker_id)
            times = [extrapolate_seconds(attempt.included[key]) for key in attempt.complete_workers]
            limit = self._compute_time_limit(attempt, times)
            if may_omit_rows(request):
                limit = min(limit, limits.compute_final_limit(times, len(attempt.groups)))
            limit = limit if limit < 0.95 * sent.time_limit_seconds else sent.time_limit_seconds
            seconds = self._term.membership.time - start_time
            has_quorum = owner_count - len(attempt.pending_workers) >= count_quorum(owner_count)
            if not has_quorum or self._shards.has_silent_server():
                quorum_seconds = seconds
            timeout = max(2 * quorum_seconds, WAIT_TIME_LIMITS * limit if limit < math.inf else 0)
            attempt.deadline_seconds = max(self._timing.get_deadline_seconds(), 2 * timeout)
            late_seconds = max(2 * quorum_seconds, self._timing.get_stall_seconds())
            # A missing report costs about a round, so it is awaited for as long. Receivers of
            # blocks need another round to read their duals.
            round_count = 1 + any(len(attempt.groups[key]) > 1 for key in attempt.pending_workers)
            timeout = max(timeout, late_seconds, quorum_seconds + round_count * round_seconds)
            if not attempt.pending_workers or seconds > timeout:
                return
            if may_lend_blocks and seconds > max(late_seconds, round_seconds / 2):
                may_lend_blocks = False
                late_blocks = attempt.list_unfinished_blocks(attempt.pending_workers)
                pool.lend_blocks(late_blocks, round_seconds)
            self._shards.replace_lost_servers()
            addresses = tuple(address for address, _ in self._shards.get_locations())
            if (limit, addresses) != (sent.time_limit_seconds, sent.shard_addresses):
                sent = ReviseAttempt(request.attempt_id, sent.revision + 1, limit, addresses)
                for worker_id in attempt.pending_workers:
                    tasks.start_task(call(workers[worker_id].address, sent, request.timeout))
            await pool.changes.wait_for_notification(self._term.get_tick_seconds())

    def _compute_time_limit(self, attempt: Attempt, seconds: Iterable[float]) -> float:
        count = len(attempt.groups)
        if may_omit_rows(attempt.request):
            return limits.compute_time_limit(limits.PASS_LIMIT_FACTOR, seconds, count)
        limit = limits.compute_time_limit(limits.SCAN_LIMIT_FACTOR, seconds, count)
        return max(limit, self._timing.get_round_seconds())

    def _record_failures(self, attempt: Attempt) -> None:
        """Blame a server that many workers cannot reach, and workers that fail alone."""
        pool = self._pool
        counts = Counter(filter(None, (item.server_address for item in attempt.failures.values())))
        for address, count in counts.items():
            if 3 * count > len(pool.workers):
                self._shards.suspend_server(address, f"{count} workers could not reach it")
        # A repeated attempt may call only the failing workers, and a small job has idle ones.
        has_uncalled_worker = not pool.workers.keys() <= attempt.groups.keys()
        has_substitute = bool(attempt.included) or (
            has_uncalled_worker and not self._shards.has_silent_server()
        )
        for worker_id, failure in attempt.failures.items():
            is_own_fault = has_substitute and not failure.is_storage_full
            pool.record_error(worker_id, failure.create_error(), is_own_fault)
        for worker_id in list(attempt.pending_workers):
            attempt.exclude_worker(worker_id)
            self._term.worker_history.throughput.record_missed_attempt(worker_id)
            pool.record_error(worker_id, CallTimeoutError("the attempt closed without its report"))

    def _record_times(self, attempt: Attempt, costs: Mapping[str, float]) -> None:
        request, results = attempt.request, attempt.included
        limit = self._compute_time_limit(attempt, map(extrapolate_seconds, results.values()))
        self._timing.record_time_limit((request.phase, request.parameters.kind), limit)
        mean_cost = statistics.fmean(costs[worker_id] for worker_id in attempt.groups)
        throughput = self._term.worker_history.throughput
        # A worker with several groups has paid for moved blocks, which must not cause more moves.
        seconds = {
            worker_id: extrapolate_seconds(result, mean_cost / costs[worker_id])
            for worker_id, result in results.items()
            if len(attempt.groups[worker_id]) == 1
        }
        if len(seconds) >= count_quorum(len(attempt.groups)):
            throughput.record_attempt(seconds)
        for worker_id, result in results.items():
            # Most of its blocks move now, and the first passes would suffer most from their return.
            if request.phase == "statistics" and result.completed_fraction < MIN_FRACTION:
                throughput.reset_speed(worker_id, MIN_SPEED)
