"""Rollbacks of the store that coincide with a competing record or with a duplicate witness."""

import asyncio
import contextlib

import pytest

from dualgap.consensus.root_record import INITIAL_RECORD, RootPointer, StoreWitnessRecord
from dualgap.consensus.stored_record import read_root_record
from dualgap.consensus.witness_record_file import WitnessRecordFile, WitnessState
from dualgap.errors import UnavailableError
from dualgap.storage.record_files import write_record_file
from tests.consensus.registers import advance_pointer, run_maintenance
from tests.storage.fakes import MemoryCluster, MemoryDisk, use_virtual_time


@contextlib.asynccontextmanager
async def disconnect_servers(cluster, addresses):
    await asyncio.sleep(0.1)
    routers = {address: cluster.routers.pop(address) for address in addresses}
    yield
    await asyncio.sleep(0.1)
    cluster.routers.update(routers)


@pytest.mark.parametrize("competitor", ["earlier_leader", "later_leader", "same_leader"])
@pytest.mark.parametrize("server_count", [3, 5])
@use_virtual_time
async def test_commit_survives_a_rollback_a_competing_record_and_a_lost_disk(
    server_count, competitor
):
    cluster = MemoryCluster(server_count)
    addresses, majority_count = list(cluster.servers), server_count // 2 + 1
    store, register = cluster.metadata, cluster.create_register()
    base = await advance_pointer(register)
    other = cluster.create_register()
    await other.recover_pointer()
    old_values = dict(store.values)
    if competitor != "later_leader":
        store.holds_swaps = True
        with pytest.raises(UnavailableError):
            await register.swap_pointer(base, RootPointer(2, "competing"))
        store.holds_swaps = False
    async with disconnect_servers(cluster, addresses[majority_count:]):
        acknowledged = await advance_pointer(other if competitor == "earlier_leader" else register)
    store.values = old_values
    async with disconnect_servers(cluster, addresses[:majority_count]):
        for swap in store.held_swaps:
            store.apply_swap(*swap)
        with pytest.raises(UnavailableError):
            if competitor == "later_leader":
                await other.swap_pointer(base, RootPointer(2, "competing"))
            await register.read_pointer()
    cluster.start_server("s0", MemoryDisk())
    assert await cluster.create_register().recover_pointer() == acknowledged


@pytest.mark.parametrize("is_disk_lost", [False, True])
@use_virtual_time
async def test_restarted_witness_keeps_its_promise(is_disk_lost):
    """s0 copies a record from s2 that it has promised not to vote for."""
    cluster = MemoryCluster(3)
    await advance_pointer(cluster.create_register())
    base = await read_root_record(cluster.metadata)
    late = base.derive_record(RootPointer(2, "late"), base.witnesses)
    for address in "s0", "s1":
        await cluster.call(address, StoreWitnessRecord(base, (9, "candidate")), 5.0)
    await cluster.call("s2", StoreWitnessRecord(late), 5.0)
    cluster.start_server("s0", MemoryDisk() if is_disk_lost else None)
    cluster.start_server("s1")
    for address in "s0", "s1":
        reply = await cluster.call(address, StoreWitnessRecord(late), 5.0)
        assert reply.promised_ballot == (9, "candidate") and not reply.is_vote


@use_virtual_time
async def test_idle_leader_supersedes_the_ballot_of_a_failed_candidate():
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    pointer = await advance_pointer(register)
    request = StoreWitnessRecord(await read_root_record(cluster.metadata), (9, "candidate"))
    for address in cluster.servers:
        await cluster.call(address, request, 5.0)
        cluster.start_server(address)
    await run_maintenance(register, 2)
    assert await cluster.create_register().read_pointer() == pointer


@pytest.mark.parametrize("server_count", [3, 5])
@use_virtual_time
async def test_witness_catches_up_after_a_duplicate_has_voted(server_count):
    cluster = MemoryCluster(server_count)
    addresses, majority_count = list(cluster.servers), server_count // 2 + 1
    register = cluster.create_register()
    await advance_pointer(register)
    old_values, original = dict(cluster.metadata.values), cluster.servers.pop("s0")
    cluster.start_server("duplicate", MemoryDisk(), node_id="s0")
    await register.require_all_witnesses()
    async with disconnect_servers(cluster, addresses[majority_count:]):
        acknowledged = await advance_pointer(register)
    cluster.stop_server("duplicate")
    del cluster.servers["duplicate"]
    cluster.servers["s0"] = original
    cluster.update_server("s0")
    cluster.metadata.values = old_values
    register = cluster.create_register()
    async with disconnect_servers(cluster, addresses[1:majority_count]):
        for operation in register.read_pointer, register.recover_pointer:
            with pytest.raises(UnavailableError):
                await operation()
    assert await register.recover_pointer() == acknowledged
    await register.require_all_witnesses()
    async with disconnect_servers(cluster, addresses[1:majority_count]):
        assert await register.read_pointer() == acknowledged


def test_witness_record_files_without_ballots_load_and_are_superseded():
    disk = MemoryDisk()
    first = INITIAL_RECORD.derive_record(RootPointer(1, "first"), ())
    second = first.derive_record(RootPointer(2, "second"), ())
    for name, record in ("mark-0", second), ("mark-1", first):
        write_record_file(disk, name, record)
    file = WitnessRecordFile(disk)
    assert file.load_state() == WitnessState(second)
    file.save_state(state := WitnessState(second, (1, "leader"), {"s0": (1, "process")}))
    assert WitnessRecordFile(disk).load_state() == state


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no remaining node knows the commit")
@use_virtual_time
async def test_commit_survives_a_rollback_an_old_disk_and_a_witness_that_is_declared_lost():
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    await advance_pointer(register)
    async with disconnect_servers(cluster, ["s2"]):
        old_values, old_disk = (
            dict(cluster.metadata.values),
            cluster.disks["s0"].copy_durable_state(),
        )
        acknowledged = await advance_pointer(register)
    cluster.stop_server("s1")
    cluster.start_server("s0", old_disk)
    cluster.metadata.values = old_values
    register = cluster.create_register()
    await register.declare_server_lost("s1")
    assert await register.recover_pointer() == acknowledged


def test_witness_record_with_a_corrupt_header_and_corrupt_content_is_ignored():
    disk = MemoryDisk()
    WitnessRecordFile(disk).save_state(
        WitnessState(INITIAL_RECORD.derive_record(RootPointer(1, "first"), ()))
    )
    disk.corrupt_byte("mark-0", 1)
    disk.corrupt_bytes(b"first")
    assert WitnessRecordFile(disk).load_state() == WitnessState()
