"""The jobs that other tests keep running until they cancel them do not end by themselves.

A change of the solver that ends them sooner fails here, instead of in a race of such a test.
"""

import numpy as np
import pytest

from dualgap.cli.main import main
from dualgap.formats.readers import ReadOptions, read_rows
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import concatenate_rows, slice_rows
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import ENDLESS_OPTIONS
from tests.faults.conftest import CLICK_OPTIONS, FEATURE_COUNT, WORKER_COUNT
from tests.faults.scenario import ENDLESS_OPTIONS as FAULT_OPTIONS
from tests.solver.random_jobs import Data, Job

pytestmark = pytest.mark.slow

ROUND_COUNT = 2000


def create_job(rows, feature_count, worker_count, **options):
    offsets = np.linspace(0, rows.row_count, worker_count + 1).astype(int)
    blocks = {key: slice_rows(rows, *offsets[key : key + 2]) for key in range(worker_count)}
    data = Data(blocks, feature_count, dict.fromkeys(blocks, (1.0, 1.0)))
    return Job(data, "logistic", worker_count=worker_count, **options)


def test_textbook_job_continues_while_its_gap_falls_slowly():
    """Its target is unreachable, which ends a job at a gap of 1e-8 times its objective."""
    rows = create_rows(*create_problem(600, 20), np.ones(600))
    options = {name: ENDLESS_OPTIONS[name] for name in ("gap", "method")}
    job = create_job(rows, 20, 2, l2=ENDLESS_OPTIONS["l2"] * rows.row_count, **options)
    *_, last = job.run_rounds(ROUND_COUNT)
    assert last.gap > 1e-3 * last.bounds.primal


def test_target_of_the_fault_tests_is_neither_reached_nor_declared_unreachable(tmp_path):
    assert main(["generate", str(tmp_path), *map(str, CLICK_OPTIONS)]) == 0
    paths = sorted(tmp_path.glob("part-*"))
    rows = concatenate_rows([rows for path in paths for rows in read_rows(path, ReadOptions())])
    gap, l2 = FAULT_OPTIONS["gap"], FAULT_OPTIONS["l2"].removesuffix("/n")
    job = create_job(rows, FEATURE_COUNT, WORKER_COUNT, l2=l2, gap=gap)
    for record in job.run_rounds(ROUND_COUNT // 4):
        assert not record.is_certified
    assert record.gap > 1000 * gap
    assert job.problem.summation_error * record.bounds.primal < gap
