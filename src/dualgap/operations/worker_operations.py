"""Requests with which a client evaluates or audits a model. worker_calls.py polls them."""

from collections.abc import Sequence
from itertools import chain

import msgspec

from dualgap.model.group_metrics import merge_groups
from dualgap.model.linear_model import ModelMetadata
from dualgap.model.metrics import MetricSums, merge_metric_sums
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.records import Version
from dualgap.rows.row_filter import RowFilter
from dualgap.rows.value_matches import ValueMatches, merge_value_matches
from dualgap.solver.certificate.audit import RowAudit, ShardAudit
from dualgap.storage.digests import Digest
from dualgap.training.manifest import Block
from dualgap.transport.calls import Request


class BlockMetrics(msgspec.Struct, frozen=True):
    """block_ids are those of the blocks that have selected rows."""

    metadata: ModelMetadata
    sums: MetricSums
    groups: dict[str, MetricSums] = {}
    value_matches: tuple[ValueMatches, ...] = ()
    block_ids: tuple[int, ...] = ()


def merge_block_metrics(parts: Sequence[BlockMetrics]) -> BlockMetrics:
    return BlockMetrics(
        parts[0].metadata,
        merge_metric_sums(part.sums for part in parts),
        merge_groups(part.groups for part in parts),
        merge_value_matches(chain.from_iterable(part.value_matches for part in parts)),
        tuple(chain.from_iterable(part.block_ids for part in parts)),
    )


class BlockQuery(msgspec.Struct, frozen=True):
    """group_index is that of the attribute of --group-by, or None if the block lacks it."""

    row_filter: RowFilter
    has_groups: bool
    group_index: int | None


class EvaluateVersion(Request[BlockMetrics | None], frozen=True):
    """class_labels are the dataset's, whose coding of negatives may differ from the model's.

    query_indices has an index into queries for each block. The last fields size its memory: the
    model's feature_count and nonzero weights, and the distinct features of the dataset.
    """

    has_idle_timeout = True

    operation_id: str
    version: Version
    blocks: tuple[Block, ...]
    class_labels: tuple[float, float] | None
    queries: tuple[BlockQuery, ...]
    query_indices: tuple[int, ...]
    feature_count: int = 0
    weight_count: int = 0
    column_count: int = 0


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
