"""The status of a cluster whose servers cannot write, in the simulator."""

import asyncio

from dualgap.coordinator.garbage_collector import GRACE_SECONDS
from dualgap.protocol import api
from tests.node.test_replication_status import create_idle_simulation


def test_an_idle_server_reports_that_its_disk_refuses_writes():
    simulation, servers = create_idle_simulation()

    async def list_unwritable_servers():
        await asyncio.sleep(10)
        status = await simulation.client.send_request(api.GetStatus())
        return [server.node_id for server in status.server_set.servers if not server.is_writable]

    async def reject_writes():
        await asyncio.sleep(3 * GRACE_SECONDS)  # The last horizon is committed.
        servers[0].disks[0].rejects_writes = True
        assert await list_unwritable_servers() == [servers[0].node_id]
        servers[0].disks[0].rejects_writes = False
        assert await list_unwritable_servers() == []

    simulation.run_scenario(reject_writes)
