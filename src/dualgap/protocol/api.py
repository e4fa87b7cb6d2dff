"""Requests that clients send to any coordinator. Repeating a request never repeats its effect."""

from typing import Literal

import msgspec

from dualgap.lake.snapshots import Snapshot
from dualgap.protocol.records import (
    BlockReference,
    ColumnHistory,
    Dataset,
    Job,
    JobOptions,
    ModelRecord,
    Partition,
    RoundRecord,
    Version,
)
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.digests import Digest
from dualgap.storage.placement import ServerSet
from dualgap.transport.calls import Reply, Request

Role = Literal["coordinator", "server", "worker"]
# An import changes the "import" name of its dataset too, so that later ones can detect it.
ObjectName = tuple[Literal["dataset", "import", "model", "job", "node", "backup"], str]
IMPORT_LEASE_SECONDS = 60.0
MAX_WAIT_SECONDS = 5.0
TEMPORARY_DATASET_PREFIX = "train-input"


class Change(Request[Reply], frozen=True, kw_only=True):
    """A request whose delayed copy must have no effect. All copies have the same request_id.

    min_response_index is the reply to a CountResponses that preceded the first copy, and the reads
    that the request is based on. The leader raises StaleRequestError if one of the request's names
    has changed since then, so a request that its sender has abandoned cannot undo a later one.
    The sender then plans a new request, which has the same command_id.
    """

    request_id: str = ""
    min_response_index: int = 0
    command_id: str = ""

    def list_changed_names(self) -> list[ObjectName]:
        raise NotImplementedError

    def list_read_names(self) -> list[ObjectName]:
        return []

    def list_accessed_names(self) -> list[ObjectName]:
        """Return the names whose change makes the request stale."""
        names = *self.list_changed_names(), *self.list_read_names()
        return [name for name in names if name[0] != "import"]


class CountResponses(Request[int], frozen=True):
    """Return the number of responses to changes that were ever committed.

    With name, return a number that increases at least with each change of that name.
    """

    name: ObjectName | None = None


class NodeStatus(msgspec.Struct, frozen=True):
    """block_count is the number of the running jobs' blocks that a worker owns and has loaded.

    A suspended node has failed recently and is given no work until its backoff ends.
    Workers with the same nonempty import_uri_digest import from the same URI.
    """

    node_id: str
    role: Role
    address: str
    zone: str
    is_live: bool
    is_suspended: bool
    is_draining: bool
    free_byte_count: int
    sent_byte_count: int
    received_byte_count: int
    block_count: int
    is_slow: bool = False
    is_writable: bool = True
    import_uri_digest: str = ""


class MetadataNodeStatus(msgspec.Struct, frozen=True):
    """One of the leader's etcd endpoints. It is live if it answered its last probe."""

    address: str
    is_live: bool


class JobProgress(msgspec.Struct, frozen=True):
    """The leader's view of an active job.

    idle_seconds is the time since its last commit or wait, or else since the leader's election.
    has_recent_round means that it has committed a round since it last loaded its rows.
    unloaded_block_count and last_error describe a running job that is not committing rounds.
    """

    worker_count: int = 0
    idle_seconds: float = 0.0
    has_recent_round: bool = False
    unloaded_block_count: int = 0
    last_error: str | None = None


class ClusterStatus(msgspec.Struct, frozen=True):
    """The blob figures come from the last storage scan.

    They are None from any change of the servers (restart, loss, drain) until the next scan.
    An under_replicated_blob_count of 0 was also confirmed during the request: the scanned server
    processes and all witnesses answered. stored_byte_count is also None while replicas may be on a
    server that does not answer.

    job_elapsed_seconds has the time since the submission of each active job, by job id.
    """

    leader: str
    nodes: tuple[NodeStatus, ...]
    server_set: ServerSet
    under_replicated_blob_count: int | None
    missing_blob_count: int | None
    stored_byte_count: int | None
    active_jobs: tuple[Job, ...]
    metadata_nodes: tuple[MetadataNodeStatus, ...] = ()
    job_elapsed_seconds: dict[str, float] = {}
    job_progress: dict[str, JobProgress] = {}


class GetStatus(Request[ClusterStatus], frozen=True):
    pass


class GetClusterTag(Request[str], frozen=True):
    """Return the tag with which a client restricts its later requests to this cluster."""


class DrainNode(Change[None], frozen=True):
    """Move blocks, shards and replicas off a node, or with is_draining=False use it again."""

    node_id: str
    is_draining: bool = True

    def list_changed_names(self) -> list[ObjectName]:
        return [("node", self.node_id)]


class DeclareServerLost(Request[None], frozen=True):
    """Let the witnesses continue without one of them. Needs no leader."""

    node_id: str


class ImportLease(msgspec.Struct, frozen=True):
    write_sequence: int = msgspec.field(name="stamp")
    server_set: ServerSet
    leader_address: str


class OpenImport(Request[ImportLease], frozen=True):
    """Protect blobs written with the returned write sequence for IMPORT_LEASE_SECONDS.

    Repeat the request with that write sequence every few seconds to renew it, also with a new
    leader. If the reply has another write sequence, the lease had expired and uncommitted blobs
    must be written again.
    """

    lease_id: str
    write_sequence: int | None = msgspec.field(default=None, name="stamp")


class AnnounceBlocks(Request[None], frozen=True):
    """Let workers load consecutive blocks that an import has stored, before they are committed.

    The other fields describe their partition.
    """

    identity: str
    negative_sampling_rate: float
    estimated_block_count: int
    first_index: int
    blocks: tuple[BlockReference, ...]


class CloseImport(Request[None], frozen=True):
    lease_id: str


class AddPartitions(Change[None], frozen=True):
    """Add partitions, or update those with their identities.

    New blobs were put with write_sequence.

    With identities, the dataset then has only those partitions, in that order, and snapshot.
    With expiry, it then has that min_interval, window_seconds, expired_files and future_interval.
    """

    dataset: str
    specification: FeatureSpecification
    partitions: tuple[Partition, ...]
    write_sequence: int = msgspec.field(name="stamp")
    identities: tuple[str, ...] | None = None
    expiry: tuple[int | None, int | None, dict[int, int]] | None = None
    snapshot: Snapshot | None = None
    column_history: ColumnHistory | None = None
    future_interval: int | None = None

    def list_changed_names(self) -> list[ObjectName]:
        return [("dataset", self.dataset), ("import", self.dataset)]


class ListDatasets(Request[dict[str, Dataset]], frozen=True):
    """List those whose names start with prefix. Only one with a lost record has no partitions."""

    has_idle_timeout = True

    prefix: str = ""


class GetDataset(Request[Dataset], frozen=True):
    has_idle_timeout = True

    dataset: str


class GetDatasetDigest(Request[tuple[int, Digest | None]], frozen=True):
    """Return the reply to CountResponses and the digest of the dataset's record, from one root."""

    dataset: str


class HashOldPartitions(Request[bool], frozen=True):
    """Give the datasets' partitions of earlier releases their row identities.

    The reply is false if that has not ended within MAX_WAIT_SECONDS. It continues nevertheless.
    """

    datasets: tuple[str, ...]


class ListCachedBlocks(Request[dict[str, bytes]], frozen=True):
    """Return the uint64 keys that each worker has last reported for its blocks, by node id."""


class DeleteDataset(Change[None], frozen=True):
    """Remove the partitions with the given identities, or with None the whole dataset.

    used_selectors is added to the dataset's. A dataset that was recently deleted is no error.
    """

    dataset: str
    identities: tuple[str, ...] | None = None
    used_selectors: dict[str, tuple[str, ...]] = msgspec.field(default_factory=dict)

    def list_changed_names(self) -> list[ObjectName]:
        return [("dataset", self.dataset)]


class SubmitJob(Change[Job], frozen=True):
    """Queue a job, or return the job that has the same id and options.

    With attach, an active job with the same options and rows is returned whatever its id is.
    """

    options: JobOptions
    attach: bool = False

    def list_changed_names(self) -> list[ObjectName]:
        return [("model", self.options.model), ("job", self.options.job_id)]

    def list_read_names(self) -> list[ObjectName]:
        names = (*self.options.datasets, self.options.validation_dataset)
        return [("dataset", name) for name in names if name is not None]


class JobStatus(msgspec.Struct, frozen=True):
    """unloaded_block_count and last_error describe a running job that is not committing rounds.

    current_wait_seconds is the wait for other jobs that job.queued_seconds does not include yet.
    """

    job: Job
    rounds: tuple[RoundRecord, ...]
    unloaded_block_count: int = 0
    last_error: str | None = None
    current_wait_seconds: float = 0.0


class GetJob(Request[JobStatus], frozen=True):
    """Return the rounds after after_round; wait up to wait_seconds for one or for the job's end."""

    job_id: str
    after_round: int = 0
    wait_seconds: float = 0.0


class ListJobs(Request[tuple[Job, ...]], frozen=True):
    pass


class CancelJob(Change[Job], frozen=True):
    job_id: str

    def list_changed_names(self) -> list[ObjectName]:
        return [("job", self.job_id)]


class GetVersion(Request[Version], frozen=True):
    """A linearizable read. selector is "latest", "certified" or a version number."""

    model: str
    selector: str


class ListVersions(Request[tuple[Version, ...]], frozen=True):
    """Return the retained versions of one model, or with None of all models.

    Raises LostRecordError if the weights of unreadable_version, a version of model, are lost.
    """

    model: str | None = None
    unreadable_version: int | None = None


class ListModels(Request[dict[str, ModelRecord]], frozen=True):
    """List those that have a version."""


class ListRowHolders(Request[tuple[Version, ...]], frozen=True):
    """Return the versions that retain the rows of a partition with one of source_keys.

    A version whose partitions cannot be read is included.
    """

    source_keys: frozenset[int]


class PromoteVersion(Change[Version], frozen=True):
    model: str
    source_model: str
    selector: str
    if_newer: bool = False

    def list_changed_names(self) -> list[ObjectName]:
        return [("model", self.model)]

    def list_read_names(self) -> list[ObjectName]:
        return [("model", self.source_model)]


class AddVersion(Change[Version], frozen=True):
    """Publish version under its model's next number. Its weights were put with write_sequence."""

    version: Version
    write_sequence: int = msgspec.field(name="stamp")

    def list_changed_names(self) -> list[ObjectName]:
        return [("model", self.version.model)]


class PinVersion(Change[Version], frozen=True):
    """Exempt a certified version from retention, or with is_pinned=False subject it again."""

    model: str
    selector: str
    is_pinned: bool = True

    def list_changed_names(self) -> list[ObjectName]:
        return [("model", self.model)]


class ConfigureModel(Change[None], frozen=True):
    """Set these fields of a ModelRecord. None leaves a field unchanged."""

    model: str
    is_protected: bool | None = None
    retained_count: int | None = None

    def list_changed_names(self) -> list[ObjectName]:
        return [("model", self.model)]


class DeleteModel(Change[None], frozen=True):
    """Release all versions of a model. Its version counter is kept unless is_temporary."""

    model: str
    is_temporary: bool = False

    def list_changed_names(self) -> list[ObjectName]:
        return [("model", self.model)]
