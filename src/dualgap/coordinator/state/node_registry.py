"""Remembers registered nodes that a leader has not heard from, and forgets long absent ones."""

import logging
from collections.abc import Awaitable, Callable, Iterable

import msgspec
from msgspec.structs import replace

from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.stored_record import read_root_record
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.membership.liveness import Member, Membership
from dualgap.node.leader_link import get_registration_key
from dualgap.protocol.api import Role

logger = logging.getLogger(__name__)

DRAINED_EXPIRY_SECONDS = 600.0
ABSENT_EXPIRY_SECONDS = 24 * 3600.0
# An absent node may be restarting for this long, during which it still counts as a healthy one.
RESTART_SECONDS = 30.0
# A job waits this long for the memory of absent nodes, and admission counts them for as long.
RETURN_SECONDS = 600.0


class NodeRegistry:
    """Expiry is safe for a node that still runs: it sends heartbeats and registers again."""

    def __init__(
        self, metadata: MetadataStore, membership: Membership, registered_nodes: list[NodeIdentity]
    ) -> None:
        self.removed_server_count = 0
        self._metadata = metadata
        self._membership = membership
        self._registered = {node.node_id: Member(node, 0.0) for node in registered_nodes}
        for node in registered_nodes:
            if node.role == "server":
                membership.add_registered_node(node)

    def list_known_nodes(self) -> dict[str, Member]:
        return self._registered | self._membership.members

    def add_absent_nodes(
        self, role: Role, node_ids: Iterable[str], has_import_directory: bool = False
    ) -> None:
        """List nodes that the root names, without an address if the metadata has none."""
        for node_id in node_ids:
            node = NodeIdentity(
                node_id, role, "", "", "", has_import_directory=has_import_directory
            )
            self._registered.setdefault(node_id, Member(node, 0.0))

    def list_persistent_ids(self, role: Role) -> tuple[str, ...]:
        """Return the node ids that the root must hold, as the store can lose registrations."""
        nodes = self.list_known_nodes()
        return tuple(sorted(key for key, node in nodes.items() if node.identity.role == role))

    def list_undrained_nodes(self, role: Role) -> list[NodeIdentity]:
        """Include the absent ones, which may return."""
        return [
            member.identity
            for node_id, member in self.list_known_nodes().items()
            if member.identity.role == role and node_id not in self._membership.drained_nodes
        ]

    def list_expected_nodes(self, role: Role) -> list[NodeIdentity]:
        """Return the undrained nodes that have been absent for at most RETURN_SECONDS."""
        members, min_time = self.list_known_nodes(), self._membership.time - RETURN_SECONDS
        nodes = self.list_undrained_nodes(role)
        return [node for node in nodes if members[node.node_id].last_heartbeat_time >= min_time]

    def select_unexpired_drains(self, drained_ids: Iterable[str]) -> tuple[str, ...]:
        """A drain expires with its node, because a later node at that address has its default id.

        An unknown node counts as absent since the start of the term.
        """
        is_new_term = self._membership.time <= DRAINED_EXPIRY_SECONDS
        known_ids = self.list_known_nodes()
        return tuple(key for key in drained_ids if is_new_term or key in known_ids)

    def get_memory_timeout(self, role: Role, present_count: int) -> float:
        """Return how long a job waits while present_count nodes lack the memory for it."""
        has_absent_node = len(self.list_undrained_nodes(role)) > present_count
        return RETURN_SECONDS if has_absent_node else RESTART_SECONDS

    async def expire_nodes(
        self, are_blobs_reachable: bool, has_imported_rows: Callable[[str], Awaitable[bool]]
    ) -> None:
        """An absent server is kept unless are_blobs_reachable, as it may have the only copy.

        So is an undrained worker that has_imported_rows, as an import would omit its files.
        """
        await self._register_workers()
        membership = self._membership
        for node_id, member in self.list_known_nodes().items():
            role, is_drained = member.identity.role, node_id in membership.drained_nodes
            may_have_files = role == "worker" and not is_drained
            if not self._is_expired(node_id) or (
                may_have_files and await has_imported_rows(node_id)
            ):
                continue
            # A heartbeat may have arrived while the datasets were read.
            if self._is_expired(node_id) and (role != "server" or are_blobs_reachable):
                await self._remove_node(member)

    async def expire_lost_servers(self) -> None:
        """Without replicas, remove the absent servers that were declared lost, if another is live.

        A blob counts as lost only once every registered server has reported that it lacks it.
        """
        membership = self._membership
        for node_id in (await read_root_record(self._metadata)).lost_node_ids:
            member = self.list_known_nodes().get(node_id)
            has_live_server = any(map(membership.is_live, membership.list_members("server")))
            if member is None or member.identity.role != "server":
                continue
            if has_live_server and not membership.is_live(member):
                await self._remove_node(member)

    async def _remove_node(self, member: Member) -> None:
        node_id, role = member.identity.node_id, member.identity.role
        self._membership.members.pop(node_id, None)
        self.removed_server_count += role == "server"
        self._registered[node_id] = member  # Remains until the deletion has succeeded.
        await self._metadata.delete_value(get_registration_key(role, node_id))
        del self._registered[node_id]
        logger.info("node_expired node=%s", node_id)

    def _is_expired(self, node_id: str) -> bool:
        membership = self._membership
        member = membership.members.get(node_id) or self._registered[node_id]
        is_drained = node_id in membership.drained_nodes
        expiry_seconds = DRAINED_EXPIRY_SECONDS if is_drained else ABSENT_EXPIRY_SECONDS
        return membership.time - member.last_heartbeat_time > expiry_seconds

    async def _register_workers(self) -> None:
        """Let later leaders list the absent ones. Workers would all call the store at once."""
        for member in self._membership.list_members("worker"):
            node, known = member.identity, self._registered.get(member.identity.node_id)
            if known is None or replace(known.identity, incarnation=node.incarnation) != node:
                key = get_registration_key(node.role, node.node_id)
                await self._metadata.put_value(key, msgspec.msgpack.encode(node))
                self._registered[node.node_id] = Member(node, 0.0)
