"""The order in which a worker visits its rows, and how an interrupted pass stops and resumes."""

from collections.abc import Callable, Iterable, Iterator

import numpy as np

from dualgap.solver.arrays import Floats, Integers, Records
from dualgap.solver.local_matrix import LocalMatrix
from dualgap.solver.local_pass import PassSettings, run_pass
from dualgap.solver.losses import LOSS_CODES
from dualgap.solver.parameters import StepParameters, WorkerReport
from dualgap.solver.problem import Problem

# The share of the rows that an interrupted pass still visits.
_STOPPING_SHARE = 0.04
# Runs of consecutive rows read memory sequentially. They must be short and many, because the rows
# of a block are correlated, and the local model would follow one block at a time.
_MAX_RUN_LENGTH = 64
_MIN_RUN_COUNT = 8192
# Revisits exceed the planned passes by at most this share, and this many visits of a row per pass.
_REVISIT_SHARE, _MAX_REVISIT_COUNT = 0.25, 16


def split_poll_ranges(count: int, max_size: int) -> Iterator[tuple[int, int]]:
    """Yield the ranges between budget checks. The first are short, to detect a straggler."""
    start = 0
    while start < count:
        size = max_size if count <= max_size else min(max_size, 1 + max(max_size // 16, start // 4))
        yield start, start + size
        start += size


class PassRunner:
    """Valid until local changes. A pass writes to records, valued_sums and margins."""

    def __init__(
        self,
        problem: Problem,
        local: LocalMatrix,
        records: Records,
        valued_sums: Integers,
        margins: Floats,
        outlier_sizes: Floats,
    ) -> None:
        self._problem, self._local, self._outlier_sizes = problem, local, outlier_sizes
        self._records, self._valued_sums, self._margins = records, valued_sums, margins
        self._run_length = min(_MAX_RUN_LENGTH, max(1, local.rows.row_count // _MIN_RUN_COUNT))
        self._resumed_order: Integers | None = None

    def compute_margins(self, parameters: StepParameters, block_indices: Iterable[int]) -> None:
        """Set the blocks' base margins, with the same bits as a solve step."""
        unused_duals = np.zeros(len(self._margins), np.int64)
        for index in block_indices:
            start, stop = self._local.row_offsets[index : index + 2]
            self._run_pass(
                parameters, np.arange(start, stop, self._run_length), unused_duals, False
            )

    def visit_rows(
        self,
        parameters: StepParameters,
        duals: Integers,
        has_slopes: bool,
        seed: int,
        should_stop: Callable[[float], bool],
        nonzeros_per_poll: int,
    ) -> tuple[WorkerReport, int]:
        """Return the report and the number of distinct nonzeros visited."""
        rows, generator = self._local.rows, np.random.default_rng(seed % 2**64)
        order, self._resumed_order = self._resumed_order, None
        if order is None:
            order = np.arange(0, rows.row_count, self._run_length)
            generator.shuffle(order)
        runs_per_poll = 1 + nonzeros_per_poll * len(order) // max(1, rows.nonzero_count)
        row_progress = has_slopes / max(1, rows.row_count)
        totals = np.zeros(4)
        base_duals = duals.copy() if parameters.revisits_changed_rows else None
        for start, stop in split_poll_ranges(len(order), runs_per_poll):
            is_stopping = start > 0 and should_stop(start / len(order))
            progress = float(totals[0]) * row_progress
            if is_stopping and parameters.reports_skipped_shares:
                stop = start
            elif is_stopping:
                # The workers' slopes cancel only if each is added completely. A remainder would
                # move the model of the frequent features far from the solution.
                stop = min(len(order), start + 1 + int(_STOPPING_SHARE * len(order)))
                row_progress *= (len(order) - start) / (stop - start)
            totals += self._run_pass(
                parameters, order[start:stop], duals, True, progress, row_progress
            )
            if is_stopping:
                self._resumed_order = np.roll(order, -stop)
                break
        is_complete = self._resumed_order is None
        if is_complete and base_duals is None:
            for _ in range(1, parameters.pass_count):
                generator.shuffle(order)
                repeated_totals = self._repeat_pass(
                    parameters, order, duals, float(has_slopes), should_stop, runs_per_poll
                )
                if repeated_totals is None:
                    break
                totals = repeated_totals
        elif is_complete:
            changed_rows = np.flatnonzero(duals != base_duals)
            self._revisit_rows(parameters, changed_rows, duals, float(has_slopes), generator)
        row_count, nonzero_count, rounding_residual, row_movement = totals.tolist()
        if self._problem.has_outliers:
            rounding_residual = 0.0  # The grid is the finest, and outliers would dominate the sum.
        report = WorkerReport(rows.row_count, int(row_count), rounding_residual, row_movement)
        return report, int(nonzero_count)

    def _repeat_pass(
        self,
        parameters: StepParameters,
        order: Integers,
        duals: Integers,
        progress: float,
        should_stop: Callable[[float], bool],
        runs_per_poll: int,
    ) -> Floats | None:
        """Return the sum of the results of _run_pass, or None if the budget ended the pass.

        The first pass has added all slopes and computed all margins, so this one can end anywhere.
        """
        totals = np.zeros(4)
        for start in range(0, len(order), runs_per_poll):
            if len(order) > runs_per_poll and should_stop(1.0):
                return None
            runs = order[start : start + runs_per_poll]
            totals += self._run_pass(parameters, runs, duals, True, progress)
        return totals

    def _revisit_rows(
        self,
        parameters: StepParameters,
        rows: Integers,
        duals: Integers,
        progress: float,
        generator: np.random.Generator,
    ) -> None:
        """Most duals of hinge loss stay at a limit, so solving for the others costs little."""
        max_visit_count = int((parameters.pass_count * (1 + _REVISIT_SHARE) - 1) * len(duals))
        max_pass_count = _MAX_REVISIT_COUNT * parameters.pass_count
        if 0 < len(rows) <= max_visit_count:
            pass_count = min(max_pass_count, max_visit_count // len(rows))
            order = generator.permuted(np.tile(rows, (pass_count, 1)), axis=1).ravel()
            self._run_pass(parameters, order, duals, True, progress, revisit_count=pass_count)

    def _run_pass(
        self,
        parameters: StepParameters,
        run_starts: Integers,
        duals: Integers,
        takes_steps: bool,
        initial_progress: float = 0.0,
        row_progress: float = 0.0,
        revisit_count: int = 0,
    ) -> tuple[int, int, float, float]:
        problem, rows = self._problem, self._local.rows
        settings = PassSettings(
            loss=LOSS_CODES[problem.objective.loss],
            run_length=1 if revisit_count else self._run_length,
            takes_steps=takes_steps,
            has_thresholds=problem.l1 > 0,
            quantum=float(parameters.quantum),
            safety_factor=parameters.safety_factor,
            curvature_factor=parameters.curvature_factor,
            initial_progress=initial_progress,
            row_progress=row_progress,
            dual_unit=problem.dual_unit,
            limit_scale=problem.limit_scale,
            product_scales=problem.product_scales,
            outlier_shift=parameters.outlier_shift,
            pass_count=max(1, revisit_count),
        )
        return run_pass(
            settings,
            run_starts,
            self._local.matrix,
            rows.labels,
            rows.weights,
            duals,
            self._records,
            self._valued_sums,
            self._margins,
            self._outlier_sizes,
        )
