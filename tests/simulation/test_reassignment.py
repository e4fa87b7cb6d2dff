"""Promise 5 and the recovery times, at default settings. All times are virtual."""

import asyncio
import math

import pytest
from msgspec import msgpack

from dualgap.protocol.api import CancelJob
from dualgap.training.manifest import Manifest
from dualgap.training.messages import LoadBlocks
from tests.simulation.network import LOST
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario
from tests.simulation.support import drop_incoming_messages, drop_messages_to_servers

WORKER_COUNT = 10
ABSENT_FRACTION = 0.3
LEADER_RECOVERY_SECONDS = 5.0


def pause_machine(cluster, machine):
    machine.loop.pause_count += 1


def kill_machine(cluster, machine):
    machine.begin_outage(loses_power=False)


def drop_outgoing_messages(cluster, machine):
    cluster.bus.rules.append(lambda source, target, _: LOST if source == machine.address else 0)


class FaultExperiment:
    """Applies a fault at a random point of a job. Recorded times are relative to the fault."""

    def __init__(self, seed, worker_count):
        scenario = Scenario(
            seed,
            worker_count=worker_count,
            initial_partitions=("large",),
            latency_seconds=0.008,
            loss="hinge",
            target_gap=1e-12,
            read_seconds=2.0,
        )
        self.commit_times = []
        self.load_times = {}
        self._simulation = Simulation(scenario)
        self.cluster = self._simulation.cluster
        self._fault_time = None

    def run_fault(self, apply_fault, select_machines, is_recovered):
        cluster, history = self.cluster, self._simulation.history

        async def inject_fault():
            await wait_until(lambda: len(history.rounds.models) >= 2)
            await asyncio.sleep(cluster.random.uniform(0, 0.2))
            (self._job,) = history.states[-1].jobs
            self.deadline_seconds = self._job.recent_rounds[-1].deadline_seconds
            self.groups = history.replicas.get_record(self._job.head, Manifest).groups
            self._fault_time, self.machines = cluster.scheduler.time, select_machines()
            cluster.metadata.root_observers.append(self._record_commit)
            cluster.bus.reply_observers.append(self._record_load)
            for machine in self.machines:
                apply_fault(cluster, machine)
            await wait_until(is_recovered)
            self._remove_fault()
            await self._simulation.client.send_change(CancelJob(self._job.options.job_id))

        self._simulation.run_scenario(inject_fault)

    def _remove_fault(self):
        self.cluster.bus.rules.clear()
        for machine in self.machines:
            if machine.loop.is_stopped:
                machine.end_outage()
            elif machine.loop.pause_count:
                machine.loop.resume_process()

    def _record_commit(self, value):
        (job,) = self._simulation.history.states[-1].jobs
        if job.round_count > self._job.round_count:
            self.commit_times.append(self.cluster.scheduler.time - self._fault_time)
        self._job = job

    def _record_load(self, address, request, reply):
        if isinstance(request, LoadBlocks) and self.cluster.machines[address] not in self.machines:
            seconds = self.cluster.scheduler.time - self._fault_time
            for block in msgpack.decode(msgpack.encode(request), type=LoadBlocks).blocks:
                self.load_times.setdefault(block.block_id, seconds)


def run_worker_fault(apply_fault, seed, worker_count=WORKER_COUNT):
    """Return the times until the reload and until the next round, in round deadlines."""
    experiment = FaultExperiment(seed, worker_count)
    absent = experiment.cluster.list_machines("worker")[: round(ABSENT_FRACTION * worker_count)]
    absent_ids = [machine.address for machine in absent]

    def get_reload_seconds():
        groups = [group for group in experiment.groups if group.worker_id in absent_ids]
        block_ids = [block_id for group in groups for block_id in group.block_ids]
        return max(experiment.load_times.get(block_id, math.inf) for block_id in block_ids)

    def has_committed_after_reload():
        return sum(time > get_reload_seconds() for time in experiment.commit_times) >= 2

    experiment.run_fault(apply_fault, lambda: absent, has_committed_after_reload)
    # The first commit may be that of a round that had closed before the fault.
    times = get_reload_seconds(), experiment.commit_times[1]
    return [seconds / experiment.deadline_seconds for seconds in times]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "apply_fault", [pause_machine, kill_machine, drop_outgoing_messages, drop_incoming_messages]
)
def test_blocks_of_absent_workers_are_loaded_within_two_deadlines(apply_fault, seed):
    assert max(run_worker_fault(apply_fault, seed)) <= 2


@pytest.mark.parametrize("worker_count", [100, 400])
def test_deadline_covers_the_longer_heartbeat_interval_of_a_large_cluster(worker_count):
    assert max(run_worker_fault(pause_machine, 0, worker_count)) <= 2


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("worker_count", [10, 20])
def test_blocks_leave_workers_that_reach_only_the_leader(worker_count, seed):
    """Heartbeats still arrive, so the leader can detect the fault only during an attempt.

    Finding the workers one after another would take half a deadline for each.
    """
    assert max(run_worker_fault(drop_messages_to_servers, seed, worker_count)) <= 1.5


@pytest.mark.parametrize("seed", range(4))
def test_blocks_do_not_pass_through_several_idle_workers_that_are_cut_off(seed):
    """There are more workers than blocks, and no attempt exposes the fault of an idle one."""
    assert max(run_worker_fault(drop_messages_to_servers, seed, 100)) <= 1.5


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("apply_fault", [pause_machine, kill_machine])
def test_rounds_resume_after_leader_failure(apply_fault, seed):
    experiment = FaultExperiment(seed, worker_count=3)
    commit_times = experiment.commit_times
    experiment.run_fault(
        apply_fault, experiment.cluster.list_leaders, lambda: len(commit_times) > 1
    )
    assert commit_times[1] <= LEADER_RECOVERY_SECONDS


@pytest.mark.parametrize("server_index", range(3))
@pytest.mark.parametrize("apply_fault", [pause_machine, kill_machine])
def test_rounds_resume_after_server_failure(apply_fault, server_index):
    """A deadline is at least three rounds, so two deadlines cover one and the next two rounds."""
    experiment = FaultExperiment(server_index, worker_count=3)
    server = experiment.cluster.list_machines("server")[server_index]
    experiment.run_fault(apply_fault, lambda: [server], lambda: len(experiment.commit_times) > 1)
    assert experiment.commit_times[1] <= 2 * experiment.deadline_seconds
