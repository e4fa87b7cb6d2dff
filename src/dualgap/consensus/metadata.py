"""The small key-value interface that etcd and SQLite both implement."""

from typing import Protocol

OPERATION_TIMEOUT = 2.0
# On etcd, blobs have this many replicas.
REPLICA_COUNT = 3
# The numbers of etcd members and of witnesses. With five, one may be down while another
# restarts, because a restarted voter does not count until it has caught up.
MIN_VOTER_COUNT, MAX_VOTER_COUNT = 3, 5


def count_voters(server_count: int) -> int:
    return MAX_VOTER_COUNT if server_count >= MAX_VOTER_COUNT else MIN_VOTER_COUNT


class MetadataStore(Protocol):
    """Operations raise UnavailableError after about OPERATION_TIMEOUT seconds.

    A write that raised may still take effect later. replica_count is the number of blob replicas
    in a cluster that uses this store.
    """

    replica_count: int

    async def read_store_id(self) -> str:
        """Return letters and digits that are equal for all clients, and differ for a copy."""
        ...

    async def read_value(self, key: str) -> bytes | None:
        """Return the value of key, or None if it is absent. Linearizable."""
        ...

    async def read_recent_value(self, key: str) -> bytes | None:
        """Like read_value, but writes to no disk, and may be stale after a member's pause."""
        ...

    async def swap_value(self, key: str, expected: bytes | None, value: bytes) -> bytes | None:
        """Atomically set key to value if it equals expected, and return its resulting value."""
        ...

    async def put_value(self, key: str, value: bytes) -> None: ...

    async def list_values(self, prefix: str) -> dict[str, bytes]:
        """Return the values whose key starts with prefix, by whole key. May be stale."""
        ...

    async def delete_value(self, key: str) -> None: ...

    async def probe_members(self) -> dict[str, bool]:
        """Return, by endpoint, whether each member answers and has a quorum. SQLite has none."""
        ...

    async def close(self) -> None: ...
