"""Identifies the user at the other end of a loopback TCP connection."""

import asyncio
import errno
import functools
import os
import socket
import struct
from pathlib import Path

SocketAddress = tuple[str, int]
ROOT_USER_ID = 0

# From sock_diag(7).
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_ALL_STATES, _NO_COOKIE, _LOOPBACK_INTERFACE = 2**32 - 1, b"\xff" * 8, 1
_HEADER = struct.Struct("=IHH8x")  # nlmsghdr
_REQUEST = struct.Struct("=BB2xI4s16s16sI8s")  # inet_diag_req_v2
_REPLY = struct.Struct("=6xH56xII")  # The remote port, user id and inode of inet_diag_msg.


def find_peer_user_id(transport: asyncio.BaseTransport) -> int | None:
    """Return the owner of the peer's socket, or None if it is closed or not on this machine."""
    peer, own = transport.get_extra_info("peername"), transport.get_extra_info("sockname")
    try:
        find_owner = _query_socket_owner if _has_socket_diagnostics() else _read_socket_owner
        return find_owner(peer[:2], own[:2]) if peer and own else None
    except OSError:
        return None


def is_trusted_user(user_id: int | None) -> bool:
    """These are the users who can also read this process's files."""
    return user_id in (os.geteuid(), ROOT_USER_ID)


@functools.cache
def _has_socket_diagnostics() -> bool:
    """Some kernels and sandboxes lack sock_diag(7)."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        try:
            return _query_socket_owner(probe.getsockname(), ("0.0.0.0", 0)) is not None
        except OSError:
            return False


def _get_family(host: str) -> int:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def _query_socket_owner(local: SocketAddress, remote: SocketAddress) -> int | None:
    family = _get_family(local[0])
    hosts = [socket.inet_pton(family, host) for host, _ in (local, remote)]
    ports = struct.pack("!HH", local[1], remote[1])
    request = _REQUEST.pack(
        family, socket.IPPROTO_TCP, _ALL_STATES, ports, *hosts, _LOOPBACK_INTERFACE, _NO_COOKIE
    )
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        reply = kernel.recv(4096, socket.MSG_DONTWAIT)  # The kernel replies during send.
    if _HEADER.unpack_from(reply)[1] != _SOCK_DIAG_BY_FAMILY:
        raise OSError(errno.ENOENT, f"no socket has local={local} remote={remote}")
    remote_port, user_id, inode = _REPLY.unpack_from(reply, _HEADER.size)
    # A closed socket has inode 0 and may report user id 0. Without a connected socket, the kernel
    # reports one that listens on the local address.
    return int(user_id) if inode and socket.ntohs(remote_port) == remote[1] else None


def _read_socket_owner(local: SocketAddress, remote: SocketAddress) -> int | None:
    """Like _query_socket_owner, in time proportional to the number of sockets on the machine."""
    addresses = [_format_proc_address(*local), _format_proc_address(*remote)]
    name = "tcp6" if _get_family(local[0]) == socket.AF_INET6 else "tcp"
    for fields in map(str.split, Path("/proc/net", name).read_text().splitlines()):
        if fields[1:3] == addresses and fields[9] != "0":
            return int(fields[7])
    return None


def _format_proc_address(host: str, port: int) -> str:
    words = memoryview(socket.inet_pton(_get_family(host), host)).cast("I")
    return "".join(f"{word:08X}" for word in words) + f":{port:04X}"
