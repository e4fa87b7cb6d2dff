"""The vectorized row loops against NumPy, for every remainder of the row lengths."""

import itertools

import numpy as np
import pytest

from dualgap.solver.arrays import RECORD_TYPE, Matrix
from dualgap.solver.fixed_point import ProductScales
from dualgap.solver.row_operations import (
    sum_row,
    sum_thresholded_row,
    update_binary_entries,
    update_valued_entries,
)
from dualgap.solver.vectors import LANE_COUNT

RECORD_COUNT = 50
ROW = np.uint64(1)


def generate_cases(has_thresholds):
    """Yield a matrix, its middle row as dense binary and valued parts, and random records."""
    generator = np.random.default_rng(0)
    lengths = range(2 * LANE_COUNT + 2)
    for binary_count, valued_count, intercept in itertools.product(lengths, lengths, (-1, 0)):
        records = np.zeros(RECORD_COUNT, RECORD_TYPE)
        for name in ("point", "slope", "offset"):
            records[name] = generator.normal(size=RECORD_COUNT)
        records["gain"] = generator.random(RECORD_COUNT)
        records["threshold"][1:] = generator.random(RECORD_COUNT - 1) * has_thresholds
        matrix = Matrix(
            np.cumsum([0, 3, binary_count, 2], dtype=np.uint64),
            generator.permutation(np.arange(1, RECORD_COUNT, dtype=np.uint32)),
            np.cumsum([0, 1, valued_count, 2], dtype=np.uint64),
            generator.permutation(np.arange(1, RECORD_COUNT, dtype=np.uint32)),
            generator.normal(size=valued_count + 3),
            intercept,
        )
        binary, valued = np.zeros((2, RECORD_COUNT))
        binary[0] = intercept == 0
        binary[matrix.binary_indices[3:][:binary_count]] = 1
        valued[matrix.valued_indices[1:][:valued_count]] = matrix.values[1:][:valued_count]
        yield matrix, binary, valued, records


@pytest.mark.parametrize("has_thresholds", [False, True])
def test_row_sums_match_the_dense_products(has_thresholds):
    for matrix, binary, valued, records in generate_cases(has_thresholds):
        local_points = records["point"] + records["offset"] + 0.25 * records["slope"]
        base_margin, margin = (
            (binary + valued) @ (np.sign(points) * (abs(points) - records["threshold"]).clip(0))
            for points in (records["point"], local_points)
        )
        curvature = (binary + valued**2) @ records["gain"]
        compute_sums = sum_thresholded_row if has_thresholds else sum_row
        sums = compute_sums(matrix, ROW, records, np.float32(0.25))
        assert sums[0] == pytest.approx(base_margin, abs=1e-13)
        assert sums[1:] == pytest.approx((margin - base_margin, curvature), abs=1e-5)


def test_update_changes_exactly_the_records_of_the_row():
    scales, old_dual, new_dual = ProductScales(2.0**-3, 2.0**10), 123_456, -654_321
    for matrix, binary, valued, records in generate_cases(False):
        offsets = records["offset"] + records["gain"] * 0.5 * (binary + valued)
        limbs = np.zeros((RECORD_COUNT, 2), np.int64)
        update_binary_entries(matrix, ROW, new_dual - old_dual, 0.5, records)
        update_valued_entries(matrix, ROW, old_dual, new_dual, 0.5, scales, records, limbs)
        assert np.allclose(records["offset"], offsets, atol=1e-6)
        assert np.array_equal(records["change"], (new_dual - old_dual) * binary)
        expected = np.rint(new_dual * valued * 2**7) - np.rint(old_dual * valued * 2**7)
        assert np.array_equal(limbs @ [2**10, 1], expected)
