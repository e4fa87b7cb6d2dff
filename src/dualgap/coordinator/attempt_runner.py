"""Runs one attempt of a phase on the workers, and collects their reports until it closes."""

import math
import random
import statistics
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from dualgap.concurrency import Steps, run_in_slices
from dualgap.coordinator.shard_pool import ShardPool
from dualgap.coordinator.term import Term
from dualgap.coordinator.worker_pool import WorkerPool
from dualgap.errors import CallTimeoutError, DualgapError, UnavailableError
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.manifest import DualGroup, GroupIndex
from dualgap.protocol.messages import Phase, Ready, ReviseAttempt, RunAttempt, TransferFailure
from dualgap.scheduling.timing import Timing, compute_time_limit, count_quorum, extrapolate_seconds
from dualgap.solver.parameters import StepParameters
from dualgap.storage.digests import Digest
from dualgap.tasks import TaskSet

# An attempt waits this many time limits for a worker's partial work.
WAIT_TIME_LIMITS = 1.5


def _select_owners(
    index: GroupIndex, owned_blocks: Mapping[str, tuple[int, ...]], selected: set[int] | None
) -> Steps[tuple[dict[str, tuple[DualGroup, ...]], dict[str, tuple[int, ...]]]]:
    """Return the groups of each owner of a selected block, and its blocks among selected."""
    groups, selected_ids = {}, {}
    for worker_id, block_ids in owned_blocks.items():
        if selected is not None:
            selected_ids[worker_id] = tuple(filter(selected.__contains__, block_ids))
        if selected_ids.get(worker_id, block_ids):
            groups[worker_id] = index.select_groups(block_ids)
        yield len(block_ids)
    return groups, selected_ids


class AttemptRunner:
    def __init__(self, term: Term, workers: WorkerPool, shards: ShardPool, timing: Timing) -> None:
        self._term = term
        self._pool = workers
        self._shards = shards
        self._timing = timing
        # For each worker of the last attempt: the start of the last attempt that it answered.
        self._answer_times: dict[str, float] = {}
        # The workers that did not complete the last attempt.
        self._stragglers: list[str] = []

    async def run_phase(
        self,
        phase: Phase,
        base: Digest,
        stamp: int,
        parameters: StepParameters,
        block_ids: Collection[int] | None = None,
    ) -> Attempt:
        """Return a closed attempt on block_ids (None: all blocks), whose reports may be partial.

        To finish a statistics pass or an
        evaluation, repeat the call with the blocks that no report lists. Raises UnavailableError if
        no worker reports.
        """
        pool, timing, selected = (
            self._pool,
            self._timing,
            None if block_ids is None else set(block_ids),
        )
        wait_start_time = self._term.context.get_monotonic_time()
        await self._wait_for_owners(phase, selected)
        wait_seconds = self._term.context.get_monotonic_time() - wait_start_time
        self._shards.assign_servers(pool.manifest)
        workers, owned_blocks = dict(pool.workers), pool.scheduler.owned_blocks
        all_costs = pool.scheduler.get_costs()
        groups, selected_ids = await run_in_slices(
            _select_owners(pool.group_index, owned_blocks, selected)
        )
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
        attempt.wait_seconds = wait_seconds
        failures: dict[str, TransferFailure] = {}
        if not groups:  # A warm start on the same rows has no statistics to add.
            attempt.deadline_seconds = timing.get_deadline_seconds()
            return attempt

        def start_calls() -> Steps[None]:
            # On shared cores the first workers finish first, which must not look like throughput.
            for worker_id in random.Random(request.attempt_id[1]).sample(list(groups), len(groups)):
                worker_request = replace(
                    request,
                    incarnation=workers[worker_id].incarnation,
                    groups=groups[worker_id],
                    selected_block_ids=selected_ids.get(worker_id),
                )
                tasks.start_task(
                    self._call_worker(attempt, workers[worker_id], worker_request, failures)
                )
                yield len(owned_blocks[worker_id])

        with TaskSet() as tasks:
            await run_in_slices(start_calls())
            await self._wait_for_reports(attempt, workers, len(owned_blocks), start_time, tasks)
        self._record_failures(attempt, failures, start_time)
        if not attempt.included:
            raise UnavailableError(f"no worker completed the attempt; last: {pool.last_error}")
        if selected is None or len(selected) >= sum(map(len, owned_blocks.values())):
            self._record_times(attempt, all_costs)
        return attempt

    async def _wait_for_owners(self, phase: Phase, selected: set[int] | None) -> None:
        """A pass may omit some blocks. Other phases need all, and avoid the last stragglers."""
        pool, count_unowned = self._pool, self._pool.scheduler.count_unowned_blocks
        await pool.wait_until(lambda: not count_unowned(), self._timing.get_deadline_seconds() / 2)
        max_count = len(pool.table) // 2 if phase == "pass" else 0
        await pool.wait_until(lambda: count_unowned() <= max_count, math.inf)
        avoided: dict[str, Sequence[int]] = {}
        for worker_id, block_ids in pool.scheduler.owned_blocks.items():
            if not pool.shares.get(worker_id, 1):
                avoided[worker_id] = block_ids
            elif selected is not None and worker_id in self._stragglers:
                avoided[worker_id] = sorted(selected.intersection(block_ids))
        await pool.avoid_workers(avoided)
        await pool.wait_until(lambda: count_unowned() <= max_count, math.inf)

    async def _call_worker(
        self,
        attempt: Attempt,
        worker: NodeIdentity,
        request: RunAttempt,
        failures: dict[str, TransferFailure],
    ) -> None:
        pool, worker_id = self._pool, worker.node_id
        reply: Ready | TransferFailure | None = None
        while reply is None and worker_id in attempt.pending_workers:
            try:
                reply = await self._term.context.network.call(
                    worker.address, request, request.timeout
                )
            except CallTimeoutError:
                continue  # The request may be lost. Only the deadline ends the wait.
            except DualgapError as error:
                pool.record_error(worker_id, error)
                break
        if isinstance(reply, TransferFailure):
            failures[worker_id] = reply
        elif reply is not None and attempt.accept_report(worker_id, reply):
            self._term.membership.record_sent_bytes(worker_id, reply.sent_byte_count)
            pool.record_success(worker_id)
        attempt.exclude_worker(worker_id)
        if len(attempt.pending_workers) in (
            0,
            len(attempt.groups) - count_quorum(len(attempt.groups)),
        ):
            pool.changes.notify_waiters()

    async def _wait_for_reports(
        self,
        attempt: Attempt,
        workers: Mapping[str, NodeIdentity],
        owner_count: int,
        start_time: float,
        tasks: TaskSet,
    ) -> None:
        """Wait for half a deadline, which extends while most workers are still working."""
        pool, request, network = self._pool, attempt.request, self._term.context.network
        addresses = tuple(address for address, _ in request.shards)
        sent = ReviseAttempt(request.attempt_id, 0, request.time_limit_seconds, addresses)
        quorum_seconds = 0.0
        while True:
            pool.update_workers()
            for worker_id in list(attempt.pending_workers):
                if pool.workers.get(worker_id) is not workers[worker_id]:
                    attempt.exclude_worker(worker_id)
            complete = [item for item in attempt.included.values() if item.completed_fraction == 1]
            limit = compute_time_limit(
                request.phase, map(extrapolate_seconds, complete), len(attempt.groups)
            )
            if request.phase != "pass":  # Another attempt for the rest would cost about this much.
                limit = max(limit, self._timing.get_round_seconds() / 2)
            limit = limit if limit < 0.9 * sent.time_limit_seconds else sent.time_limit_seconds
            seconds = self._term.membership.time - start_time
            if owner_count - len(attempt.pending_workers) < count_quorum(owner_count):
                quorum_seconds = seconds
            attempt.deadline_seconds = max(
                self._timing.get_deadline_seconds(),
                4 * quorum_seconds,
                2 * WAIT_TIME_LIMITS * limit if limit < math.inf else 0.0,
            )
            if not attempt.pending_workers or seconds > attempt.deadline_seconds / 2:
                return
            self._shards.replace_lost_servers()
            addresses = tuple(address for address, _ in self._shards.get_locations())
            if (limit, addresses) != (sent.time_limit_seconds, sent.shard_addresses):
                sent = ReviseAttempt(request.attempt_id, sent.revision + 1, limit, addresses)
                for worker_id in attempt.pending_workers:
                    tasks.start_task(
                        network.call(workers[worker_id].address, sent, request.timeout)
                    )
            await pool.changes.wait_for_notification(self._term.get_tick_seconds())

    def _record_failures(
        self, attempt: Attempt, failures: Mapping[str, TransferFailure], start_time: float
    ) -> None:
        """Blame a server that many workers cannot reach, and otherwise the workers."""
        pool, time = self._pool, self._term.membership.time
        counts = Counter(failure.server_address for failure in failures.values())
        for address, count in counts.items():
            if address is not None and 3 * count > len(pool.workers):
                self._shards.suspend_server(address, f"{count} workers could not reach it")
        for worker_id, failure in failures.items():
            pool.record_error(worker_id, failure.create_error(), not failure.is_storage_full)
        previous_times, self._answer_times = (
            self._answer_times,
            dict.fromkeys(attempt.groups, start_time),
        )
        for worker_id in list(attempt.pending_workers):
            attempt.exclude_worker(worker_id)
            self._answer_times[worker_id] = previous_times.get(worker_id, start_time)
            if time - self._answer_times[worker_id] > attempt.deadline_seconds:
                pool.record_missed_deadline(worker_id, attempt.deadline_seconds)
        reports = attempt.included
        self._stragglers = [
            key
            for key in attempt.groups
            if key not in reports or reports[key].completed_fraction < 1
        ]
        pool.update_workers()

    def _record_times(self, attempt: Attempt, costs: Mapping[str, float]) -> None:
        mean_cost = statistics.fmean(costs[worker_id] for worker_id in attempt.groups)
        phase, reports = attempt.request.phase, attempt.included
        limit = compute_time_limit(
            phase, map(extrapolate_seconds, reports.values()), len(attempt.groups)
        )
        self._timing.record_time_limit(phase, limit)
        seconds = {key: math.inf for key in attempt.groups if key in self._pool.workers}
        for worker_id, ready in reports.items():
            seconds[worker_id] = extrapolate_seconds(ready, mean_cost / costs[worker_id])
            # These phases also pay for moved blocks, which must not cause further moves.
            seconds[worker_id] -= ready.phase_seconds["load"] + ready.phase_seconds["decode"]
        self._term.worker_history.throughput.record_attempt(seconds)
        self._pool.rebalance_blocks()
