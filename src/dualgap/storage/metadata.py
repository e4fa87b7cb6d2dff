"""The small key-value interface that etcd and SQLite both implement."""

from typing import Protocol

OPERATION_TIMEOUT = 2.0
# Blobs and coordinators have as many replicas, so each survives the same failures.
ETCD_MEMBER_COUNT = 3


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

    async def swap_value(self, key: str, expected: bytes | None, value: bytes) -> bytes | None:
        """Atomically set key to value if it equals expected, and return its resulting value."""
        ...

    async def put_value(self, key: str, value: bytes) -> None: ...

    async def list_values(self, prefix: str) -> dict[str, bytes]:
        """Return the values whose key starts with prefix, by whole key. May be stale."""
        ...

    async def delete_value(self, key: str) -> None: ...

    async def close(self) -> None: ...
