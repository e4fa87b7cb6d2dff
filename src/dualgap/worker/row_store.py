"""A worker's rows and duals in memory, by Block.key. All of it is a cache of stored state."""

import asyncio
import dataclasses
import logging
import traceback
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import accumulate, pairwise
from typing import Concatenate, ParamSpec, TypeVar

import numpy as np

from dualgap.checkpoints.duals import DualArray, Duals, read_duals
from dualgap.errors import MemoryFullError
from dualgap.node.context import NodeContext
from dualgap.operations.block_groups import decode_groups, split_blocks
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.scans import UNSET_DUAL
from dualgap.solver.local.worker_solver import WorkerSolver
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.block_cache import BlockCache
from dualgap.storage.digests import Digest
from dualgap.training.manifest import Block, DualGroup, select_block
from dualgap.training.memory import estimate_row_bytes, require_memory

logger = logging.getLogger(__name__)
Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

READ_TIMEOUT = 60.0
# One batch is decoded while the next is in transit, so batches are only as large as is needed to
# keep the servers and the threads busy, and to repay the millisecond that each batch costs.
READ_BATCH_BYTES_PER_THREAD = 4 * 2**20
CONCURRENT_READ_BATCHES = 3
# Features keep their numbers when their rows leave, until the rows have been replaced this often.
MAX_TURNOVER = 2
# Rows that no job needs yet may fill this fraction of the memory.
MAX_PRELOADED_MEMORY_FRACTION = 0.6


class Selection:
    """The blocks of an attempt. It rarely changes, and each list takes a Python step per block."""

    def __init__(self, block_ids: list[int], blocks: Mapping[int, Block]) -> None:
        self.block_ids = block_ids
        self.blocks = [blocks[block_id] for block_id in block_ids]
        self.keys = [block.key for block in self.blocks]
        self.items = list(map(select_block, self.blocks))
        self.starts = [0, *accumulate(block.reference.row_count for block in self.blocks)]
        # The value of RowStore.blocks that last had all keys.
        self.checked_blocks: Mapping[int, Block] | None = None
        self.current_count = sum(not block.is_retired for block in self.blocks)


class RowStore:
    """blocks are those of the solver, whose rows have the layout for dense_features."""

    def __init__(self, context: NodeContext, blobs: BlobClient, block_cache: BlockCache) -> None:
        self.threads = Threads(context.thread_count)
        self.dense_features: tuple[int, ...] = ()
        self.lock = asyncio.Lock()
        self.blocks: dict[int, Block] = {}
        self._solver: WorkerSolver | None = None
        self._context = context
        self._blobs = blobs
        self._block_cache = block_cache
        self._load_lock = asyncio.Lock()
        self._duals: dict[Digest | None, list[DualArray]] = {}

    def create_temporary_store(self) -> "RowStore":
        """Return an empty store with the same layout and threads, and the remaining memory."""
        context = self._context
        if available := context.memory_byte_count:
            remaining = max(1, available - self._estimate_bytes(list(self.blocks.values())))
            context = dataclasses.replace(context, memory_byte_count=remaining)
        store = RowStore(context, self._blobs, self._block_cache)
        store.threads, store.dense_features = self.threads, self.dense_features
        return store

    def has_blocks(self, selected: Selection) -> bool:
        """blocks is only ever replaced, so an earlier result holds until then."""
        if selected.checked_blocks is not self.blocks and self.blocks.keys() >= set(selected.keys):
            selected.checked_blocks = self.blocks
        return selected.checked_blocks is self.blocks

    def count_features(self) -> int:
        return self._solver.matrix.numbering.count if self._solver else 0

    async def run_solver(
        self,
        function: Callable[Concatenate[WorkerSolver, Parameters], Result],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result:
        """Call function with the solver in a thread. The caller must hold lock.

        Unless function returns, the solver and its rows are discarded. A cancellation does not
        interrupt function, but it hides an exception.
        """
        self._solver = self._solver or WorkerSolver(self.dense_features, self.threads)
        # An exception outlives this call, so none of its frames may keep the solver in memory.
        solvers, has_returned = [self._solver], False

        def call_function() -> Result:
            nonlocal has_returned
            try:
                result = function(solvers.pop(), *args, **kwargs)
            except Exception as error:
                error.add_note("".join(traceback.format_tb(error.__traceback__)))
                raise error.with_traceback(None) from None
            has_returned = True
            return result

        try:
            return await run_blocking(call_function)
        except BaseException as error:
            if not has_returned:
                self._discard_solver()
                logger.warning("solver_state_discarded error=%r", error)
            raise

    def _discard_solver(self) -> None:
        self._solver, self.blocks = None, {}

    async def release_blocks(
        self, is_released: Callable[[int], bool], dense_features: tuple[int, ...] | None = None
    ) -> None:
        """Release the selected keys, or all blocks if their layout is not for dense_features."""
        async with self._load_lock, self.lock:
            if dense_features is not None and dense_features != self.dense_features:
                self._discard_solver()
                self.dense_features = dense_features
            for parts in self._duals.values():
                parts[:] = [part for part in parts if not all(map(is_released, part.keys))]
            if self._solver is None:
                return
            matrix = self._solver.matrix
            kept = {key: block for key, block in self.blocks.items() if not is_released(key)}
            count = sum(block.reference.nonzero_count for block in kept.values())
            removed_count = sum(block.nonzero_count for block in matrix.blocks.values()) - count
            if matrix.removed_nonzero_count + removed_count >= MAX_TURNOVER * count:
                self._discard_solver()
            else:
                removed_keys, self.blocks = self.blocks.keys() - kept, kept
                await self.run_solver(WorkerSolver.remove_blocks, removed_keys)

    async def propose_layout(self, dense_features: tuple[int, ...]) -> None:
        """Adopt the layout of an import, if that is cheap. No job may exist or start meanwhile."""
        is_changed = dense_features != self.dense_features
        # Rows that a job has used keep their layout, which a warm start will inherit.
        if is_changed and not (any(self._duals.values()) or self._load_lock.locked()):
            await self.release_blocks(lambda _: False, dense_features)

    async def preload_rows(self, blocks: Sequence[Block]) -> int:
        """Like load_rows, for an import. A job with other dense features reads the rows again."""
        blocks, available = self._list_missing_blocks(blocks), self._context.memory_byte_count
        required = self._estimate_bytes([*self.blocks.values(), *blocks])
        if available and required > MAX_PRELOADED_MEMORY_FRACTION * available:
            return 0
        return await self.load_rows(blocks, None)

    async def load_rows(
        self,
        blocks: Sequence[Block],
        labels: tuple[float, float] | None,
        owned_blocks: Iterable[Block] | None = None,
    ) -> int:
        """Return the stored size of those blocks that were not in memory.

        If memory is short, only blocks and owned_blocks remain. With None, nothing is released.
        """
        if all(block.key in self.blocks for block in blocks):
            return 0
        async with self._load_lock:
            missing = await self._reserve_memory(blocks, owned_blocks)
            batches = split_blocks(missing, READ_BATCH_BYTES_PER_THREAD * self.threads.count)
            byte_count = sum(block.reference.location.length for block in missing)
            # Batches are added in order, so that equal loads number the features equally.
            turns = [asyncio.Event() for _ in range(len(batches) + 1)]
            turns[0].set()
            items = zip(batches, turns, turns[1:], strict=False)
            await map_concurrently(
                lambda item: self._load_batch(*item, labels), items, CONCURRENT_READ_BATCHES
            )
            return byte_count

    async def load_duals(self, groups: Sequence[DualGroup], blocks: Mapping[int, Block]) -> None:
        """Read the duals in the states that groups name, unless they are in memory."""
        missing = []
        for group in groups:
            held = {key for part in self._duals.get(group.state, ()) for key in part.keys}
            block_ids = tuple(item for item in group.block_ids if blocks[item].key not in held)
            if group.chain and block_ids:
                missing.append(DualGroup(group.worker_id, group.chain, block_ids))
        duals = await read_duals(self._blobs, missing, blocks, READ_TIMEOUT) if missing else {}
        for group in missing:
            for block_id in group.block_ids:
                values = duals[block_id]
                self.stage_duals(
                    group.state, DualArray([blocks[block_id].key], [0, len(values)], values)
                )

    async def get_duals(
        self, groups: Sequence[DualGroup], blocks: Mapping[int, Block], selected: Selection
    ) -> list[Duals]:
        """Return consecutive parts of an attempt's starting duals, which must not be changed."""
        # Any other state is older, or belongs to an attempt that was not committed.
        self._duals = {group.state: self._duals.get(group.state, []) for group in groups}
        unset = np.broadcast_to(UNSET_DUAL, selected.starts[-1])
        match list(self._duals.items()):
            case [(None, _)]:
                return [unset]
            case [(_, [part])] if part.keys == selected.keys:
                return [part.values]
        await self.load_duals(groups, blocks)
        duals: dict[int, Duals] = {}
        for group in groups:
            held = {
                key: part.values[start:stop]
                for part in self._duals.get(group.state, ())
                for key, (start, stop) in zip(part.keys, pairwise(part.starts), strict=True)
            }
            for block in map(blocks.__getitem__, group.block_ids):
                duals[block.block_id] = (
                    held[block.key] if group.chain else unset[: block.reference.row_count]
                )
        return [duals[block_id] for block_id in selected.block_ids]

    def stage_duals(self, state: Digest | None, duals: DualArray) -> None:
        self._duals.setdefault(state, []).append(duals)

    def _list_missing_blocks(self, blocks: Sequence[Block]) -> list[Block]:
        """Return one block for each missing key. Concurrent imports of a file repeat its keys."""
        missing = {block.key: block for block in blocks if block.key not in self.blocks}
        return list(missing.values())

    async def _reserve_memory(
        self, blocks: Sequence[Block], owned_blocks: Iterable[Block] | None
    ) -> list[Block]:
        """Return the blocks to load, or raise MemoryFullError."""
        missing, available = self._list_missing_blocks(blocks), self._context.memory_byte_count
        if not available or self._estimate_bytes([*self.blocks.values(), *missing]) <= available:
            return missing
        kept = self.blocks.values() if owned_blocks is None else owned_blocks
        needed = list({block.key: block for block in (*kept, *blocks)}.values())
        required, owner = self._estimate_bytes(needed), f"worker {self._context.node_id} has"
        require_memory(required, available, "the assigned rows", owner, MemoryFullError)
        # Blocks that were loaded together share their arrays, so removing some would free nothing.
        async with self.lock:
            self._discard_solver()
        return needed

    def _estimate_bytes(self, blocks: Sequence[Block]) -> int:
        references = [block.reference for block in blocks]
        return estimate_row_bytes(
            sum(reference.row_count for reference in references),
            sum(reference.nonzero_count for reference in references),
            len(self.dense_features),
        )

    async def _load_batch(
        self,
        blocks: Sequence[Block],
        turn: asyncio.Event,
        next_turn: asyncio.Event,
        labels: tuple[float, float] | None,
    ) -> None:
        def add_groups(solver: WorkerSolver) -> None:
            solver.add_groups(groups, list(map(select_block, blocks)), labels)
            # An executor that fails to start a thread raises, but may still run the call later.
            if solver is self._solver:
                self.blocks = self.blocks | {block.key: block for block in blocks}

        locations = [block.reference.location for block in blocks]
        buffers = await self._block_cache.read_blocks(
            locations, READ_TIMEOUT, [block.key for block in blocks]
        )
        groups = await run_blocking(decode_groups, blocks, buffers, self.threads)
        await turn.wait()
        async with self.lock:
            await self.run_solver(add_groups)
        next_turn.set()
