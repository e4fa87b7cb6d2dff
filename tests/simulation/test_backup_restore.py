"""The production backup and restore, under the faults and the workload of a seed."""

import asyncio
import contextlib
import itertools
import secrets
from dataclasses import replace
from functools import partial

import pytest

from dualgap.client.backups.store import BackupStore
from dualgap.client.backups.transfers import create_backup, restore_backup
from dualgap.client.session.connection import Connection
from dualgap.coordinator.maintenance.snapshot_leases import SnapshotLeases
from dualgap.errors import ConflictError, StaleRequestError, UnavailableError
from dualgap.protocol import api
from dualgap.protocol.records import Root
from dualgap.protocol.snapshots import remove_cluster_state
from dualgap.runtime.concurrency import gather_results
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.records import decode_record
from tests.simulation import runner
from tests.simulation.client import CALL_TIMEOUT, RETRY_SECONDS
from tests.simulation.history import History
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import EAGER_COLLECTION, Scenario, generate_scenario
from tests.simulation.violations import require_property
from tests.simulation.workload import Workload

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
RESTORE_TRIGGERS = ("RestoreRoot", "FindBlobs", "PutBlob", "RelayPutBlob", "SwapRoot", "PutBlob")


class SimulatedBlobClient(BlobClient):
    """The timeouts replace the probes of RetryingBlobClient, which need TCP."""

    async def await_with_servers(self, coroutine):
        return await coroutine

    async def get_blob(self, digest, timeout):
        return await super().get_blob(digest, CALL_TIMEOUT)

    async def send_put(self, request, timeout):
        return await super().send_put(request, CALL_TIMEOUT)


def create_connection(simulation):
    connection = Connection([f"{item}:1" for item in simulation.client.addresses], None, 2.0)
    connection._addresses = simulation.client.addresses
    connection.address, connection.network = connection._addresses[0], simulation.client.network
    connection.blobs = SimulatedBlobClient(connection.network)
    return connection


@pytest.fixture
def store(tmp_path, monkeypatch):
    """With one transfer at a time, a backup outlasts several scans. Tokens are reproducible."""
    counter = itertools.count()
    monkeypatch.setattr(secrets, "token_hex", lambda size: f"{next(counter):0{2 * size}x}")
    monkeypatch.setattr("dualgap.client.backups.transfers.CONCURRENT_TRANSFER_COUNT", 1)
    # Some seeds shorten the lease to 0.5 s.
    monkeypatch.setattr("dualgap.client.datasets.import_lease.RENEWAL_SECONDS", 0.1)
    monkeypatch.setattr("dualgap.client.backups.store.os.fsync", lambda _: None)
    return BackupStore(tmp_path)


async def repeat_until_available(run_command):
    while True:
        with contextlib.suppress(UnavailableError):
            return await run_command()
        await asyncio.sleep(RETRY_SECONDS)


def find_backup_state(store, backup, states):
    """Require one of states, and every blob of its independent traversal."""
    manifest = store.read_manifest(backup.backup_id)
    root = decode_record(manifest.root, Root)
    state = next(item for item in states if remove_cluster_state(item.root) == root)
    assert state.references.keys() - {state.digest} <= manifest.blobs.keys()
    assert store.verify_backup(backup.backup_id) == backup
    return state


def run_backups(scenario, store):
    """Return the simulation and its last backup's state. Two clients back up and prune."""
    simulation, states = Simulation(scenario), []
    history = simulation.history

    async def run_backup():
        connection, sequence = create_connection(simulation), len(history.states) - 1
        backup = await repeat_until_available(lambda: create_backup(connection, store, False))
        if backup.backup_id in store.list_backup_ids():
            candidates = [*history.states[sequence:], *history.candidates.values()]
            states.append(find_backup_state(store, backup, candidates))
        store.prune_backups(1)

    async def run_client():
        for _ in range(3):
            await asyncio.sleep(simulation.cluster.random.random())
            await run_backup()

    async def run_faults():
        await wait_until(lambda: history.states[-1].datasets)
        await gather_results([simulation.injector.inject_faults(), run_client(), run_client()])
        await run_backup()

    simulation.run_scenario(run_faults)
    return simulation, states[-1]


class RestoredHistory(History):
    """Continues source from its state expected, which one commit may add to an empty root."""

    def __init__(self, source, expected, cluster):
        super().__init__(cluster)
        self._expected = expected
        self.rounds.models.update(source.rounds.models)
        # The checks of a resumed job read earlier manifests, which no backup includes.
        self.replicas._contents.update(source.replicas._contents)
        for name, model in expected.root.models.items():
            versions = dict.fromkeys(range(1, model.next_version))
            self._versions[name] = versions | {item.version: item for item in model.versions}

    def _check_requested_changes(self, previous, state):
        if previous.root.last_restore or not state.root.last_restore:
            return super()._check_requested_changes(previous, state)
        roots = [remove_cluster_state(item.root) for item in (previous, state, self._expected)]
        require_property(roots[:2] == [Root(), roots[2]], "history", "the restore is not exact")


def create_target(scenario, source, expected, monkeypatch):
    monkeypatch.setattr(runner, "History", partial(RestoredHistory, source.history, expected))
    # A restore needs an empty cluster, and its repetition one without any later command.
    monkeypatch.setattr(Workload, "run_activities", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(Workload, "probe_deposed_leaders", lambda _: asyncio.sleep(0))
    return Simulation(scenario)


def restore_under_faults(seed, source, expected, store, monkeypatch):
    """Return the last state, after the restored jobs and those of the seed have ended."""
    scenario = generate_scenario(seed + 1_000_000)
    sequences = tuple(
        tuple(map(lambda fault, name: replace(fault, trigger=name), faults, RESTORE_TRIGGERS))
        for faults in scenario.fault_sequences
    )
    scenario = replace(scenario, fault_sequences=sequences, loss=source.cluster.scenario.loss)
    simulation = create_target(scenario, source, expected, monkeypatch)
    history, client, workload = simulation.history, simulation.client, simulation._workload
    workload._counter = source._workload._counter

    async def run_restore():
        connection = create_connection(simulation)
        await repeat_until_available(lambda: restore_backup(connection, store, None))
        assert await client.send_request(api.ListDatasets()) == expected.datasets
        await wait_until(lambda: not any(job.is_active for job in history.get_newest_state().jobs))
        await workload._train_models()

    async def run_faults():
        await gather_results([simulation.injector.inject_faults(), run_restore()])
        assert await client.send_request(api.ListDatasets()) == expected.datasets

    simulation.run_scenario(run_faults)
    first = next(state for state in history.states if remove_cluster_state(state.root) != Root())
    assert remove_cluster_state(first.root) == remove_cluster_state(expected.root)
    return history.states[-1]


@pytest.mark.parametrize("seed", range(30))
def test_backup_and_restore_under_faults_give_one_committed_state(seed, store, monkeypatch):
    restore_under_faults(seed, *run_backups(generate_scenario(seed), store), store, monkeypatch)


@pytest.mark.parametrize("seed", range(6))
def test_restored_job_resumes_under_faults(seed, store, monkeypatch):
    """Most jobs of the previous test end before its last backup."""
    source, saved_states = Simulation(Scenario(seed, target_gap=1e-9, max_rounds=8)), []
    states = source.history.states

    async def run_backup():
        await wait_until(lambda: any(job.round_count >= seed % 3 for job in states[-1].jobs))
        backup = await create_backup(create_connection(source), store, False)
        saved_states.append(find_backup_state(store, backup, states))

    source.run_scenario(run_backup)
    (job,) = saved_states[0].jobs
    state = restore_under_faults(seed, source, saved_states[0], store, monkeypatch)
    assert job.is_active
    assert state.find_job(job.options.job_id).round_count == 8 > job.round_count


def run_backup_beside_deletion(store, kills_leader):
    """Delete all data while a backup's first read is delayed. Return the states of both."""
    simulation = Simulation(Scenario(0, activities=(), constants=EAGER_COLLECTION))
    cluster, states, results = simulation.cluster, simulation.history.states, []

    async def run_backup():
        await wait_until(lambda: states[-1].datasets)
        connection, state = create_connection(simulation), states[-1]
        get_blob, has_read, has_deleted = (
            connection.blobs.get_blob,
            asyncio.Event(),
            asyncio.Event(),
        )

        async def get_delayed_blob(*arguments):
            has_read.set()
            await has_deleted.wait()
            return await get_blob(*arguments)

        connection.blobs.get_blob = get_delayed_blob
        backup = asyncio.create_task(create_backup(connection, store, False))
        await has_read.wait()
        if kills_leader:
            (leader,) = cluster.list_leaders()
            leader.begin_outage(loses_power=False)
            leader.end_outage()
        await simulation.client.send_change(api.DeleteDataset("window"))
        await asyncio.sleep(70)  # The lease needs renewals.
        has_deleted.set()
        results.extend([state, find_backup_state(store, await backup, states)])
        digests = set(state.root.datasets.values())
        await wait_until(
            lambda: not any(simulation.history.replicas.count_copies(digests).values())
        )

    simulation.run_scenario(run_backup)
    return results


def test_snapshot_is_retained_until_its_backup_ends(store):
    initial, saved = run_backup_beside_deletion(store, kills_leader=False)
    assert saved.datasets == initial.datasets != {}


def test_snapshot_without_its_lease_is_collected(store, monkeypatch):
    monkeypatch.setattr(SnapshotLeases, "list_retained_blobs", lambda _: [])
    assert run_backup_beside_deletion(store, kills_leader=False)[1].datasets == {}


def test_backup_takes_a_new_snapshot_after_a_failover(store):
    assert run_backup_beside_deletion(store, kills_leader=True)[1].datasets == {}


@pytest.mark.parametrize("delay", [0.0, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6])
def test_restore_that_races_with_an_import_loses_neither(delay, store, monkeypatch):
    source, expected = run_backups(Scenario(0, target_gap=0.1), store)
    simulation, is_restored = create_target(Scenario(1), source, expected, monkeypatch), False

    async def run_restore():
        nonlocal is_restored
        with contextlib.suppress(ConflictError):
            is_restored = bool(await restore_backup(create_connection(simulation), store, None))

    async def run_import():
        await asyncio.sleep(delay)
        await simulation._workload._import_partitions("window", ("p2",))

    simulation.run_scenario(lambda: gather_results([run_restore(), run_import()]))
    partitions = expected.partitions if is_restored else set()
    assert simulation.history.states[-1].partitions == partitions | {("window", "p2")}
    assert bool(simulation.history.states[-1].root.models) == is_restored


def test_change_that_began_before_a_restore_is_refused_after_it(store, monkeypatch):
    source, expected = run_backups(Scenario(0, target_gap=0.1), store)
    simulation = create_target(Scenario(1), source, expected, monkeypatch)

    async def delay_deletion():
        request = simulation.client.open_request(api.DeleteDataset("window"))
        await restore_backup(create_connection(simulation), store, None)
        assert isinstance(await simulation.client.send_request(request), StaleRequestError)

    simulation.run_scenario(delay_deletion)
    assert simulation.history.states[-1].partitions == expected.partitions
