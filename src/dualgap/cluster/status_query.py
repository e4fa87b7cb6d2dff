"""Blocking requests to the nodes of a local cluster, without retries."""

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError

from dualgap.errors import UnavailableError
from dualgap.protocol.api import Change, ClusterStatus, CountResponses, GetStatus
from dualgap.protocol.changes import identify_change
from dualgap.transport.calls import Reply, Request
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import TlsContext

STATUS_TIMEOUT_SECONDS = 3.0
CHANGE_TIMEOUT_SECONDS = 60.0


def query_status(addresses: Sequence[str], tls: TlsContext | None) -> ClusterStatus:
    """Return the first status that one of the coordinators at addresses reports."""
    return _send_request(addresses, tls, GetStatus(), STATUS_TIMEOUT_SECONDS)


def send_change(addresses: Sequence[str], tls: TlsContext | None, change: Change[Reply]) -> Reply:
    response_count = _send_request(addresses, tls, CountResponses(), CHANGE_TIMEOUT_SECONDS)
    request = identify_change(change, response_count)
    return _send_request(addresses, tls, request, CHANGE_TIMEOUT_SECONDS)


def _send_request(
    addresses: Sequence[str], tls: TlsContext | None, request: Request[Reply], timeout: float
) -> Reply:
    # The calling thread may already run an event loop, as it does in a notebook.
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(
            asyncio.run, _query_coordinators(addresses, tls, request, timeout)
        ).result()


def require_ready_nodes(urls: Sequence[str], tls: TlsContext | None) -> None:
    """Raise UnavailableError unless /v1/ready succeeds on the node at each URL."""
    from urllib.request import HTTPSHandler, ProxyHandler, build_opener  # Slow to import.

    opener = build_opener(ProxyHandler({}), HTTPSHandler(context=tls.client if tls else None))
    for url in urls:
        try:
            opener.open(f"{url}/v1/ready", timeout=STATUS_TIMEOUT_SECONDS).close()
        except OSError as error:
            cause = error.read().decode() if isinstance(error, HTTPError) else error
            raise UnavailableError(f"the node at {url} is not ready: {cause}") from error


async def _query_coordinators(
    addresses: Sequence[str], tls: TlsContext | None, request: Request[Reply], timeout: float
) -> Reply:
    network = TcpNetwork(tls)
    calls = [asyncio.create_task(network.call(address, request, timeout)) for address in addresses]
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
