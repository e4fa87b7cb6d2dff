"""Recognizes a table, and lists one of its snapshots with the library of its format."""

import importlib

from dualgap.errors import InvalidInputError
from dualgap.files.listing import has_table_log, translate_errors
from dualgap.files.locations import Location
from dualgap.lake.snapshots import TableFormat, TableListing


def find_table_format(path: Location) -> TableFormat | None:
    """path is a table's directory, the log of a Delta Lake table, or an Iceberg metadata file."""
    if path.name.endswith(".metadata.json"):
        return "iceberg"
    with translate_errors(path):
        if not path.is_dir():
            return None
        if path.name == "_delta_log" or has_table_log(path, "_delta_log"):
            return "delta"
        return "iceberg" if has_table_log(path, "metadata") else None


def list_table(
    path: Location, snapshot_id: int | None, root: Location | None = None
) -> TableListing | None:
    """Return None if path is no table. With root, the names are relative to it.

    Call this in a parser process: the libraries start threads that do not survive a fork.
    """
    if not (table_format := find_table_format(path)):
        return None
    try:
        module = importlib.import_module(f"dualgap.lake.{table_format}")
    except ImportError as error:
        raise InvalidInputError(
            f"{path}: reading this table needs `pip install 'dualgap[{table_format}]'`: {error}"
        ) from error
    with translate_errors(path):
        listing: TableListing = module.list_snapshot(path, snapshot_id, root)
    return listing
