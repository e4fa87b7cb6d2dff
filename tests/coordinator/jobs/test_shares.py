"""Which blocks move between attempts, in the simulator. All times are virtual."""

import asyncio
from collections import Counter

import pytest

from dualgap.coordinator.jobs.block_loader import BlockLoader
from dualgap.coordinator.jobs.worker_pool import WorkerPool
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.scheduling.timing import SECONDS_PER_COST
from dualgap.training.messages import CacheBlocks, LoadBlocks, MoveBlocks, RunAttempt
from dualgap.worker.node import HANDOVER_TIMEOUT
from tests.coordinator.jobs.experiments import WORKER_COUNT, Experiment
from tests.coordinator.jobs.support import ENDLESS
from tests.simulation.network import LOST, MemoryNetwork
from tests.simulation.runner import wait_until
from tests.simulation.workload import Workload

BLOCK_COUNT = 160
EQUAL_COUNT = BLOCK_COUNT // WORKER_COUNT


class ShareExperiment(Experiment):
    """block_counts has, for each pass since the last job began, the called workers' blocks."""

    def __init__(self, monkeypatch, seed):
        super().__init__(monkeypatch, seed, "huge")
        self.machine = self.cluster.machines["worker-0"]
        self.block_counts, self.load_counts = {}, Counter()
        call = MemoryNetwork.call

        def record_call(network, address, request, timeout):
            if isinstance(request, RunAttempt) and request.phase != "evaluation":
                counts = self.block_counts.setdefault(request.round, Counter())
                counts[address] = sum(len(group.block_ids) for group in request.groups)
            elif isinstance(request, LoadBlocks):
                self.load_counts[address] += len(request.blocks)
            return call(network, address, request, timeout)

        monkeypatch.setattr(MemoryNetwork, "call", record_call)

    def get_job(self):
        return self.states[-1].jobs[-1]

    def list_counts(self):
        return [counts["worker-0"] for counts in self.block_counts.values()]

    def list_included_counts(self):
        return [record.included_workers for record in self.states[-1].list_rounds(self.get_job())]

    async def run_job(self, name, gap=0.002):
        self.block_counts.clear()
        return await super().run_job(name, gap)

    async def wait_for_rounds(self, count):
        count += self.get_job().round_count
        await wait_until(lambda: self.get_job().round_count >= count)

    async def wait_for_attempt(self):
        """Return the round of the next attempt, while its requests are in flight."""
        event = asyncio.Event()

        def notify(source, target, name):
            if name == "RunAttempt" and self.block_counts.keys() - rounds:
                self.cluster.scheduler.schedule_event(loop, 0.0, event.set)

        loop, rounds = asyncio.get_running_loop(), set(self.block_counts)
        self.cluster.bus.send_observers.append(notify)
        await event.wait()
        self.cluster.bus.send_observers.remove(notify)
        return max(self.block_counts)

    def run_during_job(self, apply_faults, prepare=None):
        async def run_test():
            await wait_until(lambda: self.states[-1].datasets)
            await asyncio.sleep(3.0)
            if prepare:
                await prepare()
            self.block_counts.clear()
            options = JobOptions("endless", "endless", ("window",), **ENDLESS)
            await self.simulation.client.send_change(api.SubmitJob(options))
            await self.wait_for_rounds(6)
            self.load_counts.clear()
            await apply_faults()
            await self.simulation.client.send_change(api.CancelJob("endless"))

        self.simulation.run_scenario(run_test)


def assume_long_passes(monkeypatch):
    """The rows then suggest 7 s for a pass, as at the target size."""

    def create_pool(pool, *arguments):
        initialize(pool, *arguments)
        pool._cost = 7 * WORKER_COUNT / SECONDS_PER_COST

    initialize = WorkerPool.__init__
    monkeypatch.setattr(WorkerPool, "__init__", create_pool)


@pytest.fixture
def experiment(monkeypatch):
    return ShareExperiment(monkeypatch, seed=0)


def test_pause_of_under_one_deadline_moves_nothing(experiment):
    async def pause_worker():
        deadline_seconds = experiment.get_job().recent_rounds[-1].deadline_seconds
        for _ in range(3):
            experiment.machine.loop.pause_count += 1
            await asyncio.sleep(0.8 * deadline_seconds)
            experiment.machine.loop.resume_process()
            await experiment.wait_for_rounds(3)
        assert min(experiment.list_included_counts()) == WORKER_COUNT - 1
        assert not experiment.load_counts

    experiment.run_during_job(pause_worker)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_stalls_of_workers_with_many_rows_move_nothing(experiment, monkeypatch, has_new_leader):
    """The rows suggest 7 s for a pass, as at the target size, and stalls last 5.5 s."""

    async def stall_workers():
        for machine in experiment.cluster.list_machines("worker")[:3]:
            if has_new_leader:
                (leader,) = experiment.cluster.list_leaders()
                leader.begin_outage(loses_power=False)
                leader.end_outage()
            machine.loop.pause_count += 1
            await asyncio.sleep(5.5)
            machine.loop.resume_process()
            await experiment.wait_for_rounds(2)
        assert {count for item in experiment.block_counts.values() for count in item.values()} == {
            EQUAL_COUNT
        }

    assume_long_passes(monkeypatch)
    monkeypatch.setitem(ENDLESS, "method", "anchored")
    monkeypatch.setattr("dualgap.scheduling.deadlines.MIN_BACKUP_PASS_OWNER_COUNT", 0)
    experiment.run_during_job(stall_workers)
    assert not experiment.evicted_ids


def test_different_slow_worker_in_each_round_moves_nothing(experiment):
    async def rotate_straggler():
        for machine in 2 * experiment.cluster.list_machines("worker"):
            machine.loop.slowdown_factor = 5
            await experiment.wait_for_rounds(1)
            machine.loop.slowdown_factor = 1
        assert not experiment.load_counts

    experiment.run_during_job(rotate_straggler)


@pytest.mark.parametrize("delay", [5.0, LOST], ids=["delayed", "dropped"])
def test_worker_that_misses_one_attempt_keeps_its_share(experiment, monkeypatch, delay):
    def delay_request(source, target, name):
        is_delayed = (target, name) == ("worker-0", "RunAttempt")
        return delay if is_delayed and experiment.get_job().round_count == 3 else 0

    async def check_rounds():
        assert experiment.list_included_counts()[2:5] == [8, 7, 8]
        assert set(experiment.list_counts()) == {EQUAL_COUNT}

    # Half of all losses would also reset the connection, which is a failed call and not a miss.
    monkeypatch.setattr(experiment.cluster.bus, "reset_call", lambda *arguments: None)
    experiment.cluster.bus.rules.append(delay_request)
    experiment.run_during_job(check_rounds)


@pytest.mark.parametrize("count", [1, 2])
def test_rows_of_killed_workers_miss_one_pass(experiment, count):
    async def kill_workers():
        machines = experiment.cluster.list_machines("worker")[:count]
        round_number = await experiment.wait_for_attempt()
        for machine in machines:
            machine.begin_outage(loses_power=False)
        await wait_until(lambda: experiment.load_counts)
        assert experiment.get_job().round_count < round_number
        await experiment.wait_for_rounds(3)
        counts = experiment.block_counts[round_number + 1]
        assert (len(counts), counts.total()) == (WORKER_COUNT - count, BLOCK_COUNT)
        assert sum(experiment.load_counts[key] for key in counts) == count * EQUAL_COUNT

    experiment.run_during_job(kill_workers)


def test_blocks_of_workers_that_are_killed_after_their_reports_move_at_once(
    experiment, monkeypatch
):
    def delay_report(source, target, name):
        return 2.0 * ((source, name) == ("worker-7", "RunAttemptReply"))

    async def kill_workers():
        experiment.cluster.bus.rules.append(delay_report)
        round_number = await experiment.wait_for_attempt()
        await asyncio.sleep(0.5)
        experiment.cluster.bus.rules.clear()
        for machine in experiment.cluster.list_machines("worker")[:2]:
            machine.begin_outage(loses_power=False)
        await experiment.wait_for_rounds(2)
        counts = experiment.block_counts[round_number + 1]
        assert (len(counts), counts.total()) == (WORKER_COUNT - 2, BLOCK_COUNT)

    assume_long_passes(monkeypatch)
    experiment.run_during_job(kill_workers)


def test_slow_loader_does_not_delay_the_pass_after_a_quarter_was_killed(experiment, monkeypatch):
    """As at the target size, each survivor loads many batches of 2 s. One needs 12 s for each."""

    def delay_load(source, target, name):
        return (name == "LoadBlocksReply") * (12.0 if source == "worker-7" else 2.0)

    async def kill_workers():
        monkeypatch.setattr("dualgap.scheduling.assignment.MIN_BATCH_BYTES", 1)
        monkeypatch.setattr("dualgap.scheduling.assignment.MAX_BATCH_BYTES", 1)
        experiment.cluster.bus.rules.append(delay_load)
        round_number = await experiment.wait_for_attempt()
        for machine in experiment.cluster.list_machines("worker")[:2]:
            machine.begin_outage(loses_power=False)
        start_time = experiment.cluster.scheduler.time
        await experiment.wait_for_attempt()
        assert experiment.cluster.scheduler.time - start_time < 25
        await experiment.wait_for_rounds(1)
        assert experiment.block_counts[round_number + 1].total() == BLOCK_COUNT
        experiment.cluster.bus.rules.clear()

    assume_long_passes(monkeypatch)
    monkeypatch.setattr("dualgap.scheduling.timing.MIN_DEADLINE_SECONDS", 60.0)
    experiment.run_during_job(kill_workers)


def test_blocks_of_killed_workers_go_to_those_that_have_finished_their_pass(monkeypatch):
    async def kill_workers():
        round_number = await experiment.wait_for_attempt()
        for machine in experiment.cluster.list_machines("worker")[:2]:
            machine.begin_outage(loses_power=False)
        await wait_until(lambda: experiment.load_counts)
        key_count = sum(map(len, list_cached_keys(experiment)))
        await experiment.wait_for_rounds(3)
        rounds = experiment.states[-1].list_rounds(experiment.get_job())
        assert not any(record.unevaluated_block_count for record in rounds[round_number - 1 :])
        assert sum(map(len, list_cached_keys(experiment))) <= key_count + EQUAL_COUNT / 2

    monkeypatch.setattr("dualgap.scheduling.deadlines.MIN_BACKUP_PASS_OWNER_COUNT", 0)
    monkeypatch.setitem(ENDLESS, "method", "anchored")
    experiment = ShareExperiment(monkeypatch, seed=0)
    experiment.run_during_job(kill_workers)


def test_stopping_worker_hands_over_its_blocks_and_no_pass_omits_a_row(experiment):
    async def stop_worker():
        start_time = experiment.cluster.scheduler.time
        await experiment.machine.hand_over_blocks()
        assert experiment.cluster.scheduler.time < start_time + 1
        experiment.machine.begin_outage(loses_power=False)
        await experiment.wait_for_rounds(3)
        assert experiment.list_counts()[-1] == 0
        rounds = zip(
            experiment.list_included_counts(), experiment.block_counts.values(), strict=False
        )
        for included_count, counts in rounds:
            assert (included_count, counts.total()) == (len(counts), BLOCK_COUNT)

    experiment.run_during_job(stop_worker)


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_stopping_worker_does_not_wait_if_no_handover_is_possible(experiment, role):
    async def stop_cluster():
        machines, start_time = (
            experiment.cluster.list_machines(role),
            experiment.cluster.scheduler.time,
        )
        for machine in machines * (role == "coordinator"):
            machine.begin_outage(loses_power=False)
        workers = experiment.cluster.list_machines("worker")
        await asyncio.gather(*(machine.hand_over_blocks() for machine in workers))
        assert experiment.cluster.scheduler.time < start_time + HANDOVER_TIMEOUT / 4
        for machine in machines * (role == "coordinator"):
            machine.end_outage()

    experiment.run_during_job(stop_cluster)


@pytest.mark.parametrize("is_replacement", [False, True])
def test_added_worker_contributes_within_two_rounds(experiment, is_replacement):
    async def stop_worker():
        experiment.machine.begin_outage(loses_power=False)
        experiment.machine.disks[0].restore_snapshot({})
        await asyncio.sleep(3.0)

    async def start_worker():
        if is_replacement:
            await stop_worker()
        experiment.machine.end_outage()
        await wait_until(lambda: experiment.machine.node)
        await wait_until(lambda: experiment.machine.node.blobs.server_set.servers)
        round_number = max(experiment.block_counts)
        await experiment.wait_for_rounds(3)
        count = experiment.block_counts[round_number + 2]["worker-0"]
        assert count == pytest.approx(EQUAL_COUNT, abs=3)

    experiment.run_during_job(start_worker, None if is_replacement else stop_worker)


def test_slow_worker_keeps_a_small_share_and_regains_it_when_it_recovers(experiment):
    async def slow_down_worker():
        experiment.machine.loop.slowdown_factor = 12
        await experiment.wait_for_rounds(30)
        assert 0 < min(experiment.list_counts()) <= experiment.list_counts()[-1] < EQUAL_COUNT / 2
        experiment.machine.loop.slowdown_factor = 1
        await experiment.wait_for_rounds(30)
        assert experiment.list_counts()[-1] > 0.6 * EQUAL_COUNT

    experiment.run_during_job(slow_down_worker)
    assert not experiment.evicted_ids


@pytest.mark.parametrize("seed", [4, 5, 7, 8, 11])
def test_very_slow_worker_is_never_evicted(monkeypatch, seed):
    experiment = ShareExperiment(monkeypatch, seed)

    async def run_job():
        experiment.machine.loop.slowdown_factor = 20
        await experiment.run_job("first", gap=1e-6)

    experiment.simulation.run_scenario(run_job)
    assert not experiment.evicted_ids
    assert 0 < experiment.list_counts()[-1] < EQUAL_COUNT / 2


def test_worker_whose_solver_hangs_is_evicted(experiment):
    """Its heartbeats continue, and it waits for no server."""

    async def hang_solver():
        experiment.machine.loop.slowdown_factor = 1e9  # It applies to the calls in threads.
        await experiment.wait_for_rounds(15)
        assert experiment.evicted_ids[:1] == ["worker-0"]
        experiment.machine.begin_outage(loses_power=False)

    experiment.run_during_job(hang_solver)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_slow_worker_has_its_small_share_in_the_next_job(experiment, has_new_leader):
    async def run_jobs():
        experiment.machine.loop.slowdown_factor = 20
        await experiment.run_job("first", gap=1e-6)
        (leader,) = experiment.cluster.list_leaders()
        await asyncio.sleep(1.0)
        if has_new_leader:
            leader.begin_outage(loses_power=False)
            await wait_until(experiment.cluster.list_leaders)
            leader.end_outage()
        await experiment.run_job("second", gap=0.05)
        assert 0 < experiment.list_counts()[0] < EQUAL_COUNT / 2

    experiment.simulation.run_scenario(run_jobs)
    assert not experiment.evicted_ids


@pytest.mark.parametrize(("slowdown", "keeps_share"), [(2, True), (8, False)])
def test_first_pass_omits_no_row_and_blocks_move_only_if_it_confirms_slow_statistics(
    experiment, slowdown, keeps_share
):
    async def run_job():
        for machine in experiment.cluster.list_machines("worker"):
            machine.loop.slowdown_factor = 20  # Three rounds then exceed the minimum deadline.
        experiment.slow_down_worker(lambda _: True, 20 * slowdown, 20)
        await experiment.run_job("first")
        statistics, first_pass, second_pass = experiment.list_counts()[:3]
        assert statistics == first_pass == EQUAL_COUNT
        expected_counts = [EQUAL_COUNT] if keeps_share else range(1, EQUAL_COUNT // 2)
        assert second_pass in expected_counts, experiment.list_counts()
        assert experiment.block_counts[3].total() == BLOCK_COUNT
        rounds = experiment.states[-1].list_rounds(experiment.get_job())
        assert slowdown == 2 or not rounds[1].unevaluated_block_count

    experiment.simulation.run_scenario(run_job)


def test_first_warm_pass_omits_no_row_of_a_slow_worker_whose_share_then_falls(experiment):
    async def run_jobs():
        simulation = experiment.simulation
        for machine in experiment.cluster.list_machines("worker"):
            machine.loop.slowdown_factor = 20  # Three rounds then exceed the minimum deadline.
        await experiment.run_job("first", gap=0.05)
        workload = Workload(experiment.cluster, simulation.history, simulation.client)
        await workload._import_partitions("window", ["large"])
        experiment.block_counts.clear()
        experiment.machine.loop.slowdown_factor = 100
        options = JobOptions("second", "first", ("window",), gap=1e-6, warm_start=True)
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: len(experiment.block_counts) > 3)
        await simulation.client.send_change(api.CancelJob("second"))
        statistics, first_pass, second_pass = experiment.list_counts()[:3]
        assert min(statistics, first_pass) >= EQUAL_COUNT
        assert 0 < second_pass < EQUAL_COUNT / 2, experiment.list_counts()
        rounds = experiment.states[-1].list_rounds(experiment.get_job())
        assert not rounds[1].unevaluated_block_count

    experiment.simulation.run_scenario(run_jobs)


@pytest.mark.parametrize("loses_moves", [False, True])
def test_blocks_of_a_slightly_slow_worker_move_between_long_jobs(
    experiment, monkeypatch, loses_moves
):
    async def run_jobs():
        for machine in experiment.cluster.list_machines("worker"):
            machine.loop.slowdown_factor = 20
        experiment.machine.loop.slowdown_factor = 32
        experiment.cluster.bus.rules.append(
            lambda source, target, name: LOST if loses_moves and name == "MoveBlocks" else 0
        )
        await experiment.run_job("first", gap=0.002)
        assert set(experiment.list_counts()) == {EQUAL_COUNT}
        await asyncio.sleep(5.0)
        assert any(isinstance(call, MoveBlocks) for _, call, _ in experiment.calls) != loses_moves
        await experiment.run_job("second", gap=0.05)
        assert 0.5 * EQUAL_COUNT < experiment.list_counts()[0] < 0.85 * EQUAL_COUNT
        assert experiment.block_counts[1].total() == BLOCK_COUNT
        reports = [reply for _, call, reply in experiment.calls if isinstance(call, LoadBlocks)]
        assert any(report.byte_count for report in reports) == loses_moves

    assume_long_passes(monkeypatch)
    experiment.simulation.run_scenario(run_jobs)


@pytest.mark.parametrize("fault", [None, "worker", "leader"])
@pytest.mark.parametrize("delay", [0.0, 0.02, 0.5])
def test_warm_job_may_start_while_blocks_move(experiment, monkeypatch, delay, fault):
    """The simulator verifies the second job's duals and gap."""

    def delay_messages(source, target, name):
        if name == "MoveBlocks":
            targets.append(target)
            return delay * (len(targets) % 2)
        return delay * (bool(targets) and name == "ReadExtents" and source.startswith("worker"))

    async def run_jobs():
        cluster = experiment.cluster
        for machine in cluster.list_machines("worker"):
            machine.loop.slowdown_factor = 20
        experiment.machine.loop.slowdown_factor = 32
        cluster.bus.rules.append(delay_messages)
        await experiment.run_job("first", gap=0.002)
        await wait_until(lambda: targets)
        if fault:
            (leader,) = cluster.list_leaders()
            machine = leader if fault == "leader" else cluster.machines[targets[-1]]
            machine.begin_outage(loses_power=False)
            machine.end_outage()
        options = JobOptions("second", "first", ("window",), gap=0.001, warm_start=True)
        await experiment.simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not experiment.states[-1].find_job("second").is_active)
        assert experiment.states[-1].find_job("second").state == "certified"
        assert len(experiment.evicted_ids) <= (fault == "worker")

    targets = []
    assume_long_passes(monkeypatch)
    experiment.simulation.run_scenario(run_jobs)


def test_evicted_worker_takes_part_in_every_later_job(experiment):
    def delay_requests(source, target, name):
        return 5.0 * ((target, name) == ("worker-0", "RunAttempt"))

    async def run_jobs():
        experiment.cluster.bus.rules.append(delay_requests)
        for index in range(3):
            await experiment.run_job(f"failing-{index}", gap=1e-6)
            assert max(experiment.list_counts()) > 0
        assert set(experiment.evicted_ids) == {"worker-0"}
        experiment.cluster.bus.rules.clear()
        for index in range(3):
            rounds = await experiment.run_job(f"healthy-{index}", gap=0.05)
            assert rounds[-1].included_workers in (0, WORKER_COUNT)
            assert experiment.list_counts()[-1] > 0

    experiment.simulation.run_scenario(run_jobs)


def list_cached_keys(experiment):
    machines = experiment.cluster.list_machines("worker")
    return [machine.node._block_cache.list_keys() for machine in machines if machine.node]


def test_spare_copies_are_fetched_between_jobs_and_take_over(experiment):
    async def run_first_job():
        await experiment.run_job("first", gap=0.05)
        assert not any(isinstance(request, CacheBlocks) for _, request, _ in experiment.calls)
        await asyncio.sleep(5.0)
        counts = Counter(key for keys in list_cached_keys(experiment) for key in keys)
        assert [*counts.values()] == [2] * BLOCK_COUNT

    async def kill_worker():
        experiment.machine.begin_outage(loses_power=False)
        key_count = sum(map(len, list_cached_keys(experiment)))
        await experiment.wait_for_rounds(3)
        assert experiment.load_counts.total() == EQUAL_COUNT
        assert sum(map(len, list_cached_keys(experiment))) <= key_count + 4

    experiment.run_during_job(kill_worker, run_first_job)


def test_slow_worker_delays_no_spare_copy_of_another(experiment, monkeypatch):
    async def run_job():
        await experiment.run_job("first", gap=0.05)
        await asyncio.sleep(10.0)
        counts = [len(keys) for keys in list_cached_keys(experiment)]
        assert counts[0] < 1.5 * EQUAL_COUNT < min(counts[1:])

    monkeypatch.setattr("dualgap.coordinator.jobs.spare_copies.BATCH_BYTES", 1)
    experiment.cluster.bus.rules.append(
        lambda source, target, name: 3.0 * ((target, name) == ("worker-0", "CacheBlocks"))
    )
    experiment.simulation.run_scenario(run_job)


def test_restarted_workers_get_the_blocks_on_their_disks(experiment):
    """The disks are exchanged, so only their reports tell where the blocks are."""

    async def run_jobs():
        await experiment.run_job("first", gap=0.05)
        machines = experiment.cluster.list_machines("worker")
        keys, disks = list_cached_keys(experiment), [machine.disks for machine in machines]
        for machine in *experiment.cluster.list_machines("coordinator"), *machines:
            machine.begin_outage(loses_power=False)
            if machine.role == "worker":
                machine.disks = disks[machines.index(machine) - 1]
            machine.end_outage()
        await asyncio.sleep(5.0)
        await experiment.run_job("second", gap=0.05)
        assert sorted(map(sorted, list_cached_keys(experiment))) == sorted(map(sorted, keys))

    experiment.simulation.run_scenario(run_jobs)


def test_handover_may_end_while_an_attempt_is_planned(experiment, monkeypatch):
    async def confirm_when_attempt_starts(*arguments):
        await load_batch(*arguments)
        await attempt_start.wait()

    async def notify_loads(*arguments, **options):
        await wait_for_owners(*arguments, **options)
        attempt_start.set()
        attempt_start.clear()

    async def stop_worker():
        monkeypatch.setattr(BlockLoader, "_load_batch", confirm_when_attempt_starts)
        monkeypatch.setattr(WorkerPool, "wait_for_owners", notify_loads)
        await experiment.machine.hand_over_blocks()
        await experiment.wait_for_rounds(3)
        assert experiment.list_counts()[-1] == 0

    load_batch, wait_for_owners = BlockLoader._load_batch, WorkerPool.wait_for_owners
    attempt_start = asyncio.Event()
    experiment.run_during_job(stop_worker)
