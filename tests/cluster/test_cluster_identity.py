"""Real processes that meet another cluster, or a copy of their own."""

import contextlib
import re
import shutil
import subprocess

import pytest

from dualgap import Client, LocalCluster, ModelReader
from dualgap.cluster.layout import LAYOUT_FILE
from dualgap.cluster.ports import PortReservations
from dualgap.cluster.settings import format_sqlite_endpoint
from dualgap.errors import UnavailableError
from tests.client.problems import create_problem
from tests.compatibility.stored_clusters import ETCD_DIRECTORIES, FIXTURE_DIRECTORIES
from tests.coordinator.web.helpers import send_request
from tests.helpers import DUALGAP_COMMAND, wait_until

EXIT_TIMEOUT = 120


@pytest.fixture
def start_node():
    """Returns a function that runs a role command on a new port."""
    reservations = PortReservations()

    def start_process(role, data_directory, store_directory):
        command = [*DUALGAP_COMMAND, role, "--data-directory", data_directory]
        command += ["--listen", f"127.0.0.1:{reservations.reserve_unused_port()}"]
        command += ["--metadata-endpoints", format_sqlite_endpoint(store_directory)]
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        stack.callback(process.kill)
        return process

    with contextlib.ExitStack() as stack:
        yield start_process


def import_dataset(urls, name):
    with Client(urls, retry_timeout=60) as client:
        client.import_matrix(name, *create_problem())


def assert_datasets(cluster, expected_names):
    with Client(cluster.urls, retry_timeout=60) as client:
        assert list(client.list_datasets()) == expected_names
        assert client.train_model("check", expected_names).certified


def assert_refusal(process, expected_message):
    output = process.communicate(timeout=EXIT_TIMEOUT)[1]
    assert process.returncode == 2, output
    assert expected_message in output.splitlines()[-1]


def test_server_refuses_the_store_of_another_cluster(tmp_path, start_node):
    with LocalCluster.start(tmp_path / "own", 1, server_count=1) as own:
        import_dataset(own.urls, "own")
    with LocalCluster.start(None, 1, server_count=1) as other:
        server = start_node("server", own.directory / "server-0", other.directory)
        assert_refusal(server, "--metadata-endpoints")
        import_dataset(other.urls, "other")
        assert_datasets(other, ["other"])
    with LocalCluster.start(own.directory, None) as own:
        assert_datasets(own, ["own"])


@pytest.mark.parametrize("server_count", [1, 2])
def test_servers_restore_an_old_empty_or_removed_sqlite_file(tmp_path, server_count):
    directory, names = tmp_path / "cluster", []
    path = directory / "metadata.sqlite3"
    for index, damage in enumerate(["none", "old", "empty", "removed", "none"]):
        with LocalCluster.start(directory, 1, server_count=server_count) as cluster:
            names.append(f"rows-{index}")
            import_dataset(cluster.urls, names[-1])
            with Client(cluster.urls, retry_timeout=60) as client:
                assert list(client.list_datasets()) == names
                assert client.train_model("check", names[0]).certified
        if index == 0:
            old_files = {item: item.read_bytes() for item in directory.glob(f"{path.name}*")}
        if damage != "none":
            for item in directory.glob(f"{path.name}*"):
                item.unlink()
            for item, content in {"old": old_files, "empty": {path: b""}}.get(damage, {}).items():
                item.write_bytes(content)


def read_blob_files(server_directory):
    return {path.name: path.read_bytes() for path in (server_directory / "blobs").iterdir()}


def test_server_without_an_intact_cluster_id_refuses_other_stores(tmp_path, start_node):
    """The fixtures have no owner file, and the oldest one has never had a cluster id."""
    with LocalCluster.start(None, 1, server_count=1) as other:
        for fixture in FIXTURE_DIRECTORIES:
            directory = shutil.copytree(fixture / "cluster" / "server-1", tmp_path / fixture.name)
            for path in directory.glob("marks/cluster-id"):
                path.write_bytes(path.read_bytes()[:-1])
            expected_files = read_blob_files(directory)
            # Since 0.4.0, a server on SQLite is a witness, which may restore an empty store.
            is_witness = fixture.name >= "0.4.0" and fixture not in ETCD_DIRECTORIES
            for store_directory in other.directory, tmp_path / f"empty-{fixture.name}":
                server = start_node("server", directory, store_directory)
                if is_witness and store_directory != other.directory:
                    assert any("join_delayed" in line for line in server.stderr)
                    server.kill()
                    server.wait()
                else:
                    assert_refusal(server, "correct --metadata-endpoints")
            assert read_blob_files(directory) == expected_files


def test_refusal_names_the_file_that_admits_a_server_without_its_id(tmp_path, start_node):
    with LocalCluster.start(None, 1, server_count=1) as cluster:
        directory = tmp_path / "server"
        shutil.copytree(FIXTURE_DIRECTORIES[0] / "cluster/server-1/blobs", directory / "blobs")
        next((directory / "blobs").glob("cluster-*")).unlink()
        server = start_node("server", directory, cluster.directory)
        output = server.communicate(timeout=EXIT_TIMEOUT)[1]
        (directory / re.search(r"has blobs but no cluster id.* file (\S+)", output)[1]).touch()
        start_node("server", directory, cluster.directory)
        wait_until((directory / "marks" / "cluster-id").exists)


def test_second_process_with_a_node_id_is_refused(tmp_path, start_node):
    with LocalCluster.start(None, 1, server_count=1) as cluster:
        import_dataset(cluster.urls, "rows")
        for node in cluster.nodes:
            copy = shutil.copytree(node.data_directory, tmp_path / node.node_id)
            process = start_node(node.role, copy, cluster.directory)
            assert_refusal(process, f"{node.node_id} is already running at {node.address}")
        assert all(node.is_running for node in cluster.nodes)
        assert_datasets(cluster, ["rows"])


def test_copy_started_with_role_commands_does_not_join_the_original(tmp_path, start_node):
    with LocalCluster.start(None, 1, server_count=1) as original:
        import_dataset(original.urls, "shared")
        copy = shutil.copytree(original.directory, tmp_path / "copy")
        processes = {
            node.role: start_node(node.role, copy / node.node_id, copy) for node in original.nodes
        }
        addresses = {role: process.args[-3] for role, process in processes.items()}
        with Client(addresses["coordinator"], retry_timeout=60) as client:

            def list_live_addresses():
                return {node.address for node in client.get_status().nodes if node.is_live}

            wait_until(lambda: list_live_addresses() == set(addresses.values()))
            client.delete_dataset("shared")
        expected_addresses = {node.address for node in original.nodes}
        assert {node.address for node in original.get_status().nodes} == expected_addresses
        assert_datasets(original, ["shared"])


def test_clients_refuse_another_cluster_at_their_url(tmp_path):
    with contextlib.ExitStack() as stack:
        with LocalCluster.start(tmp_path / "first", 1, server_count=1) as first:
            import_dataset(first.urls, "rows")
            assert_datasets(first, ["rows"])
            client = stack.enter_context(Client(first.urls))
            client.list_datasets()
            reader = stack.enter_context(ModelReader(first.urls, "check", poll_seconds=None))
            path = "/v1/models/check/versions/certified/weights"
            weights_url = send_request("GET", first.url + path).headers["Location"]
        (tmp_path / "second").mkdir()
        shutil.copy(first.directory / LAYOUT_FILE, tmp_path / "second")  # Selects the same ports.
        second = stack.enter_context(LocalCluster.start(tmp_path / "second", None))
        assert [node.url for node in second.nodes] == [node.url for node in first.nodes]
        import_dataset(second.urls, "rows")
        for _ in range(2):  # The second cluster has a higher version number.
            assert_datasets(second, ["rows"])

        client._connection.retry_timeout = reader._connection.retry_timeout = 2.0
        assert not reader.refresh_model()
        assert "another cluster" in str(reader.last_error)
        with pytest.raises(UnavailableError, match="another cluster"):
            client.delete_dataset("rows")
        assert "another cluster" in send_request("GET", weights_url).parse_json(503)["error"]
        assert_datasets(second, ["rows"])
