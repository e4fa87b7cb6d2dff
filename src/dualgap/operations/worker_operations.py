"""Requests with which a client evaluates or audits a model. worker_calls.py polls them."""

import msgspec

from dualgap.model.linear_model import ModelMetadata
from dualgap.model.metrics import MetricSums
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.records import Version
from dualgap.solver.certificate.audit import RowAudit, ShardAudit
from dualgap.storage.digests import Digest
from dualgap.training.manifest import Block
from dualgap.transport.calls import Request


class BlockMetrics(msgspec.Struct, frozen=True):
    metadata: ModelMetadata
    sums: MetricSums
    groups: dict[str, MetricSums] = {}


class EvaluateVersion(Request[BlockMetrics | None], frozen=True):
    """class_labels are the dataset's, whose coding of negatives may differ from the model's.

    The counts of a block with a row_filter are those of its stored rows. With groups, each block
    has a filter, and one of group_indices: that of its attribute, or None if it lacks the column.
    """

    has_idle_timeout = True

    operation_id: str
    version: Version
    blocks: tuple[Block, ...]
    class_labels: tuple[float, float] | None
    group_indices: tuple[int | None, ...] = ()


class SumLosses(Request[float | None], frozen=True):
    """Sum the weighted losses of a version of release 0.1.0 over one split of its blocks."""

    operation_id: str
    version: Version
    split_index: int = msgspec.field(name="share_index")
    split_count: int = msgspec.field(name="share_count")


class SplitResult(msgspec.Struct, frozen=True):
    rows: RowAudit
    update: bytes


class AuditSplit(Request[SplitResult | None], frozen=True):
    """Recompute the sums of a split of the dual groups. The reply has the update for shard_index.

    Requests that differ only in shard_index name the same operation. With is_dual_only, the model
    is not read, and the row sums give no primal bound.
    """

    has_idle_timeout = True

    operation_id: str
    manifest: Digest
    split_index: int = msgspec.field(name="share_index")
    split_count: int = msgspec.field(name="share_count")
    is_dual_only: bool = False
    shard_index: int | None = None


class AuditShard(Request[ShardAudit | None], frozen=True):
    """Compare a shard with the total of all splits, which the given workers compute."""

    has_idle_timeout = True

    operation_id: str
    shard_index: int
    splits: tuple[tuple[NodeStatus, AuditSplit], ...] = msgspec.field(name="shares")
