"""Deleted models do not enlarge the root, and their version numbers still only increase."""

import asyncio

import pytest

from dualgap.errors import ConflictError
from dualgap.protocol import api, snapshots
from dualgap.protocol.records import JobOptions, ModelRecord, Root
from dualgap.storage.records import decode_record
from tests.coordinator.support import create_simulation, remove_blob, run_steps, train_model
from tests.simulation.runner import wait_until
from tests.simulation.support import restart_leader

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
MODEL_COUNT = 80


async def promote_model(client, name):
    return (await client.send_change(api.PromoteVersion(name, "model", "certified"))).version


async def delete_many_models(simulation):
    await train_model(simulation)
    for index in range(MODEL_COUNT):
        await promote_model(simulation.client, f"old-{index}")
        await simulation.client.send_change(api.DeleteModel(f"old-{index}"))
    await asyncio.sleep(3)
    assert len(simulation.history.states[-1].root.models) < MODEL_COUNT / 2


def test_numbers_continue_after_the_records_have_left_the_root():
    simulation, client, _ = create_simulation()
    states = simulation.history.states

    async def reuse_names():
        await delete_many_models(simulation)
        assert await promote_model(client, "old-0") == 2
        await client.send_change(api.SubmitJob(JobOptions("next", "old-1", ("window",), gap=0.1)))
        await wait_until(lambda: not states[-1].find_job("next").is_active)
        assert states[-1].list_versions("old-1")[0].version == 2
        assert await client.send_change(api.DeleteModel("old-2")) is None

    run_steps(simulation, reuse_names)


def test_backup_has_the_numbers_and_a_restore_does_not_lower_them():
    simulation, client, _ = create_simulation()

    async def use_backups():
        await delete_many_models(simulation)
        address = client.addresses[0]
        snapshot = await client.network.call(address, snapshots.TakeSnapshot("lease"), 5.0)
        assert decode_record(snapshot.root, Root).models["old-0"].next_version == 2
        await client.send_change(api.DeleteModel("model"))
        await client.send_change(api.DeleteDataset("window", None))
        source = snapshots.RestoreSource("backup", "cluster", Root(models={"old-0": ModelRecord()}))
        sequence = (await client.send_request(api.OpenImport("restore"))).write_sequence
        for request in snapshots.CheckRestore(source), snapshots.RestoreRoot(source, sequence):
            with pytest.raises(ConflictError, match="versions of the model 'old-0'"):
                await client.network.call(address, request, 5.0)

    run_steps(simulation, use_backups)


def test_lost_archive_blocks_no_new_model_and_leaves_with_a_deletion():
    simulation, client, servers = create_simulation()
    states = simulation.history.states

    async def lose_archive():
        await delete_many_models(simulation)
        remove_blob(servers, states[-1].root.model_archive)
        await restart_leader(simulation)  # Otherwise it writes the archive again from its cache.
        assert await promote_model(client, "new") == 1
        await client.send_change(api.DeleteModel("new"))
        await wait_until(lambda: not states[-1].root.model_archive)

    run_steps(simulation, lose_archive)
