"""The committed state of one shard."""

from dataclasses import dataclass, replace

import numpy as np

from dualgap.solver.kernels.arrays import Buffer, Floats, Integers
from dualgap.solver.kernels.fixed_point import BINARY_LIMB_COUNT, VALUED_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import (
    MISSING,
    LimbTable,
    create_empty_table,
    find_ranks,
    merge_indices,
)
from dualgap.solver.method.anchor import PackedAnchor
from dualgap.solver.method.column_sums import ColumnSums
from dualgap.solver.method.model_payloads import (
    ShardColumns,
    ShardModel,
    create_columns,
    quantize_weights,
)
from dualgap.solver.parameters import ColumnSummary, ProximalParameters, SlopeTerms
from dualgap.solver.problem import Problem
from dualgap.solver.shard.updates import DualSum, StatisticsSum, UpdateSum
from dualgap.storage.digests import compute_digest

# The parts of a stored state; see encoding.py. Every release has the weights at this index.
MODEL_PART, COLUMNS_PART, WEIGHTS_PART = range(3)
_STARTING_WEIGHT_BITS = 40
_NO_ANCHOR = np.zeros((0, 0), np.uint16)


@dataclass(frozen=True, eq=False)
class ShardState:
    """summary is None until the statistics are complete. Until then, columns and model are the
    job's starting model, and afterwards columns lists the columns of sums.

    parts is the stored form. The first two identify the model and the columns, and a state without
    a summary has only those, because it is never stored. Neither is slope_terms.
    """

    index: int
    sums: ColumnSums
    columns: ShardColumns
    model: ShardModel
    weights: Floats
    anchor: PackedAnchor
    summary: ColumnSummary | None
    parts: tuple[Buffer, ...]
    slope_terms: SlopeTerms | None = None

    def create_update_sum(self) -> UpdateSum:
        binary, valued = self.sums.binary, self.sums.valued
        if self.summary is not None:
            return DualSum(binary, valued)
        return StatisticsSum(binary, LimbTable(binary.indices[valued.indices], valued.limbs))


def create_shard_sums(problem: Problem, binary: LimbTable, valued: LimbTable) -> ColumnSums:
    """Both tables are indexed by position."""
    if ((ranks := find_ranks(valued.indices, binary.indices)) == MISSING).any():
        positions = merge_indices([binary, valued])
        limbs = np.zeros((BINARY_LIMB_COUNT, len(positions)), np.int64)
        limbs[:, find_ranks(binary.indices, positions)] = binary.limbs
        binary, ranks = LimbTable(positions, list(limbs)), find_ranks(valued.indices, positions)
    valued = valued._replace(indices=ranks)
    return ColumnSums(problem, binary, valued, problem.scales.sparse, problem.scales.squares)


def create_shard_state(
    problem: Problem, index: int, features: Integers, weights: Floats
) -> ShardState:
    """Return the state before the first step. features ascends, and has the starting weights."""
    layout = problem.layout
    is_own = (layout.find_shards(features) == index) & ~np.isin(features, problem.dense_features)
    positions = layout.find_positions(features[is_own]).astype(np.uint32)
    weights = weights[is_own]
    columns = create_columns(positions, np.ones(len(weights)), np.ones(len(weights)))
    resolution = float(abs(weights).max(initial=0.0)) * 2.0**-_STARTING_WEIGHT_BITS
    proximal = ProximalParameters(weight_resolution=resolution)
    weight_indices, weights = quantize_weights(proximal, columns.scales, weights)
    model = ShardModel(proximal, weight_indices, np.zeros_like(weight_indices))
    sums = create_shard_sums(
        problem, *map(create_empty_table, (BINARY_LIMB_COUNT, VALUED_LIMB_COUNT))
    )
    arrays = np.append(weights, resolution), positions
    parts = tuple(compute_digest(array.data).encode() for array in arrays)
    return ShardState(index, sums, columns, model, weights, _NO_ANCHOR, None, parts)


def continue_shard_state(problem: Problem, previous: ShardState) -> ShardState:
    """Return the first state of a job with keeps_sums. It has the model of previous."""
    sums, parts = previous.sums._replace(problem=problem), previous.parts[:WEIGHTS_PART]
    return replace(
        previous, sums=sums, anchor=_NO_ANCHOR, summary=None, parts=parts, slope_terms=None
    )
