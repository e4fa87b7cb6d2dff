"""Requests that clients send directly to workers, to import files, evaluate a model or audit it.

These operations can take minutes. A worker replies None after POLL_SECONDS while one is running,
and the client repeats the same request, so that a failed worker is told apart from a busy one.
"""

import msgspec

from dualgap.ingest.import_planning import PartitionPlan, SourceDescription, SourceFile
from dualgap.model.linear_model import ModelMetadata
from dualgap.model.metrics import MetricSums
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.records import Partition, Version
from dualgap.rows.packed.dictionary import SampleCounts
from dualgap.schema.specification import ReadOptions
from dualgap.solver.certificate.audit import RowAudit, ShardAudit
from dualgap.storage.digests import Digest
from dualgap.training.manifest import Block
from dualgap.transport.calls import Request

POLL_SECONDS = 2.0


class ListedFile(msgspec.Struct, frozen=True):
    """resolved and aliases are those of FilePath."""

    file: SourceFile
    resolved: str
    aliases: tuple[str, ...]


class FileListing(msgspec.Struct, frozen=True):
    """named_paths maps each requested path to its forms with and without symbolic links.

    Those and the files' names are relative to the import directory. empty_paths are the requested
    paths without files. is_remote means that the import directory is a URI.
    """

    files: tuple[ListedFile, ...]
    named_paths: dict[str, tuple[str, ...]]
    empty_paths: tuple[str, ...]
    is_remote: bool = False


class ListWorkerFiles(Request[FileListing | None], frozen=True):
    """Each path is a file or directory, relative to the import directory or absolute within it.

    Only the worker node_id answers, because another can have taken its address.
    """

    has_idle_timeout = True

    operation_id: str
    paths: tuple[str, ...]
    node_id: str


class DescribeWorkerFile(Request[SourceDescription | None], frozen=True):
    operation_id: str
    file: SourceFile
    options: ReadOptions


class SampleWorkerFile(Request[SampleCounts | None], frozen=True):
    has_idle_timeout = True

    operation_id: str
    file: SourceFile
    options: ReadOptions
    row_count: int


class ImportWorkerFile(Request[Partition | None], frozen=True):
    operation_id: str
    file: SourceFile
    options: ReadOptions
    plan: PartitionPlan


class BlockMetrics(msgspec.Struct, frozen=True):
    metadata: ModelMetadata
    sums: MetricSums


class EvaluateVersion(Request[BlockMetrics | None], frozen=True):
    """class_labels are the dataset's, whose coding of negatives may differ from the model's."""

    has_idle_timeout = True

    operation_id: str
    version: Version
    blocks: tuple[Block, ...]
    class_labels: tuple[float, float] | None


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

    Requests that differ only in shard_index name the same operation.
    """

    has_idle_timeout = True

    operation_id: str
    manifest: Digest
    split_index: int = msgspec.field(name="share_index")
    split_count: int = msgspec.field(name="share_count")
    shard_index: int | None = None


class AuditShard(Request[ShardAudit | None], frozen=True):
    """Compare a shard with the total of all splits, which the given workers compute."""

    has_idle_timeout = True

    operation_id: str
    shard_index: int
    splits: tuple[tuple[NodeStatus, AuditSplit], ...] = msgspec.field(name="shares")
