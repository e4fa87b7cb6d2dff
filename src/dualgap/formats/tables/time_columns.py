"""Selects the columns and Hive directories that hold the event time of a table."""

import contextlib
import re
from collections.abc import Mapping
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
    YEAR,
    TimePart,
    assemble_time,
    parse_part,
    split_name,
)
from dualgap.formats.text import quote_text
from dualgap.schema.durations import DEFAULT_TIME_RESOLUTION, parse_duration
from dualgap.schema.specification import EventTime

SECONDS_PER_DAY = 86_400
CLOCK_NAME = re.compile("hour|time$|hhmm")
CENTURIES = "19", "20"


def resolve_event_time(schema: TableSchema, request: ReadRequest) -> EventTime | msgspec.UnsetType:
    """A single name is completed only at a dataset's first import, which fixes the columns."""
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
    partitions, needs_hour = list_partition_samples(request), resolution % SECONDS_PER_DAY != 0
    if len(references) == 1 and stored and names[0] in stored.columns:
        names = [schema.find_column(name, "--time-column") for name in stored.columns]
        if needs_hour and options.time_column and not request.lake_file:
            _refuse_unstored_hour(partitions, names)
    elif len(references) == 1 and names[0] in partitions:
        names = _list_time_partitions(partitions, names[0])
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


def _list_time_partitions(partitions: Mapping[str, str], name: str) -> list[str]:
    """Complete name by the other parts of its time, as in dt=2024-01-31/hour=03."""
    part = _parse_partition(name, partitions[name])
    if _is_date(name, partitions[name]) or _has_day(part):
        return _complete_date(partitions, name, name)
    times = {}
    for date_name, text in partitions.items():
        if _is_date(date_name, text):
            names = _complete_date(partitions, date_name, name)
            with contextlib.suppress(ValueError):
                times[assemble_time(names, [partitions[key] for key in names])] = names
    if len(times) > 1:
        raise InvalidInputError(
            f"the date of the time column {quote_text(name)} may be in any of "
            f"{format_names([names[0] for names in times.values()])}; {LIST_ADVICE}"
        )
    if times:
        return times.popitem()[1]
    if part and part.first_unit != YEAR:
        listed = format_names([f"{key}={text}" for key, text in partitions.items()])
        raise InvalidInputError(
            f"time column {quote_text(name)} has {quote_text(partitions[name])}; expected a date, "
            f"or a valid year, month and day in the partitions {listed}; {LIST_ADVICE}"
        )
    return _complete_date(partitions, name, name)


def _parse_partition(name: str, text: str) -> TimePart | None:
    return parse_part(name, text) or parse_part(name, text, HOUR)


def _is_date(name: str, text: str) -> bool:
    """A year, a month or an epoch needs a unit in its name, because it may be an identifier."""
    if not (part := parse_part(name, text)) or part.first_unit != YEAR:
        return False
    return (_has_day(part) and text.startswith(CENTURIES)) or split_name(name)[0] is not None


def _has_day(part: TimePart | None) -> bool:
    return part is not None and part.first_unit == YEAR and len(part.fields.values) > DAY


def _complete_date(partitions: Mapping[str, str], date_name: str, stated_name: str) -> list[str]:
    """Add stated_name, and the finer parts whose names have no other words than date_name.

    Whether a clock is midnight decides nothing, so that all files get the same columns.
    """
    date = parse_part(date_name, partitions[date_name])
    stop_unit, date_words = date.stop_unit if date else HOUR, split_name(date_name)[1]
    # Beside dt, a plain name such as hour is no part of load_date.
    has_plain_date = any(
        split_name(name) == (DAY, ()) and _has_day(parse_part(name, text))
        for name, text in partitions.items()
    )
    related_words, units = {date_words} if has_plain_date else {date_words, ()}, {}
    for name in partitions.keys() - {date_name}:
        unit, words = split_name(name)
        is_related = name == stated_name or words in related_words
        if is_related and unit is not None and unit >= stop_unit:
            units[name] = unit
    if stated_name not in (date_name, *units):
        units[stated_name] = next(unit for unit in count(stop_unit) if unit not in units.values())
    return [date_name, *sorted(units, key=lambda name: (units[name], name))]


def _refuse_omitted_clock(partitions: Mapping[str, str], names: list[str]) -> None:
    """Without a partition such as local_hour=03, all rows of a day would be at midnight."""
    parts = (_parse_partition(name, partitions[name]) for name in names)
    if any(not part or part.first_unit + len(part.fields.values) > HOUR for part in parts):
        return
    for name, text in partitions.items():
        is_clock = split_name(name)[0] == HOUR or CLOCK_NAME.search(name) or ":" in text
        part = parse_part(name, text, HOUR)
        if name not in names and is_clock and part and part.first_unit == HOUR:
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
        if part and part.first_unit == HOUR and any(part.fields.values):
            listed = ",".join(names)
            raise InvalidInputError(
                f"the dataset's time column {quote_text(listed)} omits the directory "
                f"{quote_text(f'{name}={partitions[name]}')}, so its rows are at midnight; import "
                f"into a new dataset, or keep that by --time-column {listed}, with the last comma"
            )
