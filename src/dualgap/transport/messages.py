"""The msgpack bodies of requests, replies and errors."""

import logging
import struct
from typing import Any

import msgspec
from msgspec.structs import astuple

from dualgap.errors import DualgapError, FormatVersionError, InternalError, InvalidInputError
from dualgap.transport.calls import Access, Request, Router, decode_message, get_reply_decoder
from dualgap.transport.frames import CHUNK_SIZE, ERROR, MAX_MESSAGE_SIZE, REPLY
from dualgap.transport.versions import (
    PROBE_REQUESTS,
    PROTOCOL_VERSION,
    READER_REQUESTS,
    create_outdated_program_error,
)

logger = logging.getLogger(__name__)

# The msgpack headers "array 32", "map 32" and "bin 32".
_ARRAY_TYPE, _MAP_TYPE, _BINARY_TYPE = 0xDD, 0xDF, 0xC6
_LENGTH_HEADER = struct.Struct(">BI")
_ENCODER = msgspec.msgpack.Encoder()
_REQUEST_DECODER = msgspec.msgpack.Decoder(tuple[str, str, msgspec.Raw])
_ERROR_DECODER = msgspec.msgpack.Decoder(tuple[list[str], str])


def encode_request(request: Request[Any], cluster_tag: str = "") -> bytes:
    return b"".join(encode_request_in_parts(request, cluster_tag))


def encode_request_in_parts(request: Request[Any], cluster_tag: str) -> list[bytes | memoryview]:
    """Fields that are large memoryviews are not copied.

    A copy holds the GIL, for seconds if it is the first use of a virtual machine's memory.
    """
    name = type(request).__name__
    if not _has_large_view(request):
        return _check_size([_encode_value((name, cluster_tag, request))], name)
    header = _LENGTH_HEADER.pack(_ARRAY_TYPE, 3) + _encode_value(name) + _encode_value(cluster_tag)
    return _check_size([header, *_encode_around_views(request)], name)


def _has_large_view(value: object) -> bool:
    if isinstance(value, Request):
        return any(map(_has_large_view, astuple(value)))
    return isinstance(value, memoryview) and value.nbytes > CHUNK_SIZE


def _encode_around_views(value: Any) -> list[bytes | memoryview]:
    if not _has_large_view(value):
        return [_encode_value(value)]
    if isinstance(value, memoryview):
        return _encode_view(value)
    fields = dict(zip(value.__struct_encode_fields__, astuple(value), strict=True))
    parts: list[bytes | memoryview] = [_LENGTH_HEADER.pack(_MAP_TYPE, len(fields))]
    for name, field in fields.items():
        parts += _encode_value(name), *_encode_around_views(field)
    return parts


def _encode_view(content: bytes | memoryview) -> list[bytes | memoryview]:
    view = memoryview(content).cast("B")
    return [_LENGTH_HEADER.pack(_BINARY_TYPE, len(view)), view]


def _encode_value(value: object) -> bytes:
    try:
        return _ENCODER.encode(value)
    except UnicodeEncodeError as error:
        raise InvalidInputError(f"{error.object!r:.200} is not valid UTF-8") from error


def _check_size(parts: list[bytes | memoryview], name: str) -> list[bytes | memoryview]:
    if (size := sum(map(len, parts))) > MAX_MESSAGE_SIZE:
        raise InvalidInputError(
            f"a message of {name} has {size} bytes, the limit is {MAX_MESSAGE_SIZE}"
        )
    return parts


def _encode_reply(reply: object, name: str) -> list[bytes | memoryview]:
    """Return the parts of the body. The members of a list of byte strings are not copied."""
    if not (isinstance(reply, list) and all(type(item) in (bytes, memoryview) for item in reply)):
        return _check_size([_encode_value(reply)], name)
    parts: list[bytes | memoryview] = [_LENGTH_HEADER.pack(_ARRAY_TYPE, len(reply))]
    for item in reply:
        parts += _encode_view(item)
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
