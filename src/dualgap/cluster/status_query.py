"""One blocking status request, without retries."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from dualgap.errors import UnavailableError
from dualgap.protocol.api import ClusterStatus, GetStatus
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import TlsContext

STATUS_TIMEOUT_SECONDS = 3.0


def query_status(addresses: Sequence[str], tls: TlsContext | None) -> ClusterStatus:
    """Return the first status that one of the coordinators at addresses reports."""
    # The calling thread may already run an event loop, as it does in a notebook.
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, _query_coordinators(addresses, tls)).result()


async def _query_coordinators(addresses: Sequence[str], tls: TlsContext | None) -> ClusterStatus:
    network = TcpNetwork(tls)
    calls = [
        asyncio.create_task(network.call(address, GetStatus(), STATUS_TIMEOUT_SECONDS))
        for address in addresses
    ]
    cause = "no coordinator is running"
    try:
        for call in asyncio.as_completed(calls):
            try:
                return await call
            except UnavailableError as error:
                cause = str(error)
        raise UnavailableError(cause)
    finally:
        await network.close()
        await asyncio.gather(*calls, return_exceptions=True)
