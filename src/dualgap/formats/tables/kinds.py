"""Classifies columns by their values, to decide which are numeric by default."""

import re
from collections import Counter
from collections.abc import Sequence
from typing import Literal

from dualgap.schema.column_types import MISSING_NUMBERS

# whole_float is a floating-point type without a fraction in any cell. mixed has fractions, but
# mostly a few other texts, which may stand for missing values.
ColumnKind = Literal["real", "whole_float", "mixed", "integer", "local_date", "empty", "other"]

NUMBER = re.compile(r"[-+]?(\d[\d.,]*|[.,]\d+)(e[-+]?\d{1,3})?", re.IGNORECASE)
SIGNS_AND_CURRENCIES = r"-+\u2212\u2013$\u00a2-\u00a5\u20a0-\u20cf\s"
# Units, digit grouping and trailing signs match too: such a column is refused, not silently
# read as categories.
REAL_NUMBER = re.compile(
    rf"[{SIGNS_AND_CURRENCIES}(]*"
    r"(\d*\.0*[1-9]\d*|[\d,'\u2019\s]+\.0*[1-9]\d*|[\d.\s]*,0*[1-9]\d*|\d(\.0+)?(?=e-))"
    rf"(e[-+]?\d+)?[{SIGNS_AND_CURRENCIES}%)]*(cr|dr)?",
    re.IGNORECASE,
)
MAX_NUMBER_LENGTH = 64
PLACEHOLDER = re.compile(r"[\W_]+")  # Such as - or ? for a missing value.
# Dates as spreadsheets save them. 1.2.24 and 2024.1.2 are more likely version numbers.
MONTH_NAME = r"(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
LOCAL_DATE = re.compile(
    r"(\d\d?[-/.]\d\d?[-/.](19|20)\d\d|\d\d?/\d\d?/\d\d|(19|20)\d\d/\d\d?/\d\d?"
    rf"|\d\d?[- ]{MONTH_NAME}[- ](19|20)?\d\d|{MONTH_NAME} \d\d?, (19|20)\d\d)(,? \d\d?:.*)?",
    re.IGNORECASE,
)


def is_fractional(cell: str) -> bool:
    if len(cell) > MAX_NUMBER_LENGTH or not REAL_NUMBER.fullmatch(cell):
        return False
    try:  # Spark writes the whole number 12345678 as 1.2345678E7.
        return not float(cell).is_integer()
    except ValueError:
        return True


def infer_text_kind(column: Sequence[str]) -> ColumnKind:
    """Decide by majority, so that one malformed number is an error instead of a change of kind."""
    cells = (cell for cell in column if cell.lower() not in MISSING_NUMBERS)
    if LOCAL_DATE.fullmatch(next(cells, "")) and all(map(LOCAL_DATE.fullmatch, cells)):
        return "local_date"
    numbers: Counter[str] = Counter()
    others: Counter[str] = Counter()
    has_fraction = False
    text = "".join(column)
    may_be_real = any(mark in text for mark in ".,-")  # Spares most columns a slow pattern.
    for cell, count in Counter(column).items():
        is_real = may_be_real and is_fractional(cell)
        has_fraction |= is_real
        if is_real or NUMBER.fullmatch(cell):
            numbers[cell] = count
        elif cell.lower() not in MISSING_NUMBERS:
            others[cell] = count
    if has_fraction and numbers.total() >= others.total():
        return "real"
    word_count = sum(not PLACEHOLDER.fullmatch(cell) for cell in others)
    if has_fraction and len(numbers) > word_count:
        return "mixed"
    return "other" if word_count else "integer" if numbers else "empty"
