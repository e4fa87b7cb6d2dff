"""Calls to whichever coordinator answers."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from dualgap.client.session.blob_retries import RetryingBlobClient
from dualgap.cluster.process_setup import raise_open_file_limit
from dualgap.errors import (
    FormatVersionError,
    InvalidInputError,
    ProtocolVersionError,
    UnavailableError,
)
from dualgap.protocol.api import (
    Change,
    ClusterStatus,
    CountResponses,
    DeclareServerLost,
    GetClusterTag,
    GetStatus,
    NodeStatus,
)
from dualgap.protocol.changes import commit_planned_change
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.retries import is_retryable, retry_unavailable
from dualgap.storage.placement import GetServerSet
from dualgap.transport.addresses import parse_address
from dualgap.transport.calls import Reply, Request
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import load_tls

DEFAULT_RETRY_TIMEOUT = 15.0
READ_HEDGE_SECONDS = 0.25
# A change waits for fsync, and duplicating it would only queue more work behind it.
WRITE_HEDGE_SECONDS = 2.0
SERVER_REFRESH_SECONDS = 2.0
MIN_CALL_TIMEOUT = 0.5
MAX_CAUSE_COUNT = 10


def parse_cluster_urls(cluster: str | Sequence[str], has_tls: bool) -> list[str]:
    """Return HOST:PORT for each URL. A string may hold several, separated by commas."""
    addresses = []
    urls = cluster.split(",") if isinstance(cluster, str) else cluster
    for url in filter(None, map(str.strip, urls)):
        scheme, _, address = url.rstrip("/").rpartition("://")
        if scheme.lower() not in ("", "http", "https"):
            raise InvalidInputError(f"cluster URL {url!r} is not http[s]://HOST:PORT")
        if scheme.lower() == "https" and not has_tls:
            raise InvalidInputError(f"cluster URL {url!r} requires --tls-directory")
        parse_address(address)
        addresses.append(address)
    if not addresses:
        raise InvalidInputError("no cluster URL: pass --cluster or set DUALGAP_CLUSTER")
    return list(dict.fromkeys(addresses))


class Connection:
    """address is the coordinator that answered last, and the first one that a call tries.

    The first answer fixes the cluster. Nodes of any other cluster refuse all later requests.
    """

    def __init__(
        self, cluster: str | Sequence[str], tls_directory: Path | None, retry_timeout: float | None
    ) -> None:
        retry_timeout = DEFAULT_RETRY_TIMEOUT if retry_timeout is None else retry_timeout
        if not retry_timeout > 0:
            raise InvalidInputError(f"retry_timeout={retry_timeout} must be positive")
        self._addresses = parse_cluster_urls(cluster, has_tls=tls_directory is not None)
        self.address = self._addresses[0]
        self.retry_timeout = retry_timeout
        raise_open_file_limit()
        self.network = TcpNetwork(load_tls(tls_directory) if tls_directory else None)
        self.blobs = RetryingBlobClient(
            self.network,
            retry_timeout,
            lambda: self.network.call(self.address, GetServerSet(), MIN_CALL_TIMEOUT),
        )

    async def send_read(
        self, request: Request[Reply], wait_seconds: float = 0.0, retry_timeout: float = 0.0
    ) -> Reply:
        """wait_seconds is how long the request asks the coordinator to delay its reply."""
        retry_timeout = max(retry_timeout, self.retry_timeout)
        return await self._retry_request(request, wait_seconds, READ_HEDGE_SECONDS, retry_timeout)

    async def send_write(self, request: Request[Reply]) -> Reply:
        """Retried and hedged copies share a request id, so the leader applies only one."""
        if isinstance(request, Change) and not request.request_id:

            async def get_change() -> Change[Reply]:
                return request

            return await self.send_planned_change(get_change)
        return await self._retry_request(request, 0.0, WRITE_HEDGE_SECONDS, self.retry_timeout)

    async def send_planned_change(
        self,
        plan_change: Callable[[], Awaitable[Change[Reply]]],
        count_responses: Callable[[], Awaitable[int]] | None = None,
    ) -> Reply:
        """Use this for a change that depends on reads, and make them inside plan_change.

        count_responses replaces the request CountResponses, and may make those reads too.
        """
        return await commit_planned_change(
            count_responses or (lambda: self.send_read(CountResponses())),
            plan_change,
            lambda change: self.send_write(change),
        )

    async def get_status(self) -> ClusterStatus:
        status = await self.send_read(GetStatus())
        self.blobs.server_set = status.server_set
        return status

    async def list_workers(self) -> list[NodeStatus]:
        """Return the live workers that are not draining. Waits up to retry_timeout for one."""

        async def require_workers() -> list[NodeStatus]:
            nodes = (node for node in (await self.get_status()).nodes if node.role == "worker")
            if workers := [node for node in nodes if node.is_live and not node.is_draining]:
                return workers
            raise UnavailableError("the cluster has no live worker")

        return await retry_unavailable(require_workers, self.retry_timeout)

    @asynccontextmanager
    async def track_servers(self) -> AsyncIterator[None]:
        """Keep blobs.server_set current during a long sequence of reads."""

        async def refresh_servers() -> None:
            while True:
                await asyncio.sleep(SERVER_REFRESH_SECONDS)
                with suppress(UnavailableError):
                    await self.get_status()

        await self.get_status()
        task = asyncio.create_task(refresh_servers())
        try:
            yield
        finally:
            task.cancel()

    async def _retry_request(
        self, request: Request[Reply], wait_seconds: float, hedge_seconds: float, timeout: float
    ) -> Reply:
        deadline = get_loop_time() + timeout
        causes: dict[str, None] = {}
        return await retry_unavailable(
            lambda: self._call_coordinators(request, wait_seconds, hedge_seconds, deadline, causes),
            timeout,
        )

    async def _call_coordinators(
        self,
        request: Request[Reply],
        wait_seconds: float,
        hedge_seconds: float,
        deadline: float,
        causes: dict[str, None],
    ) -> Reply:
        """Return the first answer. Each failure or silence adds a call to the next coordinator.

        While a coordinator stays silent, those that have failed are called again. causes collects
        the distinct errors of all attempts, because the deadline cuts the last attempt short.
        If none answers and one has another protocol version, the error is final.
        """
        # A cluster that needs DeclareServerLost may be unable to read its own id.
        if not (self.network.cluster_tag or isinstance(request, GetClusterTag | DeclareServerLost)):
            cluster_tag = await self._call_coordinators(
                GetClusterTag(), 0.0, READ_HEDGE_SECONDS, deadline, causes
            )
            self.network.cluster_tag = self.network.cluster_tag or cluster_tag
        start = self._addresses.index(self.address)
        untried = self._addresses[start:] + self._addresses[:start]
        calls: dict[asyncio.Task[Reply], str] = {}
        version_error = None
        deadline = min(deadline, get_loop_time() + self.retry_timeout)
        try:
            while untried or calls:
                if untried:
                    address = untried.pop(0)
                    timeout = max(MIN_CALL_TIMEOUT, deadline - get_loop_time())
                    call = self.network.call(address, request, wait_seconds + timeout)
                    calls[asyncio.create_task(call)] = address
                done, _ = await asyncio.wait(
                    calls,
                    timeout=wait_seconds + hedge_seconds,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                if version_error and not (done or untried):
                    break
                if not (done or untried) and get_loop_time() < deadline:
                    untried = [item for item in self._addresses if item not in calls.values()]
                for task in done:
                    address, error = calls.pop(task), task.exception()
                    if not is_retryable(error):
                        self.address = address
                        return task.result()
                    causes[str(error)] = causes.pop(str(error), None)
                    if isinstance(error, ProtocolVersionError):
                        version_error = error
        finally:
            for task in calls:
                task.cancel()
            await asyncio.gather(*calls, return_exceptions=True)
        if version_error:
            raise FormatVersionError(str(version_error))
        listing = "; ".join(list(causes)[-MAX_CAUSE_COUNT:])
        raise UnavailableError(f"the cluster is unavailable: {listing}")
