"""The parts of an audit, which run on the workers or in the client and read only stored blobs.

Each split of the rows gives exact column sums for every shard, and each shard is compared with the
total of those.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from functools import partial
from itertools import chain
from types import MappingProxyType
from typing import Any

import numpy as np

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
from dualgap.errors import DualgapError
from dualgap.migrations.solver_state.objective import sum_losses
from dualgap.operations.block_groups import (
    READ_TIMEOUT,
    RETRY_TIMEOUT,
    BlockSource,
    ReserveMemory,
    batch_blocks,
    decode_batch,
    read_packed_blocks,
    read_stored_blocks,
    reserve_nothing,
    split_blocks,
)
from dualgap.operations.worker_operations import AuditSplit, SumLosses
from dualgap.protocol.records import Dataset
from dualgap.runtime.concurrency import (
    gather_results,
    get_loop_time,
    map_concurrently,
    run_blocking,
)
from dualgap.runtime.phase_timer import PhaseTimer
from dualgap.runtime.retries import retry_unavailable
from dualgap.runtime.tasks import TaskCache, TaskSet
from dualgap.solver.certificate.audit import (
    RowAudit,
    RowAuditor,
    ShardAudit,
    audit_shard,
    create_starting_shard,
)
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.solver.problem import Problem
from dualgap.solver.shard.state import ShardState
from dualgap.solver.shard.updates import StatisticsSum
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.stored_blocks import verify_afterwards
from dualgap.training.manifest import Block, Manifest, Plan, create_weight_index, select_block
from dualgap.training.memory import (
    WORKER_BYTES_PER_COLUMN,
    WORKER_BYTES_PER_VALUED_COLUMN,
    FeatureCounts,
    estimate_dual_bytes,
    estimate_model_bytes,
    estimate_numbering_bytes,
    estimate_shard_bytes,
    limit_feature_counts,
)

logger = logging.getLogger(__name__)
Batch = tuple[list[PackedBlock], list[BlockSelection], list[Duals]]
ReadUpdate = Callable[[], Awaitable[Buffer]]
FindFeatureCounts = Callable[[Sequence[Block]], FeatureCounts | None]

# Each batch of blocks moves the sums of all features, so it is about as large as those.
MIN_BATCH_BYTE_COUNT, BATCH_BYTES_PER_COLUMN = 2**26, 64
# Four of the largest shards take 3 GB, and their transfers fill a link.
CONCURRENT_SHARD_COUNT, CONCURRENT_UPDATE_COUNT = 4, 4


def list_owners(manifest: Manifest) -> list[str]:
    """Return the workers that wrote the duals, whose disk caches are likely to have those rows."""
    return sorted({group.worker_id for group in manifest.groups})


def verify_block(block: Block, opened: PackedBlock | None) -> PackedBlock | None:
    """Return a new view of opened, or None unless it has exactly the stored bytes of block."""
    if opened and not block.reference.row_filter:
        with contextlib.suppress(DualgapError):  # The header is read before the digest covers it.
            view = PackedBlock(opened.content, opened.dictionary, source=opened.source)
            if compute_digest(view.content) == block.reference.location.digest:
                return view
    return None


class AuditTasks:
    """A split reads its first batch while the previous one scans, and only one has its sums.

    open_blocks are those of a worker's jobs, by key. Its disk cache may lack them, and a second
    copy of those would exceed its memory.
    """

    def __init__(
        self,
        blobs: BlobClient,
        rows: BlockSource,
        models: ModelCache,
        thread_count: int,
        reserve_memory: ReserveMemory = reserve_nothing,
        open_blocks: Mapping[int, PackedBlock] = MappingProxyType({}),
        find_feature_counts: FindFeatureCounts = lambda _: None,
    ) -> None:
        self._find_feature_counts = find_feature_counts
        self._update_byte_count = 0  # The last split's result stays until all shards have it.
        self._blobs, self._rows, self._thread_count = blobs, rows, thread_count
        self._models, self._reserve_memory, self._open_blocks = models, reserve_memory, open_blocks
        self._shard_slots = asyncio.Semaphore(CONCURRENT_SHARD_COUNT)
        self._read_lock, self._scan_lock = asyncio.Lock(), asyncio.Lock()
        # Every shard needs both records, which are large and have only three replicas.
        self._manifests = TaskCache[Digest, tuple[Manifest, Plan]](2)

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
        timer, threads = PhaseTimer(get_loop_time), Threads(self._thread_count)
        async with contextlib.AsyncExitStack() as stack:
            async with self._read_lock:
                timer.end_phase("audit_read_wait")
                manifest, plan = await self._read_manifest(request.manifest)
                blocks, read_batch = await self._open_split(request, manifest, plan, threads)
                problem, index = plan.problem, create_weight_index(plan, manifest)
                byte_count = self._estimate_split_bytes(problem, blocks)
                reservation = self._reserve_memory(byte_count, is_prerequisite=True)
                await stack.enter_async_context(reservation)
                batches, weights = split_blocks(blocks, _get_batch_size(problem)), None
                timer.end_phase("audit_blocks")
                with TaskSet() as tasks:
                    reads = [tasks.start_task(read_batch(batch)) for batch in batches[:1]]
                    if not request.is_dual_only:
                        weights = await stack.enter_async_context(self._models.open_weights(index))
                    inputs = [await reads.pop()] if reads else []
                timer.end_phase("audit_read")
                await stack.enter_async_context(self._scan_lock)
            timer.end_phase("audit_scan_wait")
            arguments = problem, manifest.solver, weights, index.intercept, threads
            auditor = await run_blocking(RowAuditor, *arguments)
            for batch in batches:
                await run_blocking(
                    auditor.add_blocks, *(inputs.pop() if inputs else await read_batch(batch))
                )
            timer.end_phase("audit_scan")
            rows, updates = await run_blocking(auditor.finish_audit)
            timer.end_phase("audit_encode")
            self._update_byte_count = sum(map(len, updates))
        logger.debug("audit_split_ended rows=%d bytes=%d", rows.row_count, self._update_byte_count)
        return rows, updates

    def _estimate_split_bytes(self, problem: Problem, blocks: Sequence[Block]) -> float:
        """Count the sums, the updates, the model, the duals, and the rows that are not open."""
        references = [block.reference for block in blocks]
        nonzero_count = sum(item.nonzero_count for item in references)
        counts = self._find_feature_counts(blocks)
        counts = counts or limit_feature_counts(problem, math.inf, nonzero_count)
        unopened = (block.reference for block in blocks if block.key not in self._open_blocks)
        return (
            WORKER_BYTES_PER_COLUMN * counts.column_count
            + WORKER_BYTES_PER_VALUED_COLUMN * counts.valued_count
            + estimate_numbering_bytes(problem.feature_count, counts)
            + estimate_model_bytes(problem.feature_count, problem.column_count)
            + estimate_dual_bytes(sum(item.row_count for item in references))
            + min(_get_batch_size(problem), sum(item.location.length for item in unopened))
        )

    async def _open_split(
        self, request: AuditSplit, manifest: Manifest, plan: Plan, threads: Threads
    ) -> tuple[list[Block], Callable[[list[Block]], Coroutine[Any, Any, Batch]]]:
        """Return the split's blocks, and a function that reads consecutive batches of them."""
        owners = list_owners(manifest)[request.split_index :: request.split_count]
        groups = [group for group in manifest.groups if group.worker_id in owners]
        # The caller reports a repeated block as a mismatch.
        block_ids = dict.fromkeys(block_id for group in groups for block_id in group.block_ids)
        partitions = await read_plan_blocks(self._blobs, plan, block_ids)
        members = await run_blocking(lambda: list(chain.from_iterable(partitions)))
        blocks = {block.block_id: block for block in members}
        duals, unread_groups = dict[int, Duals](), iter(groups)

        async def read_batch_duals(batch: list[Block]) -> list[Duals]:
            # A chunk of duals may span any blocks of its group, so each group's are read at once.
            while batch[-1].block_id not in duals:
                arguments = self._blobs, [group := next(unread_groups)], blocks, READ_TIMEOUT
                read = partial(read_duals, *arguments, threads=threads)
                (array,) = await retry_unavailable(read, RETRY_TIMEOUT)
                parts = np.split(np.asarray(array.values), array.starts[1:-1])
                duals.update(zip(group.block_ids, parts, strict=True))
            return [duals.pop(block.block_id) for block in batch]

        async def read_batch_rows(batch: list[Block]) -> list[PackedBlock]:
            pairs = [(block, self._open_blocks.get(block.key)) for block in batch]
            found = await run_blocking(threads.map_items, lambda pair: verify_block(*pair), pairs)
            missing = [block for block, item in zip(batch, found, strict=True) if item is None]
            others = iter(await read_packed_blocks(self._rows, missing, self._thread_count + 1))
            return [item or next(others) for item in found]

        async def read_batch(batch: list[Block]) -> Batch:
            inputs: list[Any] = await gather_results(
                [read_batch_rows(batch), read_batch_duals(batch)]
            )
            return inputs[0], list(map(select_block, batch)), inputs[1]

        return [blocks[block_id] for block_id in block_ids], read_batch

    async def audit_shard(
        self, digest: Digest, index: int, updates: Sequence[ReadUpdate]
    ) -> ShardAudit:
        """updates has one function for each split."""
        manifest, plan = await self._read_manifest(digest)
        byte_count = estimate_shard_bytes(plan.problem) + self._update_byte_count
        async with self._shard_slots, self._reserve_memory(byte_count, is_dependent=True):
            timer, total, lock = PhaseTimer(get_loop_time), StatisticsSum(), asyncio.Lock()
            assert manifest.base_solver is not None and manifest.step is not None

            async def add_update(read_update: ReadUpdate) -> None:
                update = await read_update()
                async with lock:
                    await run_blocking(total.add_update, update, 1)

            first = index % len(updates)  # Concurrent shards start with different splits.
            updates = [*updates[first:], *updates[:first]]
            with TaskSet() as tasks:
                states = tasks.start_task(self._read_states(manifest, plan.problem, index))
                await map_concurrently(add_update, updates, CONCURRENT_UPDATE_COUNT)
                shard, base = await states
            timer.end_phase("audit_shard_read")
            arguments = shard, total, base, manifest.base_solver, manifest.step
            audit = await run_blocking(audit_shard, *arguments)
            timer.end_phase("audit_shard_check")
            return audit

    async def _read_manifest(self, digest: Digest) -> tuple[Manifest, Plan]:
        return await self._manifests.get_result(digest, partial(read_manifest, self._blobs, digest))

    async def _read_states(
        self, manifest: Manifest, problem: Problem, index: int
    ) -> tuple[ShardState, ShardState | None]:
        """Return a shard's state, and its base if that is known."""
        read_state = partial(read_shard, self._blobs, problem, index)
        shard = await read_state(manifest.shards[index])
        if manifest.starting_weights is not None:
            pairs = await read_shard_weights(self._blobs, problem, index, manifest.starting_weights)
            return shard, await run_blocking(create_starting_shard, problem, index, *pairs)
        return shard, await read_state(
            manifest.base_shards[index]
        ) if manifest.base_shards else None


def _get_batch_size(problem: Problem) -> int:
    return max(MIN_BATCH_BYTE_COUNT, BATCH_BYTES_PER_COLUMN * problem.column_count)
