"""The server: stores blobs, may hold the witness record, and hosts the shards sent to it."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.consensus.witness import WitnessService
from dualgap.errors import MemoryFullError, UnavailableError
from dualgap.membership.heartbeats import AttemptId, NodeLoad
from dualgap.migrations.unwitnessed_store import verify_unwitnessed_server
from dualgap.node.cluster_binding import ServerDisks
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import REGISTRATION_SECONDS, LeaderLink
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.tasks import TaskCache
from dualgap.server.model_files import ModelFiles
from dualgap.server.shard_host import ShardHost, StoredState
from dualgap.solver.parameters import ShardSums
from dualgap.storage.blob_service import BlobService
from dualgap.storage.digests import Digest
from dualgap.storage.disk import Disk
from dualgap.training.manifest import Plan
from dualgap.training.memory import estimate_shard_bytes, require_memory
from dualgap.training.messages import (
    ApplyStep,
    PullModel,
    PullParts,
    PushUpdate,
    ShardReference,
    StoredShard,
    SumUpdates,
)

_Handler = Callable[[Any], Awaitable[Any]]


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
        self.model_files = ModelFiles(self._link)
        self._verified = asyncio.Event()
        self._attempt_id: AttemptId = (0, 0)
        self._plan_digest: Digest | None = None
        self._plans = TaskCache[Digest, Plan](1)
        self._hosts: dict[int, ShardHost] = {}
        self._last_states: dict[int, StoredState | None] = {}
        shard_handlers: dict[Any, _Handler] = {
            PullParts: self._pull_parts,
            PullModel: self._pull_model,
            PushUpdate: self._push_update,
            SumUpdates: self._sum_updates,
            ApplyStep: self._apply_step,
        }
        for request_type, handler in shard_handlers.items():
            context.router.add_handler(request_type, partial(self._handle_shard_request, handler))

    async def run(self) -> None:
        await gather_results(
            [
                self._link.run(self._verify_disks, self._complete_verification),
                self._witness_service.run(),
                self._serve_blobs(),
                self._release_idle_hosts(),
            ]
        )

    async def _serve_blobs(self) -> None:
        await self._verified.wait()  # A server that will be refused stores and deletes nothing.
        await gather_results([self._blob_service.run(), self._monitor_history()])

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

    async def _release_idle_hosts(self) -> None:
        while True:
            await self._link.wait_until_idle()
            self._release_hosts()

    def _release_hosts(self) -> None:
        """Keep the last state of each shard, which the next job may continue."""
        if self._hosts:
            self._last_states = {index: host.last_state for index, host in self._hosts.items()}
        self._hosts = {}

    def _get_load(self) -> NodeLoad:
        return NodeLoad(self._disk.get_free_byte_count(), self._blob_service.is_writable)

    async def _handle_shard_request(self, handler: _Handler, request: Any) -> Any:
        return await self._link.run_with_current_servers(partial(handler, request))

    async def _pull_parts(self, request: PullParts) -> list[memoryview]:
        return await (await self._get_host(request.attempt_id, request.shard)).pull_parts(request)

    async def _pull_model(self, request: PullModel) -> list[memoryview]:
        host = await self._get_host(request.attempt_id, request.shard)
        return await host.pull_model(request)

    async def _push_update(self, request: PushUpdate) -> bool:
        return await (await self._get_host(request.attempt_id, request.shard)).push_update(request)

    async def _sum_updates(self, request: SumUpdates) -> ShardSums:
        return await (await self._get_host(request.attempt_id, request.shard)).sum_updates(request)

    async def _apply_step(self, request: ApplyStep) -> StoredShard:
        return await (await self._get_host(request.attempt_id, request.shard)).apply_step(request)

    async def _get_host(self, attempt_id: AttemptId, shard: ShardReference) -> ShardHost:
        """Return the shard's host. The first request of a newer job releases all other hosts."""
        self._link.record_work()
        if shard.plan != self._plan_digest:
            if attempt_id < self._attempt_id:
                raise UnavailableError(f"attempt {attempt_id} belongs to an earlier job")
            self._plan_digest = shard.plan
            self._release_hosts()
        self._attempt_id = max(self._attempt_id, attempt_id)
        hosts, blobs = self._hosts, self._link.blobs
        if shard.shard_index not in hosts:
            plan = await self._plans.get_result(
                shard.plan, lambda: blobs.get_record(shard.plan, Plan, RECORD_TIMEOUT)
            )
        if shard.shard_index not in hosts:
            self._reserve_memory(hosts, attempt_id, estimate_shard_bytes(plan.problem))
            last_state = self._last_states.pop(shard.shard_index, None)
            hosts[shard.shard_index] = ShardHost(
                self._context, blobs, plan, shard.shard_index, last_state
            )
        host = hosts[shard.shard_index]
        host.last_request_id = max(host.last_request_id, attempt_id)
        return host

    def _reserve_memory(
        self, hosts: dict[int, ShardHost], attempt_id: AttemptId, shard_bytes: float
    ) -> None:
        """If one more host does not fit, release one that attempt_id has not used, or raise."""
        available, owner = self._context.memory_byte_count, f"server {self._context.node_id} has"
        if hosts and available and (len(hosts) + 1) * shard_bytes > available:
            index = min(hosts, key=lambda index: hosts[index].last_request_id)
            if hosts[index].last_request_id < attempt_id:
                del hosts[index]
        required = (len(hosts) + 1) * shard_bytes
        require_memory(required, available, "the assigned shards", owner, MemoryFullError)
