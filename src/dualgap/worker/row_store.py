"""One job's rows and duals on a worker, by Block.key. All of it is a cache of stored state."""

import asyncio
import contextlib
import logging
import traceback
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache
from itertools import accumulate, pairwise
from typing import Concatenate, ParamSpec, TypeVar

import numpy as np

from dualgap.checkpoints.duals import DualArray, read_duals
from dualgap.errors import MemoryFullError, UnavailableError
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import run_blocking
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_table import PackedBlock
from dualgap.solver.local.compact_duals import (
    AnyDuals,
    DualRange,
    compact_duals,
    concatenate_ranges,
)
from dualgap.solver.local.scans import UNSET_DUAL
from dualgap.solver.local.worker_solver import WorkerSolver
from dualgap.solver.problem import Problem
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.training.manifest import Block, DualGroup, select_block
from dualgap.training.memory import (
    FeatureCounts,
    estimate_dual_bytes,
    estimate_feature_bytes,
    get_record_bytes,
    require_memory,
)
from dualgap.worker.free_memory import trim_heap
from dualgap.worker.open_blocks import READ_TIMEOUT, count_stored_bytes
from dualgap.worker.shared_rows import SharedRows

logger = logging.getLogger(__name__)
Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")
# Fewer rows have more features per row, so a load after a refusal assumes this multiple of them.
REFUSED_FEATURE_FACTOR = 1.1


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
    """blocks are those that the job has loaded. The solver gets them at its next call.

    So a load never waits for a step, and the rows of an import do not enlarge a job's numbering.
    A later job on mostly the same rows takes over the store. row_count and byte_count include
    loading_blocks. has_stopped tells whether the store may be evicted, which calls on_close.
    has_copies is set while the solver may have ranked copies.
    """

    def __init__(self, context: NodeContext, blobs: BlobClient, shared: SharedRows) -> None:
        self.threads = Threads(context.thread_count)
        self.lock = asyncio.Lock()
        self.blocks: dict[int, Block] = {}
        self.loading_blocks: dict[int, Block] = {}
        self.row_count = self.byte_count = 0
        self.feature_counts, self.feature_bytes = FeatureCounts(), 0.0
        self._problem: Problem | None = None
        # The bytes of the features of each row, if the job's features have exceeded the memory.
        self._refused_row_bytes = 0.0
        self._expected_bytes = 0.0  # The feature_bytes after the next numbering, if it has none.
        self._has_records = self.has_copies = self._has_grown = self._has_removed_rows = False
        self.call_count = 0  # The calls of run_solver that have returned.
        self.open_blocks = shared.open_blocks
        self.has_stopped: Callable[[], bool] = lambda: False
        self.on_close: Callable[[], None] = lambda: None
        self._packed_blocks: dict[int, PackedBlock] = {}
        self._solver: WorkerSolver | None = None
        self._context, self._blobs, self._shared = context, blobs, shared
        self._load_lock, self._dual_lock = asyncio.Lock(), asyncio.Lock()
        self._duals: dict[Digest | None, list[DualArray]] = {}
        shared.stores.append(self)

    def create_temporary_store(self) -> "RowStore":
        """Return an empty store with its own threads, and the remaining memory."""
        shared = self._shared
        used = shared.estimate_required_bytes() + shared.operations.byte_count
        used += sum(store.byte_count for store in shared.stores if store.has_copies)
        rows = SharedRows(
            shared.cache, shared.thread_count, max(1, shared.memory_byte_count - used)
        )
        return RowStore(self._context, self._blobs, rows)

    def start_job(self, problem: Problem) -> None:
        self._problem, self._refused_row_bytes, size = problem, 0.0, self.feature_bytes
        self._set_feature_counts(self.feature_counts)
        self._has_grown |= self.feature_bytes > size

    def close(self) -> None:
        """Release everything. A running call keeps its solver until it returns."""
        if self in self._shared.stores:
            self._shared.stores.remove(self)
            keys, self._solver, self._duals = list(self.blocks), None, {}
            self._set_blocks({})
            self._shared.close_unused_blocks(keys)
            self.on_close()

    def discard_rows(self) -> None:
        """Have the next load of any job verify them again. No call may be running."""
        self.open_blocks.close_blocks(self.blocks)
        self._discard_solver()
        self._set_blocks({})

    def estimate_bytes(self) -> float:
        return self.estimate_state_bytes() + self.byte_count

    def estimate_state_bytes(self) -> float:
        """Return the memory of the duals and the features in a step."""
        refused_bytes = self._refused_row_bytes * self.row_count
        feature_bytes = max(self.feature_bytes or self._expected_bytes, refused_bytes)
        return estimate_dual_bytes(self.row_count) + feature_bytes

    def estimate_held_bytes(self) -> float:
        """Like estimate_state_bytes, without what release_memory or discard_solver has freed."""
        if self.lock.locked() or not self._problem:
            return self.estimate_state_bytes()
        record_count = (not self._has_records) * self.feature_counts.column_count
        feature_bytes = max(
            0.0, self.feature_bytes - get_record_bytes(self._problem) * record_count
        )
        return estimate_dual_bytes(self.row_count) + feature_bytes

    async def require_step_memory(self) -> None:
        """Precedes each call that numbers the features or allocates their state.

        Raises MemoryFullError if they do not fit, after which a load accepts fewer rows.
        """
        shared = self._shared
        if self._has_grown:
            self._has_grown = False
            shared.evict_stopped_jobs()
        if self.feature_bytes and shared.estimate_required_bytes() > shared.memory_byte_count:
            async with self.lock:
                try:
                    self._require_memory()
                except MemoryFullError:
                    if not self._has_removed_rows:  # Otherwise a new numbering may fit.
                        row_bytes = self.feature_bytes / max(1, self.row_count)
                        self._refused_row_bytes = REFUSED_FEATURE_FACTOR * row_bytes
                    self.discard_rows()
                    raise
        if shared.operations.byte_count and self._problem and not self.feature_bytes:
            # Any features need this much to be counted.
            counts = FeatureCounts(0, 0, self._count_nonzeros())
            byte_count = estimate_feature_bytes(self._problem, counts, self.threads.count)
            self._expected_bytes = max(self._expected_bytes, byte_count)
        await shared.operations.wait_for_operations()

    def has_blocks(self, selected: Selection) -> bool:
        """blocks is only ever replaced, so an earlier result holds until then."""
        if selected.checked_blocks is not self.blocks and self.blocks.keys() >= set(selected.keys):
            selected.checked_blocks = self.blocks
        return selected.checked_blocks is self.blocks

    def count_features(self) -> int:
        return self._solver.count_features() if self._solver else 0

    async def run_solver(
        self,
        function: Callable[Concatenate[WorkerSolver, Parameters], Result],
        *args: Parameters.args,
        **kwargs: Parameters.kwargs,
    ) -> Result:
        """Call function with the solver in a thread. The caller must hold lock.

        Unless function returns, the solver and its rows are discarded, so that the next load
        verifies them again. A cancellation does not interrupt function, but it hides an exception.
        """
        self._solver = self._solver or WorkerSolver(self.threads, self._allow_copies)
        if len(self._solver.blocks) < len(self.blocks):
            keys = (key for key in self.blocks if key not in self._solver.blocks)
            self._solver.add_blocks({key: self._packed_blocks[key] for key in keys})
        # An exception outlives this call, so none of its frames may keep the solver in memory.
        solvers, has_returned = [self._solver], False

        def call_function() -> Result:
            nonlocal has_returned
            if self.open_blocks.is_streaming:
                trim_heap()  # Each thread's arena may keep 128 MB that the rows need.
            try:
                result = function(solvers.pop(), *args, **kwargs)
            except Exception as error:
                error.add_note("".join(traceback.format_tb(error.__traceback__)))
                raise error.with_traceback(None) from None
            has_returned = True
            self.call_count += 1
            return result

        try:
            self._has_records = True
            result = await run_blocking(call_function)
        except BaseException as error:
            if not has_returned:
                self.discard_rows()
                logger.warning("solver_state_discarded error=%r", error)
            raise
        self.has_copies = self._solver is not None and self._solver.has_copies()
        counts = self.count_features(), self._solver.count_valued_features() if self._solver else 0
        if counts != self.feature_counts[:2]:
            self._set_feature_counts(FeatureCounts(*counts, self._count_nonzeros()))
            self._shared.evict_stopped_jobs()
        return result

    async def release_memory(self, releases_records: bool) -> None:
        """Free the ranked copies, after any running call."""
        if self.has_copies or (releases_records and self._has_records):
            async with self.lock:
                if self._solver:
                    method = (
                        WorkerSolver.release_memory
                        if releases_records
                        else WorkerSolver.discard_copies
                    )
                    await self.run_solver(method)
                self._has_records = not releases_records

    def discard_copies(self) -> None:
        """A solver that is in use keeps them until its next step."""
        if self._solver and not self.lock.locked():
            self._solver.discard_copies()
            self.has_copies = False

    async def use_idle_time(self, is_awaited: Callable[[], bool]) -> None:
        """is_awaited is called in other threads. A failure only discards the solver."""
        async with self.lock:
            if self._solver and self._solver.has_idle_work():
                with contextlib.suppress(Exception):
                    await self.run_solver(WorkerSolver.use_idle_time, is_awaited)

    async def discard_solver(self, keeps_demand: bool = False) -> None:
        """With keeps_demand, the next step waits for the memory of the same features."""
        async with self.lock:
            expected_bytes = keeps_demand * (self.feature_bytes or self._expected_bytes)
            self._discard_solver()
            self._expected_bytes = expected_bytes

    async def release_blocks(self, is_released: Callable[[int], bool]) -> None:
        """Release the rows and duals of the selected keys. Their files stay in the cache."""
        async with self._load_lock:
            await self._release_blocks(is_released)

    async def load_rows(
        self, blocks: Sequence[Block], owned_blocks: Iterable[Block] | None = None
    ) -> int:
        """Return the stored size of those blocks that were not open, or raise MemoryFullError.

        If memory is short, only blocks and owned_blocks remain. With None, nothing is released.
        """
        if all(block.key in self.blocks for block in blocks):
            return 0
        async with self._load_lock:
            try:
                return await self._load_rows({block.key: block for block in blocks}, owned_blocks)
            finally:
                self._set_loading_blocks({})

    async def _load_rows(
        self, added: dict[int, Block], owned_blocks: Iterable[Block] | None
    ) -> int:
        def lacks_memory() -> bool:
            return self._shared.estimate_required_bytes() > self._shared.memory_byte_count

        if self not in self._shared.stores:
            raise UnavailableError("the state of this job was evicted")
        self._set_loading_blocks(added)
        self._shared.evict_stopped_jobs()
        if lacks_memory():
            kept = self.blocks.values() if owned_blocks is None else owned_blocks
            needed = {block.key: block for block in kept} | added
            await self._release_blocks(lambda key: key not in needed)
            if lacks_memory():
                # When these are opened again, they go to the disk if that has room.
                self._set_loading_blocks({})
                await self._release_blocks(self.open_blocks.heap_sizes.copy().__contains__)
                added = needed
            self._set_loading_blocks(added)
            self._require_memory()
        byte_count = await self.open_blocks.open_blocks(list(added.values()), self._require_memory)
        # A failed step may have closed some meanwhile.
        opened = self.open_blocks.packed_blocks
        added = {key: added[key] for key in added if key in opened and key not in self.blocks}
        self._packed_blocks |= {key: opened[key] for key in added}
        self.blocks = self.blocks | added
        return byte_count

    async def load_duals(self, groups: Sequence[DualGroup], blocks: Mapping[int, Block]) -> None:
        """Read the duals in the states that groups name, unless they are in memory."""

        def list_missing_groups() -> list[DualGroup]:
            missing = []
            for group in filter(lambda item: item.chain, groups):
                held = {key for part in self._duals.get(group.state, ()) for key in part.keys}
                if ids := tuple(item for item in group.block_ids if blocks[item].key not in held):
                    missing.append(DualGroup(group.worker_id, group.chain, ids))
            return missing

        if list_missing_groups():
            async with self._dual_lock:  # An attempt waits for the duals that are being read.
                while missing := list_missing_groups():  # A load may release others meanwhile.
                    await self._read_duals(missing, blocks)

    async def _read_duals(self, groups: Sequence[DualGroup], blocks: Mapping[int, Block]) -> None:
        """After backup tasks, an owner lacks only the last link."""
        parts, initial = [], dict[DualGroup, AnyDuals]()
        list_ranges = cache(self._list_dual_ranges)
        for group in groups:
            held = list_ranges(group.chain[-2].digest) if len(group.chain) > 1 else {}
            known = {
                item: held[key] for item in group.block_ids if (key := blocks[item].key) in held
            }
            if known:
                parts.append(DualGroup(group.worker_id, group.chain[-1:], tuple(known)))
                initial[parts[-1]] = concatenate_ranges(known.values())
            if others := tuple(item for item in group.block_ids if item not in known):
                parts.append(DualGroup(group.worker_id, group.chain, others))
        threads = Threads(self.threads.count)  # Those of the solver may be in a pass.
        arrays = await read_duals(self._blobs, parts, blocks, READ_TIMEOUT, initial, threads)

        def compact_arrays() -> list[DualArray]:
            return [item._replace(values=compact_duals(item.values, threads)) for item in arrays]

        for part, array in zip(parts, await run_blocking(compact_arrays), strict=True):
            self.stage_duals(part.state, array)

    async def get_duals(
        self,
        groups: Sequence[DualGroup],
        blocks: Mapping[int, Block],
        selected: Selection,
        keeps_other_states: bool = False,
    ) -> AnyDuals:
        """Return an attempt's starting duals, which must not be changed.

        Any other state is older, or was staged by an attempt that is not committed yet.
        """
        states = {group.state: self._duals.get(group.state, []) for group in groups}
        self._duals = self._duals | states if keeps_other_states else states
        unset = np.broadcast_to(UNSET_DUAL, selected.starts[-1])
        match list(states.items()):
            case [(None, _)]:
                return unset
            case [(_, [part])] if part.keys == selected.keys:
                return part.values
        await self.load_duals(groups, blocks)
        ranges: dict[int, DualRange] = {}
        for group in groups:
            held = self._list_dual_ranges(group.state)
            for block in map(blocks.__getitem__, group.block_ids):
                ranges[block.block_id] = (
                    held[block.key] if group.chain else (unset, 0, block.reference.row_count)
                )
        return concatenate_ranges(map(ranges.__getitem__, selected.block_ids))

    def stage_duals(self, state: Digest | None, duals: DualArray) -> None:
        self._duals.setdefault(state, []).append(duals)

    def _list_dual_ranges(self, state: Digest | None) -> dict[int, DualRange]:
        return {
            key: (part.values, start, stop)
            for part in self._duals.get(state, ())
            for key, (start, stop) in zip(part.keys, pairwise(part.starts), strict=True)
        }

    async def _release_blocks(self, is_released: Callable[[int], bool]) -> None:
        async with self.lock:
            for parts in self._duals.values():
                parts[:] = [part for part in parts if not all(map(is_released, part.keys))]
            keys = list(filter(is_released, self.blocks))
            self._set_blocks(
                {key: item for key, item in self.blocks.items() if not is_released(key)}
            )
            self._shared.close_unused_blocks(keys)
            if not self.blocks:
                self._discard_solver()
            elif self._solver and (keys := [key for key in keys if key in self._solver.blocks]):
                self._has_removed_rows = True
                await self.run_solver(WorkerSolver.remove_blocks, keys)

    def _set_blocks(self, blocks: dict[int, Block]) -> None:
        self.blocks, self._packed_blocks = blocks, {key: self._packed_blocks[key] for key in blocks}
        self._set_loading_blocks(self.loading_blocks)

    def _set_loading_blocks(self, loading_blocks: dict[int, Block]) -> None:
        self.loading_blocks, blocks = loading_blocks, (self.blocks | loading_blocks).values()
        self.row_count = sum(block.reference.row_count for block in blocks)
        self.byte_count = count_stored_bytes(blocks)

    def _count_nonzeros(self) -> int:
        return sum(block.reference.nonzero_count for block in self.blocks.values())

    def _allow_copies(self) -> bool:
        is_allowed = self._shared.can_copy_rows()
        self.has_copies |= is_allowed
        return is_allowed

    def _discard_solver(self) -> None:
        self._solver, self.has_copies, self._has_removed_rows = None, False, False
        self._set_feature_counts(FeatureCounts())
        self._expected_bytes = 0.0

    def _set_feature_counts(self, counts: FeatureCounts) -> None:
        self.feature_counts, self.feature_bytes, problem = counts, 0.0, self._problem
        if problem:
            self.feature_bytes = estimate_feature_bytes(problem, counts, self.threads.count)

    def _require_memory(self) -> None:
        subject = "the assigned rows' duals and features, and the rows that its disk cannot hold,"
        shared, owner = self._shared, f"worker {self._context.node_id} has"
        if shared.estimate_required_bytes() > shared.memory_byte_count:
            for store in [
                item for item in shared.stores if item is not self and item.has_stopped()
            ]:
                store.close()
            shared.close_unused_blocks(self.open_blocks.blocks)
        sizes = shared.estimate_required_bytes(), shared.memory_byte_count
        require_memory(*sizes, subject, owner, MemoryFullError)
