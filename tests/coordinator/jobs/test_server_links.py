"""A server that sends heartbeats, but is cut off from other nodes, in the simulator."""

import asyncio
import itertools

import pytest

from dualgap.coordinator.jobs.server_links import select_cut_off_nodes
from dualgap.errors import ConnectError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.runtime.concurrency import get_loop_time
from dualgap.worker.attempt_control import ShardUnavailableError
from dualgap.worker.shard_exchange import ShardExchange
from tests.coordinator.jobs.support import run_job
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("unreachable_role", ["server", "worker"])
def test_job_starts_promptly_with_a_partly_connected_server(unreachable_role):
    simulation = Simulation(Scenario(0, server_count=5, activities=(), read_seconds=50.0))
    states, rules, durations = simulation.history.states, simulation.cluster.bus.rules, []

    def delay_messages(source, target, name):
        peers = {source, target} - {"server-0"}
        return 1000 * (source != target and len(peers) == 1 and unreachable_role in peers.pop())

    async def start_job():
        await wait_until(lambda: states[-1].datasets)
        await simulation.client.send_request(api.GetStatus())
        rules.append(delay_messages)
        start_time, job = get_loop_time(), asyncio.create_task(run_job(simulation, "job", gap=0.01))
        await wait_until(lambda: states[-1].jobs and states[-1].jobs[-1].round_count)
        durations.append(get_loop_time() - start_time)
        await asyncio.wait_for(job, 80.0)
        rules.clear()

    simulation.run_scenario(start_job)
    assert durations[0] <= 5


@pytest.mark.parametrize("slow_messages", [["PushUpdate"], ["PushUpdate", "GetIdentity"]])
def test_slow_workers_in_the_first_round_suspend_no_server(monkeypatch, slow_messages):
    simulation = Simulation(Scenario(0, server_count=5, activities=(), read_seconds=50.0))
    states, sent_names, suspensions = simulation.history.states, set(), []
    target = "dualgap.coordinator.jobs.shard_pool.ShardPool.suspend_server"
    monkeypatch.setattr(target, lambda *arguments: suspensions.append(arguments))

    def delay_messages(source, target, name):
        sent_names.add(name)
        for leader in simulation.cluster.list_leaders():
            suspensions.extend(leader.node._leader._membership.cut_off_ids)
        is_slow = source.startswith("worker") and name in slow_messages
        return 6.0 * (is_slow and not states[-1].jobs[-1].round_count)

    simulation.cluster.bus.rules.append(delay_messages)
    simulation.run_scenario(lambda: run_job(simulation, "job", gap=0.01))
    assert "ListReachableNodes" in sent_names and not suspensions


def test_one_failing_worker_of_two_suspends_no_server(monkeypatch):
    options = {"activities": (), "initial_partitions": ("large",), "read_seconds": 50.0}
    simulation, suspensions, failures = Simulation(Scenario(0, worker_count=2, **options)), [], []
    target = "dualgap.coordinator.jobs.shard_pool.ShardPool.suspend_server"
    monkeypatch.setattr(target, lambda *arguments: suspensions.append(arguments))

    async def push_or_fail(exchange, control, updates):
        if control.request.task_id == "worker-0" and control.request.round == 2:
            failures.append(address := control.addresses[0])
            raise ShardUnavailableError(address, "no route") from ConnectError("no route")
        await push_updates(exchange, control, updates)

    push_updates = ShardExchange.push_updates
    monkeypatch.setattr(ShardExchange, "push_updates", push_or_fail)
    simulation.run_scenario(lambda: run_job(simulation, "job", gap=0.01))
    assert failures and not suspensions


@pytest.mark.parametrize(
    ("is_broken", "expected_ids"),
    [
        (lambda worker, server: (worker, server) == (7, 3), {"w7"}),
        (lambda worker, server: server == 3 and worker < 20, {"s3"}),
        (lambda worker, server: server == 3 or worker == 7, {"s3", "w7"}),
        (lambda worker, server: {worker % 3, server % 3} == {1, 2}, {"s1", "s2", "s4", "s5"}),
        (lambda worker, server: True, set()),
    ],
)
def test_broken_links_remove_the_least_capacity(is_broken, expected_ids):
    pairs = itertools.product(range(60), range(6))
    links = {(f"w{worker}", f"s{server}") for worker, server in pairs if is_broken(worker, server)}
    worker_ids, server_ids = {f"w{key}" for key in range(60)}, {f"s{key}" for key in range(6)}
    assert select_cut_off_nodes(links, worker_ids, server_ids) == expected_ids


def run_rounds_with_zone_cut(worker_count, seconds=45.0):
    """Return the commit times of a job while zones 1 and 2 are disconnected. Each has a shard."""
    scenario = Scenario(
        0,
        coordinator_count=1,
        worker_count=worker_count,
        zone_count=3,
        activities=(),
        initial_partitions=("p2", "large"),
        read_seconds=50.0,
        constants={"training.planning.MIN_SHARD_FEATURES": 2},
    )
    simulation = Simulation(scenario)
    states, rules = simulation.history.states, simulation.cluster.bus.rules

    def delay_messages(source, target, name):
        node_ids = [key for key in (source, target) if key.startswith(("server", "worker"))]
        return 1000 * ({int(key[-1]) % 3 for key in node_ids} == {1, 2})

    async def run_rounds():
        await wait_until(lambda: states[-1].datasets)
        rules.append(delay_messages)
        options = JobOptions("job", "model", ("window",), l2=1e-6, gap=1e-12, method="cocoa+")
        await simulation.client.send_change(api.SubmitJob(options))
        await asyncio.sleep(seconds)
        records = (item for state in states for job in state.jobs for item in job.recent_rounds)
        times.extend({item.round: item.elapsed_seconds for item in records}.values())
        rules.clear()
        await simulation.client.send_change(api.CancelJob("job"))

    times = []
    simulation.run_scenario(run_rounds)
    return times


@pytest.mark.parametrize("worker_count", [3, 6])
def test_rounds_continue_with_a_cut_between_two_zones(worker_count):
    assert len(run_rounds_with_zone_cut(worker_count)) >= 20


def test_cut_between_two_zones_delays_only_the_first_round():
    times = [*run_rounds_with_zone_cut(3, 80.0), 80.0]  # The last round may still be waiting.
    assert max(end - start for start, end in itertools.pairwise(times)) <= 3.0
