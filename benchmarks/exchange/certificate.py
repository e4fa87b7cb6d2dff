"""Certify a model with the duals of the pass that evaluates it, through hourly refreshes.

    python -m benchmarks.exchange.certificate --feature-bits 19 --hours 8

A line has the gap of a round's base with its own duals, and with three bounds from the next ones.
"""

import argparse
import dataclasses
import math
import time
from typing import NamedTuple

import numba
import numpy as np
from msgspec.structs import replace

import dualgap.solver.steps as solver_steps
from benchmarks.exchange.workload import Window, WindowJob
from dualgap.solver.certificate.bounds import (
    compute_bounds,
    merge_column_summaries,
    summarize_columns,
)
from dualgap.solver.certificate.row_sums import (
    CURVATURE_SUM,
    DUAL_MAGNITUDE,
    DUAL_SUM,
    GRADIENT_SUM,
    LOSS_SUM,
    SUM_COUNT,
)
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.method.anchor import create_anchor, solve_columns
from dualgap.solver.method.losses import LOSS_CODES, compute_dual_limits, compute_dual_term
from dualgap.solver.method.model_payloads import ShardModel, encode_model, quantize_model
from dualgap.solver.parameters import DualRepair, StepKind
from dualgap.solver.shard.state import _pack_anchor
from dualgap.solver.steps import calibrate_intercept, choose_dual_repair, plan_step, summarize_model

CHORD_FRACTION = 2.0**-8


class DualBounds(NamedTuple):
    """exact needs a scan after the repair is known. The others use sums that precede it."""

    exact: float
    concave: float
    chord: float
    scan_nanoseconds: float


@numba.njit(cache=True, error_model="numpy")
def sum_dual_terms(loss, duals, labels, weights, dual_unit, limit_scale, repair):
    terms = np.empty(len(duals))
    for row in range(len(duals)):
        lower, upper = compute_dual_limits(loss, labels[row], weights[row] * limit_scale)
        dual = (
            repair.scale * duals[row]
            + repair.upper_fraction * upper
            + repair.lower_fraction * lower
        )
        terms[row] = weights[row] * compute_dual_term(
            loss, dual * dual_unit / weights[row], labels[row]
        )
    return terms.sum()


class RefreshJob(WindowJob):
    """The step that completes a warm start's statistics has rho_j = hessian_fraction * H_j."""

    hessian_fraction = 3.0

    def _commit_results(self, parameters, steps, results) -> None:
        super()._commit_results(parameters, steps, results)
        if not (parameters.is_statistics and self.problem.is_warm and self.hessian_fraction):
            return
        state, (shard,) = self.head.state, self.head.shards
        scales, aggregate = shard.columns.scales, shard.sums.compute_dual_aggregate()
        proximal = state.proximal._replace(rho_scale=0.0, hessian_fraction=self.hessian_fraction)
        solution = solve_columns(
            proximal, scales, create_anchor(shard.weights), aggregate, aggregate, 0.0
        )
        *indices, weights = quantize_model(
            state.proximal, scales, solution, solution, aggregate, aggregate
        )
        shard = dataclasses.replace(
            shard,
            weights=weights,
            anchor=_pack_anchor(create_anchor(solution), weights),
            summary=summarize_columns(shard.sums, self.head.step.repair, weights),
            parts=(encode_model(ShardModel(state.proximal, *indices)), shard.parts[1]),
        )
        state = replace(state, sparse_summary=merge_column_summaries([shard.summary]))
        self.head = self.head._replace(state=state, shards=[shard])

    def bound_head(self) -> DualBounds:
        """Return lower bounds of the optimum from the head's duals, for a classification."""
        problem, state, blocks = self.problem, self.head.state, self.blocks
        repair, columns = choose_dual_repair(problem, state), summarize_model(problem, state)[0]
        arrays = [
            np.concatenate([self.head.duals[key] for key in blocks]),
            np.concatenate([rows.labels for rows in blocks.values()]),
            np.concatenate([rows.weights for rows in blocks.values()]),
        ]
        loss, units = LOSS_CODES[problem.objective.loss], problem.scales

        def sum_terms(*fractions: float) -> float:
            point = DualRepair(*fractions)
            return sum_dual_terms(loss, *arrays, units.dual_unit, units.limit_scale, point)

        def convert_sum(total: float) -> float:
            sums = [0.0] * SUM_COUNT
            sums[DUAL_SUM] = sums[DUAL_MAGNITUDE] = total
            return compute_bounds(problem, columns, sums).dual

        stored, start = sum_terms(1.0, 0.0, 0.0), time.thread_time()
        exact = sum_terms(*repair)
        nanoseconds = (time.thread_time() - start) * 1e9 / problem.row_count
        # A dual term is concave, and nonnegative at both limits and at 0.
        chord, distance = repair.scale * stored, 1 - repair.scale
        if 0 < distance < CHORD_FRACTION:
            ratio = CHORD_FRACTION / distance
            end = sum_terms(
                1 - CHORD_FRACTION, repair.upper_fraction * ratio, repair.lower_fraction * ratio
            )
            chord = stored + (end - stored) / ratio
        return DualBounds(*map(convert_sum, (exact, repair.scale * stored, chord)), nanoseconds)

    def evaluate_loss(self, version) -> float:
        head, self.head = self.head, version
        parameters = plan_step(self.problem, version.state)
        results = [
            solver.evaluate_blocks(self.create_input(worker, parameters), never_expire)
            for worker, solver in enumerate(self.solvers)
        ]
        self.head = head
        return sum(result.report.row_sums[LOSS_SUM] for result in results)


def bound_calibration(job: RefreshJob, record, is_verified: bool) -> float:
    """Bound the change of the objective by the intercept's step, without another evaluation.

    The logistic loss has loss''(margin + change) <= loss''(margin) * exp(|change|).
    """
    sums = np.sum([report.row_sums for report in record.reports], axis=0).tolist()
    if (decision := calibrate_intercept(job.problem, record.base.state, sums)) is None:
        return 0.0
    change, weight_sum = decision.step.intercept_change, job.problem.weight_sum
    bound = change * (sums[GRADIENT_SUM] + sums[CURVATURE_SUM] * change * math.exp(abs(change)) / 2)
    if is_verified:
        true = job.evaluate_loss(record.base._replace(state=decision.state)) - sums[LOSS_SUM]
        print(f"calibration bound={bound / weight_sum:.4e} true={true / weight_sum:.4e}")
        assert true <= bound
    return bound / weight_sum


def run_job(job: RefreshJob, name: str, is_verified: bool, absent_count: int = 0):
    """Return the certified version. Absent workers' rows are evaluated, and keep their duals."""
    commit_results, last_bound = job._commit_results, None

    def commit_some_results(parameters, steps, results):
        first = 0 if parameters.is_statistics else absent_count
        commit_results(parameters, steps, dict(list(results.items())[first:]))

    job._commit_results, pass_count = commit_some_results, 0
    while True:
        record = job.run_round()
        if record.gap is not None and record.gap <= job.problem.target_gap:
            print(f"{name} pass={pass_count + 1} own={record.gap:.2e} is_own=True", flush=True)
            del job._commit_results
            return record.base
        if record.bounds is None:
            continue
        pass_count += 1
        # The product's evaluation of the same duals must confirm the scan.
        assert last_bound is None or abs(last_bound - record.bounds.dual) < 1e-12
        problem, primal, bounds = job.problem, record.bounds.primal, job.bound_head()
        last_bound = bounds.exact
        gradient = sum(report.row_sums[GRADIENT_SUM] for report in record.reports)
        calibration = gradient / (problem.mean_label * problem.weight_sum)
        change = bound_calibration(job, record, is_verified)
        gap = min(record.gap, primal - bounds.exact) + change
        if pass_count < 10 or min(gap, record.gap / 2) <= problem.target_gap:
            print(
                f"{name} pass={pass_count} own={record.gap:.2e} exact={primal - bounds.exact:.2e}",
                f"concave={primal - bounds.concave:.2e} chord={primal - bounds.chord:.2e}",
                f"calibrated={gap:.2e} calibration={calibration:+.2%}",
                f"keeps_sums={problem.keeps_sums}",
                f"repair={record.parameters.kind == StepKind.REPAIR}",
                f"scan_ns={bounds.scan_nanoseconds:.1f}",
                flush=True,
            )
        if gap <= problem.target_gap:
            del job._commit_results
            return record.base


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--feature-bits", type=int, default=19)
    parser.add_argument("--workers", type=int, default=64)
    parser.add_argument("--hours", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--hessian-fraction", type=float, default=3.0, help="0 omits the step")
    parser.add_argument("--absent", type=int, default=0, help="workers, in each refresh")
    parser.add_argument("--continue-published", action="store_true")
    parser.add_argument("--keep-weights", action="store_true", help="never discard warm weights")
    parser.add_argument("--verify", action="store_true", help="evaluate calibrated models")
    parser.add_argument("--loss", default="logistic", choices=["logistic", "hinge"])
    parser.add_argument("--l1", type=float, default=0.0)
    parser.add_argument("--l2", type=float, default=10.0)
    arguments = parser.parse_args()
    if arguments.keep_weights:
        solver_steps._MAX_STARTING_LOSS_RATIO = math.inf
    RefreshJob.hessian_fraction = arguments.hessian_fraction
    window, job = Window(arguments.feature_bits, arguments.workers, arguments.seed), None
    for hour in range(arguments.hours + 1):
        job = window.create_job(job, RefreshJob, arguments.loss, arguments.l1, arguments.l2)
        published = run_job(job, f"hour={hour}", arguments.verify, arguments.absent * (hour > 0))
        if arguments.continue_published:
            shard = dataclasses.replace(
                job.head.shards[0],
                weights=published.shards[0].weights,
                parts=published.shards[0].parts,
            )
            dense = replace(job.head.state.dense, weights=published.state.dense.weights)
            job.head = job.head._replace(shards=[shard], state=replace(job.head.state, dense=dense))
        window.advance_hour()


if __name__ == "__main__":
    main()
