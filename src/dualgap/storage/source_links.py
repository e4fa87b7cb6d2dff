"""Ends a copy between servers as soon as no bytes arrive from its source."""

import asyncio
import contextlib
from collections.abc import Coroutine
from typing import Any

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import Result
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_messages import ProbeServer
from dualgap.transport.calls import Network

PROBE_INTERVAL = 0.1
PROBE_TIMEOUT = 1.5


class SourceLinks:
    """A slow link or a slow disk fails no probe, so only the transfer's own timeout limits them."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._tasks = TaskSet()
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._silent_addresses: set[str] = set()

    async def await_transfer(self, address: str, transfer: Coroutine[Any, Any, Result]) -> Result:
        """Raise UnavailableError once the last probe of address has failed."""
        if address in self._silent_addresses:
            self._start_probe(address)
        with TaskSet() as tasks:
            task = tasks.start_task(transfer)
            while not (await asyncio.wait([task], timeout=PROBE_INTERVAL))[0]:
                if address in self._silent_addresses:
                    raise UnavailableError(
                        f"server {address} has sent nothing for timeout={PROBE_TIMEOUT:g} s"
                    )
                self._start_probe(address)
            return task.result()

    def _start_probe(self, address: str) -> None:
        if address not in self._probes or self._probes[address].done():
            self._probes[address] = self._tasks.start_background_task(self._probe_server(address))

    async def _probe_server(self, address: str) -> None:
        with contextlib.suppress(UnavailableError):
            await self._network.call(address, ProbeServer(), PROBE_TIMEOUT)
            return self._silent_addresses.discard(address)
        self._silent_addresses.add(address)
