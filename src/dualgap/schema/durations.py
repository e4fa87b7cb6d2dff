"""Durations such as 72h, and the intervals of event time."""

import re
from datetime import timedelta
from decimal import Decimal

from dualgap.errors import InvalidInputError
from dualgap.schema.column_types import EPOCH

UNIT_SECONDS = {"w": 604_800, "d": 86_400, "h": 3600, "m": 60, "s": 1}
DURATION = re.compile(r"(\d{1,9}(?:\.\d{1,9})?) ?(w|d|h|m|min|s)", re.ASCII | re.IGNORECASE)
DEFAULT_TIME_RESOLUTION = "1h"


def parse_duration(name: str, text: str) -> int:
    """Return the seconds of text, which is the value of the option called name."""
    match = DURATION.fullmatch(str(text).strip())
    # A capital M often means months.
    if match and match[2] != "M":
        seconds = Decimal(match[1]) * UNIT_SECONDS[match[2][0].lower()]
        if seconds >= 1 and seconds == int(seconds):
            return int(seconds)
    raise InvalidInputError(
        f"{name} {text!r} is not a positive number of whole seconds with a unit of s, m, h, d or "
        "w, such as 72h"
    )


def format_duration(seconds: int) -> str:
    unit = next(unit for unit in "dhms" if seconds % UNIT_SECONDS[unit] == 0)
    return f"{seconds // UNIT_SECONDS[unit]}{unit}"


def format_interval(start: int) -> str:
    return (EPOCH + timedelta(seconds=start)).isoformat().replace("+00:00", "Z")
