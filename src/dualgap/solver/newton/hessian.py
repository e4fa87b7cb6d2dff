"""The Hessian of the loss in the frequent features and the dense block, from a sample of rows.

A matrix from each worker would take megabytes, whereas the sample has one size for any number of
workers. Only the leader's memory has the result, and a new leader requests another sample.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.rows.byte_planes import decode_planes, encode_planes
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Singles
from dualgap.solver.method.frequent_columns import FREQUENT_COUNT
from dualgap.solver.problem import Problem

# The limits of a sample: its rows, its entries, and the products of two entries of one row.
_MAX_ROW_COUNT, _MAX_ENTRY_COUNT, _MAX_PRODUCT_COUNT = 2**16, 2**22, 2**29
# Each row has this fraction of Problem.curvature beyond its present curvature, which can grow.
_MIN_CURVATURE_FRACTION = 0.1
# A direction without curvature in the sample can have that of this many sampled rows.
_UNSAMPLED_ROW_COUNT = 3.0
# A column whose sample has less than this fraction of S_j gets the rest on the diagonal.
_MIN_SAMPLED_FRACTION = 0.5
# Relative to the diagonal, this exceeds the rounding errors of float32 values.
_MIN_ERROR = 1e-7
_FIELD_TYPES = np.float32, np.float32, np.uint32, np.uint32, np.float32


class SampledRows(NamedTuple):
    """Row i has the next lengths[i] columns and values. The dense block follows the features.

    weights are divided by the sampled fraction. slacks has compute_dual_slack of each row.
    """

    weights: Singles
    slacks: Singles
    lengths: Indices
    columns: Indices
    values: Singles


class Hessian(NamedTuple):
    """errors is a diagonal that covers the curvature which the sample may lack."""

    matrix: Floats
    errors: Floats


def estimate_hessian(problem: Problem, samples: Sequence[bytes], scales: Singles) -> Hessian:
    """scales has the rows S_j and M_j. The samples also stand for the rows of absent workers."""
    rows, (square_sums, mean_squares) = _decode_rows(samples), scales.astype(float)
    weights, curvatures = rows.weights.astype(float), np.full(len(rows.weights), problem.curvature)
    weights *= problem.weight_sum / (weights.sum() or 1.0)
    if problem.loss.is_smooth and not problem.loss.is_quadratic:
        curvatures = rows.slacks + _MIN_CURVATURE_FRACTION * curvatures
    matrix, sampled_sums = _sum_products(rows, weights, weights * curvatures, len(square_sums))
    # A sampled row stands for other rows of this total weight.
    other_weight = problem.weight_sum * (1 / max(1, len(weights)) - 1 / problem.row_count)
    omitted = np.maximum(0.0, _MIN_SAMPLED_FRACTION * square_sums - sampled_sums)
    # Two long rows share this many columns, which multiplies the curvature of an omitted one.
    overlap = (len(rows.columns) / max(1, len(weights))) ** 2 / max(1, len(matrix))
    omitted += (_UNSAMPLED_ROW_COUNT + overlap) * max(0.0, other_weight) * mean_squares
    return Hessian(matrix, problem.curvature * omitted + _MIN_ERROR * matrix.diagonal())


def choose_sample_fraction(problem: Problem) -> float:
    length = 1 + min(
        problem.nonzero_count / problem.row_count, FREQUENT_COUNT + problem.dense_count
    )
    count = min(_MAX_ROW_COUNT, _MAX_ENTRY_COUNT / length, _MAX_PRODUCT_COUNT / length**2)
    return min(1.0, count / problem.row_count)


def encode_rows(rows: SampledRows) -> bytes:
    return msgspec.msgpack.encode(list(map(encode_planes, rows)))


def _decode_rows(payloads: Sequence[bytes]) -> SampledRows:
    parts = zip(*(msgspec.msgpack.decode(item, type=list[bytes]) for item in payloads), strict=True)
    fields = (
        np.concatenate([decode_planes(item, dtype) for item in items])
        for items, dtype in zip(parts, _FIELD_TYPES, strict=True)
    )
    return SampledRows(*fields)


@compile_kernel()
def _sum_products(
    rows: SampledRows, weights: Floats, curvatures: Floats, size: int
) -> tuple[Floats, Floats]:
    """Return sum_i curvatures[i] * x_i x_i', and sum_i weights[i] * x_ij^2."""
    matrix, square_sums, stop = np.zeros((size, size)), np.zeros(size), np.uint64(0)
    for row in range(len(weights)):
        start, stop = stop, stop + np.uint64(rows.lengths[row])
        for entry in range(start, stop):
            column, value = rows.columns[entry], np.float64(rows.values[entry])
            square_sums[column] += weights[row] * value * value
            target, factor = matrix[column], curvatures[row] * value
            target[column] += 0.5 * factor * value
            for other in range(start, entry):
                target[rows.columns[other]] += factor * rows.values[other]
    for column in range(size):
        for other in range(column + 1):
            matrix[column, other] += matrix[other, column]
            matrix[other, column] = matrix[column, other]
    return matrix, square_sums
