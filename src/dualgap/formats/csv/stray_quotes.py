"""Distinguishes a CSV cell of several lines from the rows between two unbalanced quotes."""

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidRowError
from dualgap.formats.csv.escaping import QUOTE
from dualgap.formats.csv.layout import is_number
from dualgap.formats.text import CARRIAGE_RETURN, LINE_FEED, count_line_ends
from dualgap.runtime.kernels import compile_kernel

SPACE, TAB = b" \t"
# A well-formed cell is refused if it spans this many lines, and more than this fraction of them are
# complete rows. Lines of free text can have the right number of delimiters by chance, but hardly a
# label as well.
MIN_LABELED_LINE_COUNT, MIN_UNLABELED_LINE_COUNT = 3, 16
MIN_LABELED_FRACTION, MIN_UNLABELED_FRACTION = 0.5, 0.9
# Replaces both line counts if the file has a quote in an unquoted cell, which RFC 4180 forbids.
MIN_NONSTANDARD_LINE_COUNT = 2


def refuse_joined_rows(
    text: NDArray[np.uint8],
    delimiter: str,
    column_count: int,
    label_index: int | None,
    has_unescaped_quote: bool,
) -> None:
    """Raise InvalidRowError with the index of the line in text on which such a cell starts."""
    min_line_count = MIN_NONSTANDARD_LINE_COUNT if has_unescaped_quote else MIN_LABELED_LINE_COUNT
    end = -1
    while True:
        row_start, end, is_malformed = _find_suspect_row(
            text, end + 1, ord(delimiter), column_count, min_line_count
        )
        if row_start < 0:
            return
        lines = text[row_start:end].tobytes().splitlines()
        rows = [line.decode(errors="replace").split(delimiter) for line in lines if line]
        if is_malformed or _are_complete_rows(rows, column_count, label_index, has_unescaped_quote):
            raise InvalidRowError(
                f"an unbalanced quote joins {len(lines)} lines into one row; enclose a cell that "
                "contains a quote in quotes, and double that quote",
                count_line_ends(text[:row_start]),
            )


def _are_complete_rows(
    rows: list[list[str]], column_count: int, label_index: int | None, has_unescaped_quote: bool
) -> bool:
    complete = [cells for cells in rows if len(cells) == column_count]
    labels = [] if label_index is None else [cells[label_index] for cells in complete]
    labeled_count = sum(is_number(label.strip(' \t"')) for label in labels)
    is_long = len(rows) >= MIN_UNLABELED_LINE_COUNT or (has_unescaped_quote and not labeled_count)
    if is_long and len(complete) > MIN_UNLABELED_FRACTION * len(rows):
        return True
    min_line_count = MIN_NONSTANDARD_LINE_COUNT if has_unescaped_quote else MIN_LABELED_LINE_COUNT
    return labeled_count >= min_line_count and labeled_count > MIN_LABELED_FRACTION * len(rows)


@compile_kernel()
def _find_suspect_row(
    text: NDArray[np.uint8], start: int, delimiter: int, column_count: int, min_line_count: int
) -> tuple[int, int, bool]:
    """Return the start and end of the next row with a suspect cell of several lines, or -1 twice.

    Either text follows the cell's closing quote, which the third value tells, or the cell has at
    least half as many delimiters per line as a row.
    """
    row_start = start
    line_end_count = delimiter_count = 0
    is_quoted = is_suspect = is_malformed = False
    can_open_quote = True  # True at the start of a cell, and after a quote that may be doubled.
    for position in range(start, len(text)):
        byte = text[position]
        is_line_end = (byte == LINE_FEED) | (byte == CARRIAGE_RETURN)
        if is_quoted:
            is_quoted = byte != QUOTE
            delimiter_count += byte == delimiter
            if is_line_end:
                previous = text[position - 1]
                line_end_count += (previous != LINE_FEED) & (previous != CARRIAGE_RETURN)
        elif byte == QUOTE and can_open_quote:
            is_quoted = True
        elif is_line_end or byte == delimiter:
            if line_end_count + 1 >= min_line_count:
                is_suspect |= 0 < line_end_count * (column_count - 1) <= 2 * delimiter_count
            if is_line_end:
                if is_suspect or is_malformed:
                    return row_start, position, is_malformed
                row_start = position + 1
            line_end_count = delimiter_count = 0
            can_open_quote = True
        else:
            is_malformed |= (line_end_count > 0) & (byte != SPACE) & (byte != TAB)
            can_open_quote = False
    return -1, -1, False
