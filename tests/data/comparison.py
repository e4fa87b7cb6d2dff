"""Helpers that compare Rows with plain Python values."""

import dataclasses

import numpy as np

from dualgap.data.normalization import merge_entries
from dualgap.data.readers import read_rows
from dualgap.data.rows import Rows, concatenate_rows
from dualgap.data.specification import ReadOptions


def assert_rows_equal(actual, expected):
    for field in dataclasses.fields(Rows):
        np.testing.assert_array_equal(
            getattr(actual, field.name), getattr(expected, field.name), field.name, strict=True
        )


def list_entries(rows):
    """Return one {index: value} per row."""
    offsets, indices, values = merge_entries(rows)
    entries = list(zip(indices.tolist(), values.tolist(), strict=True))
    return [dict(entries[offsets[row] : offsets[row + 1]]) for row in range(rows.row_count)]


def read_file(path, thread_count=1, **options):
    return concatenate_rows(list(read_rows(path, ReadOptions(**options), thread_count)))


def write_file(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path
