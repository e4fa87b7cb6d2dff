"""Finds broken links to servers that send heartbeats, and takes one end of each out of jobs."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from itertools import starmap

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError
from dualgap.membership.heartbeats import ListReachableNodes, NodeIdentity
from dualgap.runtime.concurrency import gather_results

logger = logging.getLogger(__name__)
# The node ids of a caller and of a server.
Link = tuple[str, str]
CHECK_INTERVAL = 0.05
PEER_COUNT = 3
# A server is called once its last heartbeat is this many intervals old.
LATE_HEARTBEAT_FACTOR = 1.3
MIN_PROBE_TIMEOUT, REPLY_TIMEOUT = 1.0, 0.5
# The interval between probes of all links doubles up to this while a round stays overdue.
MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL = 0.5, 8.0


def select_cut_off_nodes(
    links: Collection[Link], worker_ids: Collection[str], server_ids: Collection[str]
) -> set[str]:
    """Return nodes without which no link of links remains, or none if a whole role is needed.

    The node with the largest fraction of broken links goes first, which removes the least capacity.
    Of equals a server goes, because shards move faster than rows. A server needs only one peer.
    """
    peer_counts = Counter(source for source, _ in links if source in server_ids)
    peer_count = min(PEER_COUNT, len(server_ids) - 1)
    selected = {key for key, count in peer_counts.items() if count >= peer_count}
    if 2 * len(selected) >= len(server_ids):
        selected.clear()
    remaining = [link for link in links if link[0] in worker_ids]
    while remaining := [link for link in remaining if selected.isdisjoint(link)]:
        scores = Counter[str]()
        for worker_id, server_id in remaining:
            scores[server_id] += len(server_ids)
            scores[worker_id] += len(worker_ids)
        ranks = {key: (score, key in server_ids) for key, score in scores.items()}
        max_rank = max(ranks.values())
        selected.update(key for key, rank in ranks.items() if rank == max_rank)
    return set() if selected >= set(worker_ids) or selected >= set(server_ids) else selected


class LinkMonitor:
    """Keeps membership.cut_off_ids and each server's has_exited current.

    It probes all links while is_round_overdue, and each broken one until it works again.
    """

    def __init__(self, term: Term, is_round_overdue: Callable[[], bool]) -> None:
        self._term, self._membership = term, term.membership
        self._is_round_overdue = is_round_overdue
        self._broken_links: set[Link] = set()

    async def run(self) -> None:
        await gather_results(
            [self._find_exited_servers(), self._find_broken_links(), self._find_repaired_links()]
        )

    async def _find_exited_servers(self) -> None:
        membership = self._membership
        while True:
            await asyncio.sleep(self._term.get_tick_seconds())
            timeout = LATE_HEARTBEAT_FACTOR * membership.get_heartbeat_seconds()
            await gather_results(
                self._term.probe_exit(member, timeout)
                for member in membership.list_members("server")
                if membership.time > member.last_heartbeat_time + timeout
                and membership.is_live(member)
            )

    async def _find_broken_links(self) -> None:
        interval = MIN_PROBE_INTERVAL
        while True:
            if not self._is_round_overdue():
                interval = MIN_PROBE_INTERVAL
                await asyncio.sleep(CHECK_INTERVAL)
                continue
            servers = list(self._membership.list_live_nodes("server").values())
            workers = self._membership.list_live_nodes("worker").values()
            probes = [self._probe_links(worker, servers) for worker in workers]
            for index, server in enumerate(servers):
                peers = (servers[index + 1 :] + servers[:index])[:PEER_COUNT]
                probes.append(self._probe_links(server, peers))
            self._update_links(await gather_results(probes))
            end_time = self._membership.time + interval
            interval = min(2 * interval, MAX_PROBE_INTERVAL)
            while self._is_round_overdue() and self._membership.time < end_time:
                await asyncio.sleep(CHECK_INTERVAL)

    async def _find_repaired_links(self) -> None:
        while True:
            await asyncio.sleep(MIN_PROBE_INTERVAL)
            if not self._broken_links:
                continue
            self._update_links([])
            members, targets = self._membership.members, dict[NodeIdentity, list[NodeIdentity]]()
            for source, target in sorted(self._broken_links):
                targets.setdefault(members[source].identity, []).append(members[target].identity)
            self._update_links(await gather_results(starmap(self._probe_links, targets.items())))

    async def _probe_links(
        self, source: NodeIdentity, targets: Sequence[NodeIdentity]
    ) -> dict[Link, bool]:
        """Return whether each link works, or nothing if source does not answer."""
        membership, network = self._membership, self._term.context.network
        # A node that only stalls for this long is absent anyway.
        timeout = max(MIN_PROBE_TIMEOUT, membership.absence_seconds, membership.min_absence_seconds)
        with contextlib.suppress(DualgapError):
            request = ListReachableNodes(tuple(targets), timeout)
            node_ids = await network.call(source.address, request, timeout + REPLY_TIMEOUT)
            return {(source.node_id, node.node_id): node.node_id in node_ids for node in targets}
        return {}

    def _update_links(self, results: Sequence[dict[Link, bool]]) -> None:
        """An absent node's links are forgotten, because it has no work anyway."""
        membership, links = self._membership, self._broken_links
        for result in results:
            links.difference_update(result)
            links.update(link for link, is_working in result.items() if not is_working)
        workers, servers = (membership.list_live_nodes(role) for role in ("worker", "server"))
        live_ids = workers.keys() | servers.keys()
        links -= {link for link in links if not live_ids.issuperset(link)}
        node_ids = select_cut_off_nodes(links, workers, servers)
        if node_ids != membership.cut_off_ids:
            logger.warning("nodes_cut_off nodes=%s link_count=%d", sorted(node_ids), len(links))
            membership.cut_off_ids = node_ids
