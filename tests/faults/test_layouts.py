"""Short histories on SQLite and with TLS. The other fault tests use etcd without TLS."""

import contextlib
import shutil

import psutil
import pytest
from msgspec.structs import replace

from tests.faults.checker import check_history
from tests.faults.client import wait_until
from tests.faults.clusters import ProxiedCluster
from tests.faults.conftest import run_scenario
from tests.faults.history import History, load_history
from tests.faults.power_loss import LoopDisks, can_mount_image

WORKER_COUNT = 3


@pytest.fixture
def open_layout_scenario(click_directory, tmp_path):
    """The body runs during a job, after the faults that all layouts tolerate."""

    @contextlib.contextmanager
    def open_scenario(**layout):
        cluster = ProxiedCluster(tmp_path / "cluster", WORKER_COUNT, **layout)
        with (
            contextlib.closing(cluster),
            run_scenario(cluster, click_directory, tmp_path, "clicks") as scenario,
        ):
            with scenario.run_endless_job():
                fail_worker_and_leaders(scenario)
                yield scenario
            scenario.certify_model(warm_start=True)
            cluster.require_running_nodes()
        require_detected_forgeries(scenario)

    return open_scenario


def fail_worker_and_leaders(scenario):
    cluster, leader = scenario.cluster, scenario.get_leader()
    rules = cluster.isolate_nodes(["worker-0"])
    scenario.wait_for_complete_round(["worker-0"])
    cluster.pause_nodes([leader])
    scenario.wait_for_other_leader(leader)
    scenario.wait_for_rounds()
    cluster.network.remove_rules(*rules)
    cluster.resume_nodes([leader])
    rules = cluster.isolate_nodes([leader := scenario.get_leader()])
    scenario.wait_for_other_leader(leader)
    scenario.wait_for_rounds()
    cluster.network.remove_rules(*rules)


def kill_all_processes(cluster):
    """SQLite's writer processes are outside their nodes' process groups."""

    def has_exited(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
            return process.status() == psutil.STATUS_ZOMBIE
        return True

    cluster.pause_nodes(cluster.list_nodes())
    children = [item for pid in cluster.pids.values() for item in psutil.Process(pid).children()]
    wait_until(lambda: all(map(has_exited, children)), "the exit of the child processes")
    cluster.kill_nodes(cluster.list_nodes())


def require_detected_forgeries(scenario):
    """Negative controls: the recorded history has enough responses to expose each forgery."""
    history = load_history(scenario.client.writer.directory)
    reads = [
        item for item in history.select_successes("read") if item.request["selector"] == "latest"
    ]
    first, last = reads[0], reads[-1]
    stale_read = replace(first, start=last.end + 1, end=last.end + 2)
    events = [
        replace(item, request=item.request | {"l2": "11/n"}) if item.kind == "submit" else item
        for item in history.events
    ]
    report = check_history(History(history.directory, [*events, stale_read]), scenario.datasets)
    assert {"stale_read", "primal_below_objective"} <= report.violations.keys()


def test_sqlite_keeps_its_commits_after_a_crash_and_a_rollback_of_the_store(
    open_layout_scenario, tmp_path
):
    with open_layout_scenario(server_count=2, member_count=0) as scenario:
        cluster, store_directory = scenario.cluster, scenario.cluster.sqlite_path.parent
        kill_all_processes(cluster)
        shutil.copytree(store_directory, tmp_path / "old-store")
        cluster.start_nodes(cluster.list_nodes())
        cluster.wait_until_ready(cluster.list_nodes())
        scenario.wait_for_rounds()
        kill_all_processes(cluster)
        shutil.rmtree(store_directory)
        shutil.copytree(tmp_path / "old-store", store_directory)
        cluster.start_nodes(cluster.list_nodes())


def test_sqlite_keeps_its_commits_after_a_power_loss(click_directory, tmp_path):
    """The only server loses its unsynced writes, and no other node keeps a cache."""
    if not can_mount_image(tmp_path):
        pytest.skip("a power loss needs root, mkfs.ext4 and a loop device")
    cluster = ProxiedCluster(tmp_path / "cluster", 1, server_count=1, member_count=0)
    with contextlib.closing(cluster):
        cluster.wait_until_ready(cluster.list_nodes())
        disks = LoopDisks(cluster, ["server-0"])
        others = cluster.list_nodes("coordinator", "worker")
        with (
            run_scenario(cluster, click_directory, tmp_path, "clicks") as scenario,
            scenario.run_endless_job(),
        ):
            disks.cut_power()
            cluster.kill_nodes(others)
            cluster.replace_disk("worker-0")
            cluster.start_nodes(others)
            disks.start_nodes()


def test_tls_cluster_keeps_its_commits_after_the_loss_of_a_machine(open_layout_scenario):
    with open_layout_scenario(server_count=3, has_tls=True) as scenario:
        cluster, node_ids = scenario.cluster, ["metadata-0", "server-0"]
        cluster.wait_until_ready(cluster.list_nodes())
        scenario.wait_for_repair()
        cluster.kill_nodes(node_ids)
        scenario.wait_for_rounds()
        for node_id in node_ids:
            cluster.replace_disk(node_id)
        cluster.start_nodes(node_ids)
        cluster.wait_until_ready(node_ids)
        scenario.wait_for_repair()
