"""A late write can replace the leased write sequence of a committed blob by a higher, expired
one.
"""

import asyncio

import pytest

from dualgap.protocol import api
from dualgap.storage.blob_service import BlobService
from dualgap.storage.maintenance import _MaintenancePass
from tests.coordinator.support import (
    SEGMENT,
    commit_partition,
    create_simulation,
    run_steps,
    stage_partition,
)
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until


@pytest.mark.parametrize("delayed_step", ["listing", "deletion"])
def test_scan_keeps_a_blob_that_was_committed_after_its_start(monkeypatch, delayed_step):
    simulation, client, servers = create_simulation(replica_count=1, server_count=1)
    run_pass, delete_blobs = _MaintenancePass.run_pass, BlobService._delete_blobs
    leases, events = {}, []

    async def delay_step(step, protected_write_sequences):
        is_expired = (
            "late" in leases and leases["late"].write_sequence not in protected_write_sequences
        )
        if step == delayed_step and is_expired and not events:
            events.append("delayed")
            await wait_until(lambda: "written" in events)

    async def run_late_pass(scan, *arguments):
        await delay_step("listing", scan._protected_write_sequences)
        return await run_pass(scan, *arguments)

    async def delete_late(service, request):
        await delay_step("deletion", request.protected_write_sequences)
        return await delete_blobs(service, request) if events else 0

    async def write_after_commit():
        for name in ("early", "open", "late"):
            leases[name] = await client.send_request(api.OpenImport(name))
            await client.send_change(api.DeleteDataset("absent"))
        await stage_partition(client, leases["early"], servers)
        for name in ("early", "late"):
            await client.send_request(api.CloseImport(name))
        await wait_until(lambda: events)
        await stage_partition(client, leases["open"], servers)
        await commit_partition(client, leases["open"])
        await stage_partition(client, leases["late"], servers)
        events.append("written")
        await asyncio.sleep(1.0)
        assert SEGMENT in get_index_entries(servers[0])

    monkeypatch.setattr(_MaintenancePass, "run_pass", run_late_pass)
    monkeypatch.setattr(BlobService, "_delete_blobs", delete_late)
    run_steps(simulation, write_after_commit)
