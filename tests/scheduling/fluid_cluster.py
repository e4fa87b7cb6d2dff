"""Runs the leader's TaskRunner against workers that only consume virtual time.

Their costs are those measured at the target size (journal/tail.md), which the simulator's
tiny jobs lack. A worker's tasks share its cores, and its backup tasks share its link.
`python -m tests.scheduling.fluid_cluster` prints a table.
"""

import asyncio
import math
import random
import statistics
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
SHARD_COUNT = 1024
SLOWDOWN, SELECTION_SECONDS = 6.0, 30.0
PHASES = ("load", "decode", "pass", "encode")


@dataclass(frozen=True)
class Costs:
    """Seconds for each of PHASES on an idle worker. A backup task takes fixed_backup, and
    backup times its fraction of the owner's blocks. sigmas has the noise of each phase."""

    phase: str
    owner: tuple[float, ...]
    fixed_backup: tuple[float, ...]
    backup: tuple[float, ...]
    sigmas: tuple[float, ...]
    # After its report, a worker prepares the next pass for this long.
    preparation_seconds: float = 0.0
    encoded_shard_count: int = SHARD_COUNT
    unselected_block_count: int = 0
    block_count: int = 192


PASS = Costs("pass", (0, 2, 15, 1.7), (0.2, 2.6, 0.4, 0.2), (65, 12, 12, 3), (0.3, 0.3, 0.08, 0.15))
SHORT_PASS = Costs(
    "pass", (0, 1.7, 9, 2.9), (0.2, 0.8, 0, 0.1), (32, 22, 10, 4), PASS.sigmas, block_count=96
)
STATISTICS = Costs(
    "statistics",
    (0, 1.3, 0.6, 0.15),
    (0.2, 1, 0.1, 0.1),
    (0.8, 0.3, 0.5, 0),
    (0.3,) * 4,
    3,
    0,
    8000,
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


class FluidCluster:
    """slow_count workers are slow, and others are selected every SELECTION_SECONDS.

    killed_count workers exit after a second. A worker with a backup task is stall times slower
    than sharing explains. backup_seconds sums the time of the workers' cores.
    """

    def __init__(self, costs, seed, worker_count=64, slow_count=3, killed_count=0, stall=1.0):
        self.costs, self.stall, self.random = costs, stall, random.Random(seed)
        self.ids = [f"worker-{index}" for index in range(worker_count)]
        self.speeds = {key: self.random.lognormvariate(0, 0.15) for key in self.ids}
        self.slow_ids = [self.random.sample(self.ids, slow_count) for _ in range(10)]
        self.offset = self.random.uniform(0, SELECTION_SECONDS)
        self.killed_ids = self.random.sample(self.ids, killed_count)
        self.noise = {
            key: [self.random.lognormvariate(0, item) for item in costs.sigmas] for key in self.ids
        }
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
        return self.backup_seconds / (len(self.ids) * sum(self.costs.owner))

    def get_time(self):
        return self.scheduler.time

    async def _run_attempt(self):
        parameters = SimpleNamespace(
            kind=StepKind.SOLVE, probes=(1,), resets_metric=False, proximal=SimpleNamespace(sigma=0)
        )
        servers = ShardServers.create(["server"] * SHARD_COUNT)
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
        timing.pass_seconds = 6.8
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
        self.tasks[address][request.task_id], start_time = task, self.get_time()
        await reply
        seconds = np.diff([start_time, *task.end_times]).tolist()
        block_ids = dict.fromkeys(request.selected_block_ids or request.groups[0].block_ids, 0)
        report = create_report(request.groups, block_values=block_ids)
        return replace(report, phase_seconds=dict(zip(PHASES, seconds, strict=True)))

    async def _run_workers(self):
        for step in range(1, 10**6):
            await asyncio.sleep(STEP_SECONDS)
            time = self.membership.time = self.get_time()
            slow_ids = self.slow_ids[int((time + self.offset) / SELECTION_SECONDS)]
            for index, key in enumerate(self.ids):
                if key in self.killed_ids and time > 1:
                    self.pool.workers.pop(key, None)
                    continue
                self._advance_tasks(key, STEP_SECONDS / (SLOWDOWN if key in slow_ids else 1))
                if (step + index) % round(HEARTBEAT_SECONDS / STEP_SECONDS) == 0:
                    member, task = self.membership.members[key], self.tasks[key].get(key)
                    member.last_heartbeat_time = time
                    member.load.progress = (task.control.get_progress(),) if task else ()

    def _advance_tasks(self, worker_id, seconds):
        tasks = self.tasks[worker_id]
        backups = [key for key, task in tasks.items() if task.is_backup][:MAX_RUNNING_BACKUP_COUNT]
        loading = [key for key in backups if tasks[key].index == 0]
        computing = [key for key in backups if tasks[key].index][:1]
        computing += tasks.keys() & {worker_id}
        count = len(computing) + (self.preparation[worker_id] > 0)
        share = seconds * self.speeds[worker_id] / max(1, count) / (self.stall if backups else 1)
        self.preparation[worker_id] -= share
        for key in loading + computing:
            task = tasks[key]
            task.fraction += (seconds / len(loading) if key in loading else share) / (
                task.costs[task.index] + 1e-9
            )
            self.backup_seconds += share * (task.is_backup and key in computing)
            if task.index == 2:
                task.read_clock()
            while task.index == 3 and task.shard_count < self.costs.encoded_shard_count * min(
                1, task.fraction / 0.8
            ):
                task.shard_count += 1 + task.control.start_shard()
            if task.fraction >= 1:
                task.end_times.append(self.get_time())
                task.index, task.fraction = task.index + 1, 0.0
                if task.index == 2:
                    task.read_clock = task.control.start_rows(lambda t=task: min(1, t.fraction), 0)
                elif task.index == 3:
                    task.control.end_rows()
                elif task.index == 4:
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
    for costs in STATISTICS, PASS:
        for counts in (64, 0, 0), (64, 3, 0), (16, 1, 0), (64, 3, 16):
            names = "worker_count", "slow_count", "killed_count"
            times, work = measure_attempts(costs, 40, **dict(zip(names, counts, strict=True)))
            seconds = sorted(sum(costs.owner) * item for item in times)
            values = statistics.mean(seconds), seconds[math.floor(0.9 * len(seconds))], seconds[-1]
            values += statistics.mean(work), max(work)
            print(costs.phase, *counts, *(f"{item:.2f}" for item in values))
