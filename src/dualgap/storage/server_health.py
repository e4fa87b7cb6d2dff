"""What one client has observed about servers: typical latency, and which are unresponsive."""

from dualgap.errors import DiskFullError, UnavailableError
from dualgap.runtime.concurrency import get_loop_time
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_messages import FindBlobs
from dualgap.storage.placement import ServerInfo
from dualgap.transport.calls import Network, Reply, Request

PROBE_INTERVAL = 1.0
PROBE_TIMEOUT = 5.0
HEDGE_LATENCY_FACTOR = 4.0
LATENCY_SMOOTHING = 0.25


class HedgeTimer:
    """The delay before a request is repeated on another server.

    It follows the latency of successful requests, so general overload does not cause hedging.
    """

    def __init__(self, min_delay: float) -> None:
        self._min_delay = min_delay
        self._mean_latency = min_delay / HEDGE_LATENCY_FACTOR

    @property
    def delay(self) -> float:
        return max(self._min_delay, HEDGE_LATENCY_FACTOR * self._mean_latency)

    def record_latency(self, latency: float) -> None:
        # Clipping limits the effect of one outlier, such as a pause of this process.
        latency = min(latency, 2 * self.delay)
        self._mean_latency += LATENCY_SMOOTHING * (latency - self._mean_latency)


class ServerHealth:
    """A server is suspected from a failed or overtaken call until its next reply."""

    def __init__(self, network: Network) -> None:
        self.background_tasks = TaskSet()
        self.slow_reply_count = 0  # Replies with content for reads older than SLOW_READ_SECONDS.
        self._network = network
        self._next_probe_times: dict[str, float] = {}

    async def call_server(self, address: str, request: Request[Reply], timeout: float) -> Reply:
        try:
            reply = await self._network.call(address, request, timeout)
        except DiskFullError:
            raise
        except UnavailableError:
            self.suspect_server(address)
            raise
        self._next_probe_times.pop(address, None)
        return reply

    def get_slow_transfer_progress(self) -> tuple[int, int]:
        return self.slow_reply_count, self._network.slow_byte_count

    def suspect_server(self, address: str) -> None:
        now = get_loop_time()
        self._next_probe_times.setdefault(address, now + PROBE_INTERVAL)

    def is_responsive(self, server: ServerInfo) -> bool:
        return server.is_live and server.address not in self._next_probe_times

    def probe_suspects(self, servers: tuple[ServerInfo, ...]) -> None:
        """Send an empty request, in the background, to each suspected server that is due."""
        if not self._next_probe_times:
            return
        now = get_loop_time()
        for server in servers:
            if self._next_probe_times.get(server.address, now) < now:
                self._next_probe_times[server.address] = now + PROBE_INTERVAL
                self.notify_server(server.address, FindBlobs([]))

    def notify_server(self, address: str, request: Request[Reply]) -> None:
        """Send request in the background, and ignore its outcome."""
        self.background_tasks.start_background_task(
            self.call_server(address, request, PROBE_TIMEOUT)
        )
