"""Old versions lose their rows only in a lasting shortage of space that this would end."""

import asyncio

import pytest

from dualgap.coordinator.jobs.job_runner import JobRunner
from dualgap.coordinator.jobs.old_versions import FULL_DISK_TIMEOUT, SpaceShortage
from dualgap.coordinator.maintenance.garbage_collector import GRACE_SECONDS, MAX_SCAN_SECONDS
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.storage.blob_service import PURGE_INTERVAL, RECORD_RESERVE_SIZE
from tests.coordinator.jobs.support import run_job
from tests.coordinator.support import create_simulation, run_steps
from tests.simulation.disk import DEFAULT_FREE_BYTE_COUNT
from tests.simulation.replicas import get_index_entries
from tests.simulation.runner import wait_until
from tests.simulation.violations import Violation

pytestmark = pytest.mark.slow
COLLECTION_SECONDS = api.IMPORT_LEASE_SECONDS + GRACE_SECONDS + MAX_SCAN_SECONDS + PURGE_INTERVAL


def count_bytes(server):
    return sum(entry.length for entry in get_index_entries(server).values())


class VersionedCluster:
    """Has the versions of four jobs, of which the first is pinned."""

    def __init__(self, monkeypatch, **options):
        monkeypatch.setattr("tests.simulation.runner.RECOVERY_TIMEOUT", 1000.0)
        self.simulation, self.client, self.servers = create_simulation(**options)
        self.history = self.simulation.history

    def list_versions(self):
        return self.history.states[-1].list_versions("model")

    def run_steps(self, steps):
        async def run_after_training():
            for index in range(4):
                await run_job(self.simulation, f"job-{index}", gap=1e-3, l2=f"{index + 1}/n")
            self.history._check_requested_changes = self.history._check_model = lambda *_: None
            request = api.PinVersion("model", str(self.list_versions()[0].version), True)
            await self.client.network.call(self.client.addresses[0], request, 5)
            del self.history._check_requested_changes  # Both know no pins.
            await asyncio.sleep(40)
            await steps()

        run_steps(self.simulation, run_after_training)

    def fill_disks(self, servers, foreign_byte_count=0):
        for server in servers:
            capacity = RECORD_RESERVE_SIZE + count_bytes(server) - foreign_byte_count
            server.disks[0].get_free_byte_count = lambda server=server, capacity=capacity: (
                capacity - count_bytes(server)
            )

    def free_disks(self):
        for server in self.servers:
            server.disks[0].get_free_byte_count = lambda: DEFAULT_FREE_BYTE_COUNT

    async def submit_job(self):
        options = JobOptions("last", "other", ("window",), gap=0.1)
        await self.client.send_change(api.SubmitJob(options))

    async def wait_for_certificate(self):
        await wait_until(lambda: self.history.states[-1].find_job("last").state == "certified")

    async def require_complete_versions(self):
        assert self.history.states[-1].find_job("last").is_active
        assert self.simulation.cluster.bus.refusal_times
        self.free_disks()
        await self.wait_for_certificate()
        assert not any(item.is_weights_only for item in self.list_versions())


@pytest.mark.parametrize("round_seconds", [0, 100])
@pytest.mark.parametrize(
    "options", [{"replica_count": 1, "server_count": 1}, {"server_count": 3}], ids=str
)
def test_job_on_full_servers_frees_the_duals_of_old_versions(monkeypatch, options, round_seconds):
    cluster, run_round = VersionedCluster(monkeypatch, **options), JobRunner._run_round

    async def run_long_round(runner, *arguments):
        await asyncio.sleep(0 if cluster.list_versions()[1].is_weights_only else round_seconds)
        await run_round(runner, *arguments)

    async def fill_and_train():
        versions = cluster.list_versions()
        monkeypatch.setattr(JobRunner, "_run_round", run_long_round)
        monkeypatch.setattr("tests.simulation.history.MAX_REFUSAL_INTERVAL", 30 + round_seconds)
        cluster.fill_disks(cluster.servers)
        await cluster.submit_job()
        await cluster.wait_for_certificate()
        retained = cluster.list_versions()
        assert len(versions) > 3
        assert [item.weights for item in retained] == [item.weights for item in versions]
        assert [item for item in retained if not item.is_weights_only] == [
            versions[0],
            versions[-1],
        ]

    monkeypatch.setattr("tests.simulation.runner.RECOVERY_TIMEOUT", 2000.0)
    cluster.run_steps(fill_and_train)


def test_release_spares_the_latest_and_the_newest_certified_version(monkeypatch):
    cluster = VersionedCluster(monkeypatch, replica_count=1, server_count=1)

    async def fill_after_uncertified_job():
        pinned, *_, certified = cluster.list_versions()
        options = JobOptions("uncertified", "model", ("window",), gap=1e-9, max_rounds=3)
        await cluster.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not cluster.history.states[-1].find_job("uncertified").is_active)
        latest = cluster.list_versions()[-1]
        assert certified.certified and not latest.certified
        await asyncio.sleep(40)
        cluster.fill_disks(cluster.servers)
        await cluster.submit_job()
        await wait_until(lambda: any(item.is_weights_only for item in cluster.list_versions()))
        cluster.free_disks()
        await cluster.wait_for_certificate()
        complete = [item for item in cluster.list_versions() if not item.is_weights_only]
        assert complete == [pinned, certified, latest]

    cluster.run_steps(fill_after_uncertified_job)


@pytest.mark.parametrize(
    ("seconds", "foreign_byte_count"),
    [(COLLECTION_SECONDS - 5, 0), (2 * FULL_DISK_TIMEOUT, 10 << 20)],
    ids=["killed_import", "other_program"],
)
def test_temporary_or_larger_shortage_releases_nothing(monkeypatch, seconds, foreign_byte_count):
    cluster = VersionedCluster(monkeypatch)

    async def fill_and_wait():
        cluster.fill_disks(cluster.servers, foreign_byte_count)
        await cluster.submit_job()
        await asyncio.sleep(seconds)
        await cluster.require_complete_versions()

    cluster.run_steps(fill_and_wait)


@pytest.mark.parametrize("first_seconds", [5, FULL_DISK_TIMEOUT - 10])
def test_wait_for_workers_ends_a_shortage(monkeypatch, first_seconds):
    cluster = VersionedCluster(monkeypatch)
    workers = cluster.simulation.cluster.list_machines("worker")

    async def refuse_twice():
        cluster.fill_disks(cluster.servers)
        await cluster.submit_job()
        await asyncio.sleep(first_seconds)
        for worker in workers:
            worker.begin_outage(loses_power=False)
        await asyncio.sleep(FULL_DISK_TIMEOUT)
        cluster.fill_disks(cluster.servers)
        for worker in workers:
            worker.end_outage()
        await asyncio.sleep(30)
        await cluster.require_complete_versions()

    cluster.run_steps(refuse_twice)


def test_one_full_and_one_stopped_server_release_nothing(monkeypatch):
    """The full server accepts roots, so a release could be committed."""
    cluster = VersionedCluster(monkeypatch, server_count=3)

    async def fill_and_stop():
        cluster.fill_disks(cluster.servers[:1])
        cluster.servers[1].begin_outage(loses_power=False)
        await cluster.submit_job()
        await asyncio.sleep(2 * FULL_DISK_TIMEOUT)
        await cluster.require_complete_versions()

    cluster.run_steps(fill_and_stop)


@pytest.mark.parametrize("has_refusals", [False, True])
def test_simulator_rejects_a_release_without_lasting_refusals(monkeypatch, has_refusals):
    cluster = VersionedCluster(monkeypatch)

    async def release_early():
        if has_refusals:
            cluster.fill_disks(cluster.servers)
            await cluster.submit_job()
            await asyncio.sleep(10)
        (leader,) = cluster.simulation.cluster.list_leaders()
        shortage = SpaceShortage(leader.node._leader._term)
        leader.loop.create_task(shortage._release_old_versions())
        await asyncio.sleep(10)

    with pytest.raises(Violation, match="PromoteVersion took effect"):
        cluster.run_steps(release_early)
