"""Recomputes a version's sums, model and bounds from stored rows, duals and weights."""

import dataclasses
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.model.sparse_weights import SparseWeights
from dualgap.solver.certificate.bounds import (
    Bounds,
    compute_bounds,
    merge_column_summaries,
    summarize_columns,
)
from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.algebra import compute_factor, merge_factors
from dualgap.solver.dense.block import DenseBlock, choose_dense_repair, decode_matrix, decode_vector
from dualgap.solver.dense.tolerances import MERGED_FACTOR_COUNT, compute_max_tolerances
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.fixed_point import VALUED_LIMB_COUNT
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.batches import create_row_settings
from dualgap.solver.local.block_scanner import (
    NO_WEIGHTS,
    BlockScanner,
    add_private_limbs,
    create_shared_limbs,
    never_expire,
)
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.solver.local.feature_space import FeatureSpace
from dualgap.solver.local.numbering import move_rows
from dualgap.solver.local.scans import Limbs
from dualgap.solver.local.shard_features import encode_statistics
from dualgap.solver.parameters import ColumnSummary, ShardStep, StepKind
from dualgap.solver.problem import Problem
from dualgap.solver.shard.encoding import has_own_weights, has_this_format
from dualgap.solver.shard.state import (
    WEIGHTS_PART,
    ShardState,
    create_shard_state,
    create_shard_sums,
)
from dualgap.solver.shard.transition import ShardTransition
from dualgap.solver.shard.updates import StatisticsSum
from dualgap.solver.steps import SolverState, choose_dual_repair, summarize_model
from dualgap.storage.weights import decode_weight_part


class RowAudit(msgspec.Struct, frozen=True):
    """The sums of some blocks that have a fixed size."""

    row_count: int
    infeasible_count: int
    row_sums: tuple[float, ...]
    dense_sums: bytes
    dense_factor: bytes = b""


class ShardAudit(msgspec.Struct, frozen=True):
    mismatches: list[str]
    summary: ColumnSummary


class RowAuditor:
    """Takes any blocks of a job, a batch at a time. weights and intercept are the stored model.

    Each batch moves the sums of all features, so it should be about as large as they are.
    Without weights, the row sums give only the dual bound.
    """

    def __init__(
        self,
        problem: Problem,
        state: SolverState,
        weights: SparseWeights | None,
        intercept: float,
        threads: Threads,
    ) -> None:
        self._problem, self._weights = problem, weights
        self._repair = choose_dual_repair(problem, state)
        dense = np.array(problem.dense_features, np.int64)
        self._dense_weights = np.append(
            [intercept] * problem.objective.fit_intercept,
            np.zeros(len(dense)) if weights is None else weights.take(dense),
        )
        self._space = FeatureSpace(problem.dense_features, threads)
        self._limbs = create_shared_limbs(self._space)
        self._row_sums = np.zeros(SUM_COUNT)
        self._dense_sums = np.zeros((VALUED_LIMB_COUNT, problem.dense_count), np.int64)
        self._dense_factor = np.zeros((problem.dense_count, problem.dense_count))
        self._row_count = self._infeasible_count = 0

    def add_blocks(
        self,
        blocks: Sequence[PackedBlock],
        selection: Sequence[BlockSelection],
        duals: Sequence[Integers],
    ) -> None:
        """Each argument has an element for each block."""
        space, problem, numberings = self._space, self._problem, self._space.numberings
        if (counts := list(map(len, duals))) != [block.row_count for block in blocks]:
            raise ValueError(f"the {sum(counts)} duals do not match the blocks' row counts")
        space.add_blocks({item.key: block for item, block in zip(selection, blocks, strict=True)})
        space.update_numberings(keeps_features=True)
        memories = space.record_memory, ReusableMemory(space.threads)
        self._limbs = Limbs(*map(move_rows, self._limbs, numberings, space.numberings, memories))
        settings = create_row_settings(problem)
        weights = NO_WEIGHTS if self._weights is None else space.look_up_weights(self._weights.take)
        scanner = BlockScanner(space, selection, settings, self._dense_weights, weights)
        feasible = np.concatenate(duals)  # Adding them clips the duals to their limits.
        arguments = feasible, self._limbs, never_expire, self._repair
        _, sums = scanner.add_statistics(problem, 1.0, 1, *arguments)
        add_private_limbs(space, sums.private_limbs, self._limbs)
        self._row_sums += sums.row_sums
        self._dense_sums += sums.dense_sums
        self._dense_factor = compute_factor(self._dense_factor, sums.factor)
        for stored, part in zip(duals, np.split(feasible, np.cumsum(counts)), strict=False):
            self._infeasible_count += int(np.count_nonzero(part != stored))
        self._row_count += len(feasible)
        space.remove_blocks(list(space.blocks))

    def finish_audit(self) -> tuple[RowAudit, list[bytes]]:
        """Also return an update for the StatisticsSum of each shard."""
        counts = self._row_count, self._infeasible_count
        factor = self._dense_factor.tobytes() if self._problem.solution_norms else b""
        dense = self._dense_sums.tobytes(), factor
        audit = RowAudit(*counts, tuple(self._row_sums.tolist()), *dense)
        return audit, encode_statistics(self._space, self._limbs, self._problem.layout)


def create_starting_shard(
    problem: Problem, index: int, features: Integers, weights: Floats
) -> ShardState:
    """Return a base for a job's first version, given the starting weights of the shard."""
    state = create_shard_state(problem, index, features, weights)
    if not problem.keeps_sums:
        return state
    # A continued shard has the previous weights without any rounding.
    return dataclasses.replace(state, weights=weights[~np.isin(features, problem.dense_features)])


def audit_shard(
    shard: ShardState,
    total: StatisticsSum,
    base: ShardState | None,
    base_state: SolverState,
    step: ShardStep,
) -> ShardAudit:
    """total covers every row. step derived shard from base, which is None if it is unknown."""
    problem = shard.sums.problem
    sums = create_shard_sums(problem, total.binary.get_table(), total.valued.get_table())
    features, weights = decode_weight_part(shard.parts[WEIGHTS_PART])
    positions = shard.columns.positions[shard.weights != 0].astype(np.int64)
    checks = {
        "the column sums differ from those of the rows and duals": all(
            np.array_equal(left.indices, right.indices) and np.array_equal(left.limbs, right.limbs)
            for left, right in ((sums.binary, shard.sums.binary), (sums.valued, shard.sums.valued))
        ),
        "the served weights differ from the committed ones": (
            np.array_equal(shard.columns.positions, sums.binary.indices)
            and np.array_equal(features, problem.layout.find_features(shard.index, positions))
            and np.array_equal(weights, shard.weights[shard.weights != 0])
            and (not has_this_format(shard.parts) or has_own_weights(shard.parts))
        ),
    }
    if base is None and not problem.is_warm:
        base = create_shard_state(problem, shard.index, features[:0], weights[:0])
    if all(checks.values()):
        expected = base or shard
        if base and step.kind != StepKind.CALIBRATE:
            expected = ShardTransition(base, sums, base_state.proximal).apply_step(step)
        checks = {
            "the weights and the anchor do not follow from the previous round": (
                np.array_equal(expected.weights, shard.weights)
                and np.array_equal(expected.anchor, shard.anchor)
            ),
            "the terms of the bounds differ from those of the sums and weights": (
                summarize_columns(sums, step.repair, shard.weights) == shard.summary
            ),
        }
    mismatches = [f"shard {shard.index}: {cause}" for cause, holds in checks.items() if not holds]
    return ShardAudit(mismatches, shard.summary or ColumnSummary())


def _has_valid_tolerances(problem: Problem, state: SolverState, rows: Sequence[RowAudit]) -> bool:
    if not state.dense.tolerances:
        return True
    factor = merge_factors(decode_matrix(audit.dense_factor) for audit in rows)
    factor_count = MERGED_FACTOR_COUNT + sum(audit.row_count > 0 for audit in rows)
    limits = compute_max_tolerances(problem, factor, problem.row_count + factor_count * len(factor))
    return bool((decode_vector(state.dense.tolerances) <= limits).all())


def audit_totals(
    problem: Problem,
    state: SolverState,
    rows: Sequence[RowAudit],
    shards: Sequence[ShardAudit],
    base_state: SolverState,
    step: ShardStep,
) -> tuple[list[str], Bounds]:
    """Return all mismatches, and bounds that are true if there is none."""
    sums = np.sum([np.frombuffer(audit.dense_sums, np.int64) for audit in rows], axis=0).tobytes()
    block = DenseBlock(problem, base_state.dense, base_state.proximal)
    expected = block.apply_step(replace(base_state.dense, sums=sums), step)
    row_count = sum(audit.row_count for audit in rows)
    infeasible_count = sum(audit.infeasible_count for audit in rows)
    checks = {
        f"{row_count} rows were audited, not {problem.row_count}": row_count == problem.row_count,
        f"{infeasible_count} duals are outside their feasible range": not infeasible_count,
        "the dense sums differ from those of the rows and duals": sums == state.dense.sums,
        "the dense weights and their anchor do not follow from the previous round": (
            (expected.weights, expected.anchor) == (state.dense.weights, state.dense.anchor)
        ),
        "the dense tolerances exceed those of the rows": _has_valid_tolerances(
            problem, state, rows
        ),
        "the terms of the bounds differ from those of the shards": (
            step.repair == choose_dense_repair(problem, state.dense)
            and merge_column_summaries([shard.summary for shard in shards]) == state.sparse_summary
        ),
    }
    mismatches = [cause for cause, holds in checks.items() if not holds]
    mismatches += [cause for shard in shards for cause in shard.mismatches]
    row_sums = np.sum([audit.row_sums for audit in rows], axis=0).tolist()
    return mismatches, compute_bounds(problem, summarize_model(problem, state)[0], row_sums)
