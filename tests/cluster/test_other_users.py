"""With default settings, other users of the machine have no access to a cluster."""

import asyncio
import contextlib
import http.client
import os
import socket
import stat

import pytest

from dualgap import Client, LocalCluster
from dualgap.cluster.data_directory import open_data_directory
from dualgap.cluster.layout import read_layout
from dualgap.cluster.settings import NodeSettings
from dualgap.consensus.etcd_gateway import GATEWAY_HOST
from dualgap.errors import InvalidInputError, PermissionDeniedError
from dualgap.protocol.api import GetStatus
from dualgap.runtime.output_files import open_output
from dualgap.transport.tcp import TcpNetwork

OTHER_USER_ID = 54321
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user id")


@contextlib.contextmanager
def switch_user(user_id):
    """Sockets belong to the effective user that creates them."""
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)


def get_http_status(user_id, port, path, host="localhost"):
    """Return None if the connection closes without a response."""
    with contextlib.closing(http.client.HTTPConnection(host)) as connection:
        with switch_user(user_id):
            connection.sock = socket.socket()
        connection.sock.settimeout(60)
        connection.sock.connect(("127.0.0.1", port))
        with contextlib.suppress(ConnectionError):
            connection.request("GET", path)
            return connection.getresponse().status


async def call_as_other_user(address):
    network = TcpNetwork()
    try:
        with switch_user(OTHER_USER_ID):
            await network.call(address, GetStatus(), 60)
    finally:
        await network.close()


@requires_root
@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
@pytest.mark.parametrize("is_detached", [False, True], ids=["temporary", "detached"])
def test_every_node_refuses_another_user(tmp_path, metadata, is_detached):
    directory = tmp_path if is_detached else None
    with LocalCluster.start(directory, 1, metadata=metadata, is_detached=is_detached) as cluster:
        for node in read_layout(cluster.directory).nodes:
            if node.role == "metadata":
                for port in node.ports[:2]:
                    assert get_http_status(0, port, "/version", GATEWAY_HOST) == 200
                    assert get_http_status(OTHER_USER_ID, port, "/version", GATEWAY_HOST) is None
            else:
                assert get_http_status(0, node.ports[0], "/v1/ready") in (200, 503)
                assert get_http_status(OTHER_USER_ID, node.ports[0], "/v1/ready") == 403
                with pytest.raises(PermissionDeniedError, match=f"user id {OTHER_USER_ID}"):
                    asyncio.run(call_as_other_user(node.address))
        with Client(cluster.urls) as client:
            assert not client.list_datasets()


def test_existing_cluster_directory_becomes_private(tmp_path):
    tmp_path.chmod(0o755)
    with LocalCluster.start(tmp_path, 1):
        assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700


@pytest.mark.parametrize("mode", [0o755, 0o1777], ids=oct)
def test_existing_data_directory_becomes_private(tmp_path, mode):
    tmp_path.chmod(mode)
    with open_data_directory(NodeSettings("server", tmp_path, "localhost:1", "localhost:1", (), 1)):
        assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700


@requires_root
def test_shared_directory_is_refused_and_keeps_its_mode(tmp_path):
    (tmp_path / "foreign").touch()
    os.chown(tmp_path / "foreign", OTHER_USER_ID, -1)
    tmp_path.chmod(0o1777)
    with pytest.raises(InvalidInputError, match="use a subdirectory"):
        LocalCluster.start(tmp_path, 1).stop()
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o1777


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o664], ids=oct)
def test_output_keeps_the_mode_of_an_existing_file(tmp_path, mode):
    (path := tmp_path / "model.npz").touch()
    path.chmod(mode)
    with open_output(path) as stream:
        assert stat.S_IMODE(os.fstat(stream.fileno()).st_mode) == mode
        stream.write(b"weights")
    assert (stat.S_IMODE(path.stat().st_mode), path.read_bytes()) == (mode, b"weights")
