"""Faults in a worker's memory, in the simulator.

It recomputes every version from the original rows, and compares its bounds with SciPy's optimum.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import weakref
from unittest import mock

import numpy as np
import pytest

from benchmarks.simulation import create_job
from dualgap.errors import DualgapError
from dualgap.model.objective import Objective
from dualgap.operations.block_groups import pack_block
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.rows.matrices import create_rows
from dualgap.runtime import tasks
from dualgap.solver.exchange.model_source import host_state
from dualgap.solver.exchange.set_cache import AnnouncedSet
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local import (
    block_scanner,
    feature_space,
    model,
    pass_runner,
    shard_features,
    worker_solver,
)
from dualgap.solver.local.block_table import pack_rows
from dualgap.solver.steps import plan_step
from dualgap.training.messages import PreloadBlocks
from dualgap.transport import messages
from dualgap.worker import job, open_blocks, row_store
from tests.simulation import loop
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario, add_event_time, generate_scenario
from tests.simulation.violations import Violation
from tests.worker.support import list_blocks

STEPS = [
    (open_blocks, "pack_block"),
    (feature_space, "NumberingBuilder"),
    (feature_space, "find_feature_ranks"),
    (feature_space, "create_table"),
    (block_scanner, "scan_tiles"),
    (shard_features, "divide_numbering"),
    (model, "_set_records"),
    (pass_runner, "visit_tiles"),
    (model, "encode_changes"),
    (job, "encode_duals"),
]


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
    for module_logger in messages.logger, tasks.logger:  # Each may log the injected error.
        monkeypatch.setattr(module_logger, "disabled", True)
    monkeypatch.setattr(loop, "EXPECTED_ERRORS", (*loop.EXPECTED_ERRORS, MemoryError))


async def preload_duplicates(worker):
    await worker._preload_blocks(PreloadBlocks(list_blocks("p0", "p0", "p1")))


def test_preload_with_duplicate_blocks_loads_each_once():
    assert run_job(preload_duplicates) == []


def test_concurrent_preloads_in_any_order_are_harmless():
    async def preload_concurrently(worker):
        blocks = list_blocks("p2", "p1", "p0")
        requests = PreloadBlocks(blocks[::-1]), PreloadBlocks(blocks)
        await asyncio.gather(*map(worker._preload_blocks, requests * 2))

    assert run_job(preload_concurrently) == []


@pytest.mark.parametrize("seed", range(20))
def test_promises_hold_with_random_preloads_beside_other_faults(seed):
    simulation = Simulation(generate_scenario(seed))
    cluster, blocks = simulation.cluster, list_blocks("p0", "p1", "p2")

    async def send_preload():
        random = cluster.random
        await asyncio.sleep(random.uniform(0, 4))
        request = PreloadBlocks(tuple(random.choices(blocks, k=4)))
        worker = random.choice(cluster.list_machines("worker"))
        with contextlib.suppress(DualgapError):
            await simulation.client.network.call(worker.address, request, random.choice([0.02, 1]))

    async def inject_faults():
        preloads = (send_preload() for _ in range(200))
        await asyncio.gather(simulation.injector.inject_faults(), *preloads)

    simulation.run_scenario(inject_faults)


@pytest.mark.parametrize("seed", range(4))
def test_promises_hold_with_copies_in_idle_time_beside_faults(seed):
    scenario = add_event_time(generate_scenario(seed))
    constants = {
        "worker.node.IDLE_SECONDS": 0.05,
        "worker.job_table.IDLE_SECONDS": 0.0,
        "solver.local.feature_space._MAX_IDLE_REMOVED_FRACTION": -1.0,
        "solver.local.feature_space._MIN_UNCACHED_BYTE_COUNT": 0,
    }
    scenario = dataclasses.replace(scenario, constants=scenario.constants | constants)
    original = worker_solver.WorkerSolver.use_idle_time
    with mock.patch.object(
        worker_solver.WorkerSolver, "use_idle_time", autospec=True, side_effect=original
    ) as use_idle_time:
        Simulation(scenario).run_scenario()
    assert use_idle_time.called


def test_job_does_not_wait_for_a_preload():
    async def start_endless_preload(worker):
        with mock.patch.object(worker._block_cache, "get_ranges", lambda *_: asyncio.sleep(1e6)):
            request = PreloadBlocks(list_blocks("p2"))
            asyncio.get_running_loop().create_task(worker._preload_blocks(request))
            await asyncio.sleep(1)

    assert run_job(start_endless_preload) == []


def test_preload_may_overtake_the_first_load_of_a_job():
    async def preload_before_loads(worker):
        open_job = worker._jobs.open_job

        async def open_job_and_preload(request):
            job = await open_job(request)
            await worker._preload_blocks(PreloadBlocks(list_blocks("p1")))
            return job

        worker._jobs.open_job = open_job_and_preload

    assert run_job(preload_before_loads) == []


@pytest.mark.parametrize("feature", [0, 1], ids=["new_slot", "new_number"])
def test_preload_between_the_preparation_and_the_pass_does_not_change_the_update(feature):
    generator = np.random.default_rng(0)
    values = (generator.random((500, 20)) < 0.05) * np.r_[1, 0, np.full(18, 0.5)]
    rows = create_rows(values, 1.0 * (generator.random(500) < 0.5))
    training = create_job([rows], Objective("logistic", 0.0, 0.01, True), 1)
    training.run_round()
    step = training.create_input(0, plan_step(training.problem, training.head.state))

    def compute_updates(*preloaded_rows):
        training.solvers[0] = solver = worker_solver.WorkerSolver(Threads())
        solver.add_blocks({0: pack_rows(rows)})
        solver.prepare_step(training.add_models(0, step), None)
        for block in preloaded_rows:
            solver.add_blocks({1: pack_rows(block)})
        solver.prepare_step(pulled := training.add_models(0, step), None)
        result = solver.solve_step(pulled, None, 0, block_scanner.never_expire)
        totals = []
        for shard, update in zip(
            training.head.shards, solver.encode_updates(result).updates, strict=True
        ):
            features = AnnouncedSet(update.features.announce_positions())
            total = shard.create_update_sum()
            host_state(shard).source.add_update(total, update.payload, features)
            totals += [limb.tolist() for limb in (total.binary, *total.valued)]
        return totals

    assert compute_updates(create_rows(np.eye(1, 20, feature) / 2, np.ones(1))) == compute_updates()


@pytest.mark.parametrize("call_index", [0, 1])
@pytest.mark.parametrize(("module", "name"), STEPS, ids=[name for _, name in STEPS])
def test_exception_in_any_step_gives_no_false_gap(monkeypatch, module, name, call_index):
    monkeypatch.setattr(open_blocks, "READ_BATCH_BYTES", 1)
    monkeypatch.setattr(block_scanner, "_MIN_GROUP_ROWS", 1)
    monkeypatch.setattr(pass_runner, "MIN_CALL_ROWS", 4)
    fail_after_call(monkeypatch, module, name, call_index, on_failure := mock.Mock())
    assert run_job() in ([], ["MemoryError()"])
    on_failure.assert_called_once()


def test_discarded_rows_are_freed_before_they_are_read_again(monkeypatch):
    blocks, counts = weakref.WeakSet(), []

    def record_block(*arguments):
        blocks.add(result := pack_block(*arguments))
        counts.append(len(blocks))
        return result

    monkeypatch.setattr(open_blocks, "pack_block", record_block)
    fail_after_call(monkeypatch, pass_runner, "visit_tiles", 1)
    run_job()
    assert counts == 2 * list(range(1, len(counts) // 2 + 1))


@pytest.mark.parametrize("has_failure", [False, True])
def test_cancelled_load_leaves_only_whole_blocks(monkeypatch, has_failure):
    async def cancel_preload(worker):
        request = PreloadBlocks(list_blocks("p0", "p1"))
        task = asyncio.create_task(worker._preload_blocks(request))
        create_block = open_blocks.pack_block

        def cancel_task(*arguments):
            task.cancel()
            return create_block(*arguments)

        monkeypatch.setattr(open_blocks, "pack_block", cancel_task)
        with contextlib.suppress(asyncio.CancelledError):
            await task
        assert task.cancelled()

    if has_failure:
        fail_after_call(monkeypatch, open_blocks, "pack_block", 1)
    assert run_job(cancel_preload) == []


def change_tile(monkeypatch):
    """A page changes after its block has been verified."""
    counter = itertools.count()

    def create_block(block, stored):
        if next(counter) == 1:
            stored = stored._replace(content=bytearray(stored.content))
            stored.content[-9] ^= 1
        return pack_block(block, stored)

    monkeypatch.setattr(open_blocks, "pack_block", create_block)


def omit_blocks_from_numbering(monkeypatch):
    mark_features, counter = feature_space.mark_features, itertools.count()

    def mark_later(*arguments):
        if asyncio.get_running_loop().name != "worker-0" or next(counter):
            mark_features(*arguments)

    monkeypatch.setattr(feature_space, "mark_features", mark_later)


@pytest.mark.parametrize(
    ("add_defect", "error"),
    [(change_tile, "CorruptBlockError"), (omit_blocks_from_numbering, "StateMismatchError")],
)
def test_verification_detects_a_defect_and_the_worker_reloads(monkeypatch, add_defect, error):
    add_defect(monkeypatch)
    assert error in run_job()[-1]


def test_defect_commits_wrong_sums_without_verification(monkeypatch):
    omit_blocks_from_numbering(monkeypatch)
    for module in block_scanner, pass_runner:
        monkeypatch.setattr(module, "check_chunk", lambda *_: None)
    flush_buckets = block_scanner.flush_buckets
    monkeypatch.setattr(block_scanner, "flush_buckets", lambda *items: flush_buckets(*items) | True)
    with pytest.raises(Violation, match="sums differ"):
        run_job()
