"""Decides which partitions a dataset has after an import. It performs no I/O.

The rules are those of "Datasets" in docs/operations.md. They use only rows, paths and the
command's arguments, never the history of a file or disk.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from dualgap.errors import ConflictError, InvalidInputError
from dualgap.lake.snapshots import Snapshot
from dualgap.protocol.current_time import apply_current_time
from dualgap.protocol.duplicates import (
    Overlap,
    find_overlap,
    find_reordered_copy,
    get_rows_key,
    require_same_sampling_rate,
)
from dualgap.protocol.file_paths import PathIndex, is_inside
from dualgap.protocol.records import Partition
from dualgap.protocol.windows import NO_WINDOW, Window, move_window

MissingAction = Literal["keep", "delete"]
MAX_PRINTED_NAME_COUNT = 10


@dataclass(frozen=True)
class ImportRules:
    """The options of `dualgap import` that decide about stored partitions.

    window is in seconds.
    """

    replace: bool = False
    missing: MissingAction | None = None
    overwrite: bool = False
    append: bool = False
    window: int | None = None

    def __post_init__(self) -> None:
        if self.missing not in (None, "keep", "delete"):
            raise InvalidInputError(f"--missing {self.missing!r} is not 'keep' or 'delete'")
        if self.overwrite and self.append:
            raise InvalidInputError("--overwrite excludes --append")


@dataclass(frozen=True)
class ImportResult:
    """partitions are the dataset's after the import, in order.

    Of those that it had before, skipped stay and have the rows of a listed file, missing stay
    because of --missing keep, and deleted include the earlier versions of grown or overwritten
    files. restored are those of skipped whose blobs were lost, and have been written again.

    distinct_feature_count estimates how many features occur in the dataset. With hashed columns,
    collision_rate estimates the fraction of the keys that share their index with another key.
    absent_columns counts the added files that lack each of --feature-columns.

    expired has the identities of the partitions and listed files that window does not retain.
    deleted includes those partitions, and expired_file_count counts those files. omitted are the
    others of deleted that no listed file succeeds.
    snapshot is that of the imported table.
    """

    partitions: tuple[Partition, ...]
    added: tuple[Partition, ...]
    skipped: tuple[Partition, ...]
    missing: tuple[Partition, ...]
    deleted: tuple[Partition, ...]
    restored: tuple[Partition, ...] = ()
    distinct_feature_count: int = 0
    collision_rate: float | None = None
    absent_columns: Mapping[str, int] = field(default_factory=dict)
    window: Window = NO_WINDOW
    expired_file_count: int = 0
    snapshot: Snapshot | None = None
    expired: frozenset[str] = frozenset()
    omitted: tuple[Partition, ...] = ()

    @property
    def min_interval(self) -> int | None:
        """Intervals that start before it have expired."""
        return self.window.min_interval

    @property
    def others(self) -> tuple[Partition, ...]:
        """The earlier partitions that are not skipped."""
        return (*self.list_kept_partitions(), *self.deleted)

    def list_kept_partitions(self) -> list[Partition]:
        """Return those that stay although no listed file has their rows."""
        listed = {part.identity for part in (*self.added, *self.skipped)}
        return [part for part in self.partitions if part.identity not in listed]

    def list_partitions(self) -> list[Partition]:
        return list(self.partitions)


def decide_import(
    stored: Sequence[Partition],
    files: Sequence[Partition],
    prefixes: Iterable[tuple[Partition, Partition]],
    named_paths: Collection[str],
    rules: ImportRules,
    earlier_versions: Iterable[Mapping[str, Partition]] = (),
    window: Window = NO_WINDOW,
    outdated: Collection[str] = (),
    directory_keys: Mapping[str, int] | None = None,
    current_time: int | None = None,
) -> ImportResult:
    """Return the result of importing files, or raise ConflictError.

    files has a partition for each listed file, in order and with the listed paths. The second
    partition of each pair in prefixes starts with the rows of the first. named_paths are the
    arguments of --on-workers. Each of earlier_versions has the new files by identity, as they are
    read with the fewer columns of some stored partitions. window is the dataset's. A file replaces
    a partition whose identity is in outdated even if their rows are equal. directory_keys are those
    of the listing, and None means that only the workers of files have answered. current_time is
    that of the client's clock, in Unix seconds.
    """
    by_priority = sorted([*stored, *files], key=lambda part: part.identity in outdated)
    relations = _RowRelations(by_priority, prefixes)
    listed = _merge_copies(files, relations)
    path_index = PathIndex(stored, files, directory_keys)

    # Each earlier partition has a successor among the listed ones, stays, or is deleted.
    earlier = [part for part in stored if part.summary.row_count]
    successors = {
        part.identity: superset
        for part in earlier
        if (superset := relations.find_superset(part, listed))
    }
    continued = set(successors.values())
    kept: dict[str, Partition] = {}
    emptied, omitted = [], []
    sources = {successors[part.identity]: part for part in earlier if part.identity in successors}

    def list_corrections(part: Partition) -> list[Partition]:
        """A truncated file corrects part under any name, and a rotated one under none."""
        versions = path_index.find_files(part)
        return [
            file
            for file in path_index.list_files(part)
            if file in versions or relations.find_superset(file, [part.identity])
            if not (key := relations.find_superset(file, continued))
            or not path_index.is_rotation(part, file, sources[key])
        ]

    for part in (part for part in earlier if part.identity not in successors):
        found = []
        if path_index.has_listed_name(part):
            found = list_corrections(part) if rules.overwrite else path_index.find_files(part)
        rewritten = [file for file in found if file.summary.row_count]
        is_protected = rules.replace and rules.missing != "delete" and is_inside(part, named_paths)
        if rules.overwrite and rewritten:
            if superset := relations.find_superset(rewritten[0], listed.keys() - continued):
                successors[part.identity] = superset
        elif is_protected or not (rules.replace or (rules.overwrite and found)):
            kept[part.identity] = part
        elif found and not rewritten and rules.missing != "delete":
            emptied.append(part)
        else:
            omitted.append(part)
    missing = list(kept.values()) if rules.replace and rules.missing is None else []

    # A file adds nothing if a partition that stays has its rows.
    supersets = {key: relations.find_superset(part, kept) for key, part in listed.items()}
    listed = {key: part for key, part in listed.items() if not supersets[key]}
    skipped = set(filter(None, supersets.values()))
    new = {key: part for key, part in listed.items() if key not in continued}
    unplaced = new.keys() - successors.values()
    for key, part in kept.items():
        if not path_index.has_listed_name(part):
            continue
        for file in path_index.find_files(part) if not (rules.replace or rules.append) else ():
            if relations.find_superset(file, new):
                raise ConflictError(_describe_rewrite(file, part))
        if rules.overwrite or not (rules.replace or rules.append):
            for file in path_index.find_ambiguous_files(part, rules.overwrite):
                if relations.find_superset(file, unplaced):
                    is_plain_refused = file in path_index.find_ambiguous_files(part, False)
                    raise ConflictError(_describe_ambiguity(file, part, is_plain_refused))
            for file in path_index.find_undecidable_files(part, rules.overwrite):
                if relations.find_superset(file, unplaced):
                    raise ConflictError(_describe_unknown_directory(file, part))
        owners = {
            file.identity
            for file in path_index.list_files(part)
            if file.summary.row_count and not relations.find_superset(file, [key])
        }
        kept[key] = path_index.release_paths(part, owners) if owners else part

    inherited = {successors.get(part.identity) for part in earlier if part.is_appended}
    listed = {
        key: replace(part, is_appended=True) if rules.append or key in inherited else part
        for key, part in listed.items()
    }
    by_identity = kept | listed
    order = list(listed)
    if not rules.replace or rules.missing == "keep":
        order = [successors.get(part.identity, part.identity) for part in earlier] + order
    else:
        by_identity |= {key: replace(listed[key], has_alphabetical_order=False) for key in order}
    stored_identities = {part.identity for part in stored}
    if rules.replace and rules.missing != "keep":
        window = Window(window.resolution, future_interval=window.future_interval)
    if current_time is not None:
        window = apply_current_time(window, by_identity.values(), stored_identities, current_time)
    if rules.window:
        window = move_window(window, rules.window, by_identity.values(), stored_identities)
    expired = window.select_expired(by_identity.values(), [*stored, *files])
    if missing := [part for part in missing if part.identity not in expired]:
        raise ConflictError(_describe_missing(missing, path_index))
    for part in (part for part in emptied if part.identity not in expired):
        raise ConflictError(_describe_empty_file(path_index.find_files(part)[0], part))
    by_identity = {key: part for key, part in by_identity.items() if key not in expired}
    partitions = tuple(by_identity[key] for key in dict.fromkeys(order) if key in by_identity)

    skipped |= listed.keys() & stored_identities
    result = ImportResult(
        partitions,
        added=tuple(part for part in partitions if part.identity not in stored_identities),
        skipped=tuple(part for part in partitions if part.identity in skipped),
        missing=tuple(kept[key] for key in kept if rules.replace and key in by_identity),
        deleted=tuple(part for part in stored if part.identity not in by_identity),
        window=window,
        expired_file_count=sum(file.identity in expired for file in files),
        expired=expired,
        omitted=tuple(part for part in omitted if part.identity not in expired),
    )
    for versions in ({}, *earlier_versions):
        _refuse_shared_rows(result, set(successors.values()), versions)
    if (
        rules.overwrite
        and not any(part.is_appended for part in result.added)
        and any(part.identity in successors for part in result.deleted)
    ):
        _refuse_remains_of_rewrite(stored, result)
    return result


class _RowRelations:
    """The first of partitions with equal rows represents the others."""

    def __init__(
        self, partitions: Sequence[Partition], prefixes: Iterable[tuple[Partition, Partition]]
    ) -> None:
        first: dict[object, Partition] = {}
        self.originals = {
            part.identity: first.setdefault(get_rows_key(part), part) for part in partitions
        }
        self._longer = defaultdict[str, list[Partition]](list)
        for shorter, longer in prefixes:
            self._longer[self.originals[shorter.identity].identity].append(
                self.originals[longer.identity]
            )

    def find_superset(self, partition: Partition, identities: Collection[str]) -> str | None:
        """Return the longest among identities that has all rows of partition."""
        if not partition.summary.row_count:
            return None
        superset, pending, visited = None, [self.originals[partition.identity]], set[str]()
        for candidate in pending:
            if candidate.identity not in visited:
                visited.add(candidate.identity)
                pending += self._longer.get(candidate.identity, ())
                if candidate.identity in identities and (
                    not superset or superset.summary.row_count <= candidate.summary.row_count
                ):
                    superset = candidate
        if superset:
            require_same_sampling_rate(partition.name, partition.negative_sampling_rate, superset)
        return superset.identity if superset else None


def _merge_copies(files: Sequence[Partition], relations: _RowRelations) -> dict[str, Partition]:
    """Return the partitions of a fresh import by identity, using stored ones where possible."""
    distinct: dict[str, Partition] = {}
    for file in (file for file in files if file.summary.row_count):
        original = relations.originals[file.identity]
        require_same_sampling_rate(file.name, file.negative_sampling_rate, original)
        paths = distinct[original.identity].paths if original.identity in distinct else ()
        distinct[original.identity] = replace(original, paths=paths + file.paths or original.paths)
    return {
        key: part
        for key, part in distinct.items()
        if relations.find_superset(part, distinct) == key
    }


def _refuse_shared_rows(
    result: ImportResult, successors: set[str], versions: Mapping[str, Partition]
) -> None:
    """--append exempts a partition from the comparison with later versions of other files, too."""
    added = {part.identity for part in result.added}
    stored = [part for part in result.partitions if part.identity not in added]
    files = [
        replace(part, row_identity=versions.get(part.identity, part).row_identity)
        for part in result.added
    ]
    changed = [part for part in files if part.identity in successors]
    new = [part for part in files if part.identity not in successors]
    overlap = find_overlap([part for part in stored if not part.is_appended], changed)
    if not (overlap := overlap or find_overlap([*stored, *changed], new)):
        return
    if overlap.groups:
        raise ConflictError(_describe_reordered_copy(overlap, added))
    remedies = (
        "omit one of the files, or use `dualgap import --append` if the rows of both are distinct"
        if overlap.other.identity in added
        else "pass --overwrite if the file corrects the partition that has its path, or --append "
        "if all its rows are new. If that partition was rewritten under other names, name all "
        "files that stay and pass --replace, and --missing delete with --on-workers. Otherwise "
        "omit the file, or remove the partition with `dualgap dataset delete --partition`"
    )
    raise ConflictError(f"{overlap.format_message()}; {remedies}")


def _refuse_remains_of_rewrite(stored: Sequence[Partition], result: ImportResult) -> None:
    """A rerun that writes fewer files under the same names overwrites only some partitions."""
    if overlap := find_reordered_copy([*stored, *result.added], len(stored)):
        deleted = {part.identity for part in result.deleted}
        if remains := [part for part in overlap.groups[1] if part.identity not in deleted]:
            overlap = overlap._replace(groups=(overlap.groups[0], remains))
            added = {part.identity for part in result.added}
            raise ConflictError(_describe_reordered_copy(overlap, added))


def _describe_reordered_copy(overlap: Overlap, added: Collection[str]) -> str:
    """A remedy for only some files of a run would hide the others."""

    def describe_removal(group: Sequence[Partition]) -> str:
        names = ", ".join(part.name for part in group if part.identity in added)
        stored = (f" --partition {part.identity}" for part in group if part.identity not in added)
        actions = [f"omit all of {names}"] if names else []
        if arguments := "".join(stored):
            actions.append(f"run `dualgap dataset delete NAME{arguments}`")
        return " and ".join(actions)

    return (
        f"{overlap.format_message()}; {', or '.join(map(describe_removal, overlap.groups))}, or "
        "name all files that stay and pass --replace, and --missing delete with --on-workers. "
        "Pass --append if the rows are distinct"
    )


def _describe_rewrite(file: Partition, partition: Partition) -> str:
    return (
        f"{file.name}: partition {partition.name!r} was imported from this path with other rows "
        "or other read options; pass --overwrite only if the file corrects that partition, whose "
        f"{partition.summary.row_count} rows it deletes, or --append if the file's rows are new"
    )


def _describe_ambiguity(file: Partition, partition: Partition, needs_append: bool) -> str:
    remedy = "pass --append without --overwrite" if needs_append else "omit --overwrite"
    return (
        f"{file.name}: partition {partition.name!r} was imported from this path, but also has "
        f"another, so this file may correct it or have new rows. For new rows, {remedy}. Only if "
        f"the file supersedes all {partition.summary.row_count} rows of that partition, first run "
        f"`dualgap dataset delete --partition {partition.identity}`"
    )


def _describe_unknown_directory(file: Partition, partition: Partition) -> str:
    return (
        f"{file.name}: partition {partition.name!r} was imported from this path, and it is unknown "
        "whether that was in the same --import-directory. For a correction, first run "
        f"`dualgap dataset delete --partition {partition.identity}`; otherwise pass --append "
        "without --overwrite"
    )


def _describe_empty_file(file: Partition, partition: Partition) -> str:
    return (
        f"{file.name} has no rows, so it cannot replace partition {partition.name!r}, which may be "
        f"the only copy of its {partition.summary.row_count} rows; restore the rows, or run "
        f"`dualgap dataset delete --partition {partition.identity}`"
    )


def _describe_missing(partitions: Sequence[Partition], path_index: PathIndex) -> str:
    def describe_partition(partition: Partition) -> str:
        workers = f" on {', '.join(partition.workers)}" if partition.workers else ""
        state = "truncated or rewritten" if path_index.find_files(partition) else "gone"
        if partition.paths[0].is_reused:
            state = "an earlier file with this path"
        return f"{partition.paths[0].resolved}{workers} ({state})"

    names = list(map(describe_partition, partitions[:MAX_PRINTED_NAME_COUNT]))
    names += ["..."] * (len(partitions) > len(names))
    return (
        f"no listed file has all rows of {len(partitions)} of the partitions in the named paths: "
        f"{', '.join(names)}. A partition may be the only copy of its rows. To slide a window, "
        "name only the paths that stay. Otherwise pass --overwrite for rewritten files, or "
        "--missing keep or --missing delete"
    )
