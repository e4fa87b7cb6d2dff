"""The serving side: one port for both binary calls and HTTP."""

import asyncio
import socket
import weakref
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import cast

import msgspec

from dualgap.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from dualgap.runtime.tasks import TaskSet
from dualgap.transport.addresses import parse_address
from dualgap.transport.calls import Access, Router, current_caller
from dualgap.transport.connection import Connection, Endpoint
from dualgap.transport.frames import (
    CANCEL,
    ERROR,
    MAGIC,
    MAX_MESSAGE_SIZE,
    REQUEST,
    FrameError,
    encode_header,
)
from dualgap.transport.messages import encode_error, serve_request_in_parts
from dualgap.transport.peer_users import find_peer_user_id, is_trusted_user
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import describe_peer, get_peer_access
from dualgap.transport.versions import PROTOCOL_VERSION, READER_PROTOCOL_VERSIONS

LISTEN_BACKLOG = 4096
FIRST_BYTE_TIMEOUT_SECONDS = 60.0
REFUSAL_TIMEOUT_SECONDS = 10.0
MAX_READER_MESSAGE_SIZE = 1 << 20
# Limits per connection. Beyond the first a request is refused; beyond the second the peer is not
# reading its replies, and is disconnected.
MAX_CONCURRENT_CALLS = 4096
MAX_QUEUED_REPLY_BYTES = 1 << 30


class _IncomingConnection(Connection):
    """Runs each request in its own task. Only the listener's shutdown cancels a handler."""

    # The caller detects failures. This only releases the replies to a caller that has vanished.
    acknowledgement_timeout = 60

    def __init__(
        self,
        endpoint: Endpoint,
        router: Router,
        access: Access,
        caller: str,
        tasks: TaskSet,
        version: int,
    ) -> None:
        is_reader = access is Access.READER
        max_message_size = MAX_READER_MESSAGE_SIZE if is_reader else MAX_MESSAGE_SIZE
        super().__init__(endpoint, max_message_size, version)
        self._router = router
        self._access = access
        self._caller = caller
        self._tasks = tasks
        # For each running handler, by call id: whether the caller still awaits the response.
        self._is_awaited: dict[int, bool] = {}

    def data_received(self, data: bytes) -> None:
        """Process the bytes that were read before the protocol was known."""
        while data:
            buffer = self.get_buffer(len(data))
            prefix, data = data[: len(buffer)], data[len(buffer) :]
            buffer[: len(prefix)] = prefix
            self.buffer_updated(len(prefix))

    def _handle_message(self, kind: int, call_id: int, body: bytes | memoryview) -> None:
        if kind == CANCEL:
            self._discard_message(call_id)
            if call_id in self._is_awaited:
                self._is_awaited[call_id] = False
        elif kind != REQUEST or call_id in self._is_awaited:
            raise FrameError(f"frame with kind={kind} call_id={call_id} is not a new request")
        elif self._queued_byte_count > MAX_QUEUED_REPLY_BYTES:
            self.close()
        elif len(self._is_awaited) >= MAX_CONCURRENT_CALLS:
            error = UnavailableError(f"a connection may have {MAX_CONCURRENT_CALLS} pending calls")
            self._send_message(ERROR, call_id, encode_error(error))
        else:
            self._is_awaited[call_id] = True
            self._tasks.start_task(self._serve_call(call_id, body))

    async def _serve_call(self, call_id: int, body: bytes | memoryview) -> None:
        current_caller.set(self._caller)
        try:
            kind, parts = await serve_request_in_parts(
                self._router, body, self._access, self._version
            )
        finally:
            is_awaited = self._is_awaited.pop(call_id)
        if is_awaited:
            self._send_message(kind, call_id, *parts)

    def _reject_stream(self, error: InvalidInputError) -> None:
        self._send_message(ERROR, 0, encode_error(error))
        self.is_closed = True
        if self._transport is not None:
            self._transport.close()


class _RefusedConnection(asyncio.Protocol):
    """Answers another user's first request with an error, and discards all input unparsed."""

    def __init__(self, user_id: int, is_http: bool, version: int) -> None:
        error = PermissionDeniedError(
            f"user id {user_id} is refused: without --tls-directory or --insecure, a node serves "
            "only the user who started it"
        )
        if is_http:
            body = msgspec.json.encode({"error": str(error), "type": type(error).__name__})
            header = (
                b"HTTP/1.1 403 Forbidden\r\nContent-Type: application/json\r\n"
                b"Content-Length: %d\r\nConnection: close\r\n\r\n" % len(body)
            )
        else:
            body = encode_error(error)
            header = encode_header(ERROR, 0, len(body), version=version)
        self._response = header + body

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        stream = cast(asyncio.Transport, transport)
        stream.write(self._response)
        stream.write_eof()  # Closing with unread input would reset the connection.
        asyncio.get_running_loop().call_later(REFUSAL_TIMEOUT_SECONDS, stream.abort)


class _ProtocolDetector(asyncio.Protocol):
    """Replaces itself with the protocol that create_protocol selects for the first bytes."""

    def __init__(
        self,
        create_protocol: Callable[
            [asyncio.Transport, bytes], asyncio.Protocol | _IncomingConnection | None
        ],
    ) -> None:
        self._create_protocol = create_protocol
        self._transport: asyncio.Transport | None = None
        self._prefix = b""
        self._timer = asyncio.get_running_loop().call_later(FIRST_BYTE_TIMEOUT_SECONDS, self.close)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()

    def data_received(self, data: bytes) -> None:
        assert self._transport is not None
        data = self._prefix = self._prefix + data
        if MAGIC.startswith(data):
            return  # The protocol version follows.
        transport, self._transport = self._transport, None
        self._timer.cancel()
        protocol = self._create_protocol(transport, data)
        if protocol is None:
            transport.abort()
            return
        transport.set_protocol(protocol)
        protocol.connection_made(transport)
        protocol.data_received(data)

    def close(self) -> None:
        if self._transport is not None:
            self._transport.abort()


def bind_socket(address: str) -> socket.socket:
    """Return a socket that listens on address (HOST:PORT). Port 0 selects a free port."""
    host, port = parse_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {address}: {error.strerror}") from error


@asynccontextmanager
async def open_listener(
    listening_socket: socket.socket,
    network: TcpNetwork,
    router: Router,
    create_http_protocol: Callable[[], asyncio.Protocol] | None = None,
    is_owner_only: bool = False,
) -> AsyncIterator[None]:
    """Serve router on listening_socket, with the TLS settings and byte counters of network.

    With is_owner_only, the connections of other users of the machine are refused.
    """
    tasks = TaskSet()
    connections: weakref.WeakSet[_ProtocolDetector | _IncomingConnection] = weakref.WeakSet()

    def create_protocol(
        transport: asyncio.Transport, data: bytes
    ) -> asyncio.Protocol | _IncomingConnection | None:
        if not server.is_serving():  # Its TLS handshake has ended after the listener.
            return None
        is_http = data[0] != MAGIC[0]
        versions = (n for n in READER_PROTOCOL_VERSIONS if data.startswith(MAGIC + bytes([n])))
        version = next(versions, PROTOCOL_VERSION)
        if is_owner_only and not is_trusted_user(user_id := find_peer_user_id(transport)):
            return None if user_id is None else _RefusedConnection(user_id, is_http, version)
        if is_http:
            return create_http_protocol() if create_http_protocol and data[:1].isalpha() else None
        connection = _IncomingConnection(
            network, router, get_peer_access(transport), describe_peer(transport), tasks, version
        )
        connections.add(connection)
        return connection

    def create_detector() -> _ProtocolDetector:
        detector = _ProtocolDetector(create_protocol)
        connections.add(detector)
        return detector

    server = await asyncio.get_running_loop().create_server(
        create_detector,
        sock=listening_socket,
        backlog=LISTEN_BACKLOG,
        ssl=network.tls.server if network.tls else None,
    )
    try:
        yield
    finally:
        server.close()
        for connection in list(connections):
            connection.close()
        tasks.cancel_tasks()
        await tasks.join_tasks()
