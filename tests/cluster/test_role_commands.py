import argparse
import contextlib
import logging
import subprocess
import time

import pytest

from dualgap.cli.main import main
from dualgap.cli.role import add_arguments, create_node_settings
from dualgap.cluster.data_directory import NODE_FILE, open_data_directory
from dualgap.cluster.logs import LogFormatter
from dualgap.cluster.ports import PortReservations
from dualgap.cluster.status_query import query_status
from dualgap.errors import ConflictError, FormatVersionError, InvalidInputError, UnavailableError
from tests.helpers import DUALGAP_COMMAND


def parse_settings(role, directory, *arguments):
    parser = argparse.ArgumentParser()
    parser.set_defaults(command=role)
    add_arguments(parser)
    required = [f"--data-directory={directory}", f"--metadata-endpoints=sqlite://{directory}/store"]
    return create_node_settings(parser.parse_args([*required, *arguments]))


@pytest.mark.parametrize("role", ["coordinator", "server", "worker", "metadata"])
@pytest.mark.parametrize("address", ["0.0.0.0:7400", "[::]:7400", "node.test:7400"])
def test_public_address_without_tls_is_refused(tmp_path, capsys, role, address):
    assert main([role, "--data-directory", str(tmp_path / "node"), "--listen", address]) == 2
    assert "--insecure" in capsys.readouterr().err
    assert not any(tmp_path.iterdir())


def test_default_address_is_loopback_and_a_wildcard_is_never_advertised(tmp_path):
    assert parse_settings("server", tmp_path).listen.startswith("127.0.0.1:")
    for option in ("--insecure", f"--tls-directory={tmp_path}"):
        settings = parse_settings("server", tmp_path, "--listen=0.0.0.0:7400", option)
        assert settings.advertise.endswith(":7400") and settings.advertise != settings.listen
    with pytest.raises(InvalidInputError, match="cannot connect"):
        parse_settings("server", tmp_path, "--advertise=0.0.0.0:7400")


def read_node_id(settings):
    with open_data_directory(settings) as node_id:
        return node_id


def test_data_directory_has_one_node_and_one_process(tmp_path):
    settings = parse_settings("server", tmp_path)
    with open_data_directory(settings) as node_id, pytest.raises(ConflictError, match="process"):
        read_node_id(settings)
    assert read_node_id(parse_settings("server", tmp_path, "--listen=127.0.0.1:1")) == node_id
    for role, *arguments in (["worker"], ["server", "--node-id=other"]):
        with pytest.raises(ConflictError, match=node_id):
            read_node_id(parse_settings(role, tmp_path, *arguments))


def test_metadata_directory_is_refused_at_another_address(tmp_path):
    for _ in range(2):
        read_node_id(parse_settings("metadata", tmp_path, "--listen=127.0.0.1:1"))
    with pytest.raises(ConflictError, match=r"etcd member at 127\.0\.0\.1:1"):
        read_node_id(parse_settings("metadata", tmp_path, "--listen=127.0.0.1:3"))


def test_data_directory_with_an_unknown_format_version_is_refused_by_name(tmp_path):
    (tmp_path / NODE_FILE).write_text('{"format_version": 99}')
    with pytest.raises(FormatVersionError, match="format version 99"):
        read_node_id(parse_settings("server", tmp_path))


@pytest.mark.parametrize("node_id", ["", "../server", "a b", "a\n", "x" * 129])
def test_invalid_node_id_is_refused(tmp_path, node_id):
    with pytest.raises(InvalidInputError, match="--node-id"):
        read_node_id(parse_settings("server", tmp_path, "--node-id", node_id))


def test_logged_value_cannot_start_another_line():
    record = logging.makeLogRecord(
        {"name": "dualgap.test", "levelname": "INFO", "msg": "saved name=%s", "args": ("a\nb",)}
    )
    expected_suffix = " level=info node=server-0 logger=dualgap.test event=saved name=a\\x0ab"
    assert LogFormatter("server-0").format(record).endswith(expected_suffix)


def test_roles_started_separately_form_a_cluster_and_exit_cleanly_on_sigterm(tmp_path):
    reservations = PortReservations()
    roles = ["worker", "server", "coordinator"]
    addresses = {role: f"127.0.0.1:{reservations.reserve_unused_port()}" for role in roles}
    processes = []
    with contextlib.ExitStack() as stack:
        for role in roles:
            command = [*DUALGAP_COMMAND, role, "--listen", addresses[role]]
            command += ["--data-directory", tmp_path / role, "--node-id", role]
            if role != "coordinator":
                command += [
                    f"--metadata-endpoints=sqlite://{tmp_path}/coordinator/metadata.sqlite3"
                ]
            processes.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(processes[-1].kill)
        live_ids = set()
        while live_ids != set(roles):
            assert all(process.poll() is None for process in processes)
            time.sleep(0.05)
            with contextlib.suppress(UnavailableError):
                status = query_status([addresses["coordinator"]], None)
                live_ids = {node.node_id for node in status.nodes if node.is_live}
        for process in processes:
            process.terminate()
        assert [process.wait() for process in processes] == [0, 0, 0]
