"""CSV and TSV files. Each chunk is parsed alone by pyarrow, so that chunks parse in parallel."""

import functools
import itertools
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from dualgap.data.formats.columns import resolve_hashing
from dualgap.data.formats.hashing import hash_columns
from dualgap.data.formats.layout import detect_layout, has_quoting, split_records
from dualgap.data.formats.source import Batch, BatchTasks, ReadRequest, Source
from dualgap.data.formats.text import (
    CARRIAGE_RETURN,
    LINE_FEED,
    count_line_ends,
    estimate_line_count,
    find_last_line_end,
    read_chunks,
)
from dualgap.data.normalization import InvalidRowError
from dualgap.data.specification import FeatureSpecification
from dualgap.kernels import compile_kernel

CHUNK_BYTE_COUNT = 2**23
QUOTE = ord('"')


class DelimitedSource(Source):
    position_unit = "line"

    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        self._layout = detect_layout(request)
        self._hashing = resolve_hashing(self._layout.schema, request)
        self.specification = FeatureSpecification(hashing=self._hashing)
        self.feature_count = self._hashing.modulus
        self.first_position = self._layout.skipped_line_count + 1

    def estimate_row_count(self) -> int:
        return max(0, estimate_line_count(self.request.path) - self._layout.skipped_line_count)

    def plan_batches(self) -> BatchTasks:
        for chunk in read_chunks(
            self.request.path, CHUNK_BYTE_COUNT, self._layout.skipped_byte_count, self._find_end
        ):
            yield functools.partial(self._parse_chunk, chunk)

    def _find_end(self, text: bytes) -> int:
        if has_quoting(self._layout.delimiter) and QUOTE in text:
            return _find_last_record_end(np.frombuffer(text, np.uint8), ord(self._layout.delimiter))
        return find_last_line_end(text)

    def _parse_chunk(self, chunk: memoryview) -> Batch:
        delimiter, needs_labels = self._layout.delimiter, self.request.needs_labels
        text = np.frombuffer(chunk, np.uint8)
        arrays = self._split_cells(chunk)
        if not has_quoting(delimiter) and QUOTE in text:
            arrays = [_remove_quotes(cells) for cells in arrays]
        columns = dict(zip(self._layout.stored_names, _drop_blank_rows(arrays), strict=True))
        try:
            rows = hash_columns(columns, self._hashing, needs_labels, delimiter == ";")
        except InvalidRowError as error:
            records = split_records(bytes(chunk).splitlines(keepends=True), delimiter)
            record = next(itertools.islice(records, error.row_index, None), None)
            line = record.start_line if record else error.row_index
            raise InvalidRowError(str(error), line) from None
        return Batch(rows, 0, count_line_ends(text))

    def _split_cells(self, chunk: memoryview) -> list[Any]:
        """Return one binary array per column, with null for an empty cell."""
        delimiter = self._layout.delimiter
        names = [str(position) for position in range(len(self._layout.stored_names))]
        try:
            table = pyarrow.csv.read_csv(
                pa.BufferReader(chunk),
                pyarrow.csv.ReadOptions(
                    column_names=names, use_threads=False, block_size=len(chunk) + 1
                ),
                pyarrow.csv.ParseOptions(
                    delimiter=delimiter,
                    quote_char='"' if has_quoting(delimiter) else False,
                    invalid_row_handler=lambda row: (
                        "error" if row.text.replace(delimiter, "").strip() else "skip"
                    ),
                ),
                pyarrow.csv.ConvertOptions(
                    column_types=dict.fromkeys(names, pa.binary()),
                    null_values=[""],
                    strings_can_be_null=True,
                ),
            )
        except pa.ArrowInvalid:
            for record in split_records(bytes(chunk).splitlines(keepends=True), delimiter):
                if len(record.cells) != len(names):
                    raise InvalidRowError(
                        f"found {len(record.cells)} cells separated by {delimiter!r}; expected "
                        f"{len(names)}",
                        record.start_line,
                    ) from None
            raise
        return [
            column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
            for column in table.columns
        ]


def _remove_quotes(cells: Any) -> Any:
    is_quoted = pc.match_substring_regex(cells, '^".*"$')
    if not is_quoted.true_count:
        return cells
    contents = pc.replace_substring_regex(cells, '^"(.*)"$', r"\1")
    return pc.if_else(is_quoted, pc.replace_substring(contents, '""', '"'), cells)


def _drop_blank_rows(arrays: list[Any]) -> list[Any]:
    """Drop rows of only delimiters and whitespace, as spreadsheets save empty rows."""
    is_blank = np.ones(len(arrays[0]), np.bool_)
    for cells in arrays:
        is_space = pc.ascii_is_space(cells.view(pa.string())).fill_null(True)
        is_blank &= is_space.to_numpy(zero_copy_only=False)
        if not is_blank.any():
            return arrays
    return [cells.filter(~is_blank) for cells in arrays]


@compile_kernel()
def _find_last_record_end(text: NDArray[np.uint8], delimiter: int) -> int:
    """Like find_last_line_end, but ignore line endings inside quoted cells."""
    end = 0
    is_quoted = False
    can_open_quote = True  # True at the start of a cell, and after a quote that may be doubled.
    for position in range(len(text)):
        byte = text[position]
        if is_quoted:
            is_quoted = byte != QUOTE
        elif byte == QUOTE:
            is_quoted = can_open_quote
        elif byte == LINE_FEED or (byte == CARRIAGE_RETURN and position + 1 < len(text)):
            end = position + 1
            can_open_quote = True
        else:
            can_open_quote = byte == delimiter
    return end
