"""Seeded fuzz tests of the frame decoder and of request decoding."""

import asyncio
import contextlib
import random

import pytest

from dualgap.errors import InvalidInputError
from dualgap.transport import frames
from dualgap.transport.calls import Access, Request, Router
from dualgap.transport.frames import (
    ERROR,
    HEADER,
    MAGIC,
    FrameDecoder,
    FrameError,
    allocate_buffer,
    encode_header,
)
from dualgap.transport.messages import decode_response, encode_request, serve_request
from dualgap.transport.versions import PROTOCOL_VERSION

# Small sizes make every boundary between headers, frames and reads frequent.
CHUNK_SIZE = 48
MAX_MESSAGE_SIZE = 400


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    monkeypatch.setattr(frames, "CHUNK_SIZE", CHUNK_SIZE)


def generate_stream(generator):
    """Return a valid stream with interleaved and abandoned messages, and the complete messages."""
    stream, messages = bytearray(), []

    def generate_message(size):
        return generator.randrange(4), generator.getrandbits(64), generator.randbytes(size)

    for _ in range(generator.randint(1, 3)):
        kind, call_id, body = generate_message(generator.randint(CHUNK_SIZE + 1, 4 * CHUNK_SIZE))
        for offset in range(0, len(body), CHUNK_SIZE):
            while generator.random() < 0.4:
                message = generate_message(generator.randint(0, CHUNK_SIZE))
                stream += encode_header(*message[:2], len(message[2])) + message[2]
                messages.append(message)
            if offset and generator.random() < 0.1:
                break
            stream += encode_header(kind, call_id, len(body), offset)
            stream += body[offset : offset + CHUNK_SIZE]
        else:
            messages.append((kind, call_id, body))
    return bytes(stream), messages


def mutate_bytes(generator, content):
    result = bytearray(content)
    for _ in range(generator.randint(1, 3)):
        index = generator.randrange(len(result) + 1)
        source_index = generator.randrange(len(content))
        match generator.randrange(4):
            case 0:
                del result[index : index + generator.randint(1, 80)]
            case 1:
                result[index:index] = content[source_index : source_index + 80]
            case _:
                result[index : index + 1] = [
                    generator.choice([0, 1, 255, generator.randrange(256)])
                ]
    return bytes(result)


def decode_in_random_reads(generator, stream):
    """Return the decoded messages and whether the stream was rejected."""
    messages = []
    decoder = FrameDecoder(
        lambda *message: messages.append(message),
        allocate_buffer(generator.choice([1, 7, 32, 1000])),
        MAX_MESSAGE_SIZE,
    )
    try:
        while stream:
            buffer = decoder.get_buffer()
            byte_count = generator.randint(1, min(len(buffer), len(stream)))
            buffer[:byte_count], stream = stream[:byte_count], stream[byte_count:]
            decoder.consume_buffer(byte_count)
    except FrameError:
        return messages, True
    return messages, False


def decode_whole_stream(stream):
    """A reference decoder that is not incremental."""
    messages, partial_fields, partial_body = [], None, b""
    while len(stream) >= HEADER.size:
        magic, version, kind, call_id, size, offset = HEADER.unpack_from(stream)
        if (magic, version) != (MAGIC, PROTOCOL_VERSION) or kind > 3 or size > MAX_MESSAGE_SIZE:
            return messages, True
        if offset and ((kind, call_id, size), offset) != (partial_fields, len(partial_body)):
            return messages, True
        end = HEADER.size + min(CHUNK_SIZE, size - offset)
        if len(stream) < end:
            break
        body, stream = partial_body[:offset] + stream[HEADER.size : end], stream[end:]
        if len(body) == size:
            messages.append((kind, call_id, body))
        if size > CHUNK_SIZE:
            partial_fields, partial_body = (kind, call_id, size) if len(body) < size else None, body
    return messages, False


def test_valid_streams_decode_at_any_read_boundaries():
    for seed in range(2000):
        generator = random.Random(seed)
        stream, expected_messages = generate_stream(generator)
        assert decode_in_random_reads(generator, stream) == (expected_messages, False), f"{seed=}"


def test_mutated_streams_decode_like_the_reference():
    rejected_count = 0
    for seed in range(10_000):
        generator = random.Random(seed)
        stream = mutate_bytes(generator, generate_stream(generator)[0])
        expected = decode_whole_stream(stream)
        assert decode_in_random_reads(generator, stream) == expected, f"{seed=}"
        rejected_count += expected[1]
    assert 1000 < rejected_count < 9000


class Describe(Request[int], frozen=True):
    name: str
    content: memoryview
    counts: dict[str, list[int]]


def test_mutated_requests_get_a_reply_or_an_input_error():
    async def describe_content(request):
        return len(request.content)

    router = Router()
    router.add_handler(Describe, describe_content)
    request = Describe("clicks", memoryview(b"abcdef"), {"rows": [1, 2**40]})
    bodies = [mutate_bytes(random.Random(seed), encode_request(request)) for seed in range(10_000)]
    prefix = b"\x92\xa8Describe\x81"
    deeply_nested_body = prefix + b"\xa1x" + b"\x91" * 1_000_000
    huge_list_body = prefix + b"\xa6counts\x81\xa1x\xdd\xff\xff\xff\xff"

    async def serve_bodies():
        for body in bodies:
            with contextlib.suppress(InvalidInputError):
                assert (
                    decode_response(request, *await serve_request(router, body, Access.NODE)) >= 0
                )
        for body in (b"", deeply_nested_body, huge_list_body):
            kind, response = await serve_request(router, body, Access.NODE)
            assert kind == ERROR and b"malformed" in response

    asyncio.run(serve_bodies())
