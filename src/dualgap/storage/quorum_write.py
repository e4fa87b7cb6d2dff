"""Writes one blob to its replicas."""

import asyncio

from dualgap.errors import ConnectError, DiskFailureError, DiskFullError, UnavailableError
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.tasks import CompletionQueue
from dualgap.storage.blob_messages import PutBlob
from dualgap.storage.placement import ServerInfo, ServerSet, rank_servers, select_servers
from dualgap.storage.server_health import HedgeTimer, ServerHealth

# Each multiple of this size adds one hedge delay to the time that a put may take.
HEDGE_UNIT_SIZE = 2 << 20


def compute_size_factor(request: PutBlob) -> float:
    return 1 + len(request.content) / HEDGE_UNIT_SIZE


class QuorumWrite:
    """Sends to replica_count servers, and to one more for each failure and each hedge delay."""

    def __init__(
        self,
        health: ServerHealth,
        timer: HedgeTimer,
        server_set: ServerSet,
        request: PutBlob,
        timeout: float,
    ) -> None:
        self._health = health
        self._timer = timer
        self._server_set = server_set
        self._request = request
        self._deadline = get_loop_time() + timeout
        self._size_factor = compute_size_factor(request)
        self._unused = rank_servers(server_set.list_remaining_servers(), request.digest)
        self._calls: CompletionQueue[str] = CompletionQueue(health.background_tasks)
        self._pending: dict[asyncio.Task[str], tuple[ServerInfo, float]] = {}
        # Keyed by the node id in the reply, because two addresses can lead to one server.
        self._acknowledged: dict[str, ServerInfo] = {}

    async def write_blob(self) -> list[str]:
        """Return after acknowledgement_count replies, or a majority if all other servers failed.

        The result has their node ids. The remaining calls continue in the background.
        """
        expected_count = self._server_set.acknowledgement_count
        errors: list[UnavailableError] = []
        backoff_factor = 1
        for index in range(self._server_set.replica_count):
            self._start_call(is_required=index < expected_count)
        while len(self._acknowledged) < expected_count:
            if not self._pending:
                if len(self._acknowledged) >= self._server_set.majority_count:
                    break
                raise self._create_error(errors)
            task = await self._calls.poll_task(self._hedge_delay * backoff_factor)
            if task is None:
                backoff_factor *= 2
                self._start_call(is_required=True)
                continue
            server, start_time = self._pending.pop(task)
            try:
                node_id = task.result()
            except UnavailableError as error:
                errors.append(error)
                self._start_call(is_required=True)
            else:
                if node_id in self._acknowledged:
                    self._start_call(is_required=True)
                self._acknowledged[node_id] = server
                self._timer.record_latency((get_loop_time() - start_time) / self._size_factor)
        for task, (server, start_time) in self._pending.items():
            self._watch_call(task, server.address, start_time)
        return list(self._acknowledged)

    @property
    def _hedge_delay(self) -> float:
        return self._timer.delay * self._size_factor

    def _watch_call(self, task: asyncio.Task[str], address: str, start_time: float) -> None:
        """Suspect address if task is late, so that contents do not accumulate for a slow server."""
        delay = max(0.0, start_time + self._hedge_delay - get_loop_time())
        handle = asyncio.get_running_loop().call_later(delay, self._health.suspect_server, address)
        task.add_done_callback(lambda _: handle.cancel())

    def _start_call(self, is_required: bool) -> None:
        """Send to the best unused server; if is_required, even to one that appears unusable."""
        timeout = self._deadline - get_loop_time()
        responsive = [server for server in self._unused if self._health.is_responsive(server)]
        candidates = [server for server in responsive if server.accepts_blobs]
        if is_required:
            candidates = candidates or responsive or self._unused
        if not candidates or timeout <= 0:
            return
        occupied = [*self._acknowledged.values(), *(server for server, _ in self._pending.values())]
        (target,) = select_servers(candidates, 1, occupied)
        # A replaced server can be listed under two node ids, and must not count as two replicas.
        self._unused = [server for server in self._unused if server.address != target.address]
        call = self._health.call_server(target.address, self._request, timeout)
        self._pending[self._calls.start_task(call)] = target, get_loop_time()

    def _create_error(self, errors: list[UnavailableError]) -> UnavailableError:
        disk_errors = [error for error in errors if isinstance(error, DiskFullError)]
        cause = (disk_errors or errors or ["too few servers"])[-1]
        kinds = (
            kind for kind in (DiskFailureError, ConnectError) if {*map(type, errors)} == {kind}
        )
        error_type: type[UnavailableError] = next(kinds, UnavailableError)
        return (DiskFullError if disk_errors else error_type)(
            f"blob {self._request.digest} was stored on {len(self._acknowledged)} of "
            f"{self._server_set.majority_count} required servers: {cause}"
        )
