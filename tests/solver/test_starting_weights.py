"""Which starting weights a warm start keeps."""

import numpy as np
import pytest

from benchmarks.matrices import convert_to_csr
from benchmarks.round_table import CASES, create_case_job, create_settings
from benchmarks.simulation import count_rounds, generate_partitions
from dualgap.rows.sparse_rows import concatenate_rows, slice_rows

CASE, WORKER_COUNT = CASES[0], 4


@pytest.fixture(scope="module")
def trained_window():
    *window, added = generate_partitions(create_settings(CASE, 50_000, partition_count=25), 1)
    job = create_case_job(CASE, dict(enumerate(window)), WORKER_COUNT, block_row_count=1)
    count_rounds(job, 100)
    return job, window, added


def start_refresh(previous, window, added):
    partitions = dict(enumerate([*window, added]))
    job = create_case_job(CASE, partitions, WORKER_COUNT, block_row_count=1, previous=previous)
    job.run_round()
    assert job.problem.keeps_sums
    return job


def test_weights_are_kept_if_the_new_rows_have_more_positives(trained_window):
    previous, window, added = trained_window
    positives = [slice_rows(added, row, row + 1) for row in np.flatnonzero(added.labels)]
    job = start_refresh(previous, window, concatenate_rows([added, *positives * 2]))
    assert not job.head.step.resets_weights


def test_starting_step_is_short_in_the_features_of_a_frequent_click(trained_window):
    previous, window, added = trained_window
    row = np.flatnonzero(added.labels)[0]
    clicks = [slice_rows(added, row, row + 1)] * 300
    job = start_refresh(previous, window, concatenate_rows([added, *clicks]))
    old_weights, _ = previous.get_model(previous.head)
    changes = job.get_model()[0][: len(old_weights)] - old_weights
    assert abs(changes).max() == pytest.approx(1, abs=0.1)


def test_weights_are_discarded_if_the_constant_model_is_far_better(trained_window):
    """The new rows are the 200 negatives with the largest margins."""
    previous, window, _ = trained_window
    rows, (weights, _) = concatenate_rows(window), previous.get_model()
    margins = convert_to_csr(rows, len(weights)) @ weights
    selected = np.argsort(np.where(rows.labels, np.inf, -margins))[:200]
    added = concatenate_rows([slice_rows(rows, row, row + 1) for row in selected])
    job = start_refresh(previous, window, added)
    assert job.head.step.resets_weights
    first, peak = (job.run_round().parameters.proximal.hessian_fraction for _ in range(2))
    assert peak > first  # As in a cold job.
