"""A kernel that load_kernels omits is loaded by every node, during a round with a deadline."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from numba.core import event

from dualgap.data.objective import LOSSES, Objective
from dualgap.solver.warmup import load_kernels
from tests.solver.problems import create_simulation, generate_rows


def count_late_kernel_loads() -> int:
    rows = {loss: generate_rows(loss) for loss in LOSSES}
    load_kernels()
    # Numba takes this lock to compile a kernel, and also to load one from the cache.
    with event.install_recorder("numba:compiler_lock") as recorder:
        for loss in LOSSES:
            for l1, l2 in (0.0, 0.01), (0.01, 0.0):
                objective = Objective(loss, l1, l2, True)
                cold = create_simulation(rows[loss], objective)
                list(cold.run_rounds(20))
                list(create_simulation(rows[loss], objective, previous=cold).run_rounds(3))
    return len(recorder.buffer)


def test_training_loads_no_kernel_after_load_kernels():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert executor.submit(count_late_kernel_loads).result() == 0
