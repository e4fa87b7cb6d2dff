"""Runs the leader's TaskRunner against workers that only consume virtual time.

Their costs are those measured on separate machines (journal/tail.md, journal/backup-budget.md),
which the simulator's tiny jobs lack. A worker's tasks share its cores. Loads and pulls share their
machine's link, and the servers.
`python -m tests.scheduling.fluid_cluster` prints a table.
"""

import asyncio
import math
import random
import statistics
from collections import Counter
from dataclasses import dataclass, field
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from dualgap.coordinator.jobs.task_runner import TaskRunner
from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import Notifier
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.deadlines import AttemptTimes
from dualgap.scheduling.timing import Timing
from dualgap.solver.parameters import StepKind
from dualgap.training.attempt import Attempt
from dualgap.training.manifest import DualGroup
from dualgap.training.messages import CancelTask, RunAttempt, RunTask, ShardServers
from dualgap.worker.attempt_control import AttemptControl
from dualgap.worker.job import MAX_RUNNING_BACKUP_COUNT
from tests.protocol.builders import ATTEMPT_ID, BASE, create_report
from tests.simulation.loop import Scheduler

STEP_SECONDS, HEARTBEAT_SECONDS, TICK_SECONDS = 0.05, 0.4, 0.13
SLOWDOWN, SELECTION_SECONDS = 6.0, 30.0
PHASES = ("load", "pull", "decode", "pass", "encode")
DECODE_INDEX, PASS_INDEX, ENCODE_INDEX = 2, 3, 4
# A worker's speed fluctuates with this correlation time.
FLUCTUATION_SECONDS = 1.5


@dataclass(frozen=True)
class Costs:
    """Seconds for each of PHASES on an idle worker. A backup task takes fixed_backup, and
    backup times its fraction of the owner's blocks. sigmas has the noise of each phase.

    The servers deliver as much as server_link_count links, in unequal parts for the machines.
    """

    phase: str
    owner: tuple[float, ...]
    fixed_backup: tuple[float, ...]
    backup: tuple[float, ...]
    sigmas: tuple[float, ...]
    # After its report, a worker prepares the next pass for this long.
    preparation_seconds: float = 0.0
    encoded_shard_count: int = 1024
    unselected_block_count: int = 0
    block_count: int = 192
    shard_count: int = 1024
    pass_seconds: float = 6.8
    workers_per_machine: int = 1
    server_link_count: float = math.inf
    link_sigma: float = 0.35
    machine_sigma: float = 0.15
    fluctuation_sigma: float = 0.0


SIGMAS = 0.3, 0, 0.3, 0.08, 0.15
PASS = Costs("pass", (0, 0, 2, 15, 1.7), (0.2, 0, 2.6, 0.4, 0.2), (65, 0, 12, 12, 3), SIGMAS)
SHORT_PASS = Costs(
    "pass", (0, 0, 1.7, 9, 2.9), (0.2, 0, 0.8, 0, 0.1), (32, 0, 22, 10, 4), SIGMAS, block_count=96
)
STATISTICS = Costs(
    "statistics",
    (0, 0, 1.3, 0.6, 0.15),
    (0.2, 0, 1, 0.1, 0.1),
    (0.8, 0, 0.3, 0.5, 0),
    (0.3, 0, 0.3, 0.3, 0.3),
    3,
    0,
    8000,
)
# A pass of the target size that begins with a pull.
LINKED_PASS = Costs(
    "pass",
    (0, 2, 2, 14, 2),
    (0.2, 0.3, 2, 0.4, 0.2),
    (65, 5, 12, 12, 3),
    SIGMAS,
    server_link_count=48,
    fluctuation_sigma=0.15,
)


def create_small_worker_costs(worker_count, pull_seconds, link_sigma=0.35):
    """Return those of one-thread workers, whose pulls keep the servers busy for pull_seconds."""
    return Costs(
        "pass",
        (0, 0.35, 0.3, 4.5, 0.5),
        (0.02, 0.02, 0.1, 0, 0.1),
        (4.4, 1, 5.5, 6, 2),
        SIGMAS,
        encoded_shard_count=256,
        block_count=32,
        shard_count=256,
        pass_seconds=4.0,
        workers_per_machine=4,
        server_link_count=0.35 * worker_count / pull_seconds,
        link_sigma=link_sigma,
        machine_sigma=0.25,
        fluctuation_sigma=0.25,
    )


@dataclass
class FluidTask:
    control: AttemptControl
    costs: list[float]
    reply: asyncio.Future
    is_backup: bool
    index: int = 0
    shard_count: int = 0
    fraction: float = 0.0
    end_times: list[float] = field(default_factory=list)

    def get_progress(self, time):
        start_time, end_time, *_ = *self.end_times, time, time
        return replace(self.control.get_progress(), pull_seconds=end_time - start_time)


class FluidCluster:
    """slow_count workers are slow, and others are selected every SELECTION_SECONDS.

    killed_count workers exit after a second. A worker with a backup task is stall times slower
    than sharing explains. backup_seconds sums the time of the workers' cores.
    """

    def __init__(self, costs, seed, worker_count=64, slow_count=3, killed_count=0, stall=1.0):
        self.costs, self.stall, self.random = costs, stall, random.Random(seed)
        self.ids = [f"worker-{index}" for index in range(worker_count)]
        size, sample_factor = costs.workers_per_machine, self.random.lognormvariate
        self.machines = {key: index // size for index, key in enumerate(self.ids)}
        speeds = [sample_factor(0, costs.machine_sigma) for _ in self.ids[::size]]
        self.speeds = {key: speeds[index] for key, index in self.machines.items()}
        self.slow_ids = [self.random.sample(self.ids, slow_count) for _ in range(10)]
        self.offset = self.random.uniform(0, SELECTION_SECONDS)
        self.killed_ids = self.random.sample(self.ids, killed_count)
        self.noise = {
            key: [sample_factor(0, item) if item else 1 for item in costs.sigmas]
            for key in self.ids
        }
        self.generator = np.random.default_rng(seed)
        self.link_weights = self.generator.lognormal(0, costs.link_sigma, len(speeds)).tolist()
        self.tasks = {key: {} for key in self.ids}
        self.preparation = dict.fromkeys(self.ids, 0.0)
        self.scheduler = Scheduler(self.random, 0.0)
        self.backup_seconds = 0.0
        self.membership = SimpleNamespace(
            time=0.0,
            min_absence_seconds=3 * HEARTBEAT_SECONDS,
            record_sent_bytes=ignore_call,
            members={
                key: SimpleNamespace(last_heartbeat_time=0.0, load=SimpleNamespace(progress=()))
                for key in self.ids
            },
        )

    def run_attempt(self):
        """Return the time at which it closes, relative to the median of undisturbed workers."""
        self.scheduler.run_coroutine(self._run_attempt())
        return self.scheduler.time / sum(self.costs.owner)

    def compute_extra_work(self):
        return self.backup_seconds / (len(self.ids) * sum(self.costs.owner[DECODE_INDEX:]))

    def get_time(self):
        return self.scheduler.time

    async def _run_attempt(self):
        parameters = SimpleNamespace(
            kind=StepKind.SOLVE, probes=(1,), resets_metric=False, proximal=SimpleNamespace(sigma=0)
        )
        servers = ShardServers.create(["server"] * self.costs.shard_count)
        fields = "", "", "plan", BASE, 1, 0, parameters, servers, (), None, self.costs.phase, 300.0
        block_count = self.costs.block_count
        selected_ids = {
            key: tuple(range(index * block_count, (index + 1) * block_count))
            for index, key in enumerate(self.ids)
        }
        others = (-1,) * self.costs.unselected_block_count
        groups = {key: select_groups(ids + others) for key, ids in selected_ids.items()}
        self.attempt = Attempt(RunAttempt(ATTEMPT_ID, *fields), groups, selected_ids)
        timing = Timing(60.0, 0.0)
        timing.pass_seconds = self.costs.pass_seconds
        self.pool = SimpleNamespace(
            workers={key: SimpleNamespace(address=key, incarnation="") for key in self.ids},
            changes=Notifier(),
            slot=None,
            has_backup_pass=True,
            scheduler=SimpleNamespace(divide_blocks=divide_blocks, add_copies=ignore_call),
            group_index=SimpleNamespace(select_groups=select_groups),
            table=SimpleNamespace(get_encoded_blocks=tuple),
            **dict.fromkeys(("update_workers", "record_error", "record_success"), ignore_call),
        )
        term = SimpleNamespace(
            context=SimpleNamespace(get_monotonic_time=self.get_time, network=self),
            membership=self.membership,
            job_slots=SimpleNamespace(find_neighbors=lambda slot: {}),
            get_tick_seconds=lambda: TICK_SECONDS,
        )
        shards = SimpleNamespace(
            get_servers=lambda: servers, has_silent_server=bool, replace_lost_servers=ignore_call
        )
        feedback = SimpleNamespace(create_parameters=lambda *_: parameters)
        times = AttemptTimes(self.attempt, timing, dict.fromkeys(self.ids, 1.0), len(self.ids))
        with TaskSet() as tasks:
            tasks.start_task(self._run_workers())
            arguments = term, self.pool, shards, feedback, self.attempt, self.ids, times, tasks
            await TaskRunner(*arguments).run_tasks(())

    async def call(self, address, request, timeout):
        if address not in self.pool.workers:
            raise UnavailableError("the connection was refused")
        if isinstance(request, CancelTask):
            self.tasks[address].pop(request.task_id, None)
        if not isinstance(request, RunAttempt | RunTask):
            return None
        costs = np.array(self.costs.owner)
        if is_backup := isinstance(request, RunTask):
            fraction, request = len(request.blocks) / self.costs.block_count, request.attempt
            costs = np.add(self.costs.fixed_backup, fraction * np.array(self.costs.backup))
        reply = asyncio.get_running_loop().create_future()
        control = AttemptControl(request, self.get_time)
        task = FluidTask(control, list(costs * self.noise[address]), reply, is_backup)
        if not task.costs[0] + task.costs[1]:
            task.index, task.end_times = DECODE_INDEX, [self.get_time()] * DECODE_INDEX
        self.tasks[address][request.task_id], start_time = task, self.get_time()
        await reply
        seconds = np.diff([start_time, *task.end_times]).tolist()
        block_ids = dict.fromkeys(request.selected_block_ids or request.groups[0].block_ids, 0)
        report = create_report(request.groups, block_values=block_ids)
        return replace(report, phase_seconds=dict(zip(PHASES, seconds, strict=True)))

    async def _run_workers(self):
        sigma, count = self.costs.fluctuation_sigma, len(self.ids)
        decay = math.exp(-STEP_SECONDS / FLUCTUATION_SECONDS)
        fluctuations = self.generator.normal(0, sigma, count)
        for step in range(1, 10**6):
            await asyncio.sleep(STEP_SECONDS)
            time = self.membership.time = self.get_time()
            slow_ids = self.slow_ids[int((time + self.offset) / SELECTION_SECONDS)]
            fluctuations = self.generator.normal(
                decay * fluctuations, sigma * math.sqrt(1 - decay**2)
            )
            rates, factors = self._compute_transfer_rates(), np.exp(fluctuations).tolist()
            for index, key in enumerate(self.ids):
                if key in self.killed_ids and time > 1:
                    self.pool.workers.pop(key, None)
                    continue
                seconds = STEP_SECONDS / (SLOWDOWN if key in slow_ids else 1)
                self._advance_tasks(key, seconds, factors[index], rates.get(self.machines[key]))
                if (step + index) % round(HEARTBEAT_SECONDS / STEP_SECONDS) == 0:
                    member, task = self.membership.members[key], self.tasks[key].get(key)
                    member.last_heartbeat_time = time
                    member.load.progress = (task.get_progress(time),) if task else ()

    def _list_running_tasks(self, worker_id):
        """Return the ids of its running backup tasks, and of all that transfer."""
        tasks = self.tasks[worker_id]
        backups = [key for key, task in tasks.items() if task.is_backup][:MAX_RUNNING_BACKUP_COUNT]
        running = [*backups, *tasks.keys() & {worker_id}]
        return backups, [key for key in running if tasks[key].index < DECODE_INDEX]

    def _compute_transfer_rates(self):
        """Return the fraction of a link that each transfer of a machine gets."""
        counts = Counter()
        for key in self.pool.workers:
            counts[self.machines[key]] += len(self._list_running_tasks(key)[1])
        total = sum(self.link_weights[key] * count for key, count in counts.items())
        return {
            key: min(1 / count, self.costs.server_link_count * self.link_weights[key] / total)
            for key, count in (+counts).items()
        }

    def _advance_tasks(self, worker_id, seconds, speed, transfer_rate):
        tasks = self.tasks[worker_id]
        backups, loading = self._list_running_tasks(worker_id)
        computing = [key for key in backups if key not in loading][:1]
        computing += tasks.keys() & {worker_id} - set(loading)
        speed *= self.speeds[worker_id]
        count = len(computing) + (self.preparation[worker_id] > 0)
        share = seconds * speed / max(1, count) / (self.stall if backups else 1)
        self.preparation[worker_id] -= share
        for key in loading + computing:
            task = tasks[key]
            task.fraction += (seconds * transfer_rate if key in loading else share) / (
                task.costs[task.index] + 1e-9
            )
            self.backup_seconds += share * (task.is_backup and key in computing)
            if task.index == PASS_INDEX:
                task.read_clock()
            shard_count = self.costs.encoded_shard_count * min(1, task.fraction / 0.8)
            while task.index == ENCODE_INDEX and task.shard_count < shard_count:
                task.shard_count += 1 + task.control.start_shard()
            if task.fraction >= 1:
                task.end_times.append(self.get_time())
                task.index, task.fraction = task.index + 1, 0.0
                if task.index == PASS_INDEX:
                    task.read_clock = task.control.start_rows(lambda t=task: min(1, t.fraction), 0)
                elif task.index == ENCODE_INDEX:
                    task.control.end_rows()
                elif task.index == len(PHASES):
                    del tasks[key]
                    task.reply.done() or task.reply.set_result(None)
                    if not task.is_backup:
                        self.preparation[worker_id] = self.costs.preparation_seconds


def ignore_call(*arguments, **options):
    pass


def select_groups(block_ids):
    return (DualGroup("", (), tuple(block_ids)),)


def divide_blocks(block_ids, worker_ids, max_count):
    parts = np.array_split(block_ids, min(max_count, len(worker_ids), len(block_ids)))
    return {key: part.tolist() for key, part in zip(worker_ids, parts, strict=False)}


def measure_attempts(costs, seed_count, **options):
    """Return the relative times, and the extra work of each attempt."""
    clusters = [FluidCluster(costs, seed, **options) for seed in range(seed_count)]
    times = [cluster.run_attempt() for cluster in clusters]
    assert not any(cluster.attempt.has_missing_blocks() for cluster in clusters)
    return times, [cluster.compute_extra_work() for cluster in clusters]


if __name__ == "__main__":
    print("phase workers slow killed: mean, 90%, worst seconds; mean, largest extra work")
    layouts = (64, 0, 0), (64, 3, 0), (16, 1, 0), (64, 3, 16)
    cases = [(costs, 40, counts) for costs in (STATISTICS, LINKED_PASS) for counts in layouts]
    for arguments in (3, 0.35), (12, 1.0):
        cases.append((create_small_worker_costs(400, *arguments), 6, (400, 4, 0)))
    for costs, seed_count, counts in cases:
        options = dict(zip(("worker_count", "slow_count", "killed_count"), counts, strict=True))
        times, work = measure_attempts(costs, seed_count, **options)
        seconds = sorted(sum(costs.owner) * item for item in times)
        values = statistics.mean(seconds), seconds[math.floor(0.9 * len(seconds))], seconds[-1]
        values += statistics.mean(work), max(work)
        print(costs.phase, *counts, *(f"{item:.2f}" for item in values))
