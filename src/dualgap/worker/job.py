"""A worker's part of an attempt: load, pull, solve, and stage the result."""

import asyncio
import math
from collections.abc import Awaitable
from contextlib import nullcontext
from functools import partial

import numpy as np
import xxhash

from dualgap.concurrency import Result, gather_results, run_blocking, run_computation
from dualgap.errors import DiskFullError, InternalError, UnavailableError
from dualgap.node.context import NodeContext
from dualgap.node.duals import Duals, encode_duals
from dualgap.node.phase_timer import PhaseTimer
from dualgap.protocol.heartbeats import AttemptId
from dualgap.protocol.manifest import DualGroup
from dualgap.protocol.messages import Ready, RunAttempt, TransferFailure
from dualgap.solver.evaluation import encode_block_sums
from dualgap.solver.local_problem import StepResult
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.worker.block_set import BlockSet, StartingDuals
from dualgap.worker.shard_exchange import ShardExchange, ShardUnavailableError
from dualgap.worker.step_budget import StepBudget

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
        self._transfer_timer: PhaseTimer | None = None
        self._attempt_id: AttemptId | None = None
        self._budget = StepBudget(math.inf)

    def get_transfer_seconds(self) -> float:
        return self._transfer_timer.get_elapsed_seconds() if self._transfer_timer else 0.0

    async def run_attempt(self, request: RunAttempt, budget: StepBudget) -> Ready | TransferFailure:
        self._attempt_id, self._budget = request.attempt_id, budget
        timer = PhaseTimer(self._context.get_monotonic_time)
        try:
            async with self._lock:
                exchange = await self._assign_blocks(request)
                start = await self.blocks.get_duals(request.groups)
                timer.end_phase("load")
                payloads = await self._time_transfer(exchange.pull_model(request))
                timer.end_phase("pull")
                if request.is_evaluation:
                    with budget.run_timer():
                        return await run_blocking(
                            self._evaluate_blocks, request, exchange, payloads, start, timer
                        )
                return await self._stage_update(request, exchange, payloads, start, timer)
        except ShardUnavailableError as error:
            is_internal = isinstance(error.__cause__, InternalError)
            return TransferFailure(str(error), error.address, is_internal_error=is_internal)
        except UnavailableError as error:
            return TransferFailure(str(error), None, isinstance(error, DiskFullError))

    async def _time_transfer(self, transfer: Awaitable[Result]) -> Result:
        self._transfer_timer = PhaseTimer(self._context.get_monotonic_time)
        try:
            return await transfer
        finally:
            self._transfer_timer = None

    async def _assign_blocks(self, request: RunAttempt) -> ShardExchange:
        block_ids = sorted(block_id for group in request.groups for block_id in group.block_ids)
        if self._exchange is None or block_ids != sorted(self.blocks.local_problem.block_ids):
            self._exchange = None
            await self.blocks.assign_blocks(block_ids)
            self._exchange = ShardExchange(self._context, self.blocks.local_problem)
        return self._exchange

    def _evaluate_blocks(
        self,
        request: RunAttempt,
        exchange: ShardExchange,
        payloads: dict[int, bytes],
        start: StartingDuals,
        timer: PhaseTimer,
    ) -> Ready:
        exchange.apply_model(request, payloads)
        timer.end_phase("decode")
        selected = set(request.selected_block_ids or ())
        block_ids = tuple(filter(selected.__contains__, self.blocks.local_problem.block_ids))
        sums = self.blocks.local_problem.evaluate_blocks(
            request.parameters, start.values, block_ids, partial(self._should_stop, request, timer)
        )
        timer.end_phase("pass")
        return Ready(
            request.attempt_id,
            request.base,
            start.states,
            None,
            None,
            block_ids,
            encode_block_sums(sums),
            phase_seconds=timer.phase_seconds,
        )

    async def _stage_update(
        self,
        request: RunAttempt,
        exchange: ShardExchange,
        payloads: dict[int, bytes],
        start: StartingDuals,
        timer: PhaseTimer,
    ) -> Ready:
        model_byte_count = sum(map(len, payloads.values()))

        def compute_update() -> StepResult:
            exchange.apply_model(request, payloads)
            timer.end_phase("decode")
            result = self._start_step(request, start.values, timer)
            timer.end_phase("pass")
            return result

        async def send_update() -> tuple[bytes, DualGroup | None]:
            content, group = await run_computation(
                len(start.values), lambda: self._encode_duals(request, start.values, result.duals)
            )
            timer.end_phase("encode")
            transfers: list[Awaitable[object]] = []
            if group is not None and result.duals is not None:
                self.blocks.stage_duals(request.groups, group, result.duals)
                transfers.append(self._blobs.put_blob(content, request.stamp, request.timeout))
            transfers.append(exchange.push_updates(request, result.updates))
            await self._time_transfer(gather_results(transfers))
            return content, group

        def sum_objective() -> None:
            self.blocks.local_problem.finish_step(request.parameters, start.values, result)

        with self._budget.run_timer() if request.parameters.is_sweep else nullcontext():
            result = await run_blocking(compute_update)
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
            evaluated_block_ids=tuple(result.evaluated_block_ids),
            block_sums=encode_block_sums(result.block_sums),
            processed_nonzero_count=result.processed_nonzero_count,
            phase_seconds=timer.phase_seconds,
            shard_seconds=tuple(exchange.shard_seconds),
            traffic={
                "model_bytes": model_byte_count,
                "update_bytes": sum(map(len, result.updates)),
                "dual_bytes": len(content),
                "touched_features": self.blocks.local_problem.touched_feature_count,
            },
            sent_byte_count=self._context.network.sent_byte_count,
        )

    def _should_stop(self, request: RunAttempt, timer: PhaseTimer, progress: float) -> bool:
        is_superseded = self._attempt_id != request.attempt_id
        return is_superseded or self._budget.is_exhausted(timer.get_elapsed_seconds(), progress)

    def _start_step(self, request: RunAttempt, duals: Duals, timer: PhaseTimer) -> StepResult:
        should_stop = partial(self._should_stop, request, timer)
        # The seed depends on no node or job id, so equal assignments give equal models.
        seed = xxhash.xxh32_intdigest(f"{request.round}/{request.groups[0].block_ids[0]}".encode())
        return self.blocks.local_problem.start_step(
            request.parameters, duals, request.selected_block_ids, seed, should_stop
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
