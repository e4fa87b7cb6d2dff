"""Consecutive jobs on the same workers, with random combinations of the engine's representations.

An audit shares its kernels with training, so the reference computes from the unpacked rows.
"""

from itertools import compress

import numpy as np
import pytest

from benchmarks import in_process
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, create_dictionary
from dualgap.solver.local import (
    block_scanner,
    feature_space,
    numbering,
    pass_runner,
    windows,
    worker_solver,
)
from dualgap.solver.local.block_table import pack_rows
from tests.solver.oracles import Reference
from tests.solver.random_jobs import Job, create_data
from tests.solver.streamed_blocks import stream_blocks

TRAITS = "weights", "rates", "base_margins", "sampling", "counters", "empty_rows"
CHOICES = (
    (feature_space, "MAX_PRIVATE_COUNT", (10, 2**18)),
    (feature_space, "_MIN_UNCACHED_BYTE_COUNT", (0, 2**20)),
    (feature_space, "_TILES_PER_THREAD", (1, 16)),
    (numbering, "_MIN_BITMAP_DENSITY", (1 / 128, 1)),
    (pass_runner, "_MIN_UNSHUFFLED_ROW_COUNT", (0, 2**18)),
    (worker_solver, "_MIN_THREAD_ROW_COUNT", (16,)),
    (block_scanner, "_MIN_GROUP_ROWS", (1,)),
    (windows, "WINDOW_SOURCE_COUNT", (1, 2)),
    (windows, "WINDOW_BYTE_COUNT", (2**13, 2**26)),
    (windows, "MIN_EXTENT_BYTE_COUNT", (2**10,)),
)


@pytest.mark.parametrize("seed", range(6))
def test_sums_are_exact_and_bounds_are_true(monkeypatch, seed):
    random = np.random.default_rng(seed)
    for module, name, values in CHOICES:
        monkeypatch.setattr(module, name, values[random.integers(len(values))])
    data = create_data("logistic", TRAITS, row_count=3000, column_count=400, seed=seed)
    dictionaries = [EMPTY_DICTIONARY, *(create_dictionary(data.blocks[key]) for key in range(3))]
    blocks = {key: pack_rows(rows, dictionaries[key % 4]) for key, rows in data.blocks.items()}
    file_indices = random.integers(1 + 4 * (seed % 2), size=len(blocks))
    for index in range(1, 5):
        stream_blocks(blocks, list(compress(blocks, file_indices == index)), [])
    monkeypatch.setattr(in_process, "pack_blocks", lambda keys, _: {k: blocks[k] for k in keys})

    job = None
    for start, (loss, l1) in enumerate([("logistic", 0), ("logistic", 1), ("hinge", 0)]):
        rows, options = data.select_blocks(range(start, start + 10)), {"previous": job}
        job = Job(rows, loss, l1, gap=1e-11, worker_count=2, thread_count=3, **options)
        reference = Reference(job)
        for number in range(6):
            record = job.run_faulty_round(random) if number == 3 else job.run_round()
            if record.bounds is not None:
                value = reference.compute_value(*job.get_sparse_model(record.base))
                assert job.best_dual <= value <= record.bounds.primal <= value + 1e-8
        assert record.bounds is not None
        reference.check_sums(job.head)
        assert job.audit_head(record.base)[0] == []
