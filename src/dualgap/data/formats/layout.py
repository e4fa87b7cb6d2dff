"""Finds the delimiter, the header and the column kinds of a CSV or TSV file from its first rows."""

import contextlib
import csv
import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from dualgap.data.formats.cells import BOOLEAN_NUMBERS, MISSING_NUMBERS
from dualgap.data.formats.columns import (
    DEFAULT_LABEL_COLUMN,
    TableSchema,
    normalize_name,
    validate_column_count,
)
from dualgap.data.formats.escaping import convert_escapes
from dualgap.data.formats.kinds import NUMBER, ColumnKind, infer_text_kind
from dualgap.data.formats.source import ReadRequest
from dualgap.data.formats.text import read_sample
from dualgap.errors import InvalidInputError

DELIMITERS = "\t;,|"  # In order of preference: cells contain commas more often than tabs.
SAMPLE_BYTE_COUNT = 2**20
DELIMITER_SAMPLE_ROW_COUNT = 50
KIND_SAMPLE_ROW_COUNT = 1000


@dataclass(frozen=True)
class Record:
    """A row that occupies the 0-based lines [start_line, stop_line)."""

    cells: list[str]
    start_line: int
    stop_line: int


@dataclass(frozen=True)
class TextLayout:
    """The skipped lines and bytes are the header and everything above it."""

    delimiter: str
    schema: TableSchema
    stored_names: Sequence[str]  # The names of schema, without an absent label column.
    skipped_line_count: int
    skipped_byte_count: int


def has_quoting(delimiter: str) -> bool:
    """Return whether quotes can enclose delimiters and line endings.

    Raw TSV logs contain unbalanced quotes, which would otherwise join rows without an error.
    """
    return delimiter != "\t"


def split_records(
    lines: Iterable[bytes], delimiter: str, blank_cell_count: int | None = None
) -> Iterator[Record]:
    """Yield rows with their line numbers, which pyarrow does not report. Only for small inputs.

    A blank row is skipped unless it has blank_cell_count cells.
    """
    reader = csv.reader(
        (line.decode(errors="replace") for line in lines),
        delimiter=delimiter,
        quoting=csv.QUOTE_MINIMAL if has_quoting(delimiter) else csv.QUOTE_NONE,
    )
    start_line = 0
    with contextlib.suppress(csv.Error):  # A cell exceeds csv.field_size_limit.
        for cells in reader:
            if not has_quoting(delimiter):
                cells = [_remove_quotes(cell) if '"' in cell else cell for cell in cells]
            cells = list(map(str.strip, cells))
            if any(cells) or len(cells) == blank_cell_count:
                yield Record(cells, start_line, reader.line_num)
            start_line = reader.line_num


def detect_layout(request: ReadRequest) -> TextLayout:
    sample = read_sample(request.path, SAMPLE_BYTE_COUNT)
    lines = sample.splitlines(keepends=True)
    if len(sample) == SAMPLE_BYTE_COUNT:
        lines.pop()  # It may be incomplete.
    delimiter = request.options.delimiter or max(
        DELIMITERS, key=lambda candidate: _score_delimiter(lines, candidate)
    )
    text = b"".join(lines)
    if request.hashing_version > 1:
        text = convert_escapes(text, delimiter)
    all_records = split_records(text.splitlines(keepends=True), delimiter)
    records = list(itertools.islice(all_records, KIND_SAMPLE_ROW_COUNT))
    if not records:
        raise InvalidInputError(f"found no complete row in the first {len(sample)} bytes")
    column_count = _find_column_count(records)[0]
    validate_column_count(column_count)
    first = next((record for record in records if not _is_title(record, column_count)), records[0])
    later_records = records[records.index(first) + 1 :]

    if not _is_header(first, later_records, request):
        names = [str(position) for position in range(len(first.cells))]
        stored_names, kinds = names, _infer_kinds(records, len(names))
        hashing = request.model_hashing
        if hashing and request.options.is_label_absent:
            names, kinds = [*names, str(len(names))], [*kinds, "other"]
            stored_names = [name for name in names if name != hashing.label_column]
        return TextLayout(delimiter, TableSchema(names, kinds, False), stored_names, 0, 0)
    names = [normalize_name(cell) for cell in first.cells]
    if any("\N{REPLACEMENT CHARACTER}" in name or "\0" in name for name in names):
        raise InvalidInputError(
            f"the header on line {first.start_line + 1} is not valid UTF-8; save the file in that "
            "encoding"
        )
    kinds = _infer_kinds(later_records, len(names))
    skipped_byte_count = sum(map(len, lines[: first.stop_line]))
    schema = TableSchema(names, kinds, True)
    return TextLayout(delimiter, schema, names, first.stop_line, skipped_byte_count)


def _remove_quotes(cell: str) -> str:
    return cell[1:-1].replace('""', '"') if len(cell) > 1 and cell[0] == cell[-1] == '"' else cell


def _find_column_count(records: Iterable[Record]) -> tuple[int, int]:
    """Return the most frequent cell count, the largest in a tie, and its frequency."""
    frequencies = Counter(len(record.cells) for record in records)
    return max(frequencies.items(), key=lambda item: item[::-1], default=(0, 0))


def _score_delimiter(lines: Sequence[bytes], delimiter: str) -> int:
    """Return the number of first rows that delimiter splits into equally many cells."""
    records = itertools.islice(split_records(lines, delimiter), DELIMITER_SAMPLE_ROW_COUNT)
    return _find_column_count(record for record in records if len(record.cells) > 1)[1]


def _is_number(cell: str) -> bool:
    return bool(NUMBER.fullmatch(cell)) or cell.lower() in BOOLEAN_NUMBERS


def _is_title(record: Record, column_count: int) -> bool:
    cells = [cell for cell in record.cells if cell]
    return 2 * len(cells) <= column_count and not _is_number(cells[0])


def _is_header(record: Record, later_records: Sequence[Record], request: ReadRequest) -> bool:
    if request.options.header is not None:
        return request.options.header
    names = [normalize_name(cell) for cell in record.cells]
    positions = [str(position) for position in range(len(names))]
    hashing = request.known_specification.hashing
    label_column = normalize_name(
        request.options.label_column or (hashing.label_column if hashing else "0")
    )
    if hashing and request.model_hashing:
        if hashing.positional_column_count is None or DEFAULT_LABEL_COLUMN in names:
            return True
        if request.options.is_label_absent or label_column not in positions:
            kinds = _infer_kinds(later_records, len(names))
            cells = [name for name, kind in zip(names, kinds, strict=True) if kind == "integer"]
            return any(not (_is_number(cell) or cell in MISSING_NUMBERS) for cell in cells)
        # The labels of rows to score may be missing, or one placeholder such as "?".
        position = int(label_column)
        is_repeated = any(
            record.cells[position] in row.cells[position:][:1] for row in later_records
        )
        if is_repeated or names[position] in MISSING_NUMBERS:
            return False
    if label_column not in positions:
        return not label_column.isdigit() or label_column in names
    if DEFAULT_LABEL_COLUMN in names or (len(names) > 2 and names == positions):
        return True
    return not _is_number(names[int(label_column)])


def _infer_kinds(records: Sequence[Record], column_count: int) -> list[ColumnKind]:
    rows = [record.cells for record in records if len(record.cells) == column_count]
    return [infer_text_kind(cells) for cells in zip(*rows or [[""] * column_count], strict=True)]
