"""Finds the copies of stored rows that no digest identifies, by comparing the rows themselves."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from posixpath import basename

from msgspec.structs import replace

from dualgap.client.import_changes import Source
from dualgap.client.worker_volumes import WorkerVolumes, list_file_keys
from dualgap.ingest.rotated_names import RotationIndex, is_rotation_of
from dualgap.ingest.stored_rows import PrefixMatch, RowComparator
from dualgap.protocol.duplicates import (
    depends_on_cpu,
    get_rows_digest,
    is_distinctive,
    list_digests,
    may_be_shorter,
    strip_compression,
)
from dualgap.protocol.import_planning import RowPrefix
from dualgap.protocol.records import Dataset, Partition


class StoredCopies:
    """known has the stored partition of each source that is not parsed, by source index."""

    def __init__(
        self,
        comparator: RowComparator,
        dataset: Dataset,
        sources: Sequence[Source],
        known: Mapping[int, Partition],
        written: Sequence[Partition],
    ) -> None:
        self._comparator, self._dataset = comparator, dataset
        self._sources, self._known = sources, known
        self._known_identities = {part.identity for part in known.values()}
        self._partitions = {part.identity: part for part in (*dataset.partitions, *written)}
        self._depends_on_cpu = depends_on_cpu(dataset.specification)

    async def inherit_rows_digest(self, written: Partition) -> Partition:
        """Give written the digest of a partition that has its rows, but no portable_identity."""
        if not self._depends_on_cpu:
            return written
        await asyncio.sleep(0)  # The scans for thousands of files must not block lease renewals.
        for part in self._dataset.partitions:
            if (
                part.rows_identity
                and not part.portable_identity
                and _have_similar_summaries(part, written)
                and await self._match_prefix(part, written, is_complete=True) != PrefixMatch.NONE
            ):
                return replace(written, rows_identity=get_rows_digest(part))
        return written

    async def add_predecessors(
        self, written: Partition, prefixes: Sequence[RowPrefix]
    ) -> Partition:
        """Add the prefixes that match approximately. The parser has decided on exact matches."""
        predecessors = list(written.predecessors)
        for part in (self._partitions[prefix.identity] for prefix in prefixes):
            if (
                part.identity not in predecessors
                and (
                    part.summary.row_count < written.summary.row_count
                    or part.identity not in self._known_identities
                )
                and (self._depends_on_cpu or _has_unknown_ending(part))
                and is_distinctive(part)
                and await self._match_prefix(part, written)
                in (PrefixMatch.APPROXIMATE, PrefixMatch.CORRECTED)
            ):
                predecessors.append(part.identity)
        return replace(written, predecessors=tuple(predecessors))

    async def find_longer_partitions(
        self, written: Mapping[int, Partition], volumes: WorkerVolumes | None, replaces_others: bool
    ) -> dict[int, str]:
        """Return, by source index, a partition that starts with its rows, and whose file is gone.

        Before a replacement deletes a partition, a row under its path or inode shows a truncation.
        """
        longer: dict[int, str] = {}
        file_names = {_get_file_name(source.description.name) for source in self._sources}
        for index, part in self._list_candidates(written):
            source, prefix = self._sources[index], written.get(index) or self._known[index]
            name, workers = source.description.name, source.collect_workers()
            origins = self._dataset.origins.get(part.identity, ())
            origins = tuple(origin for origin in origins if workers.intersection(origin.workers))
            if volumes:
                is_gone = not any(map(volumes.has_file, origins))
            else:
                file_name = _get_file_name(part.name)
                is_gone = file_name in file_names or is_rotation_of(basename(name), file_name)
            has_full_head = bool(source.description.head_digest) and prefix.summary.row_count > 1
            may_be_copy = index in written and (has_full_head or is_distinctive(prefix))
            inode_ids = {origin.inode_id for origin in source.origins} - {""}
            may_be_truncated = replaces_others and any(
                origin.name == name == prefix.name or origin.inode_id in inode_ids
                for origin in origins
            )
            if (
                index not in longer
                and is_gone
                and (may_be_copy or may_be_truncated)
                and may_be_shorter(prefix, part)
                and prefix.identity not in part.predecessors
                and await self._is_shorter_copy(prefix, part, replaces_others)
            ):
                longer[index] = part.identity
        return longer

    async def _is_shorter_copy(
        self, prefix: Partition, partition: Partition, replaces_others: bool
    ) -> bool:
        """With equal row counts, the last row may have been corrected instead of cut off.

        A hashed cell does not show which, so a replacement imports it.
        """
        match = await self._match_prefix(prefix, partition)
        if prefix.summary.row_count < partition.summary.row_count:
            return match != PrefixMatch.NONE
        is_ambiguous = replaces_others and self._dataset.specification.hashing
        return not is_ambiguous and match in (PrefixMatch.APPROXIMATE, PrefixMatch.EXACT)

    def _list_candidates(self, written: Mapping[int, Partition]) -> Iterator[tuple[int, Partition]]:
        """Pair files, by name or inode, with the partitions that no source has or supersedes."""
        partitions = {**self._known, **written}
        digests = {digest for part in partitions.values() for digest in list_digests(part)}
        superseded = {identity for part in written.values() for identity in part.predecessors}
        files = [
            (index, self._sources[index].description.name)
            for index, part in partitions.items()
            if part.first_row_digest  # A matrix has none.
        ]
        first_rows = {part.first_row_digest for part in partitions.values()} - {""}
        stored = self._dataset.partitions
        # Each partition without a first_row_digest costs a download, so a name has only its last.
        newest = {part.name: part.identity for part in stored if not part.first_row_digest}
        unmatched = {
            index: part
            for index, part in enumerate(stored)
            if (part.first_row_digest or newest.get(part.name) == part.identity)
            and part.identity not in superseded
            and digests.isdisjoint(list_digests(part))
        }
        if not unmatched:
            return
        stored_paths, by_file_key = [], defaultdict(list)
        for other, part in unmatched.items():
            if not part.first_row_digest or part.first_row_digest in first_rows:
                stored_paths += [(other, name) for name in self._dataset.collect_file_names(part)]
            for origin in self._dataset.origins.get(part.identity, ()):
                for key in list_file_keys(origin, origin.workers):
                    by_file_key[key].append(other)
        file_index, stored_index = RotationIndex(files), RotationIndex(stored_paths)
        related = defaultdict[int, set[int]](set)
        for index, name in files:
            for origin in self._sources[index].origins:
                for key in list_file_keys(origin, origin.workers):
                    related[index].update(by_file_key[key])
            related[index].update(other for other, _ in stored_index.find_former_names(name))
        for other, name in stored_paths:
            for index, _ in file_index.find_former_names(name):
                related[index].add(other)
        for index, others in related.items():
            yield from ((index, stored[other]) for other in sorted(others, reverse=True))

    async def _match_prefix(
        self, prefix: Partition, partition: Partition, is_complete: bool = False
    ) -> PrefixMatch:
        is_complete |= not (prefix.unterminated_byte_count or _has_unknown_ending(prefix))
        return await self._comparator.match_prefix(
            prefix, partition, self._dataset.specification, not is_complete
        )


def _have_similar_summaries(first: Partition, second: Partition) -> bool:
    return first.summary.row_count == second.summary.row_count and all(
        math.isclose(getattr(first.summary, name), getattr(second.summary, name))
        for name in ("nonzero_count", "label_square_sum", "max_absolute_value")
    )


def _has_unknown_ending(partition: Partition) -> bool:
    """Whether its file was compressed, so that unterminated_byte_count does not apply."""
    return partition.is_compressed_text or strip_compression(partition.name) != partition.name


def _get_file_name(path: str) -> str:
    return strip_compression(basename(path))
