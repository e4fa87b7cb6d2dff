"""Prints results on standard output, as JSON or as text."""

import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec

BYTE_UNITS = ("B", "kB", "MB", "GB", "TB", "PB")


def print_json(value: Any) -> None:
    print(msgspec.json.encode(value).decode())


def print_record(fields: Mapping[str, Any], is_json: bool) -> None:
    """As text, the fields that are lists of records follow the others as tables."""
    if is_json:
        print_json(fields)
        return
    tables = {name: value for name, value in fields.items() if _is_table(value)}
    names = (name for name in fields if name not in tables)
    _print_columns([[name, format_field(name, fields[name])] for name in names])
    for table in tables.values():
        print()
        print_table(table, list(table[0]))


def print_records(
    name: str, records: Sequence[Mapping[str, Any]], columns: Sequence[str], is_json: bool
) -> None:
    """Print {name: records} with all fields, or a table of the given columns."""
    if is_json:
        print_json({name: records})
    else:
        print_table(records, columns)


def print_table(records: Iterable[Mapping[str, Any]], columns: Sequence[str]) -> None:
    rows = [[format_field(column, record[column]) for column in columns] for record in records]
    _print_columns([[column.upper() for column in columns], *rows])


def format_field(name: str, value: Any) -> str:
    """Format value for people. The field's name determines its unit."""
    if value is None:
        return "-"
    if isinstance(value, list | tuple):
        return ",".join(format_field(name, item) for item in value) or "-"
    if isinstance(value, bool):
        return "yes" if value else "no"
    if "bytes" in name:
        exponent = min((len(str(value)) - 1) // 3, len(BYTE_UNITS) - 1)
        return f"{value / 1000**exponent:.4g} {BYTE_UNITS[exponent]}"
    if name.endswith("_at"):
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(value))
    if name.endswith("seconds"):
        return f"{value:.3f}"
    if name.endswith("gap"):
        return f"{value:.3e}"
    if isinstance(value, float):
        return f"{value:.8g}"
    # A file name must not send control sequences to the terminal.
    return str(value) if str(value).isprintable() else ascii(value)


def _is_table(value: Any) -> bool:
    return isinstance(value, list | tuple) and bool(value) and isinstance(value[0], Mapping)


def _print_columns(rows: Sequence[Sequence[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print("  ".join(map(str.ljust, row, widths)).rstrip())
