"""Admits the commands that change a dataset in the order of their arrival.

A request is stale if its dataset has changed since its sender read it. The sender then stays first
in the queue, so its next attempt has no competitor. Safety does not depend on this.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Any

from dualgap.errors import StaleRequestError
from dualgap.protocol.api import AddPartitions, Change, DeleteDataset

# The time for which a sender that does not repeat a stale request delays the others.
RETRY_TIMEOUT = 3.0


@dataclass
class _Command:
    is_first: asyncio.Event
    request_count: int = 0
    may_stay_first: bool = True
    removal_timer: asyncio.TimerHandle | None = None


class DatasetQueue:
    def __init__(self) -> None:
        self._queues: dict[str, dict[str, _Command]] = {}

    @asynccontextmanager
    async def admit_request(self, request: Change[Any]) -> AsyncIterator[None]:
        """All attempts of a command, and their retried and hedged copies, have its command_id."""
        if not isinstance(request, AddPartitions | DeleteDataset):
            yield
            return
        dataset, command_id = request.dataset, request.command_id or request.request_id
        queue = self._queues.setdefault(dataset, {})
        command = queue.setdefault(command_id, _Command(asyncio.Event()))
        next(iter(queue.values())).is_first.set()
        if command.removal_timer:
            command.removal_timer.cancel()
        command.request_count += 1
        delay = 0.0
        try:
            await command.is_first.wait()
            yield
        except StaleRequestError:
            delay = RETRY_TIMEOUT if request.command_id and command.may_stay_first else 0.0
            raise
        finally:
            command.request_count -= 1
            if not command.request_count:
                command.removal_timer = asyncio.get_running_loop().call_later(
                    delay, self._remove_command, dataset, command_id, bool(delay)
                )

    def _remove_command(self, dataset: str, command_id: str, is_abandoned: bool) -> None:
        """The senders behind an abandoned command may have timed out too, so none stays first."""
        queue = self._queues[dataset]
        del queue[command_id]
        for command in queue.values() if is_abandoned else ():
            command.may_stay_first = False
        if queue:
            next(iter(queue.values())).is_first.set()
        else:
            del self._queues[dataset]
