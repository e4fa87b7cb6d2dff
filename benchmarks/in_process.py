"""A job without a cluster, which calls the solver as the nodes do. Tests and benchmarks use it."""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from dualgap.rows.packed.dictionary import create_dictionary
from dualgap.rows.sparse_rows import Rows, concatenate_rows, slice_rows
from dualgap.solver.certificate.bounds import Bounds, compute_bounds
from dualgap.solver.completion import (
    Certificate,
    bound_next_dual,
    calibrate_intercept,
    find_certificate,
    is_next_dual_promising,
)
from dualgap.solver.exchange.direct import DirectExchange
from dualgap.solver.exchange.model_source import HostedState, host_state
from dualgap.solver.feedback import FeedbackStep, create_feedback
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.local.block_table import BlockSelection, PackedBlock, pack_rows
from dualgap.solver.local.pass_runner import Clock
from dualgap.solver.local.scans import UNSET_DUAL
from dualgap.solver.local.worker_solver import StepInput, StepResult, WorkerSolver
from dualgap.solver.method.frequent_columns import select_shard_features
from dualgap.solver.newton.shift import NewtonSolver
from dualgap.solver.parameters import ShardStep, StepParameters, WorkerReport
from dualgap.solver.problem import Problem
from dualgap.solver.shard.state import ShardState, continue_shard_state, create_shard_state
from dualgap.solver.shard.transition import add_updates
from dualgap.solver.steps import (
    SolverState,
    complete_step,
    compute_absent_fraction,
    create_solver_state,
    decide_step,
    get_dense_model,
    plan_step,
    select_dense_weights,
    summarize_model,
)


class Version(NamedTuple):
    """step led to it from the version before."""

    state: SolverState
    shards: Sequence[ShardState]
    duals: Mapping[int, Integers]
    step: ShardStep | None


class Round(NamedTuple):
    """bounds and gap describe base, and are None unless every row was evaluated.

    In a round that certifies base, gap is that of certificate, after any calibration.
    next_dual is the bound from the round's new duals, or 0.
    """

    base: Version
    parameters: StepParameters
    reports: Sequence[WorkerReport]
    bounds: Bounds | None
    gap: float | None
    certificate: Certificate | None = None
    next_dual: float = 0.0

    @property
    def is_certified(self) -> bool:
        return self.certificate is not None


def pack_blocks(blocks: Mapping[int, Rows], threads: Threads) -> dict[int, PackedBlock]:
    """Encode blocks with one dictionary, whose sample is as large as that of an import."""
    row_count = sum(rows.row_count for rows in blocks.values())
    fraction = min(2**18, max(1024, row_count // 16)) / row_count
    parts = [slice_rows(rows, 0, math.ceil(fraction * rows.row_count)) for rows in blocks.values()]
    dictionary = create_dictionary(concatenate_rows(parts))
    packed = threads.map_items(lambda rows: pack_rows(rows, dictionary), blocks.values())
    return dict(zip(blocks, packed, strict=True))


class InProcessJob:
    """assignment has the block keys of each worker. With previous, the job is a warm start.

    head is the last committed version, and certified the model that has ended the job.
    """

    def __init__(
        self,
        problem: Problem,
        blocks: Mapping[int, Rows],
        assignment: Sequence[Sequence[int]],
        previous: "InProcessJob | None" = None,
        worker_thread_count: int = 1,
        thread_count: int = 1,
        packed_blocks: Mapping[int, PackedBlock] | None = None,
    ) -> None:
        self.problem, self.blocks, self.best_dual = problem, dict(blocks), 0.0
        self._threads = Threads(thread_count)
        self.solvers = [
            WorkerSolver(Threads(worker_thread_count), lambda: True) for _ in assignment
        ]
        self.packed_blocks = dict(packed_blocks or pack_blocks(blocks, self._threads))
        self._last_results: dict[int, StepResult] = {}
        self._replaced_workers: Collection[int] = ()
        self._round_count = 0
        self._hosted: dict[int, HostedState] = {}
        self._exchanges = defaultdict[tuple[int, int], DirectExchange](DirectExchange)
        self.certified: Version | None = None
        self._pending, self._retired = set(blocks), set[int]()
        weights, intercept = previous.get_model(previous.head) if previous else (np.zeros(0), 0.0)
        features, indices = np.flatnonzero(weights), range(problem.shard_count)
        shards = [
            create_shard_state(problem, index, features, weights[features]) for index in indices
        ]
        if previous and problem.keeps_sums:
            shards = [continue_shard_state(problem, shard) for shard in previous.head.shards]
            self._retired = previous.blocks.keys() - blocks.keys()
            self._pending = set(blocks.keys() ^ previous.blocks.keys())
            self.blocks.update((key, previous.blocks[key]) for key in self._retired)
            self.packed_blocks.update((key, previous.packed_blocks[key]) for key in self._retired)
        state = create_solver_state(problem)
        if previous:
            dense_weights = select_dense_weights(problem, intercept, features, weights[features])
            state = create_solver_state(problem, dense_weights, previous.head.state)
        duals = {key: np.full(rows.row_count, UNSET_DUAL) for key, rows in self.blocks.items()}
        if previous:
            duals.update((key, previous.head.duals[key]) for key in duals.keys() & previous.blocks)
        self.head: Version = Version(state, shards, duals, None)
        self.feedback, self.newton = create_feedback(blocks), NewtonSolver(problem)
        self.assign_blocks([[*assignment[0], *sorted(self._retired)], *assignment[1:]])

    def assign_blocks(self, assignment: Sequence[Sequence[int]]) -> None:
        def load_blocks(worker: int) -> None:
            solver, keys = self.solvers[worker], assignment[worker]
            solver.remove_blocks(solver.blocks.keys() - set(keys))
            solver.add_blocks(
                {key: self.packed_blocks[key] for key in keys if key not in solver.blocks}
            )

        self.assignment = assignment
        self._threads.map_items(load_blocks, range(len(assignment)))

    def get_model(self, version: Version | None = None) -> tuple[Floats, float]:
        """Return the weights and the intercept, by default of the certified model or the head."""
        version, weights = (
            version or self.certified or self.head,
            np.zeros(self.problem.feature_count),
        )
        for shard in version.shards:
            features = self.problem.layout.find_features(shard.index, shard.columns.positions)
            weights[features] = shard.weights
        intercept, pairs = get_dense_model(self.problem, version.state)
        weights[list(self.problem.dense_features)] = [weight for _, weight in pairs]
        return weights, intercept

    def restart_workers(self) -> None:
        """Discard the last updates, as new processes with the same blocks would lack them."""
        self._last_results, self.feedback = {}, replace(self.feedback, is_local=False)

    def run_round(
        self,
        absent: Collection[int] = (),
        slow: Collection[int] = (),
        clocks: Mapping[int, Clock] | None = None,
        replaced: Collection[int] = (),
    ) -> Round:
        """Commit one round, unless its base is certified without it. Slow workers have no time.

        One backup task runs the blocks of each worker of replaced.
        """
        problem, base, self.certified = self.problem, self.head, None
        sizes = [(worker, item.report.row_count) for worker, item in self._last_results.items()]
        workers = {worker for worker, keys in enumerate(self.assignment) if keys}
        parameters = plan_step(problem, base.state, self.newton).scale_changes(sizes, workers)
        self._round_count += 1
        groups = {
            worker: tuple(key for key in self.assignment[worker] if key not in self._retired)
            for worker in sorted(workers)
        }
        feedback = FeedbackStep(
            problem, base.state, parameters, self.feedback.assign_blocks(groups)
        )
        steps = {
            key: self.create_input(key, feedback.create_parameters(key, key in replaced))
            for key in groups
        }
        for key in (*replaced, *self._replaced_workers):
            self._last_results.pop(key, None)
            plain = msgspec.structs.replace(steps[key].parameters, change_scale=0.0)
            steps[key] = steps[key]._replace(parameters=plain)
        self._replaced_workers = () if parameters.is_statistics else replaced
        all_steps = {key: step for key, step in steps.items() if step.selection}
        steps = {key: step for key, step in all_steps.items() if key not in absent}

        def run_worker(worker: int) -> StepResult:
            solver, step, last = self.solvers[worker], steps[worker], self._last_results.get(worker)
            clock = (lambda: 1.0) if worker in slow else (clocks or {}).get(worker, never_expire)
            step = self.add_models(worker, step)
            if parameters.is_statistics:
                return solver.compute_statistics(step, clock)
            solver.prepare_step(step, last)
            seed = self._round_count * 100_003 + worker
            result = solver.encode_updates(solver.solve_step(step, last, seed, clock))
            return solver.add_curvature(step, result)

        self._host_shards()
        results = dict(zip(steps, self._threads.map_items(run_worker, steps), strict=True))
        reports = [result.report for result in results.values()]
        record = Round(base, parameters, reports, None, None)
        if not base.state.is_model:
            self._commit_results(parameters, feedback, steps, results)
            return record
        complete = {
            worker: result.report for worker, result in results.items() if result.completed_count
        }
        row_sums = self._sum_rows(complete.values())
        if row_sums and (record := self._add_bounds(record, row_sums)).is_certified:
            self.head = self.certified or base
            return record
        if row_sums and record.gap is not None and record.gap <= problem.target_gap:
            state, step = calibrate_intercept(problem, base.state, row_sums)
            self.head = base._replace(state=state, step=step)
            return record
        # Backup tasks would pull the base's model after the step.
        backup_steps = {
            worker: self.add_models(worker, step)
            for worker, step in all_steps.items()
            if parameters.probes and worker not in complete
        }
        self._commit_results(parameters, feedback, steps, results)
        if not (parameters.probes and is_next_dual_promising(problem, self.head.state)):
            return record
        # They evaluate the rows of absent and interrupted workers.
        backups = [
            self.solvers[worker].evaluate_blocks(step, never_expire).report
            for worker, step in backup_steps.items()
        ]
        probe_sums = np.sum([report.probe_sums for report in (*reports, *backups)], axis=0).tolist()
        row_sums = self._sum_rows([*complete.values(), *backups])
        assert row_sums is not None
        next_dual = bound_next_dual(problem, self.head.state, probe_sums)
        return self._add_bounds(record._replace(next_dual=next_dual), row_sums)

    def _sum_rows(self, reports: Collection[WorkerReport]) -> list[float] | None:
        if sum(report.processed_row_count for report in reports) != self.problem.row_count:
            return None
        return list(map(float, np.sum([report.row_sums for report in reports], axis=0)))

    def _add_bounds(self, record: Round, row_sums: list[float]) -> Round:
        problem, (state, _, _, step) = self.problem, record.base
        assert step is not None
        bounds = compute_bounds(problem, summarize_model(problem, state)[0], row_sums)
        self.best_dual, primal = max(self.best_dual, bounds.dual), bounds.primal
        duals = self.best_dual, record.next_dual
        certificate = find_certificate(problem, state, step, row_sums, *duals)
        if certificate is not None:
            self.certified = record.base._replace(state=certificate.state, step=certificate.step)
            primal = certificate.bounds.primal
            self.best_dual = max(self.best_dual, certificate.bounds.dual)
        return record._replace(bounds=bounds, gap=primal - self.best_dual, certificate=certificate)

    def evaluate_gap(self) -> float:
        """Return the gap of the head, from an evaluation of all rows."""
        problem, state = self.problem, self.head.state
        parameters = plan_step(problem, state)
        row_sums = [
            solver.evaluate_blocks(self.add_models(worker, step), never_expire).report.row_sums
            for worker, solver in enumerate(self.solvers)
            if (step := self.create_input(worker, parameters)).selection
        ]
        columns, _ = summarize_model(problem, state)
        bounds = compute_bounds(problem, columns, np.sum(row_sums, axis=0).tolist())
        return bounds.primal - max(self.best_dual, bounds.dual)

    def run_rounds(self, max_round_count: int) -> Iterator[Round]:
        """Yield rounds until one certifies its base."""
        for _ in range(max_round_count + 1):
            yield (record := self.run_round())
            if record.is_certified:
                return

    def create_input(self, worker: int, parameters: StepParameters) -> StepInput:
        """The result has no models yet."""
        keys = [
            key
            for key in self.assignment[worker]
            if (key in self._pending if parameters.is_statistics else key not in self._retired)
        ]
        return StepInput(
            self.problem,
            parameters,
            (),
            [BlockSelection(key, is_retired=key in self._retired) for key in keys],
            np.concatenate([np.zeros(0, np.int64), *(self.head.duals[key] for key in keys)]),
        )

    def add_models(self, worker: int, step: StepInput) -> StepInput:
        """Pull the head's model for the worker's current feature sets."""
        sets, is_temporary = self.solvers[worker].list_feature_sets(step.problem, step)
        models = [
            self._exchanges[worker, index].pull_model(
                shard, sets[index], is_temporary, not step.parameters.change_scale
            )
            for index, shard in enumerate(self._host_shards())
        ]
        return step._replace(models=models)

    def _host_shards(self) -> list[HostedState]:
        for index, shard in enumerate(self.head.shards):
            if (last := self._hosted.get(index)) is None or last.state is not shard:
                self._hosted[index] = host_state(shard, last)
        return list(self._hosted.values())

    def _commit_results(
        self,
        parameters: StepParameters,
        feedback_step: FeedbackStep,
        steps: Mapping[int, StepInput],
        results: Mapping[int, StepResult],
    ) -> None:
        problem, base, duals = self.problem, self.head, dict(self.head.duals)
        reports = [result.report for result in results.values()]
        for worker, result in results.items():
            keys = [item.key for item in steps[worker].selection]
            assert result.duals is not None
            parts = np.split(result.duals, np.cumsum([len(duals[key]) for key in keys]))
            duals.update((key, part) for key, part in zip(keys, parts, strict=False) if len(part))
            self._pending.difference_update(keys[: result.completed_count])
        totals = [shard.create_update_sum() for shard in base.shards]
        for index, (shard, total) in enumerate(zip(self._host_shards(), totals, strict=True)):
            for worker, result in results.items():
                self._exchanges[worker, index].add_update(shard, total, result.updates[index])
        transitions = [
            add_updates(shard, total, parameters.proximal)
            for shard, total in zip(base.shards, totals, strict=True)
        ]
        fraction = compute_absent_fraction(problem, parameters, reports)
        feedback, pending = feedback_step.add_reports(
            {worker: result.report for worker, result in results.items()}
        )

        def select_features(state: SolverState, index: int) -> bytes:
            return select_shard_features(problem.layout, index, state.frequent_features)

        shard_sums = [
            transition.reduce_updates(fraction, pending, select_features(base.state, index))
            for index, transition in enumerate(transitions)
        ]
        decision = decide_step(
            problem,
            base.state,
            parameters,
            reports,
            shard_sums,
            not self._pending,
            pending,
            self.newton,
        )

        def apply_step(index: int) -> ShardState:
            features = select_features(decision.state, index)
            return transitions[index].apply_step(decision.step, features)

        shards = self._threads.map_items(apply_step, range(len(transitions)))
        state = complete_step(problem, decision, [shard.summary for shard in shards])
        self.feedback = replace(feedback, slope_terms=[shard.slope_terms for shard in shards])
        if self._replaced_workers:
            self.feedback = replace(self.feedback, is_local=False)
        self._last_results = {} if parameters.is_statistics else dict(results)
        if state.is_model:
            duals = {key: values for key, values in duals.items() if key not in self._retired}
            self.blocks = {key: self.blocks[key] for key in duals}
        self.head = Version(state, shards, duals, decision.step)
