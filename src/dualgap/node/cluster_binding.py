"""Keeps a node from exchanging requests with another cluster, or with a copy of its own.

Every request carries its caller's *cluster tag*, STORE_ID-CLUSTER_ID.

- The cluster id is committed with the first root, and names the history that a server's blobs
  belong to. A node omits it until it has learned it, and a server stores it on its disk.
- The store id names the metadata store that the node uses now. It distinguishes a cluster from its
  copy, which has the same cluster id and, at first, the original's addresses. A server on etcd
  stores it too, and accepts no other etcd cluster. A SQLite file may move.
"""

import logging

import msgspec

from dualgap.concurrency import run_blocking
from dualgap.errors import ConflictError, ForeignClusterError, UnavailableError
from dualgap.node.context import NodeContext
from dualgap.storage.disk import Disk
from dualgap.storage.record_files import read_record_file, write_record_file
from dualgap.storage.root_register import read_root_record
from dualgap.tasks import Batcher

logger = logging.getLogger(__name__)

CLUSTER_FILE = "cluster-id"
# No node admits this tag, so a node has no effect on others before it knows its store id.
UNBOUND_TAG = "unbound"


class _ClusterRecord(msgspec.Struct, frozen=True):
    cluster_id: str
    store_id: str = ""


class ClusterBinding:
    """disk is None for a node without durable data, which is bound only until it exits."""

    def __init__(self, context: NodeContext, disk: Disk | None) -> None:
        self.cluster_id = ""
        self._context = context
        self._disk = disk
        self._has_marks = context.metadata.replica_count > 1
        self._store_id = ""
        self._is_save_pending = False
        self._saves = Batcher[None, None](lambda _: self._save_cluster_id())
        self._store_reads = Batcher[None, str](lambda _: self._read_stored_id())
        context.network.cluster_tag = UNBOUND_TAG
        context.router.admit_caller = self.admit_caller

    async def bind_store(self) -> None:
        """Learn the store id, after which the node admits callers. Raises like verify_store."""
        store_id = await self._context.metadata.read_store_id()
        record = None
        if self._disk is not None:
            record = await run_blocking(read_record_file, self._disk, CLUSTER_FILE, _ClusterRecord)
        if record is not None:
            self.cluster_id = record.cluster_id
            # The server's mark would fork its cluster into the other store, if that is empty.
            if self._has_marks and record.store_id != store_id:
                raise self._create_store_error()
        await self.verify_store()
        self._store_id = store_id
        self._update_tag()

    async def verify_store(self) -> None:
        """Raise ConflictError, which ends the node, if the store belongs to another cluster."""
        if not await self._is_store_compatible():
            raise self._create_store_error()

    async def adopt_cluster_id(self, cluster_id: str) -> None:
        """Bind the node to a committed cluster id. Raises ConflictError if it has another."""
        if self.cluster_id not in ("", cluster_id):
            raise self._create_store_error()
        if not self.cluster_id:
            self.cluster_id, self._is_save_pending = cluster_id, self._disk is not None
            self._update_tag()
        if self._is_save_pending:
            await self._saves.submit_item(None)

    async def admit_caller(self, cluster_tag: str) -> None:
        """Raise UnavailableError unless the caller belongs to this cluster, or names no cluster."""
        node_id, network = self._context.node_id, self._context.network
        if not self._store_id:
            raise UnavailableError(f"node {node_id} has not reached the metadata store yet")
        if cluster_tag == network.cluster_tag and self.cluster_id and not self._is_save_pending:
            return
        if cluster_tag and not await self._reconcile_tag(cluster_tag):
            raise ForeignClusterError(
                f"node {node_id} at {self._context.address} belongs to another cluster: it has "
                f"cluster_tag={network.cluster_tag}, the request has {cluster_tag!r:.80}"
            )

    async def _reconcile_tag(self, cluster_tag: str) -> bool:
        """Return whether cluster_tag matches. The store decides if only one side knows an id."""
        store_id, _, cluster_id = cluster_tag.partition("-")
        if store_id != self._store_id:
            return False
        if not cluster_id:
            return self._disk is None or await self._is_store_compatible()
        if not self.cluster_id:
            # The caller may have outlived an earlier cluster that used the same store.
            stored_id = await self._store_reads.submit_item(None)
            if not (self.cluster_id or stored_id):
                if self._disk is None:
                    raise UnavailableError("no leader has initialized or restored the cluster id")
                return True  # The leader needs the servers to restore a rolled-back store.
            if not self.cluster_id and stored_id != cluster_id:
                return False
        if self.cluster_id not in ("", cluster_id):
            return False
        await self.adopt_cluster_id(cluster_id)
        return True

    async def _is_store_compatible(self) -> bool:
        """A store without an id is compatible only if high-water marks can restore it."""
        if not self.cluster_id:
            return True
        stored_id = await self._store_reads.submit_item(None)
        return stored_id == self.cluster_id if stored_id else self._has_marks

    async def _read_stored_id(self) -> str:
        return (await read_root_record(self._context.metadata)).cluster_id

    async def _save_cluster_id(self) -> None:
        """After a failure the next request tries again: a full server must still delete blobs."""
        if self._disk is not None and self._is_save_pending:
            record = _ClusterRecord(self.cluster_id, self._store_id)
            try:
                await run_blocking(write_record_file, self._disk, CLUSTER_FILE, record)
                self._is_save_pending = False
            except OSError as error:
                logger.warning("cluster_id_not_saved error=%s", error)

    def _update_tag(self) -> None:
        self._context.network.cluster_tag = f"{self._store_id}-{self.cluster_id}"

    def _create_store_error(self) -> ConflictError:
        return ConflictError(
            f"node {self._context.node_id} belongs to the cluster with "
            f"cluster_id={self.cluster_id}, but the metadata store is empty or belongs to another "
            "cluster: correct --metadata-endpoints, or see Recovery in docs/storage.md"
        )
