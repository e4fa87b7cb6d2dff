"""Partitions of files that are written as "[WORKER:]PATH=ROWS"."""

import numpy as np

from dualgap.protocol.records import FilePath, Partition
from dualgap.rows.row_identity import RowIdentity
from dualgap.rows.summary import RowSummary


def create_file(text):
    """Each letter of ROWS is a run of rows, and has one anchor."""
    location, rows = text.split("=")
    worker, _, name = location.rpartition(":")
    anchors = np.array(sorted(map(ord, rows)), "<u8").tobytes()
    identity = RowIdentity(int(rows or "0", 36), 0, int(rows or "0", 36), 0, 0, (), anchors)
    paths = (FilePath(name, (), (worker,) if worker else None),)
    summary = RowSummary(len(rows), *[0] * 9, ())
    return Partition(f"{rows}-0-", name, rows, summary, 0, row_identity=identity, paths=paths)


def format_rows(partitions):
    return " ".join(part.block_list for part in partitions)
