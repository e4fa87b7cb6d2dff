"""Clients and coordinators of release 0.2.0 that remain after the other nodes' upgrade."""

import asyncio
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import pytest

from dualgap import Client, LocalCluster
from dualgap.client.connection import Connection
from dualgap.coordinator.conflict_reservations import RESERVATION_SECONDS
from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.node import changes
from dualgap.protocol.api import AddPartitions, GetClusterTag
from dualgap.worker.volume_markers import MARKER_NAME
from tests.compatibility.client_process import RETRY_TIMEOUT, ClientProcess
from tests.compatibility.mixed_cluster import MixedCluster, wait_until_ready
from tests.compatibility.releases import extract_release
from tests.compatibility.test_rolling_upgrade import write_rows
from tests.helpers import wait_until
from tests.ingest.support import write_lines
from tests.known_issues import KnownIssueError, mark_known_issue


@pytest.fixture
def python_command(cache):
    return extract_release("0.2.0", cache)


def test_window_slides_with_clients_of_both_releases(tmp_path, python_command):
    files = tmp_path / "files"
    files.mkdir()
    with (
        LocalCluster.start(tmp_path / "cluster", 1, import_directory=files) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        paths = [write_rows(files, hour) for hour in (0, 1)]
        client.import_files("window", ".", on_workers=True)
        for hour in (2, 3, 4):
            paths.pop(0).unlink()
            paths.append(write_rows(files, hour))
            old_client.call_method("import_files", "window", ".", on_workers=True, replace=True)
            names = [part.name for part in client.get_dataset("window").partitions]
            assert names == [path.name for path in paths]


@pytest.fixture
def replace_window(tmp_path, python_command):
    """Import tmp_path / "files" with either client, and return the seeds of the stored files."""
    (files := tmp_path / "files").mkdir()
    with (
        LocalCluster.start(tmp_path / "cluster", 1, import_directory=files) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):

        def import_files(is_old, on_workers=True):
            if is_old:
                path = "." if on_workers else files
                old_client.call_method(
                    "import_files", "window", path, on_workers=on_workers, replace=True
                )
            else:
                client.import_files("window", ".", on_workers=True, replace=True)
            return [int(Path(part.name).stem) for part in client.get_dataset("window").partitions]

        yield import_files


def test_window_slides_with_alternating_releases(tmp_path, replace_window):
    paths = [write_rows(tmp_path / "files", hour) for hour in (0, 1)]
    assert replace_window(is_old=True) == replace_window(is_old=False) == [0, 1]
    for hour in (2, 3, 4):
        paths.pop(0).unlink()
        paths.append(write_rows(tmp_path / "files", hour))
        assert replace_window(is_old=hour % 2) == [hour - 1, hour]


def test_old_client_keeps_the_partitions_of_an_emptied_disk(tmp_path, replace_window):
    files = tmp_path / "files"
    paths = [write_rows(files, hour) for hour in (0, 1)]
    replace_window(is_old=False)
    for path in (*paths, files / MARKER_NAME):
        path.unlink()
    write_rows(files, 2)
    assert replace_window(is_old=False) == replace_window(is_old=True) == [0, 1, 2]


def test_old_client_cannot_delete_a_partition_that_a_new_client_kept(tmp_path, replace_window):
    files = tmp_path / "files"
    paths = [write_rows(files, hour) for hour in (0, 1)]
    replace_window(is_old=False)
    for path in (paths[1], files / MARKER_NAME):
        path.unlink()
    assert replace_window(is_old=False) == [0, 1]
    with pytest.raises(InvalidInputError, match="upgrade this client"):
        replace_window(is_old=True)
    assert replace_window(is_old=False) == [0, 1]


def test_local_replacement_by_an_old_client_deletes_a_lost_file(tmp_path, replace_window):
    files = tmp_path / "files"
    paths = [write_rows(files, hour) for hour in (0, 1)]
    replace_window(is_old=False)
    for path in (paths[1], files / MARKER_NAME):
        path.unlink()
    assert replace_window(is_old=False) == [0, 1]
    write_rows(files, 2)
    assert replace_window(is_old=True, on_workers=False) == [0, 2]


@pytest.mark.parametrize(
    "is_old",
    [False, pytest.param(True, marks=mark_known_issue("old-client-deletes-kept-partitions"))],
)
def test_old_client_keeps_partitions_whose_loss_no_new_client_has_listed(
    tmp_path, replace_window, is_old
):
    files = tmp_path / "files"
    paths = [write_rows(files, hour) for hour in (0, 1)]
    assert replace_window(is_old) == [0, 1]
    for path in (paths[1], files / MARKER_NAME):
        path.unlink()
    with suppress(InvalidInputError):
        replace_window(is_old=True)
    if (hours := replace_window(is_old=False)) == [0]:
        raise KnownIssueError("the old client deleted the partition of hour 1")
    assert hours == [0, 1]


def test_job_on_two_versions_of_a_log_from_an_old_client_is_refused(tmp_path, python_command):
    with (
        LocalCluster.start(tmp_path / "cluster", 1) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
    ):
        old_client.call_method("import_files", "short", write_lines(tmp_path / "log", 600))
        old_client.call_method("import_files", "long", write_lines(tmp_path / "log", 900))
        unrelated_path = write_rows(tmp_path, 0).rename(tmp_path / "log")
        old_client.call_method("import_files", "unrelated", unrelated_path)
        with pytest.raises(InvalidInputError, match="would count twice; delete the shorter"):
            old_client.call_method("queue_job", "model", ["short", "long"])
        old_client.call_method("queue_job", "model", ["short", "unrelated"])
        old_client.call_method("import_files", "short", write_lines(tmp_path / "log", 900))
        with pytest.raises(InvalidInputError, match="would count twice; omit the shorter file"):
            old_client.call_method("queue_job", "other", ["short"])
        old_client.call_method("import_files", "unrelated", write_lines(tmp_path / "log", 900))
        old_client.call_method("queue_job", "other", ["unrelated"])


def test_addition_of_an_old_client_waits_for_a_retry(tmp_path, python_command, monkeypatch):
    call_coordinators, futures = Connection._call_coordinators, []

    async def start_addition_first(connection, request, *arguments):
        if isinstance(request, AddPartitions):
            call = "import_matrix", "logs", [[2.0], [len(futures)]], [0, 1]
            futures.append(executor.submit(old_client.call_method, *call))
            await asyncio.to_thread(wait, futures, RESERVATION_SECONDS / 3 if futures[1:] else None)
        return await call_coordinators(connection, request, *arguments)

    monkeypatch.setattr(changes, "MAX_CONFLICT_COUNT", 10)
    monkeypatch.setattr(changes, "MAX_BACKOFF_SECONDS", 0.0)
    monkeypatch.setattr(Connection, "_call_coordinators", start_addition_first)
    with (
        LocalCluster.start(tmp_path / "cluster", 1) as cluster,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        client.import_matrix("logs", [[1.0], [0.0]], [0, 1])
        assert all(future.result()["added"] for future in futures)
        assert len(client.get_dataset("logs").partitions) == 1 + len(futures)


@mark_known_issue("reservation-fails-old-additions")
def test_delayed_addition_succeeds_after_a_retry_that_supersedes_a_log(
    tmp_path, python_command, monkeypatch
):
    call_coordinators, futures = Connection._call_coordinators, []

    async def start_addition_first(connection, request, *arguments):
        """The first addition causes a conflict. The second is planned before the retry commits."""
        if isinstance(request, AddPartitions) and not futures:
            call = "import_matrix", "logs", [[2.0], [3.0]], [0, 1]
            await asyncio.to_thread(old_client.call_method, *call)
            call = "import_matrix_with_barrier", barrier_path, "logs", [[4.0], [5.0]], [0, 1]
            futures.append(executor.submit(old_client.call_method, *call))
            await asyncio.to_thread(wait_until, barrier_path.exists)
        return await call_coordinators(connection, request, *arguments)

    barrier_path = tmp_path / "barrier"
    with (
        LocalCluster.start(tmp_path / "cluster", 1) as cluster,
        ThreadPoolExecutor(1) as executor,
        ClientProcess(python_command, cluster.urls) as old_client,
        Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
    ):
        client.import_files("logs", write_lines(tmp_path / "log", 600))
        monkeypatch.setattr(Connection, "_call_coordinators", start_addition_first)
        assert client.import_files("logs", write_lines(tmp_path / "log", 900)).added
        barrier_path.unlink()
        error = futures[0].exception()
        row_counts = sorted(
            part.summary.row_count for part in client.get_dataset("logs").partitions
        )
    if "was changed after this request began" in str(error) and row_counts == [2, 900]:
        raise KnownIssueError(str(error))
    assert (error, row_counts) == (None, [2, 2, 900])


@pytest.fixture
def urls_with_outdated_coordinator(tmp_path, python_command):
    """The first coordinator cannot read the root that the second has written."""
    with MixedCluster(tmp_path, {"server": 1, "coordinator": 2}) as cluster:
        server, old_coordinator, leader = cluster.nodes
        cluster.start_node(server)
        cluster.start_node(leader)
        wait_until_ready(leader)
        with Client(leader.url, retry_timeout=RETRY_TIMEOUT) as client:
            client.drain_node(server.node_id, is_draining=False)
        cluster.start_node(old_coordinator, python_command)
        with (
            ClientProcess(python_command, [old_coordinator.url]) as old_client,
            pytest.raises(FormatVersionError),
        ):
            old_client.call_method("list_datasets")
        yield cluster.urls


def test_client_fails_over_from_an_outdated_coordinator(urls_with_outdated_coordinator):
    with Client(urls_with_outdated_coordinator, retry_timeout=RETRY_TIMEOUT) as client:
        client._connection.network.cluster_tag = client._send_read(GetClusterTag())
        client._connection.address = client._connection._addresses[0]
        assert client.list_datasets() == {}


@pytest.mark.xfail(strict=True, raises=FormatVersionError, reason="both programs are released")
def test_outdated_coordinator_serves_an_old_client(urls_with_outdated_coordinator, python_command):
    with ClientProcess(python_command, urls_with_outdated_coordinator[:1]) as old_client:
        assert old_client.call_method("list_datasets") == {}
