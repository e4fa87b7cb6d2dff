"""Finds the workers that answer their caller, but cannot reach the nodes that they need."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Sequence

from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import ListReachableNodes, NodeIdentity
from dualgap.operations.worker_calls import Worker
from dualgap.runtime.concurrency import gather_results
from dualgap.storage.blob_client import BlobClient

MAX_PROBED_SERVER_COUNT = 8


async def wait_for_cut_off_workers(
    blobs: BlobClient, workers: Sequence[Worker], timeout: float, peer_count: int = 0
) -> set[str]:
    """Probe every timeout seconds, and return the workers that two consecutive probes find."""
    suspected_ids: set[str] = set()
    while True:
        await asyncio.sleep(0 if suspected_ids else timeout)
        node_ids = await _find_cut_off_workers(blobs, workers, timeout, peer_count)
        if cut_off_ids := node_ids & suspected_ids:
            return cut_off_ids
        suspected_ids = node_ids


async def _find_cut_off_workers(
    blobs: BlobClient, workers: Sequence[Worker], timeout: float, peer_count: int
) -> set[str]:
    """Return the workers that miss all replicas of some blobs, and one end of each broken link.

    Each worker probes a sample of the servers, and the next peer_count workers. A node that
    answers nobody does not count, so an outage of the servers or a pause excludes no worker.
    """
    live = [server for server in blobs.server_set.servers if server.is_live]
    sample = live[:: 1 + (len(live) - 1) // MAX_PROBED_SERVER_COUNT or 1]
    servers = [NodeIdentity(item.node_id, "server", item.address, "", "") for item in sample]
    nodes = [NodeIdentity(item.node_id, "worker", item.address, "", "") for item in workers]
    missed: dict[str, set[str]] = {}

    async def probe_links(index: int, node: NodeIdentity) -> None:
        peers = (nodes[index + 1 :] + nodes[:index])[:peer_count]
        request = ListReachableNodes((*servers, *peers), timeout)
        with contextlib.suppress(UnavailableError):
            reached_ids = await blobs.network.call(node.address, request, 1.5 * timeout)
            missed[node.node_id] = {item.node_id for item in request.nodes}.difference(reached_ids)

    await gather_results(probe_links(*item) for item in enumerate(nodes))
    sample_ids = {server.node_id for server in servers}
    server_ids = set[str]().union(*(sample_ids - ids for ids in missed.values()))
    min_count = max(1, min(len(server_ids), blobs.server_set.replica_count))
    selected = {key for key, ids in missed.items() if len(ids & server_ids) >= min_count}
    links = [(key, peer) for key in sorted(missed) for peer in sorted(missed[key] & missed.keys())]
    while links := [link for link in links if selected.isdisjoint(link)]:
        selected.add(Counter(key for link in links for key in link).most_common(1)[0][0])
    return selected if len(selected) < len(missed) else set()
