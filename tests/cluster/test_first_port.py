"""A local cluster on consecutive ports that the user selects."""

import random
import socket

import pytest

from dualgap import LocalCluster
from dualgap.cli.main import main
from dualgap.cluster.layout import read_layout
from dualgap.cluster.ports import LOOPBACK_HOST, PORT_RANGE, PortReservations
from dualgap.errors import ConflictError, InvalidInputError, UnavailableError

PORT_COUNT = 20


@pytest.fixture
def first_port():
    """The first of PORT_COUNT ports, which concurrent tests cannot select."""
    reservations = PortReservations()
    while True:
        start = random.SystemRandom().choice(PORT_RANGE[:-PORT_COUNT])
        if all(reservations._bind_port(start + offset, False) for offset in range(PORT_COUNT)):
            break
    yield start


def get_ports(directory):
    return {node.node_id: node.ports for node in read_layout(directory).nodes}


def test_ports_are_consecutive_and_persist_when_a_worker_is_added(tmp_path, first_port, capsys):
    arguments = ["cluster", "start", f"--directory={tmp_path}", f"--first-port={first_port}"]
    assert main([*arguments, "--workers=1"]) == 0
    LocalCluster.open(tmp_path).stop()
    assert f"DUALGAP_CLUSTER=http://{LOOPBACK_HOST}:{first_port}\n" in capsys.readouterr().out
    with LocalCluster.start(tmp_path, 2):
        node_ids = ["coordinator-0", "server-0", "worker-0", "worker-1"]
        expected = {node_id: [first_port + index] for index, node_id in enumerate(node_ids)}
        assert get_ports(tmp_path) == expected
    with pytest.raises(ConflictError, match="--first-port cannot change"):
        LocalCluster.start(tmp_path, 2, first_port=first_port + 1)


def test_coordinators_precede_etcd_members(tmp_path, first_port):
    with LocalCluster.start(tmp_path, 1, metadata="etcd", first_port=first_port) as cluster:
        assert cluster.urls == [f"http://{LOOPBACK_HOST}:{first_port + i}" for i in range(3)]
        ports = sorted(port for ports in get_ports(tmp_path).values() for port in ports)
        assert ports == list(range(first_port, first_port + 16))


def test_port_in_use_is_refused_and_another_first_port_works(tmp_path, first_port):
    with socket.create_server((LOOPBACK_HOST, first_port + 1)):
        with pytest.raises(UnavailableError, match=rf"server-0 needs ports \[{first_port + 1}\]"):
            LocalCluster.start(tmp_path, 1, first_port=first_port)
        with LocalCluster.start(tmp_path, 1, first_port=first_port + 2) as cluster:
            assert cluster.url.endswith(f":{first_port + 2}")


@pytest.mark.parametrize("port", [0, 65534])
def test_first_port_outside_the_port_range_is_refused(tmp_path, port):
    with pytest.raises(InvalidInputError, match=f"--first-port must be 1 to 65533, got {port}"):
        LocalCluster.start(tmp_path / "cluster", 1, first_port=port)
    assert not any(tmp_path.iterdir())
