"""Admission compared with the memory that a worker's solver allocates."""

import tracemalloc
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from scipy import sparse

from benchmarks.simulation import create_job
from dualgap.errors import InvalidInputError
from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.rows.summary import summarize_rows
from dualgap.solver.local import worker_solver
from dualgap.training.memory import admit_job

pytestmark = pytest.mark.slow

ROW_COUNT, ROW_LENGTH = 2000, 100


def measure_worker_bytes(rows, objective, monkeypatch):
    """Return the job and the peak memory of its worker's solver, which makes no ranked copy."""
    filters, sizes = [tracemalloc.Filter(True, worker_solver.__file__, all_frames=True)], []

    def call_and_measure(method, *arguments):
        traces = tracemalloc.take_snapshot().filter_traces(filters).traces
        other_size = tracemalloc.get_traced_memory()[0] - sum(trace.size for trace in traces)
        tracemalloc.reset_peak()
        result = method(*arguments)
        sizes.append(tracemalloc.get_traced_memory()[1] - other_size)
        return result

    first_job, job = (create_job([rows], objective, 1, target_gap=1e-8) for _ in range(2))
    (solver,) = job.solvers
    first_job.solvers[0]._can_copy_rows = solver._can_copy_rows = lambda: False
    list(first_job.run_rounds(3))  # Loading the kernels allocates memory too.
    for name in "prepare_step", "solve_step", "encode_updates":
        monkeypatch.setattr(solver, name, partial(call_and_measure, getattr(solver, name)))
    tracemalloc.start(12)
    try:
        list(job.run_rounds(3))
    finally:
        tracemalloc.stop()
    return job, max(sizes)


@pytest.mark.parametrize("has_values", [False, True])
@pytest.mark.parametrize(("l1", "l2"), [(0.1, 0.0), (0.0, 1.0)])
def test_job_is_refused_if_its_features_exceed_the_memory(monkeypatch, l1, l2, has_values):
    """Each entry has a feature of its own."""
    generator, size = np.random.default_rng(0), ROW_COUNT * ROW_LENGTH
    values = generator.random(size) if has_values else np.ones(size)
    arrays = values, generator.permutation(size), ROW_LENGTH * np.arange(ROW_COUNT + 1)
    rows = create_rows(sparse.csr_array(arrays), generator.random(ROW_COUNT) < 0.3)
    objective = Objective("squared", l1 / ROW_COUNT, l2 / ROW_COUNT, True)
    job, byte_count = measure_worker_bytes(rows, objective, monkeypatch)

    def admit_with_memory(memory_byte_count):
        worker = SimpleNamespace(
            memory_byte_count=memory_byte_count, disk_byte_count=None, thread_count=1
        )
        admit_job(job.problem, [summarize_rows(rows)], 0, [], [worker])

    with pytest.raises(InvalidInputError, match="workers have"):
        admit_with_memory(byte_count)
    admit_with_memory(2.5 * byte_count)
