"""Recomputes a version's sums, model and bounds from stored rows, duals and weights."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from dualgap.data.rows import Rows
from dualgap.solver.certificate.bounds import Bounds, compute_bounds, summarize_columns
from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.block import DenseBlock, choose_dense_repair, decode_vector
from dualgap.solver.kernels.arrays import Floats, Integers, extend_array
from dualgap.solver.kernels.fixed_point import VALUED_LIMB_COUNT
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.batches import create_row_settings
from dualgap.solver.local.block_scanner import BlockScanner, create_sparse_sums, never_expire
from dualgap.solver.local.matrix import BlockSelection, LocalMatrix
from dualgap.solver.local.model import LocalModel
from dualgap.solver.local.scans import SparseSums
from dualgap.solver.parameters import ShardStep, StepKind
from dualgap.solver.problem import Problem
from dualgap.solver.shard.state import ShardState, create_shard_sums
from dualgap.solver.shard.updates import StatisticsSum
from dualgap.solver.steps import SolverState, choose_dual_repair, summarize_model


class RowAudit(msgspec.Struct, frozen=True):
    """The sums of some blocks that have a fixed size."""

    row_count: int
    infeasible_count: int
    row_sums: tuple[float, ...]
    dense_sums: bytes


class RowAuditor:
    """Takes any blocks of a job, a few at a time. weights and intercept are the stored model."""

    def __init__(
        self,
        problem: Problem,
        state: SolverState,
        weights: Floats,
        intercept: float,
        threads: Threads,
    ) -> None:
        self._problem, self._weights, self._repair = (
            problem,
            weights,
            choose_dual_repair(problem, state),
        )
        self._dense_weights = np.append(
            [intercept] * problem.objective.fit_intercept, weights[list(problem.dense_features)]
        )
        self._matrix = LocalMatrix(problem.dense_features, threads)
        self._sparse_weights: Floats = np.zeros((0, 1))
        self._sums, self._row_sums = create_sparse_sums(0, 0), np.zeros(SUM_COUNT)
        self._dense_sums = np.zeros((VALUED_LIMB_COUNT, problem.dense_count), np.int64)
        self._row_count = self._infeasible_count = self._weight_count = 0

    def add_blocks(
        self,
        rows: Mapping[int, Rows],
        selection: Sequence[BlockSelection],
        duals: Sequence[Integers],
    ) -> None:
        """rows has the stored rows of each key of selection, without any weight scale."""
        matrix, stored = self._matrix, np.concatenate(duals)
        matrix.add_blocks(rows)
        count, start = matrix.numbering.count, self._weight_count
        self._sparse_weights, self._weight_count = extend_array(self._sparse_weights, count), count
        self._sparse_weights[start:count, 0] = self._weights[
            matrix.numbering.get_features()[start:]
        ]
        self._sums = SparseSums(*map(extend_array, self._sums, (count, matrix.slots.count)))
        settings = create_row_settings(self._problem, matrix.frequent_count, False)
        scanner = BlockScanner(
            matrix, selection, settings, self._dense_weights, self._sparse_weights
        )
        if len(stored) != scanner.table.first_rows[-1]:
            raise ValueError(f"got {len(stored)} duals for {scanner.table.first_rows[-1]} rows")
        self._row_sums += scanner.evaluate_rows(self._repair, stored, never_expire)[1]
        scanner, feasible = (
            BlockScanner(matrix, selection, settings, self._dense_weights),
            stored.copy(),
        )
        self._dense_sums += scanner.add_statistics(
            self._problem, 1.0, 1, feasible, self._sums, never_expire
        )[1].dense_sums
        self._infeasible_count += int(np.count_nonzero(feasible != stored))
        self._row_count += len(stored)
        matrix.remove_blocks(rows)

    def finish_audit(self) -> tuple[RowAudit, list[bytes]]:
        """Also return an update for the StatisticsSum of each shard."""
        audit = RowAudit(
            self._row_count,
            self._infeasible_count,
            tuple(self._row_sums.tolist()),
            self._dense_sums.tobytes(),
        )
        return audit, LocalModel(self._matrix, self._problem.shard_count).encode_statistics(
            self._sums
        )


def audit_shard(
    shard: ShardState,
    total: StatisticsSum,
    base: ShardState,
    base_state: SolverState,
    step: ShardStep,
) -> list[str]:
    """Return the mismatches of shard, which step derived from base. total covers every row."""
    sums = create_shard_sums(shard.sums.problem, total.binary.get_table(), total.valued.get_table())
    tables = zip((sums.binary, sums.valued), (shard.sums.binary, shard.sums.valued), strict=True)
    if not all(
        np.array_equal(left.indices, right.indices) and np.array_equal(left.limbs, right.limbs)
        for left, right in tables
    ):
        return [f"shard {shard.index}: the column sums recomputed from rows and duals differ"]
    expected = (
        base
        if step.kind == StepKind.CALIBRATE
        else base.apply_step(sums, base_state.proximal, step)
    )
    comparisons = {
        "weights": expected.weights.tobytes() == shard.weights.tobytes(),
        "anchor": expected.anchor.tobytes() == shard.anchor.tobytes(),
        "summary": summarize_columns(sums, step.repair, shard.weights) == shard.summary,
    }
    return [
        f"shard {shard.index}: the {name} recomputed from rows and duals differ"
        for name, is_equal in comparisons.items()
        if not is_equal
    ]


def audit_totals(
    problem: Problem,
    state: SolverState,
    audits: Sequence[RowAudit],
    base_state: SolverState,
    step: ShardStep,
) -> tuple[list[str], Bounds]:
    """Return the mismatches outside the shards, and bounds that are true if nothing mismatches.

    The caller also compares state.sparse_summary and the stored weights with those of the shards.
    """
    dense_sums = np.sum(
        [np.frombuffer(audit.dense_sums, np.int64) for audit in audits], axis=0
    ).tobytes()
    updated = replace(base_state.dense, sums=dense_sums)
    expected = DenseBlock(problem, base_state.dense, base_state.proximal).apply_step(updated, step)
    row_count, infeasible_count = (
        sum(audit.row_count for audit in audits),
        sum(audit.infeasible_count for audit in audits),
    )
    checks = {
        f"{row_count} rows were audited; expected {problem.row_count}": row_count
        == problem.row_count,
        f"{infeasible_count} duals are outside their feasible range": not infeasible_count,
        "the dense sums recomputed from rows and duals differ": dense_sums == state.dense.sums,
        "the dense weights recomputed from rows and duals differ": np.array_equal(
            *(decode_vector(item.weights) for item in (expected, state.dense))
        ),
        "the repair of the duals' sum differs": step.repair
        == choose_dense_repair(problem, state.dense),
    }
    row_sums = np.sum([audit.row_sums for audit in audits], axis=0).tolist()
    bounds = compute_bounds(problem, summarize_model(problem, state)[0], row_sums)
    return [message for message, holds in checks.items() if not holds], bounds
