"""Decides which servers hold the witness record: five if there are as many, and else three."""

from collections.abc import Iterable, Sequence

from dualgap.consensus.metadata import MIN_VOTER_COUNT, count_voters
from dualgap.consensus.root_record import Witness
from dualgap.errors import UnavailableError
from dualgap.storage.placement import ServerInfo, select_servers

# An absent witness is replaced after the first delay. Without a replacement, five witnesses
# become three after the second, which is longer than a restart.
REPLACEMENT_DELAY = 3.0
REMOVAL_DELAY = 60.0


def _create_witness(server: ServerInfo) -> Witness:
    return Witness(server.node_id, server.address)


def _remove_duplicates(witnesses: Iterable[Witness]) -> list[Witness]:
    """A moved server has two addresses, and a replaced one has two node ids."""
    unique: list[Witness] = []
    for new in witnesses:
        if all(new.node_id != old.node_id and new.address != old.address for old in unique):
            unique.append(new)
    return unique


def select_initial_witnesses(servers: Sequence[ServerInfo]) -> tuple[Witness, ...]:
    if len(servers) < MIN_VOTER_COUNT:
        raise UnavailableError(
            f"a new cluster on etcd requires {MIN_VOTER_COUNT} servers, server_count={len(servers)}"
        )
    return tuple(map(_create_witness, select_servers(servers, count_voters(len(servers)))))


class WitnessSelector:
    """Tracks since when each witness has been absent from the live servers."""

    def __init__(self) -> None:
        self._absence_times: dict[Witness, float] = {}

    def select_witnesses(
        self, witnesses: tuple[Witness, ...], servers: Sequence[ServerInfo], now: float
    ) -> tuple[Witness, ...]:
        """Return usable servers, spread over the zones. Prefer the current witnesses."""
        live = {_create_witness(server): server for server in servers if server.is_live}
        self._absence_times = absent = {
            witness: self._absence_times.get(witness, now)
            for witness in witnesses
            if witness not in live
        }
        if any(now - time < REPLACEMENT_DELAY for time in absent.values()):
            return witnesses
        present = [witness for witness in witnesses if witness in live]
        usable = _remove_duplicates(
            [witness for witness in present if not live[witness].is_draining]
            + [witness for witness, server in live.items() if server.accepts_blobs]
        )
        expected = [witness for witness, time in absent.items() if now - time < REMOVAL_DELAY]
        count = count_voters(len(_remove_duplicates(usable + expected)))
        selected = map(
            _create_witness, select_servers([live[witness] for witness in usable], count)
        )
        successors = _remove_duplicates([*selected, *present, *expected, *absent])[:count]
        return (
            witnesses
            if set(successors) == set(witnesses) or len(successors) < count
            else tuple(successors)
        )
