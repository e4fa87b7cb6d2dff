"""Revised budgets and the backup evaluation, in the simulator."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from dualgap.errors import UnavailableError
from dualgap.protocol.evaluation import Evaluation
from dualgap.protocol.messages import EvaluateBlocks, Ready, RunAttempt
from dualgap.worker.node import Worker
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

pytestmark = pytest.mark.usefixtures("single_pass")

WORKER_COUNT = 10
DELAY_SECONDS = 0.3
run_attempt, evaluate_blocks = Worker._run_attempt, Worker._evaluate_blocks


def run_job(**options):
    """Return the requests and reports until the certificate, which the simulator audits."""
    simulation = Simulation(
        Scenario(
            0,
            worker_count=WORKER_COUNT,
            initial_partitions=("large",),
            constants={"solver.local_problem._NONZEROS_PER_POLL": 4},
            **options,
        )
    )
    calls, states = [], simulation.history.states

    def has_job_ended():
        return any(state.jobs for state in states) and not any(
            job.is_active for job in states[-1].jobs
        )

    def record_reply(address, request, reply):
        if isinstance(reply, Ready) and not has_job_ended():
            calls.append((request, reply))

    simulation.cluster.bus.reply_observers.append(record_reply)
    simulation.run_scenario(lambda: wait_until(has_job_ended))
    return calls


async def interrupt_one_worker(worker, request):
    """Another worker exhausts its budget in each round, and evaluates its own blocks late."""
    if request.is_evaluation:
        await asyncio.sleep(DELAY_SECONDS)
    elif worker._context.node_id == f"worker-{request.round % WORKER_COUNT}" and request.round > 2:
        request = replace(request, budget_seconds=-1.0)
    return await run_attempt(worker, request)


async def refuse_evaluation(worker, request):
    raise UnavailableError("injected failure")


async def report_other_duals(worker, request):
    ready = await evaluate_blocks(worker, request)
    return replace(ready, starting_states=(), block_sums=bytes(len(ready.block_sums)))


def count_owner_evaluations(calls):
    return sum(isinstance(request, RunAttempt) and request.is_evaluation for request, _ in calls)


def test_certificate_does_not_wait_for_a_straggler(monkeypatch):
    monkeypatch.setattr(Worker, "_run_attempt", interrupt_one_worker)
    calls = run_job()
    assert any(isinstance(request, EvaluateBlocks) for request, _ in calls)
    assert count_owner_evaluations(calls) == 0


@pytest.mark.parametrize("handler", [refuse_evaluation, report_other_duals])
def test_owner_completes_the_certificate_if_the_backup_fails(monkeypatch, handler):
    monkeypatch.setattr(Worker, "_run_attempt", interrupt_one_worker)
    monkeypatch.setattr(Worker, "_evaluate_blocks", handler)
    assert count_owner_evaluations(run_job()) > 0


def test_first_pass_of_a_late_worker_gets_the_revised_budget(monkeypatch):
    async def delay_first_pass(worker, request):
        if (worker._context.node_id, request.round) != ("worker-0", 2):
            return await run_attempt(worker, request)
        async with worker._job._lock:
            task = asyncio.create_task(
                run_attempt(worker, replace(request, budget_seconds=math.inf))
            )
            await asyncio.sleep(DELAY_SECONDS)
        reports.append((await task).report)
        return task.result()

    reports = []
    monkeypatch.setattr(Worker, "_run_attempt", delay_first_pass)
    monkeypatch.setattr("dualgap.protocol.pacing.REVISED_PASS_BUDGET_FACTOR", -1e6)
    run_job()
    assert 0 < reports[0].processed_row_count < reports[0].row_count


def test_evaluation_that_ends_an_opening_does_not_wait_for_a_straggler(monkeypatch):
    async def evaluate_slowly(worker, request):
        is_slow = request.is_evaluation and worker._context.node_id == "worker-0"
        asyncio.get_running_loop().slowdown_factor = 20 if is_slow else 1
        if not is_slow:
            return await run_attempt(worker, request)
        slow_reports.append(await run_attempt(worker, request))
        return slow_reports[-1]

    slow_reports = []
    monkeypatch.setattr(Worker, "_run_attempt", evaluate_slowly)
    monkeypatch.setattr("dualgap.solver.opening.MIN_OPENING_BLOCKS_PER_WORKER", 0)
    monkeypatch.setattr(Evaluation, "is_next_probably_certified", lambda *_: True)
    calls = run_job(target_gap=0.1)
    assert any(isinstance(request, EvaluateBlocks) for request, _ in calls)
    assert not any(reply in slow_reports for _, reply in calls)
