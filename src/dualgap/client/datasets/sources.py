"""What an import reads: files on the client or on workers, or matrices."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.protocol.records import FilePath, Partition
from dualgap.schema.specification import FeatureSpecification


@dataclass(frozen=True)
class Source:
    """A matrix has no paths. write_partition may be called again after a lease has expired."""

    description: SourceDescription
    write_partition: Callable[[PartitionPlan], Awaitable[Partition]]
    paths: tuple[FilePath, ...] = ()


@dataclass(frozen=True)
class Listing:
    """The sources of one command, in order.

    named_paths maps each argument of --on-workers to its forms relative to the import directories,
    with and without symbolic links. empty_paths are the arguments under which no worker has a file.
    """

    sources: Sequence[Source]
    named_paths: Mapping[str, frozenset[str]] = field(default_factory=dict)
    empty_paths: Sequence[str] = ()


# The argument is the specification of the dataset, if that exists.
SourceLister = Callable[[FeatureSpecification | None], Awaitable[Listing]]


def merge_equal_files(sources: Sequence[Source]) -> list[Source]:
    """Let the first of files with equal content stand for all, so that only it is parsed."""
    merged: dict[str | int, Source] = {}
    for index, source in enumerate(sources):
        key = source.description.content_digest if source.paths else index
        first = merged.get(key)
        merged[key] = replace(first, paths=first.paths + source.paths) if first else source
    return list(merged.values())
