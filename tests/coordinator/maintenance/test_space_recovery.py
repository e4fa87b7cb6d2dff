"""Disk space returns on full servers, and while other operations wait."""

import asyncio

import pytest

from dualgap.errors import DiskFullError, UnavailableError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.rows.row_filter import RowFilter
from dualgap.storage import blob_service
from dualgap.storage.blob_service import RECORD_RESERVE_SIZE
from dualgap.training.selection import DatasetSelection
from dualgap.worker.job import WorkerJob
from tests.coordinator.support import (
    SEGMENT,
    commit_partition,
    create_simulation,
    run_steps,
    stage_partition,
)
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until
from tests.storage.fakes import MemoryDisk

LAYOUTS = [{"replica_count": 1, "server_count": 1}, {"server_count": 3}, {"server_count": 6}]


def is_stored(servers, digest):
    return any(digest in get_index_entries(server) for server in servers)


def restart_machines(machines):
    for machine in machines:
        machine.begin_outage(loses_power=False)
        machine.end_outage()


@pytest.mark.parametrize("options", LAYOUTS, ids=str)
@pytest.mark.parametrize("restarts", [False, True])
def test_deletion_is_committed_after_roots_have_filled_the_servers(monkeypatch, options, restarts):
    """The servers first keep all roots, like those of release 0.4.0."""
    simulation, client, servers = create_simulation(**options)
    states, remove_roots = simulation.history.states, blob_service.remove_superseded_roots
    monkeypatch.setattr("dualgap.storage.pack_store.SHARED_PACK_SIZE", 4000)
    for server in servers:
        server.disks[0] = MemoryDisk()

    async def refuse_removal(*_):
        raise OSError("disabled")

    async def fill_with_roots():
        monkeypatch.setattr(blob_service, "remove_superseded_roots", refuse_removal)
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        await client.send_request(api.CloseImport("lease"))
        for server in servers:
            server.disks[0].capacity = server.disks[0].get_used_byte_count() + 30_000
        with pytest.raises(DiskFullError):
            for _ in range(1000):
                await client.send_change(api.DeleteDataset("absent"), is_repeated=False)
        for server in servers:  # The witness records have a fixed size.
            server.disks[0].capacity = server.disks[0].get_used_byte_count()
        if restarts:
            restart_machines(simulation.cluster.machines.values())
        await asyncio.sleep(20)
        with pytest.raises(UnavailableError):
            await client.send_change(api.DeleteDataset("absent"), is_repeated=False)
        monkeypatch.setattr(blob_service, "remove_superseded_roots", remove_roots)
        await client.send_change(api.DeleteDataset("new"))
        assert "new" not in states[-1].datasets
        await wait_until(lambda: not is_stored(servers, SEGMENT))

    run_steps(simulation, fill_with_roots)


def test_full_server_keeps_the_last_two_roots_and_all_staged_blobs():
    simulation, client, servers = create_simulation()
    states = simulation.history.states

    async def commit_roots():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        for _ in range(5):
            await client.send_change(api.DeleteDataset("absent"))
        roots, expected = (
            {state.digest for state in states[:-2]},
            set(get_index_entries(servers[0])),
        )
        servers[0].disks[0].free_byte_count = RECORD_RESERVE_SIZE // 2
        await asyncio.sleep(3)
        assert expected & roots and get_index_entries(servers[0]).keys() == expected - roots
        assert get_index_entries(servers[1]).keys() == expected

    run_steps(simulation, commit_roots)


def test_deleted_rows_are_collected_if_the_gc_watermark_does_not_fit(monkeypatch):
    simulation, client, servers = create_simulation()

    async def delete_and_fill():
        (partition, _) = simulation.history.states[-1].datasets["window"].partitions
        await asyncio.sleep(30)
        await client.send_change(api.DeleteDataset("absent"))
        await asyncio.sleep(14)
        simulation.cluster.bus.rules.append(lambda *message: 4.0 * (message[2] == "ListBlobs"))
        await client.send_change(api.DeleteDataset("window"))
        for server in servers:
            server.disks[0].free_byte_count = 0
        await asyncio.sleep(25)
        simulation.cluster.bus.rules.clear()
        assert is_stored(servers, partition.block_list)
        await wait_until(lambda: not is_stored(servers, partition.block_list))

    monkeypatch.setattr("tests.simulation.runner.RECOVERY_TIMEOUT", 200.0)
    run_steps(simulation, delete_and_fill)


@pytest.mark.parametrize("stopping_phase", [None, "pass", "evaluation"])
def test_job_that_waits_for_a_worker_retains_no_other_blobs(monkeypatch, stopping_phase):
    """The import begins before the next commit, so it gets the write sequence of the round."""
    simulation, client, servers = create_simulation(worker_count=1)
    states, (worker,) = simulation.history.states, simulation.cluster.list_machines("worker")
    monkeypatch.setattr("tests.simulation.runner.RECOVERY_TIMEOUT", 200.0)
    monkeypatch.setattr("dualgap.coordinator.jobs.job_runner.MAX_UNEVALUATED_MODEL_COUNT", 0)
    run_attempt, has_stopped = WorkerJob.run_attempt, asyncio.Event()

    async def stop_in_phase(job, control):
        if control.request.phase == stopping_phase and not has_stopped.is_set():
            has_stopped.set()
            await asyncio.sleep(1000)
        return await run_attempt(job, control)

    async def import_and_delete():
        if stopping_phase is None:
            worker.begin_outage(loses_power=False)
        await client.send_change(api.SubmitJob(JobOptions("job", "model", ("window",), gap=0.01)))
        if stopping_phase:
            await wait_until(has_stopped.is_set)
            worker.begin_outage(loses_power=False)
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        await client.send_request(api.CloseImport("lease"))
        await client.send_change(api.DeleteDataset("new"))
        await wait_until(lambda: not is_stored(servers, SEGMENT))
        assert states[-1].find_job("job").is_active
        worker.end_outage()
        await wait_until(lambda: states[-1].find_job("job").state == "certified")

    monkeypatch.setattr(WorkerJob, "run_attempt", stop_in_phase)
    run_steps(simulation, import_and_delete)


@pytest.mark.parametrize("stops_during_scan", [False, True])
def test_selection_that_waits_for_a_worker_retains_no_other_blobs(monkeypatch, stops_during_scan):
    simulation, client, servers = create_simulation(worker_count=1)
    (worker,), errors = simulation.cluster.list_machines("worker"), []
    monkeypatch.setattr("tests.simulation.runner.RECOVERY_TIMEOUT", 200.0)
    # The simulator's rows have no attributes, and no scan gets to read them.
    monkeypatch.setattr(JobOptions, "has_selection", True)
    monkeypatch.setattr(DatasetSelection, "has_all_rows", False)
    monkeypatch.setattr(DatasetSelection, "create_filter", lambda *_: RowFilter(1, ()))
    simulation.cluster.bus.rules.append(lambda *message: 50.0 * (message[2] == "SelectPartitions"))

    async def repeat_submission():
        request = api.SubmitJob(JobOptions("job", "model", ("window",)))
        while True:
            with pytest.raises(UnavailableError) as error:
                await client.send_change(request, is_repeated=False)
            errors.append(str(error.value))
            await asyncio.sleep(1)

    async def import_and_delete():
        if not stops_during_scan:
            worker.begin_outage(loses_power=False)
            await asyncio.sleep(30)
        submission = asyncio.create_task(repeat_submission())
        await asyncio.sleep(1)
        lease = await client.send_request(api.OpenImport("lease"))
        if stops_during_scan:
            worker.begin_outage(loses_power=False)
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        await client.send_request(api.CloseImport("lease"))
        await client.send_change(api.DeleteDataset("new"))
        await wait_until(lambda: not is_stored(servers, SEGMENT))
        await wait_until(lambda: errors and "no live worker" in errors[-1])
        assert submission.cancel()

    run_steps(simulation, import_and_delete)


def test_held_write_sequence_protects_only_its_own_blobs():
    simulation, client, servers = create_simulation()

    async def hold_and_delete():
        (leader,) = simulation.cluster.list_leaders()
        with leader.node._leader._term.writer.hold_write_sequence() as write_sequence:
            lease = await client.send_request(api.OpenImport("lease"))
            assert lease.write_sequence == write_sequence
            await stage_partition(client, lease, servers)
            await client.send_request(api.CloseImport("lease"))
            await client.send_change(api.DeleteDataset("absent"))
            superseded = simulation.history.states[-1].digest
            await client.send_change(api.DeleteDataset("absent"))
            later = simulation.history.states[-1].digest
            await client.send_change(api.DeleteDataset("absent"))
            await wait_until(lambda: not is_stored(servers, later))
            assert is_stored(servers, SEGMENT) and is_stored(servers, superseded)
        await wait_until(lambda: not is_stored(servers, SEGMENT))

    run_steps(simulation, hold_and_delete)
