"""Columns with millions of rows per worker, such as an hour of day.

Their rho_j is a tiny fraction of H_j, so a slope that the workers do not cancel moves them far.
"""

import logging

import numpy as np
import pytest
from scipy import sparse

from benchmarks.in_process import InProcessJob
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, assemble_dictionary
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.local.block_table import pack_rows
from dualgap.solver.method.frequent_columns import decode_singles
from dualgap.solver.problem import create_problem

WORKER_COUNT, HOUR_COUNT, BLOCK_ROW_COUNT, COPY_COUNT = 2, 2, 2**16, 48
# By partition. The last one replaces the first, and has more clicks.
ROW_WEIGHTS, CLICK_RATES = (0.21, 0.45, 0.83, 0.9, 0.95), (0.03, 0.04, 0.03, 0.04, 0.04)


def create_block(partition):
    columns = np.full(BLOCK_ROW_COUNT, partition % HOUR_COUNT)
    matrix = sparse.csr_array(np.eye(HOUR_COUNT)[columns])
    labels = np.random.default_rng(partition).random(BLOCK_ROW_COUNT) < CLICK_RATES[partition]
    return create_rows(matrix, 1.0 * labels, np.full(BLOCK_ROW_COUNT, ROW_WEIGHTS[partition]))


def create_job(partitions, previous, dictionary=EMPTY_DICTIONARY):
    """A partition has COPY_COUNT copies of one block on each worker."""
    blocks, packed_blocks, summaries = {}, {}, []
    for partition in partitions:
        rows, count = create_block(partition), WORKER_COUNT * COPY_COUNT
        keys = range(partition * count, (partition + 1) * count)
        blocks |= dict.fromkeys(keys, rows)
        packed_blocks |= dict.fromkeys(keys, pack_rows(rows, dictionary))
        summaries += count * [summarize_rows(rows)]
    summary = merge_summaries(summaries)
    objective = Objective("logistic", 0.0, 10 / summary.weight_sum, True)
    arguments = summary, HOUR_COUNT, 1, previous and previous.problem
    problem = create_problem(objective, "anchored", 1e-4, *arguments)
    assignment = [list(blocks)[worker::WORKER_COUNT] for worker in range(WORKER_COUNT)]
    return InProcessJob(problem, blocks, assignment, previous, 1, 2, packed_blocks)


@pytest.mark.slow
@pytest.mark.parametrize("coded_features", [[], [0, 1]], ids=["shared", "private"])
def test_refresh_cancels_the_slope_of_a_column_despite_float32_sums(coded_features):
    dictionary = assemble_dictionary([], [], coded_features)
    cold = create_job(range(4), None, dictionary)
    assert list(cold.run_rounds(10))[-1].is_certified
    job = create_job(range(1, 5), cold, dictionary)
    job.run_round()
    starting_sum = job.head.state.sparse_summary.max_magnitude
    reports = job.run_round().reports
    fractions = sum(decode_singles(item.frequent_sums).reshape(2, -1)[1] for item in reports)
    assert fractions == pytest.approx([1, 1], abs=1e-3)
    assert job.head.state.sparse_summary.max_magnitude < 0.01 * starting_sum
    assert job.certified or list(job.run_rounds(1))[-1].is_certified


def test_debug_log_has_the_sums_of_the_fractions(caplog):
    caplog.set_level(logging.DEBUG, "dualgap.solver")
    list(create_job(range(2), None).run_rounds(1))
    (message,) = caplog.messages
    assert message.startswith("pass_summed rho_scale=")
    assert message.endswith(" fraction_sums=1.00000,1.00000")
