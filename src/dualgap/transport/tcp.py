"""The calling side: one multiplexed TCP connection per peer."""

import asyncio
import itertools
import math
import ssl
from typing import cast

from dualgap.errors import (
    CallTimeoutError,
    ConnectError,
    DualgapError,
    InvalidInputError,
    UnavailableError,
)
from dualgap.runtime.tasks import TaskSet
from dualgap.transport.addresses import parse_address
from dualgap.transport.calls import Access, Reply, Request, Router, log_duration
from dualgap.transport.connection import Connection, Endpoint, configure_transport
from dualgap.transport.frames import CANCEL, ERROR, REPLY, REQUEST, FrameError, FrameVersionError
from dualgap.transport.messages import (
    decode_response,
    encode_error,
    encode_request,
    encode_request_in_parts,
    serve_request,
)
from dualgap.transport.tls import TlsContext
from dualgap.transport.versions import create_peer_error

PING_INTERVAL_SECONDS = 1.0
STALL_SECONDS = 10.0
SLOW_MESSAGE_SECONDS = 1.0
# The kind and body of a response, or None after a timeout. An exception stored in the future would
# form a reference cycle that keeps the request in memory until the next garbage collection.
_Response = tuple[int, bytes | memoryview] | None


class _OutgoingConnection(Connection):
    """Calls made while the connection is being established wait in its queue.

    While calls are pending it sends pings, which the peer's kernel acknowledges even if the peer is
    busy. The calls therefore fail within seconds if the peer is unreachable or has lost its end.
    A proxy that has stopped forwarding acknowledges them too, so a connection on which calls have
    waited STALL_SECONDS for any byte gets no new calls, and closes after its last one.
    """

    # TCP doubles its retransmission interval, so a connection that outlived a long partition would
    # stay silent for as long again. It fails instead, and the next call opens a new one.
    acknowledgement_timeout = 5

    def __init__(self, network: "TcpNetwork", address: str, tls: TlsContext | None) -> None:
        super().__init__(network)
        self._network = network
        self._address = address
        self._loop = asyncio.get_running_loop()
        self._call_ids = itertools.count(1)
        self._responses: dict[int, asyncio.Future[_Response]] = {}
        self._timers: dict[int, asyncio.TimerHandle] = {}
        self._has_response = False
        self._is_ping_scheduled = False
        self.is_stalled = False
        # How long abandoned calls have waited since the last received byte, up to _silence_time.
        self._silent_seconds = self._silence_time = 0.0
        # When the last byte arrived, and the first one of an incomplete message.
        self._receive_time, self._message_start_time = -math.inf, math.inf
        self.connect_task = self._loop.create_task(self._connect(*parse_address(address), tls))

    async def _connect(self, host: str, port: int, tls: TlsContext | None) -> None:
        try:
            async with asyncio.timeout(self.acknowledgement_timeout):
                protocol = asyncio.Protocol() if tls else self
                transport, _ = await self._loop.create_connection(lambda: protocol, host, port)
            if tls:
                # The handshake is outside the timeout: a server may have 1,000 of them queued.
                configure_transport(transport, self.acknowledgement_timeout)
                tls_transport = await self._loop.start_tls(transport, self, tls.client)
                if tls_transport is None:
                    raise ConnectionResetError
                self.connection_made(tls_transport)
        except Exception as error:  # After any failure, the next call must connect again.
            if tls and isinstance(error, ssl.SSLCertVerificationError):
                tls.reload_client()  # A renewal of the credentials replaces the authority.
            cause = str(error) or type(error).__name__
            self.fail_calls(ConnectError(f"cannot connect to {self._address}: {cause}"))

    def send_ping(self) -> None:
        """Send a frame without effect: the cancellation of a call that was never made."""
        self._send_message(CANCEL, 0)

    def _ping_while_pending(self) -> None:
        self._is_ping_scheduled = bool(self._responses)
        if self._responses:
            self.send_ping()
            self._loop.call_later(PING_INTERVAL_SECONDS, self._ping_while_pending)

    async def exchange_messages(
        self, request: Request[Reply], cluster_tag: str, timeout: float
    ) -> _Response:
        call_id = next(self._call_ids)
        self._send_message(REQUEST, call_id, *encode_request_in_parts(request, cluster_tag))
        response: asyncio.Future[_Response] = self._loop.create_future()
        self._responses[call_id] = response
        if not self._is_ping_scheduled:
            self._is_ping_scheduled = True
            self._loop.call_later(PING_INTERVAL_SECONDS, self._ping_while_pending)
        start_time = self._loop.time()
        self._start_timer(call_id, timeout, timeout if request.has_idle_timeout else 0.0)
        try:
            return await response
        finally:
            self._timers.pop(call_id).cancel()
            is_unanswered = self._responses.pop(call_id, None) is not None
            if is_unanswered and not self._discard_message(call_id):
                self._send_message(CANCEL, call_id)
            if is_unanswered:
                self._record_silence(start_time)
            if self.is_stalled and not self._responses:
                self.close()
                self.connect_task.cancel()

    def _start_timer(self, call_id: int, delay: float, idle_timeout: float) -> None:
        self._timers[call_id] = self._loop.call_later(
            delay, self._expire_call, call_id, idle_timeout
        )

    def _expire_call(self, call_id: int, idle_timeout: float) -> None:
        """End the call, unless a byte has arrived in the last idle_timeout seconds."""
        if idle_timeout and (delay := self._receive_time + idle_timeout - self._loop.time()) > 0:
            self._start_timer(call_id, delay, idle_timeout)
        elif (response := self._responses.get(call_id)) and not response.done():
            response.set_result(None)

    def _record_silence(self, start_time: float) -> None:
        now = self._loop.time()
        self._silent_seconds += now - max(start_time, self._silence_time)
        self._silence_time = now
        self.is_stalled |= self._silent_seconds >= STALL_SECONDS

    def buffer_updated(self, nbytes: int) -> None:
        now = self._receive_time = self._loop.time()
        self._silent_seconds, self._silence_time = 0.0, now
        self._message_start_time = min(self._message_start_time, now)
        if now - self._message_start_time >= SLOW_MESSAGE_SECONDS:
            self._network.slow_byte_count += nbytes
        super().buffer_updated(nbytes)

    def _handle_message(self, kind: int, call_id: int, body: bytes | memoryview) -> None:
        if kind != REPLY and kind != ERROR:
            raise FrameError(f"frame has kind={kind}, expected a reply or an error")
        self._has_response, self._message_start_time = True, math.inf
        # Call id 0 carries the reason for which the peer closes the connection.
        for answered_id in (call_id,) if call_id else list(self._responses):
            response = self._responses.pop(answered_id, None)
            if response is not None and not response.done():
                response.set_result((kind, body))

    def _reject_stream(self, error: InvalidInputError) -> None:
        if isinstance(error, FrameVersionError):
            self.fail_calls(create_peer_error(self._address, error.version))
        else:
            self.fail_calls(UnavailableError(f"invalid response from {self._address}: {error}"))

    def connection_lost(self, exc: Exception | None) -> None:
        cause = str(exc or "closed by the peer")
        if not self._has_response:
            cause += " (before any reply; if the node uses TLS, check --tls-directory)"
        self.fail_calls(UnavailableError(f"lost the connection to {self._address}: {cause}"))

    def fail_calls(self, error: DualgapError) -> None:
        """Close the connection, and raise a copy of error from every pending call."""
        self.close()
        self._handle_message(ERROR, 0, encode_error(error))


class TcpNetwork(Endpoint):
    """Implements Network for one event loop. Byte counts include headers but not TLS overhead.

    slow_byte_count counts the bytes that arrive SLOW_MESSAGE_SECONDS or more into their reply.
    """

    def __init__(self, tls: TlsContext | None = None) -> None:
        super().__init__()
        self.tls = tls
        self.cluster_tag = ""
        self.slow_byte_count = 0
        self._connections: dict[str, _OutgoingConnection] = {}
        self._stalled_connections: list[_OutgoingConnection] = []
        self._local_routers: dict[str, Router] = {}
        self._local_tasks = TaskSet()
        self._is_closed = False

    def add_local_router(self, address: str, router: Router) -> None:
        """Serve this network's own calls to address from router, without a socket."""
        self._local_routers[address] = router

    async def call(self, address: str, request: Request[Reply], timeout: float) -> Reply:
        if self._is_closed:
            raise UnavailableError("the network was closed")
        if router := self._local_routers.get(address):
            response = await self._call_local_router(router, request, timeout)
        else:
            connection = self._get_connection(address)
            exchange = connection.exchange_messages(request, self.cluster_tag, timeout)
            response = await log_duration("call_ended", request, exchange)
        if response is None:
            raise CallTimeoutError(
                f"{address} did not answer {type(request).__name__} within timeout={timeout:.3g} s"
            )
        return cast(Reply, decode_response(request, *response))

    async def open_connection(self, address: str, timeout: float) -> None:
        """Connect ahead of the first call. Return after success, failure or timeout."""
        if address not in self._local_routers and not self._is_closed:
            connection = self._get_connection(address)
            connection.send_ping()  # A listener closes a connection that stays silent.
            await asyncio.wait([connection.connect_task], timeout=timeout)

    def _get_connection(self, address: str) -> _OutgoingConnection:
        connection = self._connections.get(address)
        if connection is not None and connection.is_stalled:
            stalled = (*self._stalled_connections, connection)
            self._stalled_connections = [item for item in stalled if not item.is_closed]
        if connection is None or connection.is_closed or connection.is_stalled:
            connection = self._connections[address] = _OutgoingConnection(self, address, self.tls)
        return connection

    async def _call_local_router(
        self, router: Router, request: Request[Reply], timeout: float
    ) -> _Response:
        """As in a remote call, the handler gets a copy and outlives a cancelled caller."""
        task = self._local_tasks.start_task(
            serve_request(router, encode_request(request, self.cluster_tag), Access.NODE)
        )
        await asyncio.wait([task], timeout=timeout)
        return task.result() if task.done() and not task.cancelled() else None

    async def close(self) -> None:
        """Close every connection. Pending and later calls raise UnavailableError."""
        self._is_closed = True
        connections = [*self._connections.values(), *self._stalled_connections]
        self._connections, self._stalled_connections = {}, []
        tasks = [connection.connect_task for connection in connections]
        for connection in connections:
            connection.fail_calls(UnavailableError("the network was closed"))
        for task in tasks:
            task.cancel()
        self._local_tasks.cancel_tasks()
        await asyncio.gather(*tasks, self._local_tasks.join_tasks(), return_exceptions=True)
