"""CSV and TSV files. Each chunk is parsed alone by pyarrow, so that chunks parse in parallel."""

import codecs
import contextlib
import dataclasses
import functools
import itertools
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.csv.escaping import QUOTE, Quoting, has_quoting
from dualgap.formats.csv.layout import detect_layout, is_number, split_records
from dualgap.formats.csv.plain_cells import split_plain_cells
from dualgap.formats.csv.stray_quotes import refuse_joined_rows
from dualgap.formats.invalid_rows import convert_chunk
from dualgap.formats.source import Batch, Chunks, ReadRequest
from dualgap.formats.tables.arrow_types import view_contents
from dualgap.formats.tables.cells import (
    combine_chunks,
    convert_required_numbers,
    convert_text,
    require_utf8,
)
from dualgap.formats.tables.columns import ROLE_ADVICE, list_crossed_columns
from dualgap.formats.tables.kinds import is_fractional
from dualgap.formats.tables.plain_integers import has_plain_integers
from dualgap.formats.tables.table_source import TableSource
from dualgap.formats.text import (
    TextSource,
    count_line_ends,
    create_text_chunk,
    estimate_line_count,
    quote_text,
    read_sample,
    read_text_parts,
)
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.runtime.parallel import count_cores, run_in_order
from dualgap.schema.column_types import CELL_PATTERNS, NULL_TEXT, choose_text_type, list_text_types
from dualgap.schema.limits import MAX_TABLE_ROW_BYTE_COUNT
from dualgap.schema.specification import FIRST_TYPED_VERSION

CHUNK_BYTE_COUNT = 2**23
MAX_SCAN_THREAD_COUNT = 4  # Each of an import's parser processes may scan a file.
HEADER_PADDING = ' \t"\N{BYTE ORDER MARK}'
TOTAL_TITLE = re.compile(r"(grand )?(totals?|sum):?", re.IGNORECASE)


class DelimitedSource(TextSource, TableSource):
    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        self._layout = detect_layout(request)
        self.resolve_columns(self._layout.schema)
        delimiter = request.known_specification.delimiter
        if request.options.delimiter or not self._layout.schema.has_header:
            delimiter = self._layout.delimiter
        self.specification = msgspec.structs.replace(self.specification, delimiter=delimiter)
        self._quoting = Quoting(request, self._layout.delimiter)
        self.first_position = self._layout.skipped_line_count + 1
        # Where rows lack labels, a blank row is valid, and skipping it would shift predictions.
        layout = self._layout
        labeled_names = layout.stored_names if request.needs_labels else layout.complete_names
        self._skips_blank_rows = self.hashing.label_column in labeled_names
        self._has_types = self.hashing.version >= FIRST_TYPED_VERSION
        if self._has_types and layout.has_backslash_escapes:
            self.specification = msgspec.structs.replace(
                self.specification, has_backslash_escapes=True
            )
        self.resolve_types()

    def sample_texts(self, name: str) -> list[str]:
        """Rows without a label are invalid, or repeat the header."""
        names = self._layout.stored_names
        index, label = names.index(name), self.hashing.label_column
        label_index = names.index(label) if label in names else None
        return [
            row.cells[index]
            for row in self._layout.sample_rows
            if label_index is None or is_number(row.cells[label_index])
        ]

    def infer_types(self, names: Sequence[str], stated: Mapping[str, str]) -> dict[str, str]:
        """Read the file until every column has shown a cell that makes it a string."""
        candidates = {
            name: set(() if name in stated else list_text_types(self.sample_texts(name)))
            for name in names
        }
        empty_names = {name for name in names if candidates[name]}
        no_rows = Batch(concatenate_rows([]), 0, 0)

        def exclude_types(columns: Mapping[str, Any]) -> Batch:
            if (label := self.hashing.label_column) in columns:
                convert_required_numbers(columns[label], label, self._layout.delimiter == ";")
            for name, types in candidates.items():
                cells = columns[name]
                if name in empty_names:
                    if not pc.not_equal(cells, NULL_TEXT.encode()).true_count:
                        continue
                    empty_names.discard(name)
                for item in types.copy():
                    if item == "integer" and has_plain_integers(cells):
                        continue
                    if pc.match_substring_regex(cells, CELL_PATTERNS[item]).false_count:
                        types.discard(item)
            return no_rows

        if empty_names:
            limit = self.request.options.max_invalid_rows
            # The import reports an invalid row when it parses the file.
            with (
                contextlib.suppress(InvalidRowError),
                contextlib.closing(self._create_chunks(exclude_types)) as chunks,
            ):
                tasks = (functools.partial(convert_chunk, chunk, limit) for chunk in chunks)
                for _ in run_in_order(tasks, min(count_cores(), MAX_SCAN_THREAD_COUNT)):
                    if not any(candidates.values()):
                        break
        return {
            name: choose_text_type(list(types))
            for name, types in candidates.items()
            if name not in empty_names
        }

    def estimate_row_count(self) -> int:
        return max(0, estimate_line_count(self.request.path) - self._layout.skipped_line_count)

    def list_part_bounds(self) -> Sequence[int]:
        """With quoting, only the earlier text shows whether a line ending ends a row."""
        return () if has_quoting(self._layout.delimiter) else super().list_part_bounds()

    def read_chunks(self) -> Chunks:
        self._validate_skipped_lines()
        yield from self._create_chunks(functools.partial(self._convert_cells, self.check_roles()))

    def _create_chunks(self, convert: Callable[[Mapping[str, Any]], Batch]) -> Chunks:
        parse = functools.partial(self._parse_chunk, convert)
        start = self._layout.skipped_byte_count
        for text in read_text_parts(self, CHUNK_BYTE_COUNT, start, self._quoting.find_end):
            if QUOTE in text.obj:  # type: ignore[operator]
                text = memoryview(self._quoting.convert_escapes(bytes(text)))
            yield create_text_chunk(text, parse, self._list_row_starts)

    def _validate_skipped_lines(self) -> None:
        if self._layout.skipped_line_count > 1:
            text = read_sample(self.request.path, self._layout.skipped_byte_count)
            try:
                self._refuse_joined_rows(self._quoting.convert_escapes(text))
            except InvalidRowError as error:
                raise InvalidRowError(
                    str(error), error.row_index - self._layout.skipped_line_count
                ) from None

    def _refuse_joined_rows(self, text: bytes | memoryview) -> None:
        names, delimiter = self._layout.stored_names, self._layout.delimiter
        if has_quoting(delimiter):
            label = self.hashing.label_column
            label_index = names.index(label) if label in names else None
            refuse_joined_rows(
                np.frombuffer(text, np.uint8),
                delimiter,
                len(names),
                label_index,
                self._layout.has_unescaped_quote,
            )

    def _list_row_starts(self, lines: list[bytes]) -> Sequence[int]:
        starts = np.ones(len(lines) + 1, bool)
        if any(QUOTE in line for line in lines):
            for record in split_records(lines, self._layout.delimiter):
                starts[record.start_line + 1 : record.stop_line] = False
        return list(np.flatnonzero(starts))

    def _convert_cells(self, unconfirmed_columns: list[str], columns: Mapping[str, Any]) -> Batch:
        for name, column_type in self.specification.get_column_types().items():
            if name in columns and column_type != "number" and not _is_ascii(columns[name]):
                require_utf8(columns[name], name)
        batch = self.convert_columns(columns, self._layout.delimiter == ";")
        for name in columns.keys() & unconfirmed_columns:
            _refuse_fractions(columns[name], name)
        return batch

    def _parse_chunk(
        self, convert: Callable[[Mapping[str, Any]], Batch], chunk: memoryview
    ) -> Batch:
        delimiter = self._layout.delimiter
        text = np.frombuffer(chunk, np.uint8)
        if arrays := split_plain_cells(text, delimiter, len(self._layout.stored_names)):
            line_count = len(arrays[0])
        else:
            line_count, has_quotes = count_line_ends(text), QUOTE in text
            if has_quotes:
                self._refuse_joined_rows(chunk)
            arrays = self._split_cells(chunk, has_quotes and has_quoting(delimiter))
            if has_quotes and not has_quoting(delimiter):
                arrays = [_remove_quotes(cells) for cells in arrays]
        row_indices = np.arange(len(arrays[0]))
        if self._skips_blank_rows and (is_blank := _match_rows(arrays, _is_blank)).any():
            arrays = [cells.filter(~is_blank) for cells in arrays]
            row_indices = row_indices[~is_blank]
        columns = dict(zip(self._layout.stored_names, arrays, strict=True))
        if (name := self.hashing.weight_column) and name not in columns:  # Scoring may omit it.
            columns[name] = pa.repeat(b"1", len(row_indices))
        try:
            if not self.request.needs_labels:  # Otherwise the header is an invalid label.
                _refuse_header_rows(arrays, self._layout.header_cells)
            _refuse_total_row(arrays)
            if self._has_types and self._layout.is_padded:
                for name in columns.keys() & self.used_names:
                    columns[name] = _trim_cells(columns[name], name)
            batch = convert(columns)
        except InvalidRowError as error:
            records = split_records(bytes(chunk).splitlines(keepends=True), delimiter, len(arrays))
            record = next(itertools.islice(records, int(row_indices[error.row_index]), None), None)
            line = record.start_line if record else error.row_index
            raise InvalidRowError(str(error), line) from None
        return dataclasses.replace(batch, position_count=line_count)

    def _split_cells(self, chunk: memoryview, is_quoted: bool) -> list[Any]:
        """Return one binary array per column, with null for an empty cell."""
        delimiter = self._layout.delimiter
        names = [str(position) for position in range(len(self._layout.stored_names))]
        categories = *self.hashing.categorical_columns, *list_crossed_columns(self.hashing)
        is_category_first = self._has_types and self._layout.stored_names[0] in categories
        if is_category_first and bytes(chunk[:3]) == codecs.BOM_UTF8:
            chunk = memoryview(codecs.BOM_UTF8 + chunk)  # pyarrow removes one from every input.
        read_table = functools.partial(
            pyarrow.csv.read_csv,
            # Blocks that fit in the CPU cache parse twice as fast as a whole chunk.
            read_options=pyarrow.csv.ReadOptions(
                column_names=names, use_threads=False, block_size=_choose_block_size(chunk)
            ),
            convert_options=pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(names, pa.binary()),
                null_values=[""],
                strings_can_be_null=True,
            ),
        )
        parse_options = pyarrow.csv.ParseOptions(
            delimiter=delimiter,
            quote_char='"' if is_quoted else False,
            newlines_in_values=is_quoted,
            ignore_empty_lines=len(names) > 1,
        )
        try:
            table = read_table(pa.BufferReader(chunk), parse_options=parse_options)
        except pa.ArrowInvalid:
            _validate_records(bytes(chunk).splitlines(keepends=True), delimiter, len(names))
            # The handler skips blank rows of any length. It is installed only after validation,
            # because pyarrow prints a traceback when it passes a row that is not UTF-8.
            parse_options.invalid_row_handler = lambda row: (
                "error" if row.text.replace(delimiter, "").replace('"', "").strip() else "skip"
            )
            table = read_table(pa.BufferReader(chunk), parse_options=parse_options)
        return [combine_chunks(column) for column in table.columns]


def _choose_block_size(chunk: memoryview) -> int:
    """Return a size that splits no CRLF, because pyarrow would drop its LF even within quotes."""
    size = MAX_TABLE_ROW_BYTE_COUNT
    while any(bytes(chunk[end - 1 : end + 1]) == b"\r\n" for end in range(size, len(chunk), size)):
        size += 1
    return size


def _is_ascii(cells: Any) -> bool:
    return bool(view_contents(cells)[1].max(initial=0) < 0x80)


def _refuse_fractions(cells: Any, name: str) -> None:
    if has_plain_integers(cells):
        return
    content = (cells.buffers()[2] or pa.py_buffer(b"")).to_pybytes()
    if any(mark in content for mark in (b".", b",", b"e-", b"E-")):
        texts = convert_text(cells.unique(), name).drop_null().to_pylist()
        if cell := next(filter(is_fractional, texts), None):
            raise InvalidInputError(
                f"column {quote_text(name)} has {quote_text(cell)}, but its first rows have no "
                f"fraction; {ROLE_ADVICE}"
            )


def _validate_records(lines: list[bytes], delimiter: str, column_count: int) -> None:
    """Raise InvalidRowError for a row that pyarrow cannot parse."""
    for record in split_records(lines, delimiter):
        if len(record.cells) != column_count:
            raise InvalidRowError(
                f"expected {column_count} cells separated by {delimiter!r}, found "
                f"{len(record.cells)}",
                record.start_line,
            )
        if sum(map(len, lines[record.start_line : record.stop_line])) > MAX_TABLE_ROW_BYTE_COUNT:
            raise InvalidRowError(
                f"the row exceeds the limit of {MAX_TABLE_ROW_BYTE_COUNT} bytes", record.start_line
            )


def _trim_cells(cells: Any, name: str) -> Any:
    """Return binary cells again, with null for an empty one."""
    texts = convert_text(cells, name)
    return pc.if_else(pc.equal(texts, ""), None, texts).view(pa.binary())


def _remove_quotes(cells: Any) -> Any:
    is_quoted = pc.match_substring_regex(cells, '^".*"$')
    if not is_quoted.true_count:
        return cells
    contents = pc.replace_substring_regex(cells, '^"(.*)"$', r"\1")
    return pc.if_else(is_quoted, pc.replace_substring(contents, '""', '"'), cells)


def _match_rows(arrays: list[Any], match_cells: Callable[[Any], Any]) -> NDArray[np.bool_]:
    """Return a mask of the rows in which all cells match."""
    is_match = np.ones(len(arrays[0]), np.bool_)
    for cells in arrays:
        matches = match_cells(cells.view(pa.string()).fill_null(""))
        is_match &= matches.to_numpy(zero_copy_only=False)
        if not is_match.any():
            break
    return is_match


def _is_blank(cells: Any) -> Any:
    return pc.equal(pc.ascii_trim_whitespace(cells), "")


def _refuse_header_rows(arrays: list[Any], header_cells: Sequence[str]) -> None:
    """Refuse a row that has the header's cells in any order."""

    def normalize_cells(cells: Any) -> Any:
        trimmed = pc.ascii_trim(cells.view(pa.string()).fill_null(""), HEADER_PADDING)
        return pc.ascii_lower(trimmed).view(pa.binary())

    if all(is_number(cell) for cell in header_cells if cell):  # Such a row may be data.
        return
    header = normalize_cells(pa.array(header_cells))
    is_match = _match_rows(arrays, lambda cells: pc.is_in(normalize_cells(cells), header))
    for index in np.flatnonzero(is_match).tolist():
        row = normalize_cells(pa.concat_arrays([cells.slice(index, 1) for cells in arrays]))
        if row.sort().equals(header.sort()):
            raise InvalidRowError(
                "the row repeats the header; pass concatenated parts as separate files, or use "
                "Parquet if the row is data",
                index,
            )


def _refuse_total_row(arrays: list[Any]) -> None:
    """Refuse a last row that has only numbers after a word such as Total, which no other has."""
    index = len(arrays[0]) - 1
    if index < 0:
        return
    texts = ((cells, (cells[index].as_py() or b"").decode(errors="replace")) for cells in arrays)
    filled = ((cells, text.strip()) for cells, text in texts if text.strip())
    cells, title = next(filled, (arrays[0], ""))
    if TOTAL_TITLE.fullmatch(title) and pc.equal(cells, cells[index]).true_count == 1:
        others = [text for _, text in filled]
        if others and all(map(is_number, others)):
            raise InvalidRowError(
                f"the last row starts with {quote_text(title)} and may be a total of the other "
                "rows; remove it, or move it up if it is data",
                index,
            )
