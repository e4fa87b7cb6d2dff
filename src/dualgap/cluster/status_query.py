"""Blocking status requests, without retries."""

import asyncio
from collections.abc import Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from dualgap.errors import UnavailableError
from dualgap.protocol.api import ClusterStatus, GetStatus
from dualgap.storage.metadata_factory import open_metadata_store
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import TlsContext

Result = TypeVar("Result")
STATUS_TIMEOUT_SECONDS = 3.0


def query_status(addresses: Sequence[str], tls: TlsContext | None) -> ClusterStatus:
    """Return the first status that one of the coordinators at addresses reports."""
    return _run_in_new_thread(_query_coordinators(addresses, tls))


def require_voting_members(endpoints: Sequence[str], tls: TlsContext | None) -> None:
    """Raise UnavailableError unless each etcd member serves a read, which a learner does not."""

    async def read_from_members() -> None:
        for endpoint in endpoints:
            store = open_metadata_store([endpoint], tls.client if tls else None)
            try:
                await store.read_value("health")
            finally:
                await store.close()

    _run_in_new_thread(read_from_members())


def _run_in_new_thread(coroutine: Coroutine[None, None, Result]) -> Result:
    """The calling thread may already run an event loop, as it does in a notebook."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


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
