"""Decides which servers hold the high-water mark."""

from collections.abc import Sequence

from dualgap.errors import UnavailableError
from dualgap.storage.placement import ServerInfo, select_servers
from dualgap.storage.root_record import HOLDER_COUNT, MarkHolder

REPLACEMENT_DELAY = 3.0


def _create_holder(server: ServerInfo) -> MarkHolder:
    return MarkHolder(server.node_id, server.address)


def select_initial_holders(servers: Sequence[ServerInfo]) -> tuple[MarkHolder, ...]:
    if len(servers) < HOLDER_COUNT:
        raise UnavailableError(
            f"a new cluster on etcd requires {HOLDER_COUNT} servers, server_count={len(servers)}"
        )
    return tuple(map(_create_holder, select_servers(servers, HOLDER_COUNT)))


class HolderSelector:
    """Tracks since when each holder has been absent from the live servers."""

    def __init__(self) -> None:
        self._absence_times: dict[MarkHolder, float] = {}

    def select_holders(
        self, holders: tuple[MarkHolder, ...], servers: Sequence[ServerInfo], now: float
    ) -> tuple[MarkHolder, ...]:
        """Return holders, with at most one that is draining or long absent replaced."""
        live = {_create_holder(server): server for server in servers if server.is_live}
        self._absence_times = {
            holder: self._absence_times.get(holder, now) for holder in holders if holder not in live
        }
        for holder in holders:
            if holder in live:
                if not live[holder].is_draining:
                    continue
            elif now - self._absence_times[holder] < REPLACEMENT_DELAY:
                continue
            others = [other for other in holders if other != holder]
            candidates = [
                server
                for server in live.values()
                if server.accepts_blobs
                and all(server.node_id != other.node_id for other in others)
                and all(server.address != other.address for other in others)
            ]
            if candidates:
                occupied = [live[other] for other in others if other in live]
                return (*others, _create_holder(select_servers(candidates, 1, occupied)[0]))
        return holders
