"""The state that a leader's components share during one epoch."""

from collections import deque

import msgspec

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT, find_manifest
from dualgap.coordinator.state.node_registry import NodeRegistry
from dualgap.coordinator.state.reads import StateReader
from dualgap.coordinator.state.root_writer import RootWriter
from dualgap.coordinator.state.table_cache import BlockTableCache
from dualgap.errors import (
    CallTimeoutError,
    DualgapError,
    InternalError,
    LostRecordError,
    MissingBlobError,
    UnavailableError,
)
from dualgap.membership.heartbeats import (
    MIN_HEARTBEAT_SECONDS,
    GetIdentity,
    NodeIdentity,
    RunningJobs,
)
from dualgap.membership.liveness import Member, Membership
from dualgap.node.context import NodeContext
from dualgap.protocol import transitions
from dualgap.protocol.records import Dataset, Job, JobState
from dualgap.runtime.tasks import TaskCache
from dualgap.scheduling.history import WorkerHistory
from dualgap.scheduling.job_slots import JobSlots
from dualgap.scheduling.slow_servers import SlowServers
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.training.job_feedback import JobFeedback
from dualgap.training.manifest import Manifest, Plan
from dualgap.training.memory import MAX_RETAINED_JOB_COUNT

# The interval at which the leader checks heartbeats and deadlines.
TICK_SECONDS = 0.05
# A server whose registration was lost in a rollback has this long to reach a new leader.
SERVER_DISCOVERY_SECONDS = 30.0
CACHED_PLAN_COUNT = 8


class Term:
    def __init__(
        self,
        context: NodeContext,
        blobs: BlobClient,
        reader: StateReader,
        writer: RootWriter,
        registered_nodes: list[NodeIdentity],
        block_tables: BlockTableCache,
    ) -> None:
        self.context = context
        self.blobs = blobs
        self.reader = reader
        self.writer = writer
        self.read_block_table = block_tables.read_table
        self.read_interval_summaries = block_tables.read_interval_summaries
        self.membership = Membership()
        self.worker_history = WorkerHistory()
        # By model, the server id of each shard of its last job.
        self.shard_placements: dict[str, list[str]] = {}
        # By model, the servers that have delayed its pulls.
        self.slow_servers: dict[str, SlowServers] = {}
        # By worker, when its last part of a selection failed or was late.
        self.scan_failure_times: dict[str, float] = {}
        self.registry = NodeRegistry(context.metadata, self.membership, registered_nodes)
        self.submission_times: dict[str, float] = {}
        self.job_feedback: dict[str, JobFeedback] = {}
        self.job_slots = JobSlots(self.membership)
        # The last that were deleted in this term, and have had no job since.
        self.deleted_models = deque[str](maxlen=MAX_RETAINED_JOB_COUNT)
        self._id_counter = 0
        self._plans = TaskCache[Digest, Plan](CACHED_PLAN_COUNT)

    async def put_record(self, record: msgspec.Struct, write_sequence: int) -> Digest:
        """Store record. A dataset or a plan has megabytes, so this leader will not read it back."""
        digest = await self.blobs.put_record(record, write_sequence, RECORD_TIMEOUT)
        if isinstance(record, Dataset):
            self.reader.cache_dataset(digest, record)
        if isinstance(record, Plan):
            self._plans.put_result(digest, record)
        if isinstance(record, Dataset | Plan):
            self.writer.references.cache_references(digest, record)
        return digest

    async def find_manifest(self, digest: Digest) -> tuple[Manifest, Plan] | None:
        """Like committed_state.find_manifest, but a cached plan may be lost on the servers."""
        return await find_manifest(self.blobs, digest, self._plans)

    def create_id(self) -> tuple[int, int]:
        """Return an id that is larger than every id of this and of earlier leaders."""
        self._id_counter += 1
        return self.writer.root.epoch, self._id_counter

    def list_running_jobs(self) -> RunningJobs:
        last_id = self.writer.root.epoch, self._id_counter
        return RunningJobs(last_id, self.job_slots.list_plans())

    def open_feedback(self, job_id: str, initial: JobFeedback) -> JobFeedback:
        """Return the feedback that the job had in this term with the same plan, or else initial."""
        active_ids = {job.options.job_id for job in self.writer.root.jobs if job.is_active}
        kept = {key: item for key, item in self.job_feedback.items() if key in active_ids}
        if job_id not in kept or kept[job_id].plan != initial.plan:
            kept[job_id] = initial
        self.job_feedback = kept
        kept[job_id].resume_job()
        return kept[job_id]

    async def confirm_leadership(self) -> None:
        """Raise UnavailableError if another leader's term began before this call."""
        await self.writer.confirm_root(await self.reader.read_root())

    async def probe_exit(self, member: Member, timeout: float) -> bool:
        """Set has_exited. Unlike a timeout, a refused connection needs no allowance for a stall."""
        heartbeat_time = member.last_heartbeat_time
        try:
            await self.context.network.call(member.identity.address, GetIdentity(), timeout)
        except DualgapError as error:
            is_current = member.last_heartbeat_time == heartbeat_time
            member.has_exited |= is_current and not isinstance(error, CallTimeoutError)
        return member.has_exited

    def list_cached_keys(self) -> dict[str, bytes]:
        """Return the keys of each available worker's blocks."""
        node_ids = self.membership.list_available_nodes("worker")
        return {node_id: self.membership.members[node_id].block_keys for node_id in node_ids}

    def get_tick_seconds(self) -> float:
        """Return the interval of checks that visit every worker. It grows like the deadline."""
        return TICK_SECONDS * (self.membership.get_heartbeat_seconds() / MIN_HEARTBEAT_SECONDS)

    def is_error_transient(self, error: DualgapError) -> bool:
        """A missing blob may be on a server that a new leader does not know yet."""
        if isinstance(error, MissingBlobError):
            return self.membership.time < SERVER_DISCOVERY_SECONDS
        return isinstance(error, UnavailableError) and not isinstance(
            error, InternalError | LostRecordError
        )

    def get_elapsed_seconds(self, job: Job) -> float:
        """Return the time since submission, which is never less than the committed one.

        Only the time before this term's first call for job is measured by the wall clock.
        """
        now = self.context.get_monotonic_time()
        seconds = max(job.elapsed_seconds, self.context.get_wall_time() - job.submitted_at)
        return now - self.submission_times.setdefault(job.options.job_id, now - seconds)

    async def finish_job(self, job: Job, state: JobState, reason: str) -> None:
        job_id, seconds = job.options.job_id, self.get_elapsed_seconds(job)
        await self.writer.commit_change(
            lambda root: transitions.finish_job(root, job_id, state, reason, seconds),
            is_batchable=True,
        )
