"""Selects the columns and Hive directories that hold the event time of a table."""

import re
from collections.abc import Mapping, Sequence
from itertools import count

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.formats.source import ReadRequest
from dualgap.formats.tables.arrow_types import normalize_name
from dualgap.formats.tables.table_schema import TableSchema, format_names
from dualgap.formats.tables.time_parts import (
    DAY,
    HOUR,
    LIST_ADVICE,
    MONTH,
    YEAR,
    TimePart,
    assemble_time,
    parse_part,
    split_name,
)
from dualgap.formats.tables.time_values import TimeFields, count_seconds
from dualgap.formats.text import quote_text
from dualgap.schema.durations import DEFAULT_TIME_RESOLUTION, parse_duration
from dualgap.schema.specification import EventTime

HOURS_PER_DAY = 24
SECONDS_PER_UNIT = 86_400, 3600, 60, 1  # From DAY on.
STANDARD_NAMES = "month", "day", "hour", "hr", "hh", "h", "minute"
# These patterns only cause a refusal. They never add a partition to a time.
HOUR_NAME = re.compile(r"hour(?![a-z])|^(hours|hrs|hh24|time)$")
TIME_NAME = re.compile(r"time|hour(?!s)|hhmm|(^|_)ts$")
CLOCK_TEXT = re.compile(r"\d\d?:\d\d")
CENTURIES = "19", "20"


def resolve_event_time(schema: TableSchema, request: ReadRequest) -> EventTime | msgspec.UnsetType:
    """A single name is completed only at a dataset's first import, which fixes the columns.

    With a last comma, as in `dt,`, a clock is not required, so only STANDARD_NAMES add one.
    """
    options, stored = request.options, request.known_specification.event_time
    if request.model_specification:
        return msgspec.UNSET
    references = list(stored.columns if stored else ())
    if (text := options.time_column) is not None:
        references = [text] if normalize_name(text) in schema.names else text.split(",")
    names = [schema.find_column(item, "--time-column") for item in references if item]
    if not names:
        if options.time_resolution:
            raise InvalidInputError("--time-resolution needs --time-column")
        return msgspec.UNSET
    if stored and not options.time_resolution:
        resolution = stored.resolution
    else:
        duration = options.time_resolution or DEFAULT_TIME_RESOLUTION
        resolution = parse_duration("--time-resolution", duration)
    partitions, required_unit = list_partition_samples(request), DAY
    if len(references) == 1:
        required_unit += sum(resolution % seconds != 0 for seconds in SECONDS_PER_UNIT)
    needs_hour = required_unit >= HOUR
    if len(names) == 1 and stored and names[0] in stored.columns:
        names = [schema.find_column(name, "--time-column") for name in stored.columns]
        if needs_hour and options.time_column and not request.lake_file:
            _refuse_unstored_hour(partitions, names)
    elif len(names) == 1 and names[0] in partitions:
        names = _list_time_partitions(partitions, names[0], required_unit)
        if needs_hour:
            _refuse_omitted_clock(partitions, names)
    if repeated := [name for name in names if schema.names.count(name) > 1]:
        raise InvalidInputError(f"the time column {format_names(repeated)} occurs more than once")
    return EventTime(tuple(names), resolution)


def list_partition_samples(request: ReadRequest) -> dict[str, str]:
    """Return a value of each partition column, also if the file stores it, as those of Polars do.

    The result is equal for all files of a lake table, even if its partitioning has changed.
    """
    lake_file = request.lake_file
    values = lake_file.partition_samples if lake_file else request.find_partition_values().items()
    return {normalize_name(name): text.strip() for name, text in values}


def _list_time_partitions(
    partitions: Mapping[str, str], name: str, required_unit: int
) -> list[str]:
    """Complete name by the other parts of its time, as in dt=2024-01-31/hour=03."""
    part = _parse_partition(name, partitions[name])
    has_named_year = part and part.first_unit == YEAR and split_name(name)[0] is not None
    if has_named_year or _has_day(part) or name in _list_dates(partitions):
        return _complete_date(partitions, name, name, required_unit)
    candidates = _list_date_candidates(partitions, name)
    lists = [_complete_date(partitions, key, name, required_unit) for key in candidates]
    times = {_assemble_partitions(partitions, names) for names in lists}
    # Dates that agree in the first file may differ in later ones.
    if len(times) > 1 or (times != {None} and len({frozenset(names) for names in lists}) > 1):
        listed = format_names([key for key in partitions if key in candidates])
        raise InvalidInputError(
            f"the date of the time column {quote_text(name)} may be in any of {listed}; "
            f"{LIST_ADVICE}"
        )
    if times - {None}:
        return lists[0]
    if part and part.first_unit != YEAR:
        listed = format_names([f"{key}={text}" for key, text in partitions.items()])
        raise InvalidInputError(
            f"time column {quote_text(name)} has {quote_text(partitions[name])}; expected a date, "
            f"or a valid year, month and day in the partitions {listed}; {LIST_ADVICE}"
        )
    return _complete_date(partitions, name, name, required_unit)


def _parse_partition(name: str, text: str) -> TimePart | None:
    return parse_part(name, text) or parse_part(name, text, HOUR)


def _assemble_partitions(partitions: Mapping[str, str], names: Sequence[str]) -> float | None:
    try:
        return assemble_time(names, [partitions[name] for name in names])
    except ValueError:
        return None


def _has_day(part: TimePart | None) -> bool:
    return part is not None and part.first_unit == YEAR and len(part.fields.values) > DAY


def _has_words(name: str, words: tuple[str, ...]) -> bool:
    """Return whether name consists of a unit and words."""
    unit, other_words = split_name(name)
    return unit is not None and other_words == words


def _list_dates(partitions: Mapping[str, str]) -> list[str]:
    """Return the partitions that start a date.

    A year or a month with other words, as birth_year and campaign=2019, needs a month or a day
    below it. An epoch needs a unit in its name, because it may be an identifier.
    """
    dates: list[str] = []
    later_words: set[tuple[str, ...]] = set()
    for name, text in reversed(list(partitions.items())):
        (unit, words), part = split_name(name), parse_part(name, text)
        has_year = part and part.first_unit == YEAR
        is_calendar = has_year and (unit is not None or text.startswith(CENTURIES))
        if is_calendar and (_has_day(part) or not words or later_words & {words, ()}):
            dates.insert(0, name)
        if unit in (MONTH, DAY) and part and not _has_day(part):
            later_words.add(words)
    return dates


def _list_date_candidates(partitions: Mapping[str, str], name: str) -> list[str]:
    """Return the dates of which name may be a part, the nearest one first."""
    dates, words = _list_dates(partitions), split_name(name)[1]
    related = _select_nearest(partitions, [key for key in dates if _has_words(key, words)], name)
    if related and words:
        return related
    named = [key for key in dates if split_name(key)[0] is not None]
    plain = _select_nearest(partitions, [key for key in named if _has_words(key, ())], name)
    nearest = _select_nearest(partitions, dates, name)
    others = plain or [key for key in dates if _is_above(partitions, key, name)]
    return list(dict.fromkeys(nearest + others))


def _select_nearest(partitions: Mapping[str, str], dates: list[str], name: str) -> list[str]:
    """Return the last of dates above name, or all of them if none is above it."""
    return [key for key in dates if _is_above(partitions, key, name)][-1:] or dates


def _is_above(partitions: Mapping[str, str], first_name: str, second_name: str) -> bool:
    names = list(partitions)
    return names.index(first_name) < names.index(second_name)


def _belongs_to_date(partitions: Mapping[str, str], name: str, date_name: str) -> bool | None:
    """Return whether name is a part of date_name's time or of another date's, or None if unknown.

    event_hour belongs to event_date. A name without other words, such as hour, belongs to the
    nearest date above it, or to one without other words, such as dt.
    """
    unit, words = split_name(name)
    dates = [key for key in _list_dates(partitions) if key not in (name, date_name)]
    owners = [key for key in (date_name, *dates) if _has_words(key, words)]
    if unit is None or words:
        return date_name in owners if unit is not None and owners else None
    named = [key for key in dates if split_name(key)[0] is not None]
    ordered = [key for key in partitions if key in (date_name, *named)]
    owners += _select_nearest(partitions, ordered, name)
    if _is_above(partitions, date_name, name):
        return True if date_name in owners else None
    if date_name not in owners:
        return False
    return True if set(owners) == {date_name} else None


def _complete_date(
    partitions: Mapping[str, str], date_name: str, stated_name: str, required_unit: int
) -> list[str]:
    """Add stated_name, the STANDARD_NAMES below the date, and the missing required units.

    Other partitions stay features. Whether a clock is midnight decides nothing, so that all files
    get the same columns.
    """
    date = parse_part(date_name, partitions[date_name])
    stop_unit = date.stop_unit if date else HOUR
    has_clock = date is not None and len(date.fields.values) > HOUR
    units, required_units = {}, {}
    for name, text in partitions.items():
        unit = split_name(name)[0]
        if name == date_name or unit is None or unit < stop_unit:
            continue
        is_standard = name in STANDARD_NAMES and _is_above(partitions, date_name, name)
        if name == stated_name:
            units[name] = unit
        elif _belongs_to_date(partitions, name, date_name):
            if is_standard and not has_clock:
                units[name] = unit
            elif unit <= required_unit and (is_standard or not text or parse_part(name, text)):
                required_units[name] = unit
    # A name with the date's other words is added in any case, so that a disagreement is refused.
    units |= {
        name: unit
        for name, unit in required_units.items()
        if unit not in units.values() or split_name(name)[1]
    }
    if stated_name not in (date_name, *units):
        units[stated_name] = next(unit for unit in count(stop_unit) if unit not in units.values())
    return [date_name, *sorted(units, key=lambda name: (units[name], name))]


def _may_have_hour(name: str, text: str, date_seconds: float | None) -> bool:
    """Return whether the name and the value both suit a clock, or the value is one like 03:59."""
    if not (part := parse_part(name, text, HOUR)):
        return False
    is_hour = split_name(name)[0] == HOUR or bool(HOUR_NAME.search(name))
    values = part.fields.values
    if part.first_unit == YEAR and len(values) > HOUR:
        is_same_day = count_seconds(TimeFields(values[:HOUR])) == date_seconds
        return is_hour or (is_same_day and bool(TIME_NAME.search(name)))
    if part.first_unit != HOUR or values[0] >= HOURS_PER_DAY:
        return False
    return is_hour or bool((TIME_NAME.search(name) and len(text) > 1) or CLOCK_TEXT.match(text))


def _refuse_omitted_clock(partitions: Mapping[str, str], names: list[str]) -> None:
    """Without a partition such as local_hour=03, all rows of a day would be at midnight."""
    parts = (_parse_partition(name, partitions[name]) for name in names)
    if any(not part or part.first_unit + len(part.fields.values) > HOUR for part in parts):
        return
    date_seconds = _assemble_partitions(partitions, names)
    for name, text in partitions.items():
        if name in names or _belongs_to_date(partitions, name, names[0]) is False:
            continue
        if _may_have_hour(name, text, date_seconds):
            listed = ",".join(names)
            raise InvalidInputError(
                f"the partition {quote_text(f'{name}={text}')} may have the rows' hour; pass "
                f"--time-column {listed},{name} if it has, and else --time-column {listed}, "
                "with the last comma"
            )


def _refuse_unstored_hour(partitions: Mapping[str, str], names: list[str]) -> None:
    """The option would select a directory such as hour=03, but the dataset has only the date."""
    parts = [_parse_partition(name, partitions.get(name, "")) for name in names]
    if any(not part or any(part.fields.values[max(0, HOUR - part.first_unit) :]) for part in parts):
        return
    for name in partitions.keys() - set(names):
        part = parse_part(name, partitions[name]) if split_name(name) == (HOUR, ()) else None
        has_hour = part and part.first_unit == HOUR and any(part.fields.values)
        if has_hour and _belongs_to_date(partitions, name, names[0]):
            listed = ",".join(names)
            raise InvalidInputError(
                f"the dataset's time column {quote_text(listed)} omits the directory "
                f"{quote_text(f'{name}={partitions[name]}')}, so its rows are at midnight; import "
                f"into a new dataset, or keep that by --time-column {listed}, with the last comma"
            )
