"""Decodes a shard's state and derives its weights."""

import math
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
import zstandard

from dualgap.migrations.solver_state.model_function import (
    Columns,
    Floats,
    Integers,
    compute_codes,
    create_columns,
    solve_constraint,
)
from dualgap.migrations.solver_state.pivots import PivotSystem
from dualgap.migrations.solver_state.records import (
    SHARD_FORMAT_VERSION,
    Problem,
    ProximalParameters,
    ShardState,
)
from dualgap.storage.digests import Buffer

_COUNT_SIZE = 8


def derive_shard_weights(
    problem: Problem, shard_index: int, parts: Sequence[Buffer]
) -> tuple[Integers, Floats]:
    """Return ascending features and their weights. Feature -1 is the centered intercept."""
    state = msgspec.msgpack.decode(parts[0], type=ShardState)
    if state.format_version != SHARD_FORMAT_VERSION:
        raise ValueError(f"format_version={state.format_version}")
    binary, high, low = map(_decode_integers, state.limbs)
    value_scale, fraction_scale = problem.product_scales
    dual_aggregate = (
        (low / max(1.0, fraction_scale) + high) / value_scale + binary
    ) * problem.dual_unit
    # A list of positions omits the empty columns, for which the arrays have one last element.
    has_positions = len(parts) - state.has_history > 2
    positions = (
        _decode_integers(parts[2]).cumsum() if has_positions else np.arange(len(dual_aggregate))
    )
    features = positions * problem.shard_count + shard_index - 1
    centered = features.searchsorted([feature for feature, _ in problem.offsets])
    statistics = _decode_floats(zstandard.decompress(parts[1])).reshape(4, -1)
    proximal, center = state.proximal, _decode_floats(state.vectors[0])
    with np.errstate(all="ignore"):
        codes = compute_codes(problem, statistics, centered)
        columns = create_columns(proximal, shard_index == 0, *codes, dual_aggregate, center)
        weights = _compute_weights(problem, proximal, columns, features, centered)
    count = features.searchsorted(problem.feature_count)
    return features[:count], weights[:count]


def list_intercept_features(problem: Problem) -> list[int]:
    """Return the features whose weights compute_intercept needs."""
    coupled = PivotSystem(problem, False).columns - 1 if problem.has_pivots else []
    return [-1, *(feature for feature, _ in problem.offsets), *map(int, coupled)]


def compute_intercept(problem: Problem, weights: Mapping[int, float]) -> float:
    if not problem.offsets:
        return weights[-1]
    if problem.is_constrained:
        return 0.0
    if problem.has_pivots:
        system = PivotSystem(problem, has_constraint=False)
        features = (system.columns - 1).tolist()
        inverted = system.invert_rows(np.array([weights[feature] for feature in features]))
        weights = {**weights, **dict(zip(features, inverted, strict=True))}
    return math.fsum([weights[-1], *(offset * -weights[key] for key, offset in problem.offsets)])


def _compute_weights(
    problem: Problem,
    proximal: ProximalParameters,
    columns: Columns,
    features: Integers,
    centered: Integers,
) -> Floats:
    weights = columns.compute_quantized_weights()
    if problem.has_pivots:
        system = PivotSystem(problem, problem.is_constrained)
        elements = features.searchsorted(system.columns - 1)
        weights[elements] = system.solve_weights(
            problem, proximal, columns.select_elements(elements)
        )
    elif problem.is_constrained:
        elements = np.append(0, centered)
        coupled = columns.select_elements(elements)
        coefficients = np.array([1.0, *(-offset for _, offset in problem.offsets)])
        coupled.dual_aggregate[:] += solve_constraint(coupled, coefficients) * coefficients
        weights[elements] = (
            coupled.compute_quantized_weights()
            if problem.rounds_coupled_weights
            else coupled.compute_exact_weights()
        )
    return weights


def _decode_integers(content: Buffer) -> Integers:
    """After the count, a zstd frame has zigzag varints: a left shift, and then the values."""
    octets = np.frombuffer(zstandard.decompress(content[_COUNT_SIZE:]), np.uint8)
    stops = np.flatnonzero(octets < 128) + 1
    lengths = np.diff(stops, prepend=0)
    starts = stops - lengths
    shifts = (7 * (np.arange(len(octets)) - starts.repeat(lengths))).astype(np.uint64)
    codes = np.add.reduceat((octets & 127).astype(np.uint64) << shifts, starts)
    values: Integers = (codes >> np.uint64(1)).view(np.int64) ^ -(codes.view(np.int64) & 1)
    return values[1:] << int(values[0])


def _decode_floats(content: Buffer) -> Floats:
    """The count, a bitmap of the nonzero values, and those values."""
    count = int.from_bytes(content[:_COUNT_SIZE], "little")
    bitmap = np.frombuffer(content, np.uint8, (count + 7) // 8, _COUNT_SIZE)
    values = np.zeros(count)
    is_nonzero = np.unpackbits(bitmap, count=count).view(bool)
    values[is_nonzero] = np.frombuffer(content, offset=_COUNT_SIZE + len(bitmap))
    return values
