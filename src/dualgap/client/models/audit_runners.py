"""Runs the tasks of an audit in this process, or divides them among the workers."""

import asyncio
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Sequence
from functools import partial

from dualgap.checkpoints.stored_models import ModelCache
from dualgap.client.session.connection import Connection
from dualgap.errors import UnavailableError
from dualgap.operations.audit_tasks import CONCURRENT_SHARD_COUNT, AuditTasks, list_owners
from dualgap.operations.worker_calls import (
    POLL_SECONDS,
    Worker,
    create_operation_id,
    run_hedged_operations,
    run_operation,
)
from dualgap.operations.worker_links import wait_for_cut_off_workers
from dualgap.operations.worker_operations import AuditShard, AuditSplit, SumLosses
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.records import Version
from dualgap.runtime.concurrency import gather_results, get_loop_time, map_concurrently
from dualgap.runtime.parallel import count_cores
from dualgap.runtime.phase_timer import PhaseTimer
from dualgap.runtime.retries import is_retryable
from dualgap.runtime.tasks import TaskSet
from dualgap.solver.certificate.audit import RowAudit, ShardAudit
from dualgap.storage.digests import Digest
from dualgap.storage.stored_blocks import BlockReader
from dualgap.training.manifest import Manifest
from dualgap.transport.calls import Reply, Request

Audits = tuple[list[RowAudit], list[ShardAudit]]
MAX_ATTEMPT_COUNT = 3
LINK_PROBE_SECONDS, PEER_COUNT = 5.0, 8


class LocalRunner:
    def __init__(self, connection: Connection) -> None:
        blobs = connection.blobs
        self._tasks = AuditTasks(blobs, BlockReader(blobs), ModelCache(blobs), count_cores())
        self._lock = asyncio.Lock()  # One manifest at a time takes less memory.

    async def sum_losses(self, version: Version) -> float:
        return await self._tasks.sum_losses(SumLosses("", version, 0, 1))

    async def audit_manifest(
        self, digest: Digest, manifest: Manifest, is_dual_only: bool
    ) -> Audits:
        async def get_update(index: int) -> bytes:
            return updates[index]

        async with self._lock:
            split = AuditSplit("", digest, 0, 1, is_dual_only)
            audit, updates = await self._tasks.audit_split(split)
            return [audit], await map_concurrently(
                lambda index: self._tasks.audit_shard(digest, index, [partial(get_update, index)]),
                range(len(updates)),
                CONCURRENT_SHARD_COUNT,
            )


class WorkerRunner:
    """Column sums pass from worker to worker. The client receives a few numbers from each."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        # A shard also fails with a source, so a worker that has failed one keeps its splits.
        self._failed_ids: dict[type, set[str]] = {AuditSplit: set(), AuditShard: set()}

    async def sum_losses(self, version: Version) -> float:
        connection, delay = self._connection, version.round_deadline_seconds
        workers = await connection.list_workers()
        count = len(workers)
        splits = [SumLosses(create_operation_id(), version, index, count) for index in range(count)]
        losses: list[float] = await connection.blobs.await_with_servers(
            run_hedged_operations(
                connection.network, workers, splits, delay, connection.retry_timeout
            )
        )
        return math.fsum(losses)

    async def audit_manifest(
        self, digest: Digest, manifest: Manifest, is_dual_only: bool
    ) -> Audits:
        """After a failure, the other workers still have the results of their splits."""
        count, shards = len(list_owners(manifest)), dict[int, ShardAudit]()
        splits = [
            AuditSplit(create_operation_id(), digest, index, count, is_dual_only)
            for index in range(count)
        ]
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            try:
                return await self._run_attempt(manifest, splits, shards, probes_links=True)
            except UnavailableError as error:
                if not is_retryable(error):
                    raise
        # Congestion can fail probes, and must not fail the audit.
        return await self._run_attempt(manifest, splits, shards, probes_links=False)

    async def _run_attempt(
        self,
        manifest: Manifest,
        splits: list[AuditSplit],
        shards: dict[int, ShardAudit],
        probes_links: bool,
    ) -> Audits:
        """Add the missing results to shards."""
        workers = self._omit_failed_workers(await self._connection.list_workers(), AuditSplit)
        by_id = {worker.node_id: worker for worker in workers}
        sources = tuple(
            (by_id.get(owner, workers[split.split_index % len(workers)]), split)
            for owner, split in zip(list_owners(manifest), splits, strict=True)
        )

        # The job gave few blocks to slow workers, and the audit would wait for a shard on one.
        counts = Counter[str]()
        for group in manifest.groups:
            counts[group.worker_id] += len(group.block_ids)
        median_count = statistics.median(counts[node_id] for node_id in by_id)
        auditors = [worker for worker in workers if 2 * counts[worker.node_id] >= median_count]
        auditors = self._omit_failed_workers(auditors, AuditShard)

        timer, indices = PhaseTimer(get_loop_time), range(len(manifest.shards))
        pending = (index for index in indices if index not in shards)
        rows, has_all_rows = dict[int, RowAudit](), asyncio.Event()

        async def hold_split(worker: NodeStatus, split: AuditSplit) -> None:
            """A worker drops a result that nobody polls, and would then scan its rows again."""
            while True:
                rows[split.split_index] = (await self._run_operation(worker, split)).rows
                if len(rows) == len(splits):
                    has_all_rows.set()
                await asyncio.sleep(POLL_SECONDS)

        async def audit_shards(worker: NodeStatus) -> None:
            for index in pending:
                request = AuditShard(create_operation_id(), index, sources)
                shards[index] = await self._run_operation(worker, request)

        async def audit_all_shards() -> None:
            await has_all_rows.wait()
            timer.end_phase("audit_splits")
            await gather_results(map(audit_shards, auditors * CONCURRENT_SHARD_COUNT))
            timer.end_phase("audit_shards")

        with TaskSet() as tasks:
            coroutines = [*itertools.starmap(hold_split, sources), audit_all_shards()]
            coroutines += [self._require_links(workers)] if probes_links else []
            started = map(tasks.start_task, coroutines)
            for task in (await asyncio.wait([*started], return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        return [rows[index] for index in sorted(rows)], [shards[index] for index in indices]

    def _omit_failed_workers(self, workers: list[NodeStatus], kind: type) -> list[NodeStatus]:
        return [item for item in workers if item.node_id not in self._failed_ids[kind]] or workers

    async def _require_links(self, workers: Sequence[NodeStatus]) -> None:
        """The reads of a cut-off worker would fail only after minutes. A race would also repeat
        slow splits, which takes the memory of a second one."""
        blobs = self._connection.blobs
        node_ids = await wait_for_cut_off_workers(blobs, workers, LINK_PROBE_SECONDS, PEER_COUNT)
        self._failed_ids[AuditSplit] |= node_ids
        raise UnavailableError(f"workers {sorted(node_ids)} have broken links")

    async def _run_operation(self, worker: Worker, request: Request[Reply | None]) -> Reply:
        connection = self._connection
        operation = run_operation(connection.network, [worker], request, connection.retry_timeout)
        try:
            return await connection.blobs.await_with_servers(operation)
        except UnavailableError:
            self._failed_ids[type(request)].add(worker.node_id)
            raise


Runner = LocalRunner | WorkerRunner
