"""Parses the conditions of --where."""

import re
import shlex
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from dualgap.errors import InvalidInputError

Conditions = dict[str, tuple[str, ...]]
# Every round rewrites a job's options with the root.
MAX_CONDITION_LENGTH = 65_536
# As in a CSV file, a value may be enclosed in double quotes, within which a quote is doubled.
LISTED_VALUE = re.compile(r',(?:\s*"((?:[^"]|"")*)"\s*(?=,|$)|([^,]*))')


class RowQuery(NamedTuple):
    """The rows of an evaluation. A label_column of None is the model's."""

    label_column: str | None = None
    conditions: Conditions = {}  # noqa: RUF012  It is never changed.
    group_column: str | None = None


ALL_ROWS_QUERY = RowQuery()


def parse_conditions(where: Any) -> Conditions:
    """Accept "market=de,fr", a list of those, or a mapping to one value or a list of values.

    The result is sorted, and has lower-case column names. Conditions on one column must all hold.
    """
    conditions: dict[str, set[str]] = {}
    for name, values in _list_conditions(where):
        texts = set(map(_format_value, values if isinstance(values, list | tuple) else [values]))
        name = str(name).strip().lower()
        conditions[name] = conditions.get(name, texts) & texts
        if not conditions[name]:
            raise InvalidInputError(
                f"--where allows no value of column {name!r}; list all values in one condition, "
                f"as in {name}=a,b"
            )
    if sum(len(text) + 1 for texts in conditions.values() for text in texts) > MAX_CONDITION_LENGTH:
        raise InvalidInputError(f"--where exceeds the limit of {MAX_CONDITION_LENGTH} characters")
    return {name: tuple(sorted(conditions[name])) for name in sorted(conditions)}


def format_conditions(conditions: Conditions) -> str:
    """Return the arguments as they are typed in a shell."""
    texts = (f"{name}={','.join(map(_quote_value, values))}" for name, values in conditions.items())
    return " ".join(f"--where {shlex.quote(text)}" for text in texts)


def _quote_value(value: str) -> str:
    is_plain = "," not in value and '"' not in value and value == value.strip()
    return value if is_plain else '"' + value.replace('"', '""') + '"'


def _list_conditions(where: Any) -> Iterable[tuple[Any, Any]]:
    if isinstance(where, Mapping):
        yield from where.items()
        return
    for text in where if isinstance(where, list | tuple) else [] if where is None else [where]:
        if not (isinstance(text, str) and "=" in text):
            raise InvalidInputError(f"--where {text!r} is not COLUMN=VALUE[,VALUE...]")
        name, _, values = text.partition("=")
        matches = LISTED_VALUE.findall(f",{values}")
        yield name, [quoted.replace('""', '"') or plain.strip() for quoted, plain in matches]


def _format_value(value: Any) -> str:
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, str | int | float | None):
        return "" if value is None else str(value)
    raise InvalidInputError(f"--where has the value {value!r}; expected text, a number or None")
