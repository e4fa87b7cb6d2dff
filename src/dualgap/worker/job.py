"""A worker's part of an attempt: load, pull, solve, and stage the result."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np
import xxhash

from dualgap.concurrency import gather_results, run_blocking, run_computation
from dualgap.errors import DiskFullError, InternalError, UnavailableError
from dualgap.node.context import NodeContext
from dualgap.node.duals import Duals, encode_duals
from dualgap.node.phase_timer import PhaseTimer
from dualgap.protocol.manifest import DualGroup
from dualgap.protocol.messages import Ready, ResendUpdate, RunAttempt, TransferFailure
from dualgap.solver.evaluation import encode_block_sums
from dualgap.solver.local_problem import StepInterruptedError, StepResult
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.worker.attempt_control import AttemptControl, ShardUnavailableError
from dualgap.worker.block_set import BlockSet, StartingDuals
from dualgap.worker.shard_exchange import ShardExchange

Result = TypeVar("Result")
# Bounds the time to reload a block's duals, and the disk space that a version retains.
MAX_CHAIN_LENGTH = 12


class WorkerJob:
    def __init__(
        self, context: NodeContext, blobs: BlobClient, plan: Digest, blocks: BlockSet
    ) -> None:
        self.plan = plan
        self.blocks = blocks
        self._context = context
        self._blobs = blobs
        self._exchange: ShardExchange | None = None
        self._lock = asyncio.Lock()
        self._control: AttemptControl | None = None
        self._updates: Sequence[bytes] = ()

    async def resend_update(self, request: ResendUpdate) -> None:
        control, exchange = self._control, self._exchange
        if not (
            control
            and exchange
            and self._updates
            and control.request.attempt_id == request.attempt_id
        ):
            raise UnavailableError(f"the update of attempt {request.attempt_id} is gone")
        await exchange.push_update(
            control.request, self._updates, request.shard_index, request.address
        )

    async def run_attempt(self, control: AttemptControl) -> Ready | TransferFailure:
        request, self._control, self._updates = control.request, control, ()
        timer = PhaseTimer(self._context.get_monotonic_time)
        try:
            async with self._lock:
                exchange = await self._assign_blocks(request)
                start = await self.blocks.get_duals(request.groups)
                timer.end_phase("load")
                payloads = await exchange.pull_model(control)
                timer.end_phase("pull")
                if request.is_evaluation:
                    return await run_blocking(
                        self._evaluate_blocks, control, exchange, payloads, start, timer
                    )
                return await self._stage_update(control, exchange, payloads, start, timer)
        except ShardUnavailableError as error:
            is_internal = isinstance(error.__cause__, InternalError)
            return TransferFailure(str(error), error.address, is_internal_error=is_internal)
        except UnavailableError as error:
            return TransferFailure(str(error), None, isinstance(error, DiskFullError))

    async def _assign_blocks(self, request: RunAttempt) -> ShardExchange:
        block_ids = sorted(block_id for group in request.groups for block_id in group.block_ids)
        if self._exchange is None or block_ids != sorted(self.blocks.local_problem.block_ids):
            self._exchange = None
            await self.blocks.assign_blocks(block_ids)
            self._exchange = ShardExchange(self._context, self.blocks.local_problem)
        return self._exchange

    def _evaluate_blocks(
        self,
        control: AttemptControl,
        exchange: ShardExchange,
        payloads: dict[int, bytes],
        start: StartingDuals,
        timer: PhaseTimer,
    ) -> Ready:
        request = control.request
        exchange.apply_model(request, payloads)
        timer.end_phase("decode")
        evaluate = partial(
            self.blocks.local_problem.evaluate_blocks, request.parameters, start.values
        )
        sums, block_ids, fraction = self._run_on_blocks(control, evaluate)
        timer.end_phase("pass")
        return Ready(
            request.attempt_id,
            request.base,
            start.states,
            None,
            None,
            block_ids,
            encode_block_sums(sums),
            fraction,
            phase_seconds=timer.phase_seconds,
        )

    async def _stage_update(
        self,
        control: AttemptControl,
        exchange: ShardExchange,
        payloads: dict[int, bytes],
        start: StartingDuals,
        timer: PhaseTimer,
    ) -> Ready:
        request, model_byte_count = control.request, sum(map(len, payloads.values()))

        def compute_update() -> tuple[StepResult, tuple[int, ...], float]:
            exchange.apply_model(request, payloads)
            timer.end_phase("decode")
            step = partial(self._start_step, request, start.values)
            if request.phase == "statistics":
                return self._run_on_blocks(control, step)
            result = step(None, control.create_stop_check())
            fraction = result.report.processed_row_count / result.report.row_count
            return result, tuple(result.evaluated_block_ids), fraction

        async def send_update() -> tuple[bytes, DualGroup | None]:
            content, group = await run_computation(
                len(start.values), lambda: self._encode_duals(request, start.values, result.duals)
            )
            timer.end_phase("encode")
            transfers: list[Awaitable[object]] = []
            if group is not None and result.duals is not None:
                self.blocks.stage_duals(request.groups, group, result.duals)
                transfers.append(self._blobs.put_blob(content, request.stamp, request.timeout))
            transfers.append(exchange.push_updates(control, result.updates))
            await gather_results(transfers)
            if self._control is control:
                self._updates = result.updates
            return content, group

        def sum_objective() -> None:
            self.blocks.local_problem.finish_step(request.parameters, start.values, result)

        result, block_ids, fraction = await run_blocking(compute_update)
        timer.end_phase("pass")
        # The objective sums take about as long as encoding, sending and syncing the update.
        sending = asyncio.create_task(send_update())
        await gather_results([sending, run_computation(len(start.values), sum_objective)])
        content, staged_group = sending.result()
        timer.end_phase("push")
        return Ready(
            attempt_id=request.attempt_id,
            base=request.base,
            starting_states=start.states,
            staged_group=staged_group,
            report=result.report,
            evaluated_block_ids=block_ids,
            block_sums=encode_block_sums(result.block_sums),
            completed_fraction=fraction,
            phase_seconds=timer.phase_seconds,
            traffic={
                "model_bytes": model_byte_count,
                "update_bytes": sum(map(len, result.updates)),
                "dual_bytes": len(content),
                "touched_features": self.blocks.local_problem.touched_feature_count,
            },
            sent_byte_count=self._context.network.sent_byte_count,
        )

    def _run_on_blocks(
        self,
        control: AttemptControl,
        run_step: Callable[[Sequence[int], Callable[[float], bool]], Result],
    ) -> tuple[Result, tuple[int, ...], float]:
        """Return the result, its blocks, and the progress. An interrupted step covers one block."""
        selected, last_progress = control.request.selected_block_ids, 0.0
        block_ids = tuple(self.blocks.local_problem.block_ids)
        if selected is not None:
            block_ids = tuple(filter(set(selected).__contains__, block_ids))

        is_late = control.create_stop_check()

        def should_stop(progress: float) -> bool:
            nonlocal last_progress
            last_progress = progress
            return len(block_ids) > 1 and is_late(progress)

        try:
            return run_step(block_ids, should_stop), block_ids, 1.0
        except StepInterruptedError:
            return run_step(block_ids[:1], lambda _: False), block_ids[:1], last_progress

    def _start_step(
        self,
        request: RunAttempt,
        duals: Duals,
        block_ids: Sequence[int] | None,
        should_stop: Callable[[float], bool],
    ) -> StepResult:
        # The seed depends on no node or job id, so equal assignments give equal models.
        seed = xxhash.xxh32_intdigest(f"{request.round}/{request.groups[0].block_ids[0]}".encode())
        return self.blocks.local_problem.start_step(
            request.parameters, duals, block_ids, seed, should_stop
        )

    def _encode_duals(
        self, request: RunAttempt, duals: Duals, new_duals: Duals | None
    ) -> tuple[bytes, DualGroup | None]:
        """Return the blob that stores new_duals, and the group that would commit it."""
        if new_duals is None:
            return b"", None
        blocks = self.blocks.get_assigned_blocks()
        group = request.groups[0]
        if len(request.groups) == 1 and 0 < len(group.chain) < MAX_CHAIN_LENGTH:
            content, location = encode_duals(blocks, np.subtract(new_duals, duals), group.state)
            chain = (*group.chain, location)
        else:
            content, location = encode_duals(blocks, new_duals, None)
            chain = (location,)
        block_ids = tuple(sorted(self.blocks.local_problem.block_ids))
        return content, DualGroup(self._context.node_id, chain, block_ids)
