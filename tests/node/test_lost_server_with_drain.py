"""Without replicas, a draining server receives commits once the other one is declared lost."""

import asyncio

import pytest

from dualgap.coordinator import garbage_collector
from dualgap.protocol import api
from tests.node.test_restored_history import Operator
from tests.simulation.runner import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def test_cluster_restarts_if_only_a_drained_server_remains():
    operator = Operator(1, 2)
    lost_server, drained_server = operator.servers

    async def restart_nodes():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(drained_server.node_id))
        await asyncio.sleep(10.0)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        await operator.start_machines([item for item in operator.machines if item != lost_server])
        await operator.send_request(api.DeclareServerLost(lost_server.node_id))
        await operator.send_request(api.DrainNode(drained_server.node_id, False), 30.0)
        assert await operator.is_worker_drained()

    operator.run_steps(restart_nodes)


def test_report_is_void_if_a_server_is_removed_and_returns_during_a_scan(monkeypatch):
    operator = Operator(1, 2)
    drained_server, paused_server = operator.servers
    maintain_blobs = garbage_collector.maintain_blobs
    scan_paused, scan_resumed = asyncio.Event(), asyncio.Event()

    async def pause_scan(*arguments, **options):
        report = await maintain_blobs(*arguments, **options)
        scan_paused.set()
        await wait_until(scan_resumed.is_set)
        return report

    async def count_under_replicated_blobs():
        return (await operator.send_request(api.GetStatus())).under_replicated_blob_count

    async def remove_server_during_scan():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(drained_server.node_id))
        await asyncio.sleep(60.0)  # The last horizon is committed.
        assert await count_under_replicated_blobs() == 0
        monkeypatch.setattr(garbage_collector, "maintain_blobs", pause_scan)
        await wait_until(scan_paused.is_set)
        paused_server.loop.pause_count += 1
        await operator.send_request(api.DeclareServerLost(paused_server.node_id))
        await asyncio.sleep(5.0)
        await operator.commit_drains(False)  # Changes no drain. drained_server stores this root.
        paused_server.loop.resume_process()
        await asyncio.sleep(15.0)
        assert await count_under_replicated_blobs() is None
        scan_resumed.set()
        await asyncio.sleep(10.0)
        assert await count_under_replicated_blobs() == 0

    operator.run_steps(remove_server_during_scan)
