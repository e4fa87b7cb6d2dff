"""The momentum of the anchor step."""

import numpy as np
import pytest

from dualgap.solver.anchor import Anchor, move_anchor
from dualgap.solver.model_function import encode_columns
from dualgap.solver.parameters import AnchorRule, Metric

RULE = AnchorRule(base_momentum=0.5, restart_momentum=0.01, common_momentum=0.9, common_ratio=10.0)
RARE_SQUARE_SUM, FREQUENT_SQUARE_SUM = 1e-3, 1e6


def measure_momenta(rule, square_sum, weights):
    """Return the momentum after each of weights, for one feature with rho_j = 1."""
    metric, codes = Metric(rho_scale=1.0), encode_columns(*np.full((2, 1), square_sum))
    anchor, momenta = Anchor(np.zeros(1), np.zeros(1), np.zeros(1, np.uint8), np.empty(0)), []
    for weight in weights:
        change = weight - anchor.solution[0]
        anchor = move_anchor(rule, metric, metric, codes, False, anchor, np.array([weight], float))
        momenta.append((anchor.center[0] - weight) / change)
    return momenta


def test_rare_feature_has_no_momentum_while_it_oscillates():
    momenta = measure_momenta(RULE, RARE_SQUARE_SUM, [1, 0, 1, 0, -1])
    assert momenta == pytest.approx([0.5, 0.01, 0.01, 0.01, 0.5], abs=1e-4)


def test_frequent_feature_keeps_the_common_momentum_after_an_overshoot():
    momenta = measure_momenta(RULE, FREQUENT_SQUARE_SUM, [1, 1.1, 1])
    assert momenta == pytest.approx([0.9] * 3, abs=1e-4)


def test_default_rule_restarts_only_after_an_overshoot():
    momenta = measure_momenta(AnchorRule(base_momentum=0.5), FREQUENT_SQUARE_SUM, [1, 0, 1, 1.1])
    assert momenta == pytest.approx([0.5, 0.5, 0.5, 0.0])
