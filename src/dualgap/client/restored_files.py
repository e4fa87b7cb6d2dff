"""Finds the missing files that a restore from a backup may explain, in place of their removal.

The evidence is what became of the other files of the last listing, which are matched by their rows
under any name (journal/bug-restore-evidence-depends-on-names.md).
"""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import pairwise
from pathlib import PurePosixPath

from dualgap.data.locations import sort_naturally
from dualgap.protocol.duplicates import COMPRESSION_SUFFIX
from dualgap.protocol.file_origins import FileOrigin

NUMBER = re.compile(r"[0-9]+")
# Maps a file of an earlier listing to the current file that has its rows.
Successors = Mapping[FileOrigin, FileOrigin]


def find_unrestored_files(
    stored: Sequence[FileOrigin],
    added: Iterable[FileOrigin],
    successors: Successors,
    returned_fingerprints: Collection[str],
) -> set[FileOrigin]:
    """stored are the files of one worker in the dataset, and added those that succeed none of them.

    returned_fingerprints identify the files whose rows had expired on that worker. The innermost
    directory above a missing file that has any evidence decides about it.
    """
    stored_groups = _group_by_ancestor(stored)
    new_groups = _group_by_ancestor(added)
    undecided, unrestored = set(stored) - successors.keys(), set[FileOrigin]()
    for key in sorted(stored_groups, key=lambda key: -len(key[1].parts)):
        files, new_files = sort_by_age(stored_groups[key]), new_groups.get(key, [])
        has_returned_file = any(file.fingerprint in returned_fingerprints for file in new_files)
        if remaining := {file: successors[file] for file in files if file in successors}:
            missing = _list_unproven(files, remaining, new_files)
            missing += _list_series_gaps(files, remaining, new_files)
            if _is_refilled(remaining) and not has_returned_file:
                expired = _find_cyclic_starts(files, remaining, new_files)
                missing = [file for file in missing if file not in expired]
            unrestored |= undecided.intersection(missing)
        elif has_returned_file or _has_expired_file(files, new_files):
            unrestored |= undecided.intersection(files)
        else:
            continue
        undecided.difference_update(files)
    return unrestored


def sort_by_age(origins: Iterable[FileOrigin]) -> list[FileOrigin]:
    by_name = sort_naturally(origins, lambda origin: origin.name)
    return sorted(by_name, key=lambda origin: origin.modification_time)


def _list_unproven(
    files: list[FileOrigin], remaining: Successors, new_files: Sequence[FileOrigin]
) -> list[FileOrigin]:
    """Return the files without evidence of a removal. files and remaining are sorted by age.

    A backup that has the newest remaining file had the older ones too. Newer ones were removed if
    that file has its inode, or was compressed next to a file that has its inode.
    """
    *_, newest = remaining
    intact = {file for file in remaining if file.inode_id == remaining[file].inode_id}
    if newest in intact or (intact and _was_compressed(newest, remaining[newest])):
        return []
    return _exclude_series_starts(files[files.index(newest) + 1 :], remaining, new_files)


def _was_compressed(file: FileOrigin, successor: FileOrigin) -> bool:
    return bool(
        COMPRESSION_SUFFIX.search(successor.name) and not COMPRESSION_SUFFIX.search(file.name)
    )


def _list_series_gaps(
    files: Sequence[FileOrigin], remaining: Successors, new_files: Sequence[FileOrigin]
) -> list[FileOrigin]:
    """Return the missing files that follow a restored file of their series, in number and in age.

    A window loses its first files, so such a gap is an omission of the restore. A file whose name
    now has new rows was overwritten. Files with new modification times may be their owner's
    copies, so they count as restored only up to the next file that has kept its inode.
    """
    current_series = _find_number_ranges([*remaining, *new_files]).keys()
    new_names = {file.name for file in new_files}
    lowest_restored: dict[tuple[str | int, ...], list[int]] = {}
    gaps, series_with_old_times = [], set[tuple[str | int, ...]]()
    for file in files:
        ranges = _find_number_ranges([file])
        if successor := remaining.get(file):
            for series, (numbers, _) in ranges.items():
                if successor.inode_id == file.inode_id:
                    if series not in series_with_old_times:
                        lowest_restored.pop(series, None)
                elif not _was_compressed(file, successor):
                    lowest_restored[series] = min(numbers, lowest_restored.get(series, numbers))
                    if successor.modification_time == file.modification_time:
                        series_with_old_times.add(series)
        elif file.name not in new_names:
            series = max(ranges.keys() & current_series, key=len, default=())
            if series in lowest_restored and lowest_restored[series] < ranges[series][0]:
                gaps.append(file)
    return gaps


def _exclude_series_starts(
    missing: list[FileOrigin], remaining: Successors, new_files: Sequence[FileOrigin]
) -> list[FileOrigin]:
    """A window that is written again has modification times in any order, so its numbers decide.

    It has slid past a file if the rewritten files of its series, and a new one, have higher ones.
    """
    if not _is_refilled(remaining):
        return missing
    rewritten, added = _find_number_ranges(remaining), _find_number_ranges(new_files)
    extended = {key for key in rewritten.keys() & added.keys() if added[key][1] > rewritten[key][1]}
    new_names = {file.name for file in new_files}

    def has_expired(file: FileOrigin) -> bool:
        ranges = _find_number_ranges([file])
        if file.name in new_names or extended.isdisjoint(ranges):
            return False
        series = max(ranges.keys() & rewritten.keys(), key=len)
        return ranges[series][0] < rewritten[series][0]

    return [file for file in missing if not has_expired(file)]


def _find_cyclic_starts(
    files: Sequence[FileOrigin], remaining: Successors, new_files: Sequence[FileOrigin]
) -> set[FileOrigin]:
    """After its numbers wrap, as hours do at midnight, a window ends below its first files.

    New numbers then continue a rewritten file without a gap, and at least one unused number
    follows. Each of them displaces one of the next stored files.
    """
    added, expired = _group_by_other_numbers(new_files), set[FileOrigin]()
    for key, series in _group_by_other_numbers(files).items():
        numbers = sorted(series)
        steps = [upper - lower for lower, upper in pairwise(numbers)]
        stride = min(steps) if len(steps) > 1 else 1
        for index, (lower, upper) in enumerate(pairwise(numbers), 1):
            if key in added and series[lower] in remaining:
                gap = enumerate(range(lower + stride, upper, stride))
                new_count = next((count for count, number in gap if number not in added[key]), 0)
                expired.update(series[number] for number in numbers[index : index + new_count])
    return expired


def _group_by_other_numbers(
    files: Iterable[FileOrigin],
) -> dict[tuple[str, str], dict[int, FileOrigin]]:
    """Index the files by each number in their names, under the text before and after it."""
    groups = defaultdict[tuple[str, str], dict[int, FileOrigin]](dict)
    for file in files:
        for match in NUMBER.finditer(file.name):
            groups[file.name[: match.start()], file.name[match.end() :]][int(match[0])] = file
    return groups


def _is_refilled(remaining: Successors) -> bool:
    return all(
        file.name == successor.name and file.modification_time != successor.modification_time
        for file, successor in remaining.items()
    )


def _split_numbers(file: FileOrigin) -> tuple[str, list[int]]:
    return NUMBER.sub("0", file.name), list(map(int, NUMBER.findall(file.name)))


def _find_number_ranges(
    files: Iterable[FileOrigin],
) -> dict[tuple[str | int, ...], tuple[list[int], list[int]]]:
    """Return the lowest and highest numbers in the names of each series.

    A series has the names with equal text and equal leading numbers.
    """
    groups = defaultdict[tuple[str | int, ...], list[list[int]]](list)
    for file in files:
        pattern, numbers = _split_numbers(file)
        for count in range(len(numbers)):
            groups[(pattern, *numbers[:count])].append(numbers)
    return {series: (min(group), max(group)) for series, group in groups.items()}


def _has_expired_file(files: Sequence[FileOrigin], new_files: Sequence[FileOrigin]) -> bool:
    """Whether a new file is older than the whole last listing, as in a backup from before it."""
    times = [file.modification_time for file in files if not file.is_lost]
    return bool(times and new_files) and sort_by_age(new_files)[0].modification_time < min(times)


def _group_by_ancestor(
    origins: Iterable[FileOrigin],
) -> dict[tuple[str, PurePosixPath], list[FileOrigin]]:
    groups = defaultdict(list)
    for origin in origins:
        for directory in PurePosixPath(origin.name).parents:
            groups[origin.mount_point, directory].append(origin)
    return groups
