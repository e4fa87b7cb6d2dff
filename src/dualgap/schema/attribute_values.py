"""Decides which spellings of an attribute's value are equal, for --where and --group-by.

An attribute stores each cell as its file had it, so one value can be both `true` and `1`.
"""

import contextlib
import functools
import re
import unicodedata
from decimal import Decimal, InvalidOperation
from uuid import UUID

from dualgap.errors import InvalidInputError
from dualgap.schema.column_types import (
    BOOLEAN_NUMBERS,
    FLOAT,
    FLOAT_TYPES,
    MISSING_NUMBERS,
    encode_text,
    is_hashed_as_string,
)

# The type of the conditions that release 0.4.0 has stored, which compare the bytes.
BYTES_TYPE = "bytes"
# Without a stored type, a value has the first of these that can parse it, or is a string.
INFERRED_TYPES = ("integer", "timestamp")
LEADING_ZEROS = re.compile(r"^0+(?=\d+$)", re.ASCII)
MAX_CACHED_VALUE_COUNT = 2**16


def decode_value(value: bytes) -> str:
    try:
        return value.decode()
    except UnicodeDecodeError:  # Polars writes a UUID as its 16 bytes.
        is_uuid = len(value) == 16
        return str(UUID(bytes=value)) if is_uuid else value.decode(errors="backslashreplace")


def compute_text_key(text: str, column_type: str | None) -> bytes:
    return compute_value_key(text.encode(errors="surrogateescape"), column_type)


@functools.lru_cache(MAX_CACHED_VALUE_COUNT)
def compute_value_key(value: bytes, column_type: str | None) -> bytes:
    """Values are equal if their keys are. The missing value has an empty one.

    A key is the hashed form of the value. Stored selections depend on it.
    """
    if column_type == BYTES_TYPE:
        return value
    text = decode_value(value)
    if column_type is None:
        parsed_types = (name for name in INFERRED_TYPES if not is_hashed_as_string(text, name))
        column_type = next(parsed_types, "string")
    elif column_type in ("number", *FLOAT_TYPES):
        text = BOOLEAN_NUMBERS.get(text.lower(), text.replace(",", "."))
        column_type = "float64" if column_type == "number" else column_type
    elif column_type == "integer":
        text = LEADING_ZEROS.sub("", text)
    with contextlib.suppress(InvalidInputError):
        return encode_text(text, column_type)
    return text.encode()


@functools.lru_cache(MAX_CACHED_VALUE_COUNT)
def fold_spelling(key: bytes) -> str:
    """Remove the differences of letter case, Unicode form, padding and quotes from a key."""
    text = unicodedata.normalize("NFKC", key.decode()).casefold().strip(" '\"")
    return LEADING_ZEROS.sub("", text)


@functools.lru_cache(MAX_CACHED_VALUE_COUNT)
def parse_number(key: bytes) -> Decimal | None:
    """Return the exact number that key spells with a decimal point or comma, if any."""
    text = key.decode().strip(" ").replace(",", ".")
    with contextlib.suppress(InvalidOperation):  # The exponent is too large.
        return Decimal(text) if FLOAT.fullmatch(text) else None
    return None


def is_word(key: bytes) -> bool:
    """Whether a column of numbers cannot have key."""
    return parse_number(key) is None and key.decode().strip(" ").lower() not in MISSING_NUMBERS
