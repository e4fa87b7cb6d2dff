"""Seeded property tests of the column sums against exact rational arithmetic."""

from fractions import Fraction

import numba
import numpy as np
import pytest

from dualgap.solver.fixed_point import (
    EPSILON,
    choose_limit_scale,
    choose_product_scales,
    combine_limbs,
    split_products,
)
from dualgap.solver.vectors import create_vector


@numba.njit
def sum_column(coefficients, values, scales):
    limbs = np.zeros(2, np.int64)
    for index in range(len(values)):
        high, low = split_products(coefficients[index], create_vector((values[index],)), scales)
        limbs[0] += high[0]
        limbs[1] += low[0]
    return limbs


@pytest.mark.parametrize("seed", range(30))
def test_sum_is_independent_of_order_and_within_its_error_bound(seed):
    generator, count = np.random.default_rng(seed), 300
    values = generator.normal(size=count) * 10 ** generator.uniform(-20, 20)
    values *= 10 ** generator.uniform(-6, 0, count)
    coefficients = generator.integers(-(2**51), 2**51, count) >> generator.integers(0, 50)
    scales = choose_product_scales(np.abs(values).max(), count, 10 ** generator.uniform(-20, 20))
    limbs = sum_column(coefficients, values, scales)

    groups = np.array_split(generator.permutation(count), 7)
    regrouped = sum(sum_column(coefficients[group], values[group], scales) for group in groups)
    assert np.array_equal(regrouped, limbs)

    products = [
        int(coefficient) * Fraction(value)
        for coefficient, value in zip(coefficients, values, strict=True)
    ]
    (total,) = combine_limbs(np.r_[0, limbs][:, None], scales)
    bound = count * scales.resolution + 2 * EPSILON * sum(map(abs, products))
    assert abs(Fraction(total) - sum(products)) <= bound


def test_no_limb_overflows_when_every_row_is_at_its_limit():
    generator = np.random.default_rng(0)
    for _ in range(2000):
        row_count = int(10 ** generator.uniform(0, 13))
        weight, value = 10 ** generator.uniform(-30, 30, 2)
        limit = int(weight * choose_limit_scale(weight * row_count, weight)) + 1
        scales = choose_product_scales(value, row_count, 0.0)
        high, low = sum_column(np.array([limit]), np.array([value]), scales)
        assert abs(low) <= scales.fraction_scale / 2
        # An update can move every dual from one limit to the other.
        assert 2 * row_count * max(abs(int(high)), scales.fraction_scale / 2) < 2**63
