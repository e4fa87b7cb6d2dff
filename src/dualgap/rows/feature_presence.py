"""Records which columns and crosses have an entry in which rows of a partition.

Stored entries have no column, so only the parser can tell. A job or an evaluation selects rows by
their selectors: the interval, each attribute, and whether each extra label is present.
"""

import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.packed.layout import MAX_ATTRIBUTE_VALUE_COUNT
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.views import view_read_only
from dualgap.runtime.kernels import compile_lazy_kernel
from dualgap.schema.specification import ExtraColumns

Feature = tuple[str, ...]  # A cross, or one column.
Selector = tuple[str, str]  # The kind of a column, and its name.
SelectorValue = bytes | int
Predicates = Mapping[Selector, Callable[..., bool]]
# For each group of rows with equal values, a bit for each feature that one of the rows has.
PresenceTable = dict[tuple[SelectorValue, ...], bytes]

TIME_SELECTOR: Selector = "time", ""
LABEL_KIND, ATTRIBUTE_KIND = "label", "attribute"
# They bound the size of a dataset's record, which has the tables of all partitions.
MAX_GROUP_COUNT, MAX_ENCODED_BYTE_COUNT = 1024, 2**14


class FeaturePresence(msgspec.Struct, frozen=True, array_like=True):
    """tables groups the rows by no selector, by each one, and by all of them.

    A table with more groups than _get_group_limit returns is omitted.
    """

    features: tuple[Feature, ...]
    tables: dict[tuple[Selector, ...], PresenceTable]


def _get_group_limit(selectors: Sequence[Selector]) -> int:
    """The table of one attribute can have all its values, so that one condition is exact."""
    return MAX_GROUP_COUNT if len(selectors) > 1 else MAX_ATTRIBUTE_VALUE_COUNT


def tabulate_presence(
    row_flags: Mapping[Feature, NDArray[np.bool_]], rows: Rows, columns: ExtraColumns
) -> FeaturePresence:
    """row_flags tells for each feature which of rows, which are not empty, have an entry of it."""
    selectors = _index_selectors(rows, columns)
    row_codes, code_count = _combine_selectors(selectors.values(), rows.row_count)
    sample_rows = np.full(code_count, -1)
    sample_rows[row_codes] = np.arange(rows.row_count)
    used_codes = np.flatnonzero(sample_rows >= 0)
    sample_rows = sample_rows[used_codes]  # One row of each group.
    code_flags = np.zeros((len(row_flags), code_count), bool)
    for flags, target in zip(row_flags.values(), code_flags, strict=True):
        _flag_codes(row_codes, view_read_only(flags), len(used_codes), target)
    masks = np.packbits(code_flags[:, used_codes].T, axis=1, bitorder="little")

    tables = {}
    for names in dict.fromkeys([(), *zip(selectors), tuple(selectors)]):
        if len(names) > 1 and len(masks) > MAX_GROUP_COUNT:
            continue
        codes = selectors[names[0]][1][sample_rows] if len(names) == 1 else np.arange(len(masks))
        _, groups, positions = np.unique(
            codes * bool(names), return_index=True, return_inverse=True
        )
        if len(groups) <= _get_group_limit(names):
            merged = np.zeros((len(groups), masks.shape[1]), np.uint8)
            np.bitwise_or.at(merged, positions, masks)
            tables[names] = {
                tuple(selectors[name][0][selectors[name][1][row]] for name in names): mask.tobytes()
                for row, mask in zip(sample_rows[groups].tolist(), merged, strict=True)
            }
    return FeaturePresence(tuple(row_flags), tables)


def _combine_selectors(
    selectors: Iterable[tuple[Sequence[SelectorValue], NDArray[np.integer]]], row_count: int
) -> tuple[NDArray[np.int64], int]:
    """Return a code for each row's combination of values, and a bound of at most row_count."""
    codes, code_count = np.zeros(row_count, np.int64), 1
    for values, indices in selectors:
        if len(values) > 1:
            codes, code_count = codes * len(values) + indices, code_count * len(values)
        if code_count > row_count:
            distinct, codes = np.unique(codes, return_inverse=True)
            code_count = len(distinct)
    return codes, code_count


@compile_lazy_kernel
def _flag_codes(
    codes: NDArray[np.int64], flags: NDArray[np.bool_], used_count: int, output: NDArray[np.bool_]
) -> None:
    """Flag the code of each flagged row. Most features reach all used_count codes early."""
    for row in range(len(codes)):
        if flags[row] > output[codes[row]]:
            output[codes[row]] = True
            used_count -= 1
            if used_count == 0:
                return


def _index_selectors(
    rows: Rows, columns: ExtraColumns
) -> dict[Selector, tuple[Sequence[SelectorValue], NDArray[np.integer]]]:
    """Return each selector's values, and the index of each row's value."""
    selectors = dict[Selector, tuple[Sequence[SelectorValue], NDArray[np.integer]]]()
    if rows.times is not None:
        starts = np.flatnonzero(np.append(True, rows.times[1:] != rows.times[:-1]))
        intervals, indices = np.unique(rows.times[starts], return_inverse=True)
        lengths = np.diff(starts, append=rows.row_count)
        selectors[TIME_SELECTOR] = intervals.tolist(), indices.repeat(lengths)
    for name, labels in zip(columns.labels, rows.extra_labels, strict=True):
        selectors[LABEL_KIND, name] = (0, 1), (~np.isnan(labels)).view(np.uint8)
    for name, attribute in zip(columns.attributes, rows.attributes, strict=True):
        selectors[ATTRIBUTE_KIND, name] = attribute
    return selectors


def merge_presence(parts: Iterable[FeaturePresence | None]) -> FeaturePresence | None:
    """Return that of all parts of one file. None stands for a part without rows."""
    known = [part for part in parts if part]
    if not known:
        return None
    first, *others = known
    assert all(part.features == first.features for part in others)
    tables = {}
    for names in (key for key in first.tables if all(key in part.tables for part in others)):
        table = dict(first.tables[names])
        for values, mask in (item for part in others for item in part.tables[names].items()):
            if (earlier := table.setdefault(values, mask)) != mask:
                table[values] = _unite_masks([earlier, mask]).to_bytes(len(mask), "little")
        if len(table) <= _get_group_limit(names):
            tables[names] = table
    return FeaturePresence(first.features, tables)


def encode_presence(presence: FeaturePresence) -> bytes:
    """Omit each table whose groups all have the same features, because it excludes none.

    Then omit the largest ones, until the others fit MAX_ENCODED_BYTE_COUNT.
    """
    tables = {
        names: dict(sorted(table.items()))
        for names, table in presence.tables.items()
        if not names or len(set(table.values())) > 1
    }
    while True:
        content = zlib.compress(msgspec.msgpack.encode(FeaturePresence(presence.features, tables)))
        if len(content) <= MAX_ENCODED_BYTE_COUNT or len(tables) == 1:
            return content
        del tables[max(filter(None, tables), key=lambda names: len(tables[names]))]


def list_present_features(
    encoded: bytes, predicates: Predicates, skipped: set[Feature]
) -> set[Feature]:
    """Return the features, other than skipped, of the rows whose selectors meet predicates.

    The result may have further ones if a table that the predicates need was omitted.
    """
    presence = msgspec.msgpack.decode(zlib.decompress(encoded), type=FeaturePresence)
    bits = sum(1 << index for index, item in enumerate(presence.features) if item not in skipped)
    for names, table in presence.tables.items():
        tests = [(index, predicates[key]) for index, key in enumerate(names) if key in predicates]
        if bits and (tests or not names):
            bits &= _unite_masks(
                mask
                for values, mask in table.items()
                if all(test(values[index]) for index, test in tests)
            )
    return {item for index, item in enumerate(presence.features) if bits >> index & 1}


def _unite_masks(masks: Iterable[bytes]) -> int:
    bits = 0
    for mask in masks:
        bits |= int.from_bytes(mask, "little")
    return bits
