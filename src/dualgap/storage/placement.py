"""Chooses a blob's servers by rendezvous hashing, spread over zones."""

from collections import Counter
from collections.abc import Container, Iterable, Sequence

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from dualgap.storage.digests import Digest
from dualgap.transport.calls import Request


class ServerInfo(msgspec.Struct, frozen=True):
    node_id: str
    address: str
    zone: str
    is_live: bool = True
    is_writable: bool = True
    is_draining: bool = False

    @property
    def accepts_blobs(self) -> bool:
        return self.is_live and self.is_writable and not self.is_draining


class ServerSet(msgspec.Struct, frozen=True):
    servers: tuple[ServerInfo, ...]
    replica_count: int

    @property
    def majority_count(self) -> int:
        return self.replica_count // 2 + 1

    @property
    def acknowledgement_count(self) -> int:
        """All replicas if another server can substitute for a slow one, and else a majority.

        With all three, a blob stays readable while one server is down and another loses its disk.
        """
        usable_count = len({server.address for server in self.servers if server.accepts_blobs})
        return self.replica_count if usable_count > self.replica_count else self.majority_count

    def list_removable_servers(self) -> list[ServerInfo]:
        """Return the draining servers, or none if fewer than replica_count others would remain.

        An operator may erase these at any time, so they receive no blobs and count as no replica.
        """
        remaining_count = len({server.address for server in self.servers if not server.is_draining})
        if remaining_count < self.replica_count:
            return []
        return [server for server in self.servers if server.is_draining]

    def list_remaining_servers(self) -> list[ServerInfo]:
        """Return the others. An earlier node id at a removable server's address is omitted."""
        removable = self.list_removable_servers()
        addresses = {server.address for server in removable if server.is_live}
        others = (server for server in self.servers if server not in removable)
        return [server for server in others if server.address not in addresses]

    def apply_drains(self, node_ids: Container[str]) -> "ServerSet":
        servers = (replace(item, is_draining=item.node_id in node_ids) for item in self.servers)
        return replace(self, servers=tuple(servers))

    def is_relay_faster(self, traffic_fraction: float) -> bool:
        """Return whether servers should copy the blobs of a writer with this fraction of an import.

        A direct writer sends replica_count copies. With relays, the servers together receive that
        many, and send as many again to each other and to the workers.
        """
        return self.replica_count > 1 and traffic_fraction * len(self.servers) > 2


class GetServerSet(Request[ServerSet], frozen=True):
    """Return the servers that a coordinator knows. Needs no leader."""


def rank_servers(servers: Iterable[ServerInfo], digest: Digest) -> list[ServerInfo]:
    """Return servers in digest's order of preference, which no other server's presence changes."""
    seed = xxh3_64_intdigest(digest.encode())
    return sorted(servers, key=lambda server: xxh3_64_intdigest(server.node_id.encode(), seed))


def select_servers(
    ranked: Sequence[ServerInfo], count: int, occupied: Iterable[ServerInfo] = ()
) -> list[ServerInfo]:
    """Return up to count of ranked, so that with occupied they are spread evenly over the zones."""
    zone_counts = Counter(server.zone for server in occupied)

    def count_predecessors(server: ServerInfo) -> int:
        zone_counts[server.zone] += 1
        return zone_counts[server.zone]

    return sorted(ranked, key=count_predecessors)[:count]
