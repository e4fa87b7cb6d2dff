"""The column types of docs/hashing.md, and how each parses a text cell.

Stored models depend on the results, so any change to them needs a new hashing version.
"""

import functools
import re
from collections.abc import Iterable, Sequence
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import numpy as np
from xxhash import xxh64_intdigest

from dualgap.errors import InvalidInputError

NULL_TEXT = r"\N"  # As Hive, MySQL and PostgreSQL export a null.
MISSING_NUMBERS = ("", "na", "n/a", "#n/a", "nan", "null", "none", "\\n")
BOOLEAN_NUMBERS = {"false": "0", "true": "1"}
FLOAT_TYPES = ("float16", "float32", "float64")
# Each of these types accepts the cells of the later ones.
PREVAILING_TYPES = ("number", "string", *FLOAT_TYPES, "integer", "boolean")
# From these magnitudes on, several whole numbers round to one float.
WHOLE_FLOAT_LIMITS = {"float16": 2.0**11, "float32": 2.0**24, "float64": 2.0**53}
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)

# Arrow matches these patterns too.
TIME_PATTERN = r"\d\d:\d\d(?::\d\d(?:\.\d{1,9})?)?"
ZONE_PATTERN = r"Z|UTC|[-+](?:0\d|1[0-7])(?::?[0-5]\d)?"
ZERO_FRACTION_PATTERN = r"(?:\.0+|,00?)?"
EXPONENT_PATTERN = r"-?[1-9](?:\.\d+[eE]\+?|[eE]\+)\d\d?"  # Not 12e4, which is hexadecimal.
INFERRED_PATTERNS = {
    "integer": rf"-?(?:0|[1-9]\d*){ZERO_FRACTION_PATTERN}|{EXPONENT_PATTERN}",
    "boolean": r"(?i:true|false)",
    "timestamp": (
        rf"(\d{{4}}-\d\d-\d\d)(?:[T ]({TIME_PATTERN})(?: ?({ZONE_PATTERN}))?)?|({TIME_PATTERN})"
    ),
}
# Match every cell that a text column of the type may have.
CELL_PATTERNS = {
    name: rf"^ *(?:{pattern}|(?i:{'|'.join(map(re.escape, MISSING_NUMBERS))})) *$"
    for name, pattern in INFERRED_PATTERNS.items()
}
WHOLE_NUMBER = re.compile(rf"[-+]?\d+{ZERO_FRACTION_PATTERN}|({EXPONENT_PATTERN})", re.ASCII)
PADDED_NUMBER = re.compile(r"\+|-?0\d")
TIMESTAMP = re.compile(INFERRED_PATTERNS["timestamp"], re.ASCII)
UUID_TEXT = re.compile(rb"[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}")
UUID_TEXT_LENGTH = 36
FLOAT = re.compile(r"[-+]?(?:(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?|inf|Infinity)", re.ASCII)


@functools.lru_cache(maxsize=256)
def split_type(column_type: str) -> tuple[tuple[str, ...], str]:
    """Return the containers from the outside in, and the scalar type."""
    *containers, scalar_type = column_type.rstrip(">").split("<")
    return tuple(containers), scalar_type


def nest_type(containers: Sequence[str], scalar_type: str) -> str:
    return "<".join([*containers, scalar_type]) + ">" * len(containers)


def unify_types(column_types: Iterable[str], name: str) -> str:
    """Return the type of a column that has these types in the files of one import."""
    column_types = sorted(set(column_types))
    shapes, scalar_types = map(set, zip(*map(split_type, column_types), strict=True))
    if len(shapes) > 1:
        raise InvalidInputError(
            f"column {name!r} has conflicting types in the files: {', '.join(column_types)}"
        )
    if "timestamp" in scalar_types and len(scalar_types) > 1:
        scalar_types.add("string")
    prevailing_type = next(filter(scalar_types.__contains__, PREVAILING_TYPES), "timestamp")
    return nest_type(shapes.pop(), prevailing_type)


def list_text_types(cells: Iterable[str]) -> list[str]:
    """Return the keys of CELL_PATTERNS that all cells match."""
    distinct_cells = set(cells)
    return [
        name
        for name, pattern in CELL_PATTERNS.items()
        if all(map(re.compile(pattern, re.ASCII).fullmatch, distinct_cells))
    ]


def choose_text_type(matching_types: Sequence[str]) -> str:
    """Return the type of a text column with a value. Words such as NA alone match every type."""
    return matching_types[0] if len(matching_types) == 1 else "string"


def encode_text(text: str, scalar_type: str) -> bytes:
    """Return the bytes that are hashed for a text cell, which are empty if it is missing."""
    if scalar_type == "string":
        return b"" if text == NULL_TEXT else text.encode()
    if text.strip(" ").lower() in MISSING_NUMBERS:
        return b""
    return (_parse_text(text, scalar_type) or text).encode()


def hash_category(content: bytes, key: int) -> int:
    """A UUID's text is hashed as its 16 bytes, which is how Polars reads a UUID column."""
    if len(content) == UUID_TEXT_LENGTH and UUID_TEXT.fullmatch(content):
        content = bytes.fromhex(content.decode().replace("-", ""))
    return xxh64_intdigest(content, key)


def is_hashed_as_string(text: str, scalar_type: str) -> bool:
    try:
        return _parse_text(text, scalar_type) is None
    except InvalidInputError:
        return False


def _parse_text(text: str, scalar_type: str) -> str | None:
    """Return the digits of the integer that represents text, or None if it is not of the type.

    The message of an InvalidInputError lacks the column.
    """
    text = text.strip(" ")
    if scalar_type == "timestamp":
        if FLOAT.fullmatch(text):
            raise InvalidInputError(f"{text!r} is a number of unknown unit; write it in ISO 8601")
        return _parse_timestamp(text)
    if scalar_type in FLOAT_TYPES:
        return str(compute_float_bits(float(text), scalar_type)) if FLOAT.fullmatch(text) else None
    if not (match := WHOLE_NUMBER.fullmatch(text)):
        return BOOLEAN_NUMBERS.get(text.lower()) if text.isascii() else None
    if PADDED_NUMBER.match(text):
        raise InvalidInputError(
            f"{text!r} has a leading zero or plus sign, so it may be an identifier that differs "
            "from the number; write the number without it, or import into a new dataset with "
            "--string-columns"
        )
    if match[1] and abs(float(text)) >= WHOLE_FLOAT_LIMITS["float64"]:
        raise InvalidInputError(
            f"{text!r} was written from a float, which may have lost digits; write it as an integer"
        )
    return format_whole_decimal(Decimal(text.replace(",", ".")))


def format_whole_decimal(number: Decimal) -> str | None:
    """Return None if number has a fraction or is infinite."""
    whole = number.to_integral_value()
    return f"{whole or Decimal(0):f}" if whole == number and whole.is_finite() else None


def compute_float_bits(numbers: "float | np.ndarray", scalar_type: str) -> np.ndarray:
    with np.errstate(over="ignore"):
        rounded = np.asarray(numbers, np.float64).astype(scalar_type)
    return (rounded.astype(np.float64) + 0.0).view(np.int64)


def count_nanoseconds(instant: datetime) -> int:
    elapsed = (instant.replace(tzinfo=UTC) if instant.utcoffset() is None else instant) - EPOCH
    return elapsed // timedelta(microseconds=1) * 1000


def _parse_timestamp(text: str) -> str | None:
    if not (match := TIMESTAMP.fullmatch(text)):
        return None
    day, clock, zone, time_of_day = match.groups("")
    clock, _, fraction = (clock or time_of_day or "00:00").partition(".")
    try:
        instant = datetime.fromisoformat(
            f"{day or date(1970, 1, 1)}T{clock}{zone.removeprefix('UTC')}"
        )
    except ValueError:
        return None
    # Python 3.14 accepts 24:00.
    return None if clock >= "24" else str(count_nanoseconds(instant) + int(fraction.ljust(9, "0")))
