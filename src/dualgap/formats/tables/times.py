"""Converts the columns of --time-column to intervals, as docs/input.md defines."""

import contextlib
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import lru_cache, partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.source import ReadRequest
from dualgap.formats.tables.arrow_types import TEXT_TYPES, decode_cells, normalize_name
from dualgap.formats.tables.cells import convert_text
from dualgap.formats.tables.time_columns import list_partition_samples
from dualgap.formats.tables.time_parts import assemble_time, split_datetime
from dualgap.formats.tables.time_values import (
    EPOCH_DIGIT_COUNTS,
    MIN_EPOCH_SECONDS,
    PLAUSIBLE_YEARS,
    UNITS_PER_SECOND,
    Seconds,
    TimeFields,
    convert_time_numbers,
    count_seconds,
    find_short_year_times,
    find_year_last_times,
    parse_date,
)
from dualgap.formats.text import quote_text
from dualgap.schema.column_types import FLOAT
from dualgap.schema.specification import EventTime

NumberConverter = Callable[[NDArray[Any]], Seconds]

MIN_SECONDS, MAX_SECONDS = -62_135_596_800, 253_402_300_799  # The years 1 to 9999.
# Each batch of an unsorted file may have all 86,400 clocks of a day.
MAX_CACHED_TIME_COUNT = 100_000


def convert_times(
    columns: Mapping[str, Any],
    event_time: EventTime,
    request: ReadRequest,
    constant_names: Collection[str],
    weights: NDArray[np.float64] | None,
    sample_texts: Callable[[str], Sequence[str]] = lambda name: (),
) -> NDArray[np.int64]:
    """Return Rows.times, without the rows of weight 0. Directories have the constant_names.

    sample_texts returns a column's first cells. A batch may be only the file's last line, which
    cannot tell a wrong clock from another encoding of the column.
    """
    names, row_count = event_time.columns, len(next(iter(columns.values())))
    texts = {normalize_name(key): text for key, text in request.find_partition_values().items()}
    partition_names = list_partition_samples(request).keys()
    is_constant = all(name in constant_names for name in names)
    parts = [
        pa.repeat(texts[name], min(row_count, 1) if is_constant else row_count)
        if name in constant_names
        else _decode_part(columns[name], name)
        for name in names
    ]
    if len(parts) > 1:
        # A file that precedes a table's partitioning by the hour may have only the date.
        seconds = _assemble_times(parts, names, partition_names - texts.keys())
    else:
        convert_numbers = partial(
            convert_time_numbers,
            is_partition=names[0] in partition_names,
            is_first_import=not request.known_specification.event_time,
        )
        seconds = _convert_cells(parts[0], names[0], convert_numbers)
        if not is_constant and _has_invalid_epoch(parts[0], seconds, names[0]):
            sample = pa.array(sample_texts(names[0]), pa.string())
            cells = pa.concat_arrays([sample, convert_text(parts[0], names[0])])
            seconds = _convert_cells(cells, names[0], convert_numbers)[len(sample) :]
    if not (is_valid := (seconds >= MIN_SECONDS) & (seconds <= MAX_SECONDS)).all():
        row = int(is_valid.argmin())
        cause = _describe_invalid_row([cells[row : row + 1] for cells in parts], names)
        raise InvalidRowError(f"time column {quote_text(','.join(names))} has {cause}", row)
    starts = seconds.astype(np.int64) // event_time.resolution * event_time.resolution
    starts = np.maximum(starts, MIN_SECONDS)
    starts = starts.repeat(row_count) if is_constant else starts
    return starts if weights is None else starts[weights > 0]


def _decode_part(cells: Any, name: str) -> Any:
    cells = decode_cells(cells, name)
    if pa.types.is_nested(cells.type) or pa.types.is_duration(cells.type):
        raise InvalidInputError(f"time column {quote_text(name)} has the type {cells.type}")
    return cells


def _has_invalid_epoch(cells: Any, seconds: Seconds, name: str) -> bool:
    rows = np.flatnonzero(np.isnan(seconds))[:1]
    if not (len(rows) and cells.type in TEXT_TYPES):
        return False
    return _is_epoch(convert_text(cells, name)[rows[0]].as_py() or "")


def _is_epoch(text: str) -> bool:
    return bool(FLOAT.fullmatch(text)) and float(text) >= MIN_EPOCH_SECONDS


def _describe_invalid_row(parts: Sequence[Any], names: Sequence[str]) -> str:
    if len(parts) > 1:
        values = [_encode_part(*item)[0][0] for item in zip(parts, names, strict=True)]
        try:
            assemble_time(names, values)
        except ValueError as error:
            return f"{quote_text(','.join(map(_format_value, values)))}: {error}"
    # Arrow could not format every timestamp, nor find every time zone.
    cells = parts[0].view(pa.int64()) if pa.types.is_timestamp(parts[0].type) else parts[0]
    if not (text := convert_text(cells, names[0])[0].as_py()):
        return "no value"
    if not _is_epoch(text):
        return (
            f"{quote_text(text)}; expected a date, a timestamp such as 2024-01-31T23:59:00Z, or "
            "seconds or milliseconds since 1970"
        )
    first_year, stop_year = PLAUSIBLE_YEARS
    cause = f"is no date of fixed width, nor an epoch from {first_year} to {stop_year - 1}"
    digits = f"{float(text):.0f}"
    if len(digits) in EPOCH_DIGIT_COUNTS and parse_date(digits[:8]):
        cause = "may start with YYYYMMDDHH or seconds since 1970"
    elif find_year_last_times(np.array([float(text)]))[0]:
        cause = "may be DDMMYYYYHHMMSS, MMDDYYYYHHMMSS or an epoch"
    elif find_short_year_times(np.array([float(text)]))[0]:
        cause = "may be YYMMDDHHMM or an epoch"
    return f"{quote_text(text)}, which {cause}; write it like 2024-01-31T23:59"


def _format_value(value: str | TimeFields | None) -> str:
    if isinstance(value, TimeFields):
        return "{:04}-{:02}-{:02}T{:02}:{:02}:{:02}".format(*value.values)
    return value or ""


def _assemble_times(
    parts: Sequence[Any], names: Sequence[str], optional: Collection[str]
) -> Seconds:
    """Assemble each distinct combination once. A null of the optional names counts as 0."""
    distinct_values, part_indices = zip(*map(_encode_part, parts, names), strict=True)
    keys = np.zeros(len(parts[0]), np.int64)
    for values, indices in zip(distinct_values, part_indices, strict=True):
        encoded = pa.array(keys * len(values) + indices).dictionary_encode()
        keys = encoded.indices.to_numpy().astype(np.int64)
    rows = np.zeros(len(encoded.dictionary), np.int64)
    rows[keys] = np.arange(len(keys))
    combinations = (
        [values[index] or ("0" if name in optional else None) for index in indices[rows].tolist()]
        for name, values, indices in zip(names, distinct_values, part_indices, strict=True)
    )
    assemble = partial(_assemble_combination, tuple(names))
    seconds = np.fromiter(map(assemble, *combinations), np.float64, len(rows))
    for name, values, indices in zip(names, distinct_values, part_indices, strict=True):
        valid_indices = np.unique(indices[rows[~np.isnan(seconds)]]).tolist()
        _require_fixed_width([values[index] for index in valid_indices], name)
    return seconds[keys]


@lru_cache(maxsize=MAX_CACHED_TIME_COUNT)
def _assemble_combination(names: tuple[str, ...], *values: str | TimeFields | None) -> float:
    try:
        return assemble_time(names, values)
    except ValueError:
        return np.nan


def _require_fixed_width(values: Sequence[Any], name: str) -> None:
    """As integers, 00:15 is 15 beside 1230, and 00:12:30 is 1230 beside 123000."""
    texts = (value for value in values if isinstance(value, str) and value.isdigit())
    examples = {max(2, len(text)): text for text in texts if len(text) <= len("HHMMSS")}
    if len(examples) > 1:
        raise InvalidInputError(
            f"time column {quote_text(name)} has numbers of several widths, such as "
            f"{' and '.join(examples.values())}; write a clock like 03:59, or with leading zeros"
        )


def _encode_part(cells: Any, name: str) -> tuple[list[Any], NDArray[Any]]:
    """Return the distinct texts or TimeFields, and the index of each cell among them."""
    if pa.types.is_timestamp(cells.type):
        seconds = _convert_timestamps(cells)
        is_invalid = ~((seconds > MIN_SECONDS) & (seconds < MAX_SECONDS))
        counts = pa.array(np.nan_to_num(seconds).astype(np.int64), mask=is_invalid)
        cells = counts.view(pa.timestamp("s", cells.type.tz))
    elif not (pa.types.is_integer(cells.type) or pa.types.is_date(cells.type)):
        cells = _strip_fractions(convert_text(cells, name))
    encoded = cells.dictionary_encode(null_encoding="encode")
    distinct, indices = encoded.dictionary, encoded.indices.to_numpy()
    if not pa.types.is_timestamp(cells.type):
        return convert_text(distinct, name).to_pylist(), indices
    try:
        return [value and split_datetime(value) for value in distinct.to_pylist()], indices
    except (OverflowError, pa.ArrowInvalid) as error:  # The time zone may be unknown.
        raise InvalidInputError(f"time column {quote_text(name)} is invalid: {error}") from None


def _strip_fractions(cells: Any) -> Any:
    """Without fractions of a second, few cells are distinct."""
    return pc.replace_substring_regex(cells, r"(:\d\d)[.,]\d+", r"\1")


def _convert_timestamps(cells: Any) -> Seconds:
    counts = cells.view(pa.int64()).fill_null(0).to_numpy()
    seconds = (counts // UNITS_PER_SECOND[cells.type.unit]).astype(np.float64)
    return np.where(cells.is_null().to_numpy(zero_copy_only=False), np.nan, seconds)


def _convert_cells(cells: Any, name: str, convert_numbers: NumberConverter) -> Seconds:
    if pa.types.is_date(cells.type):
        cells = cells.cast(pa.timestamp("s"), safe=False)
    if pa.types.is_timestamp(cells.type):
        return _convert_timestamps(cells)
    if not (pa.types.is_integer(cells.type) or pa.types.is_floating(cells.type)):
        cells = convert_text(cells, name)
    is_text = cells.type == pa.string()
    timestamp_types = [pa.timestamp("us", "UTC"), pa.timestamp("us")] if is_text else []
    for cell_type in pa.int64(), pa.float64(), *timestamp_types:
        with contextlib.suppress(pa.ArrowInvalid):
            cells[:1].cast(cell_type)  # A failing cast is slow for every cell.
            if cell_type in timestamp_types:
                return _convert_timestamps(cells.cast(cell_type))
            return convert_numbers(cells.cast(cell_type).fill_null(0).to_numpy())
    return _parse_texts(_strip_fractions(cells.cast(pa.string())), convert_numbers)


def _parse_texts(cells: Any, convert_numbers: NumberConverter) -> Seconds:
    encoded = cells.fill_null("").dictionary_encode()
    texts, indices = encoded.dictionary.to_pylist(), encoded.indices.to_numpy()
    numbers = np.array([float(text) if FLOAT.fullmatch(text) else 0.0 for text in texts])[indices]
    seconds = np.array([count_seconds(parse_date(text)) for text in texts])[indices]
    if numbers.any():
        seconds = np.where(numbers, convert_numbers(numbers), seconds)
    return np.asarray(seconds)
