"""Other workers finish a late worker's blocks within its attempt. All times are virtual.

The simulator recomputes every model and gap, so a block that counts twice or never fails a test.
"""

import asyncio

import pytest

from dualgap.coordinator.jobs.task_runner import TaskRunner
from dualgap.errors import MemoryFullError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.training.attempt import Attempt
from dualgap.training.messages import ResendUpdate, RunAttempt, RunTask, WorkerResult
from dualgap.worker.row_store import RowStore
from tests.coordinator.jobs.experiments import CONSTANTS, WORKER_COUNT, Experiment
from tests.simulation.backups import BACKUP_CONSTANTS
from tests.simulation.loop import ProcessLoop
from tests.simulation.network import LOST
from tests.simulation.runner import wait_until
from tests.simulation.violations import Violation

STALL_SECONDS = 5.0
# Without probes a job ends with an evaluation. test_one_pass_jobs.py has faults in a last pass.
WITHOUT_PROBES = CONSTANTS | {"solver.steps._PROBE_RATIO": 0.0}


class TaskExperiment(Experiment):
    """Runs a job, and then the same job with a fault in one attempt of phase."""

    def __init__(self, monkeypatch, phase, seed=0):
        super().__init__(monkeypatch, seed, constants=WITHOUT_PROBES | BACKUP_CONSTANTS)
        self.phase = phase

    def run_with_rule(self, rule):
        """rule is one of MessageBus. Return the undisturbed and the disturbed job."""
        names = set()

        async def run_jobs():
            round_counts = {"statistics": 0, "pass": 2}
            round_count = round_counts.get(self.phase, len(await self.run_job("first")))

            def apply_rule(*message):
                job = self.states[-1].find_job("second")
                if job is None or job.round_count != round_count:
                    return 0
                names.add(message[2])
                return rule(*message)

            self.cluster.bus.rules.append(apply_rule)
            self.rounds = await self.run_job("second")
            self.cluster.bus.rules.clear()
            for machine in self.cluster.machines.values():
                if machine.loop.is_stopped:
                    machine.end_outage()
                elif machine.loop.pause_count:
                    machine.loop.resume_process()

        self.simulation.run_scenario(run_jobs)
        assert self.rounds[0].version is not None, "the statistics took several rounds"
        assert "RunTask" in names
        return self.states[-1].find_job("first"), self.states[-1].find_job("second")

    def list_tasks(self):
        return [
            (address, request, reply)
            for address, request, reply in self.calls
            if isinstance(request, RunTask) and isinstance(reply, WorkerResult)
        ]


@pytest.fixture(params=["statistics", "pass", "evaluation"])
def experiment(monkeypatch, request):
    return TaskExperiment(monkeypatch, request.param)


def stall_first_worker(source, target, name):
    return STALL_SECONDS * ((target, name) == ("worker-0", "RunAttempt"))


def test_stalled_worker_costs_less_than_two_rounds_and_keeps_its_blocks(experiment):
    first, second = experiment.run_with_rule(stall_first_worker)
    round_seconds = first.elapsed_seconds / first.round_count
    assert second.elapsed_seconds < first.elapsed_seconds + 2 * round_seconds
    counts = [record.included_workers for record in experiment.rounds[1:]]
    assert counts.count(WORKER_COUNT - 1) == (experiment.phase == "pass")
    assert set(counts) <= {0, WORKER_COUNT - 1, WORKER_COUNT}
    assert not any(record.unevaluated_block_count for record in experiment.rounds)
    assert not experiment.evicted_ids


def test_blocks_of_killed_workers_are_finished_in_the_same_attempt(experiment):
    def kill_workers(source, target, name):
        if name == "RunAttempt" and target in ("worker-0", "worker-1"):
            experiment.cluster.machines[target].begin_outage(loses_power=False)
        return 0

    experiment.run_with_rule(kill_workers)
    ((attempt_id, round_number),) = {
        (request.attempt.attempt_id, request.attempt.round)
        for _, request, _ in experiment.list_tasks()
        if request.attempt.phase == experiment.phase
    }
    attempts = [request for request, _ in experiment.list_attempts("worker-2")]
    assert [item.attempt_id for item in attempts if item.round == round_number] == [attempt_id]


@pytest.mark.parametrize("delay", [STALL_SECONDS, LOST], ids=["delayed", "dropped"])
def test_late_task_is_divided_again(experiment, delay):
    late_workers = []

    def delay_first_task(source, target, name):
        if name == "RunTask" and not late_workers:
            late_workers.append(target)
            return delay
        return stall_first_worker(source, target, name)

    first, second = experiment.run_with_rule(delay_first_task)
    assert second.elapsed_seconds < first.elapsed_seconds + STALL_SECONDS / 4


def test_late_report_of_the_owner_replaces_finished_tasks(experiment):
    """Only one task replies in time, and its blocks must not count twice."""
    replies = []

    def delay_replies(source, target, name):
        if name == "RunTaskReply":
            replies.append(source)
            return STALL_SECONDS * (len(replies) > 1)
        return 0.4 * ((source, name) == ("worker-0", "RunAttemptReply"))

    first, second = experiment.run_with_rule(delay_replies)
    assert len(replies) > 1
    assert second.elapsed_seconds < first.elapsed_seconds + STALL_SECONDS / 4


def test_owner_finishes_its_blocks_if_no_task_arrives(experiment):
    def drop_tasks(source, target, name):
        is_delayed = (source, name) == ("worker-0", "RunAttemptReply")
        return LOST if name == "RunTaskReply" else 0.8 * is_delayed

    experiment.run_with_rule(drop_tasks)


def test_late_owner_finishes_its_blocks_if_no_other_worker_has_the_memory(experiment, monkeypatch):
    def refuse_task(store):
        raise MemoryFullError("the rows do not fit")

    monkeypatch.setattr(RowStore, "create_temporary_store", refuse_task)
    experiment.run_with_rule(
        lambda source, _, name: 0.4 * ((source, name) == ("worker-0", "RunAttemptReply"))
    )
    assert not experiment.list_tasks()
    assert not experiment.evicted_ids


def test_simulator_detects_blocks_that_count_twice(monkeypatch):
    def include_every_result(attempt, task_id, result):
        attempt.included[task_id] = result
        owner_id = attempt.tasks[task_id].owner_id
        attempt._included_by_owner[owner_id][task_id] = result.evaluated_block_ids

    monkeypatch.setattr(Attempt, "_include_result", include_every_result)
    with pytest.raises(Violation):
        test_late_report_of_the_owner_replaces_finished_tasks(
            TaskExperiment(monkeypatch, "statistics")
        )


@pytest.mark.parametrize("phase", ["statistics", "pass"])
@pytest.mark.parametrize("message", ["RunTask", "SumUpdates"])
def test_updates_of_tasks_follow_a_shard_that_moves(monkeypatch, message, phase):
    experiment = TaskExperiment(monkeypatch, phase)

    def pause_server(source, target, name):
        if name == message:
            experiment.cluster.machines["server-0"].loop.pause_count = 1
        return stall_first_worker(source, target, name)

    experiment.run_with_rule(pause_server)
    resent_ids = {call.task_id for _, call, _ in experiment.calls if isinstance(call, ResendUpdate)}
    assert resent_ids & {request.attempt.task_id for _, request, _ in experiment.list_tasks()}
    rounds = [request.round for request, _ in experiment.list_attempts("worker-1")]
    assert rounds.count(1 if phase == "statistics" else 3) == 1


def test_pass_closes_near_the_median_worker_without_a_stalled_one(monkeypatch):
    experiment = Experiment(monkeypatch)

    def delay_reports(source, target, name):
        if name != "RunAttempt" or experiment.states[-1].jobs[-1].round_count != 3:
            return 0
        return STALL_SECONDS if target == "worker-0" else 1.0

    async def run_job():
        record = (await experiment.run_job("job", gap=1e-6))[3]
        assert record.included_workers == WORKER_COUNT - 1
        assert record.phase_seconds["workers"] < 1.75

    experiment.cluster.bus.rules.append(delay_reports)
    experiment.simulation.run_scenario(run_job)


def require_evaluation_without_straggler(monkeypatch, factor, seed=0):
    """Slow down worker-0 in a job's last evaluation, which must start backup tasks, and end without
    its complete report, in one attempt, and at most 1.3 rounds later than without it."""
    experiment = Experiment(monkeypatch, seed, constants=WITHOUT_PROBES)
    names = []
    experiment.cluster.bus.send_observers.append(lambda source, target, name: names.append(name))

    async def run_job(name):
        rounds = await experiment.run_job(name)
        seconds = experiment.states[-1].find_job(name).elapsed_seconds
        return rounds, seconds - rounds[-1].elapsed_seconds

    async def run_jobs():
        rounds, undisturbed_seconds = await run_job("first")
        experiment.slow_down_worker(lambda round_count: round_count >= len(rounds), factor)
        _, seconds = await run_job("second")
        assert seconds < undisturbed_seconds + 1.3 * rounds[-1].elapsed_seconds / len(rounds)
        requests = [call for _, call, _ in experiment.calls if isinstance(call, RunAttempt)]
        last_ids = {item.attempt_id for item in requests if item.round == requests[-1].round}
        assert requests[-1].phase == "evaluation"
        assert len(last_ids) == 1
        assert "RunTask" in names[len(names) - names[::-1].index("RunAttempt") :]
        request, reply = experiment.list_attempts("worker-0")[-1]
        assert request.attempt_id not in last_ids or reply.completed_fraction < 1

    experiment.simulation.run_scenario(run_jobs)


@pytest.mark.parametrize("seed", range(48))
def test_certificate_does_not_wait_for_a_straggler(monkeypatch, seed):
    def draw_at_least_lower_quartile(loop):
        """A slow worker's duration is uniform from 0, and a short one precedes the time limit."""
        quartile_seconds = loop._scheduler.blocking_seconds * loop.slowdown_factor / 4
        return max(draw_seconds(loop), quartile_seconds if loop.slowdown_factor > 1 else 0)

    draw_seconds = ProcessLoop._draw_blocking_seconds
    monkeypatch.setattr(ProcessLoop, "_draw_blocking_seconds", draw_at_least_lower_quartile)
    require_evaluation_without_straggler(monkeypatch, 60, seed)


@pytest.mark.parametrize("seed", range(50))
def test_certificate_never_waits_for_a_moderate_straggler(monkeypatch, seed):
    require_evaluation_without_straggler(monkeypatch, 25, seed)


@pytest.mark.parametrize("factor", [25, 60])
def test_certificate_does_not_wait_beyond_the_time_limit(monkeypatch, factor):
    def draw_mean_if_slow(loop):
        """After a short random duration, the straggler's pass would precede its time limit."""
        mean_seconds = loop._scheduler.blocking_seconds * loop.slowdown_factor / 2
        return mean_seconds if loop.slowdown_factor > 1 else draw_seconds(loop)

    draw_seconds = ProcessLoop._draw_blocking_seconds
    monkeypatch.setattr(ProcessLoop, "_draw_blocking_seconds", draw_mean_if_slow)
    require_evaluation_without_straggler(monkeypatch, factor)


def test_others_evaluate_the_rows_that_a_slow_worker_omits_from_passes(monkeypatch):
    """Each pass lacks another worker, so every fifth model needs an evaluation."""
    experiment = Experiment(monkeypatch)

    def stall_next_worker(source, target, name):
        round_count = experiment.states[-1].jobs[-1].round_count if name == "RunAttempt" else 0
        return STALL_SECONDS * (0 < round_count < 7 and target == f"worker-{round_count}")

    async def run_job():
        rounds = await experiment.run_job("job", gap=1e-6)
        assert [record.unevaluated_block_count > 0 for record in rounds[2:7]].count(False) == 1
        seconds = sorted(record.phase_seconds["workers"] for record in rounds[2:7])
        assert seconds[-1] < seconds[0] + 0.15

    experiment.cluster.bus.rules.append(stall_next_worker)
    experiment.simulation.run_scenario(run_job)
    assert not experiment.evicted_ids


def test_short_gap_in_the_heartbeats_of_a_long_attempt_starts_no_backup_task(monkeypatch):
    experiment, gaps = TaskExperiment(monkeypatch, "pass"), []

    def delay_messages(source, target, name):
        jobs = experiment.states[-1].jobs
        if name == "Heartbeat" and source == "worker-0" and jobs and jobs[-1].round_count == 2:
            gaps.append(source)
            return 0.7 * (len(gaps) == 3)
        return 4.0 * (name == "RunAttemptReply")

    async def run_job():
        await experiment.run_job("job", gap=0.01)
        assert len(gaps) > 3 and "RunTask" not in names

    names = set()
    experiment.cluster.bus.send_observers.append(lambda source, target, name: names.add(name))
    experiment.cluster.bus.rules.append(delay_messages)
    experiment.simulation.run_scenario(run_job)


def test_late_owners_beyond_the_limit_wait_for_the_running_races(monkeypatch):
    def divide_task(runner, *arguments):
        is_divided, attempt = original(runner, *arguments), runner._attempt
        counts.append(len(attempt.divided_ids & attempt.groups.keys() & {*attempt.pending_tasks}))
        return is_divided

    def stall_workers(source, target, name):
        return STALL_SECONDS * (name == "RunAttempt" and target in ("worker-0", "worker-1"))

    original, counts = TaskRunner._divide_task, []
    monkeypatch.setattr(TaskRunner, "_divide_task", divide_task)
    monkeypatch.setattr("dualgap.scheduling.deadlines.MIN_RACE_LIMIT", 1)
    first, second = TaskExperiment(monkeypatch, "statistics").run_with_rule(stall_workers)
    assert max(counts) == 1
    assert second.elapsed_seconds < first.elapsed_seconds + STALL_SECONDS / 4


def test_rows_are_omitted_from_at_most_two_passes_in_a_row(monkeypatch):
    experiment = Experiment(monkeypatch, constants=WITHOUT_PROBES)

    def stall_worker(source, target, name):
        is_due = name == "RunAttempt" and 1 <= experiment.states[-1].jobs[-1].round_count <= 3
        return STALL_SECONDS * (is_due and target == "worker-0")

    async def run_job():
        rounds = await experiment.run_job("job", gap=1e-6)
        assert [record.included_workers for record in rounds[1:4]] == [WORKER_COUNT - 1] * 3
        assert [record.unevaluated_block_count > 0 for record in rounds[1:4]] == [True, True, False]

    experiment.cluster.bus.rules.append(stall_worker)
    experiment.simulation.run_scenario(run_job)


def test_evaluation_covers_blocks_without_an_owner(monkeypatch):
    experiment = Experiment(monkeypatch)
    machine, states = experiment.cluster.machines["worker-0"], experiment.states

    def kill_worker_and_delay_loads(source, target, name):
        if (target, name) == ("worker-0", "RunAttempt") and states[-1].jobs[-1].round_count == 2:
            machine.begin_outage(loses_power=False)
        return STALL_SECONDS * (name == "LoadBlocksReply" and machine.loop.is_stopped)

    async def run_job():
        await wait_until(lambda: states[-1].datasets)
        await asyncio.sleep(3.0)
        options = JobOptions("job", "model", ("window",), gap=1e-9, max_rounds=3)
        await experiment.simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not states[-1].find_job("job").is_active)
        job = states[-1].find_job("job")
        assert job.elapsed_seconds < STALL_SECONDS
        assert job.recent_rounds[-1].version.gap is not None
        machine.end_outage()

    experiment.cluster.bus.rules.append(kill_worker_and_delay_loads)
    experiment.simulation.run_scenario(run_job)
