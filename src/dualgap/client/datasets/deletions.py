"""Deletes the partitions that a selection names at the time of the commit."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import PurePath

from dualgap.client.datasets.dataset_reader import DatasetReader
from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError, LostRecordError, NotFoundError
from dualgap.files.locations import sort_naturally
from dualgap.protocol.api import DeleteDataset, ListRowHolders
from dualgap.protocol.file_paths import list_owned_names, match_selector
from dualgap.protocol.records import Dataset, Partition, Version
from dualgap.protocol.source_keys import compute_deleted_keys


@dataclass(frozen=True)
class DeletionResult:
    """If is_lost, the dataset was deleted without its record, so its partitions are unknown.

    holding_versions retain a file with the content, a path or the first row of a deleted partition.
    """

    deleted: tuple[Partition, ...] = ()
    kept: tuple[Partition, ...] = ()
    is_lost: bool = False
    holding_versions: tuple[Version, ...] = ()


async def delete_partitions(
    connection: Connection,
    name: str,
    selectors: Sequence[str] | None,
    keep_last: int | None,
    dry_run: bool = False,
) -> DeletionResult:
    """With neither selectors nor keep_last, all partitions are deleted."""
    if keep_last is not None and keep_last < 1:
        raise InvalidInputError(f"--keep-last {keep_last} must be at least 1")
    if keep_last is not None and selectors is not None:
        raise InvalidInputError("--keep-last excludes --partition")
    result, reader = DeletionResult(), DatasetReader(connection, name)

    async def plan_deletion() -> DeleteDataset:
        nonlocal result
        try:
            dataset = await reader.read_record()
        except LostRecordError:
            if selectors is not None or keep_last is not None:
                raise
            result = DeletionResult(is_lost=True)
            return DeleteDataset(name)
        if dataset is None:  # The leader tells a repeated deletion from an unknown name.
            result = DeletionResult()
            if keep_last is not None or dry_run:
                raise NotFoundError(f"dataset {name!r} does not exist")
            return DeleteDataset(name, ())
        selected = dataset.partitions
        if keep_last is not None:
            _require_known_order(dataset.partitions, keep_last)
            selected = selected[:-keep_last]
        elif selectors is not None:
            selected = tuple(
                part for item in selectors for part in select_partitions(dataset, item)
            )
        deleted = {part.identity: part for part in selected}
        kept = tuple(part for part in dataset.partitions if part.identity not in deleted)
        dataset.require_complete_snapshot(name, kept)
        result = DeletionResult(tuple(deleted.values()), kept)
        used_selectors = {
            item: tuple(part.identity for part in _match_file_name(kept, item))
            for item in selectors or ()
        }
        return DeleteDataset(name, tuple(deleted), used_selectors)

    if dry_run:
        await reader.update_digest()
        await plan_deletion()
    else:
        await connection.send_planned_change(plan_deletion, reader.update_digest)
    if not result.deleted:
        return result
    request = ListRowHolders(compute_deleted_keys(result.deleted))
    return replace(result, holding_versions=await connection.send_read(request))


def select_partitions(dataset: Dataset, selector: str) -> list[Partition]:
    """Several partitions may match only if they have one path, on different workers."""
    unselected_identities = dataset.used_selectors.get(selector)
    matches = match_selector(dataset.partitions, selector, os.path.abspath(selector))
    is_path = bool(matches)
    matches = matches or [
        part
        for part in _match_file_name(dataset.partitions, selector)
        if part.identity not in (unselected_identities or ())
    ]
    if not matches and unselected_identities is None:
        raise NotFoundError(f"--partition {selector!r} matches no partition")
    paths, origins = {part.name for part in matches}, {part.workers for part in matches}
    if (len(paths) > 1 and not is_path) or len(origins) < len(matches):
        raise InvalidInputError(
            f"--partition {selector!r} matches {len(matches)} partitions; "
            "pass an identity from `dualgap dataset show`"
        )
    for part in matches if is_path else ():
        _require_link_target(selector, part)
    return matches


def _require_link_target(selector: str, partition: Partition) -> None:
    """A symbolic link of the client may have been retargeted since the last import."""
    target = os.path.realpath(selector)
    paths = [path for path in partition.paths if path.workers is None and not path.is_reused]
    is_link = any(os.path.abspath(selector) in path.aliases for path in paths)
    if is_link and os.path.exists(target) and all(path.resolved != target for path in paths):
        raise InvalidInputError(
            f"--partition {selector!r} now leads to {target}, but partition {partition.identity} "
            f"was imported from {paths[0].resolved}; pass one of those paths, or that identity"
        )


def _match_file_name(partitions: Sequence[Partition], file_name: str) -> list[Partition]:
    """The whole Partition.name matches too, unless an import has found other rows under it."""

    def list_file_names(partition: Partition) -> list[str]:
        reused = {path.resolved for path in partition.paths if path.is_reused}
        if partition.name in reused and list_owned_names(partition):
            return [PurePath(name).name for name in list_owned_names(partition)]
        return [partition.name, PurePath(partition.name).name]

    return [part for part in partitions if file_name in list_file_names(part)]


def _require_known_order(partitions: Sequence[Partition], keep_last: int) -> None:
    """Refuse a selection that depends on which partitions of release 0.1.0 form one import.

    That release sorted the files of an import lexicographically.
    """
    possible_imports: list[list[Partition]] = []
    previous_name = None
    for part in partitions:
        is_old = part.has_alphabetical_order
        if not is_old or previous_name is None or part.name <= previous_name:
            possible_imports.append([])
        possible_imports[-1].append(part)
        previous_name = part.name if is_old else None
    ordered = [
        part for group in possible_imports for part in sort_naturally(group, lambda item: item.name)
    ]
    if disputed := set(ordered[-keep_last:]) - set(partitions[-keep_last:]):
        newest = next(part for part in reversed(ordered) if part in disputed)
        raise InvalidInputError(
            f"--keep-last {keep_last} would delete {newest.name!r}, which may be among the newest "
            "partitions: release 0.1.0 stored the files of one import in alphabetical order; "
            "delete the old partitions with --partition"
        )
