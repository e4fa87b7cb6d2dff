"""Slow workers and servers in the simulator, which audits every version. All times are virtual."""

import asyncio

import pytest

from dualgap.training.messages import LoadDuals, ResendUpdate, RunTask
from tests.coordinator.jobs.experiments import CONSTANTS, WORKER_COUNT, Experiment
from tests.simulation.backups import BACKUP_CONSTANTS
from tests.simulation.runner import wait_until


@pytest.fixture
def experiment(monkeypatch):
    return Experiment(monkeypatch)


def test_others_run_the_pass_of_a_briefly_slow_worker_which_keeps_its_blocks(monkeypatch):
    experiment = Experiment(monkeypatch, constants=CONSTANTS | BACKUP_CONSTANTS)

    async def run_job():
        rounds = await experiment.run_job("job", gap=1e-6)
        assert not any(record.unevaluated_block_count for record in rounds)
        replies = {request.round: reply for request, reply in experiment.list_attempts("worker-0")}
        assert 4 not in replies
        block_ids = replies[3].evaluated_block_ids
        assert replies[max(replies)].evaluated_block_ids == block_ids
        groups = {
            reply.staged_group.state: reply.staged_group.block_ids
            for _, request, reply in experiment.calls
            if isinstance(request, RunTask) and request.attempt.round == 4
        }
        assert tuple(sorted(sum(groups.values(), ()))) == block_ids
        load = next(call for _, call, _ in experiment.calls if isinstance(call, LoadDuals))
        assert {group.state for group in load.groups} == groups.keys()

    experiment.slow_down_worker(lambda round_count: round_count == 3)
    experiment.simulation.run_scenario(run_job)
    assert not experiment.evicted_ids


def test_briefly_slow_worker_sends_a_partial_pass_and_keeps_its_blocks(experiment):
    def delay_model(source, target, name):
        """A simulated thread runs at once, so the time limit must arrive before the pass."""
        is_model = (target, name) == ("worker-0", "PullModelReply")
        return 0.15 * (is_model and experiment.states[-1].jobs[-1].round_count == 2)

    experiment.cluster.bus.rules.append(delay_model)

    async def run_job():
        await experiment.run_job("job", gap=1e-6)
        attempts = {
            request.round: (request, ready)
            for request, ready in experiment.list_attempts("worker-0")
        }
        assert 0 < attempts[4][1].completed_fraction < 1 == attempts[5][1].completed_fraction
        assert attempts[3][1].evaluated_block_ids == attempts[5][1].evaluated_block_ids

    experiment.slow_down_worker(lambda round_count: round_count == 3)
    experiment.simulation.run_scenario(run_job)
    assert not experiment.evicted_ids


def test_backup_tasks_replace_partial_work_after_two_partial_passes(experiment):
    def delay_model(source, target, name):
        is_model = (target, name) == ("worker-0", "PullModelReply")
        return 0.15 * (is_model and experiment.states[-1].jobs[-1].round_count + 2 in slow_rounds)

    async def run_job():
        await experiment.run_job("job", gap=1e-6)
        replies = {request.round: reply for request, reply in experiment.list_attempts("worker-0")}
        assert all(0 < replies[item].completed_fraction < 0.5 for item in slow_rounds[:2])
        tasks = [request for _, request, _ in experiment.calls if isinstance(request, RunTask)]
        assert {task.attempt.round for task in tasks} & {*slow_rounds} == {slow_rounds[2]}
        assert not any(task.attempt.parameters.probes for task in tasks)

    slow_rounds = [4, 7, 10]
    experiment.cluster.bus.rules.append(delay_model)
    experiment.slow_down_worker(lambda round_count: round_count + 1 in slow_rounds)
    experiment.simulation.run_scenario(run_job)


def test_nobody_is_evicted_when_all_workers_become_slow(experiment):
    def slow_down_workers(source, target, name):
        if name == "RunAttempt" and experiment.states[-1].jobs[-1].round_count == 3:
            experiment.cluster.machines[target].loop.slowdown_factor = 300

    async def run_job():
        rounds = await experiment.run_job("job", gap=0.01)
        assert (
            rounds[3].elapsed_seconds - rounds[2].elapsed_seconds > 2 * rounds[2].deadline_seconds
        )

    experiment.cluster.bus.send_observers.append(slow_down_workers)
    experiment.simulation.run_scenario(run_job)
    assert not experiment.evicted_ids


@pytest.mark.parametrize("message", ["PullModel", "PushUpdate", "SumUpdates", "ApplyStep"])
def test_shard_of_a_paused_server_moves_within_the_attempt(experiment, message):
    paused = []

    def pause_server(source, target, name):
        if name == message and not paused and experiment.states[-1].jobs[-1].round_count == 2:
            paused.append(experiment.cluster.machines[target].loop)
            paused[0].pause_count += 1

    async def run_job():
        rounds = await experiment.run_job("job")
        paused[0].resume_process()
        assert rounds[2].included_workers == WORKER_COUNT
        assert [request.round for request, _ in experiment.list_attempts("worker-0")].count(3) == 1
        assert any(isinstance(request, ResendUpdate) for _, request, _ in experiment.calls)

    experiment.cluster.bus.send_observers.append(pause_server)
    experiment.simulation.run_scenario(run_job)
    assert not experiment.evicted_ids


def test_workers_pull_each_model_once_during_its_commit(experiment):
    names = []
    experiment.cluster.bus.send_observers.append(lambda source, target, name: names.append(name))
    experiment.simulation.run_scenario(lambda: experiment.run_job("job"))
    assert names.count("PullModel") == names.count("PushUpdate") > 0
    assert "PullBase" not in names


def test_worker_that_waits_for_a_paused_server_keeps_its_share(experiment):
    """The others have finished, and the leader has not yet declared the server absent."""
    paused = []

    def pause_server(source, target, name):
        is_due = (source, name) == ("worker-0", "PushUpdate") and not paused
        if is_due and experiment.states[-1].jobs[-1].round_count == 2:
            paused.append(experiment.cluster.machines[target].loop)
            experiment.cluster.scheduler.control_loop.call_later(
                0.15, setattr, paused[0], "pause_count", 1
            )
            return 0.2
        return 0

    async def run_job():
        rounds = await experiment.run_job("job")
        paused[0].resume_process()
        assert [record.included_workers for record in rounds[2:4]] == [WORKER_COUNT] * 2

    experiment.cluster.bus.rules.append(pause_server)
    experiment.simulation.run_scenario(run_job)


def test_new_leader_knows_the_slow_worker(experiment):
    async def run_jobs():
        await experiment.run_job("first", gap=0.05)
        (leader,) = experiment.cluster.list_leaders()
        await asyncio.sleep(1.0)
        leader.begin_outage(loses_power=False)
        await wait_until(experiment.cluster.list_leaders)
        leader.end_outage()
        rounds = await experiment.run_job("second", gap=0.05)
        assert rounds[0].included_workers == WORKER_COUNT - 1
        assert rounds[0].elapsed_seconds < 0.5

    experiment.cluster.bus.rules.append(
        lambda source, target, name: 5.0 * ((target, name) == ("worker-0", "RunAttempt"))
    )
    experiment.simulation.run_scenario(run_jobs)


def test_others_load_the_blocks_of_a_silent_worker_while_the_attempt_waits(experiment):
    async def run_job():
        rounds = await experiment.run_job("job", gap=0.05)
        assert rounds[0].included_workers == WORKER_COUNT - 1
        assert rounds[1].phase_seconds["assign"] < 0.01

    def delay_message(source, target, name):
        is_silent = (target, name) == ("worker-0", "RunAttempt")
        return 5.0 if is_silent else 0.3 * (name == "LoadBlocks")

    experiment.cluster.bus.rules.append(delay_message)
    experiment.simulation.run_scenario(run_job)
