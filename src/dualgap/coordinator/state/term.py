"""The state that a leader's components share during one epoch."""

import asyncio
from collections.abc import Collection, Iterable, Sequence
from itertools import chain

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import read_block_lists, read_plan_blocks
from dualgap.coordinator.state.node_registry import NodeRegistry
from dualgap.coordinator.state.reads import StateReader
from dualgap.coordinator.state.root_writer import RootWriter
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
from dualgap.protocol.records import Dataset, Job, JobState, Partition
from dualgap.rows.summary import RowSummary
from dualgap.runtime.tasks import TaskCache
from dualgap.scheduling.history import WorkerHistory
from dualgap.scheduling.job_slots import JobSlots
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.training.block_table import BlockTable, create_block_table, join_block_tables
from dualgap.training.job_feedback import JobFeedback
from dualgap.training.manifest import Plan

# The interval at which the leader checks heartbeats and deadlines.
TICK_SECONDS = 0.05
# A server whose registration was lost in a rollback has this long to reach a new leader.
SERVER_DISCOVERY_SECONDS = 30.0


class _TableCache:
    def __init__(self, blobs: BlobClient, table_count: int) -> None:
        self._blobs = blobs
        self._tables = TaskCache[object, BlockTable](table_count)
        # The tables of the last plan's partitions, most of which a moved window has too.
        self._partitions: dict[Partition, BlockTable] = {}
        self._interval_summaries: dict[Digest, Sequence[RowSummary]] = {}

    async def read_interval_summaries(
        self, datasets: Iterable[Dataset]
    ) -> dict[Digest, Sequence[RowSummary]]:
        """Return those of the partitions with several intervals, by block list."""
        partitions, cached = (
            chain(*(item.partitions for item in datasets)),
            self._interval_summaries,
        )
        split = [part for part in partitions if len(part.interval_row_counts) > 1]
        summaries = {item.block_list: cached.get(item.block_list, ()) for item in split}
        missing = [part for part in split if not summaries[part.block_list]]
        block_lists = await read_block_lists(self._blobs, missing)
        for partition, block_list in zip(missing, block_lists, strict=True):
            summaries[partition.block_list] = block_list.interval_summaries
            await asyncio.sleep(0)
        self._interval_summaries = summaries
        return summaries

    async def read_table(self, plan: Plan) -> BlockTable:
        def get_key(plan: Plan) -> object:
            weightings, has_offsets = plan.list_weightings(), plan.problem.has_sampling_offsets
            return plan.partitions, plan.retired_partitions, tuple(weightings), has_offsets

        table = await self._tables.get_result(get_key(plan), lambda: self._create_table(plan))
        if plan.retired_partitions:  # The next warm start needs this one.
            key = get_key(plan.remove_retired_partitions())
            self._tables.put_result(key, table.get_current_table())
        return table

    async def _create_table(self, plan: Plan) -> BlockTable:
        partitions, cached = plan.partitions + plan.retired_partitions, self._partitions
        tables = {item: cached[item] for item in partitions if item in cached}
        missing = tuple(item for item in dict.fromkeys(partitions) if item not in tables)
        scales = (1.0,) * len(missing)
        part = replace(plan.remove_retired_partitions(), partitions=missing, weight_scales=scales)
        for partition, blocks in zip(
            missing, await read_plan_blocks(self._blobs, part), strict=True
        ):
            tables[partition] = create_block_table(blocks)
            await asyncio.sleep(0)
        self._partitions = tables
        return join_block_tables(
            [tables[item] for item in partitions],
            plan.list_weightings(),
            len(plan.partitions),
            plan.problem.has_sampling_offsets,
        )


class BlockTableCache:
    """Small jobs have their own cache, so that they do not displace the tables of a large one."""

    def __init__(self, blobs: BlobClient) -> None:
        self._large, self._small = _TableCache(blobs, 3), _TableCache(blobs, 8)
        self._max_row_count = 0

    async def read_interval_summaries(
        self, datasets: Collection[Dataset]
    ) -> dict[Digest, Sequence[RowSummary]]:
        partitions = chain(*(item.partitions for item in datasets))
        return await self._select_cache(partitions).read_interval_summaries(datasets)

    async def read_table(self, plan: Plan) -> BlockTable:
        return await self._select_cache(plan.partitions).read_table(plan)

    def _select_cache(self, partitions: Iterable[Partition]) -> _TableCache:
        row_count = sum(partition.summary.row_count for partition in partitions)
        self._max_row_count = max(self._max_row_count, row_count)
        return self._large if 2 * row_count >= self._max_row_count else self._small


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
        self.registry = NodeRegistry(context.metadata, self.membership, registered_nodes)
        self.submission_times: dict[str, float] = {}
        self.job_feedback: dict[str, JobFeedback] = {}
        self.job_slots = JobSlots(self.membership)
        self._id_counter = 0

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
