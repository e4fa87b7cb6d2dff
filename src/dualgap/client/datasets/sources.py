"""What an import reads: files on the client or on workers, or matrices."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.lake.snapshots import Snapshot
from dualgap.protocol.records import FilePath, Partition
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts
from dualgap.schema.specification import FeatureSpecification

SampleCounter = Callable[[int, int], Awaitable[SampleCounts]]


@dataclass(frozen=True)
class Source:
    """A matrix has no paths. write_partition may be called again after a lease has expired.

    file_keys has SourceFile.compute_key of each file.
    count_sample(start, row_count) counts the first rows from 0 or from another part bound.
    """

    description: SourceDescription
    count_sample: SampleCounter
    write_partition: Callable[[PartitionPlan, Dictionary], Awaitable[Partition]]
    paths: tuple[FilePath, ...] = ()
    file_keys: tuple[int, ...] = ()


@dataclass(frozen=True)
class Listing:
    """The sources of one command, in order.

    named_paths maps each argument of --on-workers to its forms relative to the import directories,
    with and without symbolic links. empty_paths are the arguments under which no worker has a file.
    expired_keys are those of the files that sources omits. With snapshot, the sources are the data
    files of a table.
    """

    sources: Sequence[Source]
    named_paths: Mapping[str, frozenset[str]] = field(default_factory=dict)
    empty_paths: Sequence[str] = ()
    expired_keys: Sequence[int] = ()
    snapshot: Snapshot | None = None


# The arguments are the dataset's specification, if that exists, the keys of files to omit, and the
# partitions from which descriptions may be recalled.
SourceLister = Callable[
    [FeatureSpecification | None, frozenset[int], Sequence[Partition]], Awaitable[Listing]
]


def merge_equal_files(sources: Sequence[Source]) -> list[Source]:
    """Let the first of files with equal content stand for all, so that only it is parsed."""
    merged: dict[str | int, Source] = {}
    for index, source in enumerate(sources):
        key = source.description.content_digest if source.paths else index
        if first := merged.get(key):
            keys = first.file_keys + source.file_keys
            merged[key] = replace(first, paths=first.paths + source.paths, file_keys=keys)
        else:
            merged[key] = source
    return list(merged.values())
