"""Compares the rows of two partitions by reading their blocks from the servers."""

import enum
import math
from collections.abc import AsyncGenerator
from contextlib import aclosing
from functools import partial

import numpy as np

from dualgap.concurrency import run_blocking
from dualgap.data.blocks import decode_blocks
from dualgap.data.rows import Rows, slice_rows
from dualgap.data.specification import FeatureSpecification
from dualgap.errors import MissingBlobError
from dualgap.ingest.row_prefixes import list_row_fields, list_row_numbers
from dualgap.protocol.duplicates import depends_on_cpu
from dualgap.protocol.records import BlockList, Partition
from dualgap.storage.blob_client import BlobClient

READ_TIMEOUT = 120.0
BATCH_BYTE_COUNT = 2**21
# Logarithms are accurate to a few units in the last place.
LOGARITHM_TOLERANCE = 16 * float(np.finfo(float).eps)
RowFields = dict[int | str, str]


class PrefixMatch(enum.Enum):
    """APPROXIMATE allows the logarithms of another CPU, and a last row from a cut-off line.

    CORRECTED differs from it in a number of that row, whose digits do not start the complete one.
    """

    NONE = enum.auto()
    CORRECTED = enum.auto()
    APPROXIMATE = enum.auto()
    EXACT = enum.auto()


def _may_end_within_first_row(partition: Partition) -> bool:
    return partition.summary.row_count == 1 and bool(partition.unterminated_byte_count)


class RowComparator:
    """Caches its results, because an import plans again after each conflict.

    A comparison ends with the batch in which its labels and nonzeros reach max_value_count.
    """

    def __init__(self, blobs: BlobClient, max_value_count: float = math.inf) -> None:
        self._blobs, self._max_value_count = blobs, max_value_count
        self._matches: dict[tuple[str, str, bool], PrefixMatch] = {}

    async def match_prefix(
        self,
        prefix: Partition,
        partition: Partition,
        specification: FeatureSpecification,
        may_end_within_line: bool,
    ) -> PrefixMatch:
        """Return whether partition starts with the rows of prefix. Lost rows match nothing."""
        key = prefix.block_list, partition.block_list, may_end_within_line
        if key not in self._matches:
            try:
                self._matches[key] = await self._compare_rows(
                    prefix, partition, specification, may_end_within_line
                )
            except MissingBlobError:
                return PrefixMatch.NONE
        return self._matches[key]

    async def _compare_rows(
        self,
        prefix: Partition,
        partition: Partition,
        specification: FeatureSpecification,
        may_end_within_line: bool,
    ) -> PrefixMatch:
        remaining_count, match = prefix.summary.row_count, PrefixMatch.EXACT
        first_rows = {prefix.first_row_digest, partition.first_row_digest} - {""}
        has_other_first_row = len(first_rows) > 1 and not _may_end_within_first_row(prefix)
        if has_other_first_row or remaining_count > partition.summary.row_count:
            return PrefixMatch.NONE
        tolerance, value_count = LOGARITHM_TOLERANCE * depends_on_cpu(specification), 0
        async with aclosing(self._read_aligned_rows(prefix, partition)) as batches:
            async for rows, expected in batches:
                if value_count >= self._max_value_count:
                    break
                value_count += rows.row_count + len(rows.binary_indices) + len(rows.values)
                remaining_count -= rows.row_count
                if _have_equal_rows(rows, expected, 0.0):
                    continue
                match, stop = PrefixMatch.APPROXIMATE, rows.row_count
                if not remaining_count and may_end_within_line:
                    last, complete = (list_row_fields(item, stop - 1) for item in (rows, expected))
                    stop -= _is_last_row_truncated(last, complete, specification)
                    if _has_corrected_number(rows, expected, specification):
                        if prefix.summary.row_count == 1:  # No row is common to both.
                            return PrefixMatch.NONE
                        match = PrefixMatch.CORRECTED
                complete_rows = slice_rows(rows, 0, stop), slice_rows(expected, 0, stop)
                if not _have_equal_rows(*complete_rows, tolerance):
                    return PrefixMatch.NONE
        return match

    async def _read_aligned_rows(
        self, shorter: Partition, longer: Partition
    ) -> AsyncGenerator[tuple[Rows, Rows], None]:
        """Yield batches of shorter, each with the rows of longer at the same indices."""
        async with (
            aclosing(self._read_rows(shorter)) as batches,
            aclosing(self._read_rows(longer)) as other_batches,
        ):
            other, other_start = await anext(other_batches), 0
            async for rows in batches:
                start = 0
                while start < rows.row_count:
                    if other_start == other.row_count:
                        other, other_start = await anext(other_batches), 0
                    count = min(rows.row_count - start, other.row_count - other_start)
                    yield (
                        slice_rows(rows, start, start + count),
                        slice_rows(other, other_start, other_start + count),
                    )
                    start, other_start = start + count, other_start + count

    async def _read_rows(self, partition: Partition) -> AsyncGenerator[Rows, None]:
        """The first batch is one block, in which unrelated partitions already differ."""
        block_list = await self._blobs.get_record(partition.block_list, BlockList, READ_TIMEOUT)
        ranges, byte_count = [], 0
        for index, block in enumerate(block_list.blocks):
            ranges.append(block.location)
            byte_count += block.location.length
            if byte_count >= BATCH_BYTE_COUNT or index in (0, len(block_list.blocks) - 1):
                buffers = await self._blobs.get_ranges(ranges, READ_TIMEOUT)
                yield await run_blocking(partial(decode_blocks, buffers))
                ranges, byte_count = [], 0


def _have_equal_rows(rows: Rows, expected: Rows, value_tolerance: float) -> bool:
    names = "binary_offsets", "binary_indices", "valued_offsets", "valued_indices"
    margins = [0.0 if item.base_margins is None else item.base_margins for item in (rows, expected)]
    return (
        all(
            np.array_equal(getattr(rows, name), getattr(expected, name))
            for name in (*names, "labels", "weights")
        )
        and bool(np.all(margins[0] == margins[1]))
        and np.allclose(rows.values, expected.values, value_tolerance, 0.0)
    )


def _has_corrected_number(rows: Rows, expected: Rows, specification: FeatureSpecification) -> bool:
    """Compare the last rows, except for hashed values, which may be transformed."""
    numbers, complete = (list_row_numbers(item, item.row_count - 1) for item in (rows, expected))
    keys = {"label"} if specification.hashing else numbers.keys() & complete.keys()
    return not all(_is_numeric_prefix(numbers[key], complete[key]) for key in keys)


def _is_numeric_prefix(number: float, expected: float) -> bool:
    """A cut-off number may also have lost its exponent.

    %.17g prints 0.7 as 0.69999999999999996, so 0.699 is a prefix, but 0.6 and 0.69 are corrections.
    """
    if not number:
        return abs(expected) < 1
    digits, shortest = (
        np.format_float_scientific(item).partition("e")[0] for item in (number, expected)
    )
    all_digits = f"{expected:.18e}" if len(digits) > len(shortest) + 1 else shortest
    return all_digits.startswith(digits) or math.isclose(number, expected)


def _is_last_row_truncated(
    fields: RowFields, complete: RowFields, specification: FeatureSpecification
) -> bool:
    """A cut-off line lacks its last cells, and one cell may be incomplete.

    Only hashing gives that cell other features: its own, and those of its crosses.
    """
    changed_count = len(fields.items() - complete.items())
    if specification.hashing:
        return changed_count <= 1 + len(specification.hashing.crosses)
    return changed_count <= 1 and fields.keys() <= complete.keys()
