"""The dense block's metric of a warm start, when a worker is late in the pass that resets it."""

import numpy as np

from benchmarks.simulation import count_rounds, create_job, generate_partitions
from dualgap.model.objective import Objective
from dualgap.solver.dense.block import decode_matrix
from dualgap.synthetic.generator import GeneratorSettings


def test_very_slow_worker_estimates_its_part_of_the_metric():
    settings = GeneratorSettings(160_000, 2000, partition_count=48, has_counter_column=True)
    partitions, objective = generate_partitions(settings), Objective("logistic", 0.0, 1e-3, True)
    previous = create_job(dict(enumerate(partitions[:-1])), objective, 8)
    count_rounds(previous, 50)
    factors = []
    for slow_workers in [], [0]:
        job = create_job(dict(enumerate(partitions[1:], 1)), objective, 8, previous=previous)
        job.run_round()
        assert job.run_round(slow=slow_workers).parameters.resets_metric
        assert not job.head.state.metric.is_inherited
        factors.append(np.linalg.norm(decode_matrix(job.head.state.dense.factor), axis=0))
        assert count_rounds(job, 20) < 20
    assert not np.array_equal(*factors)
    np.testing.assert_allclose(*factors, rtol=0.2)
