"""What an import reads: files on the client or on workers, or matrices."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.lake.snapshots import Snapshot
from dualgap.protocol.records import FilePath, Partition
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts
from dualgap.schema.specification import FeatureSpecification

SampleCounter = Callable[[int, int], Awaitable[SampleCounts]]
FileInspector = Callable[[Sequence[str], Sequence[Partition]], Awaitable[list[FilePath]]]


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

    named_paths maps each argument to its forms with and without symbolic links, which are absolute
    or relative to the import directories. empty_paths are those under which no worker has a file.
    expired_keys and expired_paths are those of the files that sources omits. With snapshot, the
    sources are the data files of a table. directory_keys has FilePath.directory_key of each worker
    that has answered, with or without files.

    inspect_files(names, stored) returns the present files among names, without a listing of their
    directories. It takes the names of the stored paths for which can_inspect is true.
    """

    sources: Sequence[Source]
    named_paths: Mapping[str, frozenset[str]] = field(default_factory=dict)
    empty_paths: Sequence[str] = ()
    expired_keys: Sequence[int] = ()
    snapshot: Snapshot | None = None
    expired_paths: Sequence[FilePath] = ()
    can_inspect: Callable[[FilePath], bool] = lambda _: False
    inspect_files: FileInspector | None = None
    directory_keys: Mapping[str, int] = field(default_factory=dict)

    def list_paths(self) -> list[FilePath]:
        return [*(path for source in self.sources for path in source.paths), *self.expired_paths]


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
