"""A job that waits starts or fails within its limit, and delays no other job. In the simulator."""

import asyncio

import pytest

from dualgap.coordinator.jobs import job_admission
from dualgap.errors import UnavailableError
from dualgap.protocol import api
from dualgap.worker.job import WorkerJob
from tests.coordinator.jobs.job_cluster import JobCluster
from tests.coordinator.jobs.support import ENDLESS, count_row_bytes
from tests.simulation.datasets import encode_partition
from tests.simulation.runner import wait_until
from tests.simulation.support import drop_messages_to_servers

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("has_large_job", [False, True])
def test_small_job_leaves_cut_off_workers_within_two_deadlines(monkeypatch, has_large_job):
    cluster = JobCluster(monkeypatch, {}, 7)
    machines, rules = cluster.simulation.cluster.machines, cluster.simulation.cluster.bus.rules

    def get_worker_ids():
        leader = cluster.simulation.cluster.list_leaders()[0].node._leader
        return set(leader._term.job_slots.slots["small"].worker_ids)

    def get_deadline(job_id):
        return cluster.find_job(job_id).recent_rounds[-1].deadline_seconds

    async def cut_off_workers():
        rules.append(lambda source, target, name: 3.0 * (name == "RunAttemptReply"))
        await cluster.start_job("large", "window", **ENDLESS)
        await cluster.wait_for_round("large", 5)
        assert get_deadline("large") > 8
        rules.pop()
        await cluster.start_job("small", "small", priority=1, **ENDLESS)
        await wait_until(lambda: cluster.find_job("large").wait_reason)
        if not has_large_job:
            await cluster.send_change(api.CancelJob("large"))
        await cluster.wait_for_round("small", cluster.find_job("small").round_count + 20)
        worker_ids, timeout = get_worker_ids(), 2 * get_deadline("small")
        assert len(worker_ids) == 2
        for worker_id in sorted(worker_ids):
            drop_messages_to_servers(cluster.simulation.cluster, machines[worker_id])
        await cluster.require_progress(
            "small", lambda _: worker_ids.isdisjoint(get_worker_ids()), timeout
        )

    cluster.run_steps(cut_off_workers)


@pytest.mark.parametrize("waiting_count", [1, 2, 3])
def test_later_job_delays_no_waiting_job(monkeypatch, waiting_count):
    """A job on "small" fits beside one on "window", but not beside one on "largest"."""
    cluster = JobCluster(monkeypatch, {"worker": 1.5 * count_row_bytes("large")}, 1)
    earlier_ids = [f"earlier-{index}" for index in range(waiting_count)]

    async def submit_jobs():
        await cluster.import_partitions("largest", ("large", "sparse", "p1"))
        jobs = dict.fromkeys(earlier_ids, "window") | {"waiting": "largest", "later": "small"}
        for job_id, dataset in jobs.items():
            await cluster.start_job(job_id, dataset, **ENDLESS)
            await asyncio.sleep(2)
        assert cluster.find_job("waiting").wait_reason.startswith("memory")
        for job_id in reversed(earlier_ids):
            await cluster.send_change(api.CancelJob(job_id))
        await cluster.require_progress("waiting", lambda job: job.round_count, 10)

    cluster.run_steps(submit_jobs)


@pytest.mark.parametrize("has_small_job", [False, True])
def test_job_fails_if_the_remaining_workers_lack_the_memory(monkeypatch, has_small_job):
    cluster = JobCluster(monkeypatch, {"worker": 0.8 * count_row_bytes("large")}, 2)

    async def drain_worker():
        await cluster.start_job("large", "window", **ENDLESS)
        await cluster.wait_for_round("large", 2)
        if has_small_job:
            await cluster.start_job("small", "small", **ENDLESS)
            await cluster.wait_for_round("small", 2)
        # Fewer rounds take less real time.
        cluster.simulation.cluster.bus.rules.append(lambda *call: call[2] == "RunAttemptReply")
        await cluster.send_change(api.DrainNode("worker-1"))
        await cluster.require_progress("large", lambda job: job.state == "failed", 60)
        assert "memory" in cluster.find_job("large").reason

    cluster.run_steps(drain_worker)


@pytest.mark.parametrize("has_full_disk", [False, True])
def test_job_ends_if_its_rows_exceed_the_memory(monkeypatch, has_full_disk):
    """The memory holds the duals and half of the rows. The disk fills after the worker's start."""
    byte_count = count_row_bytes("large") + len(encode_partition("large").segment) // 2
    cluster = JobCluster(monkeypatch, {"worker": byte_count}, 1)

    async def run_job():
        (worker,) = cluster.list_machines("worker")
        if has_full_disk:
            worker.disks[0].free_byte_count, worker.disks[0].rejects_writes = 0, True
        await cluster.start_job("job", "window", gap=0.01)
        await cluster.require_progress("job", lambda job: not job.is_active, 60)
        assert cluster.find_job("job").state == ("failed" if has_full_disk else "certified")

    cluster.run_steps(run_job)


def test_short_jobs_do_not_restart_the_wait_for_memory(monkeypatch):
    cluster = JobCluster(monkeypatch, {"worker": 0.8 * count_row_bytes("large")}, 2)

    async def drain_worker():
        await cluster.start_job("large", "window", **ENDLESS)
        await cluster.wait_for_round("large", 2)
        cluster.simulation.cluster.bus.rules.append(lambda *call: call[2] == "RunAttemptReply")
        await cluster.send_change(api.DrainNode("worker-1"))
        for index in range(6):
            await cluster.start_job(f"small-{index}", "small", **ENDLESS)
            await asyncio.sleep(10)
            await cluster.send_change(api.CancelJob(f"small-{index}"))
        assert "memory" in cluster.find_job("large").reason

    cluster.run_steps(drain_worker)


def test_job_fails_if_its_loaded_rows_no_longer_fit(monkeypatch):
    """The worker discards its rows, as after a damaged cache file, and its disk has filled."""
    cluster = JobCluster(monkeypatch, {}, 1)

    async def run_job():
        await cluster.start_job("job", "window", **ENDLESS)
        await cluster.wait_for_round("job", 2)

        async def discard_and_run(job, control):
            job._store._shared.memory_byte_count = 1
            await job._store.release_blocks(lambda _: True)
            return await run_attempt(job, control)

        monkeypatch.setattr(WorkerJob, "run_attempt", discard_and_run)
        await cluster.require_progress("job", lambda job: job.state == "failed", 60)
        assert "all workers lack memory" in cluster.find_job("job").reason

    run_attempt = WorkerJob.run_attempt
    cluster.run_steps(run_job)


def test_stalled_job_suspends_lower_priorities_only_for_a_limited_time(monkeypatch):
    cluster, failing_plans = JobCluster(monkeypatch, {}, 2), set()

    async def run_or_fail(job, control, timer):
        if job.plan in failing_plans:
            raise UnavailableError("cannot read blob: check the disk of server-0 for read errors")
        return await run_attempt(job, control, timer)

    async def run_jobs():
        cluster.simulation.cluster.bus.rules.append(lambda *call: call[2] == "RunAttemptReply")
        await cluster.start_job("urgent", "window", priority=1, **ENDLESS)
        await cluster.wait_for_round("urgent", 2)
        leader = cluster.simulation.cluster.list_leaders()[0].node._leader
        failing_plans.add(leader._term.job_slots.slots["urgent"].plan)
        await cluster.start_job("other", "small", **ENDLESS)
        await asyncio.sleep(30)
        assert cluster.find_job("other").wait_reason.startswith("higher priority")
        await cluster.require_progress("other", lambda job: job.round_count > 1, 60)
        status = await cluster.simulation.client.send_request(api.GetJob("urgent"))
        assert status.job.is_active and "check the disk of server-0" in status.last_error
        failing_plans.clear()
        await cluster.require_progress("other", lambda job: job.wait_reason, 60)

    run_attempt = WorkerJob._run_attempt
    monkeypatch.setattr(WorkerJob, "_run_attempt", run_or_fail)
    cluster.run_steps(run_jobs)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_state_that_the_workers_have_freed_delays_no_job(monkeypatch, is_deleted):
    """Two jobs on "small" fit together, but not beside the state of one on "window"."""
    monkeypatch.setattr(job_admission, "ROW_RETENTION_SECONDS", 1e9 if is_deleted else 30, False)
    cluster = JobCluster(monkeypatch, {"worker": 1.15 * count_row_bytes("large")}, 1)

    async def submit_jobs():
        await cluster.start_job("large", "window", gap=0.01)
        await cluster.require_progress("large", lambda job: not job.is_active, 60)
        for job_id in "first", "second":
            await cluster.start_job(job_id, "small", **ENDLESS)
            await asyncio.sleep(2)
        assert cluster.find_job("second").wait_reason.startswith("memory")
        if is_deleted:
            await cluster.send_change(api.DeleteDataset("window"))
        await cluster.require_progress("second", lambda job: job.round_count, 40)

    cluster.run_steps(submit_jobs)
