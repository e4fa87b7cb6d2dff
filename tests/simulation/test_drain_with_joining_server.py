"""A commit writes to a draining server as long as the leader knows too few others."""

import asyncio

import pytest

from dualgap.protocol import api
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario


@pytest.mark.parametrize("seed", range(3))
def test_drain_waits_for_a_commit_that_began_before_the_other_server_joined(seed):
    """While a scan lists the references, a commit begins, and then server-1 joins."""
    simulation = Simulation(
        Scenario(seed, replica_count=1, coordinator_count=1, server_count=2, activities=())
    )
    cluster, client, history = simulation.cluster, simulation.client, simulation.history
    draining_server, joining_server = cluster.list_machines("server")
    joining_server._outage_count += 1

    async def inject_faults():
        await wait_until(lambda: history.states[-1].datasets)
        await client.send_change(api.DrainNode(draining_server.node_id))
        leader = cluster.list_leaders()[0].node._leader
        references, delays = leader._term.writer.references, {}
        scan_paused, server_joined = asyncio.Event(), asyncio.Event()

        async def pause_scan(root):
            del references.find_referenced_blobs
            scan_paused.set()
            await wait_until(server_joined.is_set)
            return await references.find_referenced_blobs(root)

        def is_drain_complete():
            report = leader._collector.report
            return report is not None and report.under_replicated_count == 0

        references.find_referenced_blobs = pause_scan
        await wait_until(scan_paused.is_set)
        delays["coordinator-0", "server-0", "PutBlob"] = 1.5
        cluster.bus.rules.append(lambda *message: delays.pop(message, 0.0))
        deletion = asyncio.create_task(client.send_change(api.DeleteDataset("window")))
        await wait_until(lambda: not delays)
        joining_server.end_outage()
        await wait_until(lambda: leader._term.blobs.server_set.list_removable_servers())
        assert not deletion.done()
        server_joined.set()
        await deletion
        await wait_until(is_drain_complete)
        counts = history.replicas.count_copies(history.states[-1].references, draining_server)
        assert min(counts.values()) == 1

    simulation.run_scenario(inject_faults)
