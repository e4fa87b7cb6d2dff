"""The wire format, without I/O.

A message is a sequence of frames. A frame is a HEADER followed by the next CHUNK_SIZE bytes of the
message, or by all that remain. Single-frame messages may appear between the frames of a longer
one, so a heartbeat does not wait for a blob. Longer messages do not interleave: a receiver holds at
most one partial message, and discards it when another multi-frame message begins.
"""

import struct
from collections.abc import Callable

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.transport.versions import PROTOCOL_VERSION

# The first byte is not ASCII, which distinguishes a call from an HTTP request on the same port.
MAGIC = b"\xd6G"
# Magic, protocol version, kind, call id, message size, offset of this frame in the message.
HEADER = struct.Struct("<2sBBQII")
CHUNK_SIZE = 256 << 10
MAX_MESSAGE_SIZE = 1 << 30
READ_BUFFER_SIZE = 64 << 10

REQUEST, REPLY, ERROR, CANCEL = range(4)


class FrameError(InvalidInputError):
    """The byte stream is not a valid sequence of frames, so the connection must close."""


class FrameVersionError(FrameError):
    def __init__(self, version: int, expected_version: int) -> None:
        super().__init__(f"frame has protocol_version={version}, expected {expected_version}")
        self.version = version


def encode_header(
    kind: int, call_id: int, message_size: int, offset: int = 0, version: int = PROTOCOL_VERSION
) -> bytes:
    return HEADER.pack(MAGIC, version, kind, call_id, message_size, offset)


def allocate_buffer(size: int) -> memoryview:
    """Return uninitialized memory: a size that a peer only announces commits no pages."""
    return np.empty(size, dtype=np.uint8).data


class FrameDecoder:
    """Reassembles messages, and passes each to handle_message(kind, call_id, body).

    read_buffer holds no state between reads, so all connections of an event loop can share one.
    Large payloads bypass it and are received in their final location.
    """

    def __init__(
        self,
        handle_message: Callable[[int, int, bytes | memoryview], None],
        read_buffer: memoryview,
        max_message_size: int = MAX_MESSAGE_SIZE,
        version: int = PROTOCOL_VERSION,
    ) -> None:
        self._version = version
        self._handle_message = handle_message
        self._read_buffer = read_buffer
        self._max_message_size = max_message_size
        self._header_prefix = b""
        # The unfilled part of the current frame, and the message that filling it completes.
        self._destination: memoryview | None = None
        self._completed_message: tuple[int, int, memoryview] | None = None
        # The multi-frame message in progress, and the header fields of its next frame.
        self._partial_body: memoryview | None = None
        self._expected_fields: tuple[int, int, int, int] | None = None

    def get_buffer(self) -> memoryview:
        """Return the memory that the next read must fill."""
        if self._destination is not None and len(self._destination) >= len(self._read_buffer):
            return self._destination
        return self._read_buffer

    def consume_buffer(self, byte_count: int) -> None:
        """Process the first byte_count bytes of the result of get_buffer."""
        buffer = self.get_buffer()
        if buffer is self._destination:
            self._advance_destination(buffer[byte_count:])
        else:
            self.consume_bytes(buffer[:byte_count])

    def consume_bytes(self, data: memoryview) -> None:
        """Process data, and keep no reference to it."""
        while data:
            if self._destination is not None:
                byte_count = min(len(data), len(self._destination))
                self._destination[:byte_count] = data[:byte_count]
                data = data[byte_count:]
                self._advance_destination(self._destination[byte_count:])
                continue
            missing_count = HEADER.size - len(self._header_prefix)
            header = self._header_prefix + data[:missing_count]
            if len(header) < HEADER.size:
                self._header_prefix = header
                return
            self._header_prefix = b""
            data = data[missing_count:]
            kind, call_id, size, offset = self._decode_header(header)
            if offset == 0 and size <= len(data) and size <= CHUNK_SIZE:
                self._handle_message(kind, call_id, bytes(data[:size]))
                data = data[size:]
            else:
                self._begin_frame(kind, call_id, size, offset)

    def _decode_header(self, header: bytes) -> tuple[int, int, int, int]:
        magic, version, kind, call_id, size, offset = HEADER.unpack(header)
        if magic != MAGIC:
            raise FrameError(f"frame has magic={magic!r}, expected {MAGIC!r}")
        if version != self._version:
            raise FrameVersionError(version, self._version)
        if kind > CANCEL:
            raise FrameError(f"frame has unknown kind={kind}")
        if size > self._max_message_size:
            raise FrameError(f"message has {size} bytes, the limit is {self._max_message_size}")
        return kind, call_id, size, offset

    def _begin_frame(self, kind: int, call_id: int, size: int, offset: int) -> None:
        if offset == 0:
            body = allocate_buffer(size)
        elif self._partial_body and self._expected_fields == (kind, call_id, size, offset):
            body = self._partial_body
        else:
            raise FrameError(f"frame with call_id={call_id} offset={offset} continues no message")
        end = offset + CHUNK_SIZE
        self._destination = body[offset:end]
        self._completed_message = (kind, call_id, body.toreadonly()) if end >= size else None
        if size > CHUNK_SIZE:
            self._partial_body = body if end < size else None
            self._expected_fields = (kind, call_id, size, end)

    def _advance_destination(self, remainder: memoryview) -> None:
        self._destination = remainder or None
        if not remainder and self._completed_message is not None:
            message, self._completed_message = self._completed_message, None
            self._handle_message(*message)
