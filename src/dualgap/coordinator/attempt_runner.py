"""Announces an attempt to the workers and collects their reports until it closes."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from dualgap.concurrency import Steps, gather_results, run_in_slices
from dualgap.coordinator.shard_pool import ShardPool
from dualgap.coordinator.term import Term
from dualgap.coordinator.worker_pool import WorkerPool
from dualgap.errors import DualgapError, UnavailableError
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.heartbeats import AttemptId, NodeIdentity
from dualgap.protocol.manifest import DualGroup, GroupIndex, is_assignment_unchanged
from dualgap.protocol.messages import ReviseBudget, RunAttempt, TransferFailure
from dualgap.protocol.pacing import (
    DISPENSABLE_WORKER_SHARE,
    MAX_BACKUP_SHARE,
    REVISED_WORKER_SHARE,
    Pacing,
    compute_revised_budget,
)
from dualgap.solver.local_problem import StepInterruptedError
from dualgap.solver.parameters import StepParameters
from dualgap.storage.digests import Digest

MAX_CONSECUTIVE_TRANSFER_FAILURES = 2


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
    def __init__(self, term: Term, workers: WorkerPool, shards: ShardPool, pacing: Pacing) -> None:
        self._term = term
        self._workers = workers
        self._shards = shards
        self._pacing = pacing
        self._failure_counts: Counter[str] = Counter()
        self._slow_sweepers: set[str] = set()
        self._probed_attempt_id: AttemptId | None = None

    def create_request(
        self, base: Digest, stamp: int, parameters: StepParameters, is_evaluation: bool
    ) -> RunAttempt:
        """Return the announcement of a new attempt, without the fields that differ by worker."""
        return RunAttempt(
            attempt_id=self._term.create_id(),
            incarnation="",
            plan=self._workers.manifest.plan,
            base=base,
            round=self._workers.manifest.round + 1,
            stamp=stamp,
            parameters=parameters,
            shards=self._shards.locations,
            groups=(),
            selected_block_ids=None,
            is_evaluation=is_evaluation,
            budget_seconds=math.inf,
            timeout=self._pacing.get_transfer_timeout(),
        )

    async def run_attempt(
        self,
        base: Digest,
        stamp: int,
        parameters: StepParameters,
        selected: set[int] | None,
        is_evaluation: bool = False,
    ) -> Attempt:
        """Return the closed attempt of the owners of the selected blocks (None: all blocks).

        Raises UnavailableError if a shard's server is lost or every worker fails.
        """
        pool, pacing = self._workers, self._pacing
        workers, owned_blocks = dict(pool.workers), dict(pool.scheduler.owned_blocks)
        groups, selected_ids = await run_in_slices(
            _select_owners(pool.group_index, owned_blocks, selected)
        )
        if not is_assignment_unchanged(pool.manifest, groups):
            parameters = replace(parameters, uses_local_momentum=False)
        common_request = self.create_request(base, stamp, parameters, is_evaluation)
        attempt = Attempt(common_request.attempt_id, base, groups, pacing.get_deadline_seconds())
        budget_seconds = math.inf
        if not (is_evaluation or parameters.is_sweep):
            budget_seconds = pacing.get_budget_seconds(attempt.compute_blocks_per_worker())
        revised_count = int(self._get_revised_share(common_request) * len(groups))
        start_time = self._term.membership.time
        failures: dict[str, TransferFailure] = {}
        tasks: list[asyncio.Task[None]] = []

        def start_revision(_: object) -> None:
            nonlocal revised_count
            if 0 < len(attempt.pending_workers) <= revised_count and attempt.included:
                revised_count = 0
                tasks.append(asyncio.create_task(self._revise_budgets(attempt, common_request)))

        def start_calls() -> Steps[None]:
            for worker_id, worker_groups in groups.items():
                worker = workers[worker_id]
                request = replace(
                    common_request,
                    incarnation=worker.incarnation,
                    groups=worker_groups,
                    selected_block_ids=selected_ids.get(worker_id),
                    budget_seconds=budget_seconds,
                )
                if worker_id in self._slow_sweepers and parameters.is_sweep:
                    self._slow_sweepers.remove(worker_id)
                    request = replace(request, budget_seconds=pacing.get_sweep_budget_seconds())
                call = self._call_worker(attempt, worker, request, start_time, failures)
                tasks.append(asyncio.create_task(call))
                tasks[-1].add_done_callback(start_revision)
                yield len(owned_blocks[worker_id])

        try:
            await run_in_slices(start_calls())
            while attempt.pending_workers:
                await pool.changes.wait_for_notification(self._term.get_tick_seconds())
                self._shards.require_live_servers()
                self._exclude_late_workers(attempt, start_time)
        finally:
            revised_count = 0
            for task in tasks:
                task.cancel()
        self._attribute_failures(failures)
        slow_ids = sorted(self._slow_sweepers.intersection(groups))
        self._evict_slow_sweepers(attempt, slow_ids)
        if not (attempt.included or slow_ids):
            raise UnavailableError(f"no worker completed the attempt; last: {pool.last_error}")
        if failures:
            self._probe_workers(attempt)
        return attempt

    async def _call_worker(
        self,
        attempt: Attempt,
        worker: NodeIdentity,
        request: RunAttempt,
        start_time: float,
        failures: dict[str, TransferFailure],
    ) -> None:
        membership, pool, worker_id = self._term.membership, self._workers, worker.node_id
        try:
            # Heartbeats and the deadline decide when to stop waiting; this timeout is a backstop.
            timeout = 100 * request.timeout
            reply = await self._term.context.network.call(worker.address, request, timeout)
        except StepInterruptedError:
            if request.parameters.is_sweep:
                self._slow_sweepers.add(worker_id)
        except DualgapError as error:
            pool.record_error(worker_id, error)
            if worker_id in attempt.pending_workers:
                pool.evict_worker(worker_id, str(error))
        else:
            if isinstance(reply, TransferFailure):
                pool.record_error(worker_id, reply.create_error())
                failures[worker_id] = reply
            elif attempt.accept_report(worker_id, reply, membership.time - start_time):
                membership.record_sent_bytes(worker_id, reply.sent_byte_count)
                del self._failure_counts[worker_id]
        attempt.exclude_worker(worker_id)
        if not attempt.pending_workers:
            pool.changes.notify_waiters()

    def _get_revised_share(self, request: RunAttempt) -> float:
        """Return the share of the workers that get their budget from the times of the others.

        These steps have no earlier one of their kind. The others finish, so every attempt advances.
        """
        if request.is_evaluation:
            return MAX_BACKUP_SHARE
        is_first = (
            request.round == 1 if request.parameters.is_sweep else not self._pacing.has_passes
        )
        return REVISED_WORKER_SHARE * is_first

    async def _revise_budgets(self, attempt: Attempt, request: RunAttempt) -> None:
        """Give the pending workers a budget that follows from the times of the others."""

        async def call_worker(worker_id: str) -> None:
            if worker := self._workers.workers.get(worker_id):
                with contextlib.suppress(DualgapError):  # The first budget and the deadline remain.
                    await network.call(worker.address, revision, attempt.deadline_seconds)

        network = self._term.context.network
        seconds = [ready.phase_seconds["pass"] for ready in attempt.included.values()]
        budget_seconds = compute_revised_budget(seconds, request.parameters.is_sweep)
        revision = ReviseBudget(attempt.attempt_id, budget_seconds)
        await gather_results(map(call_worker, attempt.pending_workers))

    def _evict_slow_sweepers(self, attempt: Attempt, slow_ids: list[str]) -> None:
        """Stragglers resume in another round, unless they are dispensable or most have stayed slow.

        An eviction makes all workers rebuild and sweep again, and that round waits for the next
        straggler. In a round of their own, a budget reveals at once which workers are still slow.
        """
        are_dispensable = len(slow_ids) <= DISPENSABLE_WORKER_SHARE * len(attempt.groups)
        if are_dispensable or len(slow_ids) >= len(attempt.included):
            for worker_id in slow_ids:
                self._slow_sweepers.remove(worker_id)
                self._workers.evict_worker(worker_id, "too slow in consecutive sweeps")

    def _exclude_late_workers(self, attempt: Attempt, start_time: float) -> None:
        membership, pool = self._term.membership, self._workers
        elapsed_seconds = membership.time - start_time
        for worker_id in attempt.pending_workers:
            load = membership.members[worker_id].load
            if attempt.is_worker_stalled(load.transfer_seconds):
                self._probe_workers(attempt)
            if attempt.is_worker_isolated(elapsed_seconds, load.transfer_seconds):
                pool.evict_worker(worker_id, f"waited {load.transfer_seconds:.2f} s for servers")
            elif attempt.is_worker_late(elapsed_seconds, load.running_attempt):
                pool.evict_worker(
                    worker_id, f"missed the deadline of {attempt.deadline_seconds:.2f} s"
                )
        pool.update_workers()
        for worker_id in list(attempt.pending_workers):
            if not pool.scheduler.owned_blocks.get(worker_id):
                attempt.exclude_worker(worker_id)

    def _probe_workers(self, attempt: Attempt) -> None:
        """Test all workers, once per attempt, because one of them has lost the servers."""
        if self._probed_attempt_id != attempt.attempt_id:
            self._probed_attempt_id = attempt.attempt_id
            self._workers.probe_workers(self._shards.locations[0][0], attempt.deadline_seconds)

    def _attribute_failures(self, failures: dict[str, TransferFailure]) -> None:
        """Blame a server that many workers cannot reach, and a worker that keeps failing."""
        counts = Counter(failure.server_address for failure in failures.values())
        for address, count in counts.items():
            if address is not None and 3 * count > len(self._workers.workers):
                self._shards.suspend_server(address, f"{count} workers could not reach it")
        for worker_id, failure in failures.items():
            if failure.is_storage_full:
                continue
            self._failure_counts[worker_id] += 1
            if self._failure_counts[worker_id] >= MAX_CONSECUTIVE_TRANSFER_FAILURES:
                self._workers.evict_worker(worker_id, failure.message)
