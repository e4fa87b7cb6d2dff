"""The status of a cluster whose servers cannot write, in the simulator."""

import asyncio

from dualgap.coordinator.jobs import job_queue
from dualgap.coordinator.jobs.model_selection import validate_candidate
from dualgap.coordinator.maintenance.garbage_collector import GRACE_SECONDS
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from tests.coordinator.support import create_idle_simulation
from tests.simulation.runner import wait_until


def test_an_idle_server_reports_that_its_disk_refuses_writes():
    simulation, servers = create_idle_simulation()

    async def list_unwritable_servers():
        await asyncio.sleep(10)
        status = await simulation.client.send_request(api.GetStatus())
        return [server.node_id for server in status.server_set.servers if not server.is_writable]

    async def reject_writes():
        await asyncio.sleep(3 * GRACE_SECONDS)  # The last GC watermark is committed.
        servers[0].disks[0].rejects_writes = True
        assert await list_unwritable_servers() == [servers[0].node_id]
        servers[0].disks[0].rejects_writes = False
        assert await list_unwritable_servers() == []

    simulation.run_scenario(reject_writes)


def test_a_validation_that_cannot_commit_reports_its_error(monkeypatch):
    simulation, servers = create_idle_simulation()
    disks, validation_count = [server.disks[0] for server in servers], 0

    async def validate_with_failed_disks(term, job):
        nonlocal validation_count
        validation_count += 1
        for disk in disks if validation_count == 1 else ():
            disk.rejects_writes = True
        await validate_candidate(term, job)

    monkeypatch.setattr(job_queue, "validate_candidate", validate_with_failed_disks)

    async def run_job():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await simulation._workload._import_partitions("holdout", ["p2"])
        options = JobOptions("job", "model", ("window",), gap=0.1, validation_dataset="holdout")
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: validation_count > 1)
        status = await simulation.client.send_request(api.GetJob("job"))
        assert status.job.is_validating and "No space left" in str(status.last_error)
        for disk in disks:
            disk.rejects_writes = False
        await wait_until(lambda: simulation.history.states[-1].jobs[-1].state == "certified")
        assert (await simulation.client.send_request(api.GetJob("job"))).last_error is None

    simulation.run_scenario(run_job)
