"""Threaded passes."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from scipy import sparse

from benchmarks.simulation import count_rounds, create_job
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local import pass_runner
from tests.solver.problems import generate_rows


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


def test_revisits_of_a_large_worker_shuffle_the_rows(monkeypatch):
    """In file order, hinge loss took four times as many rounds on rows that are sorted by user."""
    calls, visit_tiles = set(), pass_runner.visit_tiles

    def record_call(settings, table, call, *arguments):
        calls.add((len(call.visits.masks) > 0, call.shuffle_seed > 0))
        return visit_tiles(settings, table, call, *arguments)

    monkeypatch.setattr(pass_runner, "visit_tiles", record_call)
    monkeypatch.setattr(pass_runner, "_MIN_UNSHUFFLED_ROW_COUNT", 0)
    job = create_job([generate_rows("hinge", row_count=2000)], Objective("hinge", 0, 1e-3, True), 1)
    assert count_rounds(job, 200) < 200
    assert calls == {(False, False), (True, True)}
