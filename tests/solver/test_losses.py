"""The elementary functions, conjugates and coordinate steps against exact references."""

from decimal import Decimal

import numpy as np
import pytest
from scipy.optimize import brentq
from scipy.special import expit

from dualgap.solver.elementary import compute_exp, compute_log
from dualgap.solver.fixed_point import EPSILON
from dualgap.solver.losses import (
    LOGISTIC,
    LOSS_CODES,
    compute_coordinate_step,
    compute_dual_term,
    compute_loss,
    compute_matching_dual,
    compute_matching_margin,
)


def test_exp_and_log_meet_the_error_bound_that_certificates_assume():
    generator = np.random.default_rng(0)
    for exponent in generator.uniform(-1, 1, 5000) * 690 ** generator.uniform(-2, 1, 5000):
        value = compute_exp(exponent)
        assert abs(Decimal(value) / Decimal(exponent).exp() - 1) < 4 * EPSILON
        assert abs(Decimal(compute_log(value)) / Decimal(value).ln() - 1) < 4 * EPSILON


@pytest.mark.parametrize("loss", LOSS_CODES.values())
def test_fenchel_young_inequality_is_tight_at_the_matching_dual(loss):
    generator = np.random.default_rng(0)
    for margin in [*generator.normal(0, 5, 500), -1e4, 1e4]:
        label = generator.choice([-1.0, 1.0])
        value = compute_loss(loss, margin, label)
        dual = compute_matching_dual(loss, margin, label)
        assert compute_dual_term(loss, dual, label) - dual * margin == pytest.approx(value)
        dual = label * generator.random()
        assert compute_dual_term(loss, dual, label) - dual * margin <= value


def compute_exact_logistic_step(start, margin, curvature):
    def compute_residual(logit):
        return logit + margin + curvature * (expit(logit) - start)

    return expit(brentq(compute_residual, -1e3, 1e3)) - start


def test_logistic_step_is_close_to_the_exact_maximizer():
    generator = np.random.default_rng(0)
    for _ in range(3000):
        start = generator.choice([0.0, 1.0, *expit(generator.normal(0, 4, 4))])
        margin, curvature = generator.normal(0, 6), 10 ** generator.uniform(-4, 8)
        label = generator.choice([-1.0, 1.0])
        matching_margin = compute_matching_margin(LOGISTIC, label * start, label)
        step = compute_coordinate_step(
            LOGISTIC, label * start, label, matching_margin, label * margin, curvature
        )
        expected = compute_exact_logistic_step(start, margin, curvature)
        assert label * step == pytest.approx(expected, rel=0.13)
