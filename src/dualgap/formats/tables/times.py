"""Converts the columns of --time-column to intervals, as docs/input.md defines."""

import contextlib
import re
from collections.abc import Mapping
from datetime import datetime
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.tables.arrow_types import decode_cells
from dualgap.formats.tables.cells import convert_text
from dualgap.formats.text import quote_text
from dualgap.schema.column_types import FLOAT, ZONE_PATTERN, count_nanoseconds
from dualgap.schema.specification import EventTime

Seconds = NDArray[np.float64]  # Since 1970 UTC, or NaN for a cell that is no time.

MIN_SECONDS, MAX_SECONDS = -62_135_596_800, 253_402_300_799  # The years 1 to 9999.
# Smaller numbers, which would precede March 1973, are indices of hours or days.
MIN_EPOCH_SECONDS = 1e8
UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
DATE_AND_TIME = re.compile(
    r"(?:(\d{4})[-/](\d\d?)[-/](\d\d?)|((?:19|20)\d\d)(\d\d)(\d\d))"
    r"(?:[-T_ ]?(\d\d?)(?:(?P<separator>[-:]?)(\d\d?)(?:(?P=separator)(\d\d)(?:[.,]\d+)?)?)?"
    rf" ?({ZONE_PATTERN})?)?",
    re.ASCII,
)


def convert_times(
    columns: Mapping[str, Any],
    event_time: EventTime,
    directories: Mapping[str, str],
    weights: NDArray[np.float64] | None,
) -> NDArray[np.int64]:
    """Return Rows.times, without the rows of weight 0. directories has the constant columns."""
    names = event_time.columns
    is_constant = directories.keys() >= set(names)
    parts = [decode_cells(columns[name][: 1 if is_constant else None], name) for name in names]
    cells = parts[0]
    if len(parts) > 1:
        cells = pc.binary_join_element_wise(*map(_format_part, parts, names), "-")
    is_text = is_constant or len(parts) > 1
    seconds = _parse_texts(cells) if is_text else _convert_cells(cells, names[0])
    if not (is_valid := (seconds >= MIN_SECONDS) & (seconds <= MAX_SECONDS)).all():
        row, name = int(is_valid.argmin()), quote_text(",".join(names))
        if not (text := _format_part(cells[row : row + 1], names[0])[0].as_py()):
            raise InvalidRowError(f"time column {name} has no value", row)
        raise InvalidRowError(
            f"time column {name} has {quote_text(text)}; expected a date, a timestamp such as "
            "2024-01-31T23:59:00Z, or seconds or milliseconds since 1970",
            row,
        )
    starts = seconds.astype(np.int64) // event_time.resolution * event_time.resolution
    starts = np.maximum(starts, MIN_SECONDS)
    starts = starts.repeat(len(columns[names[0]])) if is_constant else starts
    return starts if weights is None else starts[weights > 0]


def _format_part(cells: Any, name: str) -> Any:
    if pa.types.is_nested(cells.type):
        raise InvalidInputError(f"time column {quote_text(name)} has the type {cells.type}")
    # Arrow could not format every timestamp, nor find every time zone.
    return convert_text(
        cells.view(pa.int64()) if pa.types.is_timestamp(cells.type) else cells, name
    )


def _convert_cells(cells: Any, name: str) -> Seconds:
    if pa.types.is_date(cells.type):
        cells = cells.cast(pa.timestamp("s"), safe=False)
    if pa.types.is_timestamp(cells.type):
        counts = cells.view(pa.int64()).fill_null(0).to_numpy()
        seconds = (counts // UNITS_PER_SECOND[cells.type.unit]).astype(np.float64)
        return np.where(cells.is_null().to_numpy(zero_copy_only=False), np.nan, seconds)
    if not (pa.types.is_integer(cells.type) or pa.types.is_floating(cells.type)):
        cells = _format_part(cells, name)
    is_text = cells.type == pa.string()
    timestamp_types = [pa.timestamp("us", "UTC"), pa.timestamp("us")] if is_text else []
    for cell_type in pa.int64(), pa.float64(), *timestamp_types:
        with contextlib.suppress(pa.ArrowInvalid):
            cells[:1].cast(cell_type)  # A failing cast is slow for every cell.
            convert = _convert_cells if cell_type in timestamp_types else _convert_numbers
            return convert(cells.cast(cell_type), name)
    cells = cells.cast(pa.string())
    # Without fractions, few cells are distinct.
    return _parse_texts(pc.replace_substring_regex(cells, r"(:\d\d)[.,]\d+", r"\1"), name)


def _convert_numbers(cells: Any, name: str) -> Seconds:
    """The magnitude decides the unit. 8, 12 and 14 digits that start with a year are dates."""
    numbers = cells.fill_null(0).to_numpy()
    seconds = _divide_by_units(numbers)
    is_compact = np.zeros(len(numbers), bool)
    for scale in 1e4, 1e8, 1e10:
        is_compact |= (numbers >= 1900 * scale) & (numbers < 2100 * scale)
    if is_compact.any():
        texts = pa.array(numbers[is_compact].astype(np.int64)).cast(pa.string())
        seconds[is_compact] = _parse_texts(texts)
    if len(numbers) > 1 and ((numbers >= 1900e6) & (numbers < 2100e6)).all():
        texts = cells.unique().cast(pa.int64(), safe=False).cast(pa.string()).to_pylist()
        if all(_parse_date(text) is not None for text in texts):
            raise InvalidInputError(
                f"time column {quote_text(name)} has numbers such as {texts[0]}, which may be "
                "YYYYMMDDHH or seconds since 1970; write them like 2024-01-31T23"
            )
    return seconds


def _divide_by_units(numbers: NDArray[Any]) -> Seconds:
    """Integers are divided exactly, because float64 would round nanoseconds up."""
    divisors = np.array(list(UNITS_PER_SECOND.values()))
    indices = (MIN_EPOCH_SECONDS * divisors[1:]).searchsorted(numbers, "right")
    with np.errstate(invalid="ignore"):
        return np.where(numbers >= MIN_EPOCH_SECONDS, numbers // divisors[indices], np.nan)


def _parse_texts(cells: Any, cell_column: str | None = None) -> Seconds:
    """Ten digits are seconds in a cell_column, and elsewhere YYYYMMDDHH if that is valid."""

    def parse_text(text: str) -> float:
        is_epoch = cell_column and len(text) == 10 and text.isdigit()
        if not is_epoch and (seconds := _parse_date(text)) is not None:
            return seconds
        return _divide_by_units(np.array([float(text)]))[0] if FLOAT.fullmatch(text) else np.nan

    encoded = cells.fill_null("").dictionary_encode()
    distinct = np.array(list(map(parse_text, encoded.dictionary.to_pylist())), np.float64)
    return np.asarray(distinct[encoded.indices.to_numpy()])


def _parse_date(text: str) -> int | None:
    if not (match := DATE_AND_TIME.fullmatch(text)) or (text.isdigit() and len(text) % 2):
        return None
    *date, hour, _, minute, second, zone = match.groups("")
    year, month, day = filter(None, date)
    clock = f"{hour:0>2}:{minute:0>2}:{min(second, '59'):0>2}{zone.removeprefix('UTC')}"
    try:
        instant = datetime.fromisoformat(f"{year}-{month:0>2}-{day:0>2}T{clock}")
    except ValueError:
        return None
    return None if clock >= "24" else count_nanoseconds(instant) // 10**9
