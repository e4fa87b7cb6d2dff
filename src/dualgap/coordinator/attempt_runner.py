"""Announces an attempt to the workers and collects their reports until it closes."""

import asyncio
from collections import Counter

from msgspec.structs import replace

from dualgap.coordinator.shard_pool import ShardPool
from dualgap.coordinator.term import TICK_SECONDS, Term
from dualgap.coordinator.worker_pool import WorkerPool
from dualgap.errors import DualgapError, UnavailableError
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.heartbeats import AttemptId, NodeIdentity
from dualgap.protocol.manifest import is_assignment_unchanged, select_groups
from dualgap.protocol.messages import RunAttempt, TransferFailure
from dualgap.protocol.pacing import Pacing
from dualgap.solver.parameters import StepParameters
from dualgap.storage.digests import Digest

MAX_CONSECUTIVE_TRANSFER_FAILURES = 2


class AttemptRunner:
    def __init__(self, term: Term, workers: WorkerPool, shards: ShardPool, pacing: Pacing) -> None:
        self._term = term
        self._workers = workers
        self._shards = shards
        self._pacing = pacing
        self._failure_counts: Counter[str] = Counter()
        self._probed_attempt_id: AttemptId | None = None

    async def run_attempt(
        self,
        base: Digest,
        stamp: int,
        parameters: StepParameters,
        selected: set[int] | None,
        is_evaluation: bool = False,
    ) -> Attempt:
        """Return the closed attempt of the owners of the selected blocks (None: all blocks).

        Raises UnavailableError if a shard's server is lost or no worker could be included.
        """
        pool, pacing = self._workers, self._pacing
        owners = {
            worker_id: sorted(block_ids)
            for worker_id, block_ids in pool.scheduler.owned_blocks.items()
            if (block_ids if selected is None else not selected.isdisjoint(block_ids))
        }
        groups = select_groups(pool.manifest.groups, owners)
        if not is_assignment_unchanged(pool.manifest, groups):
            parameters = replace(parameters, uses_local_momentum=False)
        attempt = Attempt(self._term.create_id(), base, groups, pacing.get_deadline_seconds())
        budget_seconds = pacing.get_budget_seconds(attempt.compute_blocks_per_worker())
        timeout = pacing.get_transfer_timeout()
        start_time = self._term.membership.time
        failures: dict[str, TransferFailure] = {}
        tasks = []
        for worker_id, block_ids in owners.items():
            worker = pool.workers[worker_id]
            request = RunAttempt(
                attempt_id=attempt.attempt_id,
                incarnation=worker.incarnation,
                plan=pool.manifest.plan,
                base=base,
                round=pool.manifest.round + 1,
                stamp=stamp,
                parameters=parameters,
                shards=self._shards.locations,
                groups=groups[worker_id],
                selected_block_ids=None
                if selected is None
                else tuple(filter(selected.__contains__, block_ids)),
                is_evaluation=is_evaluation,
                budget_seconds=budget_seconds,
                timeout=timeout,
            )
            call = self._call_worker(attempt, worker, request, start_time, failures)
            tasks.append(asyncio.create_task(call))
        try:
            while attempt.pending_workers:
                await pool.changes.wait_for_notification(TICK_SECONDS)
                self._shards.require_live_servers()
                self._exclude_late_workers(attempt, start_time)
        finally:
            for task in tasks:
                task.cancel()
        self._attribute_failures(failures)
        if not attempt.included:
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
