"""Faults in a worker's memory, in the simulator.

It recomputes every version from the original rows, and compares its bounds with SciPy's optimum.
"""

import asyncio
import contextlib
import itertools
import weakref
from unittest import mock

import numpy as np
import pytest

from benchmarks.simulation import create_job
from dualgap.errors import DualgapError
from dualgap.model.objective import Objective
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.rows.matrices import create_rows
from dualgap.solver.kernels import numbering
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local import block_scanner, matrix, model, pass_runner, worker_solver
from dualgap.solver.local.fingerprints import compute_decoded_fingerprints
from dualgap.solver.steps import plan_step
from dualgap.training.manifest import enumerate_blocks
from dualgap.training.messages import PreloadBlocks
from dualgap.transport import messages
from dualgap.worker import job, row_store
from dualgap.worker.row_store import RowStore
from tests.simulation import loop
from tests.simulation.datasets import encode_partition
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario, generate_scenario
from tests.simulation.violations import Violation

# The job's only dense feature is 0.
JOB_LAYOUT, OTHER_LAYOUT = (0,), (5,)
STEPS = [
    (row_store, "decode_groups"),
    (numbering, "_add_features"),
    (matrix, "_pack_rows"),
    (matrix, "_create_blocks"),
    (model, "_clear_limbs"),
    (block_scanner, "add_square_sums"),
    (model, "_merge_keys"),
    (block_scanner, "add_statistics"),
    (model, "_set_records"),
    (pass_runner, "visit_runs"),
    (model, "encode_tables"),
    (job, "encode_duals"),
]


def list_blocks(*identities):
    encoded = [encode_partition(identity) for identity in identities]
    partitions = [item.partition for item in encoded]
    return tuple(enumerate_blocks(partitions, [item.block_list for item in encoded]))


def run_job(prepare_worker=None):
    """Require a true certificate, and return the errors for which the worker discarded its state.

    prepare_worker runs in the worker's process before the job is submitted.
    """
    constants = {"training.planning.MIN_SHARD_FEATURES": 3}
    scenario = Scenario(0, worker_count=1, activities=(), read_seconds=50.0, constants=constants)
    simulation = Simulation(scenario)
    states, machine = simulation.history.states, simulation.cluster.machines["worker-0"]

    async def submit_job():
        await wait_until(lambda: states[-1].datasets)
        if prepare_worker:
            await wait_until(machine.loop.start_task(prepare_worker(machine.node)).done)
        options = JobOptions("job", "model", ("window",), gap=1e-4)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not states[-1].find_job("job").is_active)

    with mock.patch.object(row_store, "logger") as logger:
        simulation.run_scenario(submit_job)
    assert states[-1].find_job("job").state == "certified"
    return [repr(call.args[1]) for call in logger.warning.call_args_list]


def fail_after_call(monkeypatch, module, name, call_index, on_failure=lambda: None):
    """Raise MemoryError once on the worker, after the call has had its effects."""
    original, counter = getattr(module, name), itertools.count()

    def call_function(*arguments):
        result = original(*arguments)
        if asyncio.get_running_loop().name == "worker-0" and next(counter) == call_index:
            on_failure()
            raise MemoryError
        return result

    monkeypatch.setattr(module, name, call_function)
    monkeypatch.setattr(messages.logger, "disabled", True)
    monkeypatch.setattr(loop, "EXPECTED_ERRORS", (*loop.EXPECTED_ERRORS, MemoryError))


async def preload_duplicates(worker):
    await worker._preload_blocks(PreloadBlocks(list_blocks("p0", "p0", "p1"), JOB_LAYOUT))


def test_preload_with_duplicate_blocks_loads_each_once():
    assert run_job(preload_duplicates) == []


def test_concurrent_preloads_in_any_order_and_layout_are_harmless():
    async def preload_concurrently(worker):
        blocks = list_blocks("p2", "p1", "p0")
        requests = PreloadBlocks(blocks[::-1], JOB_LAYOUT), PreloadBlocks(blocks, OTHER_LAYOUT)
        await asyncio.gather(*map(worker._preload_blocks, requests * 2))

    assert run_job(preload_concurrently) == []


@pytest.mark.parametrize("seed", range(20))
def test_promises_hold_with_random_preloads_beside_other_faults(seed):
    simulation = Simulation(generate_scenario(seed))
    cluster, blocks = simulation.cluster, list_blocks("p0", "p1", "p2")

    async def send_preload():
        random = cluster.random
        await asyncio.sleep(random.uniform(0, 4))
        layout = random.choice([JOB_LAYOUT, OTHER_LAYOUT])
        request = PreloadBlocks(tuple(random.choices(blocks, k=4)), layout)
        worker = random.choice(cluster.list_machines("worker"))
        with contextlib.suppress(DualgapError):
            await simulation.client.network.call(worker.address, request, random.choice([0.02, 1]))

    async def inject_faults():
        preloads = (send_preload() for _ in range(200))
        await asyncio.gather(simulation.injector.inject_faults(), *preloads)

    simulation.run_scenario(inject_faults)


def test_job_does_not_wait_for_a_preload():
    async def start_endless_preload(worker):
        with mock.patch.object(worker._block_cache, "get_ranges", lambda *_: asyncio.sleep(1e6)):
            request = PreloadBlocks(list_blocks("p2"), JOB_LAYOUT)
            asyncio.get_running_loop().create_task(worker._preload_blocks(request))
            await asyncio.sleep(1)

    assert run_job(start_endless_preload) == []


def test_preload_does_not_change_the_layout_of_a_starting_job():
    async def preload_when_load_ends(worker):
        async with worker._store._load_lock:
            await wait_until(worker._job_lock.locked)
        # The job's first load waits for the lock, but has not resumed yet.
        await worker._preload_blocks(PreloadBlocks(list_blocks("p2"), OTHER_LAYOUT))

    async def start_load(worker):
        asyncio.get_running_loop().create_task(preload_when_load_ends(worker))

    assert run_job(start_load) == []


@pytest.mark.parametrize("feature", [0, 1], ids=["new_slot", "new_number"])
def test_preload_between_the_preparation_and_the_pass_does_not_change_the_update(feature):
    generator = np.random.default_rng(0)
    values = (generator.random((500, 20)) < 0.05) * np.r_[1, 0, np.full(18, 0.5)]
    rows = create_rows(values, 1.0 * (generator.random(500) < 0.5))
    training = create_job([rows], Objective("logistic", 0.0, 0.01, True), 1)
    training.run_round()
    step = training.create_input(0, plan_step(training.problem, training.head.state))

    def add_block(solver, key, rows):
        (fingerprint,) = compute_decoded_fingerprints(rows, [rows.row_count])
        group = matrix.BlockGroup(rows, {key: rows.row_count}, {key: fingerprint})
        solver.add_groups([group], [matrix.BlockSelection(key)], None)

    def compute_updates(*preloaded_rows):
        solver = worker_solver.WorkerSolver(step.problem.dense_features, Threads())
        add_block(solver, 0, rows)
        solver.prepare_step(step, None)
        for block in preloaded_rows:
            add_block(solver, 1, block)
        solver.verify_state(step.problem, step.selection)
        solver.prepare_step(step, None)
        result = solver.solve_step(step, None, 0, block_scanner.never_expire)
        return solver.encode_updates(result).updates

    assert compute_updates(create_rows(np.eye(1, 20, feature) / 2, np.ones(1))) == compute_updates()


@pytest.mark.parametrize("call_index", [0, 1])
@pytest.mark.parametrize(("module", "name"), STEPS, ids=[name for _, name in STEPS])
def test_exception_in_any_step_gives_no_false_gap(monkeypatch, module, name, call_index):
    monkeypatch.setattr(row_store, "READ_BATCH_BYTES_PER_THREAD", 1)
    monkeypatch.setattr(block_scanner, "_MIN_GROUP_ROWS", 1)
    monkeypatch.setattr(pass_runner, "MIN_CALL_ROWS", 4)
    fail_after_call(monkeypatch, module, name, call_index, on_failure := mock.Mock())
    assert run_job() in ([], ["MemoryError()"])
    on_failure.assert_called_once()


def test_discarded_rows_are_freed_before_they_are_read_again(monkeypatch):
    matrices, counts, create_matrix = weakref.WeakSet(), [], matrix.LocalMatrix

    def record_matrix(*arguments):
        matrices.add(result := create_matrix(*arguments))
        counts.append(len(matrices))
        return result

    monkeypatch.setattr(worker_solver, "LocalMatrix", record_matrix)
    fail_after_call(monkeypatch, model, "_merge_keys", 1)
    run_job()
    assert counts == [1, 1]


@pytest.mark.parametrize("has_failure", [False, True])
def test_cancelled_load_is_complete_or_discarded(monkeypatch, has_failure):
    async def cancel_preload(worker):
        request = PreloadBlocks(list_blocks("p0", "p1"), JOB_LAYOUT)
        task, pack_rows = asyncio.create_task(worker._preload_blocks(request)), matrix._pack_rows

        def cancel_task(*arguments):
            task.cancel()
            return pack_rows(*arguments)

        monkeypatch.setattr(matrix, "_pack_rows", cancel_task)
        with contextlib.suppress(asyncio.CancelledError):
            await task
        assert task.cancelled()

    if has_failure:
        fail_after_call(monkeypatch, matrix, "_create_blocks", 0)
    assert run_job(cancel_preload) == ["CancelledError()"] * has_failure


def load_duplicates(monkeypatch):
    def list_missing_blocks(store, blocks):
        return [block for block in blocks if block.key not in store.blocks]

    monkeypatch.setattr(RowStore, "_list_missing_blocks", list_missing_blocks)
    return preload_duplicates


def replace_layout(monkeypatch):
    load_blocks = job.WorkerJob.load_blocks

    async def load_in_other_layout(self, request):
        await self._store.propose_layout(OTHER_LAYOUT)
        return await load_blocks(self, request)

    monkeypatch.setattr(job.WorkerJob, "load_blocks", load_in_other_layout)


def keep_state_after_exception(monkeypatch):
    run_solver = RowStore.run_solver

    async def restore_state(store, *arguments):
        state = store._solver, store.blocks
        try:
            return await run_solver(store, *arguments)
        except MemoryError:
            store._solver, store.blocks = state
            raise

    monkeypatch.setattr(RowStore, "run_solver", restore_state)
    fail_after_call(monkeypatch, model, "_merge_keys", 1)


DEFECTS = {
    load_duplicates: "has other rows",
    replace_layout: "dense_features=(5,), expected (0,)",
    keep_state_after_exception: "differ from the numbering",
}


@pytest.mark.parametrize("add_defect", DEFECTS)
def test_verification_detects_a_defect_and_the_worker_reloads(monkeypatch, add_defect):
    assert DEFECTS[add_defect] in run_job(add_defect(monkeypatch))[-1]


@pytest.mark.parametrize("add_defect", DEFECTS)
def test_defect_commits_wrong_sums_without_verification(monkeypatch, add_defect):
    monkeypatch.setattr(worker_solver.WorkerSolver, "verify_state", lambda *_: None)
    with pytest.raises(Violation, match="sums differ"):
        run_job(add_defect(monkeypatch))
