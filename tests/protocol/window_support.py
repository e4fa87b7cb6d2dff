"""Partitions that are written as their row counts by hour."""

import itertools

from dualgap.protocol.records import FilePath, Partition
from dualgap.rows.summary import RowSummary

HOUR = 3600
FILE_IDS = itertools.count()


def create_file(counts):
    name = f"file-{next(FILE_IDS)}"
    return Partition(
        name,
        name,
        "",
        RowSummary(sum(counts.values()), *[0] * 9, ()),
        0,
        paths=(FilePath(name),),
        interval_row_counts=tuple((hour * HOUR, count) for hour, count in sorted(counts.items())),
    )


def create_hours(hours, row_count=1000):
    return [create_file({hour: row_count}) for hour in hours]
