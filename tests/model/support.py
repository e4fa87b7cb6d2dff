"""Weights with special values."""

import numpy as np

SPECIAL_VALUES = [-0.0, 5e-324, 2.0**-41, 2.0**-40, 2.0**22, -(2.0**22), 2.0**23, -(2.0**23), 1e150]


def create_dense_weights(feature_count, density, exception_share):
    generator = np.random.default_rng(feature_count)
    weights = generator.integers(-300, 300, feature_count) * 2.0**-12
    is_exception = generator.random(feature_count) < exception_share
    weights[is_exception] = generator.normal(size=is_exception.sum())
    weights[generator.integers(feature_count, size=len(SPECIAL_VALUES))] = SPECIAL_VALUES
    return np.where(generator.random(feature_count) < density, weights, 0.0)
