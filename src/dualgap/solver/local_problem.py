"""A worker's subproblem: its blocks, its slice of the model, and its part of each step."""

import dataclasses
import enum
from collections.abc import Callable, Collection, Hashable, Iterator

import numpy as np
import xxhash
from msgspec.structs import replace

from dualgap.data.rows import Rows
from dualgap.errors import DualgapError, InvalidInputError
from dualgap.solver.arrays import (
    RECORD_TYPE,
    Buffer,
    Flags,
    Integers,
    allocate_aligned,
    allocate_sparse_sums,
)
from dualgap.solver.evaluation import SUM_COUNT, BlockSums, compute_block_sums
from dualgap.solver.intercept_feedback import compute_intercept_slope
from dualgap.solver.large_columns import assign_slots
from dualgap.solver.local_columns import list_shard_columns
from dualgap.solver.local_matrix import LocalMatrix
from dualgap.solver.local_sweep import LocalSweep
from dualgap.solver.model_transfer import NO_BASE, apply_differences, decode_model_payload
from dualgap.solver.new_rows import NewRows
from dualgap.solver.outliers import measure_outlier_sizes
from dualgap.solver.parameters import StepParameters, WorkerReport
from dualgap.solver.pass_runner import PassRunner, split_poll_ranges
from dualgap.solver.problem import Problem
from dualgap.solver.sweep import ColumnSums
from dualgap.solver.updates import encode_skipped_shares, encode_sweep_update, extract_section

_NONZEROS_PER_POLL = 1_000_000


class StepInterruptedError(DualgapError):
    """Unlike a pass, a sweep or an evaluation has no partial result."""


class _SlopeState(enum.Enum):
    """PENDING: the records hold the last step's changes, which the next model turns into slopes."""

    INVALID = enum.auto()
    PENDING = enum.auto()
    VALID = enum.auto()
    INITIAL = enum.auto()


@dataclasses.dataclass
class StepResult:
    """duals is None if unchanged. block_sums has one row for each of evaluated_block_ids."""

    duals: Integers | None
    updates: list[bytes]
    report: WorkerReport
    evaluated_block_ids: list[int]
    processed_nonzero_count: int
    block_sums: BlockSums = dataclasses.field(init=False)


class LocalProblem:
    """Duals are concatenated in the order of block_ids.

    Only apply_model, for distinct shards, may run in several threads at once.
    """

    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self._skipped_pass_count = 0.0
        self.load_matrix(LocalMatrix(problem))

    def change_blocks(self, added: dict[int, Rows], removed: Collection[int]) -> None:
        """Change the matrix and forget the model. added is emptied, to release its memory."""
        local = self._local
        # An empty problem holds no memory, and is a consistent state if the change fails.
        self.load_matrix(LocalMatrix(self._problem))
        local.change_blocks(added, removed, appends=True)
        self.load_matrix(local)

    def load_matrix(self, local: LocalMatrix) -> None:
        """Take ownership of local, in place of all blocks, and forget the model."""
        local.numbering.release_table()
        rows, record_count = local.rows, local.numbering.record_count
        columns = list_shard_columns(self._problem, local)
        valued_count = sum(len(shard.valued_records) for shard in columns)
        self._records, self._valued_sums, self._margins = (
            allocate_aligned((record_count,), RECORD_TYPE),
            allocate_sparse_sums((record_count, 2), valued_count),
            np.zeros(rows.row_count),
        )
        self._local, self._columns, self._valued_count = local, columns, valued_count
        self.block_ids, self.row_offsets = local.block_ids, local.row_offsets
        self.feature_lists = [shard.feature_list for shard in columns]
        self.touched_feature_count = record_count
        self._large_slots = assign_slots(self._problem, local.numbering.get_features())
        self._model_indices = [NO_BASE] * self._problem.shard_count
        self._outlier_sizes = measure_outlier_sizes(self._problem, local.matrix, self._large_slots)
        self._passes = PassRunner(
            self._problem,
            local,
            self._records,
            self._valued_sums,
            self._margins,
            self._outlier_sizes,
        )
        # The slopes are valid if the last step was committed, and every shard has advanced once.
        self._stepped_checksum: int | None = None
        self._stepped_sums = np.zeros(SUM_COUNT)
        # The key is the checksum of the duals that the last sweep gave.
        self._new_rows: dict[int, NewRows] = {}
        self._slope_states = [_SlopeState.INVALID] * self._problem.shard_count
        # At most one, keyed by its inputs. The model is constant until the sweep is complete.
        self._interrupted_sweeps: dict[Hashable, LocalSweep] = {}

    def apply_model(self, shard_index: int, payload: Buffer) -> None:
        """Apply the result of ShardState.encode_model."""
        columns = self._columns[shard_index]
        header, codes, content = decode_model_payload(payload, len(columns.codes))
        if codes is not None:
            columns.codes[:] = codes
        elif header.base_index != self._model_indices[shard_index]:
            raise InvalidInputError(
                f"the model of shard {shard_index} is a difference from step {header.base_index}, "
                f"but the applied model is of step {self._model_indices[shard_index]}"
            )
        self._model_indices[shard_index] = NO_BASE
        is_valid = header.has_drifts and self._slope_states[shard_index] == _SlopeState.PENDING
        self._slope_states[shard_index] = _SlopeState.VALID if is_valid else _SlopeState.INVALID
        if header.metric.is_initial:
            self._slope_states[shard_index], is_valid = _SlopeState.INITIAL, False
        byte_count = apply_differences(
            content,
            header.metric,
            codes is not None,
            header.has_drifts,
            is_valid,
            shard_index == 0 and self._local.matrix.intercept_index >= 0,
            self._problem.method == "anchored",
            columns.codes,
            columns.scale_codes,
            columns.record_indices,
            self._records,
        )
        if byte_count != len(content):
            raise InvalidInputError(f"the model of shard {shard_index} is for another feature list")
        self._model_indices[shard_index] = header.step_index

    def run_step(
        self,
        parameters: StepParameters,
        duals: Integers,
        selected: Collection[int] | None,
        seed: int,
        should_stop: Callable[[float], bool],
    ) -> StepResult:
        """Run start_step and then finish_step."""
        result = self.start_step(parameters, duals, selected, seed, should_stop)
        self.finish_step(parameters, duals, result)
        return result

    def start_step(
        self,
        parameters: StepParameters,
        duals: Integers,
        selected: Collection[int] | None,
        seed: int,
        should_stop: Callable[[float], bool],
    ) -> StepResult:
        """Run a sweep over the selected blocks, or one pass of the solver.

        Neither duals nor the applied model changes, so an aborted attempt can be repeated.
        should_stop receives the completed fraction of the pass.
        """
        self._validate_step(parameters, duals)
        if parameters.is_sweep:
            return self._run_sweep(parameters, duals, selected, should_stop)
        self._interrupted_sweeps.clear()
        return self._run_solver(parameters, duals, seed, should_stop)

    def finish_step(self, parameters: StepParameters, duals: Integers, result: StepResult) -> None:
        """Set result.block_sums and complete its report, while its duals and updates are sent."""
        block_indices = np.arange(len(result.evaluated_block_ids))
        result.block_sums = self._sum_blocks(parameters, duals, block_indices)
        if result.duals is not None and not parameters.is_sweep:
            self._stepped_sums = result.block_sums.by_block.sum(axis=0)
            self._stepped_checksum = _compute_checksum(result.duals)
            changed_count = int(np.count_nonzero(result.duals != duals))
            result.report = replace(result.report, changed_row_count=changed_count)

    def evaluate_blocks(
        self,
        parameters: StepParameters,
        duals: Integers,
        selected: Collection[int],
        should_stop: Callable[[float], bool] = lambda _: False,
    ) -> BlockSums:
        """Return the sums of the selected blocks at the applied model, ordered as block_ids."""
        self._validate_step(parameters, duals)
        block_indices = self._find_blocks(selected)
        blocks_per_poll = self._count_items_per_poll(len(self.block_ids))

        def iterate_blocks() -> Iterator[int]:
            for start, stop in split_poll_ranges(len(block_indices), blocks_per_poll):
                if start > 0 and should_stop(start / len(block_indices)):
                    raise StepInterruptedError(
                        f"the evaluation stopped at block {start} of {len(block_indices)}"
                    )
                yield from block_indices[start:stop].tolist()

        self._passes.compute_margins(parameters, iterate_blocks())
        return self._sum_blocks(parameters, duals, block_indices)

    def _count_items_per_poll(self, item_count: int) -> int:
        """item_count is the number of rows or blocks in the matrix."""
        return 1 + _NONZEROS_PER_POLL * item_count // max(1, self._local.rows.nonzero_count)

    def _validate_step(self, parameters: StepParameters, duals: Integers) -> None:
        if len(duals) != self.row_offsets[-1]:
            raise InvalidInputError(f"got {len(duals)} duals for {self.row_offsets[-1]} rows")
        indices = self._model_indices
        if parameters.reads_model and not NO_BASE < min(indices) == max(indices):
            raise InvalidInputError(f"the shards' applied models are of steps {indices}")

    def _find_blocks(self, selected: Collection[int] | None) -> Integers:
        if selected is None:
            return np.arange(len(self.block_ids))
        indices = {block_id: index for index, block_id in enumerate(self.block_ids)}
        return np.array(sorted(indices[block_id] for block_id in selected), np.int64)

    def _sum_blocks(
        self, parameters: StepParameters, duals: Integers, block_indices: Integers
    ) -> BlockSums:
        indices = np.flatnonzero(self._large_slots)
        points, thresholds = self._records["point"][indices], self._records["threshold"][indices]
        slot_weights = np.zeros(len(self._problem.large_columns) + 1)
        slot_weights[self._large_slots[indices]] = points - points.clip(-thresholds, thresholds)
        return compute_block_sums(
            self._problem,
            parameters.repair,
            self._local.matrix,
            self._large_slots,
            slot_weights,
            self._outlier_sizes,
            self._local.rows.labels,
            self._local.rows.weights,
            np.require(duals, np.int64, ["C", "W"]),
            self._margins,
            self.row_offsets[block_indices],
            self.row_offsets[block_indices + 1],
        )

    def _run_sweep(
        self,
        parameters: StepParameters,
        duals: Integers,
        selected: Collection[int] | None,
        should_stop: Callable[[float], bool],
    ) -> StepResult:
        rows = self._local.rows
        is_block_selected = np.zeros(len(self.block_ids), bool)
        is_block_selected[self._find_blocks(selected)] = True
        key = parameters.quantum, is_block_selected.tobytes(), _compute_checksum(duals)
        sweep, self._interrupted_sweeps = self._interrupted_sweeps.get(key), {}
        sweep = sweep or self._create_sweep(parameters, duals, is_block_selected)
        row_count = rows.row_count - sweep.next_row
        for start, stop in split_poll_ranges(row_count, self._count_items_per_poll(rows.row_count)):
            # The budget is that of a whole sweep, so progress omits earlier attempts.
            if start > 0 and should_stop(start / rows.row_count):
                self._interrupted_sweeps[key] = sweep
                raise StepInterruptedError(
                    f"the sweep stopped at row {sweep.next_row} of {rows.row_count}"
                )
            sweep.add_rows(stop - start)
        self._new_rows = {_compute_checksum(sweep.duals): sweep.new_rows}
        return StepResult(
            duals=sweep.duals if is_block_selected.any() else None,
            updates=[encode_sweep_update(sweep.sums, shard) for shard in self._columns],
            report=WorkerReport(
                rows.row_count,
                int(np.count_nonzero(sweep.is_selected)),
                new_row_shift=sweep.shift,
                starting_fit=sweep.fit,
            ),
            evaluated_block_ids=[],
            processed_nonzero_count=int(self._count_block_nonzeros()[is_block_selected].sum()),
        )

    def _create_sweep(
        self, parameters: StepParameters, duals: Integers, is_block_selected: Flags
    ) -> LocalSweep:
        problem = self._problem
        if parameters.reads_model:
            self._passes.compute_margins(parameters, np.flatnonzero(is_block_selected))
        else:
            self._margins.fill(problem.constant_margin)
        return LocalSweep(
            problem,
            self._local,
            self._outlier_sizes,
            parameters.quantum,
            duals,
            self._margins,
            np.repeat(is_block_selected, np.diff(self.row_offsets)),
            ColumnSums(problem, self.touched_feature_count, self._valued_count, self._large_slots),
        )

    def _count_block_nonzeros(self) -> Integers:
        rows, offsets = self._local.rows, self.row_offsets
        return np.diff(rows.binary_offsets[offsets] + rows.valued_offsets[offsets])

    def _run_solver(
        self,
        parameters: StepParameters,
        duals: Integers,
        seed: int,
        should_stop: Callable[[float], bool],
    ) -> StepResult:
        new_duals = duals.astype(np.int64)
        checksum = _compute_checksum(new_duals)
        is_committed = self._stepped_checksum == checksum
        has_momentum = is_committed and parameters.uses_local_momentum
        has_slopes = all(
            state == _SlopeState.INITIAL or (state == _SlopeState.VALID and has_momentum)
            for state in self._slope_states
        )
        self._stepped_checksum = None
        if has_slopes and self._local.matrix.intercept_index >= 0:
            record = self._records[self._local.matrix.intercept_index]
            record["slope"] = compute_intercept_slope(
                parameters.feedback, self._stepped_sums, record["slope"], record["gain"]
            )
        try:
            self._shift_new_rows(parameters, new_duals, checksum)
            report, nonzero_count = self._passes.visit_rows(
                parameters, new_duals, has_slopes, seed, should_stop, _NONZEROS_PER_POLL
            )
        finally:
            # This also resets the records for the next step.
            updates, column_movement = self._extract_sections()
        self._slope_states = [_SlopeState.PENDING] * self._problem.shard_count
        progress = report.processed_row_count / report.row_count if report.row_count else 1.0
        self._skipped_pass_count += 1 - progress
        if parameters.reports_skipped_shares:
            for index, shard in enumerate(self._columns):
                updates[index] += encode_skipped_shares(shard, progress)
        # Rows of all blocks are interleaved, so only a complete pass evaluates any block.
        evaluated_count = len(self.block_ids) * (report.processed_row_count == len(duals))
        return StepResult(
            duals=new_duals,
            updates=updates,
            report=replace(
                report, column_movement=column_movement, skipped_pass_count=self._skipped_pass_count
            ),
            evaluated_block_ids=self.block_ids[:evaluated_count],
            processed_nonzero_count=nonzero_count,
        )

    def _shift_new_rows(self, parameters: StepParameters, duals: Integers, checksum: int) -> None:
        if (new_rows := self._new_rows.get(checksum)) is None:
            self._new_rows.clear()
            return
        matrix = self._local.matrix
        new_rows.apply_mean_shift(parameters, duals, matrix, self._records, self._valued_sums)

    def _extract_sections(self) -> tuple[list[bytes], float]:
        """Return the update for each shard, and the column movement."""
        results = [
            extract_section(
                self._records,
                shard.record_indices,
                self._valued_sums,
                shard.valued_records,
                shard.valued_positions,
            )
            for shard in self._columns
        ]
        return [section.tobytes() for section, _ in results], sum(part for _, part in results)


def _compute_checksum(duals: Integers) -> int:
    return xxhash.xxh3_64_intdigest(duals.data)
