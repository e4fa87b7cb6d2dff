"""Decides which servers hold the high-water mark: five if there are as many, and else three."""

from collections.abc import Iterable, Sequence

from dualgap.errors import UnavailableError
from dualgap.storage.metadata import MIN_VOTER_COUNT, count_voters
from dualgap.storage.placement import ServerInfo, select_servers
from dualgap.storage.root_record import MarkHolder

# An absent holder is replaced after the first delay. Without a server to replace it, five holders
# become three after the second, which is longer than a restart.
REPLACEMENT_DELAY = 3.0
REMOVAL_DELAY = 60.0


def _create_holder(server: ServerInfo) -> MarkHolder:
    return MarkHolder(server.node_id, server.address)


def _remove_duplicates(holders: Iterable[MarkHolder]) -> list[MarkHolder]:
    """A moved server has two addresses, and a replaced one has two node ids."""
    unique: list[MarkHolder] = []
    for new in holders:
        if all(new.node_id != old.node_id and new.address != old.address for old in unique):
            unique.append(new)
    return unique


def select_initial_holders(servers: Sequence[ServerInfo]) -> tuple[MarkHolder, ...]:
    if len(servers) < MIN_VOTER_COUNT:
        raise UnavailableError(
            f"a new cluster on etcd requires {MIN_VOTER_COUNT} servers, server_count={len(servers)}"
        )
    return tuple(map(_create_holder, select_servers(servers, count_voters(len(servers)))))


class HolderSelector:
    """Tracks since when each holder has been absent from the live servers."""

    def __init__(self) -> None:
        self._absence_times: dict[MarkHolder, float] = {}

    def select_holders(
        self, holders: tuple[MarkHolder, ...], servers: Sequence[ServerInfo], now: float
    ) -> tuple[MarkHolder, ...]:
        """Return usable servers that are spread over the zones, and prefer the current holders."""
        live = {_create_holder(server): server for server in servers if server.is_live}
        self._absence_times = absent = {
            holder: self._absence_times.get(holder, now) for holder in holders if holder not in live
        }
        if any(now - time < REPLACEMENT_DELAY for time in absent.values()):
            return holders
        present = [holder for holder in holders if holder in live]
        usable = _remove_duplicates(
            [holder for holder in present if not live[holder].is_draining]
            + [holder for holder, server in live.items() if server.accepts_blobs]
        )
        expected = [holder for holder, time in absent.items() if now - time < REMOVAL_DELAY]
        count = count_voters(len(_remove_duplicates(usable + expected)))
        selected = map(_create_holder, select_servers([live[holder] for holder in usable], count))
        successors = _remove_duplicates([*selected, *present, *expected, *absent])[:count]
        return (
            holders
            if set(successors) == set(holders) or len(successors) < count
            else tuple(successors)
        )
