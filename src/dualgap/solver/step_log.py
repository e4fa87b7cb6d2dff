"""A debug line for each pass, which shows what limits the gap; see docs/monitoring.md."""

import logging
from collections.abc import Sequence

import numpy as np

from dualgap.solver.controller.signals import Residuals
from dualgap.solver.method.frequent_columns import decode_features, decode_singles, merge_rows
from dualgap.solver.parameters import FrequentColumns, ProximalParameters, WorkerReport
from dualgap.solver.problem import Problem

logger = logging.getLogger(__name__)


def log_pass(
    problem: Problem,
    proximal: ProximalParameters,
    residuals: Residuals,
    reports: Sequence[WorkerReport],
    shards: Sequence[FrequentColumns],
) -> None:
    """proximal is that of the pass, and residuals are those of its base."""
    if not logger.isEnabledFor(logging.DEBUG):
        return
    fields = {"rho_scale": proximal.rho_scale, "hessian_fraction": proximal.hessian_fraction}
    fields |= {f"{name}_residual": value for name, value in residuals._asdict().items()}
    listing = " ".join(f"{name}={value:.3g}" for name, value in fields.items())
    logger.debug("pass_summed %s%s", listing, _describe_frequent_columns(problem, reports, shards))


def _describe_frequent_columns(
    problem: Problem, reports: Sequence[WorkerReport], shards: Sequence[FrequentColumns]
) -> str:
    parts = [decode_features(item.features) for item in shards]
    if not len(features := np.sort(np.concatenate(parts))):
        return ""
    weights, aggregate = merge_rows(parts, [np.frombuffer(item.values) for item in shards], 2)
    errors = aggregate - problem.l2 * weights
    errors -= np.where(weights, problem.l1 * np.sign(weights), errors.clip(-problem.l1, problem.l1))
    sums = np.sum([decode_singles(item.frequent_sums) for item in reports], axis=0)
    fractions = sums[len(features) :]
    largest = ",".join(f"{features[i]}:{errors[i]:.3g}" for i in np.argsort(-abs(errors))[:3])
    return (
        f" error_norm={np.linalg.norm(errors):.3g} largest_errors={largest}"
        f" fraction_sums={fractions.min():.5f},{fractions.max():.5f}"
    )
