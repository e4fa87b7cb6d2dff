"""Checks the stored paths that the listing of an import lacks, so that absence decides nothing."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from dualgap.client.datasets.sources import Listing
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.files.listing import HIDDEN_NAME
from dualgap.protocol.file_paths import (
    WorkerDirectories,
    find_relative_name,
    list_names,
    list_owned_names,
    release_name,
)
from dualgap.protocol.import_decision import ImportResult
from dualgap.protocol.records import FilePath, Partition


class UnlistedPaths:
    def __init__(self, listing: Listing, stored: Sequence[Partition]) -> None:
        self._listing, self._stored = listing, stored
        self._directories = WorkerDirectories(listing.directory_keys)
        paths = listing.list_paths()
        self._listed_names = {name for path in paths for name in (path.resolved, *path.aliases)}

    async def require_absent_files(self, deleted: Sequence[Partition]) -> None:
        """Request each file by its name, because the listing of an object store can be partial."""
        named_paths = frozenset[str]().union(*self._listing.named_paths.values())
        names = {
            name
            for partition in deleted
            for path, name in self._list_unlisted_names(partition)
            if self._listing.can_inspect(path)
            and (relative_name := find_relative_name(name, named_paths)) is not None
            and not any(map(HIDDEN_NAME.fullmatch, relative_name.split("/")))
        }
        for path in await self._inspect_files(names):
            if path.resolved not in self._listed_names:
                raise UnavailableError(
                    f"{path.resolved} exists, but the listing of its directory has omitted it, so "
                    "--replace would delete its partition; repeat the command"
                )

    async def update_paths(self, result: ImportResult, files: Sequence[Partition]) -> ImportResult:
        """Return result with the unlisted copies of each listed partition, and its current name.

        A former path is kept while it has the content, marked if it has other content, and dropped
        if it has no file. files has the partition of each source.
        """
        stored = {part.identity: part for part in self._stored}
        file_names = {file.paths[0]: file.name for file in files if file.paths}
        relisted = [
            (part, stored[part.identity])
            for part in result.skipped
            if part.paths != stored[part.identity].paths and part.paths[0] in file_names
        ]
        if not relisted:
            return result
        names = {
            name
            for _, before in relisted
            for path, name in self._list_unlisted_names(before)
            if self._listing.can_inspect(path) and not path.is_reused
        }
        found = defaultdict[str, list[FilePath]](list)
        try:
            inspected = await self._inspect_files(names)
        except InvalidInputError:  # An unreadable file has other content.
            inspected = [FilePath(name) for name in names]
        for path in inspected:
            for name in list_names(path):
                found[name].append(path)
        owned_names = {name for part in result.partitions for name in list_owned_names(part)}

        def list_former_paths(before: Partition) -> Iterator[FilePath]:
            for path, name in self._list_unlisted_names(before):
                if path.is_reused:
                    yield from [path] * (name not in owned_names)
                elif not self._listing.can_inspect(path):
                    yield path
                for current in found[name] if name in names and not path.is_reused else ():
                    if current.content_digest == path.content_digest:
                        yield current
                    elif self._directories.compare_paths(path, current) in ("same", "probable"):
                        yield release_name(path, name)

        updated = {}
        for part, before in relisted:
            paths = tuple(dict.fromkeys([*part.paths, *list_former_paths(before)]))
            current = {x for p in paths if not p.is_reused for x in (p.resolved, *p.aliases)}
            has_moved = not current.issuperset(x for p in before.paths for x in list_names(p))
            name = file_names[paths[0]] if has_moved and part.name not in current else part.name
            updated[part.identity] = replace(part, name=name, paths=paths)
        return dataclasses.replace(
            result,
            partitions=tuple(updated.get(part.identity, part) for part in result.partitions),
            skipped=tuple(updated.get(part.identity, part) for part in result.skipped),
        )

    def _list_unlisted_names(self, partition: Partition) -> Iterator[tuple[FilePath, str]]:
        """The paths of releases up to 0.3.0 have no content_digest, and may be relative."""
        for path in (path for path in partition.paths if path.content_digest):
            yield from ((path, x) for x in list_names(path) if x not in self._listed_names)

    async def _inspect_files(self, names: set[str]) -> Sequence[FilePath]:
        inspect_files = self._listing.inspect_files
        return await inspect_files(sorted(names), self._stored) if names and inspect_files else ()
