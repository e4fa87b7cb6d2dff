"""Protects the blobs that a client writes from garbage collection until their commit."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any

from dualgap.client.session.connection import Connection
from dualgap.errors import ExpiredWriteSequenceError, UnavailableError
from dualgap.protocol.api import IMPORT_LEASE_SECONDS, CloseImport, ImportLease, OpenImport
from dualgap.transport.calls import Reply

# Renewals also refresh the server set, so they are far more frequent than the lease requires.
RENEWAL_SECONDS = IMPORT_LEASE_SECONDS / 30
MAX_LEASE_COUNT = 3
CLOSE_TIMEOUT = 1.0


class RenewedLease:
    def __init__(
        self, connection: Connection, lease_id: str, lease: ImportLease, renewal: asyncio.Task[None]
    ) -> None:
        self.lease_id = lease_id
        self.write_sequence, self.leader_address = lease.write_sequence, lease.leader_address
        self._connection, self._renewal = connection, renewal

    async def run_until_expired(self, coroutine: Coroutine[Any, Any, Reply]) -> Reply:
        """The expiry cancels coroutine, so it must send no change, which may have committed."""
        work = asyncio.create_task(self._connection.blobs.await_with_servers(coroutine))
        try:
            await asyncio.wait([work, self._renewal], return_when=asyncio.FIRST_COMPLETED)
            if work.done():
                return work.result()
            self._renewal.result()
            raise ExpiredWriteSequenceError(
                f"the lease of write_sequence={self.write_sequence} has expired"
            )
        finally:
            work.cancel()
            await asyncio.gather(work, return_exceptions=True)


async def run_with_lease(
    connection: Connection, operation: Callable[[RenewedLease], Awaitable[Reply]]
) -> Reply:
    """Run operation, and again with a new lease if its blobs have expired."""
    for _ in range(MAX_LEASE_COUNT):
        try:
            return await _run_with_one_lease(connection, operation)
        except ExpiredWriteSequenceError as error:
            cause = str(error)
    raise UnavailableError(f"the lease expired {MAX_LEASE_COUNT} times: {cause}")


async def _run_with_one_lease(
    connection: Connection, operation: Callable[[RenewedLease], Awaitable[Reply]]
) -> Reply:
    lease_id = secrets.token_hex(8)

    async def open_lease(write_sequence: int | None) -> ImportLease:
        lease = await connection.send_read(OpenImport(lease_id, write_sequence))
        connection.blobs.server_set = lease.server_set
        return lease

    async def renew_until_expired(write_sequence: int) -> None:
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            with suppress(UnavailableError):
                if (await open_lease(write_sequence)).write_sequence != write_sequence:
                    return

    lease = await open_lease(None)
    renewal = asyncio.create_task(renew_until_expired(lease.write_sequence))
    try:
        return await operation(RenewedLease(connection, lease_id, lease, renewal))
    finally:
        renewal.cancel()
        await asyncio.gather(renewal, return_exceptions=True)
        with suppress(UnavailableError):  # Otherwise the lease expires.
            await connection.network.call(connection.address, CloseImport(lease_id), CLOSE_TIMEOUT)
