"""Typed remote calls, independent of the medium that carries them."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from enum import IntEnum
from functools import cache
from typing import Any, ClassVar, Generic, Protocol, TypeVar, get_args

import msgspec

from dualgap.errors import (
    InvalidInputError,
    PermissionDeniedError,
    UnknownRequestError,
)

logger = logging.getLogger(__name__)
Message = TypeVar("Message")
Reply = TypeVar("Reply")
# The query parameter that carries the cluster tag in an HTTP request.
CLUSTER_PARAMETER = "cluster_tag"
# The describe_peer of the connection whose request the current task serves.
current_caller = ContextVar("current_caller", default="unknown")


class Access(IntEnum):
    """What a credential permits. Each level includes the lower ones."""

    READER = 1
    OPERATOR = 2
    NODE = 3


class Request(msgspec.Struct, Generic[Reply], frozen=True):
    """Base class of requests: `class GetBlob(Request[bytes], frozen=True)` returns bytes.

    With has_idle_timeout, each byte from the peer restarts the timeout of a call over TCP. That
    suits only a request that every running peer answers within that timeout.
    """

    has_idle_timeout: ClassVar[bool] = False


AnyRequest = TypeVar("AnyRequest", bound=Request[Any])


class Network(Protocol):
    """The calling side. sent_byte_count includes the replies that this node has served.

    Every request carries cluster_tag, which names the caller's cluster, or is empty.
    """

    cluster_tag: str
    sent_byte_count: int
    received_byte_count: int
    slow_byte_count: int  # Those that have arrived long after the start of their reply.

    async def call(self, address: str, request: Request[Reply], timeout: float) -> Reply:
        """Send request to address (HOST:PORT) once, and return the reply.

        Raises the DualgapError that the handler raised, or UnavailableError after a connection
        failure or timeout seconds. The handler may still run after a failure or a cancellation.
        """
        ...


@cache
def get_reply_decoder(request_type: Any) -> msgspec.msgpack.Decoder[Any]:
    """Return the decoder for the type argument of request_type's Request base."""
    return msgspec.msgpack.Decoder(get_args(request_type.__orig_bases__[0])[0])


def prepare_decoders() -> None:
    """Have msgspec analyze and cache every imported request type, once for all later forks."""
    for request_type in Request.__subclasses__():
        msgspec.msgpack.Decoder(request_type)
        get_reply_decoder(request_type)


def decode_message(
    decoder: msgspec.msgpack.Decoder[Message], body: bytes | memoryview, name: str
) -> Message:
    """Decode body, and raise InvalidInputError for every kind of malformed input."""
    try:
        return decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"malformed {name}: {error}") from error


def log_duration(event: str, request: Request[Any], result: Awaitable[Reply]) -> Awaitable[Reply]:
    """At the level debug, log event when result ends, also by an error or a cancellation."""

    async def await_and_log() -> Reply:
        get_time, outcome = asyncio.get_running_loop().time, "ok"
        start_time = get_time()
        try:
            return await result
        except BaseException as error:
            outcome = type(error).__name__
            raise
        finally:
            attempt_id = getattr(getattr(request, "attempt", request), "attempt_id", ())
            logger.debug(
                "%s request=%s attempt=%s seconds=%.4f outcome=%s",
                *(event, type(request).__name__, ".".join(map(str, attempt_id))),
                *(get_time() - start_time, outcome),
            )

    return await_and_log() if logger.isEnabledFor(logging.DEBUG) else result


_Route = tuple[msgspec.msgpack.Decoder[Any], Callable[[Any], Awaitable[Any]]]


class Router:
    """The serving side: maps the class name of a request to its handler.

    Of several handlers for one request, the one with the highest access that the caller has runs.
    admit_caller receives the cluster tag of each request first, and raises to refuse the request.
    """

    def __init__(self) -> None:
        self.admit_caller: Callable[[str], Awaitable[None]] | None = None
        self.is_coordinator = False
        self._routes: dict[str, dict[Access, _Route]] = {}

    def add_handler(
        self,
        request_type: type[AnyRequest],
        handler: Callable[[AnyRequest], Awaitable[Any]],
        access: Access = Access.NODE,
    ) -> None:
        decoder = msgspec.msgpack.Decoder(request_type)
        self._routes.setdefault(request_type.__name__, {})[access] = decoder, handler

    async def dispatch_request(self, name: str, body: bytes | memoryview, access: Access) -> Any:
        """Decode body as the request called name, and return its handler's result."""
        if name not in self._routes:
            raise UnknownRequestError(f"this node does not serve request {name!r}")
        routes = self._routes[name]
        if access < min(routes):
            raise PermissionDeniedError(
                f"{name} requires access={min(routes).name}, the credential has {access.name}"
            )
        decoder, handler = routes[max(level for level in routes if level <= access)]
        request = decode_message(decoder, body, name)
        return await log_duration("request_served", request, handler(request))
