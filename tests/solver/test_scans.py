"""Scans of packed blocks equal products of SciPy matrices, whatever the blocks' dictionaries."""

import gc
import weakref

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import sparse

from dualgap.model.objective import Objective
from dualgap.model.sparse_weights import convert_dense_array
from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, create_dictionary
from dualgap.rows.sparse_rows import slice_rows
from dualgap.rows.summary import summarize_rows
from dualgap.solver.certificate.row_sums import LOSS_SUM, WEIGHT_SUM
from dualgap.solver.kernels.fixed_point import DUAL_CHANNEL
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local import buckets, feature_space
from dualgap.solver.local.batches import RowSettings, create_row_settings
from dualgap.solver.local.block_scanner import (
    BlockScanner,
    add_private_limbs,
    create_shared_limbs,
    never_expire,
)
from dualgap.solver.local.block_table import (
    BlockSelection,
    CorruptBlockError,
    PackedBlock,
    StateMismatchError,
    pack_rows,
)
from dualgap.solver.local.feature_space import FeatureSpace
from dualgap.solver.local.margins import compute_margins
from dualgap.solver.local.numbering import EMPTY_NUMBERING, list_features
from dualgap.solver.local.square_sums import SquareSums
from dualgap.solver.losses import squared
from dualgap.solver.parameters import DualRepair
from dualgap.solver.problem import create_problem

BLOCK_COUNT, BLOCK_ROW_COUNT, COLUMN_COUNT = 10, 3001, 200_000
ALL_KEYS = range(BLOCK_COUNT)


class Table:
    """The labels are the margins of weights, rounded to float32. Blocks have three dictionaries."""

    def __init__(self):
        random, row_count = np.random.default_rng(0), BLOCK_COUNT * BLOCK_ROW_COUNT
        dense = random.normal(size=(row_count, 3))
        dense[::2] = dense[::2].astype(np.float32)
        rows = np.arange(row_count).repeat(20)
        columns = ((COLUMN_COUNT - 3) ** random.random(len(rows))).astype(int) - 1
        values = np.where(random.random(len(rows)) < 0.3, random.uniform(-3, -0.01, len(rows)), 1.0)
        others = sparse.csr_array((values, (rows, columns)), (row_count, COLUMN_COUNT - 3))
        self.matrix = sparse.hstack([dense, others], "csr")
        self.weights = random.normal(size=COLUMN_COUNT)
        labels = (self.matrix @ self.weights).astype(np.float32).astype(np.float64)
        self.rows = create_rows(self.matrix, labels, random.uniform(0.5, 2, row_count))
        parts = [slice_rows(self.rows, *BLOCK_ROW_COUNT * np.r_[key, key + 1]) for key in ALL_KEYS]
        dictionaries = create_dictionary(parts[0]), create_dictionary(parts[1]), EMPTY_DICTIONARY
        self.blocks = {key: pack_rows(parts[key], dictionaries[key % 3]) for key in ALL_KEYS}
        summary, objective = summarize_rows(self.rows), Objective("squared", 0.0, 1.0, True)
        problem = create_problem(objective, "anchored", 1e-6, summary, COLUMN_COUNT, 1)
        self.problem = replace(problem, limit_bits=53)  # The expected sums have exact weights.

    def get_row_weights(self, keys):
        return self.rows.weights * np.isin(ALL_KEYS, keys).repeat(BLOCK_ROW_COUNT)


@pytest.fixture(scope="module")
def table():
    return Table()


def select_blocks(keys):
    return list(map(BlockSelection, keys))


def evaluate_blocks(space, weights, keys=ALL_KEYS):
    dense = list(space.dense_features)
    settings = RowSettings(squared.CODE, 0.0, 1.0, 0.0, 1.0, 1.0, len(dense), False)
    space.update_numberings()
    arguments = settings, weights[dense], space.look_up_weights(weights.take)
    scanner = BlockScanner(space, select_blocks(keys), *arguments)
    duals = np.zeros(scanner.table.first_rows[-1], np.int64)
    return scanner.evaluate_rows(DualRepair(), duals, never_expire)[1]


def check_square_sums(table, space, square_sums, keys):
    features = list_features(space.numbering, space.threads)
    row_weights = table.get_row_weights(keys)
    expected = row_weights @ table.matrix**2
    expected[list(space.dense_features)] = 0
    assert np.isin(np.flatnonzero(expected), features).all()
    _, locations = space.locate_features(features)
    sums = square_sums.shared[:-1].astype(float)
    sums[locations.special_indices] = square_sums.get_special_sums(locations).features
    np.testing.assert_allclose(sums, expected[features], 1e-4, 1e-4)
    assert square_sums.weight_sum == pytest.approx(row_weights.sum())


@pytest.mark.parametrize("dense_features", [(), (0, 1, 2), (1, 3, 90, 5000)])
@pytest.mark.parametrize(("thread_count", "max_private_count"), [(1, 2**18), (4, 2**18), (4, 50)])
def test_evaluation_reads_every_entry_and_every_bit(
    table, monkeypatch, thread_count, max_private_count, dense_features
):
    monkeypatch.setattr(feature_space, "MAX_PRIVATE_COUNT", max_private_count)
    space = FeatureSpace(dense_features, Threads(thread_count))
    for keys in (range(1), range(1, BLOCK_COUNT)):
        space.add_blocks({key: table.blocks[key] for key in keys})
        space.update_numberings()
    for weights in (table.weights, table.weights.astype(np.float32).astype(np.float64)):
        # The residuals are rounding errors, as small as those of a rounded value or weight.
        expected = table.rows.weights @ (table.matrix @ weights - table.rows.labels) ** 2 / 2
        sums = evaluate_blocks(space, weights)
        assert sums[LOSS_SUM] == pytest.approx(expected, rel=1e-6, abs=0)
        assert sums[WEIGHT_SUM] == pytest.approx(table.rows.weights.sum())


def test_margins_equal_those_of_the_rows(table):
    model = convert_dense_array(table.weights), 0.25, Threads(2)
    columns = compute_margins(list(table.blocks.values()), select_blocks(ALL_KEYS), *model)
    np.testing.assert_allclose(columns[0], table.matrix @ table.weights + 0.25, atol=1e-12)
    assert np.array_equal(columns[1:], [table.rows.labels, table.rows.weights])


@pytest.mark.parametrize("thread_count", [1, 3])
def test_square_sums_follow_added_and_removed_blocks(table, thread_count):
    space = FeatureSpace((0, 1), Threads(thread_count))
    square_sums, generations = SquareSums(space), set()
    for keys in ([0, 2], range(7), range(1, 8), range(1, 7), range(2, 9), [8, 9], [9], [0]):
        removed = space.blocks.keys() - set(keys)
        square_sums.remove_blocks(removed)
        space.remove_blocks(removed)
        space.add_blocks({key: table.blocks[key] for key in keys})
        square_sums.select_blocks(select_blocks(keys), table.problem)
        check_square_sums(table, space, square_sums, keys)
        generations.add(space.reset_count)
    assert len(generations) > 1
    assert space.numbering.feature_count < np.count_nonzero(table.matrix.count_nonzero(axis=0)) / 3


@pytest.mark.parametrize(("value", "weight"), [(1.7e9, 1.0), (1.0, 2.0**60)])
def test_removing_large_terms_leaves_no_rounding_error(table, value, weight):
    space, keys = FeatureSpace((), Threads()), range(3)
    rows = create_rows(np.full((500, 2000), value), np.zeros(500), np.full(500, weight))
    space.add_blocks({**table.blocks, -1: pack_rows(rows, EMPTY_DICTIONARY)})
    square_sums = SquareSums(space)
    for selected in ([-1, *keys], keys):
        square_sums.select_blocks(select_blocks(selected), table.problem)
    check_square_sums(table, space, square_sums, keys)


@pytest.mark.parametrize(("thread_count", "bucket_rank_count"), [(1, 2**20), (3, 2**20), (3, 2**9)])
def test_statistics_are_exact_and_give_the_square_sums(
    table, thread_count, bucket_rank_count, monkeypatch
):
    monkeypatch.setattr(buckets, "_MIN_RANK_COUNT", bucket_rank_count)
    problem = table.problem
    space = FeatureSpace(problem.dense_features, Threads(thread_count))
    space.add_blocks(table.blocks)
    square_sums, settings = SquareSums(space), create_row_settings(problem)
    monkeypatch.setattr(BlockScanner, "add_square_sums", None)
    duals = np.random.default_rng(0).integers(-1000, 1000, (BLOCK_COUNT, BLOCK_ROW_COUNT))
    ones = sparse.csr_array(table.matrix == 1, dtype=np.int64)
    for added, retired, keys in ((range(8), [], range(8)), ([8, 9], [0], range(1, 10))):
        selection = select_blocks(added) + [BlockSelection(key, is_retired=True) for key in retired]
        scanner = BlockScanner(space, selection, settings, np.zeros(problem.dense_count))
        limbs, stored = create_shared_limbs(space), duals[[*added, *retired]].ravel()
        count, statistics = scanner.add_statistics(problem, 1.0, 1, stored, limbs, never_expire)
        assert count == len(selection)
        square_sums.add_statistics(problem, selection, limbs, statistics)
        square_sums.select_blocks(select_blocks(keys), problem)
        check_square_sums(table, space, square_sums, keys)
        add_private_limbs(space, statistics.private_limbs, limbs)
        signs = 1 * np.isin(ALL_KEYS, added) - np.isin(ALL_KEYS, retired)
        expected = (signs[:, None] * duals).ravel() @ ones
        expected[list(problem.dense_features)] = 0
        features = list_features(space.numbering, space.threads)
        assert np.array_equal(limbs.binary[:-1, DUAL_CHANNEL], expected[features])


def test_changed_tile_is_reported_with_its_block(table):
    content, space = bytearray(table.blocks[1].content), FeatureSpace((), Threads())
    space.add_blocks({0: table.blocks[0], 7: PackedBlock(content, table.blocks[1].dictionary)})
    evaluate_blocks(space, table.weights, [0, 7])
    content[len(content) // 2] ^= 1
    with pytest.raises(CorruptBlockError) as caught:
        evaluate_blocks(space, table.weights, [0, 7])
    assert caught.value.key == 7


def test_feature_without_a_rank_is_reported(table):
    space = FeatureSpace((), Threads())
    space.add_blocks(table.blocks)
    space.update_numberings()
    space.slots = EMPTY_NUMBERING
    with pytest.raises(StateMismatchError, match="numbering lacks"):
        evaluate_blocks(space, table.weights)


def test_statistics_report_a_feature_without_a_rank(table):
    problem, space = table.problem, FeatureSpace(table.problem.dense_features, Threads())
    space.add_blocks(table.blocks)
    limbs, duals = create_shared_limbs(space), np.zeros(table.rows.row_count, np.int64)
    space.numbering = EMPTY_NUMBERING
    arguments = create_row_settings(problem), np.zeros(problem.dense_count)
    scanner = BlockScanner(space, select_blocks(ALL_KEYS), *arguments)
    with pytest.raises(StateMismatchError, match="numbering lacks"):
        scanner.add_statistics(problem, 1.0, 1, duals, limbs, never_expire)


def test_removed_block_is_not_retained(table):
    space = FeatureSpace((), Threads(2))
    space.add_blocks({**table.blocks, -1: pack_rows(slice_rows(table.rows, 0, 100))})
    square_sums, reference = SquareSums(space), weakref.ref(space.blocks[-1])
    square_sums.select_blocks(select_blocks(space.blocks), table.problem)
    square_sums.remove_blocks([-1])
    space.remove_blocks([-1])
    gc.collect()
    assert reference() is None
    square_sums.select_blocks(select_blocks(ALL_KEYS), table.problem)
    check_square_sums(table, space, square_sums, ALL_KEYS)
