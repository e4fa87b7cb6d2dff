"""The coordinator: serves reads, forwards other requests to the leader, and competes to lead."""

import asyncio
import contextlib
import logging
from typing import Any, TypeVar, cast

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from dualgap.checkpoints.committed_state import find_manifest
from dualgap.consensus.known_record import GetKnownRecord, KnownRecordFile
from dualgap.consensus.lease import LeaderLease
from dualgap.consensus.root_register import RootRegister
from dualgap.consensus.stored_record import read_root_record
from dualgap.coordinator.leader import LEADER_REQUESTS, MAINTENANCE_SECONDS, Leader
from dualgap.coordinator.maintenance.metadata_monitor import MetadataMonitor
from dualgap.coordinator.state.change_log import log_change
from dualgap.coordinator.state.reads import StateReader
from dualgap.coordinator.state.root_writer import RootWriter
from dualgap.coordinator.state.table_cache import BlockTableCache
from dualgap.coordinator.state.term import TICK_SECONDS, Term
from dualgap.coordinator.step_down import StepDownError, StepDownMonitor
from dualgap.errors import DualgapError, UnavailableError
from dualgap.membership.heartbeats import (
    GetIdentity,
    Heartbeat,
    HeartbeatReply,
    LeaderRedirect,
    NodeIdentity,
    NodeLoad,
)
from dualgap.migrations.unwitnessed_store import declare_unwitnessed_loss, migrate_unwitnessed_store
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import HEARTBEAT_TIMEOUT, LeaderLink, list_registered_nodes
from dualgap.protocol import api
from dualgap.protocol.records import Root
from dualgap.protocol.version_polls import PollVersion, VersionPoll
from dualgap.runtime.concurrency import await_with_check, gather_results, get_loop_time
from dualgap.storage.disk import Disk
from dualgap.storage.placement import GetServerSet, ServerSet
from dualgap.transport.calls import Access, Request, Router, current_caller, get_reply_decoder
from dualgap.transport.versions import PROTOCOL_VERSION

logger = logging.getLogger(__name__)
Reply = TypeVar("Reply")
FORWARD_TIMEOUT = 30.0
TERM_START_TIMEOUT = 5.0
KNOWN_RECORD_REFRESH_SECONDS = 10.0
# After a term, other coordinators get this long to acquire the lease.
CANDIDACY_DELAY_SECONDS = 1.0
MAX_REDIRECT_DELAY_SECONDS = HEARTBEAT_TIMEOUT / 2


class ForwardedRequest(Request[bytes], frozen=True):
    """A follower passes a request to the leader. It is never forwarded a second time."""

    name: str
    body: bytes
    caller: str


def _omit_refused_nodes(nodes: list[NodeIdentity], root: Root) -> list[NodeIdentity]:
    """A node of another version registers before its heartbeat is refused.

    Such a registration counts only if root names the node, or predates the lists of nodes.
    """
    known_ids = {*(server[0] for server in root.servers), *root.coordinators, *root.workers}
    return [
        node
        for node in nodes
        if node.protocol_version == PROTOCOL_VERSION or node.node_id in known_ids or not known_ids
    ]


class Coordinator:
    def __init__(self, context: NodeContext, disk: Disk) -> None:
        self.context = context
        self._link = LeaderLink(context, "coordinator", NodeLoad)
        self.blobs = self._link.blobs
        self.binding = self._link.binding
        self._lease = LeaderLease(
            context.metadata,
            context.address,
            lambda address, timeout: context.network.call(address, GetIdentity(), timeout),
            context.get_runnable_time,
        )
        new_cluster_id = xxh3_64_hexdigest(f"{context.node_id}/{context.incarnation}".encode())
        record_file = KnownRecordFile(disk)
        self._register = RootRegister(
            context.metadata,
            self.blobs,
            new_cluster_id,
            record_file,
            self._link.read_known_records,
        )
        self.reader = reader = StateReader(self._register, self.blobs, context.metadata)
        self._block_tables = BlockTableCache(self.blobs)
        self._leader: Leader | None = None
        self.metadata_monitor = MetadataMonitor(context.metadata)
        self._step_down = StepDownMonitor(context)
        self._term_start_error = ""
        self._leader_router = Router()
        router = context.router
        router.add_handler(Heartbeat, self._handle_heartbeat)
        router.add_handler(GetKnownRecord, lambda _: record_file.read_record())
        router.add_handler(ForwardedRequest, self._handle_forwarded_request)
        router.add_handler(api.GetClusterTag, lambda _: self.get_cluster_tag(), Access.READER)
        router.add_handler(GetServerSet, self._get_server_set, Access.READER)
        router.add_handler(api.GetVersion, reader.get_version, Access.READER)
        router.add_handler(PollVersion, self.poll_version, Access.READER)
        router.add_handler(api.ListVersions, reader.list_versions, Access.READER)
        router.add_handler(api.ListModels, reader.list_models, Access.READER)
        router.add_handler(api.ListRowHolders, reader.list_row_holders, Access.READER)
        router.add_handler(api.GetDataset, reader.get_dataset, Access.READER)
        router.add_handler(api.GetDatasetDigest, reader.get_dataset_digest, Access.READER)
        router.add_handler(api.ListDatasets, reader.list_datasets, Access.READER)
        router.add_handler(api.ListJobs, reader.list_jobs, Access.READER)
        router.add_handler(api.CountResponses, reader.count_responses, Access.READER)
        router.add_handler(api.DeclareServerLost, self._declare_server_lost, Access.OPERATOR)
        for request_type, access in LEADER_REQUESTS.items():
            router.add_handler(request_type, self.call_leader, access)
            self._leader_router.add_handler(request_type, self._handle_as_leader)

    def get_lease(self) -> LeaderLease:
        return self._lease

    @property
    def is_leader(self) -> bool:
        return self._leader is not None

    def list_worker_addresses(self) -> list[str]:
        """Return the workers that this node calls. Only a leader has any."""
        return self._leader.list_worker_addresses() if self._leader else []

    async def run(self) -> None:
        await gather_results(
            [
                self._link.run(),
                self._run_elections(),
                self._prefetch_tables(),
                self._refresh_known_record(),
                self.metadata_monitor.run(),
            ]
        )

    async def get_cluster_tag(self) -> str:
        """Return the complete tag, which needs a quorum only while this node does not know it."""
        if not self.binding.cluster_id:
            await self._register.read_pointer()
            if not self._register.cluster_id:
                raise UnavailableError("the cluster has no leader")
            await self.binding.adopt_cluster_id(self._register.cluster_id)
        return self.context.network.cluster_tag

    async def call_leader(self, request: Request[Reply]) -> Reply:
        """Serve one of LEADER_REQUESTS here or on the leader. The caller has checked access."""
        address = self._lease.leader_address
        if self._leader is not None or address is None or address == self.context.address:
            return cast(Reply, await self._handle_as_leader(request))

        def require_same_leader() -> None:
            if self._lease.leader_address != address:
                raise UnavailableError("the leader changed during the request")

        content = msgspec.msgpack.encode(request)
        forwarded = ForwardedRequest(type(request).__name__, content, current_caller.get())
        call = self.context.network.call(address, forwarded, FORWARD_TIMEOUT)
        body = await await_with_check(call, require_same_leader, TICK_SECONDS)
        return cast(Reply, get_reply_decoder(type(request)).decode(body))

    async def poll_version(self, request: PollVersion) -> VersionPoll:
        poll = await self.reader.poll_version(request)
        return replace(poll, is_pull_complete=self._link.is_pull_complete)

    async def _get_server_set(self, request: GetServerSet) -> ServerSet:
        return self.blobs.server_set

    async def _declare_server_lost(self, request: api.DeclareServerLost) -> None:
        node_id = request.node_id
        with log_change(request):
            if not await declare_unwitnessed_loss(self.context.metadata, self.blobs, node_id):
                await self._register.declare_server_lost(node_id)

    async def _handle_as_leader(self, request: Request[Any]) -> Any:
        if self._leader is None:
            await self._register.require_quorums()  # The last election's error may be outdated.
        if self._leader is None:
            self._clear_obsolete_error()
            error = self._term_start_error if self._link.joined.is_set() else self._link.join_error
            cause = error and f": {error}"
            raise UnavailableError(f"the cluster has no leader{cause}")
        return await self._leader.handle_request(request)

    def _clear_obsolete_error(self) -> None:
        """Forget why an election failed if a leader has answered since."""
        if self._link.has_leader_server_set:
            self._term_start_error = ""

    async def _handle_forwarded_request(self, request: ForwardedRequest) -> bytes:
        current_caller.set(request.caller)
        reply = await self._leader_router.dispatch_request(request.name, request.body, Access.NODE)
        return msgspec.msgpack.encode(reply)

    async def _handle_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatReply | LeaderRedirect:
        if self._leader is None and heartbeat.identity.role == "worker":
            await self._wait_for_leader(heartbeat.unreachable_addresses)
        if self._leader is None:
            return LeaderRedirect(self._lease.leader_address)
        return await self._leader.handle_heartbeat(heartbeat)

    async def _wait_for_leader(self, excluded_addresses: tuple[str, ...]) -> None:
        """Delay a useless redirect, so that workers need not poll during an election."""
        lease, end_time = self._lease, get_loop_time() + MAX_REDIRECT_DELAY_SECONDS
        useless_addresses = (None, self.context.address, *excluded_addresses)
        while self._leader is None and lease.leader_address in useless_addresses:
            if (seconds := end_time - get_loop_time()) < 0.001:
                return
            await lease.owner_changes.wait_for_notification(seconds)

    async def _run_elections(self) -> None:
        await self._link.joined.wait()
        while True:
            successor_address = None
            try:
                await self._lease.acquire_lease()
                await gather_results([self._hold_lease(), self._run_term()])
            except UnavailableError as error:
                logger.warning("term_ended reason=%r", str(error))
                if isinstance(error, StepDownError):
                    successor_address = error.successor_address
            await self._lease.release_lease(successor_address)
            await asyncio.sleep(CANDIDACY_DELAY_SECONDS)

    async def _prefetch_tables(self) -> None:
        """Read the running job's block table while the lease of a failed leader expires."""
        while True:
            await self._link.leader_losses.wait_for_notification(None)
            with contextlib.suppress(DualgapError):
                for job in (await self.reader.read_root()).jobs:
                    if job.state == "running" and (
                        head := await find_manifest(self.blobs, job.head)
                    ):
                        await self._block_tables.read_table(head[1])

    async def _refresh_known_record(self) -> None:
        """A follower that serves no reads would not learn of a change of the witnesses."""
        await self._link.received_servers.wait()
        while True:
            with contextlib.suppress(UnavailableError):
                await self._register.require_quorums()
            await asyncio.sleep(KNOWN_RECORD_REFRESH_SECONDS)

    async def _hold_lease(self) -> None:
        await self._lease.hold_lease()
        raise UnavailableError("the leader lease was lost")

    async def _run_term(self) -> None:
        self._clear_obsolete_error()
        end_time = get_loop_time() + TERM_START_TIMEOUT
        while True:
            try:
                term = await self._start_term()
                break
            except UnavailableError as error:
                self._term_start_error = str(error)
                if get_loop_time() > end_time:
                    raise
                await asyncio.sleep(TICK_SECONDS)
        logger.info("term_started epoch=%d", term.writer.root.epoch)
        self._leader, self._term_start_error = Leader(term, self.metadata_monitor), ""
        self._lease.owner_changes.notify_waiters()
        try:
            await gather_results(
                [
                    self._leader.run_term(),
                    self._maintain_witnesses(),
                    self._step_down.monitor_term(term),
                ]
            )
        finally:
            self._leader, term.writer.is_fenced = None, True
            term.writer.commits.notify_waiters()

    async def _start_term(self) -> Term:
        """Commit a new epoch, which makes every pending swap of earlier leaders fail."""
        nodes = await list_registered_nodes(self.context.metadata)
        self._link.use_registered_servers(nodes)
        pointer = await self._register.recover_pointer(
            lambda: migrate_unwitnessed_store(self.context.metadata, self.blobs)
        )
        if self._register.cluster_id:  # A server stores the second root only once it has the id.
            await self.binding.adopt_cluster_id(self._register.cluster_id)
        root = await self.reader.read_root_at(pointer)
        nodes = _omit_refused_nodes(nodes, root)
        registered_ids = {node.node_id for node in nodes}
        nodes += [
            NodeIdentity(node_id, "server", address, zone, incarnation="")
            for node_id, address, zone in root.servers
            if node_id not in registered_ids
        ]
        self._link.use_registered_servers(await self._omit_lost_servers(nodes))
        writer = RootWriter(self._register, self.blobs, pointer, root)
        leader = f"{self.context.node_id}/{self.context.incarnation}"
        await writer.commit_change(lambda root: replace(root, epoch=root.epoch + 1, leader=leader))
        await self.binding.adopt_cluster_id(self._register.cluster_id)
        return Term(self.context, self.blobs, self.reader, writer, nodes, self._block_tables)

    async def _omit_lost_servers(self, nodes: list[NodeIdentity]) -> list[NodeIdentity]:
        """A draining server receives no root while a lost one counts as its successor."""
        lost_ids = (await read_root_record(self.context.metadata)).lost_node_ids
        return [node for node in nodes if node.node_id not in lost_ids]

    async def _maintain_witnesses(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._register.maintain_witnesses()
