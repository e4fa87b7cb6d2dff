"""A TCP connection that carries messages, with flow control. Both ends build on it."""

import asyncio
import logging
import socket
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

from dualgap.errors import InvalidInputError
from dualgap.transport.frames import (
    CHUNK_SIZE,
    HEADER,
    MAX_MESSAGE_SIZE,
    READ_BUFFER_SIZE,
    FrameDecoder,
    FrameVersionError,
    allocate_buffer,
    encode_header,
)
from dualgap.transport.versions import PROTOCOL_VERSION

logger = logging.getLogger(__name__)

BULK_FRAMES_PER_ITERATION = 8
_TCP_OPTIONS = {
    # Keepalive only reclaims idle connections, of which one machine can have 250,000.
    "TCP_KEEPIDLE": 60,
    "TCP_KEEPINTVL": 5,
    # Bounds the unsent bytes in the kernel, which a small message cannot overtake.
    "TCP_NOTSENT_LOWAT": 2 * CHUNK_SIZE,
}


def configure_transport(transport: asyncio.BaseTransport, acknowledgement_timeout: int) -> None:
    """The kernel drops the connection, without telling the peer, once sent bytes have remained
    unacknowledged for acknowledgement_timeout seconds.
    """
    connected_socket = transport.get_extra_info("socket")
    connected_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {**_TCP_OPTIONS, "TCP_USER_TIMEOUT": 1000 * acknowledgement_timeout}
    for name, value in options.items():
        if hasattr(socket, name):
            connected_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


class Endpoint:
    """The state that all connections of one node share."""

    def __init__(self) -> None:
        self.sent_byte_count = 0
        self.received_byte_count = 0
        self.read_buffer = allocate_buffer(READ_BUFFER_SIZE)
        self._bulk_callbacks: deque[Callable[[], None]] = deque()

    def schedule_bulk_frame(self, callback: Callable[[], None]) -> None:
        """Queue callback, which transfers one frame of a large message.

        Otherwise one iteration of the event loop would transfer megabytes on every connection, and
        on a saturated server, heartbeats and small calls would wait for seconds.
        """
        if not self._bulk_callbacks:
            asyncio.get_running_loop().call_soon(self._run_bulk_callbacks)
        self._bulk_callbacks.append(callback)

    def _run_bulk_callbacks(self) -> None:
        count = min(BULK_FRAMES_PER_ITERATION, len(self._bulk_callbacks))
        callbacks = [self._bulk_callbacks.popleft() for _ in range(count)]
        if self._bulk_callbacks:
            asyncio.get_running_loop().call_soon(self._run_bulk_callbacks)
        for callback in callbacks:
            callback()


@dataclass(slots=True)
class _QueuedMessage:
    kind: int
    parts: deque[bytes | memoryview]
    size: int
    offset: int = 0

    def pop_chunk(self) -> list[bytes | memoryview]:
        """Remove the payload of the next frame from parts."""
        chunk = []
        stop = min(self.size, self.offset + CHUNK_SIZE)
        while self.offset < stop:
            part, length = self.parts.popleft(), stop - self.offset
            if len(part) > length:
                self.parts.appendleft(memoryview(part)[length:])
                part = memoryview(part)[:length]
            chunk.append(part)
            self.offset += len(part)
        return chunk


class Connection(asyncio.BufferedProtocol):
    """Messages wait here, not in the transport's buffer, so that they can be discarded.

    A peer that stops reading therefore costs only the memory of calls that are still awaited.
    """

    acknowledgement_timeout: int

    def __init__(
        self,
        endpoint: Endpoint,
        max_message_size: int = MAX_MESSAGE_SIZE,
        version: int = PROTOCOL_VERSION,
    ) -> None:
        self.is_closed = False
        self._endpoint = endpoint
        self._version = version
        self._decoder = FrameDecoder(
            self._handle_message, endpoint.read_buffer, max_message_size, version
        )
        self._transport: asyncio.Transport | None = None
        self._is_writable = False
        self._is_write_scheduled = False
        self._unpaused_byte_count = 0
        # Both queues are keyed by call id.
        self._small_messages: dict[int, _QueuedMessage] = {}
        self._large_messages: dict[int, _QueuedMessage] = {}
        self._queued_byte_count = 0

    def _handle_message(self, kind: int, call_id: int, body: bytes | memoryview) -> None:
        raise NotImplementedError

    def _reject_stream(self, error: InvalidInputError) -> None:
        """Close the connection, because the peer has sent an invalid frame."""
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed or transport.is_closing():
            self._transport.abort()
            return
        configure_transport(transport, self.acknowledgement_timeout)
        self.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def close(self) -> None:
        """Close at once, and discard unsent messages."""
        self.is_closed = True
        self._is_writable = False
        self._small_messages.clear()
        self._large_messages.clear()
        if self._transport is not None:
            transport, self._transport = self._transport, None
            transport.abort()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._decoder.get_buffer()

    def buffer_updated(self, nbytes: int) -> None:
        self._endpoint.received_byte_count += nbytes
        try:
            if not self.is_closed:
                self._decoder.consume_buffer(nbytes)
        except InvalidInputError as error:
            peer = self._transport and self._transport.get_extra_info("peername")
            # The caller reports another version, and a node repeats its calls to an outdated one.
            level = logging.INFO if isinstance(error, FrameVersionError) else logging.WARNING
            logger.log(level, "frame_rejected peer=%s error=%s", peer, error)
            self._reject_stream(error)
        self._unpaused_byte_count += nbytes
        if self._unpaused_byte_count >= CHUNK_SIZE and self._transport is not None:
            self._unpaused_byte_count = 0
            self._transport.pause_reading()
            self._endpoint.schedule_bulk_frame(self._resume_reading)

    def _resume_reading(self) -> None:
        if self._transport is not None:
            self._transport.resume_reading()

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        self._flush_messages()

    def _send_message(self, kind: int, call_id: int, *parts: bytes | memoryview) -> None:
        if not self.is_closed:
            size = sum(map(len, parts))
            queue = self._small_messages if size <= CHUNK_SIZE else self._large_messages
            queue[call_id] = _QueuedMessage(kind, deque(parts), size)
            self._queued_byte_count += size
            self._flush_messages()

    def _discard_message(self, call_id: int) -> bool:
        """Return whether a message was still queued, in which case the peer never handles it."""
        message = self._small_messages.pop(call_id, None) or self._large_messages.pop(call_id, None)
        if message is not None:
            self._queued_byte_count -= message.size
        return message is not None

    def _flush_messages(self) -> None:
        while self._write_frame(self._small_messages):
            pass
        if self._is_writable and self._large_messages and not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._endpoint.schedule_bulk_frame(self._write_bulk_frame)

    def _write_bulk_frame(self) -> None:
        self._is_write_scheduled = False
        if self._write_frame(self._large_messages):
            self._flush_messages()

    def _write_frame(self, queue: dict[int, _QueuedMessage]) -> bool:
        """Return whether the next frame of queue was written."""
        if not (queue and self._is_writable and self._transport) or self._transport.is_closing():
            return False
        call_id, message = next(iter(queue.items()))
        offset = message.offset
        header = encode_header(message.kind, call_id, message.size, offset, self._version)
        frame = header, *message.pop_chunk()
        if message.offset == message.size:
            self._discard_message(call_id)
        frame_size = HEADER.size + message.offset - offset
        self._endpoint.sent_byte_count += frame_size
        if frame_size < READ_BUFFER_SIZE:
            self._transport.write(b"".join(frame))
        else:
            self._transport.writelines(frame)
        return True
