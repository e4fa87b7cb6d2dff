"""A refresh that its first pass certifies, with faults in that pass. All times are virtual.

The simulator audits both manifests, and compares each bound with an independent optimum.
"""

import asyncio

import pytest
from msgspec.structs import replace

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.solver import completion
from dualgap.solver.certificate import calibration
from dualgap.solver.parameters import StepKind
from dualgap.training.evaluation import Evaluation
from dualgap.training.manifest import Manifest
from dualgap.training.messages import RunAttempt, RunTask
from dualgap.worker.attempt_control import AttemptControl
from tests.coordinator.jobs.experiments import WORKER_COUNT, Experiment
from tests.simulation.backups import disable_backup_passes
from tests.simulation.runner import wait_until
from tests.simulation.violations import Violation

STALL_SECONDS = 5.0
# The first model has a gap of about 2e-3 with its own duals, and 7e-4 with those of its pass.
TARGET_GAP = 1.3e-3


class RefreshExperiment(Experiment):
    def run_refresh(self, rule):
        """Return the version, which the first pass must have certified."""
        version = self.run_jobs(rule, TARGET_GAP)
        assert version.next_manifest == version.dual_manifest == self.job.head
        return version

    def run_jobs(self, rule, target_gap):
        """Apply a rule of MessageBus from the commit of the refresh's statistics on."""

        def apply_rule(*message):
            job = self.states[-1].find_job("refresh")
            return rule(*message) if job and job.is_active and job.round_count else 0

        async def run_job(job_id, gap):
            self.calls.clear()
            options = JobOptions(job_id, "model", ("window",), l2="10/n", gap=gap, warm_start=True)
            await self.simulation.client.send_change(api.SubmitJob(options))
            await wait_until(lambda: self.states[-1].find_job(job_id).state == "certified")

        async def run_jobs():
            await wait_until(lambda: self.states[-1].datasets)
            await asyncio.sleep(3.0)
            await run_job("cold", TARGET_GAP / 30)
            await self.simulation._workload._import_partitions("window", ("p2",))
            self.cluster.bus.rules.append(apply_rule)
            await run_job("refresh", target_gap)
            for machine in self.cluster.machines.values():
                machine.loop.slowdown_factor = 1
                if machine.loop.is_stopped:
                    machine.end_outage()
                elif machine.loop.pause_count:
                    machine.loop.resume_process()

        self.simulation.run_scenario(run_jobs)
        self.job = self.states[-1].find_job("refresh")
        version = self.states[-1].find_version("model", "certified")
        assert version.round == self.job.round_count == 2
        return version

    def list_calls(self, request_type):
        return [request for _, request, _ in self.calls if isinstance(request, request_type)]

    def count_passes(self):
        requests = self.list_calls(RunAttempt)
        return len({request.attempt_id for request in requests if request.phase == "pass"})


@pytest.fixture(params=range(3))
def experiment(monkeypatch, request):
    return RefreshExperiment(monkeypatch, request.param)


def stall_first_worker(source, target, name):
    return STALL_SECONDS * ((target, name) == ("worker-0", "RunAttempt"))


def test_refresh_needs_no_evaluation_and_publishes_one_version(experiment):
    version = experiment.run_refresh(lambda *_: 0)
    assert {item.phase for item in experiment.list_calls(RunAttempt)} == {"statistics", "pass"}
    assert version.version == experiment.job.first_version
    assert version.included_workers == WORKER_COUNT


def test_evaluation_follows_a_pass_that_misses_the_target_narrowly(monkeypatch):
    target_gap = RefreshExperiment(monkeypatch).run_refresh(lambda *_: 0).gap / 1.2
    experiment = RefreshExperiment(monkeypatch)
    assert experiment.run_jobs(lambda *_: 0, target_gap).next_manifest is None
    assert experiment.count_passes() == 1
    assert experiment.list_calls(RunAttempt)[-1].phase == "evaluation"


def test_refresh_does_not_wait_for_a_stalled_worker(experiment):
    version = experiment.run_refresh(stall_first_worker)
    assert (version.included_workers, experiment.count_passes()) == (WORKER_COUNT - 1, 1)
    assert {item.attempt.phase for item in experiment.list_calls(RunTask)} == {"pass"}
    assert experiment.job.elapsed_seconds < STALL_SECONDS


@pytest.mark.parametrize("has_own_round", [False, True])
def test_only_a_large_calibration_takes_a_round(monkeypatch, has_own_round):
    monkeypatch.setattr(calibration, "_MAX_CALIBRATION_ERROR", 1e-5)
    monkeypatch.setattr(completion, "MAX_UNEVALUATED_CHANGE", 0.0 if has_own_round else 0.1)
    experiment = Experiment(monkeypatch)

    async def run_job():
        rounds = await experiment.run_job("job")
        replicas = experiment.simulation.history.replicas
        step = replicas.get_record(rounds[-1].version.manifest, Manifest).step
        assert step.intercept_change
        assert (step.kind == StepKind.CALIBRATE) == has_own_round

    experiment.simulation.run_scenario(run_job)


def test_calibration_does_not_replace_the_published_constant_model(monkeypatch):
    def choose_first_calibration(problem, row_sums):
        return 0.01 * (experiment.states[-1].jobs[-1].round_count == 1)

    monkeypatch.setattr(completion, "choose_calibration", choose_first_calibration)
    experiment = Experiment(monkeypatch)

    async def run_job():
        rounds = await experiment.run_job("job", gap=10.0)
        assert [record.version.version for record in rounds] == [1, 2]

    experiment.simulation.run_scenario(run_job)


def interrupt_first_worker(experiment, monkeypatch):
    def start_expired_rows(control, *arguments):
        request, job = control.request, experiment.states[-1].find_job("refresh")
        is_interrupted = job and (request.task_id, request.phase) == ("worker-0", "pass")
        clock = start_rows(control, *arguments)
        return (lambda: 1.0) if is_interrupted else clock

    start_rows = AttemptControl.start_rows
    monkeypatch.setattr(AttemptControl, "start_rows", start_expired_rows)


def test_backup_tasks_replace_an_interrupted_pass(experiment, monkeypatch):
    interrupt_first_worker(experiment, monkeypatch)
    assert experiment.run_refresh(lambda *_: 0).included_workers == WORKER_COUNT - 1
    assert {item.attempt.phase for item in experiment.list_calls(RunTask)} == {"pass"}


def test_changes_of_an_interrupted_pass_count_in_the_bound(experiment, monkeypatch):
    disable_backup_passes(monkeypatch)
    interrupt_first_worker(experiment, monkeypatch)
    version = experiment.run_refresh(lambda *_: 0)
    calls = experiment.list_attempts("worker-0")
    (reply,) = (reply for request, reply in calls if request.phase == "pass")
    assert 0 < reply.completed_fraction < 1
    assert version.included_workers == WORKER_COUNT


def test_simulator_detects_probe_sums_that_count_twice(monkeypatch):
    def add_blocks_again(evaluation, state, results):
        scans = [replace(item, completed_fraction=0.5) for item in evaluation._scan_results]
        return bound_next_dual(evaluation, state, [*results, *scans[:1]])

    disable_backup_passes(monkeypatch)
    bound_next_dual = Evaluation.bound_next_dual
    monkeypatch.setattr(Evaluation, "bound_next_dual", add_blocks_again)
    with pytest.raises(Violation, match="gap"):
        RefreshExperiment(monkeypatch).run_refresh(stall_first_worker)


def test_rows_of_a_killed_worker_are_evaluated_in_the_same_round(experiment):
    def kill_worker(source, target, name):
        if (target, name) == ("worker-0", "RunAttempt"):
            experiment.cluster.machines[target].begin_outage(loses_power=False)
        return 0

    assert experiment.run_refresh(kill_worker).included_workers == WORKER_COUNT - 1


@pytest.mark.parametrize("message", ["SumUpdates", "ApplyStep", "RunTask"])
def test_refresh_survives_a_paused_server_beside_a_stalled_worker(experiment, message):
    def pause_server(source, target, name):
        if name == message:
            experiment.cluster.machines["server-0"].loop.pause_count = 1
        return stall_first_worker(source, target, name)

    experiment.run_refresh(pause_server)
    assert experiment.count_passes() == 1


@pytest.mark.parametrize("message", ["ApplyStep", "RunTaskReply", "SwapRoot"])
def test_next_leader_certifies_in_one_committed_pass(experiment, message):
    killed = []

    def kill_leader(source, target, name):
        if name == message and not killed:
            killed.extend(experiment.cluster.list_leaders())
            killed[0].begin_outage(loses_power=False)
        return stall_first_worker(source, target, name)

    experiment.run_refresh(kill_leader)
    assert killed
