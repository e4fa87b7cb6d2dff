"""A warm start continues the shards in the servers' memory. The simulator audits every version."""

import asyncio
from unittest import mock

import pytest

from dualgap.coordinator.jobs.job_runner import JobRunner
from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.server import shard_host
from dualgap.server.job_shards import JobShards
from dualgap.storage import blob_client
from dualgap.training.messages import ShardPlan, ShardReference
from tests.server.support import run_simulated_jobs


@pytest.mark.parametrize("omits_server", [False, True])
@pytest.mark.parametrize("ends_with_evaluation", [False, True])
def test_warm_start_reads_no_stored_shard(monkeypatch, ends_with_evaluation, omits_server):
    """With omits_server, the first server becomes available only for the warm start."""

    def select_servers(pool, select_all=ShardPool._select_servers):
        servers = dict(select_all(pool))
        if omits_server and not pool._problem.is_warm:
            del servers[min(servers)]
        return servers

    monkeypatch.setattr(ShardPool, "_select_servers", select_servers)
    monkeypatch.setattr(JobRunner, "_expects_certificate", lambda *_: ends_with_evaluation)
    for name in "read_shard", "continue_shard_state":
        monkeypatch.setattr(shard_host, name, mock.Mock(wraps=getattr(shard_host, name)))
    run_simulated_jobs(warm_start_count=1)
    assert shard_host.continue_shard_state.called
    assert not shard_host.read_shard.called


def test_server_takes_the_plan_from_the_leader(monkeypatch):
    """A request that overtakes OpenShards makes the server read the plan, so those wait here."""

    async def get_host(shards, attempt_id, shard, get_at_once=JobShards.get_host):
        await asyncio.sleep(0 if isinstance(shard, ShardReference) else 0.1)
        return await get_at_once(shards, attempt_id, shard)

    monkeypatch.setattr(JobShards, "get_host", get_host)
    monkeypatch.setattr(blob_client, "decode_record", mock.Mock(wraps=blob_client.decode_record))
    run_simulated_jobs()
    assert ShardPlan not in [call.args[1] for call in blob_client.decode_record.call_args_list]
