"""A warm start that stalls continues as a cold start, once, within the same job."""

import pytest
from msgspec.structs import replace

from dualgap.coordinator.jobs import cold_restart, job_runner
from dualgap.coordinator.jobs.cold_restart import restart_job_cold
from dualgap.protocol import api
from dualgap.protocol.records import Job, JobOptions
from dualgap.solver.controller import rules
from dualgap.solver.controller.safeguard import FAILURE_TIMEOUT, StalledJobError, observe_progress
from dualgap.solver.problem import Problem
from dualgap.training.manifest import Plan
from tests.simulation import history as history_module
from tests.simulation import round_checks
from tests.simulation.history import STALL_REASON
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario
from tests.simulation.violations import Violation, require_property


def inject_stall(monkeypatch, does_cold_start_stall=False, step_count=FAILURE_TIMEOUT):
    """The second step leaves the state of step_count steps without progress, so the third fails."""

    def stall_third_step(problem, state, *arguments):
        is_affected = problem.objective.l1 and (problem.is_warm or does_cold_start_stall)
        if is_affected and state.step_count == 1:
            return replace(state, step_count=step_count, gap=0.0, gap_step=0)
        return observe_progress(problem, state, *arguments)

    monkeypatch.setattr(rules, "observe_progress", stall_third_step)


def run_warm_start(monkeypatch, cancels_after_restart=False, may_stall=True, **options):
    """Return the warm start, which alone has L1, and the rounds at which it restarted."""
    simulation, restart_rounds = Simulation(Scenario(0, activities=())), []
    history = simulation.history
    history.stalling_job_ids.update(["second"] * may_stall)

    async def record_restart(term, job, plan, round_number):
        await restart_job_cold(term, job, plan, round_number)
        restart_rounds.append(round_number)
        if cancels_after_restart:
            await wait_until(lambda: not history.states[-1].find_job("second").is_active)

    monkeypatch.setattr(job_runner, "restart_job_cold", record_restart)

    async def run_job(job_id, **options):
        options = JobOptions(job_id, "model", ("window",), **options)
        await simulation.client.send_change(api.SubmitJob(options))
        if cancels_after_restart and job_id == "second":
            await wait_until(lambda: restart_rounds)
            await simulation.client.send_change(api.CancelJob(job_id))
        await wait_until(lambda: not history.states[-1].find_job(job_id).is_active)
        return history.states[-1].find_job(job_id)

    async def run_jobs():
        await wait_until(lambda: history.states[-1].datasets)
        await run_job("first")
        job = await run_job("second", l1=1e-3, warm_start=True, **options)
        assert job.evaluated_version == history.states[-1].find_version("model", "latest")
        assert (await run_job("third", warm_start=True)).state == "certified"

    simulation.run_scenario(run_jobs)
    return history.states[-1].find_job("second"), restart_rounds


@pytest.mark.parametrize(
    ("does_cold_start_stall", "max_rounds", "expected_state", "restart_count"),
    [(False, 1000, "certified", 1), (True, 1000, "failed", 1), (False, 100, "failed", 0)],
)
def test_stalled_warm_start_restarts_cold(
    monkeypatch, does_cold_start_stall, max_rounds, expected_state, restart_count
):
    inject_stall(monkeypatch, does_cold_start_stall)
    job, restart_rounds = run_warm_start(monkeypatch, gap=1e-6, max_rounds=max_rounds)
    assert (job.state, len(restart_rounds)) == (expected_state, restart_count), job.reason
    assert job.state == "certified" or job.reason.startswith(STALL_REASON)


def test_warm_start_near_its_round_limit_does_not_restart_without_a_stall(monkeypatch):
    """Its second round has the number 3,998, so it passes 80% of max_rounds far above its gap."""
    create_manifest = job_runner.JobRunner._create_manifest

    def skip_rounds(runner, decision):
        manifest = create_manifest(runner, decision)
        is_skipped = runner.job.options.job_id == "second" and manifest.round == 2
        return replace(manifest, round=3998) if is_skipped else manifest

    monkeypatch.setattr(job_runner.JobRunner, "_create_manifest", skip_rounds)

    def require_except_skipped_rounds(condition, check, message):
        prefixes = "round 3998 does not extend", "job second has rounds [1, "
        require_property(condition or message.startswith(prefixes), check, message)

    for module in history_module, round_checks:
        monkeypatch.setattr(module, "require_property", require_except_skipped_rounds)
    job, restart_rounds = run_warm_start(monkeypatch, may_stall=False, gap=1e-8, max_rounds=5000)
    assert (job.state, restart_rounds) == ("certified", []) and job.round_count > 4000


def test_job_cancelled_after_its_restart_reports_its_last_evaluated_version(monkeypatch):
    inject_stall(monkeypatch)
    job, restart_rounds = run_warm_start(monkeypatch, cancels_after_restart=True, gap=1e-6)
    assert (job.state, restart_rounds) == ("cancelled", [job.round_count])
    assert job.evaluated_version.job == "second"
    assert job.get_last_gap() > job.target_gap


@pytest.mark.parametrize("max_rounds", [100, 1000])
def test_checks_reject_an_undeclared_stall(monkeypatch, max_rounds):
    inject_stall(monkeypatch)
    with pytest.raises(Violation, match=r"does not extend|failed with reason"):
        run_warm_start(monkeypatch, may_stall=False, gap=1e-6, max_rounds=max_rounds)


@pytest.mark.parametrize("max_rounds", [100, 1000])
def test_checks_reject_a_stall_one_step_early(monkeypatch, max_rounds):
    inject_stall(monkeypatch, step_count=FAILURE_TIMEOUT - 1)
    observe_step = rules.observe_progress

    def raise_early(problem, state, *arguments):
        if state.step_count == FAILURE_TIMEOUT - 1:
            raise StalledJobError(STALL_REASON)
        return observe_step(problem, state, *arguments)

    monkeypatch.setattr(rules, "observe_progress", raise_early)
    with pytest.raises(Violation, match="has not stalled"):
        run_warm_start(monkeypatch, gap=1e-6, max_rounds=max_rounds)


@pytest.mark.parametrize(
    ("restarts", "max_rounds", "expected_message"),
    [(True, 100, "but restarts"), (True, 1000, "but restarts"), (False, 1000, "instead of")],
)
def test_checks_reject_a_wrong_decision(monkeypatch, restarts, max_rounds, expected_message):
    inject_stall(monkeypatch, does_cold_start_stall=True)
    monkeypatch.setattr(job_runner, "can_restart_cold", lambda *_: restarts)
    with pytest.raises(Violation, match=expected_message):
        run_warm_start(monkeypatch, gap=1e-6, max_rounds=max_rounds)


@pytest.mark.parametrize(
    ("record_type", "fields"),
    [
        (Job, {"is_dual_bound_stale": False}),
        (Job, {"evaluated_version": None}),
        (Problem, {"is_warm": True}),
        (Problem, {"target_gap": 1e-3}),
        (Plan, {"inherits_duals": True}),
        (Plan, {"weight_scales": (0.5, 0.5)}),
    ],
)
def test_checks_reject_a_wrong_restart(monkeypatch, record_type, fields):
    def replace_wrongly(record, **changes):
        return replace(record, **changes | (fields if type(record) is record_type else {}))

    inject_stall(monkeypatch)
    monkeypatch.setattr(cold_restart, "replace", replace_wrongly)
    with pytest.raises(Violation, match="not a cold start of the same job"):
        run_warm_start(monkeypatch, gap=1e-6)
