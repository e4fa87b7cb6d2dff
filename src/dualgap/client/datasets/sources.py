"""What an import reads: files on the client or on workers, or matrices."""

from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.lake.snapshots import Snapshot
from dualgap.protocol.file_paths import list_owned_names
from dualgap.protocol.records import FilePath, Partition
from dualgap.rows.packed.dictionary import Dictionary, SampleCounts
from dualgap.runtime.tasks import TaskSet
from dualgap.schema.specification import FeatureSpecification

SampleCounter = Callable[[int, int], Awaitable[SampleCounts]]
FileInspector = Callable[[Sequence[str], Sequence[Partition]], Awaitable[list[FilePath]]]


@dataclass(frozen=True)
class Source:
    """A matrix has no paths. write_partition may be called again after a lease has expired.

    file_keys has SourceFile.compute_key of each file.
    count_sample(start, row_count) counts the first rows from 0 or from another part bound.
    prefetch_parts starts work that write_partition uses if its plan differs only in the digests.
    """

    description: SourceDescription
    count_sample: SampleCounter
    write_partition: Callable[[PartitionPlan, Dictionary], Awaitable[Partition]]
    paths: tuple[FilePath, ...] = ()
    file_keys: tuple[int, ...] = ()
    prefetch_parts: Callable[[PartitionPlan, TaskSet], None] = lambda *_: None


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

    With complete_listing, which returns the final listing, some content digests are placeholders.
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
    complete_listing: Callable[[], Coroutine[Any, Any, "Listing"]] | None = None

    def list_paths(self) -> list[FilePath]:
        return [*(path for source in self.sources for path in source.paths), *self.expired_paths]


# The arguments are the dataset's specification, if that exists, the keys of files to omit, and the
# partitions from which descriptions may be recalled.
SourceLister = Callable[
    [FeatureSpecification | None, frozenset[int], Sequence[Partition]], Awaitable[Listing]
]


def guess_new_sources(sources: Sequence[Source], stored: Sequence[Partition]) -> list[Source]:
    """Return those under new paths, or none if one of them may be a moved file or a copy."""
    names = {name for part in stored for name in list_owned_names(part)}
    new = [item for item in sources if names.isdisjoint(path.resolved for path in item.paths)]
    sizes = [(item.description.name, item.description.estimated_row_count) for item in new]
    row_counts = {part.summary.row_count for part in stored}
    has_copy = len(set(sizes)) < len(sizes) or any(count in row_counts for _, count in sizes)
    return [] if has_copy else [item for item in new if not item.description.is_recalled]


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
