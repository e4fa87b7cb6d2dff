"""Assembles a time from parts. A part's name and the form of its value give its units."""

import functools
import math
import re
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np

from dualgap.formats.tables.time_values import (
    TimeFields,
    convert_time_numbers,
    count_seconds,
    parse_clock,
    parse_date,
)
from dualgap.formats.text import quote_text

UNIT_NAMES = "year", "month", "day", "hour", "minute", "second"
YEAR, MONTH, DAY, HOUR, MINUTE, SECOND = range(len(UNIT_NAMES))
MIN_VALUES = 1, 1, 1, 0, 0, 0
# m and mm are months or minutes, so only their position in a list decides.
UNITS = {
    **dict.fromkeys(("year", "yr", "yyyy", "y"), YEAR),
    **dict.fromkeys(("month", "mon"), MONTH),
    **dict.fromkeys(("day", "dd", "d", "date", "dt", "ds"), DAY),
    **dict.fromkeys(("hour", "hr", "hh", "h"), HOUR),
    **dict.fromkeys(("minute", "min"), MINUTE),
    "second": SECOND,
}
YEAR_AND_MONTH = re.compile(r"(\d{4})(?:[-/._](\d\d?))?|((?:19|20)\d\d)(\d\d)", re.ASCII)
WHOLE_NUMBER = re.compile(r"(\d{1,23})(?:\.0+)?", re.ASCII)
LIST_ADVICE = "list all parts in --time-column, the date or the year first"


class TimePart(NamedTuple):
    """fields start at first_unit. Those from stop_unit on may be padding, as midnight in a date."""

    first_unit: int
    stop_unit: int
    fields: TimeFields


@functools.lru_cache(maxsize=1024)
def split_name(name: str) -> tuple[int | None, tuple[str, ...]]:
    """Return the unit that a name such as event_hour has, and its other words.

    hour_of_day has no other words, because the day is the next coarser unit. day_of_week has some.
    """
    words, suffix = _split_words(name)
    units = {UNITS[word] for word in words if word in UNITS}
    unit = units.pop() if len(units) == 1 else None
    if unit and [UNITS.get(word) for word in suffix[1:]] == [unit - 1]:
        suffix = []
    return unit, (*(word for word in words if word not in UNITS), *suffix)


def _split_words(name: str) -> tuple[list[str], list[str]]:
    """Return the words before "of", and the others."""
    words = re.split(r"[\W_]+", name)
    index = words.index("of", 1) if "of" in words[1:] else len(words)
    return words[:index], words[index:]


@functools.lru_cache(maxsize=1024)
def _find_modifier_unit(name: str) -> int | None:
    """Return the unit of a name in which another word follows it, such as day_part."""
    return None if _split_words(name)[0][-1] in UNITS else split_name(name)[0]


@functools.lru_cache(maxsize=4096)
def parse_part(name: str, value: str | TimeFields, default_unit: int = YEAR) -> TimePart | None:
    """value is text or a typed timestamp. default_unit applies if name has no unit."""
    named_unit = split_name(name)[0]
    unit = default_unit if named_unit is None else named_unit
    if isinstance(value, str):
        value = match[1] if (match := WHOLE_NUMBER.fullmatch(value)) else value
        if match and len(value) <= 2:
            return TimePart(unit, unit + 1, TimeFields((int(value),))) if unit > YEAR else None
        if unit < HOUR and (month := YEAR_AND_MONTH.fullmatch(value)):
            values = tuple(map(int, filter(None, month.groups())))
            return TimePart(YEAR, len(values), TimeFields(values))
        if default_unit == MONTH and (date := parse_date(f"2000-{value}")):
            return TimePart(MONTH, len(date.values), TimeFields(date.values[MONTH:], date.zone))
        if (unit == HOUR or ":" in value) and (clock := parse_clock(value)):
            return TimePart(HOUR, HOUR + len(clock.values), clock)
    if not (fields := _parse_whole_time(value) if isinstance(value, str) else value):
        return None
    stop_unit = MINUTE if len(fields.values) == MINUTE or named_unit == HOUR else HOUR
    return TimePart(YEAR, named_unit + 1 if named_unit in (YEAR, MONTH) else stop_unit, fields)


def _parse_whole_time(text: str) -> TimeFields | None:
    if (fields := parse_date(text)) or not WHOLE_NUMBER.fullmatch(text):
        return fields
    seconds = convert_time_numbers(np.array([float(text)]), True)[0]
    return None if math.isnan(seconds) else split_datetime(datetime.fromtimestamp(seconds, UTC))


def split_datetime(value: datetime) -> TimeFields:
    return TimeFields(value.timetuple()[: len(UNIT_NAMES)], value.tzinfo)


def assemble_time(names: Sequence[str], values: Sequence[str | TimeFields | None]) -> float:
    """Return the seconds since 1970, or raise ValueError with the cause.

    A part whose name has no unit follows the previous one, as does day_part after a day. Parts that
    state one unit must agree.
    """
    fields: dict[int, int] = {}
    padding: dict[int, int] = {}
    zone, next_unit = None, YEAR
    for name, value in zip(names, values, strict=True):
        if not value:
            raise ValueError(f"{quote_text(name)} has no value")
        unit_name = "" if _find_modifier_unit(name) in fields else name
        if not (part := parse_part(unit_name, value, next_unit)) or part.first_unit > SECOND:
            raise ValueError(
                f"{quote_text(name)} is no date, no clock such as 03:59 or 0359, and no later "
                f"field of one or two digits; {LIST_ADVICE}"
            )
        stated = part.fields.values
        for unit, field in enumerate(stated, part.first_unit):
            if unit >= part.stop_unit and stated[unit:] == MIN_VALUES[unit : len(stated)]:
                padding[unit] = field
            elif fields.setdefault(unit, field) != field:
                raise ValueError(
                    f"the parts differ in the {UNIT_NAMES[unit]}; list only the right ones in "
                    "--time-column, or end the name of the date with a comma"
                )
        zone, next_unit = part.fields.zone or zone, part.stop_unit
    fields = padding | fields
    try:
        ordered = tuple(map(fields.__getitem__, range(max(DAY, *fields) + 1)))
    except KeyError as error:
        raise ValueError(f"no part has the {UNIT_NAMES[error.args[0]]}; {LIST_ADVICE}") from None
    if math.isnan(seconds := count_seconds(TimeFields(ordered, zone))):
        raise ValueError("a field is out of range")
    return seconds
