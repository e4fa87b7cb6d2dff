"""How long a running job commits nothing after links break, or after a node is killed."""

import asyncio
import itertools

import pytest

from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.runtime.concurrency import get_loop_time
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import Scenario

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def measure_longest_pause(list_cuts, seconds=20.0):
    """list_cuts maps the cluster and its leader to pairs of address prefixes to disconnect.

    Also return the number of elections, and the nodes that were cut off at the end of the fault.
    """
    scenario = Scenario(
        0,
        coordinator_count=3,
        worker_count=4,
        activities=(),
        initial_partitions=("p2", "large"),
        read_seconds=50.0,
        constants={"training.planning.MIN_SHARD_FEATURES": 2},
    )
    simulation, results = Simulation(scenario), []
    cluster, states = simulation.cluster, simulation.history.states

    def get_round_count():
        return states[-1].find_job("job").round_count

    def list_cut_off_ids():
        (leader,) = cluster.list_leaders()
        return sorted(leader.node._leader._membership.cut_off_ids)

    async def run_job():
        await wait_until(lambda: states[-1].datasets)
        await asyncio.sleep(5)
        options = JobOptions("job", "model", ("window",), l2=1e-6, gap=1e-12, method="cocoa+")
        await simulation.client.send_change(api.SubmitJob(options))
        await wait_until(lambda: get_round_count() > 5)
        epoch, times = states[-1].root.epoch, [get_loop_time()]
        (leader,) = cluster.list_leaders()
        cuts = list_cuts(cluster, leader)

        def delay_messages(*message):
            links = list(itertools.permutations(message[:2]))
            return 1000 * any(all(map(str.startswith, link, cut)) for link in links for cut in cuts)

        cluster.bus.rules.append(delay_messages)
        while (now := get_loop_time()) < times[0] + seconds:
            round_count = get_round_count()
            await asyncio.sleep(0.02)
            times += [now] * (get_round_count() > round_count)
        pause = max(end - start for start, end in itertools.pairwise([*times, now]))
        results.extend([pause, states[-1].root.epoch - epoch, list_cut_off_ids()])
        cluster.bus.rules.clear()
        await wait_until(lambda: not list_cut_off_ids())
        for machine in cluster.machines.values():
            if machine.node is None:
                machine.end_outage()
        await simulation.client.send_change(api.CancelJob("job"))

    simulation.run_scenario(run_job)
    return results


@pytest.mark.parametrize("prefixes", [["metadata"], ["metadata", "coordinator"]])
def test_leader_that_is_cut_off_from_the_store_loses_its_nodes(prefixes):
    pause, election_count, _ = measure_longest_pause(
        lambda _, leader: [(leader.address, prefix) for prefix in prefixes]
    )
    assert pause <= 3.0 and election_count == 1


def test_killed_leader_is_replaced_at_once():
    pause, election_count, _ = measure_longest_pause(
        lambda _, leader: leader.begin_outage(loses_power=False) or [], 5.0
    )
    assert pause <= 1.3 and election_count == 1


def test_killed_server_loses_its_shard_at_once():
    pause, _, _ = measure_longest_pause(
        lambda cluster, _: cluster.machines["server-1"].begin_outage(loses_power=False) or [], 5.0
    )
    assert pause <= 0.4


@pytest.mark.parametrize("reached_count", [2, 3])
def test_leader_steps_down_if_its_workers_reach_no_server(reached_count):
    workers = [f"worker-{index}" for index in range(4)]
    pause, election_count, node_ids = measure_longest_pause(
        lambda _, leader: (
            [(worker, "server") for worker in workers[:reached_count]]
            + [(leader.address, worker) for worker in workers[reached_count:]]
        )
    )
    assert pause <= 4.5 and election_count == 1 and node_ids == workers[:reached_count]


@mark_known_issue("step-down-and-probes-are-sequential")
def test_commits_resume_within_three_seconds_if_the_leaders_workers_reach_no_server():
    pause, _, _ = measure_longest_pause(
        lambda _, leader: [
            *((f"worker-{index}", "server") for index in (0, 1)),
            *((leader.address, f"worker-{index}") for index in (2, 3)),
        ],
        seconds=8.0,
    )
    if pause > 3.0:
        raise KnownIssueError(f"{pause=:.1f} s")


@pytest.mark.parametrize(
    ("cuts", "expected_ids"),
    [
        ([("worker-1", "server"), ("worker-2", "server")], ["worker-1", "worker-2"]),
        ([("worker", "server-1")], ["server-1"]),
        ([("server-1", "server")], ["server-1"]),
        ([("worker-1", "server-2"), ("worker-2", "server-1")], ["worker-1", "worker-2"]),
    ],
)
def test_rounds_avoid_broken_links_to_servers(cuts, expected_ids):
    pause, election_count, node_ids = measure_longest_pause(lambda *_: cuts)
    assert pause <= 3.0 and election_count == 0 and node_ids == expected_ids


def test_commits_are_relayed_between_disconnected_servers():
    pause, election_count, _ = measure_longest_pause(
        lambda _, leader: [(leader.address, "server-0"), ("server-1", "server-2")]
    )
    assert pause <= 3.0 and election_count == 0
