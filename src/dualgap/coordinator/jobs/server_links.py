"""Finds servers that send heartbeats, but are cut off from the workers or the other servers."""

import contextlib
from collections.abc import Sequence

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError
from dualgap.membership.heartbeats import CountReachableNodes, NodeIdentity
from dualgap.membership.liveness import IDLE_ABSENCE_SECONDS
from dualgap.runtime.concurrency import gather_results
from dualgap.storage.digests import compute_digest

PEER_SAMPLE_SIZE = 3
REPLY_TIMEOUT = 0.5


async def find_partitioned_servers(term: Term) -> list[NodeIdentity]:
    """Return none unless they are a minority, because otherwise the fault is not theirs."""
    membership = term.membership
    servers = list(membership.list_available_nodes("server").values())
    workers = list(membership.list_available_nodes("worker").values())
    # A server that only stalls for this long loses its shards anyway.
    timeout = max(IDLE_ABSENCE_SECONDS, membership.absence_seconds, membership.min_absence_seconds)

    async def count_links(source: NodeIdentity, targets: Sequence[NodeIdentity]) -> int | None:
        request = CountReachableNodes(tuple(targets), timeout)
        with contextlib.suppress(DualgapError):
            return await term.context.network.call(source.address, request, timeout + REPLY_TIMEOUT)
        return None

    async def is_partitioned(server: NodeIdentity) -> bool:
        inbound = [count_links(worker, [server]) for worker in _sample_peers(server, workers)]
        outbound = count_links(server, _sample_peers(server, servers))
        outbound_count, *inbound_counts = await gather_results([outbound, *inbound])
        return outbound_count == 0 or (0 in inbound_counts and not any(inbound_counts))

    results = await gather_results(map(is_partitioned, servers))
    partitioned = [server for server, result in zip(servers, results, strict=True) if result]
    return partitioned if 2 * len(partitioned) < len(servers) else []


def _sample_peers(server: NodeIdentity, nodes: Sequence[NodeIdentity]) -> list[NodeIdentity]:
    """All servers get the same workers, so a fault of those workers singles out no server."""
    peers = [node for node in nodes if node != server]
    return sorted(peers, key=lambda node: compute_digest(node.node_id.encode()))[:PEER_SAMPLE_SIZE]
