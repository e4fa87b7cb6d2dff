"""One fault during the replacement of a witness does not stop commits."""

import asyncio
import contextlib

import pytest

from dualgap.consensus.stored_record import read_root_record
from dualgap.consensus.witness_selection import REPLACEMENT_DELAY
from dualgap.errors import UnavailableError
from tests.consensus.registers import advance_pointer, run_maintenance
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time


async def list_witness_ids(cluster):
    return sorted(item.node_id for item in (await read_root_record(cluster.metadata)).witnesses)


@pytest.mark.parametrize("is_leader_replaced", [False, True])
@pytest.mark.parametrize("fault_delay", [step / 100 for step in range(50)])
@use_virtual_time
async def test_commits_continue_if_the_pause_moves_to_a_peer_of_the_incoming_witness(
    fault_delay, is_leader_replaced
):
    """s3 replaces the paused s1. After fault_delay, s1 resumes and s2 pauses."""
    cluster = MemoryCluster(4)
    cluster.latency = 0.02
    register = cluster.create_register()
    await advance_pointer(register)
    assert await list_witness_ids(cluster) == ["s0", "s1", "s2"]
    cluster.paused.add("s1")
    cluster.update_server("s1", is_live=False)
    await register.maintain_witnesses()
    await asyncio.sleep(REPLACEMENT_DELAY + 1)

    maintenance = asyncio.create_task(register.maintain_witnesses())
    await asyncio.sleep(fault_delay)
    cluster.paused.remove("s1")
    cluster.update_server("s1", is_live=True)
    cluster.paused.add("s2")
    with contextlib.suppress(UnavailableError):
        await maintenance
    if is_leader_replaced:
        register = cluster.create_register()
    pointer = await advance_pointer(register, 2)
    assert pointer.sequence == 3

    cluster.update_server("s2", is_live=False)
    await run_maintenance(register, 12)
    assert await list_witness_ids(cluster) == ["s0", "s1", "s3"]
    cluster.metadata.values = {}
    assert await cluster.create_register().recover_pointer() == pointer


@use_virtual_time
async def test_one_maintenance_pass_stores_both_records_of_a_change():
    cluster = MemoryCluster(4)
    register = cluster.create_register()
    await advance_pointer(register, 3)
    cluster.update_server("s1", is_draining=True)
    await register.maintain_witnesses()
    assert await list_witness_ids(cluster) == ["s0", "s2", "s3"]
    assert not (await read_root_record(cluster.metadata)).outgoing_witnesses


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("kind", ["moved", "new_id"])
@use_virtual_time
async def test_reads_succeed_while_a_witness_changes_its_address_or_id(kind, seed):
    cluster = MemoryCluster(3, seed=seed)
    cluster.metadata.latency = 0.003
    register = cluster.create_register()
    pointer = await advance_pointer(register, 2)
    if kind == "moved":
        disk = cluster.disks["s1"].copy_durable_state()
        cluster.stop_server("s1")
        del cluster.servers["s1"]
        cluster.start_server("s9", disk, "s1")
    else:
        cluster.start_server("s1", MemoryDisk(), "s9")
    await register.maintain_witnesses()
    await asyncio.sleep(4)
    errors = []

    async def read_pointer(delay):
        await asyncio.sleep(delay)
        try:
            assert await cluster.create_register().read_pointer() == pointer
        except UnavailableError as error:
            errors.append((delay, str(error)))

    await asyncio.gather(
        register.maintain_witnesses(), *(read_pointer(step / 1000) for step in range(80))
    )
    assert (await read_root_record(cluster.metadata)).epochs
    assert not errors
