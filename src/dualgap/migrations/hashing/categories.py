"""The text of a category in hashing versions 1 to 3, alike for every way to write one value."""

import re
import unicodedata
from datetime import UTC, datetime
from decimal import Decimal

from dualgap.schema.specification import HashingVersion

# Arrow matches this pattern too. A number needs a period or a signed exponent, because identifiers
# such as 12e4 are hexadecimal.
TYPED_TEXT = re.compile(
    r"(?P<boolean>(?i:true|false))"
    r"|\\N"
    r"|(?P<number>-?\d+\.\d+(?:[eE][-+]?\d{1,3})?|-?\d[eE][-+]\d{1,3}|-0)"
    r"|(?:(?P<date>\d{4}-\d\d-\d\d)[T ])?(?P<time>\d\d:\d\d(?::\d\d)?)(?P<fraction>\.\d+)?"
    r" ?(?:Z|UTC|(?P<zone>[-+]\d\d(?::?\d\d)?))?",
    re.ASCII,
)
WHOLE_NUMBER = re.compile(r"(-?\d+)([.,])0+", re.ASCII)
# The spellings that version 3 adds to those of TYPED_TEXT.
EXTENDED_NUMBER = re.compile(
    r"[-+]?(?:(?:\d*\.|\d+,)\d+(?:[eE][-+]?\d{1,3})?|\d+[eE][-+]\d{1,3})", re.ASCII
)
BACKSLASH_RUN = re.compile(r"\\{2,}")
NAN_TEXTS = ("nan", "NaN")
# format_category changes ASCII text only if it matches this pattern, and so only if it contains
# one of CANDIDATE_PARTS in lower case.
CANDIDATE_PATTERN = (
    f"^(?:{'|'.join([TYPED_TEXT.pattern, EXTENDED_NUMBER.pattern, *NAN_TEXTS])})$"
    f"|{BACKSLASH_RUN.pattern}"
)
CANDIDATE_PARTS = (b"true", b"false", b"nan", b".", b",", b"-", b"+", b":", b"\\")
NULL_TEXT = r"\N"  # As Hive, MySQL and PostgreSQL export a null.
CROSS_SEPARATOR = "\x1f"


def format_category(text: str, version: HashingVersion, has_decimal_comma: bool = False) -> str:
    """Return the canonical form of trimmed text, which docs/hashing.md defines, or "" if missing.

    Stored models depend on the result, so any change to it needs a new version.
    """
    if version < 3:
        # pandas writes the integer 7 as 7.0 if its column has a missing cell.
        match = WHOLE_NUMBER.fullmatch(text)
        if match and (match[2] == "." or has_decimal_comma):
            text = match[1]
    elif text in NAN_TEXTS:
        return ""
    elif EXTENDED_NUMBER.fullmatch(text):
        return _format_number(text.replace(",", "."))
    elif "\\" in text:  # A CSV file need not show whether its writer doubled backslashes.
        text = BACKSLASH_RUN.sub(r"\\", text)
    return text if version == 1 else _format_typed_text(text, version)


def _format_number(text: str) -> str:
    digits = f"{Decimal(text) or 0:f}"
    return digits.rstrip("0").rstrip(".") if "." in digits else digits


def _format_typed_text(text: str, version: HashingVersion) -> str:
    match = TYPED_TEXT.fullmatch(text)
    if match is None:
        return unicodedata.normalize("NFC", text)
    if text == NULL_TEXT:
        return ""
    boolean, number, date, time, fraction, zone = match.groups("")
    if boolean:
        return text.lower()
    if number:
        return _format_number(number)
    fraction = fraction.rstrip("0").rstrip(".")
    if not date:
        if version > 2 and time.count(":") == 1 and not match["fraction"]:
            time += ":00"
        return time + fraction + zone
    try:
        instant = datetime.fromisoformat(f"{date} {time}{zone or 'Z'}").astimezone(UTC)
    except (ValueError, OverflowError):
        return text
    return f"{instant.replace(tzinfo=None)}{fraction}".removesuffix(" 00:00:00")
