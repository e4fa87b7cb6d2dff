"""The numerical building blocks, against Python's integers, NumPy and SciPy."""

import math
from collections import Counter
from fractions import Fraction

import numpy as np
import pytest
from scipy import linalg, optimize

from dualgap.errors import InvalidInputError
from dualgap.rows.byte_planes import decode_planes, encode_planes
from dualgap.solver.dense import algebra
from dualgap.solver.kernels import codecs, limb_tables
from dualgap.solver.kernels.arrays import allocate_aligned
from dualgap.solver.kernels.elementary import compute_exp, compute_log
from dualgap.solver.kernels.fixed_point import EPSILON, choose_product_scales, split_product
from dualgap.solver.kernels.limb_tables import MISSING, LimbTable, TableSum
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.losses import kernels as losses
from dualgap.solver.losses import squared
from dualgap.solver.method.frequent_columns import (
    FREQUENT_COUNT,
    find_frequent_ranks,
    select_frequent_features,
)
from dualgap.solver.parameters import FrequentColumns


@pytest.fixture
def random():
    return np.random.default_rng(0)


@pytest.mark.parametrize(
    "values",
    [
        [],
        [0] * 9,
        [-(2**63)],
        [2**63 - 1, -(2**63), -1],
        [3 << 40, -5 << 41, 0],
        range(-9000, 9000),
        [-64, 63] * 40 + [64] + [1] * 70 + [-65] + [0] * 40 + [-(2**63)] + [5] * 31,
        [-64 << 9, 63 << 9] * 32,
    ],
)
def test_integers_survive_encoding(values):
    content = codecs.encode_integers(np.array(values, np.int64))
    assert codecs.decode_integers(content).tolist() == list(values)


@pytest.mark.parametrize("count", [2, 4, 2**60])
def test_integers_with_a_wrong_count_are_refused(count):
    content = codecs.encode_integers(np.array([1, 1000, -7]))
    with pytest.raises(InvalidInputError):
        codecs.decode_integers(count.to_bytes(8, "little") + content[8:])


@pytest.mark.parametrize("length", [0, 5, 6, 100, 10_000])
def test_frequent_columns_are_the_largest_with_ties_in_order(random, length):
    scales = np.array([random.integers(1, 300, length), 2 ** random.integers(0, 3, length)])
    expected = sorted(
        sorted(range(length), key=lambda rank: -scales[0, rank] / scales[1, rank])[:5]
    )
    assert find_frequent_ranks(scales.astype(np.float32), 5).tolist() == expected


def test_frequent_features_with_equal_counts_do_not_depend_on_the_shards(random):
    features, counts = np.arange(5000, dtype=np.uint32), random.integers(1, 4, 5000)
    scales = np.array([counts, np.ones(5000)], np.float32)
    shards = [features[index::7] for index in range(7)]
    offers = [FrequentColumns(item.tobytes(), scales[:, item].tobytes()) for item in shards]
    assert select_frequent_features(offers) == features[counts == 3][:FREQUENT_COUNT].tobytes()


def test_truncated_integers_are_refused():
    with pytest.raises(InvalidInputError):
        codecs.decode_integers(codecs.encode_integers(np.arange(1000))[:-1])


@pytest.mark.parametrize("count", [0, 1, 1000])
def test_indices_and_floats_survive_encoding(random, count):
    indices = np.sort(random.integers(0, 2**32, count)).astype(np.uint32)
    assert np.array_equal(codecs.decode_indices(codecs.encode_indices(indices)), indices)
    for dtype in (np.float32, np.float64):
        values = np.frombuffer(random.bytes(8 * count), dtype)
        assert decode_planes(encode_planes(values), dtype).tobytes() == values.tobytes()


@pytest.mark.parametrize("stride", [1, 37, 7919])
def test_table_sum_equals_the_integer_sum_and_omits_zeros(random, stride):
    def create_table(count):
        indices = np.unique(random.integers(0, 500, count) * stride).astype(np.uint32)
        return LimbTable(indices, list(random.integers(-(2**58), 2**58, (2, len(indices)))))

    tables, expected = list(map(create_table, (0, 300, 1, 300))), Counter()
    total = TableSum(limb_tables.create_empty_table(2))
    decoded = limb_tables.decode_tables(limb_tables.encode_tables(*tables))
    for position, sign in ((0, 1), (1, 1), (2, 1), (3, 1), (1, -1)):
        total.add_table(decoded[position], sign)
        for column, limb in enumerate(tables[position].limbs):
            for index, value in zip(tables[position].indices.tolist(), limb.tolist(), strict=True):
                expected[index, column] += sign * value
    indices, limbs = total.get_table()
    assert indices.tolist() == sorted({index for (index, _), value in expected.items() if value})
    assert np.array_equal(
        limbs, [[expected[index, column] for index in indices] for column in (0, 1)]
    )


def test_table_sum_omits_the_zeros_of_its_first_table():
    table = LimbTable(np.array([3, 2**32 - 2], np.uint32), [np.array([0, 5])])
    assert TableSum(table).get_table().indices.tolist() == [2**32 - 2]


@pytest.mark.parametrize(
    ("indices", "message"), [([3], "differ in length"), ([9000, 3], "do not ascend")]
)
def test_malformed_table_is_refused(indices, message):
    total = TableSum(limb_tables.create_empty_table(1))
    with pytest.raises(ValueError, match=message):
        total.add_table(LimbTable(np.array(indices, np.uint32), [np.ones(2, np.int64)]))
        total.get_table()


@pytest.mark.parametrize(("count", "known_count"), [(0, 9), (9, 0), (40, 40), (90, 5)])
def test_ranks_equal_those_of_a_search(random, count, known_count):
    indices, known = (
        np.unique(random.integers(0, 99, size)).tolist() for size in (count, known_count)
    )
    ranks = limb_tables.find_ranks(np.array(indices, np.uint32), np.array(known, np.uint32))
    assert ranks.tolist() == [known.index(item) if item in known else MISSING for item in indices]


@pytest.mark.parametrize("tolerance", [0.0, 1e3, 1e12])
@pytest.mark.parametrize("max_value", [1e-20, 1.0, 1.7e9, 1e30])
def test_split_product_is_within_its_resolution(random, max_value, tolerance):
    scales = choose_product_scales(max_value, 4_000_000_000, tolerance)
    assert scales.can_sum(max_value, 4_000_000_000)
    for _ in range(200):
        dual, value = int(random.integers(-(2**51), 2**51)), max_value * random.uniform(-1, 1)
        high, low = split_product(float(dual), value, scales)
        product = Fraction(low) / Fraction(scales.fraction_scale or 1) + high
        assert (
            abs(product / Fraction(scales.value_scale) - dual * Fraction(value))
            <= scales.resolution
        )


def test_exp_and_log_have_the_stated_accuracy(random):
    for value in np.r_[random.uniform(-690, 700, 2000), random.normal(size=2000), 0.0]:
        power = math.exp(value)
        assert abs(compute_exp(value) - power) <= 4 * EPSILON * power
        assert abs(compute_log(power) - math.log(power)) <= 4 * EPSILON * abs(math.log(power))


@pytest.mark.parametrize("label", [0.0, 0.3, 1.0])
@pytest.mark.parametrize("loss", [loss.code for loss in losses.LOSS_DEFINITIONS.values()])
def test_dual_term_is_the_conjugate_of_the_loss(loss, label):
    for dual in label - np.array([0.02, 0.5, 0.9]):
        minimum = optimize.minimize_scalar(
            lambda margin, dual=dual: losses.compute_loss(loss, margin, label) + dual * margin
        ).fun
        assert losses.compute_dual_term(loss, dual, label) == pytest.approx(minimum, abs=1e-6)


@pytest.mark.parametrize("label", [0.0, 0.3, 1.0])
@pytest.mark.parametrize("loss", [loss.code for loss in losses.LOSS_DEFINITIONS.values()])
def test_coordinate_step_gains_most_of_the_possible_increase(random, loss, label):
    for _ in range(100):
        dual, margin = label - random.choice([0, 1e-9, random.random(), 1]), random.normal(0, 4)
        curvature = 10 ** random.uniform(-3, 3)

        def compute_cost(step, dual=dual, margin=margin, curvature=curvature):
            term = losses.compute_dual_term(loss, dual + step, label)
            return step * margin + curvature * step**2 / 2 - term

        limits = (-30, 30) if loss == squared.CODE else (label - 1 - dual, label - dual)
        best = optimize.minimize_scalar(compute_cost, bounds=limits, options={"xatol": 1e-12}).fun
        matching_margin = losses.compute_matching_margin(loss, dual, label)
        step = losses.compute_coordinate_step(loss, dual, label, matching_margin, margin, curvature)
        start = compute_cost(0.0)
        assert start - compute_cost(np.clip(step, *limits)) >= 0.9 * (start - best) - 1e-12


@pytest.mark.parametrize("shape", [(1, 1), (3, 9), (201, 17)])
def test_factor_has_the_gram_matrix_of_the_stacked_rows(random, shape):
    matrix = random.normal(size=shape) * (np.arange(shape[1]) != 2)
    factor = algebra.compute_factor(matrix[:2], matrix[2:])
    assert np.array_equal(factor, np.triu(factor))
    np.testing.assert_allclose(factor.T @ factor, matrix.T @ matrix, atol=1e-11)


def test_factor_keeps_the_difference_of_two_timestamps(random):
    times = 1.7e9 + random.integers(0, 1000, 500)
    matrix = np.c_[np.ones(500), times, times + random.integers(0, 2, 500)]
    factor = algebra.compute_factor(matrix)
    np.testing.assert_allclose(abs(factor.diagonal()), abs(linalg.qr(matrix)[1].diagonal()), 1e-5)
    expected = linalg.solve_triangular(factor, np.eye(3)).T
    np.testing.assert_allclose(algebra.invert_factor(factor), expected, 1e-8)


@pytest.mark.parametrize("size", [1, 5, 30])
def test_proximal_solution_satisfies_the_optimality_conditions(random, size):
    for _ in range(50):
        scales = 10 ** random.uniform(-3, 3, size)
        matrix = (
            random.normal(size=(2 * size, size)) + 3 * random.normal(size=(2 * size, 1))
        ) * scales
        center = random.normal(size=size) * random.integers(0, 2, size) / scales
        gradient, l1 = random.normal(size=size) * scales, random.integers(0, 3, size) * scales
        factor = algebra.compute_factor(matrix)
        weights, subgradient = algebra.solve_proximal_problem(factor, gradient, center, l1)
        residual = gradient - matrix.T @ (matrix @ (weights - center))
        np.testing.assert_allclose(residual / scales, subgradient / scales, atol=1e-8)
        assert (abs(subgradient) <= l1).all()
        assert np.array_equal(subgradient * weights, l1 * abs(weights))


def test_threads_keep_the_order_of_items_and_raise_their_errors():
    threads = Threads(4)
    assert threads.map_items(abs, range(0, -50, -1)) == list(range(50))
    assert threads.map_items(abs, []) == []
    with pytest.raises(ZeroDivisionError):
        threads.map_items(lambda item: 1 / item, [3, 2, 1, 0, 5])


@pytest.mark.parametrize("row_count", [0, 5, 2**21])
def test_aligned_array_has_writable_zeros(row_count):
    array = allocate_aligned((row_count, 3), np.dtype(np.int64))
    assert array.shape == (row_count, 3) and not array.any() and array.flags.writeable
    assert row_count == 0 or array.ctypes.data % 64 == 0


def test_aligned_array_beyond_the_address_space_raises_memory_error():
    with pytest.raises(MemoryError):
        allocate_aligned((2**57,), np.dtype(np.int64))
