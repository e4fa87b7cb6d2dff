"""The parts of an audit, which run on the workers or in the client and read only stored blobs.

Each split of the rows gives exact column sums for every shard, and each shard is compared with the
total of those.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from itertools import chain
from typing import Any

from dualgap.checkpoints.committed_state import (
    RECORD_TIMEOUT,
    ManifestVersion,
    read_blocks,
    read_manifest,
    read_plan_blocks,
    read_shard,
    read_shard_weights,
)
from dualgap.checkpoints.duals import Duals, read_duals
from dualgap.checkpoints.stored_models import ModelCache
from dualgap.migrations.solver_state.objective import sum_losses
from dualgap.operations.block_groups import (
    READ_TIMEOUT,
    RETRY_TIMEOUT,
    BlockSource,
    batch_blocks,
    decode_batch,
    read_packed_blocks,
    read_stored_blocks,
    split_blocks,
)
from dualgap.operations.worker_operations import AuditSplit, SumLosses
from dualgap.protocol.records import Dataset
from dualgap.runtime.concurrency import gather_results, map_concurrently, run_blocking
from dualgap.runtime.retries import retry_unavailable
from dualgap.runtime.tasks import TaskCache
from dualgap.solver.certificate.audit import (
    RowAudit,
    RowAuditor,
    ShardAudit,
    audit_shard,
    create_starting_shard,
)
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.shard.updates import StatisticsSum
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.stored_blocks import verify_afterwards
from dualgap.training.manifest import Block, Manifest, Plan, create_weight_index, select_block

# Each batch of blocks moves the sums of all features, so it is about as large as those.
MIN_BATCH_BYTE_COUNT, BATCH_BYTES_PER_COLUMN = 2**26, 64
# A shard waits for its transfers and for the slowest split.
MIN_CONCURRENT_SHARD_COUNT = 4


def list_owners(manifest: Manifest) -> list[str]:
    """Return the workers that wrote the duals, whose disk caches are likely to have those rows."""
    return sorted({group.worker_id for group in manifest.groups})


class AuditTasks:
    def __init__(
        self,
        blobs: BlobClient,
        rows: BlockSource,
        models: ModelCache,
        thread_count: int,
    ) -> None:
        self._blobs, self._rows, self._thread_count = blobs, rows, thread_count
        self._models = models
        self._shard_slots = asyncio.Semaphore(max(MIN_CONCURRENT_SHARD_COUNT, thread_count))
        # Every shard needs both records, which are large and have only three replicas.
        self._manifests = TaskCache[Digest, tuple[Manifest, Plan]](1)

    async def sum_losses(self, request: SumLosses) -> float:
        blobs = self._blobs
        manifest = await blobs.get_record(request.version.manifest, ManifestVersion, RECORD_TIMEOUT)
        # The plan of every release has the fields of a dataset.
        plan = await blobs.get_record(manifest.plan, Dataset, RECORD_TIMEOUT)
        blocks = await read_blocks(blobs, plan.partitions)

        async def sum_batch(batch: list[Block]) -> float:
            stored = await read_stored_blocks(self._rows, batch)
            async with verify_afterwards([block.reference.location for block in batch], stored):
                rows = await run_blocking(decode_batch, batch, stored, model.metadata.class_labels)
            return await run_blocking(sum_losses, model, rows)

        batches = batch_blocks(blocks[request.split_index :: request.split_count])
        async with self._models.open_model(request.version) as model:
            return math.fsum(await map_concurrently(sum_batch, batches, self._thread_count + 1))

    async def audit_split(self, request: AuditSplit) -> tuple[RowAudit, list[bytes]]:
        """Also return an update for each shard."""
        manifest, plan = await self._read_manifest(request.manifest)
        owners = list_owners(manifest)[request.split_index :: request.split_count]
        groups = [group for group in manifest.groups if group.worker_id in owners]
        block_ids = {block_id for group in groups for block_id in group.block_ids}
        partitions = await read_plan_blocks(self._blobs, plan, block_ids)
        blocks = {block.block_id: block for block in chain.from_iterable(partitions)}
        duals, unread_groups = dict[int, Duals](), iter(groups)

        async def read_batch_duals(batch: list[Block]) -> list[Duals]:
            # A chunk of duals may span any blocks of its group, so each group's are read at once.
            while batch[-1].block_id not in duals:
                read = partial(read_duals, self._blobs, [next(unread_groups)], blocks, READ_TIMEOUT)
                duals.update(await retry_unavailable(read, RETRY_TIMEOUT))
            return [duals.pop(block.block_id) for block in batch]

        async def add_batch(batch: list[Block]) -> None:
            rows = read_packed_blocks(self._rows, batch, self._thread_count + 1)
            inputs: list[Any] = await gather_results([rows, read_batch_duals(batch)])
            selection = list(map(select_block, batch))
            await run_blocking(auditor.add_blocks, inputs[0], selection, inputs[1])

        members = [blocks[block_id] for group in groups for block_id in group.block_ids]
        batch_size = max(MIN_BATCH_BYTE_COUNT, BATCH_BYTES_PER_COLUMN * plan.problem.column_count)
        index, threads = create_weight_index(plan, manifest), Threads(self._thread_count)
        async with self._models.open_weights(index) as weights:
            arguments = plan.problem, manifest.solver, weights, index.intercept, threads
            auditor = await run_blocking(RowAuditor, *arguments)
            for batch in split_blocks(members, batch_size):
                await add_batch(batch)
            return await run_blocking(auditor.finish_audit)

    async def audit_shard(
        self, digest: Digest, index: int, updates: Iterable[Callable[[], Awaitable[Buffer]]]
    ) -> ShardAudit:
        """updates has one function for each split."""
        async with self._shard_slots:
            return await self._audit_shard(digest, index, updates)

    async def _read_manifest(self, digest: Digest) -> tuple[Manifest, Plan]:
        return await self._manifests.get_result(digest, partial(read_manifest, self._blobs, digest))

    async def _audit_shard(
        self, digest: Digest, index: int, updates: Iterable[Callable[[], Awaitable[Buffer]]]
    ) -> ShardAudit:
        manifest, plan = await self._read_manifest(digest)
        assert manifest.base_solver is not None and manifest.step is not None
        read_state = partial(read_shard, self._blobs, plan.problem, index)
        shard = await read_state(manifest.shards[index])
        base = await read_state(manifest.base_shards[index]) if manifest.base_shards else None
        if manifest.starting_weights is not None:
            arguments = plan.problem, index
            pairs = await read_shard_weights(self._blobs, *arguments, manifest.starting_weights)
            base = await run_blocking(create_starting_shard, *arguments, *pairs)
        total, lock = StatisticsSum(), asyncio.Lock()

        async def add_update(read_update: Callable[[], Awaitable[Buffer]]) -> None:
            update = await read_update()
            async with lock:
                await run_blocking(total.add_update, update, 1)

        await gather_results(map(add_update, updates))
        return await run_blocking(
            audit_shard, shard, total, base, manifest.base_solver, manifest.step
        )
