"""Registers a node, finds the leader, and sends it heartbeats."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from hashlib import sha256
from typing import TypeVar

import msgspec
from xxhash import xxh32_intdigest

from dualgap.consensus.known_record import KnownRecords, query_known_records
from dualgap.consensus.metadata import MetadataStore
from dualgap.errors import (
    CollectedError,
    ForeignClusterError,
    FormatVersionError,
    LostRecordError,
    MissingBlobError,
    OutdatedProgramError,
    ProtocolVersionError,
    UnavailableError,
)
from dualgap.files.locations import URI
from dualgap.membership.heartbeats import (
    MIN_HEARTBEAT_SECONDS,
    AnnounceLeader,
    GetIdentity,
    Heartbeat,
    LeaderRedirect,
    ListReachableNodes,
    NodeIdentity,
    NodeLoad,
    RunningJobs,
)
from dualgap.node.cluster_binding import ClusterBinding, ServerDisks
from dualgap.node.context import NodeContext
from dualgap.node.duplicate_nodes import require_stopped_process
from dualgap.node.reachability import list_reachable_nodes
from dualgap.node.readiness import CheckReadiness, require_ready_role
from dualgap.protocol.api import Role
from dualgap.runtime.concurrency import Notifier, gather_results, get_loop_time
from dualgap.runtime.retries import retry_operation
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.placement import ServerInfo, ServerSet
from dualgap.transport.calls import Access, Request
from dualgap.transport.versions import PROTOCOL_VERSION

logger = logging.getLogger(__name__)
Reply = TypeVar("Reply")
JoinStep = Callable[[], Awaitable[None]]
HEARTBEAT_TIMEOUT = 1.0
READ_TIMEOUT = 4.0
DISCOVERY_SECONDS = 0.5
WORKER_DISCOVERY_SECONDS = 3.0
# Without a leader, all nodes poll the store and the coordinators at once. Each waits a multiple of
# the latency that it observed, so that the polls cannot prevent the election.
DISCOVERY_BACKOFF_FACTOR, MAX_DISCOVERY_SECONDS = 15, 20.0
REDIRECT_BACKOFF_FACTOR, MAX_REDIRECT_SECONDS = 5, 0.6
REGISTRATION_SECONDS = 10.0
KEY_REPORT_SECONDS = 1.0
JOIN_WARNING_SECONDS = 5.0
# A node that cannot join waits this fraction of the time since its start, within the limits. A
# cluster then starts quickly, and a store that returns after an outage is not overloaded by the
# workers.
JOIN_BACKOFF_FRACTION = 0.2
MIN_JOIN_DELAY_SECONDS, MAX_JOIN_DELAY_SECONDS, MAX_WORKER_JOIN_DELAY_SECONDS = 0.04, 0.3, 8.0
REGISTRATION_PREFIX = "nodes/"
# A node releases the updates of a stopped job after this long without a request for that job.
IDLE_SECONDS = 5.0


def get_registration_key(role: Role, node_id: str) -> str:
    return f"{REGISTRATION_PREFIX}{role}/{node_id}"


async def list_registered_nodes(
    metadata: MetadataStore, role: Role | None = None
) -> list[NodeIdentity]:
    prefix = get_registration_key(role, "") if role else REGISTRATION_PREFIX
    values = await metadata.list_values(prefix)
    return [msgspec.msgpack.decode(values[key], type=NodeIdentity) for key in sorted(values)]


class LeaderLink:
    """Keeps blobs.server_set current: from the leader, or without one from the registrations.

    disks store the cluster id. run raises ConflictError if the metadata store belongs to another
    cluster, or if another process has this node's id, and FormatVersionError if a coordinator has
    a higher protocol version.
    """

    def __init__(
        self,
        context: NodeContext,
        role: Role,
        get_load: Callable[[], NodeLoad],
        disks: ServerDisks | None = None,
        get_block_keys: Callable[[], bytes] = bytes,
    ) -> None:
        directory = context.import_directory if role == "worker" else None
        uri = URI.fullmatch(directory or "")
        self.identity = NodeIdentity(
            context.node_id,
            role,
            context.address,
            context.zone,
            context.incarnation,
            context.memory_byte_count,
            has_import_directory=directory is not None,
            protocol_version=PROTOCOL_VERSION,
            thread_count=context.thread_count,
            import_uri_digest=sha256(uri[0].encode()).hexdigest()[:16] if uri else "",
        )
        self.blobs = BlobClient(context.network)
        self._registration_key = get_registration_key(role, context.node_id)
        self.binding = ClusterBinding(context, disks, self._registration_key)
        self.joined = asyncio.Event()
        self.leader_losses = Notifier()
        self.received_servers = asyncio.Event()
        self._context = context
        self._get_load, self._get_block_keys = get_load, get_block_keys
        self._reported_keys: bytes | None = None
        self._key_report_time = 0.0
        self._is_needed = False
        self._leader_address: str | None = None
        self._coordinator_addresses: list[str] = []
        self._server_set_id: tuple[int, int] | None = None
        self._confirmation_time = -math.inf  # When the last heartbeat that a leader answered began.
        self._confirmations = Notifier()
        self._unanswered_counts: dict[str, int] = {}
        self.running_jobs = RunningJobs()
        self.is_pull_complete = False
        self._speed: float | None = None
        self._poll_seconds = 0.0
        # A number in [0, 1) that spreads the polls of different nodes over time.
        self._jitter = xxh32_intdigest(context.node_id.encode()) / 2**32
        self._refusal: str | None = None
        self._version_error: str | None = None
        self.join_error = "it is starting"
        self._has_leader = False
        self._announced_address: str | None = None
        self._search_timeout: asyncio.Timeout | None = None
        context.router.is_coordinator = role == "coordinator"
        context.router.add_handler(GetIdentity, self._get_identity)
        context.router.add_handler(AnnounceLeader, self._switch_leader)
        context.router.add_handler(CheckReadiness, self._check_readiness, Access.READER)
        if role != "coordinator":
            context.router.add_handler(
                ListReachableNodes,
                lambda probe: list_reachable_nodes(context.network, probe.nodes, probe.timeout),
                Access.OPERATOR if role == "worker" else Access.NODE,
            )

    @property
    def has_leader_server_set(self) -> bool:
        """Whether a leader has answered since the last use_registered_servers."""
        return self._server_set_id is not None

    def record_running_jobs(self, jobs: RunningJobs) -> None:
        if jobs.last_id >= self.running_jobs.last_id:
            self.running_jobs = jobs

    async def wait_for_heartbeat(self) -> None:
        await self._confirmations.wait_for_notification(HEARTBEAT_TIMEOUT)

    async def wait_until_unneeded(self) -> None:
        """Return once no job has blocks on this node, or no leader answers."""
        while self.running_jobs.plans and get_loop_time() < self._confirmation_time + READ_TIMEOUT:
            await self.wait_for_heartbeat()
            if not self._is_needed:
                return

    async def call_coordinator(self, request: Request[Reply]) -> Reply:
        """Send a read to the last known leader, and after a failure to each other coordinator."""
        addresses = dict.fromkeys([self._leader_address, *self._coordinator_addresses])
        for address in filter(None, addresses):
            try:
                return await self._context.network.call(address, request, READ_TIMEOUT)
            except UnavailableError as error:
                if isinstance(error, LostRecordError):
                    raise
        raise UnavailableError(f"no coordinator answered node {self.identity.node_id}")

    async def run_with_current_servers(self, operation: Callable[[], Awaitable[Reply]]) -> Reply:
        """Raise UnavailableError instead of a missing blob that may be on a newly added server."""
        addresses = {server.address for server in self.blobs.server_set.servers}
        try:
            return await operation()
        except (MissingBlobError, CollectedError) as error:
            error_time = get_loop_time()
            while self._confirmation_time < error_time:
                if get_loop_time() > error_time + READ_TIMEOUT:
                    raise UnavailableError(
                        f"no leader has confirmed the servers: {error}"
                    ) from error
                await self._confirmations.wait_for_notification(HEARTBEAT_TIMEOUT)
            if any(server.address not in addresses for server in self.blobs.server_set.servers):
                raise UnavailableError(f"a server was added during the read: {error}") from error
            raise

    async def read_known_records(self) -> KnownRecords:
        nodes = await list_registered_nodes(self._context.metadata, "coordinator")
        addresses = [node.address for node in (self.identity, *nodes) if node.role == "coordinator"]
        return await query_known_records(self._context.network, dict.fromkeys(addresses))

    def use_registered_servers(self, nodes: list[NodeIdentity]) -> None:
        """Use every registered server, which a new leader needs to read the root."""
        nodes = [node for node in nodes if node.role == "server"]
        servers = tuple(ServerInfo(node.node_id, node.address, node.zone) for node in nodes)
        self.blobs.server_set = ServerSet(servers, self._context.metadata.replica_count)
        self._server_set_id = None

    async def run(
        self, verify_disks: JoinStep | None = None, verify_history: JoinStep | None = None
    ) -> None:
        """verify_disks precedes the first admitted request, and verify_history any heartbeat."""

        async def join_cluster() -> None:
            # verify_history may wait for a leader that needs this server's witness record. Each
            # attempt registers again, because a rollback can erase the registration during that
            # wait.
            await self._find_coordinator()
            if verify_history:
                await verify_history()

        start_time = get_loop_time()
        await self._retry_join_step(lambda: self.binding.bind_store(verify_disks), start_time)
        await self._retry_join_step(join_cluster, start_time)
        self.joined.set()
        await gather_results([self._renew_registration(), self._follow_leaders()])

    async def _get_identity(self, request: GetIdentity) -> NodeIdentity:
        return self.identity

    async def _switch_leader(self, request: AnnounceLeader) -> None:
        self._announced_address, self._unanswered_counts[request.address] = request.address, 0
        if self._search_timeout and not self._search_timeout.expired():
            self._search_timeout.reschedule(0)

    async def _check_readiness(self, request: CheckReadiness) -> None:
        if not self.joined.is_set():
            raise UnavailableError(f"this node has not joined the cluster: {self.join_error}")
        if self._version_error and not self._has_leader:
            raise UnavailableError(self._version_error)
        await require_ready_role(self._context, self.identity.role, self.blobs.server_set)
        if not self._has_leader:
            addresses = ", ".join(self._coordinator_addresses)
            raise UnavailableError(
                f"no coordinator answers as the leader: start one of [{addresses}]"
            )

    async def _retry_join_step(self, run_step: JoinStep, start_time: float) -> None:
        is_worker = self.identity.role == "worker"
        max_delay = MAX_WORKER_JOIN_DELAY_SECONDS if is_worker else MAX_JOIN_DELAY_SECONDS
        warning_time = get_loop_time() + JOIN_WARNING_SECONDS

        def compute_delay(error: UnavailableError, _: float) -> float:
            nonlocal warning_time
            self.join_error = str(error)
            if get_loop_time() >= warning_time:
                logger.warning("join_delayed error=%r", str(error))
                warning_time = get_loop_time() + JOIN_WARNING_SECONDS
            delay = JOIN_BACKOFF_FRACTION * (get_loop_time() - start_time)
            return min(max_delay, max(MIN_JOIN_DELAY_SECONDS, delay)) * (1 - self._jitter / 2)

        await retry_operation(run_step, UnavailableError, compute_delay)

    async def _find_coordinator(self) -> None:
        await self._discover_nodes()
        if self.identity.role == "worker" and not self._coordinator_addresses:
            raise UnavailableError("no coordinator has registered")

    async def _renew_registration(self) -> None:
        """A rolled-back store can lose a registration without causing an election."""
        while self.identity.role != "worker":
            await asyncio.sleep(REGISTRATION_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self.register_node()

    async def register_node(self) -> None:
        if self.identity.role == "worker":
            await self.joined.wait()
        await self.binding.verify_store()
        if not await self.verify_registration():
            value = msgspec.msgpack.encode(self.identity)
            await self._context.metadata.put_value(self._registration_key, value)

    async def verify_registration(self) -> bool:
        """Return whether this process is registered. Raises like require_stopped_process."""
        value = await self._context.metadata.read_value(self._registration_key)
        previous = None if value is None else msgspec.msgpack.decode(value, type=NodeIdentity)
        if previous is not None and previous.address != self.identity.address:
            await require_stopped_process(self._context, previous, self.identity)
        return previous == self.identity

    async def _follow_leaders(self) -> None:
        next_discovery_time = get_loop_time() + self._compute_discovery_delay()
        while True:
            is_due = not self._coordinator_addresses or get_loop_time() >= next_discovery_time
            if is_due and not self._announced_address:
                start_time = get_loop_time()
                with contextlib.suppress(UnavailableError):
                    await self._discover_nodes()
                self._poll_seconds = get_loop_time() - start_time
                next_discovery_time = get_loop_time() + self._compute_discovery_delay()
            with contextlib.suppress(TimeoutError):  # An announcement restarts the search.
                try:
                    async with asyncio.timeout(None) as self._search_timeout:
                        if await self._follow_one_leader() and self.identity.role == "worker":
                            next_discovery_time = max(
                                next_discovery_time, get_loop_time() + self._compute_loss_delay()
                            )
                        delay = REDIRECT_BACKOFF_FACTOR * self._poll_seconds
                        delay = min(MAX_REDIRECT_SECONDS, delay)
                        await asyncio.sleep(max(MIN_HEARTBEAT_SECONDS / 3, delay))
                finally:
                    self._search_timeout = None

    def _compute_loss_delay(self) -> float:
        """All workers lose a leader at once. Their reads would delay the election."""
        has_successor = not all(map(self._unanswered_counts.get, self._coordinator_addresses))
        return has_successor * (1 + self._jitter) * WORKER_DISCOVERY_SECONDS

    async def _follow_one_leader(self) -> bool:
        """Try each coordinator, unreachable ones last. Return whether one was the leader."""
        counts = self._unanswered_counts
        addresses = sorted(self._coordinator_addresses, key=lambda key: bool(counts.get(key)))
        announced_address, self._announced_address = self._announced_address, None
        for address in filter(None, dict.fromkeys([announced_address, *addresses])):
            if redirect_address := await self._send_heartbeats(address):
                await self._send_heartbeats(redirect_address)
            has_had_leader, self._has_leader = self._has_leader, False
            if has_had_leader:
                self.leader_losses.notify_waiters()
                return True
        return False

    def _compute_discovery_delay(self) -> float:
        if self.identity.role != "worker":
            return DISCOVERY_SECONDS
        delay = min(MAX_DISCOVERY_SECONDS, DISCOVERY_BACKOFF_FACTOR * self._poll_seconds)
        return max(WORKER_DISCOVERY_SECONDS, delay)

    async def _discover_nodes(self) -> None:
        if self._refusal is not None:
            logger.warning("heartbeat_refused error=%r", self._refusal)
            self._refusal = None
            await self.binding.verify_store()
        if self.identity.role != "worker":
            # This repeats during every election, because a rolled-back store loses registrations.
            await self.register_node()
        coordinators = await list_registered_nodes(self._context.metadata, "coordinator")
        self._coordinator_addresses = [node.address for node in coordinators]
        if self.identity.role != "worker" and self._server_set_id is None:
            self.use_registered_servers(
                await list_registered_nodes(self._context.metadata, "server")
            )

    def _get_unreported_keys(self) -> bytes | None:
        if self._reported_keys is not None and get_loop_time() < self._key_report_time:
            return None
        keys, self._key_report_time = self._get_block_keys(), get_loop_time() + KEY_REPORT_SECONDS
        return None if keys == self._reported_keys else keys

    async def _send_heartbeats(self, address: str) -> str | None:
        """Return when address stops answering as the leader, with the address that it suggests."""
        network, self._reported_keys = self._context.network, None
        while True:
            unanswered_count = self._unanswered_counts.get(address, 0)
            heartbeat = Heartbeat(
                self.identity,
                self._get_load(),
                network.sent_byte_count,
                network.received_byte_count,
                unanswered_count,
                self._server_set_id,
                tuple(key for key, count in self._unanswered_counts.items() if count),
                self._speed,
                self._get_unreported_keys(),
            )
            start_time = get_loop_time()
            try:
                reply = await network.call(address, heartbeat, HEARTBEAT_TIMEOUT)
            except ForeignClusterError as error:
                self._refusal = str(error)
                return None
            except OutdatedProgramError as error:
                raise FormatVersionError(str(error)) from error
            except UnavailableError as error:
                if isinstance(error, ProtocolVersionError):
                    if self._version_error is None:
                        logger.warning("heartbeat_refused error=%r", str(error))
                    self._version_error = str(error)
                self._unanswered_counts[address] = unanswered_count + 1
                if unanswered_count == 0:
                    continue
                return None
            self._unanswered_counts[address] = 0
            if isinstance(reply, LeaderRedirect):
                # A coordinator delays the redirect of a worker, which needs no further backoff.
                is_worker = self.identity.role == "worker"
                self._poll_seconds = 0.0 if is_worker else get_loop_time() - start_time
                return reply.address
            await self.binding.adopt_cluster_id(reply.cluster_id)
            self._leader_address, self._has_leader, self._version_error = address, True, None
            self.record_running_jobs(reply.running_jobs)
            self._speed, self._is_needed = reply.speed, reply.is_needed
            self.is_pull_complete = reply.is_pull_complete
            if heartbeat.block_keys is not None and not unanswered_count:
                self._reported_keys = heartbeat.block_keys
            elif reply.server_set is not None or unanswered_count:
                self._reported_keys = None  # The address may have a new leader.
            if reply.server_set is not None:
                self.blobs.server_set, self._server_set_id = reply.server_set, reply.server_set_id
                self.received_servers.set()
            self._confirmation_time = start_time
            self._confirmations.notify_waiters()
            await asyncio.sleep(reply.interval_seconds)
