"""The most frequent columns of each shard, whose slopes have error feedback (see feedback.py).

A feedback vector is in units of v. It has equally many elements for each shard, of which the last
are 0 if the shard has fewer columns, and then one for each column of the dense block.
"""

import math

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Integers, Singles
from dualgap.solver.kernels.limb_tables import MISSING
from dualgap.solver.method.columns import compute_column, convert_to_grid
from dualgap.solver.method.model_payloads import ShardColumns, ShardModel
from dualgap.solver.parameters import SlopeTerms
from dualgap.solver.problem import Problem

FREQUENT_COUNT = 1024
_MAX_SINGLE = 1e37


def count_frequent_columns(problem: Problem) -> int:
    """Return the number of elements per shard."""
    return -(-min(FREQUENT_COUNT, problem.feature_count) // problem.shard_count)


def find_frequent_ranks(scales: Singles, count: int) -> Integers:
    """Return the ascending ranks of the count columns with the largest S_j / M_j.

    Workers and servers must agree on them, so equal values are taken in the order of their ranks.
    """
    if scales.shape[1] <= count:
        return np.arange(scales.shape[1])
    # The count-th largest value of a sample is a lower bound.
    sample = scales[:, :: max(1, math.isqrt(scales.shape[1] // count) // 2)]
    limit = np.partition(sample[0] / sample[1].astype(np.float64), -count)[-count]
    candidates = np.flatnonzero(np.divide(*scales, dtype=np.float64) >= limit)
    frequencies = scales[0, candidates] / scales[1, candidates].astype(np.float64)
    return np.sort(candidates[np.argsort(-frequencies, kind="stable")[:count]])


def select_columns(model: ShardModel, ranks: Integers) -> ShardModel:
    return ShardModel(model.proximal, model.weight_indices[ranks], model.drift_indices[ranks])


def encode_singles(values: Floats) -> bytes:
    return values.clip(-_MAX_SINGLE, _MAX_SINGLE).astype(np.float32).tobytes()


def decode_singles(content: bytes) -> Floats:
    return np.frombuffer(content, np.float32).astype(np.float64)


def create_slope_terms(
    problem: Problem, shard_index: int, columns: ShardColumns, model: ShardModel, ranks: Integers
) -> SlopeTerms:
    count = count_frequent_columns(problem)
    features = np.full(count, MISSING, np.uint32)
    features[: len(ranks)] = problem.layout.find_features(shard_index, columns.positions[ranks])
    values = compute_slope_terms(select_columns(model, ranks), columns.scales.take(ranks, 1), count)
    return SlopeTerms(features.tobytes(), encode_singles(values))


@compile_kernel()
def compute_slope_terms(model: ShardModel, scales: Singles, count: int) -> Floats:
    """Return count columns with three rows: the drift in units of v, the local momentum, and the
    threshold within which a slope does not move a weight of 0."""
    terms = np.zeros((3, count))
    for index in range(len(model.drift_indices)):
        column = compute_column(model.proximal, scales[0, index], scales[1, index])
        terms[0, index] = model.drift_indices[index] * column.drift_spacing * column.strength
        terms[1, index] = column.momentum
        terms[2, index] = 0.0 if model.weight_indices[index] else column.l1
    return terms


@compile_kernel()
def shift_drifts(model: ShardModel, scales: Singles, shifts: Floats) -> ShardModel:
    """shifts is in units of v."""
    indices = model.drift_indices.copy()
    for index in range(len(indices)):
        column = compute_column(model.proximal, scales[0, index], scales[1, index])
        indices[index] += convert_to_grid(shifts[index] / column.strength, column.drift_spacing)
    return ShardModel(model.proximal, model.weight_indices, indices)
