"""Several jobs at once, in the simulator, which audits every version of each."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from dualgap.errors import ConflictError, InternalError
from dualgap.protocol import api, transitions
from dualgap.protocol.records import JobOptions, Root
from dualgap.protocol.views import describe_job
from dualgap.scheduling import admission
from dualgap.scheduling.job_slots import JobSlots
from dualgap.solver.local.worker_solver import WorkerSolver
from dualgap.worker.job import WorkerJob
from dualgap.worker.row_store import RowStore
from tests.coordinator.jobs.support import ENDLESS, SmallCluster, count_row_bytes
from tests.coordinator.support import drop_messages
from tests.simulation.history import History
from tests.simulation.runner import wait_until


class SharedCluster(SmallCluster):
    """The dataset "window" has the partition "large", and "small" has "p0"."""

    def __init__(self, monkeypatch, memory_sizes=None, worker_count=6, **options):
        super().__init__(monkeypatch, memory_sizes or {}, worker_count=worker_count, **options)
        self.states = self.simulation.history.states

    def run_steps(self, steps):
        async def run_and_cancel():
            await wait_until(lambda: self.states[-1].datasets)
            await self.simulation._workload._import_partitions("small", ("p0",))
            await asyncio.sleep(2)
            await steps()
            for job in self.states[-1].jobs:
                if job.is_active:
                    await self.send_change(api.CancelJob(job.options.job_id))

        self.simulation.run_scenario(run_and_cancel)

    def find_job(self, job_id):
        return self.states[-1].find_job(job_id)

    def get_leader(self):
        return self.simulation.cluster.list_leaders()[0].node._leader

    def list_workers(self, job_id):
        return list(self.get_leader()._term.job_slots.slots[job_id].worker_ids)

    async def start_job(self, job_id, dataset, model=None, **options):
        options = JobOptions(job_id, model or job_id, (dataset,), **options)
        assert (await self.send_change(api.SubmitJob(options))).is_active

    async def certify_job(self, job_id, dataset, **options):
        await self.start_job(job_id, dataset, gap=0.01, **options)
        await wait_until(lambda: not self.find_job(job_id).is_active)
        assert self.find_job(job_id).state == "certified", self.find_job(job_id).reason

    async def wait_for_progress(self, *job_ids, count=3):
        counts = {key: self.find_job(key).round_count + count for key in job_ids}
        await wait_until(
            lambda: all(self.find_job(key).round_count >= counts[key] for key in counts)
        )

    async def wait_for_reason(self, job_id, prefix):
        await wait_until(lambda: (self.find_job(job_id).wait_reason or "").startswith(prefix))


def test_small_jobs_run_on_few_workers(monkeypatch):
    cluster, names = SharedCluster(monkeypatch), ["a", "b", "c"]

    async def run_jobs():
        await cluster.start_job("large", "window", **ENDLESS)
        for name in names:
            await cluster.start_job(name, "small", **ENDLESS)
        await cluster.wait_for_progress("large", *names)
        worker_ids = [key for name in names for key in cluster.list_workers(name)]
        assert sorted(worker_ids) == cluster.list_workers("large")
        assert not any(job.queued_seconds for job in cluster.states[-1].jobs)

    cluster.run_steps(run_jobs)


def test_wait_reason_names_no_suspended_job(monkeypatch):
    cluster = SharedCluster(monkeypatch)

    async def run_jobs():
        for priority, name in enumerate(["low", "middle", "high"]):
            await cluster.start_job(name, "small", priority=priority, **ENDLESS)
            await cluster.wait_for_progress(name)
        for name in "low", "middle":
            assert cluster.find_job(name).wait_reason == "higher priority: job high is running"

    cluster.run_steps(run_jobs)


def test_job_waits_for_workers_that_were_scaled_to_zero(monkeypatch):
    cluster = SharedCluster(monkeypatch, worker_count=2)
    workers = cluster.simulation.cluster.list_machines("worker")
    monkeypatch.setattr("tests.simulation.runner.RECOVERY_TIMEOUT", 800.0)

    async def run_jobs():
        for worker in workers:
            worker.begin_outage(loses_power=False)
        await asyncio.sleep(10)
        await cluster.start_job("job", "small", gap=0.01)
        await asyncio.sleep(700)
        assert cluster.find_job("job").is_active, cluster.find_job("job").reason
        workers[0].end_outage()
        await wait_until(lambda: not cluster.find_job("job").is_active)
        assert cluster.find_job("job").state == "certified"

    cluster.run_steps(run_jobs)


def test_admitted_job_is_running_before_its_first_round(monkeypatch):
    cluster = SharedCluster(monkeypatch)

    async def run_jobs():
        drop_messages(cluster.simulation, "LoadBlocks")
        await cluster.start_job("slow", "window")
        await cluster.start_job("lower", "small", priority=-1)
        await asyncio.sleep(2.5)
        slow, lower = (describe_job(cluster.find_job(name)) for name in ("slow", "lower"))
        assert (slow["state"], slow["wait_reason"], slow["rounds"]) == ("running", None, 0)
        assert lower["state"] == "queued" and lower["wait_reason"].startswith("higher priority")
        cluster.simulation.cluster.bus.rules.pop()

    cluster.run_steps(run_jobs)


@pytest.mark.parametrize("defect", [None, "transition", "blob"])
def test_waiting_changes_share_a_swap_and_fail_alone(monkeypatch, defect):
    cluster, names, results = SharedCluster(monkeypatch), "abcd", []

    def change_job(name, root):
        if name == "c" and defect == "transition":
            raise ConflictError("the job has ended")
        job = replace(transitions.find_job(root, name), sent_byte_count=7)
        if name == "c" and defect == "blob":
            job = replace(job, history="0" * 32)
        return transitions.replace_job(root, job)

    async def commit_changes(writer):
        sequence = writer.root.sequence
        commits = (writer.commit_change(partial(change_job, x), is_batchable=True) for x in names)
        replies = await asyncio.gather(*commits, return_exceptions=True)
        results.extend([replies, writer.root.sequence - sequence])

    async def run_jobs():
        await cluster.start_job("urgent", "window", priority=1, **ENDLESS)
        for machine in cluster.list_machines("worker"):
            machine.begin_outage(loses_power=False)
        for name in names:
            await cluster.start_job(name, "small")
        await asyncio.sleep(5)
        (leader,) = cluster.simulation.cluster.list_leaders()
        leader.loop.start_task(commit_changes(cluster.get_leader()._term.writer))
        await wait_until(lambda: results)
        replies, swap_count = results
        expected = [name != "c" or not defect for name in names]
        assert [isinstance(reply, Root) for reply in replies] == expected
        assert [cluster.find_job(name).sent_byte_count == 7 for name in names] == expected
        assert swap_count == 1 or defect == "blob"

    cluster.run_steps(run_jobs)


@pytest.mark.parametrize("fault", ["kill", "pause", "power_loss", "terminate"])
def test_small_job_survives_the_loss_of_all_its_workers(monkeypatch, fault):
    cluster = SharedCluster(monkeypatch, worker_count=7)

    async def lose_workers():
        await cluster.start_job("large", "window", **ENDLESS)
        await cluster.start_job("small", "small", **ENDLESS)
        await cluster.wait_for_progress("large", "small", count=6)
        lost_ids = cluster.list_workers("small")
        machines = [cluster.simulation.cluster.machines[key] for key in lost_ids]
        seconds = cluster.find_job("small").recent_rounds[-1].deadline_seconds
        if fault == "terminate":
            await asyncio.gather(*(machine.hand_over_blocks() for machine in machines))
        for machine in machines:
            if fault == "pause":
                machine.loop.pause_count += 1
            else:
                machine.begin_outage(loses_power=fault == "power_loss")
        await asyncio.sleep(2 * seconds)
        status = await cluster.simulation.client.send_request(api.GetJob("small"))
        assert not status.unloaded_block_count
        assert len(set(cluster.list_workers("small")) - set(lost_ids)) == len(lost_ids) == 2
        await cluster.wait_for_progress("large", "small")
        assert set(cluster.list_workers("small")).isdisjoint(lost_ids)

    cluster.run_steps(lose_workers)


@pytest.mark.parametrize("knows_neighbors", [True, False])
def test_work_of_a_small_job_does_not_make_its_workers_look_slow(monkeypatch, knows_neighbors):
    """The simulated threads of one process share a core."""
    cluster = SharedCluster(monkeypatch, blocking_seconds=0.005)

    async def run_jobs():
        await cluster.start_job("large", "window", **ENDLESS)
        await cluster.wait_for_progress("large", count=6)
        await cluster.start_job("small", "small", **ENDLESS)
        await cluster.wait_for_progress("large", count=15)
        throughput = cluster.get_leader()._term.worker_history.throughput
        speeds = list(map(throughput.get_speed, cluster.list_workers("small")))
        status = await cluster.simulation.client.send_request(api.GetJob("large"))
        is_complete = {record.included_workers for record in status.rounds} == {6}
        assert (is_complete and min(speeds) >= 1) == knows_neighbors

    if not knows_neighbors:
        monkeypatch.setattr(JobSlots, "find_neighbors", lambda *_: {})
    cluster.run_steps(run_jobs)


def test_warm_start_keeps_its_solvers_while_small_jobs_run(monkeypatch):
    cluster = SharedCluster(monkeypatch)

    def list_solvers():
        tables = [machine.node._jobs.states for machine in cluster.list_machines("worker")]
        stores = [[state.store for state in table.values()] for table in tables]
        return [max(items, key=RowStore.estimate_bytes)._solver for items in stores]

    async def run_jobs():
        await cluster.certify_job("cold", "window", model="large")
        solvers = list_solvers()
        for name in "abc":
            await cluster.certify_job(name, "small")
        await asyncio.sleep(15)
        await cluster.start_job("beside", "small", **ENDLESS)
        await cluster.certify_job("warm", "window", model="large", warm_start=True)
        assert all(isinstance(solver, WorkerSolver) for solver in solvers)
        assert list_solvers() == solvers

    cluster.run_steps(run_jobs)


def test_job_with_internal_errors_fails_alone(monkeypatch):
    cluster, run_attempt = SharedCluster(monkeypatch, worker_count=3), WorkerJob.run_attempt

    async def fail_squared_loss(job, control):
        if job._problem.objective.loss == "squared":
            raise InternalError("a defect")
        return await run_attempt(job, control)

    async def run_jobs():
        await cluster.start_job("healthy", "window", **ENDLESS)
        await cluster.wait_for_progress("healthy")
        await cluster.start_job("failing", "window", loss="squared")
        await wait_until(lambda: cluster.find_job("failing").state == "failed")
        await cluster.wait_for_progress("healthy")
        status = await cluster.simulation.client.send_request(api.GetJob("healthy"))
        assert {record.included_workers for record in status.rounds[2:]} == {3}
        throughput = cluster.get_leader()._term.worker_history.throughput
        assert min(map(throughput.get_speed, cluster.list_workers("healthy"))) > 0.5

    monkeypatch.setattr(WorkerJob, "run_attempt", fail_squared_loss)
    monkeypatch.setattr(History, "_check_job_result", lambda *_: None)
    cluster.run_steps(run_jobs)


def test_job_passes_one_that_waits_for_the_memory_of_absent_workers(monkeypatch):
    cluster = SharedCluster(monkeypatch, {"worker": 0.6 * count_row_bytes("large")}, 4)

    async def run_jobs():
        await cluster.start_job("large", "window", priority=1, **ENDLESS)
        await cluster.wait_for_progress("large")
        _, *absent = cluster.list_machines("worker")
        for machine in absent:
            machine.begin_outage(loses_power=False)
        await cluster.certify_job("small", "small")
        assert cluster.find_job("large").is_active
        for machine in absent:
            machine.end_outage()
        await cluster.wait_for_progress("large")
        assert cluster.find_job("large").queued_seconds > 0

    cluster.run_steps(run_jobs)


def test_jobs_that_do_not_fit_together_run_by_priority_and_then_in_order(monkeypatch):
    cluster = SharedCluster(monkeypatch, {"worker": 0.6 * count_row_bytes("large")}, 3)

    async def run_jobs():
        for name in "first", "second", "third":
            await cluster.start_job(name, "window", **ENDLESS)
        await cluster.wait_for_reason("second", "memory")
        await cluster.wait_for_progress("first")
        await cluster.certify_job("urgent", "window", priority=1)
        await cluster.wait_for_progress("first")
        assert cluster.find_job("first").queued_seconds > 0
        leader = cluster.simulation.cluster.list_leaders()[0]
        leader.restart_with_store(leader.metadata)
        await cluster.wait_for_progress("first")
        assert cluster.find_job("second").round_count == 0
        await cluster.send_change(api.CancelJob("first"))
        await cluster.wait_for_progress("second")
        second, third = map(cluster.find_job, ("second", "third"))
        assert 1 < second.queued_seconds < second.elapsed_seconds
        assert (third.state, third.round_count) == ("queued", 0)

    cluster.run_steps(run_jobs)


def test_stream_of_small_jobs_does_not_starve_a_large_one(monkeypatch):
    monkeypatch.setattr(admission, "MAX_JOBS_PER_WORKER", 1)
    cluster = SharedCluster(monkeypatch)

    async def run_jobs():
        await cluster.start_job("blocker", "window", **ENDLESS)
        await cluster.start_job("early", "small", **ENDLESS)
        await cluster.wait_for_reason("early", "workers")
        await cluster.send_change(api.CancelJob("blocker"))
        await cluster.start_job("large", "window", gap=0.01)
        await cluster.start_job("late", "small", gap=0.01)
        await cluster.wait_for_progress("early")
        assert not any(cluster.find_job(name).round_count for name in ("large", "late"))
        await cluster.send_change(api.CancelJob("early"))
        await wait_until(lambda: cluster.find_job("late").round_count)
        assert cluster.find_job("large").state == "certified"

    cluster.run_steps(run_jobs)
