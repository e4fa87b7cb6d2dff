"""A dual bound for the duals that a pass writes, whose repair is known only after that pass.

Workers sum the dual terms at a few fixed repairs, the probes. That sum is concave in the duals, and
the actual repair is a convex combination of the probes, so the same combination of their sums is a
lower bound. docs/algorithm.md has the proof.
"""

import math
from collections.abc import Sequence

import numpy as np

from dualgap.solver.certificate.bounds import choose_dual_scale, compute_bounds
from dualgap.solver.certificate.row_sums import DUAL_MAGNITUDE, DUAL_SUM, SUM_COUNT
from dualgap.solver.kernels.fixed_point import EPSILON, floor_to_power_of_two
from dualgap.solver.parameters import ColumnSummary, DualRepair
from dualgap.solver.problem import Problem

# Between these limits, 1 - fraction is exact for a power of two.
_MIN_FRACTION, _MAX_FRACTION = 2.0**-50, 0.5
# Bounds the rounding error of the combination, relative to the largest magnitude of a sum.
_COMBINATION_ERROR = 32 * EPSILON
# Each visit of a row subtracts a term and adds another, and a step has fewer than 512 visits.
_MAX_ROW_TERM_COUNT = 1024


def list_probes(problem: Problem) -> tuple[DualRepair, ...]:
    """Return the identity, an intercept repair for each sign, and a scaling if one can occur.

    Each is as far from the identity as a repair that costs about half of the target gap. A chord
    then loses at most a quarter of that.
    """
    dual_mean = math.sqrt(problem.target_gap * problem.curvature)
    if not problem.objective.has_classes:
        upper = _round_fraction(dual_mean, problem.scales.limit_scale * problem.scales.dual_unit)
        probes = [DualRepair(1.0, upper, 0.0), DualRepair(1.0, -upper, 0.0)]
    else:
        upper = _round_fraction(dual_mean, problem.mean_label)
        lower = _round_fraction(dual_mean, 1 - problem.mean_label)
        probes = [DualRepair(1 - upper, upper, 0.0), DualRepair(1 - lower, 0.0, lower)]
    if problem.l1 or not problem.l2:
        fraction = _round_fraction(math.sqrt(problem.target_gap), math.sqrt(problem.constant_loss))
        probes.append(DualRepair(1 - fraction, 0.0, 0.0))
    return DualRepair(), *probes


def bound_probed_dual(
    problem: Problem, columns: ColumnSummary, repair: DualRepair, probe_sums: Sequence[float]
) -> float:
    """Return a lower bound on the optimum, which is 0 if the probes do not enclose the repair.

    repair is the first repair step of some duals, and columns is their summary after it.
    probe_sums covers each of their rows exactly once.
    """
    scale, _ = choose_dual_scale(problem, columns)
    coefficients = []
    for probe in list_probes(problem)[1:]:
        if probe.upper_fraction:
            coefficients.append(scale * max(0.0, repair.upper_fraction / probe.upper_fraction))
        elif probe.lower_fraction:
            coefficients.append(scale * repair.lower_fraction / probe.lower_fraction)
        else:
            coefficients.append((1 - scale) / (1 - probe.scale))
    if not (total := math.fsum(coefficients)) <= 1 - _COMBINATION_ERROR:
        return 0.0
    sums, magnitudes = np.reshape(probe_sums, (-1, 2)).T
    row_sums, magnitude = [0.0] * SUM_COUNT, float(magnitudes.max())
    error = _MAX_ROW_TERM_COUNT * problem.loss.row_error * EPSILON * problem.weight_sum
    error += _COMBINATION_ERROR * magnitude
    row_sums[DUAL_SUM] = float(sums @ [1 - total, *coefficients]) - error
    row_sums[DUAL_MAGNITUDE] = magnitude
    return compute_bounds(problem, columns, row_sums).dual


def _round_fraction(numerator: float, denominator: float) -> float:
    fraction = numerator / denominator if numerator < denominator else _MAX_FRACTION
    return floor_to_power_of_two(max(_MIN_FRACTION, fraction))
