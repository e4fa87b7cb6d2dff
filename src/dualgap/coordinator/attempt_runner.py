"""Runs one attempt of a phase on the workers, and collects their reports until it closes."""

import contextlib
import math
import random
import statistics
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from dualgap.coordinator.shard_pool import ShardPool
from dualgap.coordinator.term import Term
from dualgap.coordinator.worker_pool import WorkerPool
from dualgap.errors import CallTimeoutError, DualgapError, UnavailableError
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.messages import (
    Phase,
    ReviseAttempt,
    RunAttempt,
    TransferFailure,
    WorkerResult,
)
from dualgap.scheduling.timing import Timing, compute_time_limit, count_quorum, extrapolate_seconds
from dualgap.solver.parameters import StepParameters
from dualgap.storage.digests import Digest
from dualgap.tasks import TaskSet

# An attempt waits this many time limits for a worker's partial work.
WAIT_TIME_LIMITS = 1.5


class AttemptRunner:
    def __init__(self, term: Term, workers: WorkerPool, shards: ShardPool, timing: Timing) -> None:
        self._term, self._pool, self._shards, self._timing = term, workers, shards, timing
        # For each worker that missed the last attempt: the start of the first one that it missed.
        self._miss_times: dict[str, float] = {}
        # The workers that did not complete the last attempt.
        self._stragglers: set[str] = set()

    async def run_phase(
        self,
        phase: Phase,
        base: Digest,
        stamp: int,
        parameters: StepParameters,
        block_ids: Collection[int] | None = None,
    ) -> Attempt:
        """Return a closed attempt on block_ids (None: all blocks), whose reports may be partial.

        To finish a statistics pass or an evaluation, repeat the call with the blocks that no report
        lists. Raises UnavailableError if workers were called and none has reported.
        """
        pool, timing, get_time = self._pool, self._timing, self._term.context.get_monotonic_time
        selected, wait_start_time = None if block_ids is None else set(block_ids), get_time()
        workers, lent_blocks = dict(pool.workers), await self._wait_for_owners(phase, selected)
        self._shards.assign_servers(pool.manifest)
        owned_blocks, costs = pool.scheduler.owned_blocks, pool.scheduler.get_costs()
        groups, selected_ids = {}, {}
        for worker_id, owned_ids in owned_blocks.items():
            if selected is not None:
                selected_ids[worker_id] = tuple(filter(selected.__contains__, owned_ids))
            if selected_ids.get(worker_id, owned_ids):
                groups[worker_id] = pool.group_index.select_groups(owned_ids)
        # Workers first read the duals of blocks that have moved, so earlier times do not apply.
        has_moved = any(len(worker_groups) > 1 for worker_groups in groups.values())
        time_limit = math.inf if has_moved else timing.predict_time_limit(phase)
        if len(owned_blocks) - len(groups) >= count_quorum(len(owned_blocks)):
            # These few workers have no quorum of their own, from whose times a limit would follow.
            time_limit = min(time_limit, timing.get_round_seconds())
        request = RunAttempt(
            attempt_id=self._term.create_id(),
            incarnation="",
            plan=pool.manifest.plan,
            base=base,
            round=pool.manifest.round + 1,
            stamp=stamp,
            parameters=parameters,
            shards=self._shards.get_locations(),
            groups=(),
            selected_block_ids=None,
            phase=phase,
            time_limit_seconds=time_limit,
            timeout=timing.get_transfer_timeout(),
        )
        attempt, start_time = Attempt(request, groups), self._term.membership.time
        attempt.wait_seconds = get_time() - wait_start_time
        with TaskSet() as tasks:
            # On shared cores the first workers finish first, which must not look like throughput.
            for key in random.Random(request.attempt_id[1]).sample(list(groups), len(groups)):
                tasks.start_task(
                    self._call_worker(attempt, pool.workers[key], selected_ids.get(key))
                )
            await self._wait_for_reports(attempt, len(owned_blocks), tasks)
        for key, lent_ids in lent_blocks.items():
            if pool.shares.get(key) and pool.workers[key] is workers.get(key):
                pool.scheduler.return_blocks(key, lent_ids)
        self._record_failures(attempt, start_time)
        if groups and not attempt.included:
            pool.rebalance_blocks()
            raise UnavailableError(f"no worker completed the attempt; last: {pool.last_error}")
        if selected is None or len(selected) >= sum(map(len, owned_blocks.values())):
            self._record_times(attempt, costs)
        pool.rebalance_blocks()
        return attempt

    async def _wait_for_owners(
        self, phase: Phase, selected: set[int] | None
    ) -> dict[str, Sequence[int]]:
        """A pass may omit some blocks. Other phases need all, and avoid the last stragglers.

        Returns the blocks of each avoided worker.
        """
        pool, count_unowned = self._pool, self._pool.scheduler.count_unowned_blocks
        await pool.wait_until(lambda: not count_unowned(), self._timing.get_deadline_seconds() / 2)
        avoided: dict[str, Sequence[int]] = {}
        for worker_id, block_ids in pool.scheduler.owned_blocks.items():
            if not pool.shares.get(worker_id, 1):
                avoided[worker_id] = block_ids
            elif selected is not None and worker_id in self._stragglers:
                avoided[worker_id] = sorted(selected.intersection(block_ids))
        await pool.avoid_workers(avoided)
        max_count = pool.table.current_count // 2 if phase == "pass" else 0
        await pool.wait_until(lambda: count_unowned() <= max_count, math.inf)
        return avoided

    async def _call_worker(
        self, attempt: Attempt, worker: NodeIdentity, block_ids: tuple[int, ...] | None
    ) -> None:
        pool, worker_id, network = self._pool, worker.node_id, self._term.context.network
        request = replace(attempt.request, incarnation=worker.incarnation)
        request = replace(request, groups=attempt.groups[worker_id], selected_block_ids=block_ids)
        reply: WorkerResult | TransferFailure | None = None
        try:
            while reply is None:  # A request may be lost. Only the deadline ends the wait.
                with contextlib.suppress(CallTimeoutError):
                    reply = await network.call(worker.address, request, request.timeout)
        except DualgapError as error:
            pool.record_error(worker_id, error)
        if isinstance(reply, TransferFailure):
            attempt.failures[worker_id] = reply
        elif reply is not None and attempt.accept_report(worker_id, reply):
            self._term.membership.record_sent_bytes(worker_id, reply.sent_byte_count)
            pool.record_success(worker_id)
        attempt.exclude_worker(worker_id)
        finished_count = len(attempt.groups) - len(attempt.pending_workers)
        if finished_count in (len(attempt.groups), count_quorum(len(attempt.groups))):
            pool.changes.notify_waiters()

    async def _wait_for_reports(self, attempt: Attempt, owner_count: int, tasks: TaskSet) -> None:
        """Wait until the pending workers are far later than a quorum, and than the time limit."""
        pool, request, call = self._pool, attempt.request, self._term.context.network.call
        workers, start_time, quorum_seconds = dict(pool.workers), self._term.membership.time, 0.0
        addresses = tuple(address for address, _ in request.shards)
        sent = ReviseAttempt(request.attempt_id, 0, request.time_limit_seconds, addresses)
        while True:
            pool.update_workers()
            for worker_id in list(attempt.pending_workers):
                if pool.workers.get(worker_id) is not workers[worker_id]:
                    attempt.exclude_worker(worker_id)
            limit = self._compute_time_limit(attempt, attempt.list_complete_workers())
            limit = limit if limit < 0.9 * sent.time_limit_seconds else sent.time_limit_seconds
            seconds = self._term.membership.time - start_time
            has_quorum = owner_count - len(attempt.pending_workers) >= count_quorum(owner_count)
            if not has_quorum or self._shards.has_silent_server():
                quorum_seconds = seconds
            timeout = max(2 * quorum_seconds, WAIT_TIME_LIMITS * limit if limit < math.inf else 0)
            attempt.deadline_seconds = max(self._timing.get_deadline_seconds(), 2 * timeout)
            timeout = max(timeout, self._timing.get_min_wait_seconds())
            if not attempt.pending_workers or seconds > timeout:
                return
            self._shards.replace_lost_servers()
            addresses = tuple(address for address, _ in self._shards.get_locations())
            if (limit, addresses) != (sent.time_limit_seconds, sent.shard_addresses):
                sent = ReviseAttempt(request.attempt_id, sent.revision + 1, limit, addresses)
                for worker_id in attempt.pending_workers:
                    tasks.start_task(call(workers[worker_id].address, sent, request.timeout))
            await pool.changes.wait_for_notification(self._term.get_tick_seconds())

    def _compute_time_limit(self, attempt: Attempt, worker_ids: Iterable[str]) -> float:
        seconds = (extrapolate_seconds(attempt.included[worker_id]) for worker_id in worker_ids)
        limit = compute_time_limit(attempt.request.phase, seconds, max(1, len(attempt.groups)))
        # Other phases need another attempt for the rest, which costs about a round.
        return max(limit, (attempt.request.phase != "pass") * self._timing.get_round_seconds())

    def _record_failures(self, attempt: Attempt, start_time: float) -> None:
        """Blame a server that many workers cannot reach, and workers that fail alone."""
        pool, time, previous_times = self._pool, self._term.membership.time, self._miss_times
        counts = Counter(failure.server_address for failure in attempt.failures.values())
        for address, count in counts.items():
            if address is not None and 3 * count > len(pool.workers):
                self._shards.suspend_server(address, f"{count} workers could not reach it")
        for worker_id, failure in attempt.failures.items():
            is_own_fault = bool(attempt.included) and not failure.is_storage_full
            pool.record_error(worker_id, failure.create_error(), is_own_fault)
        self._miss_times = {
            key: previous_times.get(key, start_time) for key in attempt.pending_workers
        }
        for worker_id, miss_time in self._miss_times.items():
            attempt.exclude_worker(worker_id)
            self._term.worker_history.throughput.record_miss(worker_id)
            if time - miss_time > attempt.deadline_seconds:
                pool.record_missed_deadline(worker_id, attempt.deadline_seconds)
        self._stragglers = attempt.groups.keys() - attempt.list_complete_workers()

    def _record_times(self, attempt: Attempt, costs: Mapping[str, float]) -> None:
        limit = self._compute_time_limit(attempt, attempt.included)
        self._timing.record_time_limit(attempt.request.phase, limit)
        mean_cost = statistics.fmean(costs[worker_id] for worker_id in attempt.groups)
        # A worker with several groups has paid for moved blocks, which must not cause more moves.
        seconds = {
            worker_id: extrapolate_seconds(result, mean_cost / costs[worker_id])
            for worker_id, result in attempt.included.items()
            if len(attempt.groups[worker_id]) == 1
        }
        if len(seconds) >= count_quorum(len(attempt.groups)):
            self._term.worker_history.throughput.record_attempt(seconds)
