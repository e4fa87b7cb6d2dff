"""Packed rows and threaded passes."""

import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import sparse

from benchmarks.simulation import count_rounds, create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.batches import RowSettings
from dualgap.solver.local.block_scanner import BlockScanner, never_expire
from dualgap.solver.local.matrix import PRIVATE_COUNT, BlockSelection, LocalMatrix
from dualgap.solver.method.losses import SQUARED
from dualgap.solver.parameters import DualRepair


@pytest.mark.parametrize("thread_count", [1, 4])
def test_packed_rows_keep_every_entry_and_every_bit_of_dense_values(thread_count):
    random, row_count, column_count = np.random.default_rng(0), 30_000, 3 * PRIVATE_COUNT
    dense = random.normal(size=(row_count, 3))
    dense[::2] = dense[::2].astype(np.float32)
    rows = np.arange(row_count).repeat(20)
    columns = (column_count ** random.random(len(rows))).astype(int) - 1
    values = np.where(random.random(len(rows)) < 0.3, random.normal(size=len(rows)), 1.0)
    others = sparse.csr_array((values, (rows, columns)), (row_count, column_count))
    matrix, weights = sparse.hstack([dense, others], "csr"), random.normal(size=3 + column_count)
    labels = (matrix @ weights).astype(np.float32).astype(np.float64)
    packed = LocalMatrix((0, 1, 2), Threads(thread_count))
    packed.add_blocks({0: create_rows(matrix, labels, np.ones(row_count))})
    assert packed.numbering.count > PRIVATE_COUNT
    settings = RowSettings(SQUARED, 0.0, 1.0, 0.0, 1.0, 1.0, 3, False)
    local_weights = weights[packed.numbering.get_features()].reshape(-1, 1)
    scanner = BlockScanner(packed, [BlockSelection(0)], settings, weights[:3], local_weights)
    _, sums = scanner.evaluate_rows(DualRepair(), np.zeros(row_count, np.int64), never_expire)
    # The residuals are the labels' rounding errors, as small as those of a rounded dense value.
    expected = ((matrix @ weights - labels) ** 2).sum() / 2
    assert sums[0] == pytest.approx(expected, rel=1e-6, abs=0)


def test_removed_block_frees_its_memory_while_others_of_its_load_remain():
    matrix = sparse.csr_array(np.ones((20_000, 50)))
    rows = create_rows(matrix, np.zeros(20_000), np.ones(20_000))
    packed = LocalMatrix((), Threads(2))
    tracemalloc.start()
    try:
        packed.add_blocks({0: rows, 1: rows})
        byte_count, _ = tracemalloc.get_traced_memory()
        packed.remove_blocks([0])
        assert byte_count - tracemalloc.get_traced_memory()[0] >= 2 * matrix.nnz
    finally:
        tracemalloc.stop()


def test_threads_converge_when_the_rows_of_a_feature_are_consecutive():
    random, row_count, user_count = np.random.default_rng(0), 2**19, 2**13
    users = np.arange(row_count) // (row_count // user_count)
    columns = np.column_stack([users, user_count + random.integers(0, 200, row_count)])
    offsets = 2 * np.arange(row_count + 1)
    matrix = sparse.csr_array((np.ones(columns.size), columns.ravel(), offsets))
    labels = matrix @ random.normal(size=matrix.shape[1]) > random.logistic(size=row_count)
    partitions = [create_rows(matrix, 1.0 * labels, np.ones(row_count))]
    objective = Objective("logistic", 0.0, 1 / row_count, True)
    single, threaded = (
        count_rounds(create_job(partitions, objective, 1, worker_thread_count=count), 60)
        for count in (1, 8)
    )
    assert threaded <= 2 * single < 60


def test_no_item_runs_if_a_thread_cannot_start(monkeypatch):
    submit, futures, started_items = ThreadPoolExecutor.submit, [], []

    def submit_and_fail(*arguments):
        futures.append(submit(*arguments))
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(ThreadPoolExecutor, "submit", submit_and_fail)
    with pytest.raises(RuntimeError):
        Threads(2).map_items(started_items.append, range(4))
    futures[0].result()
    assert started_items == []
