"""Finds the delimiter, the header and the column kinds of a CSV or TSV file from its first rows."""

import csv
import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

from dualgap.errors import InvalidInputError
from dualgap.formats.csv.escaping import QUOTE, STANDARD_CONTENT, Quoting, has_quoting
from dualgap.formats.source import ReadRequest
from dualgap.formats.tables.arrow_types import normalize_name
from dualgap.formats.tables.columns import list_used_columns, validate_column_count
from dualgap.formats.tables.kinds import NUMBER, ColumnKind, infer_text_kind
from dualgap.formats.tables.table_schema import TableSchema
from dualgap.formats.text import read_sample
from dualgap.schema.column_types import BOOLEAN_NUMBERS, MISSING_NUMBERS
from dualgap.schema.limits import MAX_LINE_BYTE_COUNT
from dualgap.schema.specification import DEFAULT_LABEL_COLUMN

DELIMITERS = "\t;,|"  # In order of preference: cells contain commas more often than tabs.
SAMPLE_BYTE_COUNT = 2**20
DELIMITER_SAMPLE_ROW_COUNT = 50
KIND_SAMPLE_ROW_COUNT = 1000
# A first row 0,1,... of up to this many cells may be data, so later rows decide.
MAX_AMBIGUOUS_POSITION_COUNT = 3
MIN_POSITION_SAMPLE_ROW_COUNT = 10
# A first row with few recurring cells is data if this many later rows have no more of them.
MIN_PEER_ROW_COUNT = 2
# A quoted cell between any of DELIMITERS.
QUOTED_CELL = re.compile(rb'"(?<![^\t;,|\r\n]")(?:[^"\t\r\n]|"")*"(?![^\t;,|\r\n])')
DIGITS = re.compile(r"\d+")

# The limit applies to the whole process, and its default is below that of a row.
csv.field_size_limit(max(csv.field_size_limit(), 2 * MAX_LINE_BYTE_COUNT))


@dataclass(frozen=True)
class Record:
    """A row that occupies the 0-based lines [start_line, stop_line). cells are trimmed."""

    cells: list[str]
    start_line: int
    stop_line: int
    untrimmed_cells: list[str]


@dataclass(frozen=True)
class TextLayout:
    """The skipped lines and bytes are the header and everything above it."""

    delimiter: str
    schema: TableSchema
    stored_names: Sequence[str]  # The names of schema, without an absent label column.
    complete_names: Sequence[str]  # The columns that have no empty cell in the first rows.
    header_cells: Sequence[str]
    skipped_line_count: int
    skipped_byte_count: int
    has_unescaped_quote: bool = False  # Whether an unquoted cell of the sample contains a quote.
    has_backslash_escapes: bool = False  # Whether the sample shows Spark's dialect.
    is_padded: bool = False  # Whether spaces around cells belong to the layout.
    sample_rows: Sequence[Record] = ()  # The first rows that have all cells.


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
    for cells in reader:
        if not has_quoting(delimiter):
            cells = [_remove_quotes(cell) if '"' in cell else cell for cell in cells]
        trimmed_cells = list(map(str.strip, cells)) or [""]
        if any(trimmed_cells) or len(trimmed_cells) == blank_cell_count:
            yield Record(trimmed_cells, start_line, reader.line_num, cells or [""])
        start_line = reader.line_num


def detect_layout(request: ReadRequest) -> TextLayout:
    sample = read_sample(request.path, SAMPLE_BYTE_COUNT)
    lines = sample.splitlines(keepends=True)
    if len(sample) == SAMPLE_BYTE_COUNT:
        lines.pop()  # It may be incomplete.
    delimiter = request.options.delimiter or _detect_delimiter(lines, request)
    quoting, escaped_text = Quoting(request, delimiter), b"".join(lines)
    text = quoting.convert_escapes(escaped_text)
    all_records = split_records(text.splitlines(keepends=True), delimiter)
    records = list(itertools.islice(all_records, KIND_SAMPLE_ROW_COUNT))
    if not records and lines and request.expects_single_column:
        return _create_positional_layout(delimiter, records, 1, request)
    if not records:
        raise InvalidInputError(f"found no complete row in the first {len(sample)} bytes")
    column_count = _find_column_count(records)[0]
    validate_column_count(column_count)
    first = _skip_titles(records, column_count, request)
    later_records = records[records.index(first) + 1 :]

    def add_sample(layout: TextLayout, rows: Sequence[Record], is_header: bool) -> TextLayout:
        rows = [row for row in rows if len(row.cells) == len(first.cells)]
        return replace(
            layout,
            has_unescaped_quote=_has_unescaped_quote(text, delimiter),
            has_backslash_escapes=quoting.shows_backslash_escapes(escaped_text),
            is_padded=_has_padded_column([first] if is_header else rows),
            sample_rows=rows,
        )

    if not _is_header(first, later_records, request):
        if request.model_hashing and first is not records[0]:
            _is_header(records[0], records[1:], request)  # Raises for a title, which is no row.
        layout = _create_positional_layout(delimiter, records, len(first.cells), request)
        return add_sample(layout, records, is_header=False)
    names = [normalize_name(cell) for cell in first.cells]
    if any("\N{REPLACEMENT CHARACTER}" in name or "\0" in name for name in names):
        raise InvalidInputError(
            f"the header on line {first.start_line + 1} is not valid UTF-8; save the file in that "
            "encoding"
        )
    kinds = _infer_kinds(later_records, len(names))
    skipped_byte_count = sum(map(len, lines[: first.stop_line]))
    schema = TableSchema(names, kinds, True)
    complete_names = _list_complete_names(later_records, names)
    layout = TextLayout(
        delimiter, schema, names, complete_names, first.cells, first.stop_line, skipped_byte_count
    )
    return add_sample(layout, later_records, is_header=True)


def _has_padded_column(rows: Sequence[Record]) -> bool:
    """Return whether all cells of one column have surrounding whitespace."""
    return any(
        all(row.cells[index] != row.untrimmed_cells[index] for row in rows)
        for index in range(len(rows[0].cells))
    )


def _has_unescaped_quote(text: bytes, delimiter: str) -> bool:
    pattern = rb'"(?<![^%b\r\n]")%b"?' % (re.escape(delimiter.encode()), STANDARD_CONTENT % b"")
    return has_quoting(delimiter) and QUOTE in text and QUOTE in re.sub(pattern, b"", text)


def _list_positional_names(cell_count: int, request: ReadRequest) -> tuple[list[str], list[str]]:
    """Return the names of all columns, and those without an absent label column."""
    label = request.model_hashing.label_column if request.model_hashing else ""
    absent_names = [label] if request.options.is_label_absent and label.isdigit() else []
    names = [str(position) for position in range(cell_count + len(absent_names))]
    return names, [name for name in names if name not in absent_names][:cell_count]


def _create_positional_layout(
    delimiter: str, records: Sequence[Record], cell_count: int, request: ReadRequest
) -> TextLayout:
    names, stored_names = _list_positional_names(cell_count, request)
    kinds = dict(zip(stored_names, _infer_kinds(records, cell_count), strict=True))
    schema = TableSchema(names, [kinds.get(name, "other") for name in names], False)
    complete_names = _list_complete_names(records, stored_names)
    return TextLayout(delimiter, schema, stored_names, complete_names, (), 0, 0)


def _is_class_label(cell: str) -> bool:
    """Return whether cell is -1, 0, 1, a boolean or the placeholder of an unknown label."""
    is_text = cell.lower() in BOOLEAN_NUMBERS or cell.lower() in MISSING_NUMBERS
    return is_text or bool(re.fullmatch(r"[-+]?[01]([.,]0*)?|\W+", cell))


def _detect_delimiter(lines: Sequence[bytes], request: ReadRequest) -> str:
    stored = request.known_specification.delimiter or ""
    delimiters = dict.fromkeys(DELIMITERS + stored)
    scores = {delimiter: _score_delimiter(lines, delimiter) for delimiter in delimiters}
    if max_score := max(scores.values()):
        candidates = [delimiter for delimiter in scores if scores[delimiter] == max_score]
        if stored and request.expects_single_column and _is_within_cells(lines, candidates[0]):
            return stored
        hashing = request.known_specification.hashing
        if len(candidates) > 1 and hashing and hashing.positional_column_count:
            return _select_delimiter(lines, candidates, request)
        return candidates[0]
    # In a single column, the delimiter decides only whether a quoted cell can span lines.
    has_open_quote = any(line.startswith(b'"') and line.count(b'"') % 2 for line in lines)
    suffixes = request.path.name.lower().split(".")[1:]
    return "," if "csv" in suffixes or (has_open_quote and "tsv" not in suffixes) else "\t"


def _is_within_cells(lines: Sequence[bytes], delimiter: str) -> bool:
    """Whether some rows lack delimiter, and it separates a possible label in at most half."""
    records = list(itertools.islice(split_records(lines, delimiter), DELIMITER_SAMPLE_ROW_COUNT))
    split_rows = [record.cells for record in records if len(record.cells) > 1]
    labeled_count = sum(any(map(is_number, cells)) for cells in split_rows)
    return len(split_rows) < len(records) and 2 * labeled_count <= len(records)


def _select_delimiter(lines: Sequence[bytes], candidates: list[str], request: ReadRequest) -> str:
    ranks = {item: _rank_delimiter(lines, item, request) for item in candidates}
    best, *others = (item for item in candidates if ranks[item] == max(ranks.values()))
    if others and request.model_hashing:
        raise InvalidInputError(
            f"the delimiters {best!r} and {others[0]!r} fit the rows equally well; state "
            "--delimiter"
        )
    return best


def _rank_delimiter(
    lines: Sequence[bytes], delimiter: str, request: ReadRequest
) -> tuple[int, ...]:
    """Return a sort key for how well the cells fit a specification of headerless files."""
    hashing = request.known_specification.hashing
    assert hashing
    records = list(itertools.islice(split_records(lines, delimiter), DELIMITER_SAMPLE_ROW_COUNT))
    cell_count = _find_column_count(_split_unquoted_records(lines, delimiter))[0]
    names, stored_names = _list_positional_names(cell_count, request)
    rows = [dict(zip(stored_names, record.cells, strict=False)) for record in records]
    number_columns = hashing.label_column, *hashing.numeric_columns
    return (
        len(names) == hashing.positional_column_count,
        sum(any(is_number(row.get(name, "")) for row in rows) for name in number_columns),
        delimiter == "\t",
        delimiter == request.known_specification.delimiter,
    )


def _remove_quotes(cell: str) -> str:
    return cell[1:-1].replace('""', '"') if len(cell) > 1 and cell[0] == cell[-1] == '"' else cell


def _find_column_count(records: Iterable[Record]) -> tuple[int, int]:
    """Return the most frequent cell count, the largest in a tie, and its frequency."""
    frequencies = Counter(len(record.cells) for record in records)
    return max(frequencies.items(), key=lambda item: item[::-1], default=(0, 0))


def _score_delimiter(lines: Sequence[bytes], delimiter: str) -> int:
    """Return the number of first rows that delimiter splits into equally many cells."""
    return _find_column_count(_split_unquoted_records(lines, delimiter))[1]


def _split_unquoted_records(lines: Sequence[bytes], delimiter: str) -> Iterator[Record]:
    """Return those of the first rows that have several cells, with quoted cells replaced."""
    unquoted = (QUOTED_CELL.sub(b"text", line) for line in lines)
    records = itertools.islice(split_records(unquoted, delimiter), DELIMITER_SAMPLE_ROW_COUNT)
    return (record for record in records if len(record.cells) > 1)


def is_number(cell: str) -> bool:
    return bool(NUMBER.fullmatch(cell)) or cell.lower() in BOOLEAN_NUMBERS


def _skip_titles(records: Sequence[Record], column_count: int, request: ReadRequest) -> Record:
    """Return the header, or else a row of data.

    A header can have as few cells as a title, because columns may be unnamed. So of the leading
    rows, one that names an expected column is preferred.
    """
    used_count = sum(map(any, _list_columns(records, column_count)))

    def is_title(record: Record, allows_number: bool) -> bool:
        cells = list(filter(None, record.cells))
        is_text = not is_number(cells[0]) or (allows_number and len(cells) == 1)
        return is_text and 2 * len(cells) <= column_count and len(cells) < used_count

    expected_names = {normalize_name(request.options.label_column or DEFAULT_LABEL_COLUMN)}
    if request.known_specification.hashing:
        expected_names.update(list_used_columns(request.known_specification, needs_labels=True))
    expected_names = {name for name in expected_names if not name.isdigit()}
    best_count, header = 1, None
    for record in records:
        count = len(expected_names.intersection(map(normalize_name, record.cells)))
        is_data = header is not None and any(map(is_number, record.cells))
        if count >= best_count and len(record.cells) == column_count and not is_data:
            best_count, header = count, record
        if not is_title(record, allows_number=header is None):
            break
    others = (record for record in records if not is_title(record, allows_number=False))
    return header or next(others, records[0])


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
        has_label = label_column in positions and not request.options.is_label_absent
        is_complete = has_label and len(names) == hashing.positional_column_count
        label_index = int(label_column) if is_complete else None
        if _resembles_header(record, later_records, label_index, request) or _resembles_positions(
            record, later_records, None if has_label else label_column
        ):
            raise InvalidInputError(
                "the file may have a header, and the training files had none; remove line "
                f"{record.start_line + 1}, or use --no-header if it is a row"
            )
        return False
    if label_column not in positions:
        return not label_column.isdigit() or label_column in names
    if DEFAULT_LABEL_COLUMN in names or (len(names) > 2 and names == positions):
        return True
    return not is_number(names[int(label_column)])


def _resembles_header(
    record: Record, later_records: Sequence[Record], label_index: int | None, request: ReadRequest
) -> bool:
    """Return whether the first row to score may be a header, although none is expected.

    Without a label, the row must resemble the later ones; see journal/scoring-without-weights.md.
    """
    columns = _list_columns(later_records, len(record.cells))
    if label_index is not None:  # All labels may be one placeholder such as "unknown".
        cell = record.cells[label_index]
        return not (is_number(cell) or _is_class_label(cell)) and cell not in columns[label_index]
    cells = [cell for cell in record.cells if is_number(cell) or not _is_class_label(cell)]
    if not cells or len(set(cells)) < len(cells):  # Column names are distinct.
        return False
    if not later_records:
        assert request.model_hashing
        row = dict(zip(_list_positional_names(len(columns), request)[1], record.cells, strict=True))
        return 2 * sum(map(is_number, cells)) < len(cells) and not any(
            is_number(row.get(name, "")) for name in request.model_hashing.numeric_columns
        )
    if _has_typical_number(record.cells, columns):
        return False
    patterns = [
        [cell if is_number(cell) else DIGITS.sub("0", cell) for cell in (first_cell, *column)]
        for first_cell, column in zip(record.cells, columns, strict=True)
        if first_cell in cells
    ]
    is_recurring = [
        [frequencies[pattern] > 1 for pattern in column]
        for column, frequencies in zip(patterns, map(Counter, patterns), strict=True)
    ]
    first_count, *later_counts = map(sum, zip(*is_recurring, strict=True))
    peer_count = sum(count <= first_count for count in later_counts)
    return 2 * first_count <= len(cells) and (not first_count or peer_count < MIN_PEER_ROW_COUNT)


def _has_typical_number(cells: Sequence[str], columns: Sequence[Sequence[str]]) -> bool:
    """Return whether a cell is a fraction or boolean, or an integer of its column's magnitude."""
    if any(is_number(cell) and not cell.isdecimal() for cell in cells):
        return True
    pairs = [pair for pair in zip(cells, columns, strict=True) if pair[0].isdecimal()]
    steps = {float(right) - float(left) for (left, _), (right, _) in itertools.pairwise(pairs)}
    if steps == {1} and len(columns[0]) >= MIN_POSITION_SAMPLE_ROW_COUNT:  # Such as years.
        return all(cell in column for cell, column in pairs)
    return any(
        is_number(text) and abs(len(cell) - len(re.split("[.,]", text)[0])) <= 1
        for cell, column in pairs
        for text in column
    )


def _resembles_positions(
    record: Record, later_records: Sequence[Record], absent_name: str | None
) -> bool:
    """Return whether the first row to score is the header 0,1,... that pandas writes."""
    cells = record.cells
    positions = [str(position) for position in range(len(cells) + 1)]
    if cells not in (positions[:-1], [name for name in positions if name != absent_name]):
        return False
    if len(cells) > MAX_AMBIGUOUS_POSITION_COUNT:
        return True
    has_sample = len(cells) > 2 and len(later_records) >= MIN_POSITION_SAMPLE_ROW_COUNT
    return any(
        cell not in column and (has_sample or infer_text_kind(column) not in ("integer", "empty"))
        for cell, column in zip(cells, _list_columns(later_records, len(cells)), strict=True)
    )


def _list_columns(records: Sequence[Record], column_count: int) -> list[tuple[str, ...]]:
    rows = [record.cells for record in records if len(record.cells) == column_count]
    return list(zip(*rows or [[""] * column_count], strict=True))


def _list_complete_names(records: Sequence[Record], names: Sequence[str]) -> list[str]:
    return list(itertools.compress(names, map(all, _list_columns(records, len(names)))))


def _infer_kinds(records: Sequence[Record], column_count: int) -> list[ColumnKind]:
    return list(map(infer_text_kind, _list_columns(records, column_count)))
