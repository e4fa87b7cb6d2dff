"""A server answers the leader in time, but its models reach the workers late."""

import asyncio

import pytest

from dualgap.coordinator.jobs.shard_pool import ShardPool
from dualgap.server.node import Server
from dualgap.server.shard_host import ShardHost
from tests.server.support import run_simulated_jobs

SERVER_COUNT, DELAY_SECONDS = 4, 0.8
SETTINGS = {
    "server_count": SERVER_COUNT,
    "constants": {"training.planning.MIN_SHARD_FEATURES": 2},
}


@pytest.mark.parametrize("slow_attempt_count", [0, 1, 3])
def test_shard_leaves_a_repeatedly_slow_server_and_returns(monkeypatch, slow_attempt_count):
    """The simulator audits every version."""
    placements, slow_addresses, moved_shards = [], [], []

    def assign_servers(pool, manifest, assign=ShardPool.assign_servers):
        assign(pool, manifest)
        placements.append(pool.get_servers().addresses)
        slow_addresses[:] = placements[0][-1:] * (2 <= len(placements) < 2 + slow_attempt_count)

    def delay_replies(method):
        async def send_reply(host, request):
            reply = await method(host, request)
            await asyncio.sleep(0.1)  # The next attempt begins.
            await asyncio.sleep(DELAY_SECONDS * (host._context.address in slow_addresses))
            return reply

        return send_reply

    async def open_shards(server, request, open_at_once=Server._open_shards):
        moved_shards.extend(shard for shard in request.shards if not shard.is_initial)
        await open_at_once(server, request)

    monkeypatch.setattr(ShardPool, "assign_servers", assign_servers)
    monkeypatch.setattr(Server, "_open_shards", open_shards)
    for name in "pull_base", "pull_model":
        monkeypatch.setattr(ShardHost, name, delay_replies(getattr(ShardHost, name)))
    run_simulated_jobs(warm_start_count=8, **SETTINGS)
    counts = list(map(len, placements))
    assert counts[0] == counts[-1] == SERVER_COUNT
    without_slow_server = [item for item in placements if placements[0][-1] not in item]
    assert (len(without_slow_server) >= 8) == (slow_attempt_count > 1)
    assert counts.count(SERVER_COUNT - 1) == len(without_slow_server)
    assert bool(moved_shards) == bool(without_slow_server)
