"""A job must not exhaust the nodes' memory, and deleted rows must not stay on workers."""

import asyncio
import weakref

import pytest
from msgspec.structs import replace

from dualgap.errors import InvalidInputError
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import IDLE_SECONDS
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.training.manifest import Plan
from dualgap.training.messages import CacheBlocks
from tests.coordinator.support import run_steps, wait_for_repair
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import EAGER_COLLECTION, Scenario
from tests.worker.support import list_blocks


def create_simulation():
    constants = EAGER_COLLECTION | {"storage.block_cache.EXPIRY_SECONDS": 1.0}
    return Simulation(Scenario(0, activities=(), read_seconds=50.0, constants=constants))


async def run_job(simulation, name):
    states = simulation.history.states
    await wait_until(lambda: states[-1].datasets)
    await simulation.client.send_change(
        api.SubmitJob(JobOptions(name, name, ("window",), gap=0.01))
    )
    await wait_until(lambda: states[-1].find_job(name).state == "certified")


@pytest.mark.parametrize(
    ("role", "subject"), [("server", "features"), ("worker", "rows with 8 distinct features")]
)
def test_job_is_refused_until_the_nodes_have_enough_memory(monkeypatch, role, subject):
    simulation, memory_sizes = create_simulation(), {role: 100}

    def create_context(node_id, **fields):
        byte_count = memory_sizes.get(node_id.partition("-")[0], 2**30)
        return NodeContext(node_id=node_id, memory_byte_count=byte_count, **fields)

    async def submit_jobs():
        await asyncio.sleep(2)
        request = api.SubmitJob(JobOptions("refused", "refused", ("window",)))
        with pytest.raises(InvalidInputError, match=f"{subject} need .* memory, but the {role}s"):
            await simulation.client.network.call("coordinator-0", request, 5.0)
        assert not simulation.history.states[-1].jobs
        memory_sizes.clear()
        for machine in simulation.cluster.list_machines(role):
            machine.restart_with_store(machine.metadata)
            await asyncio.sleep(2)
        await run_job(simulation, "admitted")

    monkeypatch.setattr("tests.simulation.cluster.NodeContext", create_context)
    simulation.run_scenario(submit_jobs)


def test_deleted_rows_leave_the_memory_and_disks_of_present_and_absent_workers():
    simulation = create_simulation()
    workers = simulation.cluster.list_machines("worker")

    def count_blocks(machine):
        return len(machine.node._rows.open_blocks.blocks), len(machine.disks[0].list_files())

    async def delete_rows():
        await run_job(simulation, "model")
        await simulation.client.send_change(api.DeleteDataset("window", None))
        await asyncio.sleep(10)
        assert all(min(count_blocks(machine)) for machine in workers), "a version needs its rows"
        workers[0].begin_outage(loses_power=False)
        await simulation.client.send_change(api.DeleteModel("model"))
        await wait_until(lambda: all(count_blocks(machine) == (0, 0) for machine in workers[1:]))
        assert workers[0].disks[0].list_files()
        workers[0].end_outage()
        await asyncio.sleep(1)
        await wait_until(lambda: count_blocks(workers[0]) == (0, 0))

    simulation.run_scenario(delete_rows)


def test_deleted_partition_is_unmapped_and_loses_its_spare_copies_while_others_stay():
    simulation = create_simulation()
    workers, deleted = simulation.cluster.list_machines("worker"), list_blocks("p0")
    segment, keys = deleted[0].reference.location.blob, {block.key for block in deleted}

    def count_files(machine):
        return sum(name.startswith(segment) for name in machine.disks[0].list_files())

    async def delete_partition():
        await run_job(simulation, "old")
        for machine in workers:
            await simulation.client.network.call(machine.address, CacheBlocks(deleted), 5.0)
        assert all(map(count_files, workers))
        stores = [machine.node._rows.open_blocks.packed_blocks for machine in workers]
        blocks = weakref.WeakSet(store[key] for store in stores for key in keys & store.keys())
        assert len(blocks) >= len(keys)
        await simulation.client.send_change(api.DeleteDataset("window", ("p0",)))
        await simulation.client.send_change(api.DeleteModel("old"))
        await wait_until(lambda: not (blocks or any(map(count_files, workers))))
        assert any(stores)
        await run_job(simulation, "new")

    simulation.run_scenario(delete_partition)


def test_spare_copy_of_a_selection_is_reported_as_the_stored_block():
    simulation = create_simulation()
    worker, stored = simulation.cluster.list_machines("worker")[0], list_blocks("p0")
    selected = tuple(
        replace(block, key=block.key ^ 1, reference=replace(block.reference, source_key=block.key))
        for block in stored
    )

    async def cache_blocks():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await simulation.client.network.call(worker.address, CacheBlocks(selected), 5.0)
        assert set(worker.node._block_cache.list_keys()) >= {block.key for block in stored}

    simulation.run_scenario(cache_blocks)


def test_workers_erase_deleted_rows_after_the_removal_of_a_drained_server():
    scenario = Scenario(0, replica_count=1, server_count=2, activities=(), read_seconds=50.0)
    simulation = Simulation(scenario)
    client, machines = simulation.client, simulation.cluster.machines
    workers = simulation.cluster.list_machines("worker")

    async def remove_server_and_rows():
        await run_job(simulation, "model")
        await client.send_change(api.DrainNode("server-1", True))
        await wait_for_repair(simulation)
        machines["server-1"].begin_outage(loses_power=False)
        assert any(machine.disks[0].list_files() for machine in workers)
        await client.send_change(api.DeleteModel("model"))
        await client.send_change(api.DeleteDataset("window"))
        await wait_until(lambda: not any(machine.disks[0].list_files() for machine in workers))

    simulation.run_scenario(remove_server_and_rows)


@pytest.mark.parametrize("are_rows_deleted", [True, False])
def test_workers_erase_only_deleted_rows_while_three_servers_are_absent(are_rows_deleted):
    """Either each server is repaired before the next one stops, or they take all replicas away."""
    scenario = Scenario(0, server_count=8, activities=(), read_seconds=50.0)
    simulation = Simulation(scenario)
    client, cluster = simulation.client, simulation.cluster
    segment = list_blocks("p0")[0].reference.location.blob

    def has_cached_rows():
        names = (name for item in cluster.list_machines("worker") for name in item.disks[0].files)
        return any(name.startswith(segment) for name in names)

    async def stop_servers():
        await run_job(simulation, "model")
        await wait_for_repair(simulation)
        servers = cluster.list_machines("server")
        for server in [item for item in servers if segment in get_index_entries(item)]:
            server.begin_outage(loses_power=False)
            if are_rows_deleted:
                await asyncio.sleep(10)
                await wait_for_repair(simulation)
        if are_rows_deleted:
            await client.send_change(api.DeleteDataset("window", None))
            await client.send_change(api.DeleteModel("model"))
        await asyncio.sleep(50)
        assert sum(server.node is None for server in servers) == 3
        assert has_cached_rows() != are_rows_deleted

    run_steps(simulation, stop_servers)


def test_workers_keep_only_the_last_state_of_each_model():
    """The jobs of "first" have no rows in common, so none takes over its predecessor's state."""
    simulation = Simulation(Scenario(0, worker_count=1, activities=(), read_seconds=50.0))
    (worker,), history = simulation.cluster.list_machines("worker"), simulation.history

    async def run_jobs():
        jobs = ("first", "window"), ("second", "p2"), ("first", "sparse"), ("first", "large")
        for index, (model, dataset) in enumerate(jobs):
            if dataset != "window":
                await simulation._workload._import_partitions(dataset, (dataset,))
            options = JobOptions(job_id := str(index), model, (dataset,), gap=0.1)
            await simulation.client.send_change(api.SubmitJob(options))
            await wait_until(lambda key=job_id: not history.states[-1].find_job(key).is_active)
        await asyncio.sleep(3 * IDLE_SECONDS)
        plans = (history.replicas.get_record(key, Plan) for key in worker.node._jobs.states)
        assert sorted(plan.job_id for plan in plans) == ["1", "3"]

    run_steps(simulation, run_jobs)


def test_next_job_releases_the_states_of_a_deleted_model():
    """That job has other rows, and so takes over no state."""
    simulation = Simulation(Scenario(0, worker_count=1, activities=(), read_seconds=50.0))
    cluster, history = simulation.cluster, simulation.history
    (worker,), servers = cluster.list_machines("worker"), cluster.list_machines("server")

    async def run_jobs():
        await run_job(simulation, "deleted")
        await simulation.client.send_change(api.DeleteModel("deleted"))
        await simulation._workload._import_partitions("other", ("large",))
        options = JobOptions("next", "next", ("other",), gap=0.1)
        await simulation.client.send_change(api.SubmitJob(options))
        await asyncio.sleep(3 * IDLE_SECONDS)
        tables = [server.node._shards._jobs for server in servers]
        for plans in worker.node._jobs.states, set().union(*tables):
            assert [history.replicas.get_record(key, Plan).job_id for key in plans] == ["next"]

    run_steps(simulation, run_jobs)
