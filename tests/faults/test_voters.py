"""Restarts of voters that need no operator: five of each kind, and the limits of three."""

import contextlib
import itertools
import time

import pytest

from tests.faults.client import wait_until
from tests.faults.clusters import LaunchedCluster, ProxiedCluster
from tests.faults.conftest import run_scenario
from tests.faults.history import load_history

WORKER_COUNT = 2


@contextlib.contextmanager
def report_outages(scenario):
    """Print the longest time in which no reader got an answer, and got no new version."""
    start_time = time.monotonic()
    yield
    end_time, history = time.monotonic(), load_history(scenario.client.writer.directory)
    reads = [event for event in history.select_successes("read") if event.end < end_time]
    version_times = {}
    for event in sorted(reads, key=lambda event: event.end):
        version_times.setdefault(event.response["version"], event.end)
    for name, times in ("read", [event.end for event in reads]), ("commit", version_times.values()):
        times = sorted([start_time, *(item for item in times if item > start_time), end_time])
        seconds = max(end - start for start, end in itertools.pairwise(times))
        print(f"longest_seconds_without_{name}={seconds:.2f}")


@pytest.fixture
def open_training_scenario(click_directory, tmp_path):
    @contextlib.contextmanager
    def open_scenario(voter_count):
        cluster = ProxiedCluster(tmp_path / "cluster", WORKER_COUNT, voter_count, voter_count)
        with (
            contextlib.closing(cluster),
            run_scenario(cluster, click_directory, tmp_path, "clicks") as scenario,
            scenario.run_endless_job(),
        ):
            cluster.wait_until_ready(cluster.list_nodes())
            with report_outages(scenario):
                yield scenario

    return open_scenario


def list_machine_nodes(index):
    return [f"metadata-{index}", f"server-{index}"]


@pytest.mark.parametrize("is_paused", [False, True])
def test_one_machine_is_down_while_others_restart(open_training_scenario, tmp_path, is_paused):
    """The leader fails with the first machine, and the first restart is simultaneous with that."""
    with open_training_scenario(5) as scenario:
        cluster, down = scenario.cluster, [*list_machine_nodes(0), scenario.get_leader()]
        old_disks = {key: cluster.copy_disk(key, tmp_path / key) for key in list_machine_nodes(2)}
        scenario.wait_for_rounds()
        (cluster.pause_nodes if is_paused else cluster.kill_nodes)(down)
        for index, disk in enumerate(["empty", "old", "own"], start=1):
            restarted = list_machine_nodes(index)
            cluster.kill_nodes(restarted)
            scenario.wait_for_rounds()
            for node_id in restarted if disk != "own" else ():
                cluster.replace_disk(node_id, old_disks.get(node_id))
            cluster.start_nodes(restarted)
            cluster.wait_until_ready(restarted)
            scenario.wait_for_rounds()
        (cluster.resume_nodes if is_paused else cluster.start_nodes)(down)
        cluster.wait_until_ready(cluster.list_nodes())
        scenario.wait_for_repair()


@pytest.mark.parametrize("voter_count", [3, 5])
def test_rolling_restart_needs_only_the_readiness_check(open_training_scenario, voter_count):
    with open_training_scenario(voter_count) as scenario:
        cluster = scenario.cluster
        for node_id in cluster.list_nodes():
            cluster.kill_nodes([node_id])
            cluster.start_nodes([node_id])
            cluster.wait_until_ready([node_id])


def test_five_voters_resume_after_a_power_loss_that_destroys_a_machine(open_training_scenario):
    with open_training_scenario(5) as scenario:
        cluster = scenario.cluster
        survivors = [key for key in cluster.list_nodes() if key not in list_machine_nodes(0)]
        cluster.kill_nodes(cluster.list_nodes())
        cluster.start_nodes(survivors)
        cluster.wait_until_ready(survivors)


def test_three_voters_name_the_nodes_to_start_and_then_recover(open_training_scenario):
    """Two members return without data, so the third can never have a quorum again."""
    with open_training_scenario(3) as scenario:
        cluster = scenario.cluster
        reader = scenario.create_client("coordinator-0")
        path = f"/v1/models/{scenario.model}/versions/latest"
        request = {"model": scenario.model, "selector": "latest"}

        def wait_for_error(*texts):
            def has_texts():
                error = str(reader.send_once("read", "GET", path, request).response)
                return all(text in error for text in texts)

            wait_until(has_texts, f"an error with {texts}")
            assert cluster.read_readiness("coordinator-0")[0] == 503

        cluster.kill_nodes(["server-0", "server-1"])
        wait_for_error("start the servers", "server-0", "server-1")
        cluster.start_nodes(["server-0", "server-1"])
        cluster.wait_until_ready(cluster.list_nodes())
        members = ["metadata-0", "metadata-1"]
        cluster.kill_nodes(members)
        wait_for_error(*(f"node at http://127.0.0.1:{cluster.proxies[key]}" for key in members))
        for member in members:
            cluster.replace_disk(member)
        cluster.start_nodes(members)
        cluster.wait_until_ready(cluster.list_nodes())


def test_local_cluster_grows_from_three_voters_to_five(click_directory, tmp_path):
    with (
        contextlib.closing(LaunchedCluster(tmp_path / "cluster", WORKER_COUNT)) as cluster,
        run_scenario(cluster, click_directory, tmp_path, "clicks") as scenario,
        scenario.run_endless_job(),
    ):
        cluster.run_launcher("stop")
        cluster.run_launcher("start", "--servers", 5)
        assert len(cluster.list_nodes("metadata")) == 5
        scenario.wait_for_repair()
        cluster.kill_nodes(list_machine_nodes(0) + list_machine_nodes(1))
