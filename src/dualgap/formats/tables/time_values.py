"""Parses one text or number that states a whole time. Fields have a fixed width or a separator."""

import re
from datetime import UTC, datetime
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.schema.column_types import ZONE_PATTERN

Seconds = NDArray[np.float64]  # Since 1970 UTC, or NaN for a cell that is no time.

UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
# Smaller numbers, which would precede March 1973, are indices of hours or days.
MIN_EPOCH_SECONDS = 1e8
# Other encodings fall outside: .NET ticks in 1990, YYMMDDHHMM after 2050, YYMMDDHHMMSS in 1978.
PLAUSIBLE_YEARS = 1991, 2050
PLAUSIBLE_SECONDS = [datetime(year, 1, 1, tzinfo=UTC).timestamp() for year in PLAUSIBLE_YEARS]
# Once a dataset has shown the encoding, a file may come from a wrong clock, up to the year 2286.
MAX_LATER_EPOCH_SECONDS = 1e10
# A number that starts with 19 or 20 is a date, unless it may be an epoch of the 2030s.
COMPACT_DIGIT_COUNTS, EPOCH_DIGIT_COUNTS = (8, 12, 14, 17, 20, 23), (10, 13, 16, 19)
MIN_AMBIGUOUS_SECONDS = 1_900_000_000
# DDMMYYYYHHMMSS and MMDDYYYYHHMMSS of January, as milliseconds, end here.
MAX_YEAR_LAST_SECONDS = 1_320_000_000
HOUR_DIGIT_COUNT, SECOND_DIGIT_COUNT = len("YYYYMMDDHH"), len("YYYYMMDDHHMMSS")
YEAR_BOUNDS = np.array([(19 * 10**power, 21 * 10**power) for power in range(6, 22)], float).ravel()

DATE = re.compile(r"(\d{4})[-/._](\d\d?)[-/._](\d\d?)|((?:19|20)\d\d)(\d\d)(\d\d)", re.ASCII)
CLOCK = re.compile(
    r"(?:(\d\d?)(?:(?P<separator>[-:_])(\d\d?)(?:(?P=separator)(\d\d)(?:[.,]\d+)?)?)?"
    r"|(\d\d)(\d\d)(?:(\d\d)(?:[.,]\d+|(?:\d{3}){1,3})?)?)"
    rf" ?({ZONE_PATTERN})?",
    re.ASCII,
)
ZONE = re.compile(rf" ?({ZONE_PATTERN})", re.ASCII)


class TimeFields(NamedTuple):
    """values are those of consecutive units, as the arguments of datetime. zone is a tzinfo."""

    values: tuple[int, ...]
    zone: Any = None


def parse_clock(text: str) -> TimeFields | None:
    if not (match := CLOCK.fullmatch(text)):
        return None
    hour, _, *others, zone = match.groups()
    return TimeFields(tuple(map(int, filter(None, (hour, *others)))), _parse_zone(zone))


def parse_date(text: str) -> TimeFields | None:
    """Parse a date with an optional clock or zone. The values may be out of range."""
    if not (match := DATE.match(text)):
        return None
    date, rest = tuple(map(int, filter(None, match.groups()))), text[match.end() :]
    if not rest:
        return TimeFields(date)
    if rest[0] in "-T_ ":
        clock = parse_clock(rest[1:])
    else:
        is_fixed_width = rest[:2].isdigit() and len(rest) > 1 and len(match[2] or "00") == 2
        clock = parse_clock(rest) if is_fixed_width else None
    if clock:
        return TimeFields(date + clock.values, clock.zone)
    return TimeFields(date, _parse_zone(zone[1])) if (zone := ZONE.fullmatch(rest)) else None


def _parse_zone(text: str | None) -> Any:
    if not text:
        return None
    return UTC if text in ("Z", "UTC") else datetime.fromisoformat(f"1970-01-01T00{text}").tzinfo


def count_seconds(fields: TimeFields | None) -> float:
    """fields start with the year. Return NaN if one is out of range. A leap second counts as 59."""
    if not fields:
        return np.nan
    year, month, day, hour, minute, second = (*fields.values, 0, 0, 0)[:6]
    second -= second == 60
    try:
        return datetime(year, month, day, hour, minute, second, 0, fields.zone or UTC).timestamp()
    except ValueError:
        return np.nan


def convert_time_numbers(
    numbers: NDArray[Any], is_partition: bool, is_first_import: bool = True
) -> Seconds:
    """A number is a compact date or an epoch. YYYYMMDDHH is a date only as a partition value.

    A few implausible or ambiguous epochs are from wrong clocks, and the window ignores them. If
    they and the dates are most of numbers, the column has another encoding, and they are invalid.
    """
    seconds = _divide_by_units(numbers)
    if ((seconds >= MAX_YEAR_LAST_SECONDS) & (seconds < MIN_AMBIGUOUS_SECONDS)).all():
        return seconds
    max_seconds = PLAUSIBLE_SECONDS[1] if is_first_import else MAX_LATER_EPOCH_SECONDS
    is_doubtful = (seconds < PLAUSIBLE_SECONDS[0]) | (seconds >= max_seconds)
    date_count = 0
    bounds = YEAR_BOUNDS.searchsorted(numbers, "right")
    for bound in np.flatnonzero(np.bincount(bounds)[1::2]).tolist():
        digit_count, is_selected = len("YYYYMMDD") + bound, bounds == 2 * bound + 1
        dates = _parse_compact_dates(numbers[is_selected], digit_count)
        is_date = ~np.isnan(dates)
        if digit_count not in EPOCH_DIGIT_COUNTS:
            seconds[is_selected] = dates if digit_count in COMPACT_DIGIT_COUNTS else np.nan
            is_doubtful[is_selected] = False
            date_count += int(is_date.sum())
        elif is_partition and digit_count == HOUR_DIGIT_COUNT:
            seconds[is_selected] = np.where(is_date, dates, seconds[is_selected])
        else:
            is_doubtful[is_selected] = is_date
    if is_first_import:
        is_doubtful |= find_year_last_times(numbers) | find_short_year_times(numbers)
    if 2 * (date_count + is_doubtful.sum()) > len(numbers):
        seconds[is_doubtful] = np.nan
    return seconds


def find_year_last_times(numbers: NDArray[Any]) -> NDArray[np.bool_]:
    """Tell which may be DDMMYYYYHHMMSS or MMDDYYYYHHMMSS without its leading zero.

    A fraction of 3 or 6 digits may follow. These have the digit counts of epochs.
    """
    flags = np.zeros(len(numbers), bool)
    for divisor in 1, 10**3, 10**6:
        is_selected = (numbers >= 10**12 * divisor) & (numbers < min(10**13 * divisor, 2**63 - 1))
        digits = (numbers[is_selected] // divisor).astype(np.int64)
        second_field, year = digits // 10**10 % 100, digits // 10**6 % 10**4
        is_date = (second_field >= 1) & (second_field <= 31)
        is_date &= (year >= PLAUSIBLE_YEARS[0]) & (year < PLAUSIBLE_YEARS[1])
        is_clock = (digits // 10**4 % 100 < 24) & (digits // 100 % 100 < 60) & (digits % 100 < 60)
        flags[is_selected] = is_date & is_clock
    return flags


def find_short_year_times(numbers: NDArray[Any]) -> NDArray[np.bool_]:
    """Tell which may be YYMMDDHHMM from 2019 on. Earlier ones are the epochs of 2008 to 2029."""
    is_selected = (numbers >= MIN_AMBIGUOUS_SECONDS) & (numbers < PLAUSIBLE_SECONDS[1])
    flags, digits = np.zeros(len(numbers), bool), numbers[is_selected].astype(np.int64)
    flags[is_selected] = ~np.isnan(_parse_compact_dates(digits + 20 * 10**10, len("YYYYMMDDHHMM")))
    return flags


def _divide_by_units(numbers: NDArray[Any]) -> Seconds:
    """Integers are divided exactly, because float64 would round nanoseconds up."""
    divisors = np.array(list(UNITS_PER_SECOND.values()))
    indices = (MIN_EPOCH_SECONDS * divisors[1:]).searchsorted(numbers, "right")
    with np.errstate(invalid="ignore"):
        return np.where(numbers >= MIN_EPOCH_SECONDS, numbers // divisors[indices], np.nan)


def _parse_compact_dates(numbers: NDArray[Any], digit_count: int) -> Seconds:
    """Omit a second's fraction. An odd digit_count is read with an hour of one digit."""
    divisor = 10 ** max(0, digit_count - SECOND_DIGIT_COUNT)
    if numbers.dtype.kind == "f" and divisor > 1:
        numbers = np.nextafter(numbers, np.inf)  # It may be rounded down into the previous second.
    distinct, indices = np.unique((numbers // divisor).astype(np.int64), return_inverse=True)
    texts = map(str, distinct.tolist())
    padded = (f"{text[:8]}0{text[8:]}" if len(text) % 2 else text for text in texts)
    return np.array([count_seconds(parse_date(text)) for text in padded])[indices]
