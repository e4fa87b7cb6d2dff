from fractions import Fraction

import numpy as np
import pytest

from dualgap.migrations.solver_state.objective import sum_losses
from dualgap.model.linear_model import Model, ModelMetadata
from dualgap.model.objective import LOSSES, Objective
from dualgap.rows.matrices import create_rows
from dualgap.schema.specification import FeatureSpecification


@pytest.mark.parametrize("loss", LOSSES)
def test_losses_are_accurate_where_large_terms_cancel(loss):
    generator = np.random.default_rng(0)
    starts = 1.7e15 + generator.integers(10**12, size=50)
    matrix = np.c_[starts, starts + generator.integers(20, size=50), generator.random(50) < 0.5]
    labels, row_weights = generator.integers(2, size=50), generator.random(50)
    weights, class_labels = np.array([-0.1, 0.1, 0.3]), None if loss == "squared" else (0.0, 1.0)
    objective = Objective(loss, 0.0, 1.0, True)
    metadata = ModelMetadata("", 1, "", objective, FeatureSpecification(), 0, 0, class_labels, None)

    convert_exactly = np.frompyfunc(Fraction, 1, 1)
    margins = (convert_exactly(matrix) @ convert_exactly(weights)).astype(float) - 1.0
    losses = {
        "logistic": np.logaddexp(0, (1 - 2 * labels) * margins),
        "hinge": np.maximum(0, 1 + (1 - 2 * labels) * margins),
        "squared": (margins - labels) ** 2 / 2,
    }
    actual = sum_losses(Model(weights, -1.0, metadata), create_rows(matrix, labels, row_weights))
    assert actual == pytest.approx(row_weights @ losses[loss], rel=1e-13)
