"""Shortcuts for columns of integers, typed or as text without any other character."""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy import uint64
from numpy.typing import NDArray

from dualgap.formats.tables.arrow_types import TEXT_TYPES, view_contents, view_values
from dualgap.runtime.kernels import compile_lazy_kernel

MINUS, DIGIT_0 = b"-0"
MAX_INT64_LENGTH = 18


def has_plain_integers(cells: Any) -> bool:
    """Return whether cells are text, and each is empty or the shortest text of an integer."""
    return cells.type in TEXT_TYPES and _match_integers(*view_contents(cells))


def convert_integers(cells: Any) -> NDArray[np.float64] | None:
    """Return None unless cells are integers. An empty cell is 0, and a null has any value."""
    if pa.types.is_integer(cells.type):
        return view_values(cells).astype(np.float64)
    if cells.type in TEXT_TYPES:
        offsets, content = view_contents(cells)
        if (
            _match_integers(offsets, content)
            and np.diff(offsets).max(initial=0) <= MAX_INT64_LENGTH
        ):
            return _parse_integers(offsets, content)
    return None


@compile_lazy_kernel
def _match_integers(offsets: NDArray[Any], content: NDArray[np.uint8]) -> bool:
    text, other_count = content[offsets[0] : offsets[-1]], 0
    for start in range(0, len(text), 2**12):
        part, count = text[start : start + 2**12], np.int16(0)
        for position in range(len(part)):
            count = np.int16(count + (np.uint8(part[position] - DIGIT_0) > 9))
        other_count += int(count)
        if other_count >= len(offsets):
            return False
    has_leading_zero, last = False, uint64(offsets[-1] - 1)
    for cell in range(len(offsets) - 1 if len(text) else 0):
        first, length = uint64(offsets[cell]), offsets[cell + 1] - offsets[cell]
        is_negative = (length > 1) & (content[min(first, last)] == MINUS)
        other_count -= is_negative
        has_leading_zero |= (length > 1) & (
            content[min(first + uint64(is_negative), last)] == DIGIT_0
        )
    return other_count == 0 and not has_leading_zero


@compile_lazy_kernel
def _parse_integers(offsets: NDArray[Any], content: NDArray[np.uint8]) -> NDArray[np.float64]:
    numbers = np.empty(len(offsets) - 1)
    for cell in range(len(numbers)):
        number, sign = 0, 1
        for position in range(uint64(offsets[cell]), uint64(offsets[cell + 1])):
            if content[position] == MINUS:
                sign = -1
            else:
                number = 10 * number + int(np.int64(content[position])) - DIGIT_0
        numbers[cell] = sign * number
    return numbers
