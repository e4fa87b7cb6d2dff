"""What the leader reports about a job between its commits. In the simulator."""

import asyncio

import pytest

from dualgap.coordinator.web.dashboard.health import assess_health
from dualgap.coordinator.web.metrics import CommittedState, Snapshot
from dualgap.protocol import api
from dualgap.protocol.records import Root
from dualgap.protocol.views import describe_job_status
from tests.coordinator.jobs.job_cluster import JobCluster
from tests.coordinator.jobs.support import ENDLESS
from tests.simulation.runner import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def test_current_wait_counts_as_queued(monkeypatch):
    cluster = JobCluster(monkeypatch, {}, 1)

    async def describe_later():
        await asyncio.sleep(2)
        return describe_job_status(await cluster.simulation.client.send_request(api.GetJob("low")))

    async def suspend_job():
        await cluster.start_job("low", "small", **ENDLESS)
        await cluster.wait_for_round("low", 3)
        await cluster.start_job("high", "window", priority=1, **ENDLESS)
        await wait_until(lambda: cluster.find_job("low").wait_reason)
        first, second = await describe_later(), await describe_later()
        assert second["queued_seconds"] - first["queued_seconds"] >= 2
        assert second["train_seconds"] == pytest.approx(first["train_seconds"])

    cluster.run_steps(suspend_job)


def test_reload_is_no_stall(monkeypatch):
    cluster = JobCluster(monkeypatch, {}, 3)
    machines, rules = cluster.simulation.cluster.machines, cluster.simulation.cluster.bus.rules

    async def kill_workers():
        await cluster.start_job("job", "window", **ENDLESS)
        await cluster.wait_for_round("job", 5)
        rules.append(lambda source, target, name: 11.0 * (name == "LoadBlocksReply"))
        for worker_id in "worker-0", "worker-1":
            machines[worker_id].begin_outage(loses_power=False)
        max_idle_seconds = 0
        for _ in range(1000):
            status = await cluster.simulation.client.send_request(api.GetStatus())
            state = CommittedState(Root(), [cluster.find_job("job")], None)
            progress = status.job_progress["job"]
            assert not assess_health(Snapshot(status, state, 0)).stalled_jobs, progress
            if progress.idle_seconds < 1 and max_idle_seconds > 10:
                return
            max_idle_seconds = max(max_idle_seconds, progress.idle_seconds)
        raise AssertionError(f"no commit followed a reload: {max_idle_seconds=}")

    cluster.run_steps(kill_workers)
