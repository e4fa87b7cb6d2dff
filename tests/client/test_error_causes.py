import asyncio

import pytest

from dualgap.client.session.connection import Connection
from dualgap.errors import UnavailableError
from dualgap.protocol.api import GetStatus


def test_timeout_of_the_last_attempt_does_not_hide_an_earlier_diagnosis(monkeypatch):
    causes = iter(["start server-1"])

    async def fail_call(*arguments):
        raise UnavailableError(next(causes, "no answer"))

    connection = Connection("127.0.0.1:1", None, retry_timeout=0.5)
    monkeypatch.setattr(connection.network, "call", fail_call)
    with pytest.raises(UnavailableError, match="start server-1"):
        asyncio.run(connection.send_read(GetStatus()))
