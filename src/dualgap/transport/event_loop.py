"""The event loop of nodes and clients."""

import asyncio
from typing import Any

import uvloop


def create_event_loop(loop_type: type[uvloop.Loop] = uvloop.Loop) -> asyncio.AbstractEventLoop:
    loop = loop_type()
    loop.set_exception_handler(_report_exception)
    return loop


def _report_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Omit uvloop's reports of TLS connections that the peer has reset. Their calls fail anyway."""
    error, message = context.get("exception"), context["message"]
    is_write_after_reset = "SSL" in message and str(error).endswith("the handler is closed")
    is_abandoned_handshake = message.startswith("Future") and isinstance(error, ConnectionError)
    if not (is_write_after_reset or is_abandoned_handshake):
        loop.default_exception_handler(context)
