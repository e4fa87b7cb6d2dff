"""The parts of an audit, which run on the workers or in the client and read only stored blobs.

Each split of the rows gives exact column sums for every shard, and each shard is compared with the
total of those.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import chain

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
    SCAN_BATCH_SIZE,
    batch_blocks,
    decode_batch,
    decode_groups,
)
from dualgap.operations.worker_operations import AuditSplit, SumLosses
from dualgap.protocol.records import Dataset
from dualgap.runtime.concurrency import gather_results, map_concurrently, run_blocking
from dualgap.runtime.retries import retry_unavailable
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
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.stored_blocks import BlockReader, StoredBlock
from dualgap.training.manifest import Block, Manifest, create_weight_index, select_block

READ_TIMEOUT = 60.0
RETRY_TIMEOUT = 15.0
# One batch is fetched and decoded, one is numbered, and one is scanned.
CONCURRENT_BATCH_COUNT = 3


def list_owners(manifest: Manifest) -> list[str]:
    """Return the workers that wrote the duals, whose disk caches are likely to have those rows."""
    return sorted({group.worker_id for group in manifest.groups})


class AuditTasks:
    """rows is the source of the blocks. Both kinds verify each block against its digest."""

    def __init__(
        self,
        blobs: BlobClient,
        rows: BlockReader | BlockCache,
        models: ModelCache,
        thread_count: int,
    ) -> None:
        self._blobs, self._rows, self._thread_count = blobs, rows, thread_count
        self._models = models

    async def sum_losses(self, request: SumLosses) -> float:
        blobs = self._blobs
        manifest = await blobs.get_record(request.version.manifest, ManifestVersion, RECORD_TIMEOUT)
        # The plan of every release has the fields of a dataset.
        plan = await blobs.get_record(manifest.plan, Dataset, RECORD_TIMEOUT)
        blocks = await read_blocks(blobs, plan.partitions)

        async def sum_batch(batch: list[Block]) -> float:
            contents = await self._read_rows(batch)
            rows = await run_blocking(decode_batch, batch, contents, model.metadata.class_labels)
            return await run_blocking(sum_losses, model, rows)

        batches = batch_blocks(blocks[request.split_index :: request.split_count])
        async with self._models.open_model(request.version) as model:
            return math.fsum(await map_concurrently(sum_batch, batches, self._thread_count + 1))

    async def audit_split(self, request: AuditSplit) -> tuple[RowAudit, list[bytes]]:
        """Also return an update for each shard."""
        manifest, plan = await read_manifest(self._blobs, request.manifest)
        owners = list_owners(manifest)[request.split_index :: request.split_count]
        groups = [group for group in manifest.groups if group.worker_id in owners]
        block_ids = {block_id for group in groups for block_id in group.block_ids}
        partitions = await read_plan_blocks(self._blobs, plan, block_ids)
        blocks = {block.block_id: block for block in chain.from_iterable(partitions)}
        decoding_threads = Threads(self._thread_count)

        async def add_batch(duals: dict[int, Duals], batch: list[Block]) -> None:
            contents = await self._read_rows(batch)
            rows = await run_blocking(decode_groups, batch, contents, decoding_threads)
            block_duals = [duals[block.block_id] for block in batch]
            selection = list(map(select_block, batch))
            await run_blocking(auditor.add_groups, rows, selection, block_duals)

        index, threads = create_weight_index(plan, manifest), Threads(self._thread_count)
        async with self._models.open_weights(index) as weights:
            arguments = plan.problem, manifest.solver, weights, index.intercept, threads
            auditor = await run_blocking(RowAuditor, *arguments)
            # A chunk of duals may span any blocks of its group, so each group's are read at once.
            for group in groups:
                read = partial(read_duals, self._blobs, [group], blocks, READ_TIMEOUT)
                add_blocks = partial(add_batch, await retry_unavailable(read, RETRY_TIMEOUT))
                members = (blocks[block_id] for block_id in group.block_ids)
                batches = batch_blocks(members, 2 * SCAN_BATCH_SIZE * self._thread_count)
                await map_concurrently(add_blocks, batches, CONCURRENT_BATCH_COUNT)
            return await run_blocking(auditor.finish_audit)

    async def audit_shard(
        self, digest: Digest, index: int, updates: Iterable[Callable[[], Awaitable[Buffer]]]
    ) -> ShardAudit:
        """updates has one function for each split."""
        manifest, plan = await read_manifest(self._blobs, digest)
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

    async def _read_rows(self, blocks: Sequence[Block]) -> list[StoredBlock]:
        locations = [block.reference.location for block in blocks]
        read = partial(self._rows.read_blocks, locations, READ_TIMEOUT)
        return await retry_unavailable(read, RETRY_TIMEOUT)
