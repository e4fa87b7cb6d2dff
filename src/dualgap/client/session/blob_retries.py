"""Applies a client's retry_timeout to its transfers of blobs."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple, TypeVar

from dualgap.errors import RetryTimeoutError, UnavailableError
from dualgap.runtime.concurrency import gather_results, get_loop_time, start_shared_task
from dualgap.runtime.retries import is_retryable, retry_unavailable
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.blob_messages import FindBlobs, PutBlob
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.placement import ServerInfo, ServerSet
from dualgap.transport.tcp import TcpNetwork

Result = TypeVar("Result")
MAX_PROBE_INTERVAL_SECONDS = 2.0


class _ProbeResult(NamedTuple):
    silent_ids: list[str]
    found_blobs: set[Digest]


class RetryingBlobClient(BlobClient):
    """A transfer is retried for retry_timeout seconds. It may take longer while servers answer."""

    def __init__(
        self,
        network: TcpNetwork,
        retry_timeout: float,
        read_server_set: Callable[[], Awaitable[ServerSet]],
    ) -> None:
        super().__init__(network)
        self._tls = network.tls
        self._retry_timeout = retry_timeout
        self._read_server_set = read_server_set
        self._last_transfer_time = 0.0
        self._probe: asyncio.Task[_ProbeResult] | None = None

    async def send_put(self, request: PutBlob, timeout: float) -> Digest:
        put = partial(super().send_put, request, timeout)
        return await self._retry_transfer(put, timeout)

    async def get_ranges(
        self, ranges: Sequence[BlobRange], timeout: float, read_counts: Counter[str] | None = None
    ) -> list[Buffer]:
        read = partial(super().get_ranges, ranges, timeout, read_counts)
        return await self._retry_transfer(read, timeout, frozenset(item.blob for item in ranges))

    async def await_with_servers(
        self,
        coroutine: Coroutine[Any, Any, Result],
        required_blobs: frozenset[Digest] = frozenset(),
    ) -> Result:
        """Await coroutine, unless too few servers for a commit answer for retry_timeout seconds.

        One silent server suffices if no other has one of required_blobs.
        """
        interval = min(MAX_PROBE_INTERVAL_SECONDS, self._retry_timeout / 4)
        available_time = get_loop_time()
        with TaskSet() as tasks:
            work = tasks.start_task(coroutine)
            while not (await asyncio.wait([work], timeout=interval))[0]:
                if self._probe is None or self._probe.done():
                    self._probe = start_shared_task(self._probe_servers(self.server_set.servers))
                probe = self._probe
                await asyncio.wait([work, probe], return_when=asyncio.FIRST_COMPLETED)
                if work.done():
                    break
                silent_ids, server_set = probe.result().silent_ids, self.server_set
                servers = [item for item in server_set.servers if item.node_id not in silent_ids]
                is_available = len(servers) >= server_set.majority_count
                if silent_ids and required_blobs:
                    result = await self._probe_servers(servers, required_blobs)
                    is_available = required_blobs <= result.found_blobs
                    if work.done():
                        break
                if is_available or not silent_ids:
                    available_time = get_loop_time()
                available_time = max(available_time, self._last_transfer_time)
                if get_loop_time() - available_time >= self._retry_timeout:
                    raise RetryTimeoutError(
                        f"retry_timeout={self._retry_timeout:g} s expired; "
                        f"start the servers that do not answer ({', '.join(silent_ids)})"
                    )
            return work.result()

    async def _retry_transfer(
        self,
        transfer: Callable[[], Awaitable[Result]],
        timeout: float,
        required_blobs: frozenset[Digest] = frozenset(),
    ) -> Result:
        async def attempt_transfer() -> Result:
            try:
                return await transfer()
            except UnavailableError:
                with suppress(UnavailableError):
                    server_set = await self._read_server_set()
                    # With the few servers that a restarted node knows, blobs would appear lost.
                    if len(server_set.servers) >= len(self.server_set.servers):
                        self.server_set = server_set
                raise

        try:
            attempts = retry_unavailable(attempt_transfer, self._retry_timeout, timeout)
            result = await self.await_with_servers(attempts, required_blobs)
        except UnavailableError as error:
            if is_retryable(error):
                raise RetryTimeoutError(str(error)) from error
            raise
        self._last_transfer_time = get_loop_time()
        return result

    async def _probe_servers(
        self, servers: Sequence[ServerInfo], blobs: frozenset[Digest] = frozenset()
    ) -> _ProbeResult:
        network = TcpNetwork(self._tls)  # On a slow link, a call would wait behind the transfers.
        network.cluster_tag = self.network.cluster_tag
        request = FindBlobs(sorted(blobs), includes_recoverable=False)
        silent_ids, found_blobs = [], set[Digest]()

        async def probe_server(server: ServerInfo) -> None:
            try:
                found_blobs.update(await network.call(server.address, request, self._retry_timeout))
            except UnavailableError:
                silent_ids.append(server.node_id)

        try:
            await gather_results(map(probe_server, servers))
        finally:
            await network.close()
        return _ProbeResult(sorted(silent_ids), found_blobs)
