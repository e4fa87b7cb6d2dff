"""The msgpack bodies of requests, replies and errors."""

import logging
import struct
from typing import Any

import msgspec

from dualgap.errors import DualgapError, FormatVersionError, InternalError, InvalidInputError
from dualgap.transport.calls import Access, Request, Router, decode_message, get_reply_decoder
from dualgap.transport.frames import ERROR, MAX_MESSAGE_SIZE, REPLY
from dualgap.transport.versions import (
    PROBE_REQUESTS,
    PROTOCOL_VERSION,
    READER_REQUESTS,
    create_outdated_program_error,
)

logger = logging.getLogger(__name__)

# The msgpack headers "array 32" and "bin 32".
_ARRAY_TYPE, _BINARY_TYPE = 0xDD, 0xC6
_LENGTH_HEADER = struct.Struct(">BI")
_ENCODER = msgspec.msgpack.Encoder()
_REQUEST_DECODER = msgspec.msgpack.Decoder(tuple[str, str, msgspec.Raw])
_ERROR_DECODER = msgspec.msgpack.Decoder(tuple[list[str], str])


def encode_request(request: Request[Any], cluster_tag: str = "") -> bytes:
    name = type(request).__name__
    return _encode_body((name, cluster_tag, request), name)


def _encode_body(value: object, name: str) -> bytes:
    try:
        body = _ENCODER.encode(value)
    except UnicodeEncodeError as error:
        raise InvalidInputError(f"{error.object!r:.200} is not valid UTF-8") from error
    if len(body) > MAX_MESSAGE_SIZE:
        raise InvalidInputError(
            f"a message of {name} has {len(body)} bytes, the limit is {MAX_MESSAGE_SIZE}"
        )
    return body


def _encode_reply(reply: object, name: str) -> list[bytes | memoryview]:
    """Return the parts of the body. The members of a list of byte strings are not copied."""
    if not (isinstance(reply, list) and all(type(item) in (bytes, memoryview) for item in reply)):
        return [_encode_body(reply, name)]
    parts: list[bytes | memoryview] = [_LENGTH_HEADER.pack(_ARRAY_TYPE, len(reply))]
    for item in reply:
        parts += _LENGTH_HEADER.pack(_BINARY_TYPE, len(view := memoryview(item).cast("B"))), view
    return parts


def encode_error(error: DualgapError) -> bytes:
    """Base classes are listed too, because the caller may not have imported the exact class."""
    names = [base.__name__ for base in type(error).__mro__ if issubclass(base, DualgapError)]
    # A message can quote a file name that is not valid UTF-8.
    return _ENCODER.encode((names, str(error).encode(errors="backslashreplace").decode()))


def _decode_error(body: bytes | memoryview) -> DualgapError:
    names, message = decode_message(_ERROR_DECODER, body, "error")
    error_types = [DualgapError]
    for error_type in error_types:
        error_types.extend(error_type.__subclasses__())
    types_by_name = {error_type.__name__: error_type for error_type in error_types}
    known_types = (types_by_name[name] for name in names if name in types_by_name)
    return next(known_types, DualgapError)(message)


async def serve_request(
    router: Router, body: bytes | memoryview, access: Access
) -> tuple[int, bytes]:
    """Run the handler of an encoded request, and return the kind and body of the response."""
    kind, parts = await serve_request_in_parts(router, body, access)
    return kind, b"".join(parts)


async def serve_request_in_parts(
    router: Router, body: bytes | memoryview, access: Access, version: int = PROTOCOL_VERSION
) -> tuple[int, list[bytes | memoryview]]:
    name = "request"
    try:
        name, cluster_tag, request_body = decode_message(_REQUEST_DECODER, body, name)
        if version != PROTOCOL_VERSION and name not in READER_REQUESTS:
            refusal = create_outdated_program_error(version, PROTOCOL_VERSION)
            is_final = router.is_coordinator and name not in PROBE_REQUESTS
            raise FormatVersionError(str(refusal)) if is_final else refusal
        if router.admit_caller is not None:
            await router.admit_caller(cluster_tag)
        reply = await router.dispatch_request(name, memoryview(request_body), access)
        return REPLY, _encode_reply(reply, name)
    except DualgapError as error:
        return ERROR, [encode_error(error)]
    except Exception as error:
        logger.exception("handler_failed request=%s", name)
        return ERROR, [encode_error(InternalError(f"the handler of {name} failed: {error!r}"))]


def decode_response(request: Request[Any], kind: int, body: bytes | memoryview) -> Any:
    """Return the reply to request, or raise the error that body holds."""
    if kind == ERROR:
        raise _decode_error(body)
    return decode_message(get_reply_decoder(type(request)), body, "reply")
