"""A worker's part of an attempt: load, pull, solve, and stage the result."""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from itertools import chain
from typing import TypeVar

import xxhash

from dualgap.checkpoints.duals import DualArray, DualParent, encode_duals
from dualgap.errors import (
    NODE_FAULT_TYPES,
    DiskFullError,
    InternalError,
    MemoryFullError,
    UnavailableError,
)
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import gather_results, run_blocking_if
from dualgap.runtime.phase_timer import PhaseTimer
from dualgap.runtime.tasks import TaskSet
from dualgap.solver.exchange.feature_sets import FeatureSet
from dualgap.solver.exchange.updates import ShardUpdate
from dualgap.solver.local.block_table import StateMismatchError
from dualgap.solver.local.compact_duals import compact_duals
from dualgap.solver.local.pass_runner import Clock
from dualgap.solver.local.worker_solver import FeatureSets, StepInput, StepResult, WorkerSolver
from dualgap.solver.problem import Problem
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.training.attempt import list_states
from dualgap.training.manifest import Block, DualGroup
from dualgap.training.messages import (
    LoadBlocks,
    MoveBlocks,
    RunAttempt,
    RunTask,
    TransferFailure,
    WorkerResult,
)
from dualgap.worker.attempt_control import AttemptControl, ShardUnavailableError
from dualgap.worker.row_store import RowStore, Selection
from dualgap.worker.shard_exchange import Models, ShardExchange, is_large

# Bounds the time to reload a block's duals, and the disk space that a version retains.
MAX_CHAIN_LENGTH = 12
# Encoding the duals of fewer rows takes less time than a switch to another thread and back.
MAX_INLINE_ROW_COUNT = 2**15
Result = TypeVar("Result")
# One backup task transfers while another computes. More would only share the link and the memory.
MAX_RUNNING_BACKUP_COUNT = 2
# After losing this fraction of its blocks, an idle worker drops their features by numbering anew.
MIN_RENUMBERED_FRACTION = 0.1
# The results of a job's recent steps, by the next round and the state of their staged duals.
RecentResults = dict[tuple[int, Digest | None], StepResult]


class WorkerJob:
    def __init__(
        self,
        context: NodeContext,
        blobs: BlobClient,
        store: RowStore,
        exchange: ShardExchange,
        plan: Digest,
        problem: Problem,
    ) -> None:
        self.plan = plan
        self._results: RecentResults = {}
        self._context, self._blobs, self._store, self._exchange = context, blobs, store, exchange
        self._problem = problem
        store.start_job(problem)
        self._blocks: dict[int, Block] = {}
        self._selection = Selection([], {})
        self._sending_seconds = 0.0
        self._preparation = TaskSet()
        self._last_control: AttemptControl | None = None
        self._backup_lock = asyncio.Lock()
        self._backup_slots = asyncio.Semaphore(MAX_RUNNING_BACKUP_COUNT)

    async def load_blocks(self, request: LoadBlocks) -> int:
        """Return the stored size of the blocks that were not in memory."""
        self._blocks.update((block.block_id, block) for block in request.blocks)
        owned = list(filter(None, map(self._blocks.get, request.owned_block_ids)))
        # A refused batch can have released owned blocks, beside which this one must fit.
        released = (block for block in owned if block.key not in self._store.blocks)
        loads = self._store.load_rows([*released, *request.blocks], owned)
        byte_count, _ = await gather_results(
            [loads, self._store.load_duals(request.groups, self._blocks)]
        )
        assert isinstance(byte_count, int)
        if request.prepares_pass:
            block_ids = sorted(block.block_id for block in request.blocks if not block.is_retired)
            await self._prepare_rows(Selection(block_ids, self._blocks))
        return byte_count

    async def move_blocks(self, request: MoveBlocks, is_idle: Callable[[], bool]) -> None:
        """Each step requires is_idle, which is false once a job uses the store again."""
        self._blocks.update((block.block_id, block) for block in request.added_blocks)
        selected = Selection(sorted(self._blocks.keys() & set(request.block_ids)), self._blocks)
        released = self._store.blocks.keys() - set(selected.keys)
        steps: list[Callable[[], Awaitable[object]]] = [
            partial(self._store.release_blocks, released.__contains__),
            partial(self._store.load_rows, request.added_blocks),
            partial(self._store.load_duals, request.groups, self._blocks),
            partial(self._prepare_rows, selected),
        ]
        if len(released) > MIN_RENUMBERED_FRACTION * len(self._store.blocks):
            steps.insert(0, self._store.discard_solver)
        for step in steps:
            if is_idle():
                await step()

    async def load_duals(self, groups: Sequence[DualGroup]) -> None:
        if all(self._blocks.keys() >= set(group.block_ids) for group in groups):
            await self._store.load_duals(groups, self._blocks)

    def release_results(self) -> None:
        self._results, self._last_control = {}, None
        self._preparation.cancel_tasks()

    async def run_task(
        self, request: RunTask, control: AttemptControl
    ) -> WorkerResult | TransferFailure:
        if not request.blocks:
            return await self.run_attempt(control)
        store = self._store.create_temporary_store()
        exchange = ShardExchange(self._context, parent=self._exchange)
        # Backup tasks compute in turn, but beside the worker's own, which hides their transfers.
        store.lock = self._backup_lock
        job = WorkerJob(self._context, self._blobs, store, exchange, self.plan, self._problem)
        job._blocks = {block.block_id: block for block in request.blocks}
        try:
            async with self._backup_slots:
                return await job.run_attempt(control)
        finally:
            store.close()

    async def run_attempt(self, control: AttemptControl) -> WorkerResult | TransferFailure:
        if control.request.phase != "pass" or not self._exchange.is_prefetching(control.request):
            self._preparation.cancel_tasks()
        self._last_control, store, call_count = control, self._store, self._store.call_count
        control.is_solver_active = lambda: store.lock.locked() and store.call_count > call_count
        try:
            return await self._run_attempt(control, PhaseTimer(self._context.get_monotonic_time))
        except asyncio.CancelledError:
            if control.is_replaced and control is self._last_control:
                self._start_preparation(control, None)
            raise
        except ShardUnavailableError as error:
            return TransferFailure(
                str(error),
                error.address,
                is_internal_error=isinstance(error.__cause__, InternalError),
                is_server_fault=isinstance(error.__cause__, NODE_FAULT_TYPES),
            )
        except StateMismatchError as error:
            # The next attempt reads the rows and the duals from storage.
            self._store.open_blocks.close_blocks(self._store.blocks)
            await self._store.release_blocks(lambda _: True)
            return TransferFailure(str(error), None, is_internal_error=True)
        except MemoryFullError as error:
            return TransferFailure(str(error), None, is_memory_full=True)
        except UnavailableError as error:
            return TransferFailure(str(error), None, isinstance(error, DiskFullError))

    async def _run_attempt(self, control: AttemptControl, timer: PhaseTimer) -> WorkerResult:
        request, store = control.request, self._store
        assigned_ids = list(chain.from_iterable(group.block_ids for group in request.groups))
        if not self._blocks.keys() >= set(assigned_ids):
            raise UnavailableError("the attempt assigns blocks that this worker has not loaded")
        block_ids = sorted(request.selected_block_ids or assigned_ids)
        selected = self._select_blocks(block_ids)
        with TaskSet() as tasks:
            rows = None
            if not store.has_blocks(selected):
                owned = map(self._blocks.__getitem__, assigned_ids)
                rows = tasks.start_task(store.load_rows(selected.blocks, owned))
            duals = await store.get_duals(
                request.groups, self._blocks, selected, request.is_evaluation
            )
            if rows is not None:
                await rows
        timer.end_phase("load")
        models = await self._exchange.get_cached_models(control) if self._has_model(request) else ()
        self._preparation.cancel_tasks()
        step = StepInput(self._problem, request.parameters, models, selected.items, duals)
        staged_group, dual_content = None, b""
        with TaskSet() as tasks:
            transfers: list[Awaitable[object]] = []
            async with self._run_step(control, step, selected, timer) as result:
                # The link limits this stage, so all other work follows the start of a transfer.
                new_duals = _select_new_duals(selected, result)
                if new_duals:
                    staged_group, dual_content = await self._encode_duals(
                        request, step, selected, new_duals
                    )
                    put = self._blobs.put_blob(
                        dual_content, request.write_sequence, request.timeout
                    )
                    transfers.append(tasks.start_task(put))
                if request.phase == "pass":
                    result = await store.run_solver(
                        WorkerSolver.encode_updates, result, control.start_shard
                    )
                timer.end_phase("encode")
                if not request.is_evaluation:
                    push = self._exchange.push_updates(control, result.updates)
                    transfers.append(tasks.start_task(push))
                if request.phase == "pass" and request.parameters.measures_curvature:
                    result = await store.run_solver(WorkerSolver.add_curvature, step, result)
                if new_duals and staged_group:
                    values = await _run_on_duals(
                        new_duals, partial(compact_duals, new_duals.values, store.threads)
                    )
                    store.stage_duals(staged_group.state, new_duals._replace(values=values))
            if transfers:
                await gather_results(transfers)
                timer.end_phase("push")
                self._record_result(request, staged_group, result, timer)
                self._start_preparation(control, result.updates)
        return WorkerResult(
            attempt_id=request.attempt_id,
            base=request.base,
            starting_states=list_states(request.groups),
            staged_group=staged_group,
            report=result.report,
            evaluated_block_ids=tuple(block_ids[: result.completed_count]),
            completed_fraction=result.report.processed_row_count / result.report.row_count,
            phase_seconds=timer.phase_seconds,
            traffic={
                **self._exchange.pop_traffic(),
                "update_bytes": sum(len(update.payload) for update in result.updates),
                "dual_bytes": len(dual_content),
                "touched_features": store.count_features(),
            },
            sent_byte_count=self._context.network.sent_byte_count,
            slow_servers=self._exchange.pop_slow_servers(),
        )

    def _has_model(self, request: RunAttempt) -> bool:
        return self._problem.is_warm or request.phase != "statistics"

    @contextlib.asynccontextmanager
    async def _run_step(
        self, control: AttemptControl, step: StepInput, selected: Selection, timer: PhaseTimer
    ) -> AsyncIterator[StepResult]:
        """Pull the models that step lacks, and keep the store's lock from the computation on.

        A load can change the feature sets during a pull, which is then repeated for the changes.
        """
        if not self._has_model(control.request):  # Other steps number the features for their pull.
            await self._store.require_step_memory()
            async with self._store.lock:
                if self._store.has_blocks(selected):
                    await self._store.run_solver(WorkerSolver.prepare_scan, step)
            timer.end_phase("decode")
        while True:
            await self._store.require_step_memory()
            timer.end_phase("pull")
            async with self._store.lock:
                if not self._store.has_blocks(selected):
                    raise UnavailableError("the rows of this attempt were released")
                result = await self._store.run_solver(self._compute_result, control, step, timer)
                if isinstance(result, StepResult):
                    yield result
                    return
            timer.end_phase("decode")
            pull_models = partial(self._exchange.pull_models, control, *result)
            if control.request.phase == "pass":
                last, scale = self._find_last_result(control.request), step.parameters.change_scale
                updates = last.updates if last else None
                pull = pull_models(partial(self._apply_models, selected, updates, scale))
                # The square sums of new rows need no model, and take half as long as their pass.
                models, _ = await gather_results([pull, self._prepare_rows(selected)])
                assert models is not None
            else:
                models = await pull_models(None)
            step = step._replace(models=models)

    def _record_result(
        self, request: RunAttempt, group: DualGroup | None, result: StepResult, timer: PhaseTimer
    ) -> None:
        self._sending_seconds = timer.phase_seconds["encode"] + timer.phase_seconds["push"]
        if request.phase == "pass" and group is not None:
            self._results[request.round + 1, group.state] = dataclasses.replace(result, duals=None)

    def _select_blocks(self, block_ids: list[int]) -> Selection:
        if block_ids != self._selection.block_ids:
            self._selection = Selection(block_ids, self._blocks)
        return self._selection

    def _start_preparation(
        self, control: AttemptControl, updates: Sequence[ShardUpdate] | None
    ) -> None:
        if not (self._exchange.is_temporary or control.request.is_evaluation):
            self._preparation.start_background_task(self._prepare_next_pass(control, updates))

    async def _prepare_next_pass(
        self, control: AttemptControl, updates: Sequence[ShardUpdate] | None
    ) -> None:
        """Assume that the attempt is committed, and that this worker keeps its blocks."""
        request, store, problem = control.request, self._store, self._problem
        assigned_ids = sorted(chain.from_iterable(group.block_ids for group in request.groups))
        block_ids = [item for item in assigned_ids if not self._blocks[item].is_retired]
        selected = self._select_blocks(block_ids)
        last_updates = updates if request.phase == "pass" else None
        scale = 0.0 if request.phase == "pass" and updates is None else 1.0
        if not (block_ids and store.has_blocks(selected)):
            return
        sets: Sequence[FeatureSet] = [item.features for item in updates or () if item.features]
        # Loads may have changed the sets of a pass. Small ones are not worth a thread switch.
        if not sets or is_large(sets):
            await store.require_step_memory()
            async with store.lock:
                if not store.has_blocks(selected):
                    return
                sets, _ = await store.run_solver(WorkerSolver.list_feature_sets, problem)
        # A pass with probes often ends the job. A large model would then only delay its commit.
        if not (request.parameters.probes and is_large(sets)):
            apply_models = partial(self._apply_models, selected, last_updates, scale)
            prefetch = self._exchange.prefetch_models(control, sets, apply_models, not scale)
            await gather_results([prefetch, self._prepare_rows(selected)])

    async def _prepare_rows(self, selected: Selection) -> None:
        await self._store.require_step_memory()
        async with self._store.lock:
            if selected.items and self._store.has_blocks(selected):
                await self._store.run_solver(
                    WorkerSolver.select_blocks, self._problem, selected.items
                )

    async def _apply_models(
        self,
        selected: Selection,
        last_updates: Sequence[ShardUpdate] | None,
        change_scale: float,
        models: Models,
    ) -> None:
        await self._store.require_step_memory()
        async with self._store.lock:
            if self._store.has_blocks(selected):
                arguments = self._problem, models, selected.items, last_updates, change_scale
                await self._store.run_solver(WorkerSolver.apply_models, *arguments)

    def _find_last_result(self, request: RunAttempt) -> StepResult | None:
        """Return this worker's result in the step that gave the base, and discard all others."""
        keys = {(request.round, group.state) for group in request.groups}
        for key in self._results.keys() - keys:
            self._results.pop(key, None)
        return next(iter(self._results.values()), None)

    def _compute_result(
        self, solver: WorkerSolver, control: AttemptControl, step: StepInput, timer: PhaseTimer
    ) -> StepResult | FeatureSets:
        """Return the feature sets instead, unless step has the models for them."""

        def start_rows(reserved_seconds: float) -> Clock:
            timer.end_phase("decode")
            threads = solver.threads  # control outlives the call, so it must not retain solver.
            threads.progress = 0.0
            return control.start_rows(lambda: threads.progress, reserved_seconds)

        request = control.request
        if self._has_model(request):
            sets = solver.list_feature_sets(self._problem, step)
            if not sets.match_models(step.models):
                return sets
        if request.phase != "pass":
            solver.prepare_scan(step)
            if request.is_evaluation:
                result = solver.evaluate_blocks(step, start_rows(0.0))
            else:
                result = solver.compute_statistics(
                    step, start_rows(0.0), encodes_partial_sums=False
                )
        else:
            last = self._find_last_result(request)
            solver.prepare_step(step, last)
            # The seed depends on no node or job id, so equal assignments give equal models.
            seed = xxhash.xxh32_intdigest(
                f"{request.round}/{request.groups[0].block_ids[0]}".encode()
            )
            result = solver.solve_step(step, last, seed, start_rows(self._sending_seconds))
        control.end_rows()
        timer.end_phase("pass")
        return result

    async def _encode_duals(
        self, request: RunAttempt, step: StepInput, selected: Selection, duals: DualArray
    ) -> tuple[DualGroup, bytes]:
        """Return the group that would commit duals, and the blob that it needs."""
        group = max(request.groups, key=lambda item: len(item.block_ids) * bool(item.chain))
        if request.phase != "pass" or not 0 < len(group.chain) < MAX_CHAIN_LENGTH:
            group = DualGroup(self._context.node_id, (), ())
        block_ids = tuple(selected.block_ids[: len(duals.keys)])
        is_member = list(map(set(group.block_ids).__contains__, block_ids))
        parent = DualParent(group.state, step.duals, is_member)
        encode = partial(encode_duals, duals, parent, self._store.threads)
        content, location = await _run_on_duals(duals, encode)
        return DualGroup(self._context.node_id, (*group.chain, location), block_ids), content


def _select_new_duals(selected: Selection, result: StepResult) -> DualArray | None:
    """Omit the retired blocks, which have the last ids."""
    if not (count := selected.current_count) or result.duals is None:
        return None
    starts = selected.starts[: count + 1]
    return DualArray(selected.keys[:count], starts, result.duals[: starts[-1]])


async def _run_on_duals(duals: DualArray, function: Callable[[], Result]) -> Result:
    return await run_blocking_if(len(duals.values) > MAX_INLINE_ROW_COUNT, function)
