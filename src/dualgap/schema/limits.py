"""Limits on input. docs/input.md states them for users."""

MAX_FEATURE_COUNT = 2**30
MAX_ROW_NONZERO_COUNT = 2**22
MAX_COLUMN_COUNT = 10_000
MAX_CROSS_FEATURE_COUNT = 10_000  # For one cross in one row.
MAX_TABLE_ROW_BYTE_COUNT = 2**20
MAX_LINE_BYTE_COUNT = 2**27
# Bounds values, labels and row weights, so that sums of their products cannot overflow float64.
MAX_MAGNITUDE = 1e30
