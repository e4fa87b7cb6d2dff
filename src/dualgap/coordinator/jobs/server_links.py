"""Finds broken links to servers that send heartbeats, and takes one end of each out of jobs."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError
from dualgap.membership.heartbeats import ListReachableNodes, NodeIdentity
from dualgap.runtime.concurrency import gather_results, map_in_slices
from dualgap.scheduling.timing import CUT_OFF_DEADLINE_FRACTION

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


class _Outage(NamedTuple):
    """start_time is that of a link's first failed probe, and seconds ends with its last one."""

    start_time: float
    seconds: float


class LinkMonitor:
    """Keeps the membership's cut_off_seconds and cut_off_ids, and each server's has_exited current.

    It probes all links while is_round_overdue, with the timeout of the job with the shortest
    rounds. It then probes each broken one until it works again, with that of the longest.
    """

    def __init__(self, term: Term, is_round_overdue: Callable[[], bool]) -> None:
        self._term, self._membership = term, term.membership
        self._is_round_overdue = is_round_overdue
        self._broken_links: dict[Link, _Outage] = {}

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
            probes = dict.fromkeys(workers, servers)
            for index, server in enumerate(servers):
                probes[server] = (servers[index + 1 :] + servers[:index])[:PEER_COUNT]
            await self._probe_nodes(probes, self._term.job_slots.get_min_absence_seconds())
            end_time = self._membership.time + interval
            interval = min(2 * interval, MAX_PROBE_INTERVAL)
            while self._is_round_overdue() and self._membership.time < end_time:
                await asyncio.sleep(CHECK_INTERVAL)

    async def _find_repaired_links(self) -> None:
        while True:
            await asyncio.sleep(MIN_PROBE_INTERVAL)
            if not self._broken_links:
                continue
            self._select_nodes()
            members, targets = self._membership.members, dict[NodeIdentity, list[NodeIdentity]]()
            for source, target in sorted(self._broken_links):
                targets.setdefault(members[source].identity, []).append(members[target].identity)
            await self._probe_nodes(targets, self._membership.absence_seconds)

    async def _probe_nodes(
        self, targets: Mapping[NodeIdentity, Sequence[NodeIdentity]], absence_seconds: float
    ) -> None:
        membership, links = self._membership, self._broken_links
        # A node that only stalls for this long is absent anyway.
        timeout = max(MIN_PROBE_TIMEOUT, absence_seconds, membership.min_absence_seconds)
        start_time = membership.time
        for result in await map_in_slices(
            lambda item: self._probe_links(*item, timeout), targets.items()
        ):
            for link, is_working in result.items():
                first_time, seconds = links.pop(link, (start_time, timeout))
                if not is_working:
                    links[link] = _Outage(
                        first_time, max(seconds, start_time - first_time + timeout)
                    )
        self._select_nodes()

    async def _probe_links(
        self, source: NodeIdentity, targets: Sequence[NodeIdentity], timeout: float
    ) -> dict[Link, bool]:
        """Return whether each link works, or nothing if source does not answer."""
        with contextlib.suppress(DualgapError):
            request, network = (
                ListReachableNodes(tuple(targets), timeout),
                self._term.context.network,
            )
            node_ids = await network.call(source.address, request, timeout + REPLY_TIMEOUT)
            return {(source.node_id, node.node_id): node.node_id in node_ids for node in targets}
        return {}

    def _select_nodes(self) -> None:
        """An absent node's links are forgotten, because it has no work anyway."""
        membership, links = self._membership, self._broken_links
        workers, servers = (membership.list_live_nodes(role) for role in ("worker", "server"))
        live_ids = workers.keys() | servers.keys()
        for link in [link for link in links if not live_ids.issuperset(link)]:
            del links[link]
        seconds = dict.fromkeys(select_cut_off_nodes(links, workers, servers), 0.0)
        for link, outage in links.items():
            for node_id in seconds.keys() & link:
                seconds[node_id] = max(seconds[node_id], outage.seconds)
        membership.cut_off_seconds = seconds
        min_seconds = 2 * CUT_OFF_DEADLINE_FRACTION * membership.absence_seconds
        node_ids = {key for key in seconds if seconds[key] >= min_seconds}
        if node_ids != membership.cut_off_ids:
            logger.warning("nodes_cut_off nodes=%s link_count=%d", sorted(node_ids), len(links))
            membership.cut_off_ids = node_ids
