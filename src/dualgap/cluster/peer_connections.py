"""Opens a node's TLS connections before a job needs them.

A handshake costs each side about 4 ms of processor time, and the first round of a cluster would
otherwise wait for one per pair of worker and server, and one per worker on the leader.
"""

import asyncio
import random

from dualgap.coordinator.node import Coordinator
from dualgap.server.node import Server
from dualgap.transport.tcp import TcpNetwork
from dualgap.worker.node import Worker

POLL_SECONDS = 0.5
HANDSHAKE_WAIT_SECONDS = 5.0


async def connect_to_peers(network: TcpNetwork, node: Coordinator | Server | Worker) -> None:
    """Connect once to each new peer. A failure is left to the first call, which connects again."""
    known_addresses: set[str] = set()
    shuffler = random.SystemRandom()
    while True:
        addresses = {server.address for server in node.blobs.server_set.servers if server.is_live}
        if isinstance(node, Coordinator):
            addresses.update(node.list_worker_addresses())
        new_addresses = list(addresses - known_addresses)
        shuffler.shuffle(new_addresses)  # Otherwise all workers would queue at the same server.
        for address in new_addresses:
            await network.open_connection(address, HANDSHAKE_WAIT_SECONDS)
        known_addresses = addresses
        await asyncio.sleep(POLL_SECONDS)
