"""An event loop that resolves host names in Python threads.

libuv would start its own thread pool, which it joins at exit. A forked child has none of those
threads, and would die of SIGSEGV.
"""

import asyncio
import encodings.idna  # noqa: F401  # getaddrinfo would import it while another thread may fork.
import ipaddress
import socket
from typing import Any

import uvloop

from dualgap.client.session.daemon_executor import DaemonExecutor

RESOLVER_THREAD_COUNT = 4
_NUMERIC_FLAGS = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV


class ResolvingLoop(uvloop.Loop):
    def __init__(self) -> None:
        super().__init__()
        # In the default executor, a lookup would wait behind computations.
        self._resolver = DaemonExecutor(RESOLVER_THREAD_COUNT)

    async def getaddrinfo(self, *args: Any, **kwargs: Any) -> Any:
        return await asyncio.wrap_future(self._resolver.submit(socket.getaddrinfo, *args, **kwargs))

    async def create_connection(
        self, protocol_factory: Any, host: Any = None, port: Any = None, **kwargs: Any
    ) -> Any:
        if host is None or _is_ip_address(host):
            return await super().create_connection(protocol_factory, host, port, **kwargs)
        errors = []
        for *_, address in await self.getaddrinfo(host, port, type=socket.SOCK_STREAM):
            ip_address, _ = socket.getnameinfo(address, _NUMERIC_FLAGS)  # Has any IPv6 scope.
            try:
                return await super().create_connection(protocol_factory, ip_address, port, **kwargs)
            except OSError as error:
                errors.append(str(error))
        raise OSError("; ".join(dict.fromkeys(errors)))

    def close(self) -> None:
        super().close()
        self._resolver.shutdown(wait=False)


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
