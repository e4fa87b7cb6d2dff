"""Servers that are paused, slow, full, corrupt or replaced, and deletions that arrive late."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.faults import injection, messages
from tests.faults.client import (
    PROGRESS_TIMEOUT,
    RecordedClient,
    require_success,
    run_dualgap,
    wait_until,
)
from tests.faults.proxy import CLIENT, Capture, Rule
from tests.faults.reference import list_partitions

SMALL_DISK_SIZE = 256 << 20


def restart_server(scenario, server, is_empty=False, **start_options):
    cluster = scenario.cluster
    cluster.kill_nodes([server])
    wait_until(lambda: not scenario.get_nodes()[server]["is_live"], f"the absence of {server}")
    if is_empty:
        cluster.replace_disk(server)
    cluster.start_nodes([server], **start_options)
    scenario.wait_for_live_nodes()
    scenario.wait_for_repair()


def test_rounds_continue_while_any_one_server_is_paused(open_proxied_scenario):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        for server in cluster.list_nodes("server"):
            cluster.pause_nodes([server])
            scenario.wait_for_rounds(5)
            cluster.resume_nodes([server])


def test_every_server_can_be_replaced_by_an_empty_one(open_proxied_scenario):
    with open_proxied_scenario() as scenario:
        cluster, version = scenario.cluster, scenario.certify_model()["version"]
        scenario.wait_for_repair()
        with scenario.run_endless_job():
            for server in cluster.list_nodes("server"):
                restart_server(scenario, server, is_empty=True)
        require_success(scenario.client.download_model(scenario.model, version))
        require_success(scenario.client.audit_version(scenario.model, version))


def test_status_reports_three_replicas_only_after_repair(open_launched_scenario):
    """With three servers, each must hold the rows before the next one can be replaced."""
    with open_launched_scenario(worker_count=1) as scenario:
        cluster = scenario.cluster
        scenario.certify_model()
        scenario.wait_for_repair()
        for server in cluster.list_nodes("server"):
            restart_server(scenario, server, is_empty=True)
            assert injection.measure_directory_size(cluster.data_directories[server] / "blobs")
        scenario.audit_head()


def test_status_never_reports_three_replicas_with_two_servers(open_launched_scenario):
    with open_launched_scenario(worker_count=1) as scenario:
        cluster = scenario.cluster
        scenario.certify_model()
        faults = (
            (cluster.kill_nodes, cluster.start_nodes),
            (cluster.pause_nodes, cluster.resume_nodes),
        )
        for stop_nodes, restore_nodes in faults:
            scenario.wait_for_repair()
            stop_nodes(["server-0"])
            for _ in range(5):
                assert scenario.client.get_status()["under_replicated_blob_count"] != 0
            restore_nodes(["server-0"])
        scenario.audit_head()


def test_open_import_survives_the_replacement_of_every_server(open_proxied_scenario, tmp_path):
    """The rows are written before the first replacement, and committed after the last."""
    directory = tmp_path / "open"
    run_dualgap(
        "generate", directory, "--rows=4000", "--features=200", "--partitions=2", "--seed=2"
    )
    paths = list_partitions(directory)
    arguments = ["import", *paths, "--dataset=open", f"--retry-timeout={PROGRESS_TIMEOUT}"]
    request = {"dataset": "open", "files": [path.name for path in paths]}
    with open_proxied_scenario() as scenario, ThreadPoolExecutor(1) as executor:
        cluster, network = scenario.cluster, scenario.cluster.network
        scenario.datasets["open"] = directory
        leader = scenario.get_leader()
        follower_urls = [url for node_id, url in cluster.urls.items() if node_id != leader]
        client = RecordedClient(follower_urls, scenario.client.writer)
        with network.capture_requests(Capture(messages.IMPORT_COMMIT, is_removing=True)) as commits:
            result = executor.submit(client.run_once, "import", arguments, request)
            wait_until(lambda: commits.requests, "the commit request of the import")
            for server in cluster.list_nodes("server"):
                restart_server(scenario, server, is_empty=True)
            # After a failover, the client reaches the leader without passing a proxy.
            assert not result.done() or scenario.get_leader() != leader
        require_success(result.result())
        scenario.certify_model("open")
        scenario.audit_head()


def test_slow_and_then_full_server_is_skipped(open_proxied_scenario, click_directory, tmp_path):
    if not injection.can_mount_small_disk(tmp_path):
        pytest.skip("a full disk needs a mount namespace")
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster, client = scenario.cluster, scenario.client
        server = cluster.wait_for_message(messages.UPDATE_SLICE)
        with injection.slow_down_node(cluster, server, factor=20):
            scenario.wait_for_rounds(10)
        directory = cluster.data_directories[server]
        prefix = injection.create_small_disk_prefix(directory, SMALL_DISK_SIZE)
        restart_server(scenario, server, command_prefix=prefix)
        injection.fill_small_disk(cluster, server, SMALL_DISK_SIZE)
        wait_until(
            lambda: scenario.get_nodes()[server]["free_byte_count"] < 16 << 20, "a full disk"
        )
        require_success(client.import_files("full-disk", list_partitions(click_directory)[:2]))
        scenario.wait_for_rounds(10)
        cluster.require_running_nodes()
        # The restart unmounts the full disk, so the server returns with its old one.
        restart_server(scenario, server)
        require_success(client.read_dataset("full-disk"))


def test_corrupt_replicas_are_never_served(open_proxied_scenario):
    """Corrupt a running server and worker, then restart both so that they read their disks."""
    with open_proxied_scenario() as scenario:
        cluster, version = scenario.cluster, scenario.certify_model()["version"]
        with scenario.run_endless_job():
            server = cluster.wait_for_message(messages.WITNESS_RECORD_UPDATE)
            for node_id, name in (server, "blobs"), (server, "marks"), ("worker-0", "cache"):
                injection.corrupt_files(cluster.data_directories[node_id] / name)
            require_success(scenario.client.audit_version(scenario.model, version))
            cluster.kill_nodes([server, "worker-0"])
            cluster.start_nodes([server, "worker-0"])
            scenario.wait_for_live_nodes()
            scenario.wait_for_repair()
            scenario.wait_for_all_workers()
        require_success(scenario.client.download_model(scenario.model, version))


def test_late_deletion_spares_reimported_file_and_downloads(open_proxied_scenario, tmp_path):
    directory = tmp_path / "window"
    run_dualgap(
        "generate", directory, "--rows=4000", "--features=200", "--partitions=1", "--seed=1"
    )
    with open_proxied_scenario() as scenario:
        cluster, network, client = scenario.cluster, scenario.cluster.network, scenario.client
        scenario.datasets["window"] = directory
        with network.capture_requests(Capture(messages.BLOB_WRITE, [CLIENT])) as writes:
            require_success(client.import_files("window", list_partitions(directory)))
        pattern = messages.create_deletion_pattern(writes.requests[0][1])
        with scenario.run_endless_job():
            with (
                network.apply_rule(
                    Rule([CLIENT], cluster.list_nodes("server"), messages.DOWNLOAD)
                ) as downloads,
                network.capture_requests(Capture(pattern, is_removing=True)) as deletions,
            ):
                wait_until(lambda: downloads.match_count, "a download")
                require_success(client.delete_dataset("window"))
                client.read_dataset("window")
                wait_until(lambda: len(dict(list(deletions.requests))) >= 3, "three deletions")
                require_success(client.import_files("window", list_partitions(directory)))
            late_requests = list(deletions.requests)
            assert network.replay_requests(late_requests, PROGRESS_TIMEOUT) == len(late_requests)
            wait_until(lambda: downloads.replies, "the reply to a delayed download")
        scenario.certify_model("window")
        scenario.audit_head()
        require_success(client.read_dataset("window"))
