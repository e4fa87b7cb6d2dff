"""The server: stores blobs, may hold the witness record, and hosts the shards sent to it."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from dualgap.consensus.witness import WitnessService
from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import NodeLoad
from dualgap.migrations.unwitnessed_store import verify_unwitnessed_server
from dualgap.node.cluster_binding import ServerDisks
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import REGISTRATION_SECONDS, LeaderLink
from dualgap.runtime.concurrency import gather_results
from dualgap.server.job_shards import JobShards
from dualgap.server.model_files import ModelFiles
from dualgap.server.model_service import ModelService
from dualgap.server.shard_host import ShardHost
from dualgap.server.weight_change_service import WeightChangeService
from dualgap.server.weight_partitioning import merge_weights, split_weights
from dualgap.storage.blob_service import BlobService
from dualgap.storage.disk import Disk
from dualgap.storage.reserving_disk import get_unallocated_byte_count
from dualgap.training.messages import (
    ApplyStep,
    MergeWeights,
    OpenShards,
    PullBase,
    PullModel,
    PushUpdate,
    ShardReference,
    SplitWeights,
    SumUpdates,
)

_Handler = Callable[[ShardHost, Any], Awaitable[Any]]


class Server:
    def __init__(self, context: NodeContext, blob_disk: Disk, witness_record_disk: Disk) -> None:
        self._context = context
        self._disk = blob_disk
        self._disks = disks = ServerDisks(blob_disk, witness_record_disk)
        self._link = LeaderLink(context, "server", self._get_load, disks)
        self.binding = self._link.binding
        self.blobs = self._link.blobs
        self._blob_service = BlobService(
            context.node_id, blob_disk, context.router, self.blobs, self.binding.admit_write
        )
        self._witness_service = WitnessService(
            context.node_id,
            context.incarnation,
            # Without replicas, the witness record also proves that the packs beside it are current.
            witness_record_disk if context.metadata.replica_count > 1 else blob_disk,
            context.router,
            context.metadata,
            self._link.blobs,
            self._link.read_known_records,
        )
        self.model_files = ModelFiles(self._link, lambda size: self._shards.make_room(size))
        self._weight_changes = WeightChangeService(context, self.blobs)
        self._verified = asyncio.Event()
        self.models = ModelService(context, self._link.blobs)
        self._shards = JobShards(context, self._link, self.models, self.model_files.models)
        shard_handlers: dict[Any, _Handler] = {
            PullBase: ShardHost.pull_base,
            PullModel: ShardHost.pull_model,
            PushUpdate: ShardHost.push_update,
            SumUpdates: ShardHost.sum_updates,
            ApplyStep: ShardHost.apply_step,
        }
        for request_type, handler in shard_handlers.items():
            context.router.add_handler(request_type, partial(self._handle_shard_request, handler))
        context.router.add_handler(OpenShards, self._open_shards)
        context.router.add_handler(SplitWeights, partial(split_weights, self.blobs))
        context.router.add_handler(MergeWeights, partial(merge_weights, self.blobs))

    async def run(self) -> None:
        await gather_results(
            [
                self._link.run(self._verify_disks, self._complete_verification),
                self._witness_service.run(),
                self._serve_blobs(),
                self._shards.release_idle_hosts(),
            ]
        )

    async def _serve_blobs(self) -> None:
        await self._verified.wait()  # A server that will be refused stores and deletes nothing.
        get_sequence = self._witness_service.get_root_sequence
        await gather_results(
            [
                self._blob_service.run(),
                self._blob_service.run_root_collection(get_sequence),
                self._monitor_history(),
            ]
        )

    async def _monitor_history(self) -> None:
        """End a server that was paused or unreachable while a backup was restored."""
        while True:
            await asyncio.sleep(REGISTRATION_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._witness_service.verify_disk(self._context.address)
                await self._witness_service.verify_history()

    async def _verify_disks(self) -> None:
        context = self._context
        await verify_unwitnessed_server(
            context.metadata, context.node_id, context.address, *self._disks
        )
        if await self._witness_service.verify_disk(context.address):
            await self._link.verify_registration()
            self._verified.set()  # Reads must not wait for the registration in a full store.

    async def _complete_verification(self) -> None:
        await self._witness_service.verify_history()
        self._verified.set()

    def _get_load(self) -> NodeLoad:
        return NodeLoad(get_unallocated_byte_count(self._disk), self._blob_service.is_writable)

    async def _open_shards(self, request: OpenShards) -> None:
        async def open_shard(shard: ShardReference) -> None:
            self._shards.add_plan(request, shard.plan)
            host = await self._shards.get_host(request.attempt_id, shard)
            await host.open_state(request.attempt_id, shard)

        for shard in request.shards:
            self.models.add_reference(request.attempt_id, shard)
        await self._link.run_with_current_servers(
            lambda: gather_results(map(open_shard, request.shards))
        )

    async def _handle_shard_request(self, handler: _Handler, request: Any) -> Any:
        return await self._link.run_with_current_servers(
            partial(self._run_handler, handler, request)
        )

    async def _run_handler(self, handler: _Handler, request: Any) -> Any:
        return await handler(
            await self._shards.get_host(request.attempt_id, request.shard), request
        )
