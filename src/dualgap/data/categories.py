"""The text of a category in hashing version 2, alike for every way to write one value."""

import re
import unicodedata
from datetime import UTC, datetime
from decimal import Decimal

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
# In lower case, every match of TYPED_TEXT contains one of these.
TYPED_PARTS = (b"true", b"false", b".", b"-", b"+", b":", b"\\n")
NULL_TEXT = r"\N"  # As Hive, MySQL and PostgreSQL export a null.
CROSS_SEPARATOR = "\x1f"


def format_category(text: str) -> str:
    """Return the canonical form of trimmed text, which docs/input.md defines."""
    match = TYPED_TEXT.fullmatch(text)
    if match is None:
        return unicodedata.normalize("NFC", text)
    if text == NULL_TEXT:
        return ""
    boolean, number, date, time, fraction, zone = match.groups("")
    if boolean:
        return text.lower()
    if number:
        digits = f"{Decimal(number) or 0:f}"
        return digits.rstrip("0").rstrip(".") if "." in digits else digits
    fraction = fraction.rstrip("0").rstrip(".")
    if not date:
        return time + fraction + zone
    try:
        instant = datetime.fromisoformat(f"{date} {time}{zone or 'Z'}").astimezone(UTC)
    except (ValueError, OverflowError):
        return text
    return f"{instant.replace(tzinfo=None)}{fraction}".removesuffix(" 00:00:00")
