"""Calls that are cancelled while they connect, as the losers of a hedged call are."""

import asyncio
import os
import random
import socket

import uvloop

from dualgap.consensus.etcd_gateway import EtcdGateway
from dualgap.errors import UnavailableError


def test_cancelled_call_closes_no_other_descriptor():
    """Before uvloop 0.23, the socket was closed twice, which could also abort the process."""
    gateway, generator = EtcdGateway(None), random.Random(0)

    async def cancel_calls(port):
        for _ in range(100):
            call = asyncio.create_task(gateway.read_members(f"http://127.0.0.1:{port}", 60.0))
            for _ in range(generator.randrange(7)):
                await asyncio.sleep(0)
            call.cancel()
            await asyncio.wait([call])
            assert call.cancelled() or isinstance(call.exception(), UnavailableError)
            with open(os.devnull) as file:
                del call
                await asyncio.sleep(0)
                assert os.path.samestat(os.fstat(file.fileno()), os.stat(os.devnull))

    async def run_test():
        with socket.create_server(("127.0.0.1", 0), backlog=1024) as server:
            await asyncio.gather(*(cancel_calls(server.getsockname()[1]) for _ in range(6)))
        await gateway.close()

    uvloop.run(run_test())
