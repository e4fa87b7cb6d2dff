"""Loopback ports that clusters starting at the same time cannot take from each other."""

import errno
import random
import socket

from dualgap.errors import UnavailableError

LOOPBACK_HOST = "127.0.0.1"
# Below the ephemeral range, where an outgoing connection could take the port of a stopped node.
PORT_RANGE = range(12_000, 32_000)


class PortReservations:
    """Keeps a socket bound to each port, without listening.

    While a node is down, connections to its port are refused, and no other cluster selects it.
    The node itself can bind the port, because both sockets have SO_REUSEADDR.
    """

    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []
        start_index = random.SystemRandom().randrange(len(PORT_RANGE))
        self._candidates = (PORT_RANGE[start_index - offset] for offset in range(len(PORT_RANGE)))

    def reserve_unused_port(self) -> int:
        for port in self._candidates:
            if self._bind_port(port, is_shared=False):
                return port
        raise UnavailableError(f"no port from {PORT_RANGE[0]} to {PORT_RANGE[-1]} is free")

    def reserve_previous_port(self, port: int) -> bool:
        """Return False if another program listens on port. An earlier reservation is shared."""
        return self._bind_port(port, is_shared=True)

    def _bind_port(self, port: int, is_shared: bool) -> bool:
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_shared)
        try:
            reservation.bind((LOOPBACK_HOST, port))
        except OSError as error:
            reservation.close()
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        self._sockets.append(reservation)
        return True
