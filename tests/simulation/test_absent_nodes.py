"""The status lists absent nodes although the metadata store has lost their registrations."""

import asyncio

from dualgap.node.leader_link import get_registration_key
from dualgap.protocol import api
from tests.simulation.support import run_with_leader


def test_absent_nodes_are_listed_after_their_registrations_are_lost():
    async def run_test(simulation, leader, follower):
        stopped = [follower, simulation.cluster.list_machines("worker")[0]]
        for machine in [leader, *stopped]:
            machine.begin_outage(loses_power=False)
        await asyncio.sleep(1)
        for machine in stopped:
            key = get_registration_key(machine.role, machine.node_id)
            simulation.cluster.metadata.put_value(key, None)
        leader.end_outage()
        await asyncio.sleep(10)
        status = await simulation.client.call_coordinator(api.GetStatus(), leader.address)
        absent = [(node.node_id, node.role) for node in status.nodes if not node.is_live]
        assert absent == [(machine.node_id, machine.role) for machine in stopped]
        for machine in stopped:
            machine.end_outage()

    run_with_leader(run_test)
