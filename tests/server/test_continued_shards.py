"""A warm start continues the shards in the servers' memory. The simulator audits every version."""

import asyncio
from unittest import mock

import pytest

from dualgap.coordinator.jobs.job_runner import JobRunner
from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.server import shard_host
from dualgap.server.job_shards import JobShards
from dualgap.storage import blob_client
from dualgap.training.messages import ShardPlan, ShardReference
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


@pytest.mark.parametrize("omits_server", [False, True])
@pytest.mark.parametrize("ends_with_evaluation", [False, True])
def test_warm_start_reads_no_stored_shard(monkeypatch, ends_with_evaluation, omits_server):
    """With omits_server, the first server becomes available only for the warm start."""
    simulation = Simulation(Scenario(0, activities=(), read_seconds=50.0))
    states = simulation.history.states

    async def run_job(name, is_warm):
        options = JobOptions(name, "model", ("window",), gap=1e-3, warm_start=is_warm)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: states[-1].find_job(name).state == "certified")

    async def run_jobs():
        await wait_until(lambda: states[-1].datasets)
        await run_job("cold", False)
        await run_job("warm", True)

    def select_servers(pool, select_all=ShardPool._select_servers):
        servers = dict(select_all(pool))
        if omits_server and not pool._problem.is_warm:
            del servers[min(servers)]
        return servers

    monkeypatch.setattr(ShardPool, "_select_servers", select_servers)
    monkeypatch.setattr(JobRunner, "_expects_certificate", lambda *_: ends_with_evaluation)
    for name in "read_shard", "continue_shard_state":
        monkeypatch.setattr(shard_host, name, mock.Mock(wraps=getattr(shard_host, name)))
    simulation.run_scenario(run_jobs)
    assert shard_host.continue_shard_state.called
    assert not shard_host.read_shard.called


def test_server_takes_the_plan_from_the_leader(monkeypatch):
    """A request that overtakes OpenShards makes the server read the plan, so those wait here."""
    simulation = Simulation(Scenario(0, activities=(), read_seconds=50.0))
    states = simulation.history.states

    async def get_host(shards, attempt_id, shard, get_at_once=JobShards.get_host):
        await asyncio.sleep(0 if isinstance(shard, ShardReference) else 0.1)
        return await get_at_once(shards, attempt_id, shard)

    async def run_job():
        await wait_until(lambda: states[-1].datasets)
        options = JobOptions("job", "model", ("window",), gap=1e-3)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: states[-1].find_job("job").state == "certified")

    monkeypatch.setattr(JobShards, "get_host", get_host)
    monkeypatch.setattr(blob_client, "decode_record", mock.Mock(wraps=blob_client.decode_record))
    simulation.run_scenario(run_job)
    assert ShardPlan not in [call.args[1] for call in blob_client.decode_record.call_args_list]
