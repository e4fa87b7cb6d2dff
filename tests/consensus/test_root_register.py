import asyncio
import contextlib
import random
from unittest.mock import AsyncMock

import pytest

from dualgap.consensus.root_record import (
    INITIAL_POINTER,
    INITIAL_RECORD,
    RootPointer,
    StoreWitnessRecord,
    Witness,
)
from dualgap.consensus.root_register import MAX_REUSED_RECORD_SECONDS
from dualgap.consensus.stored_record import ROOT_KEY, read_root_record
from dualgap.consensus.witness_record_file import WitnessRecordFile, WitnessState
from dualgap.errors import ConflictError, NotFoundError, UnavailableError
from dualgap.storage.records import encode_record
from tests.consensus.registers import advance_pointer, run_maintenance
from tests.storage.fakes import MemoryCluster, MemoryDisk, measure_duration, use_virtual_time


@pytest.mark.parametrize("replica_count", [1, 3])
@use_virtual_time
async def test_swap_fences_a_deposed_leader(replica_count):
    cluster = MemoryCluster(3, replica_count)
    deposed, leader = cluster.create_register(), cluster.create_register()
    assert await deposed.recover_pointer() == INITIAL_POINTER
    pointer = await advance_pointer(leader)
    with pytest.raises(ConflictError):
        await deposed.swap_pointer(INITIAL_POINTER, RootPointer(1, "other"))
    assert await deposed.read_pointer() == pointer


@use_virtual_time
async def test_new_cluster_requires_three_servers():
    register = MemoryCluster(2).create_register()
    with pytest.raises(UnavailableError, match="requires 3 servers"):
        await register.recover_pointer()


@use_virtual_time
async def test_concurrent_reads_share_one_quorum_read():
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    pointer = await advance_pointer(register)
    cluster.metadata.read_count = 0
    assert await asyncio.gather(*(register.read_pointer() for _ in range(100))) == [pointer] * 100
    assert cluster.metadata.read_count == 1


@use_virtual_time
async def test_repeated_read_queries_the_store_and_the_witnesses_concurrently():
    cluster = MemoryCluster(3)
    await advance_pointer(cluster.create_register())
    reader = cluster.create_register()
    await reader.read_pointer()
    cluster.metadata.latency = 0.1
    store_seconds = await measure_duration(read_root_record(cluster.metadata))
    assert await measure_duration(reader.read_pointer()) == pytest.approx(store_seconds)
    await asyncio.sleep(MAX_REUSED_RECORD_SECONDS)
    assert await measure_duration(reader.read_pointer()) > store_seconds + 1e-6


@pytest.mark.parametrize("is_stale", [False, True])
@use_virtual_time
async def test_repeated_read_returns_an_intervening_commit(is_stale):
    """A member that was paused can still return the record of the reader's last read."""
    cluster = MemoryCluster(3)
    leader, reader = cluster.create_register(), cluster.create_register()
    assert await advance_pointer(leader) == await reader.read_pointer()
    if is_stale:
        cluster.metadata.read_recent_value = AsyncMock(
            return_value=cluster.metadata.values[ROOT_KEY]
        )
    for _ in range(2):
        assert await advance_pointer(leader) == await reader.read_pointer()


@use_virtual_time
async def test_repeated_read_needs_the_store_and_a_majority_of_witnesses():
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    pointer = await advance_pointer(register)
    assert await register.read_pointer() == pointer
    cluster.metadata.is_available = False
    with pytest.raises(UnavailableError, match="no quorum"):
        await register.read_pointer()
    cluster.metadata.is_available = True
    assert await register.read_pointer() == pointer
    cluster.paused.update(["s0", "s1"])
    with pytest.raises(UnavailableError, match="no majority of witnesses"):
        await register.read_pointer()


@use_virtual_time
async def test_two_witnesses_are_necessary_and_sufficient():
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    await advance_pointer(register)
    cluster.paused.add("s0")
    assert await measure_duration(advance_pointer(register)) < 0.05
    pointer = await register.read_pointer()
    cluster.paused.add("s1")
    with pytest.raises(UnavailableError):
        await register.read_pointer()
    with pytest.raises(UnavailableError):
        await register.swap_pointer(pointer, RootPointer(3, "d3"))


@use_virtual_time
async def test_witnesses_with_full_disks_still_store_witness_records():
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    await advance_pointer(register, 4)
    for disk in cluster.disks.values():
        disk.capacity = 0
    assert (await advance_pointer(register, 4)).sequence == 8


@pytest.mark.parametrize("is_applied", [False, True])
@use_virtual_time
async def test_timed_out_swap_is_resolved_by_a_retry(is_applied):
    cluster = MemoryCluster(3)
    store, register = cluster.metadata, cluster.create_register()
    pointer = await advance_pointer(register)
    store.holds_swaps = True
    swap = asyncio.create_task(register.swap_pointer(pointer, RootPointer(2, "d2")))
    await asyncio.sleep(1)
    if is_applied:
        store.apply_swap(*store.held_swaps[0])
    store.holds_swaps = False
    await swap
    assert await register.read_pointer() == RootPointer(2, "d2")


@pytest.mark.parametrize("commit_count", [1, 3])
@pytest.mark.parametrize("is_rolled_back", [False, True])
@use_virtual_time
async def test_late_swap_has_no_effect_after_a_new_leader_committed(is_rolled_back, commit_count):
    cluster = MemoryCluster(3)
    store, register = cluster.metadata, cluster.create_register()
    pointer = await advance_pointer(register)
    old_values = dict(store.values)
    store.holds_swaps = True
    with pytest.raises(UnavailableError):
        await register.swap_pointer(pointer, RootPointer(2, "aborted"))
    store.holds_swaps = False
    pointer = await advance_pointer(cluster.create_register(), commit_count)
    if is_rolled_back:
        store.values = old_values
    store.apply_swap(*store.held_swaps[0])
    with pytest.raises(UnavailableError) if is_rolled_back else contextlib.nullcontext():
        assert await register.read_pointer() == pointer
    assert await register.recover_pointer() == pointer


@pytest.mark.parametrize("is_erased", [False, True])
@pytest.mark.parametrize("recovery", ["new_leader", "maintenance", "swap"])
@use_virtual_time
async def test_rolled_back_store_refuses_reads_until_it_is_restored(recovery, is_erased):
    cluster = MemoryCluster(5)
    leader, reader = cluster.create_register(), cluster.create_register()
    await advance_pointer(leader)
    old_values = {} if is_erased else dict(cluster.metadata.values)
    pointer = await advance_pointer(leader, 3)
    cluster.metadata.values = old_values
    with pytest.raises(UnavailableError):
        await reader.read_pointer()
    if recovery == "new_leader":
        assert await cluster.create_register().recover_pointer() == pointer
    elif recovery == "maintenance":
        await leader.maintain_witnesses()
    else:
        await leader.swap_pointer(pointer, pointer := RootPointer(5, "d5"))
    assert await reader.read_pointer() == pointer


@pytest.mark.parametrize("is_store_erased", [False, True])
@pytest.mark.parametrize("is_disk_empty", [False, True])
@pytest.mark.parametrize("server_count", [4, 5])
@use_virtual_time
async def test_witness_with_a_stale_disk_reads_its_peers_first(
    server_count, is_disk_empty, is_store_erased
):
    """s0 and the paused witnesses are the bare majority that has the last commit."""
    cluster = MemoryCluster(server_count)
    paused, lagging = (["s1", "s3"], ["s2", "s4"]) if server_count == 5 else (["s1"], ["s2"])
    register = cluster.create_register()
    await advance_pointer(register)
    old_values = {} if is_store_erased else dict(cluster.metadata.values)
    old_disk = MemoryDisk() if is_disk_empty else cluster.disks["s0"].copy_durable_state()
    for address in lagging:
        cluster.stop_server(address)
    pointer = await advance_pointer(register)
    for address in lagging:
        cluster.start_server(address)
    cluster.paused.update(paused)
    cluster.start_server("s0", old_disk)
    cluster.metadata.values = old_values
    for operation in register.read_pointer, register.recover_pointer:
        with pytest.raises(UnavailableError):
            await operation()
        await asyncio.sleep(300)
    cluster.paused.clear()
    assert await register.recover_pointer() == pointer


@use_virtual_time
async def test_cluster_recovers_from_a_power_loss_that_destroys_one_witness():
    cluster = MemoryCluster(3)
    pointer = await advance_pointer(cluster.create_register(), 3)
    for address in cluster.servers:
        cluster.start_server(address)
    cluster.stop_server("s0")
    register = cluster.create_register()
    for _ in range(2):
        with pytest.raises(UnavailableError, match="dualgap node declare-lost s0"):
            await register.recover_pointer()
        await asyncio.sleep(300)
    for node_id, error_type in ("s1", ConflictError), ("s7", NotFoundError):
        with pytest.raises(error_type):
            await register.declare_server_lost(node_id)
    await register.declare_server_lost("s0")
    assert await register.recover_pointer() == pointer


@use_virtual_time
async def test_five_witnesses_recover_from_that_power_loss_without_an_operator():
    cluster = MemoryCluster(5)
    pointer = await advance_pointer(cluster.create_register(), 3)
    for address in cluster.servers:
        cluster.start_server(address, MemoryDisk() if address == "s1" else None)
    cluster.stop_server("s0")
    cluster.metadata.values = {}
    assert await cluster.create_register().recover_pointer() == pointer


@use_virtual_time
async def test_witnesses_follow_the_number_of_servers_and_their_zones():
    async def list_witnesses(duration):
        await run_maintenance(register, duration)
        assert await advance_pointer(register) == await cluster.create_register().read_pointer()
        return sorted(item.node_id for item in (await read_root_record(cluster.metadata)).witnesses)

    cluster = MemoryCluster(3)
    register = cluster.create_register()
    await advance_pointer(register)
    cluster.start_server("s3", MemoryDisk())
    assert await list_witnesses(1) == ["s0", "s1", "s2"]
    cluster.start_server("s4", MemoryDisk())
    assert await list_witnesses(1) == ["s0", "s1", "s2", "s3", "s4"]
    cluster.stop_server("s0")
    cluster.update_server("s0", is_live=False)
    assert len(await list_witnesses(50)) == 5
    assert await list_witnesses(15) == ["s1", "s2", "s3"]
    for address in "b0", "b1", "b2", "c0":
        cluster.start_server(address, MemoryDisk())
        cluster.update_server(address, zone=address[0])
    assert await list_witnesses(1) == ["b0", "b1", "c0", "s1", "s2"]
    for address in "b0", "b1", "b2", "s1":
        cluster.update_server(address, is_draining=True)
    assert await list_witnesses(1) == ["c0", "s2", "s3"]


def move_witness(cluster):
    """Start s2 at another address, and an empty server with a new id at its recorded one."""
    cluster.start_server("moved", cluster.disks["s2"].copy_durable_state(), node_id="s2")
    cluster.start_server("s2", MemoryDisk(), node_id="new")


@use_virtual_time
async def test_server_at_the_old_address_does_not_substitute_for_a_moved_witness():
    """The silent witness has the only record of the last commit, and only one disk is old."""
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    await advance_pointer(register)
    move_witness(cluster)
    await register.require_all_witnesses()
    old_values, old_disk = dict(cluster.metadata.values), cluster.disks["s0"].copy_durable_state()
    router = cluster.routers.pop("s1")
    pointer = await advance_pointer(register)
    cluster.routers["s1"] = router
    cluster.stop_server("moved")
    cluster.start_server("s0", old_disk)
    cluster.metadata.values = old_values
    for _ in range(2):
        with pytest.raises(UnavailableError, match="witness s2 at moved does not answer"):
            await register.recover_pointer()
        await asyncio.sleep(300)
    cluster.start_server("moved")
    assert await register.recover_pointer() == pointer


@pytest.mark.parametrize("replacement", ["same_address", "new_address", "drain"])
@use_virtual_time
async def test_witness_record_survives_the_replacement_of_every_witness(replacement):
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    await advance_pointer(register)
    old_values = dict(cluster.metadata.values)
    for address in "s0", "s1", "s2":
        new_address = address if replacement == "same_address" else f"new-{address}"
        cluster.start_server(new_address, MemoryDisk(), node_id=f"new-{address}")
        if replacement == "drain":
            cluster.update_server(address, is_draining=True)
        elif replacement == "new_address":
            cluster.stop_server(address)
            cluster.update_server(address, is_live=False)
        await run_maintenance(register)
        pointer = await advance_pointer(register)
    witnesses = (await read_root_record(cluster.metadata)).witnesses
    assert sorted(witness.node_id for witness in witnesses) == ["new-s0", "new-s1", "new-s2"]
    cluster.metadata.values = old_values
    with pytest.raises(UnavailableError):
        await register.read_pointer()
    if replacement == "new_address":  # A restored backup whose servers are down looks the same.
        with pytest.raises(UnavailableError, match="metadata nodes with empty directories"):
            await cluster.create_register().recover_pointer()
        with pytest.raises(UnavailableError, match="have commits that the metadata store"):
            await register.declare_server_lost("s0")
        cluster.metadata.values = {}
    assert await cluster.create_register().recover_pointer() == pointer


@use_virtual_time
async def test_erased_store_with_unknown_witnesses_is_not_a_new_cluster():
    cluster = MemoryCluster(8)
    await advance_pointer(cluster.create_register())
    for address in "s0", "s1", "s2", "s3", "s4":
        del cluster.servers[address]
    await cluster.create_client().put_blob(b"content", 1, 5.0)
    cluster.metadata.values = {}
    with pytest.raises(UnavailableError, match="store blobs"):
        await cluster.create_register().recover_pointer()


@pytest.mark.parametrize("forked_address", ["s1", "s2"])
@use_virtual_time
async def test_empty_witness_does_not_adopt_an_unacknowledged_fork(forked_address):
    for seed in range(5):
        cluster = MemoryCluster(3, seed=seed)
        register = cluster.create_register()
        await advance_pointer(register)
        base = await read_root_record(cluster.metadata)
        fork = base.derive_record(RootPointer(2, "rolled back"), base.witnesses)
        await cluster.call(forked_address, StoreWitnessRecord(fork), 5.0)
        pointer = await advance_pointer(register)
        cluster.start_server("s0", MemoryDisk())
        assert await register.recover_pointer() == pointer


async def create_forks(cluster, addresses_by_record):
    """Store each record as after a rollback, and deliver it only to the witnesses at addresses."""
    for record, addresses in addresses_by_record.items():
        cluster.metadata.values[ROOT_KEY] = encode_record(record)
        for address in addresses:
            await cluster.call(address, StoreWitnessRecord(record), 5.0)


@pytest.mark.parametrize("is_store_behind", [False, True])
@pytest.mark.parametrize("is_witness_lost", [False, True])
@use_virtual_time
async def test_recovery_continues_after_each_witness_stored_another_fork(
    is_witness_lost, is_store_behind
):
    cluster = MemoryCluster(3)
    register = cluster.create_register()
    await advance_pointer(register)
    base = await read_root_record(cluster.metadata)
    forks = {
        base.derive_record(RootPointer(2, key), base.witnesses): [key] for key in cluster.servers
    }
    await create_forks(cluster, forks | ({base: []} if is_store_behind else {}))
    if is_witness_lost:
        cluster.stop_server("s0")
        with pytest.raises(UnavailableError):  # s0 may have completed the majority of either fork.
            await register.recover_pointer()
        await register.declare_server_lost("s0")
    assert await register.recover_pointer() in [fork.pointer for fork in forks]
    assert await advance_pointer(register) == await cluster.create_register().read_pointer()


@use_virtual_time
async def test_recovery_adopts_a_rolled_back_change_of_witnesses_that_has_a_majority():
    cluster = MemoryCluster(4)
    register = cluster.create_register()
    pointer = await advance_pointer(register)
    base = await read_root_record(cluster.metadata)
    change = base.derive_record(pointer, (*base.witnesses[1:], Witness("s3", "s3")))
    fork = base.derive_record(RootPointer(2, "fork"), base.witnesses)
    await create_forks(cluster, {change: ["s0", "s1"], fork: ["s2"]})
    assert await register.recover_pointer() == pointer


def test_torn_witness_record_write_keeps_the_previous_witness_record():
    disk = MemoryDisk()
    first = INITIAL_RECORD.derive_record(RootPointer(1, "first"), ())
    WitnessRecordFile(disk).save_state(WitnessState(first))
    for _ in range(2):
        file = WitnessRecordFile(disk)
        assert file.load_state().witness_record == first
        file.save_state(WitnessState(first.derive_record(RootPointer(2, "second"), ())))
        disk.corrupt_bytes(b"second")
    assert WitnessRecordFile(disk).load_state().witness_record == first


class RegisterHistory:
    """Checks that all observed pointers lie on one chain, in real-time order.

    A pointer's digest is its parent's digest plus one unique component.
    """

    def __init__(self):
        self.newest_digest = ""
        self.swap_count = 0

    def record_pointer(self, digest_at_start, pointer):
        digest = pointer.digest or ""
        assert digest.startswith(digest_at_start), "the pointer went backward"
        if not self.newest_digest.startswith(digest):
            assert digest.startswith(self.newest_digest), "the history forked"
            self.newest_digest = digest

    async def run_reader(self, register):
        while True:
            with contextlib.suppress(UnavailableError):
                self.record_pointer(self.newest_digest, await register.read_pointer())
            await asyncio.sleep(0.1)

    async def run_leader(self, register):
        while True:
            with contextlib.suppress(UnavailableError, ConflictError):
                self.record_pointer(self.newest_digest, pointer := await register.recover_pointer())
                for _ in range(3):
                    self.swap_count += 1
                    digest = f"{pointer.digest or ''}{self.swap_count},"
                    previous, pointer = pointer, RootPointer(pointer.sequence + 1, digest)
                    digest_at_start = self.newest_digest
                    await register.swap_pointer(previous, pointer)
                    self.record_pointer(digest_at_start, pointer)
                await register.maintain_witnesses()
            await asyncio.sleep(0.5)


@pytest.mark.parametrize("seed", range(14))
@use_virtual_time
async def test_register_is_linearizable_under_random_faults(seed):
    generator = random.Random(seed)
    cluster = MemoryCluster(generator.choice([3, 4, 5, 6]), seed=seed)
    cluster.latency = 0.02
    store, history = cluster.metadata, RegisterHistory()
    clients = [history.run_leader, history.run_reader] * 2
    tasks = [asyncio.create_task(run(cluster.create_register())) for run in clients]
    old_values = [{}]
    old_disks = {address: [MemoryDisk()] for address in cluster.servers}
    for _ in range(10):
        await asyncio.sleep(generator.uniform(0, 2))
        old_values.append(dict(store.values))
        for address, disk in cluster.disks.items():
            old_disks[address].append(disk.copy_durable_state())
        paused, restarted, drained = generator.choices(list(cluster.servers), k=3)
        cluster.paused.add(paused)
        cluster.update_server(paused, is_live=False)
        cluster.update_server(drained, is_draining=True)
        store.holds_swaps = generator.random() < 0.3
        await asyncio.sleep(generator.uniform(0, 4))
        store.holds_swaps = False
        cluster.start_server(restarted, generator.choice(old_disks[restarted]).copy_durable_state())
        store.values = dict(generator.choice([store.values, old_values[-1], *old_values]))
        for swap in store.held_swaps:
            store.apply_swap(*swap)
        await asyncio.sleep(generator.uniform(0, 4))
        cluster.paused.clear()
        cluster.update_server(paused, is_live=True)
        cluster.update_server(drained, is_draining=False)
        digest_after_faults = history.newest_digest
        async with asyncio.timeout(10):
            while history.newest_digest.count(",") < digest_after_faults.count(",") + 3:
                for task in (await asyncio.wait(tasks, timeout=0.1))[0]:
                    task.result()


@use_virtual_time
async def test_read_omits_the_error_of_a_recovery_that_another_leader_has_completed():
    cluster = MemoryCluster(3)
    follower = cluster.create_register()
    cluster.paused.update(["s0", "s1"])
    with pytest.raises(UnavailableError, match="start the servers"):
        await follower.recover_pointer()
    cluster.paused.clear()
    assert await advance_pointer(cluster.create_register()) == await follower.read_pointer()
    cluster.metadata.values = {}
    with pytest.raises(UnavailableError, match="no leader has initialized or restored"):
        await follower.read_pointer()
