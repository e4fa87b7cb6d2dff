"""Messages by which nodes find the leader and report to it."""

import msgspec

from dualgap.protocol.api import Role
from dualgap.storage.digests import Digest
from dualgap.storage.placement import ServerSet
from dualgap.transport.calls import Request

# The leader's epoch and a counter. Ids are never reused, and a larger id supersedes a smaller one.
AttemptId = tuple[int, int]
MIN_HEARTBEAT_SECONDS = 0.15
# A task's recent speed is that during this fraction of the time for its stage so far.
RECENT_FRACTION = 0.25


class NodeIdentity(msgspec.Struct, frozen=True):
    """Also stored as a registration, in which releases up to 0.3.0 omit protocol_version.

    import_uri_digest is empty unless the import directory is a URI, which may contain a token.
    """

    node_id: str
    role: Role
    address: str
    zone: str
    incarnation: str
    memory_byte_count: int | None = None
    has_import_directory: bool = False
    protocol_version: int = 0
    disk_byte_count: int | None = None
    thread_count: int = 1
    import_uri_digest: str = ""


class GetIdentity(Request[NodeIdentity], frozen=True):
    """Ask which process answers at an address. Any other reply also shows that the link works."""

    has_idle_timeout = True


class ListReachableNodes(Request[list[str]], frozen=True):
    """Ask a worker or a server for the ids of the nodes that answer its calls within timeout."""

    nodes: tuple[NodeIdentity, ...]
    timeout: float


class AnnounceLeader(Request[None], frozen=True):
    """Have a node send its next heartbeat to address at once.

    A deposed leader that is cut off from the metadata store would keep answering them.
    """

    address: str


class TaskProgress(msgspec.Struct, frozen=True, array_like=True):
    """The state of a worker's task on its own blocks.

    seconds has the time so far of each stage that has started: the preparation, the rows and the
    sending. row_seconds is the time for all rows at the recent speed, and remaining_seconds is
    that for the rest of the sending. Each is 0 if it is unknown. pull_seconds is the part of a
    running preparation in which it has waited for a shard. follows_computation means that the
    worker's previous task was cancelled while it was computing, and not waiting for a server.
    """

    attempt_id: AttemptId
    seconds: tuple[float, ...]
    fraction: float = 0.0
    row_seconds: float = 0.0
    remaining_seconds: float = 0.0
    pull_seconds: float = 0.0
    follows_computation: bool = False


class NodeLoad(msgspec.Struct, frozen=True):
    """has_operation means that an import, an evaluation or an audit uses a worker's cores."""

    free_byte_count: int = 0
    is_writable: bool = True
    is_stopping: bool = False
    has_operation: bool = False
    progress: tuple[TaskProgress, ...] = ()


class RunningJobs(msgspec.Struct, frozen=True, array_like=True):
    """The plans of the jobs that were running when last_id was the leader's newest id.

    Nodes keep state and fencing by plan, which names its job. This only tells them what to evict.
    """

    last_id: AttemptId = (0, 0)
    plans: tuple[Digest, ...] = ()

    def has_stopped(self, plan: Digest, last_request_id: AttemptId) -> bool:
        return last_request_id <= self.last_id and plan not in self.plans


class HeartbeatReply(msgspec.Struct, frozen=True, tag=True):
    """server_set is None if the node already has server_set_id.

    speed is the leader's estimate of a worker's throughput. The worker keeps it for later leaders.
    is_needed means that a job still has blocks on the node, which therefore should not stop yet.
    is_pull_complete, which only coordinators get, is that of Membership.
    """

    interval_seconds: float
    running_jobs: RunningJobs
    server_set_id: tuple[int, int]
    server_set: ServerSet | None
    cluster_id: str
    speed: float | None = None
    is_needed: bool = False
    is_pull_complete: bool = False


class LeaderRedirect(msgspec.Struct, frozen=True, tag=True):
    address: str | None


class Heartbeat(Request[HeartbeatReply | LeaderRedirect], frozen=True):
    """unanswered_count, the consecutive heartbeats without a reply, reveals a one-way partition.

    unreachable_addresses are the coordinators that did not answer their last heartbeat. speed is
    that of the last HeartbeatReply. block_keys has the keys of a worker's blocks on disk or in
    memory as uint64, or is None if the leader has them.
    """

    identity: NodeIdentity
    load: NodeLoad
    sent_byte_count: int = 0
    received_byte_count: int = 0
    unanswered_count: int = 0
    server_set_id: tuple[int, int] | None = None
    unreachable_addresses: tuple[str, ...] = ()
    speed: float | None = None
    block_keys: bytes | None = None
