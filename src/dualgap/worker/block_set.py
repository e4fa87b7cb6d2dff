"""A worker's rows and duals in memory. All of it is a cache of committed state."""

import asyncio
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from dualgap.concurrency import (
    gather_results,
    get_loop_time,
    map_concurrently,
    run_blocking,
    run_computation,
)
from dualgap.data.rows import Rows
from dualgap.errors import UnavailableError
from dualgap.node.committed_state import decode_rows
from dualgap.node.duals import Duals, read_duals, split_duals
from dualgap.protocol.manifest import Block, DualGroup
from dualgap.protocol.messages import LoadBlocks, LoadReport
from dualgap.solver.local_matrix import LocalMatrix
from dualgap.solver.local_problem import LocalProblem
from dualgap.solver.problem import Problem
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.digests import Digest

READ_TIMEOUT = 60.0
# One batch is decoded while the next is in transit, so batches are only as large as is needed to
# keep the servers busy, and to repay the millisecond that each batch costs.
READ_BATCH_BYTES_PER_SERVER = 2**19
MIN_READ_BATCH_BYTES, MAX_READ_BATCH_BYTES = 4 * 2**20, 64 * 2**20
CONCURRENT_READ_BATCHES = 2
# The disk cache holds this many times the blocks of the worker's largest job.
CACHED_JOB_COUNT = 3


class _BlockDuals(NamedTuple):
    """state names the stored duals that values were read from or staged as."""

    state: Digest | None
    values: Duals


class StartingDuals(NamedTuple):
    """The concatenated duals of the assigned blocks, and Ready.starting_states for them."""

    values: Duals
    states: tuple[tuple[Digest | None, tuple[int, ...]], ...]


class RetainedMatrix(NamedTuple):
    """A finished job's matrix, and the Block.key of each of its blocks."""

    matrix: LocalMatrix
    block_keys: list[int]
    segments: set[Digest]

    def match_blocks(self, blocks: Sequence[Block]) -> dict[int, int]:
        """Map ids in matrix to ids in blocks. A block that is out of order is not matched."""
        ids_by_key = {block.key: block.block_id for block in blocks}
        new_ids, last_id = {}, -1
        for block_id, key in sorted(zip(self.matrix.block_ids, self.block_keys, strict=True)):
            if ids_by_key.get(key, -1) > last_id:
                new_ids[block_id] = last_id = ids_by_key[key]
        return new_ids


class BlockSet:
    """Loaded rows wait outside local_problem until an attempt assigns their blocks.

    Before the first assignment they go straight into the matrix that local_problem will take over.
    Building it then overlaps the transfer, and only a few decoded batches exist at a time.
    That matrix starts with the blocks that the first load has in common with retained.
    """

    def __init__(
        self,
        problem: Problem,
        blobs: BlobClient,
        block_cache: BlockCache,
        retained: RetainedMatrix | None,
    ) -> None:
        self.local_problem = LocalProblem(problem)
        self._problem = problem
        self._blobs = blobs
        self._block_cache = block_cache
        self._epoch = 0
        self._blocks: dict[int, Block] = {}
        self._unassigned_rows: dict[int, Rows] = {}
        self._retained = retained
        self._matrix = LocalMatrix(problem)
        self._matrix_lock = asyncio.Lock()
        self._is_matrix_assigned = False
        self._has_loaded = False
        self._duals: dict[int, dict[Digest | None, _BlockDuals]] = {}

    def get_assigned_blocks(self) -> list[Block]:
        return [self._blocks[block_id] for block_id in self.local_problem.block_ids]

    def release_matrix(self) -> RetainedMatrix | None:
        """Give the matrix to the next job. No attempt of this job may run now or later."""
        if not self._is_matrix_assigned:
            return None
        keys = [self._blocks[block_id].key for block_id in self._matrix.block_ids]
        segments = {block.reference.location.blob for block in self._blocks.values()}
        return RetainedMatrix(self._matrix, keys, segments)

    async def load_blocks(self, request: LoadBlocks) -> LoadReport:
        start_time = get_loop_time()
        if request.attempt_id[0] > self._epoch:
            # A new leader does not know what its predecessor had this worker load.
            self._epoch = request.attempt_id[0]
            self._unassigned_rows.clear()
        self._blocks.update((block.block_id, block) for block in request.blocks)
        byte_count = sum(block.reference.location.length for block in self._blocks.values())
        self._block_cache.reserve_capacity(CACHED_JOB_COUNT * byte_count)
        block_ids = [block.block_id for block in request.blocks]
        async with self._matrix_lock:
            await self._reuse_matrix(request.blocks)
            if not self._is_matrix_assigned:
                self._reserve_capacity(self._matrix)
        fetched_count, _ = await gather_results(
            [self._load_rows(block_ids), self._load_duals(request.groups)]
        )
        self._has_loaded = True
        return LoadReport(fetched_count or 0, get_loop_time() - start_time)

    async def assign_blocks(self, block_ids: Sequence[int]) -> None:
        """Make local_problem consist of exactly block_ids."""
        if not self._blocks.keys() >= set(block_ids):
            raise UnavailableError("the attempt assigns blocks that this worker has not loaded")
        async with self._matrix_lock:
            if not self._is_matrix_assigned:
                self._is_matrix_assigned = True
                await run_blocking(self.local_problem.load_matrix, self._matrix)
        previous_ids = set(self.local_problem.block_ids)
        added_ids = [block_id for block_id in block_ids if block_id not in previous_ids]
        removed_ids = sorted(previous_ids.difference(block_ids))
        while not self._unassigned_rows.keys() >= set(added_ids):
            await self._load_rows(added_ids)
        for block_id in removed_ids:
            self._duals.pop(block_id, None)
        added = {block_id: self._unassigned_rows.pop(block_id) for block_id in added_ids}
        if added_ids or removed_ids:
            await run_blocking(self.local_problem.change_blocks, added, removed_ids)

    async def get_duals(self, groups: Sequence[DualGroup]) -> StartingDuals:
        """Return the duals of the assigned blocks in the states that groups name.

        The reported states come from the cache entries, so that the leader detects a wrong entry.
        """
        await self._load_duals(groups)
        entries = {
            key: self._duals[key][group.state] for group in groups for key in group.block_ids
        }
        states = tuple(
            (state, tuple(block_ids))
            for group in groups
            for state, block_ids in itertools.groupby(
                group.block_ids, lambda key: entries[key].state
            )
        )
        parts = [entries[block_id].values for block_id in self.local_problem.block_ids]
        return StartingDuals(await _concatenate_duals(parts), states)

    def stage_duals(self, groups: Sequence[DualGroup], staged: DualGroup, duals: Duals) -> None:
        """Keep the two states that the next attempt can name: that of groups, and staged."""
        for group in groups:
            state = group.state
            for block_id in group.block_ids:
                self._duals[block_id] = {state: self._duals[block_id][state]}
        row_counts = [block.reference.row_count for block in self.get_assigned_blocks()]
        parts = split_duals(duals, row_counts)
        for block_id, values in zip(self.local_problem.block_ids, parts, strict=True):
            self._duals[block_id][staged.state] = _BlockDuals(staged.state, values)

    async def _reuse_matrix(self, blocks: Sequence[Block]) -> None:
        retained, self._retained = self._retained, None
        if retained is None or not retained.matrix.has_same_conversion(self._problem):
            return
        if not (new_ids := retained.match_blocks(blocks)):
            return
        self._reserve_capacity(retained.matrix)
        await run_blocking(retained.matrix.change_problem, self._problem, new_ids)
        self._matrix = retained.matrix

    def _reserve_capacity(self, matrix: LocalMatrix) -> None:
        references = [block.reference for block in self._blocks.values()]
        matrix.reserve_capacity(
            sum(reference.row_count for reference in references),
            sum(reference.nonzero_count for reference in references),
        )

    async def _load_duals(self, groups: Sequence[DualGroup]) -> None:
        missing_groups = [
            group
            for group in groups
            if any(group.state not in self._duals.get(block_id, ()) for block_id in group.block_ids)
        ]
        if missing_groups:
            duals = await read_duals(self._blobs, missing_groups, self._blocks, READ_TIMEOUT)
            for group in missing_groups:
                for block_id in group.block_ids:
                    entry = _BlockDuals(group.state, duals[block_id])
                    self._duals.setdefault(block_id, {})[group.state] = entry

    async def _load_rows(self, block_ids: Sequence[int]) -> int:
        """Return the number of bytes that were not in memory."""
        holder = self.local_problem if self._is_matrix_assigned else self._matrix
        loaded_ids = {*holder.block_ids, *self._unassigned_rows}
        batch_bytes = READ_BATCH_BYTES_PER_SERVER * len(self._blobs.server_set.servers)
        batch_bytes = min(MAX_READ_BATCH_BYTES, max(MIN_READ_BATCH_BYTES, batch_bytes))
        batches: dict[int, list[Block]] = {}
        byte_count = 0
        for block_id in block_ids:
            if block_id not in loaded_ids:
                block = self._blocks[block_id]
                batches.setdefault(byte_count // batch_bytes, []).append(block)
                byte_count += block.reference.location.length
        await map_concurrently(self._load_batch, batches.values(), CONCURRENT_READ_BATCHES)
        return byte_count

    async def _load_batch(self, blocks: Sequence[Block]) -> None:
        locations = [block.reference.location for block in blocks]
        contents = await self._block_cache.get_ranges(locations, READ_TIMEOUT)

        def decode_batch() -> dict[int, Rows]:
            return {
                block.block_id: decode_rows(block, content, self._problem.class_labels)
                for block, content in zip(blocks, contents, strict=True)
            }

        rows = await run_blocking(decode_batch)
        async with self._matrix_lock:
            if self._is_matrix_assigned:
                self._unassigned_rows.update(rows)
            else:
                await run_blocking(self._matrix.change_blocks, rows, (), self._has_loaded)


async def _concatenate_duals(parts: Sequence[Duals]) -> Duals:
    """Unless blocks have moved, parts are the consecutive views of one staged array."""
    row_count, whole = sum(map(len, parts)), parts[0].base
    if whole is not None and len(whole) == row_count and all(part.base is whole for part in parts):
        addresses = [part.ctypes.data for part in parts]
        if addresses == sorted(addresses):
            return whole
    return await run_computation(row_count, lambda: np.concatenate(parts))
