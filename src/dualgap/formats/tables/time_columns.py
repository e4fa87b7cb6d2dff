"""Selects the columns and Hive directories that hold the event time of a table."""

import re

import msgspec

from dualgap.errors import InvalidInputError
from dualgap.formats.source import ReadRequest
from dualgap.formats.tables.arrow_types import normalize_name
from dualgap.formats.tables.table_schema import TableSchema, format_names
from dualgap.schema.durations import DEFAULT_TIME_RESOLUTION, parse_duration
from dualgap.schema.specification import (
    EventTime,
)

DATE_PART_NAMES, CLOCK_PART_NAMES = ("month", "day"), ("hour", "hr", "hh", "h", "minute")
DATE_START = re.compile(r"(19|20)\d\d")


def resolve_event_time(schema: TableSchema, request: ReadRequest) -> EventTime | msgspec.UnsetType:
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
    # Polars also writes the columns of the directories into the files, so they are no constants.
    directories = {
        normalize_name(key): text for key, text in request.find_partition_values().items()
    }
    if len(names) == 1 and names[0] in directories:
        names = _list_time_directories(directories, names[0])
    if repeated := [name for name in names if schema.names.count(name) > 1]:
        raise InvalidInputError(f"the time column {format_names(repeated)} occurs more than once")
    if stored and not options.time_resolution:
        return EventTime(tuple(names), stored.resolution)
    resolution = options.time_resolution or DEFAULT_TIME_RESOLUTION
    return EventTime(tuple(names), parse_duration("--time-resolution", resolution))


def _list_time_directories(directories: dict[str, str], name: str) -> list[str]:
    """Complete name by the other parts of its time, as in dt=2024-01-31/hour=03."""
    names = list(directories)
    dates = [key for key in names[: names.index(name) + 1] if DATE_START.match(directories[key])]
    if not dates or (len(directories[name]) > len("yyyy") and name not in dates):
        return [name]
    first, text = dates[-1], directories[dates[-1]]
    parts = {name, *(DATE_PART_NAMES if len(text) == len("yyyy") else ())}
    if len(text) <= len("yyyymmdd" if text.isdigit() else "yyyy-mm-dd"):
        parts.update(CLOCK_PART_NAMES)
    return [first, *(key for key in names[names.index(first) + 1 :] if key in parts)]
