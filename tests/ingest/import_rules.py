"""The documented rules of an import, as checks of one transition of a dataset.

It uses no code of the product. Rows are tuples of LIBSVM lines, and a location is (machine, path).
"""

import itertools
import re
from collections import Counter
from dataclasses import dataclass
from functools import cache

CLIENT = "client"
# A file that starts with at least this many of the last rows of another is detected.
MIN_REPEATED_END_COUNT = 12
# A shared sequence of 32 runs of equal rows is detected, and one of fewer than 30 rows is not.
DETECTED_RUN_COUNT, MIN_DETECTED_ROW_COUNT, ANCHOR_COUNT = 32, 30, 64
# The last value of a complete line, and of a line that a writer has not finished.
COMPLETE_SUFFIX, UNTERMINATED_SUFFIX = ".25", ".2"


@dataclass(frozen=True)
class ImportCommand:
    paths: tuple[str, ...]
    on_workers: bool = False
    replace: bool = False
    missing: str | None = None
    overwrite: bool = False
    append: bool = False
    absent_workers: tuple[str, ...] = ()

    def has_location(self, location):
        machine, path = location
        is_inside = any(f"{path}/".startswith(f"{named}/") for named in self.paths)
        return is_inside and (machine != CLIENT) == self.on_workers

    def select_files(self, files):
        return {
            location: rows
            for location, rows in files.items()
            if self.has_location(location) and location[0] not in self.absent_workers
        }


@dataclass(frozen=True)
class StoredFile:
    """A partition. Imports have seen its rows in all_locations, most recently in last_locations.

    owned_locations are those of last_locations in which no import has accepted other rows.
    """

    rows: tuple[str, ...]
    last_locations: frozenset = frozenset()
    all_locations: frozenset = frozenset()
    owned_locations: frozenset = frozenset()
    is_appended: bool = False


def get_complete_rows(rows):
    return rows[:-1] if rows and rows[-1].endswith(UNTERMINATED_SUFFIX) else rows


def is_prefix(rows, other):
    complete = get_complete_rows(rows)
    return 0 < len(rows) <= len(other) and other[: len(complete)] == complete


def are_versions(rows, other):
    return is_prefix(rows, other) or is_prefix(other, rows)


@cache
def collect_windows(rows, size):
    return frozenset(hash(rows[start : start + size]) for start in range(len(rows) - size + 1))


def repeats_end(rows, other):
    sizes = range(MIN_REPEATED_END_COUNT, MIN_DETECTED_ROW_COUNT)
    return any(rows[:size] == end[-size:] for size in sizes for end in (other, other[:-1]))


def may_detect_overlap(rows, other):
    first, second = (collect_windows(item, MIN_DETECTED_ROW_COUNT) for item in (rows, other))
    is_shared = bool(first & second) or repeats_end(rows, other) or repeats_end(other, rows)
    return not are_versions(rows, other) and is_shared


def may_detect_rerun(files):
    """Whether two disjoint groups of files have the same rows, in any order."""
    files = set(files)
    while True:
        counts = Counter(row for rows in files for row in set(rows))
        repeated = {rows for rows in files if rows and all(counts[row] > 1 for row in rows)}
        if repeated == files:
            return any(not are_versions(*pair) for pair in itertools.combinations(files, 2))
        files = repeated


@cache
def collect_run_windows(rows):
    runs = tuple(row for row, _ in itertools.groupby(get_complete_rows(rows)))
    return collect_windows(runs, DETECTED_RUN_COUNT)


@cache
def may_be_cyclic(rows):
    """Whether most sampled windows of features can recur, with a probability above 1e-8."""
    features = [row.partition(" ")[2] for row, _ in itertools.groupby(rows)]
    starts = range(len(features) - MIN_DETECTED_ROW_COUNT + 1)
    counts = Counter(tuple(features[start : start + MIN_DETECTED_ROW_COUNT]) for start in starts)
    return 6 * sum(count > 1 for count in counts.values()) > len(counts)


def must_detect_overlap(rows, other):
    """Every window is an anchor, or all anchors miss the run with a probability below 1e-8."""
    if may_be_cyclic(rows) or may_be_cyclic(other):
        return False  # A file that repeats a cycle of features has no anchors.
    first, second = map(collect_run_windows, (rows, other))
    total_count = max(len(first), len(second)) + DETECTED_RUN_COUNT - MIN_DETECTED_ROW_COUNT
    return len(first & second) >= (1 if total_count <= ANCHOR_COUNT else total_count / 4)


def get_natural_key(location):
    return [int(part) if part.isdigit() else part for part in re.split(r"(\d+)", location[1])]


def describe_rows(rows):
    return f"{len(rows)} rows from {rows[0]!r} to {rows[-1]!r}"


def is_listed(stored, listing):
    return any(is_prefix(stored.rows, rows) for rows in listing.values())


def is_overwritten(stored, command, listing):
    """Whether --overwrite permits the deletion. Another worker's file must be a new one."""
    paths = {
        path for machine, path in stored.all_locations if command.has_location((machine, path))
    }
    return command.overwrite and any(
        path in paths or is_prefix(rows, stored.rows) for (_, path), rows in listing.items()
    )


def may_delete(stored, command, listing):
    is_emptied = {listing[key] for key in stored.all_locations & listing.keys()} == {()}
    if is_emptied and stored.owned_locations & listing.keys() and command.missing != "delete":
        return command.overwrite and any(is_prefix(rows, stored.rows) for rows in listing.values())
    is_outside = not any(map(command.has_location, stored.last_locations))
    is_replaced = not command.on_workers or is_outside or command.missing == "delete"
    return (command.replace and is_replaced) or is_overwritten(stored, command, listing)


def list_refusal_causes(before, command, listing):
    """Return the rules that permit exit status 2."""
    causes = [] if any(listing.values()) else ["no rows"]
    unlisted = [stored for stored in before if not is_listed(stored, listing)]
    is_local_replacement = command.replace and not command.on_workers
    rewritten = [
        stored
        for stored in unlisted
        if command.overwrite and stored.owned_locations & listing.keys()
    ]
    if command.replace or command.overwrite:
        empty_paths = {path for (_, path), rows in listing.items() if not rows}
        paths = (path for stored in unlisted for _, path in stored.all_locations)
        causes += ["emptied" for path in paths if path in empty_paths]
    if command.overwrite:
        # An import has found the rows elsewhere, and other rows under their former path.
        causes += [
            "ambiguous path"
            for stored in unlisted
            if (stored.all_locations - stored.last_locations) & listing.keys()
        ]
        # The partition has an unlisted copy under another path, as if it had been archived.
        causes += [
            "archived copy"
            for stored in unlisted
            if stored.all_locations & listing.keys()
            and len({path for _, path in stored.all_locations}) > 1
            and stored.all_locations - listing.keys()
        ]
    if command.replace and command.on_workers and not command.missing:
        inside = (item for item in unlisted if any(map(command.has_location, item.all_locations)))
        causes += ["missing" for stored in inside if stored not in rewritten]
    if not (command.replace or command.append or command.overwrite):
        new_paths = {
            path
            for (_, path), rows in listing.items()
            if rows and not any(is_prefix(rows, stored.rows) for stored in before)
        }
        causes += [
            "reused path"
            for stored in unlisted
            for location in stored.all_locations
            if command.has_location(location) and location[1] in new_paths
        ]
    if not command.append:
        deletes_all = is_local_replacement or command.missing == "delete"
        kept = [] if deletes_all else [item.rows for item in unlisted if item not in rewritten]
        files = set(listing.values())
        causes += [
            "shared run"
            for rows, other in itertools.product(files, [*files, *kept])
            if may_detect_overlap(rows, other)
        ]
        causes += ["rerun"] * may_detect_rerun([*files, *kept])
        # A file is compared as a prefix with only one of the partitions that start with its rows.
        causes += [
            "prefix of several partitions"
            for rows in files
            if sum(is_prefix(rows, stored.rows) and rows != stored.rows for stored in before) > 1
        ]
    return causes


def track_partitions(before, command, listing, after_rows):
    """Return the StoredFile of each partition after an accepted import."""

    def track_partition(rows):
        versions = [stored for stored in before if stored.rows == rows] or [
            stored for stored in before if are_versions(stored.rows, rows)
        ]
        listed = frozenset(key for key, item in listing.items() if is_prefix(item, rows))
        equal = frozenset(key for key in listed if listing[key] == rows)
        owned = frozenset().union(*(stored.owned_locations for stored in versions))
        return StoredFile(
            rows,
            equal or frozenset().union(*(stored.last_locations for stored in versions)),
            listed.union(*(stored.all_locations for stored in versions)),
            equal or owned - (listing.keys() - listed),
            any(stored.is_appended for stored in versions) or (command.append and bool(listed)),
        )

    return list(map(track_partition, after_rows))


def list_violations(before, command, listing, after_rows):
    """Return the rules that an import with exit status 0 has broken."""
    after = track_partitions(before, command, listing, after_rows)
    checks = _check_rows, _check_duplicates, _check_paths, _check_order
    return [message for check in checks for message in check(before, command, listing, after)]


def _check_rows(before, command, listing, after):
    def is_stored(rows):
        return any(is_prefix(rows, stored.rows) for stored in after)

    for location, rows in listing.items():
        if rows and not is_stored(rows):
            yield f"lost: {location} with {describe_rows(rows)} is listed, but not stored"
    for stored in before:
        if not is_stored(stored.rows) and not may_delete(stored, command, listing):
            yield f"lost: {describe_rows(stored.rows)} of {set(stored.last_locations)}"
    for stored in after:
        if stored.rows not in listing.values():
            is_kept = command.missing == "keep" and any(
                map(command.has_location, stored.all_locations)
            )
            if all(stored.rows != other.rows for other in before):
                yield f"invented: {describe_rows(stored.rows)}"
            elif command.replace and not is_kept:
                yield f"retained: --replace has kept {describe_rows(stored.rows)}"


def _check_duplicates(before, command, listing, after):
    old_rows = {stored.rows for stored in before}
    for first, second in itertools.combinations(after, 2):
        is_stated = first.is_appended or second.is_appended
        is_old = {first.rows, second.rows} <= old_rows
        has_shared_rows = are_versions(first.rows, second.rows) or must_detect_overlap(
            first.rows, second.rows
        )
        if first.rows == second.rows or (has_shared_rows and not (is_stated or is_old)):
            yield f"doubled: {describe_rows(first.rows)} and {describe_rows(second.rows)}"


def _check_paths(before, command, listing, after):
    """Other rows under a stored path need an option, and --overwrite removes the stored rows."""
    kept_rows = {stored.rows for stored in after}
    for stored in before:
        if stored.rows not in kept_rows or is_listed(stored, listing) or command.append:
            continue
        for location in stored.owned_locations & listing.keys():
            rows = listing[location]
            is_new = rows and not any(are_versions(rows, other.rows) for other in before)
            if is_new and (command.overwrite or not command.replace):
                yield f"reused path: {location} was added beside {describe_rows(stored.rows)}"


def _check_order(before, command, listing, after):
    if command.replace and command.missing != "keep":
        unordered = after
    else:
        positions = [_find_positions(stored, before, command, listing, after) for stored in after]
        if not _has_ascending_choice([item or [len(before)] for item in positions]):
            yield f"order: the partitions had the positions {positions}"
        unordered = [stored for stored, item in zip(after, positions, strict=True) if not item]
    names = [
        [get_natural_key(key) for key, rows in listing.items() if is_prefix(rows, stored.rows)]
        for stored in unordered
    ]
    if all(names) and not _has_ascending_choice(names):
        yield f"order: the files {names} are not in natural order"


def _find_positions(stored, before, command, listing, after):
    """Return the indices in before that stored may have taken, or [] if it must be a new one."""
    if equal := [index for index, other in enumerate(before) if other.rows == stored.rows]:
        return equal
    kept_rows = {other.rows for other in after}
    removed = {index: other for index, other in enumerate(before) if other.rows not in kept_rows}
    locations = {key for key, rows in listing.items() if is_prefix(rows, stored.rows)}
    paths = {path for _, path in locations}
    extended = [index for index, other in removed.items() if are_versions(other.rows, stored.rows)]
    corrected = [
        index
        for index, other in removed.items()
        if paths & {path for _, path in other.all_locations}
    ]
    is_only_extension = any(
        [item for item in after if is_prefix(before[index].rows, item.rows)] == [stored]
        for index in extended
    )
    is_certain = is_only_extension or any(
        command.overwrite
        and not is_listed(other, listing)
        and {listing.get(key) for key in other.owned_locations} == {stored.rows}
        for other in removed.values()
    )
    return extended + corrected + [len(before)] * (bool(extended + corrected) and not is_certain)


def _has_ascending_choice(choices):
    previous = None
    for keys in choices:
        if not (larger := [key for key in keys if previous is None or key >= previous]):
            return False
        previous = min(larger)
    return True
