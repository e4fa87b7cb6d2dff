"""The most frequent sparse features of a job, on which the leader corrects each step.

They are selected once, when the statistics are complete. See feedback.py for their use.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from dualgap.model.shard_layout import ShardLayout
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, Singles
from dualgap.solver.method.columns import compute_column
from dualgap.solver.method.model_payloads import ShardColumns, ShardModel
from dualgap.solver.parameters import FrequentColumns, SlopeTerms

FREQUENT_COUNT = 1024
_MAX_SINGLE = 1e37


def find_frequent_ranks(scales: Singles, count: int, features: Indices | None = None) -> Integers:
    """Return the ascending ranks of the count columns with the largest S_j / M_j.

    Equal values are taken in the order of features, or else of their ranks.
    """
    if scales.shape[1] <= count:
        return np.arange(scales.shape[1])
    # The count-th largest value of a sample is a lower bound.
    sample = scales[:, :: max(1, math.isqrt(scales.shape[1] // count) // 2)]
    limit = np.partition(sample[0] / sample[1].astype(np.float64), -count)[-count]
    candidates = np.flatnonzero(np.divide(*scales, dtype=np.float64) >= limit)
    if features is not None:
        candidates = candidates[features[candidates].argsort()]
    frequencies = scales[0, candidates] / scales[1, candidates].astype(np.float64)
    return np.sort(candidates[np.argsort(-frequencies, kind="stable")[:count]])


def offer_columns(layout: ShardLayout, shard_index: int, columns: ShardColumns) -> FrequentColumns:
    """Return the shard's candidates for select_frequent_features."""
    ranks = find_frequent_ranks(columns.scales, FREQUENT_COUNT)
    features = layout.find_features(shard_index, columns.positions[ranks])
    return FrequentColumns(features.tobytes(), columns.scales.take(ranks, axis=1).tobytes())


def select_frequent_features(offers: Sequence[FrequentColumns]) -> bytes:
    """Return the ascending uint32 features, which do not depend on the layout of the shards."""
    features = decode_features(b"".join(item.features for item in offers))
    scales = np.hstack([np.frombuffer(item.scales, np.float32).reshape(2, -1) for item in offers])
    return bytes(np.sort(features[find_frequent_ranks(scales, FREQUENT_COUNT, features)]))


def merge_rows(features: Sequence[Indices], parts: Sequence[Any], row_count: int) -> Any:
    """Join the shards' matrices, whose columns belong to features, in the order of the features."""
    matrix = np.hstack([part.reshape(row_count, -1) for part in parts])
    return matrix.take(np.concatenate(features).argsort(), axis=1)


def decode_features(content: bytes) -> Indices:
    return np.frombuffer(content, np.uint32).copy()


def select_shard_features(layout: ShardLayout, shard_index: int, content: bytes) -> bytes:
    features = decode_features(content)
    return bytes(features[layout.find_shards(features) == shard_index])


def select_columns(model: ShardModel, ranks: Integers) -> ShardModel:
    return ShardModel(model.proximal, model.weight_indices[ranks], model.drift_indices[ranks])


def encode_singles(values: Floats) -> bytes:
    return values.clip(-_MAX_SINGLE, _MAX_SINGLE).astype(np.float32).tobytes()


def decode_singles(content: bytes) -> Floats:
    return np.frombuffer(content, np.float32).astype(np.float64)


def create_slope_terms(
    features: bytes, columns: ShardColumns, model: ShardModel, ranks: Integers
) -> SlopeTerms:
    values = compute_slope_terms(select_columns(model, ranks), columns.scales.take(ranks, 1))
    return SlopeTerms(features, encode_singles(values))


@compile_kernel()
def compute_slope_terms(model: ShardModel, scales: Singles) -> Floats:
    """Return three rows: the drift in units of v, the local momentum, and the threshold within
    which a slope does not move a weight of 0."""
    terms = np.zeros((3, len(model.drift_indices)))
    for index in range(len(model.drift_indices)):
        column = compute_column(model.proximal, scales[0, index], scales[1, index])
        terms[0, index] = model.drift_indices[index] * column.drift_spacing * column.strength
        terms[1, index] = column.momentum
        terms[2, index] = 0.0 if model.weight_indices[index] else column.l1
    return terms
