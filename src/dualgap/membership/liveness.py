"""The leader's view of which nodes are live. It affects progress only, never safety."""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from dualgap.membership.heartbeats import MIN_HEARTBEAT_SECONDS, Heartbeat, NodeIdentity, NodeLoad
from dualgap.protocol.api import Role
from dualgap.storage.placement import ServerInfo, ServerSet

MAX_HEARTBEATS_PER_SECOND = 500
MAX_HEARTBEAT_SECONDS = 1.0
# A node is absent after this many intervals, plus a multiple of all heartbeats' mean delay.
ABSENCE_HEARTBEATS = 3
ABSENCE_DELAY_FACTOR = 15
NORMAL_DELAY_SECONDS = 0.02
DELAY_HALF_LIFE_SECONDS = 10.0
IDLE_ABSENCE_SECONDS = 2.0
MAX_BACKOFF_EXPONENT = 4
# The remaining pulls, such as those of slow workers, leave the servers' links nearly idle.
MIN_PULLED_FRACTION = 0.9


@dataclass
class Member:
    identity: NodeIdentity
    last_heartbeat_time: float
    load: NodeLoad = field(default_factory=NodeLoad)
    sent_byte_count: int | None = None
    received_byte_count: int = 0
    suspended_until: float = -math.inf
    failure_count: int = 0
    has_exited: bool = False  # Whether it has refused a connection since its last heartbeat.
    last_answered_time: float = 0.0  # Of the last heartbeat that followed a received reply.
    block_keys: bytes = b""
    has_sent_keys: bool = False  # A heartbeat omits them if the last leader had this address.


class Membership:
    """time is a clock that its owner stops while the leader itself is paused or overloaded.

    A node is absent after absence_seconds without a heartbeat, or later if all nodes are slow.
    """

    def __init__(self) -> None:
        self.members: dict[str, Member] = {}
        self.time = 0.0
        self.absence_seconds = IDLE_ABSENCE_SECONDS
        self.drained_nodes: Collection[str] = ()
        # For one end of each broken link to a server, the time for which its probes have failed.
        self.cut_off_seconds: dict[str, float] = {}
        # Those of them that get no new work from any job.
        self.cut_off_ids: Collection[str] = set()
        self.sent_byte_count = 0
        self._mean_delay = self._peak_delay = self._delay_time = 0.0
        self.min_absence_seconds = 0.0
        self._min_heartbeat_time = -math.inf

    def add_registered_node(self, identity: NodeIdentity) -> None:
        """Assume that a node is live until it has had time to send its first heartbeat."""
        self.members.setdefault(identity.node_id, Member(identity, self.time))

    def record_heartbeat(self, heartbeat: Heartbeat) -> None:
        if heartbeat.unanswered_count > 1:
            return  # The node does not receive what the leader sends.
        identity = heartbeat.identity
        self.add_registered_node(identity)
        member = self.members[identity.node_id]
        if member.identity != identity:
            member.identity, member.sent_byte_count = identity, 0
        if heartbeat.block_keys is not None:
            member.block_keys, member.has_sent_keys = heartbeat.block_keys, True
        self._record_interval(self.time - member.last_heartbeat_time)
        member.last_heartbeat_time, member.load = self.time, heartbeat.load
        member.received_byte_count = heartbeat.received_byte_count
        if not heartbeat.unanswered_count:
            member.last_answered_time, member.has_exited = self.time, False
        self.record_sent_bytes(identity.node_id, heartbeat.sent_byte_count)

    def record_sent_bytes(self, node_id: str, sent_byte_count: int) -> None:
        member = self.members[node_id]
        previous = sent_byte_count if member.sent_byte_count is None else member.sent_byte_count
        member.sent_byte_count = max(previous, sent_byte_count)
        self.sent_byte_count += member.sent_byte_count - previous

    def get_heartbeat_seconds(self) -> float:
        seconds = len(self.members) / MAX_HEARTBEATS_PER_SECOND
        return min(MAX_HEARTBEAT_SECONDS, max(MIN_HEARTBEAT_SECONDS, seconds))

    def suspend_node(self, node_id: str, base_seconds: float) -> None:
        """Give a node no work for base_seconds, doubled for each of its recent failures."""
        member = self.members[node_id]
        if self.time < member.suspended_until:
            return
        if self.time > member.suspended_until + base_seconds * 2**MAX_BACKOFF_EXPONENT:
            member.failure_count = 0
        member.suspended_until = self.time + base_seconds * 2**member.failure_count
        member.failure_count = min(MAX_BACKOFF_EXPONENT, member.failure_count + 1)

    def end_suspensions(self, members: Iterable[Member]) -> None:
        for member in members:
            member.suspended_until = -math.inf

    def is_live(self, member: Member) -> bool:
        """An absent node becomes live through a heartbeat, and never through a longer timeout."""
        timeout = max(self.absence_seconds, self.min_absence_seconds)
        self._min_heartbeat_time = max(self._min_heartbeat_time, self.time - timeout)
        return member.last_heartbeat_time >= self._min_heartbeat_time and not member.has_exited

    def is_cut_off(self, node_id: str, min_seconds: float) -> bool:
        return self.cut_off_seconds.get(node_id, -math.inf) >= min_seconds

    def is_suspended(self, member: Member) -> bool:
        return self.time < member.suspended_until or member.identity.node_id in self.cut_off_ids

    def list_members(self, role: Role) -> list[Member]:
        return [member for member in self.members.values() if member.identity.role == role]

    def is_pull_complete(self) -> bool:
        """Tell whether tasks are running, of which nearly all have their model."""
        workers = filter(self.is_live, self.list_members("worker"))
        has_model = [len(item.seconds) > 1 for member in workers for item in member.load.progress]
        return sum(has_model) > MIN_PULLED_FRACTION * len(has_model)

    def list_recent_members(self, role: Role, seconds: float) -> list[Member]:
        """Return the undrained members that have sent a heartbeat within the last seconds."""
        return [
            member
            for member in self.list_members(role)
            if member.last_heartbeat_time > self.time - seconds
            and member.identity.node_id not in self.drained_nodes
        ]

    def list_live_nodes(self, role: Role) -> dict[str, NodeIdentity]:
        """Return the live nodes that are not drained."""
        return {
            member.identity.node_id: member.identity
            for member in self.list_members(role)
            if self.is_live(member) and member.identity.node_id not in self.drained_nodes
        }

    def list_available_nodes(self, role: Role) -> dict[str, NodeIdentity]:
        """Return the nodes that may be given work.

        If most are suspended, the fault was not theirs, and their suspensions end. The next node
        that fails is then suspended alone.
        """
        live = [self.members[key] for key in self.list_live_nodes(role)]
        live = [
            member
            for member in live
            if not (member.identity.node_id in self.cut_off_ids or member.load.is_stopping)
        ]
        suspended = list(filter(self.is_suspended, live))
        if 2 * len(suspended) > len(live):
            self.end_suspensions(suspended)
        return {
            item.identity.node_id: item.identity for item in live if not self.is_suspended(item)
        }

    def has_recent_heartbeat(self, node_id: str) -> bool:
        member = self.members.get(node_id)
        return (
            member is not None and member.sent_byte_count is not None and self._is_reachable(member)
        )

    def is_majority_unreachable(self, role: Role) -> bool:
        members = [
            member
            for member in self.list_members(role)
            if member.sent_byte_count is not None
            and member.identity.node_id not in self.drained_nodes
        ]
        return 2 * sum(map(self._is_reachable, members)) < len(members)

    def get_server_set(self, replica_count: int) -> ServerSet:
        servers = (
            ServerInfo(
                member.identity.node_id,
                member.identity.address,
                member.identity.zone,
                is_live=self._is_reachable(member),
                is_writable=member.load.is_writable,
                is_draining=member.identity.node_id in self.drained_nodes,
            )
            for member in self.list_members("server")
        )
        return ServerSet(tuple(sorted(servers, key=lambda server: server.node_id)), replica_count)

    def _is_reachable(self, member: Member) -> bool:
        """Like is_live, but a short stall does not start a repair or a change of leader."""
        is_recent = self.time - member.last_heartbeat_time <= IDLE_ABSENCE_SECONDS
        return is_recent or self.is_live(member)

    def _record_interval(self, seconds: float) -> None:
        """A node that has been away for long adds no more to the mean than one late heartbeat."""
        interval = self.get_heartbeat_seconds()
        delay = min(seconds - interval - NORMAL_DELAY_SECONDS, interval)
        self._mean_delay += (delay - self._mean_delay) / (2 * len(self.members))
        decay = 0.5 ** ((self.time - self._delay_time) / DELAY_HALF_LIFE_SECONDS)
        self._peak_delay = max(self._mean_delay, decay * self._peak_delay)
        self._delay_time, extension = self.time, ABSENCE_DELAY_FACTOR * self._peak_delay
        self.min_absence_seconds = ABSENCE_HEARTBEATS * interval + extension
