"""Converts the dataset records of releases up to 0.3.0, whose partitions have no paths."""

import msgspec
from msgspec.structs import replace

from dualgap.protocol.records import MAX_RECORDED_WORKERS, Dataset, FilePath
from dualgap.storage.digests import Buffer
from dualgap.storage.records import decode_record

FIRST_VERSION_WITH_PATHS = 3


class _Origin(msgspec.Struct, frozen=True):
    """A worker's file in the last listing of release 0.3.0. name has no symbolic links."""

    name: str
    workers: tuple[str, ...] = ()
    is_remote: bool = False


class _Partition(msgspec.Struct, frozen=True):
    """volume_id is None if a client read the rows. Release 0.1.0 stored only the name."""

    name: str
    workers: tuple[str, ...] | None = None
    fingerprint: str = ""
    volume_id: str | None = ""
    unterminated_byte_count: int | None = None
    first_row_digest: str = ""
    is_compressed_text: bool = False

    def is_matrix(self) -> bool:
        """Up to release 0.2.0, only the default name shows it."""
        if self.unterminated_byte_count is None:
            return self.name == "matrix"
        return not self.first_row_digest

    def get_unterminated_length(self) -> int | None:
        """Return 1 for an unknown length. The end of compressed text was not inspected."""
        if self.unterminated_byte_count is None:
            return None
        return int(self.unterminated_byte_count > 0 or self.is_compressed_text)


class _Dataset(msgspec.Struct, frozen=True):
    partitions: tuple[_Partition, ...]
    origins: dict[str, tuple[_Origin, ...]] = {}


def decode_dataset(content: Buffer) -> Dataset:
    """Decode the record of any release."""
    dataset = decode_record(content, Dataset)
    if content[0] >= FIRST_VERSION_WITH_PATHS:
        return dataset
    old = decode_record(content, _Dataset)
    partitions, later_paths = [], set[tuple[str, tuple[str, ...] | None]]()
    for part, old_part in reversed(list(zip(dataset.partitions, old.partitions, strict=True))):
        part = replace(part, unterminated_length=old_part.get_unterminated_length())
        if old_part.is_matrix() and part.summary.row_count:
            partitions.append(replace(part, is_appended=True))
            continue
        # A name that was reused for other rows belongs to its last partition.
        paths = tuple(
            replace(path, is_reused=(path.resolved, path.workers) in later_paths)
            for path in _list_paths(old_part, old.origins.get(part.identity, ()))
        )
        later_paths.update((path.resolved, path.workers) for path in paths)
        is_first_release = not old_part.fingerprint and old_part.volume_id == ""
        partitions.append(replace(part, paths=paths, has_alphabetical_order=is_first_release))
    return replace(dataset, partitions=tuple(reversed(partitions)))


def _list_paths(partition: _Partition, origins: tuple[_Origin, ...]) -> list[FilePath]:
    """A file of unknown origin counts as one of every worker, so that its absence is refused."""
    name, paths = partition.name, []
    for origin in origins:
        is_shared = origin.is_remote or len(origin.workers) > MAX_RECORDED_WORKERS
        aliases = () if origin.name == name else (name,)
        paths.append(FilePath(origin.name, aliases, () if is_shared else origin.workers))
    workers = None if partition.volume_id is None else partition.workers or ()
    return paths or [FilePath(name, (), workers)]
