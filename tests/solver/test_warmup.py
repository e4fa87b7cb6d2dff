"""A kernel that load_kernels omits is loaded by every node, during a round with a deadline."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from numba.core import event

from benchmarks.simulation import Simulation, generate_partitions, split_partitions
from dualgap.data.generator import GeneratorSettings
from dualgap.data.objective import LOSSES, Objective
from dualgap.solver.warmup import load_kernels
from tests.solver.problems import create_simulation, generate_rows


def count_late_kernel_loads() -> int:
    rows = {loss: generate_rows(loss) for loss in LOSSES}
    partitions = generate_partitions(GeneratorSettings(60_000, 750, 8))
    load_kernels()
    # Numba takes this lock to compile a kernel, and also to load one from the cache.
    with event.install_recorder("numba:compiler_lock") as recorder:
        for loss in LOSSES:
            for l1, l2 in (0.0, 0.01), (0.01, 0.0):
                objective = Objective(loss, l1, l2, True)
                cold = create_simulation(rows[loss], objective)
                list(cold.run_rounds(20))
                list(create_simulation(rows[loss], objective, previous=cold).run_rounds(3))
        opening = Simulation(
            split_partitions(partitions, 320), Objective("logistic", 0.0, 2e-4, True), 2
        )
        opening.run_round()
        assert opening.run_round(slow={0}).parameters.reports_skipped_shares
        list(opening.run_rounds(10))
    return len(recorder.buffer)


def test_training_loads_no_kernel_after_load_kernels():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert executor.submit(count_late_kernel_loads).result() == 0
