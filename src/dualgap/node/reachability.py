"""Probes the links from this node to others."""

import contextlib
from collections.abc import Sequence
from itertools import compress

from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import GetIdentity, NodeIdentity
from dualgap.runtime.concurrency import gather_results
from dualgap.transport.calls import Network


async def list_reachable_nodes(
    network: Network, nodes: Sequence[NodeIdentity], timeout: float
) -> list[str]:
    async def probe_node(node: NodeIdentity) -> bool:
        with contextlib.suppress(UnavailableError):
            reply = await network.call(node.address, GetIdentity(), timeout)
            return reply.node_id == node.node_id
        return False

    results = await gather_results(map(probe_node, nodes))
    return [node.node_id for node in compress(nodes, results)]
