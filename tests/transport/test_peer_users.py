"""The owner of a peer's socket, from sock_diag and from /proc."""

import os
import socket
from types import SimpleNamespace

import pytest

from dualgap.transport import peer_users


@pytest.mark.parametrize("uses_proc", [False, True])
def test_only_an_open_peer_has_a_user_id(monkeypatch, uses_proc):
    if uses_proc:
        monkeypatch.setattr(peer_users, "_has_socket_diagnostics", lambda: False)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = {"sockname": listener.getsockname()}
        transport = SimpleNamespace(get_extra_info=addresses.get)
        with socket.create_connection(listener.getsockname()):
            connection, addresses["peername"] = listener.accept()
            assert peer_users.find_peer_user_id(transport) == os.geteuid()
        with connection:
            assert peer_users.find_peer_user_id(transport) is None
        addresses.update(peername=listener.getsockname(), sockname=("127.0.0.1", 1))
        assert peer_users.find_peer_user_id(transport) is None
