"""Delays or fails one request of a client."""

import asyncio
import contextlib

import pytest

from dualgap.client.session.connection import Connection
from dualgap.errors import DiskFullError
from dualgap.protocol import api
from dualgap.protocol.api import GetVersion


@contextlib.contextmanager
def intercept_request(request_type, handle_request):
    """Call handle_request(send) in place of sending the first request of request_type.

    Only a GetJob that waits for a submitted job counts, not the lookup before a submission.
    """
    call_coordinators, requests = Connection._call_coordinators, []

    async def intercept_call(connection, request, *arguments):
        is_lookup = isinstance(request, api.GetJob) and not request.wait_seconds
        if requests or is_lookup or not isinstance(request, request_type):
            return await call_coordinators(connection, request, *arguments)
        requests.append(request)
        return await handle_request(lambda: call_coordinators(connection, request, *arguments))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Connection, "_call_coordinators", intercept_call)
        yield requests
    assert requests


def run_before(request_type, operation):
    async def delay_request(send):
        await asyncio.to_thread(operation)
        return await send()

    return intercept_request(request_type, delay_request)


def fail_request(request_type, is_applied):
    async def raise_error(send):
        if is_applied:
            await send()
        raise DiskFullError("an error with exit status 4 that the client does not retry")

    return intercept_request(request_type, raise_error)


def substitute_version(monkeypatch, version):
    send_read = Connection.send_read

    async def send_or_substitute(connection, request, *arguments):
        if isinstance(request, GetVersion):
            return version
        return await send_read(connection, request, *arguments)

    monkeypatch.setattr(Connection, "send_read", send_or_substitute)
