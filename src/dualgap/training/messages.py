"""The messages of a round, in the order in which they are sent."""

from collections.abc import Sequence
from typing import Literal, Self

import msgspec
import numpy as np

from dualgap.errors import DiskFullError, InternalError, UnavailableError
from dualgap.membership.heartbeats import AttemptId
from dualgap.model.shard_layout import ShardLayout
from dualgap.solver.exchange.feature_sets import Announcement
from dualgap.solver.exchange.selections import ModelQuery, ModelSelection
from dualgap.solver.parameters import (
    ColumnSummary,
    PendingSlopes,
    ProximalParameters,
    ShardStep,
    ShardSums,
    SlopeTerms,
    StepParameters,
    WorkerReport,
)
from dualgap.solver.problem import Problem
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import Digest
from dualgap.training.manifest import Block, DualGroup, ShardParts
from dualgap.transport.calls import Request

Phase = Literal["statistics", "pass", "evaluation"]


class LoadReport(msgspec.Struct, frozen=True):
    """The stored size of the blocks that a load did not find in memory, and its duration."""

    byte_count: int
    seconds: float


class PreloadBlocks(Request[LoadReport], frozen=True):
    """Leader to worker: fetch rows of a running import, if they fit, for a later job.

    The blocks belong to no job yet, so only their keys identify them.
    """

    blocks: tuple[Block, ...]


class CacheBlocks(Request[None], frozen=True):
    """Leader to worker: fetch spare copies to the disk, if they fit beside the blocks in use."""

    blocks: tuple[Block, ...]


class MoveBlocks(Request[None], frozen=True):
    """Leader to worker: give a finished job's state the blocks that its successor will assign.

    groups has the duals of added_blocks.
    """

    plan: Digest
    added_blocks: tuple[Block, ...]
    groups: tuple[DualGroup, ...]
    block_ids: tuple[int, ...]


class LoadBlocks(Request[LoadReport], frozen=True):
    """Leader to worker: load rows and committed duals in the background, for later attempts.

    If it lacks the memory, it releases all except owned_block_ids, or raises MemoryFullError.
    It may evict the state of any other job than those of running_plans. With
    prepares_pass, it also does the part of its first pass that depends only on the rows.
    The job supersedes the states of the earlier jobs of its model, and of deleted_models.
    """

    attempt_id: AttemptId
    plan: Digest
    problem: Problem
    blocks: tuple[Block, ...]
    groups: tuple[DualGroup, ...]
    owned_block_ids: tuple[int, ...] = ()
    running_plans: tuple[Digest, ...] = ()
    prepares_pass: bool = False
    model: str = ""
    deleted_models: tuple[str, ...] = ()


class ShardReference(msgspec.Struct, frozen=True, array_like=True):
    """A state of one shard. If is_initial, it is derived from the warm start's parts, if any."""

    plan: Digest
    shard_index: int
    parts: ShardParts
    is_initial: bool = False

    @classmethod
    def create(cls, plan: Digest, index: int, parts: ShardParts, round_number: int) -> Self:
        return cls(plan, index, parts, round_number == 0 or not parts)


class ShardName(msgspec.Struct, frozen=True, array_like=True):
    """How a worker names a ShardReference: by the fields of its RunAttempt.

    The server has it from the ApplyStep or OpenShards with parent_id, or reads the manifest base.
    """

    plan: Digest
    shard_index: int
    base: Digest
    parent_id: AttemptId


class ShardServers(msgspec.Struct, frozen=True, array_like=True):
    """indices has a uint16 for each shard, which selects the address of its server."""

    addresses: tuple[str, ...]
    indices: bytes

    @classmethod
    def create(cls, addresses: Sequence[str]) -> Self:
        indices = {address: index for index, address in enumerate(dict.fromkeys(addresses))}
        return cls(tuple(indices), np.array([indices[item] for item in addresses], "<u2").tobytes())

    @property
    def shard_count(self) -> int:
        return len(self.indices) // 2

    def list_addresses(self) -> list[str]:
        return [self.addresses[index] for index in np.frombuffer(self.indices, "<u2").tolist()]


class WorkerResult(msgspec.Struct, frozen=True, tag=True):
    """A worker has staged its update on every shard, and its new duals are durable.

    starting_states has (state, block ids) for the duals that it started from. staged_group is
    None if no dual changed. An evaluation stages nothing.
    evaluated_block_ids are the blocks that it completed, in any phase. phase_seconds covers the
    whole task, and its entry "pass" is the time for completed_fraction of the selected rows.
    slow_servers has the addresses of those that have delayed its pull.
    """

    attempt_id: AttemptId
    base: Digest
    starting_states: tuple[tuple[Digest | None, tuple[int, ...]], ...]
    staged_group: DualGroup | None
    report: WorkerReport
    evaluated_block_ids: tuple[int, ...]
    completed_fraction: float = 1.0
    phase_seconds: dict[str, float] = {}
    traffic: dict[str, int] = {}
    sent_byte_count: int = 0
    slow_servers: tuple[str, ...] = ()


class TransferFailure(msgspec.Struct, frozen=True, tag=True):
    """A worker could not reach storage or the shard on server_address, or hold its blocks.

    Without is_server_fault, that server has answered with an error that may be this job's alone.
    """

    message: str
    server_address: str | None
    is_storage_full: bool = False
    is_internal_error: bool = False
    is_server_fault: bool = False
    is_memory_full: bool = False

    def create_error(self) -> UnavailableError:
        if self.is_storage_full:
            return DiskFullError(self.message)
        return (InternalError if self.is_internal_error else UnavailableError)(self.message)


class RunAttempt(Request[WorkerResult | TransferFailure], frozen=True):
    """Leader to worker: run one step on the blocks of groups, starting from their duals.

    groups has all blocks that it owns, and selected_block_ids restricts a statistics pass or an
    evaluation. The worker repeats a failed transfer for up to timeout seconds. A repeated request
    gets the same reply.

    model_digest identifies the shards' model in the manifest base, unless that is not stored.
    parent_id is the attempt whose step gave those shards, or else the id of their OpenShards.
    parent_seconds have passed since the leader requested that step.
    """

    attempt_id: AttemptId
    task_id: str
    incarnation: str
    plan: Digest
    base: Digest
    round: int
    write_sequence: int = msgspec.field(name="stamp")
    parameters: StepParameters
    shards: ShardServers
    groups: tuple[DualGroup, ...]
    selected_block_ids: tuple[int, ...] | None
    phase: Phase
    timeout: float
    model_digest: Digest | None = None
    parent_id: AttemptId = (0, 0)
    parent_seconds: float = 0.0

    @property
    def is_evaluation(self) -> bool:
        return self.phase == "evaluation"

    def name_shard(self, index: int) -> ShardName:
        return ShardName(self.plan, index, self.base, self.parent_id)


class RunTask(Request[WorkerResult | TransferFailure], frozen=True):
    """Leader to worker: run the step on some of a late owner's blocks, without keeping them."""

    attempt: RunAttempt
    blocks: tuple[Block, ...]


class CancelTask(Request[None], frozen=True):
    """Leader to worker: other tasks have finished all blocks of this one."""

    attempt_id: AttemptId
    task_id: str


class LoadDuals(Request[None], frozen=True):
    """Leader to worker: read the duals that backup tasks have staged for its blocks."""

    plan: Digest
    groups: tuple[DualGroup, ...]


class ReviseAttempt(Request[None], frozen=True):
    """Leader to worker: change a running attempt, unless a larger revision has arrived.

    An owner aims to end its pass within time_limit_seconds of its start, with partial work if
    necessary. A scan and a RunTask have no time limit.
    """

    attempt_id: AttemptId
    revision: int
    time_limit_seconds: float
    shards: ShardServers


class ResendUpdate(Request[None], frozen=True):
    """Leader to worker: push a finished task's update of one shard to the shard's new server."""

    attempt_id: AttemptId
    task_id: str
    shard_index: int
    address: str


class SplitWeights(Request[tuple[BlobRange, ...]], frozen=True):
    """Leader to server: store the weights of some parts as one fragment for each shard of layout.

    A fragment has the format of a part.
    """

    parts: tuple[Digest, ...]
    layout: ShardLayout
    write_sequence: int


class MergeWeights(Request[Digest], frozen=True):
    """Leader to server: store the weights of one shard's fragments as a part."""

    fragments: tuple[BlobRange, ...]
    write_sequence: int


class ShardPlan(msgspec.Struct, frozen=True):
    """The fields of a Plan that a server needs. Decoding its partitions would stall the loop."""

    problem: Problem
    starting_weights: Digest | None = None


class OpenShards(Request[None], frozen=True):
    """Leader to server: load those of its shards that it has not computed in the last step.

    Nobody waits for the reply. Without this, all servers would read the manifest and the plan
    from three. It may release the stopped jobs of deleted_models.
    """

    attempt_id: AttemptId
    model: str
    plan: ShardPlan
    shards: tuple[ShardReference, ...]
    deleted_models: tuple[str, ...] = ()


class PullBase(Request[ModelSelection], frozen=True, array_like=True):
    """Worker to server: return the model of the attempt's base."""

    attempt_id: AttemptId
    shard: ShardName
    query: ModelQuery


class PushUpdate(Request[bool], frozen=True, array_like=True):
    """Worker to server: stage a ShardUpdate. The reply is False if the attempt is closed."""

    task_id: str
    attempt_id: AttemptId
    shard: ShardName
    payload: bytes
    features: Announcement | None


class PullModel(Request[ModelSelection | None], frozen=True, array_like=True):
    """Worker to server: wait for the attempt's step, and return the model that it gives, if any.

    That model is not committed yet.
    """

    attempt_id: AttemptId
    shard: ShardName
    query: ModelQuery
    timeout: float


class SumUpdates(Request[ShardSums], frozen=True):
    """Leader to server: close the attempt, and sum exactly the updates of task_ids.

    frequent_features has the shard's part of SolverState.frequent_features. write_sequence and
    timeout are those of the ApplyStep that follows.
    """

    attempt_id: AttemptId
    shard: ShardReference
    task_ids: tuple[str, ...]
    write_sequence: int
    timeout: float
    proximal: ProximalParameters
    absent_fraction: float = msgspec.field(name="absent_share")
    pending: PendingSlopes | None = None
    frequent_features: bytes = b""


class StoredShard(msgspec.Struct, frozen=True):
    parts: ShardParts
    summary: ColumnSummary | None
    write_seconds: float
    sent_byte_count: int
    slope_terms: SlopeTerms | None = None


class ApplyStep(Request[StoredShard], frozen=True):
    """Leader to server: compute the shard's next state and make it durable.

    frequent_features has the shard's part of those of the next state.
    """

    attempt_id: AttemptId
    shard: ShardReference
    step: ShardStep
    write_sequence: int = msgspec.field(name="stamp")
    timeout: float
    frequent_features: bytes = b""
