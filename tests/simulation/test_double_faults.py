"""Five servers keep serving, without an operator, while one is down and another restarts."""

import asyncio
import contextlib
import itertools

import pytest

from dualgap.errors import UnavailableError
from dualgap.node.readiness import CheckReadiness
from dualgap.protocol import api
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Fault, Scenario

MAX_OUTAGE_SECONDS = 5.0
PROBE_SECONDS = 0.2


class ServiceExperiment:
    """Reads and commits continuously beside the workload, and records when each succeeds."""

    def __init__(self, seed, server_count=5, **options):
        self.simulation = Simulation(Scenario(seed, server_count=server_count, **options))
        self.cluster, self.client = self.simulation.cluster, self.simulation.client
        self.servers = self.cluster.list_machines("server")
        self.cluster.random.shuffle(self.servers)

    async def read_refusal(self, machine):
        """Return why machine is not ready, or None."""
        try:
            return await self.client.network.call(machine.address, CheckReadiness(), 10.0)
        except UnavailableError as error:
            return str(error)

    async def wait_until_ready(self, machines):
        for machine in machines:
            while await self.read_refusal(machine):
                await asyncio.sleep(PROBE_SECONDS)

    async def restart_machine(self, machine, seconds, snapshots=None):
        await self.simulation.injector.restart_machines([machine], seconds, snapshots=snapshots)

    def run_faults(self, inject_faults):
        """Return the longest time without a read or without a commit."""
        scheduler, read_times, commit_times = self.cluster.scheduler, [], []

        async def send_request(request, times):
            with contextlib.suppress(UnavailableError):
                if isinstance(request, api.Change):
                    await self.client.send_change(request, is_repeated=False)
                else:
                    await self.client.call_coordinator(request)
                times.append(scheduler.time)

        async def probe_cluster():
            async with asyncio.TaskGroup() as tasks:
                while True:
                    tasks.create_task(send_request(api.ListJobs(), read_times))
                    change = api.DrainNode("worker-0", is_draining=False)
                    tasks.create_task(send_request(change, commit_times))
                    await asyncio.sleep(PROBE_SECONDS)

        async def run_phases():
            await self.wait_until_ready(self.cluster.machines.values())
            await wait_until(lambda: self.simulation.history.states[-1].jobs)
            start_time, probes = scheduler.time, asyncio.create_task(probe_cluster())
            await inject_faults()
            assert not probes.done(), probes.exception()
            probes.cancel()
            for times in read_times, commit_times:
                times[:] = [start_time, *times, scheduler.time]

        self.simulation.run_scenario(run_phases)
        pairs = [*itertools.pairwise(read_times), *itertools.pairwise(commit_times)]
        return max(end - start for start, end in pairs)


def run_double_fault(seed, outage, disk):
    experiment = ServiceExperiment(seed, 5 + seed % 2, zone_count=1 + seed % 3)
    random, (down, restarted) = experiment.cluster.random, experiment.servers[:2]

    async def inject_faults():
        old_disks = [item.create_snapshot() for item in restarted.disks]
        await asyncio.sleep(random.uniform(0, 1))
        if outage == "pause":
            down.loop.pause_count += 1
        else:
            down.begin_outage(loses_power=outage == "power_loss")
        await asyncio.sleep(random.choice([0, 0, 0.1, 2, 5.5]))
        snapshots = {"own": None, "old": old_disks, "empty": [{}, {}]}[disk]
        await experiment.restart_machine(restarted, random.choice([0.01, 1, 7]), snapshots)
        await experiment.wait_until_ready([restarted])
        await asyncio.sleep(MAX_OUTAGE_SECONDS)
        down.loop.resume_process() if outage == "pause" else down.end_outage()
        await experiment.wait_until_ready([down])

    return experiment.run_faults(inject_faults)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("disk", ["own", "old", "empty"])
@pytest.mark.parametrize("outage", ["kill", "pause", "power_loss"])
def test_one_server_is_down_while_another_restarts(outage, disk, seed):
    assert run_double_fault(seed, outage, disk) <= MAX_OUTAGE_SECONDS


@pytest.mark.parametrize("seed", range(2))
def test_blob_survives_both_faults_although_one_server_is_slow(seed):
    """Both faults hit the two servers that store blobs first, directly after a commit."""
    experiment = ServiceExperiment(seed)
    cluster, (down, erased, *others) = experiment.cluster, experiment.servers
    history, slow_addresses = experiment.simulation.history, [item.address for item in others]

    async def inject_faults():
        cluster.bus.rules.append(
            lambda _, target, name: 1.5 * (name == "PutBlob" and target in slow_addresses)
        )
        await asyncio.sleep(3)
        sequence = len(history.states)
        await wait_until(lambda: len(history.states) > sequence)
        cluster.bus.rules.clear()
        copy_counts = history.replicas.count_copies(history.states[-1].references)
        assert min(copy_counts.values()) >= 3
        down.begin_outage(loses_power=True)
        await experiment.restart_machine(erased, 0.1, [{}, {}])
        await experiment.wait_until_ready([erased])
        down.end_outage()

    experiment.run_faults(inject_faults)


@pytest.mark.parametrize(("server_count", "down_count"), [(3, 0), (5, 0), (5, 1)])
def test_rolling_restart_needs_only_the_readiness_check(server_count, down_count):
    experiment = ServiceExperiment(0, server_count)
    down = experiment.servers[:down_count]

    async def inject_faults():
        for machine in down:
            machine.begin_outage(loses_power=True)
        for machine in experiment.cluster.machines.values():
            if machine not in down:
                await experiment.restart_machine(machine, 1.0)
                await experiment.wait_until_ready([machine])
        for machine in down:
            machine.end_outage()

    assert experiment.run_faults(inject_faults) <= MAX_OUTAGE_SECONDS


def test_restarted_witness_is_not_ready_until_it_has_caught_up():
    experiment = ServiceExperiment(0, server_count=3)
    down, restarted, _ = experiment.servers

    async def inject_faults():
        down.begin_outage(loses_power=False)
        await experiment.restart_machine(restarted, 0.1)
        await asyncio.sleep(10)
        for machine in restarted, experiment.cluster.machines["coordinator-0"]:
            assert f"witness {down.node_id} at" in await experiment.read_refusal(machine)
        down.end_outage()
        await experiment.wait_until_ready(experiment.cluster.machines.values())

    experiment.run_faults(inject_faults)


def test_cluster_recovers_when_the_store_is_erased_while_a_server_is_down():
    """etcd's members start a new cluster when a majority of their disks is lost."""
    rollback = Fault("rollback", "SwapRoot", 1, "server", 0.0)  # inject_faults performs it.
    experiment = ServiceExperiment(0, fault_sequences=((rollback,),))
    down, erased = experiment.servers[:2]

    async def inject_faults():
        await asyncio.sleep(1)
        down.begin_outage(loses_power=True)
        experiment.cluster.metadata.discard_revisions(10**6)
        await experiment.restart_machine(erased, 0.1, [{}, {}])
        await experiment.wait_until_ready(
            [erased, *experiment.cluster.list_machines("coordinator")]
        )
        down.end_outage()

    experiment.run_faults(inject_faults)
