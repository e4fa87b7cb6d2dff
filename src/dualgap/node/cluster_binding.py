"""Keeps a node from exchanging requests with another cluster, or with a copy of its own.

Every request carries its caller's *cluster tag*, STORE_ID-CLUSTER_ID.

- The cluster id is committed with the first root, and names the history that a server's blobs
  belong to. A node omits it until it has learned it, and a server stores it on its disk.
- The store id names the metadata store that the node uses now. It distinguishes a cluster from its
  copy, which has the same cluster id and, at first, the original's addresses. A server on etcd
  stores it too, and accepts no other etcd cluster. A SQLite file may move, because a cluster
  without replicas continues only with all of its witnesses, and so cannot fork.

Garbage collection would delete the blobs of another cluster. So a server stores blobs only after
its cluster id is durable, and one that has blobs but no id joins only a cluster that they prove.
"""

import logging
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.stored_record import read_root_record
from dualgap.errors import ConflictError, ForeignClusterError, UnavailableError
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import run_disk_operation
from dualgap.runtime.tasks import Batcher
from dualgap.storage.blob_owner import (
    FIRST_ROOT_WRITE_SEQUENCE,
    OWNER_FILE_PREFIX,
    derive_owner_ids,
    list_owner_ids,
    write_owner_file,
)
from dualgap.storage.disk import Disk
from dualgap.storage.record_files import create_empty_file, read_record_file, write_record_file

logger = logging.getLogger(__name__)

CLUSTER_FILE = "cluster-id"
# The name of an empty file repeats the store id, in case CLUSTER_FILE is lost or corrupt.
STORE_FILE_PREFIX = "store-"
# No node admits this tag, so a node has no effect on others before it knows its store id.
UNBOUND_TAG = "unbound"


class _ClusterRecord(msgspec.Struct, frozen=True):
    cluster_id: str
    store_id: str = ""


class ServerDisks(NamedTuple):
    blobs: Disk
    witness_records: Disk


class ClusterBinding:
    """disks is None for a node without durable data, which is bound only until it exits."""

    def __init__(
        self, context: NodeContext, disks: ServerDisks | None, registration_key: str
    ) -> None:
        self.cluster_id = ""
        self._context = context
        self._disks = disks
        self._registration_key = registration_key
        self._has_fixed_store = context.metadata.replica_count > 1
        self._store_id = ""
        self._is_bound = False
        self._store_error = ""
        self._proven_ids: set[str] | None = None  # None unless there are blobs without an id.
        self._is_id_durable = False
        self._is_save_pending = False
        self._saves = Batcher[None, None](lambda _: self._save_cluster_id())
        self._store_reads = Batcher[None, RootRecord](lambda _: read_root_record(context.metadata))
        context.network.cluster_tag = UNBOUND_TAG
        context.router.admit_caller = self.admit_caller

    @property
    def is_restricted(self) -> bool:
        """Whether the node has an id or blobs that tie it to one cluster."""
        return bool(self.cluster_id) or self._proven_ids is not None

    async def bind_store(self, verify_disks: Callable[[], Awaitable[None]] | None) -> None:
        """Learn the store id, after which the node admits callers. Raises like verify_store.

        verify_disks may call other nodes, and raises to refuse the store too.
        """
        try:
            store_id, self._store_error = await self._context.metadata.read_store_id(), ""
        except UnavailableError as error:
            self._store_error = str(error)
            raise
        if self._disks is not None:
            await run_disk_operation(self._load_cluster_id, self._disks, store_id)
        await self.verify_store()
        if self._disks is not None and self._has_fixed_store:
            await self._bind_etcd(self._disks.witness_records, store_id)
        self._store_id = store_id
        self._update_tag()
        if verify_disks is not None:
            await verify_disks()
        self._is_bound = True

    async def verify_store(self) -> None:
        """Raise ConflictError, which ends the node, if the store belongs to another cluster."""
        stored = await self._store_reads.submit_item(None) if self.is_restricted else None
        if stored is not None and not self._accepts_store(stored):
            raise self._create_store_error(stored.cluster_id)

    async def adopt_cluster_id(self, cluster_id: str) -> None:
        """Bind the node to a committed cluster id. Raises ConflictError if it has another."""
        if not self._accepts_id(cluster_id):
            raise self._create_store_error(cluster_id)
        if not self.cluster_id:
            self.cluster_id, self._is_save_pending = cluster_id, self._disks is not None
            self._update_tag()
        if self._is_save_pending:
            await self._saves.submit_item(None)

    async def admit_caller(self, cluster_tag: str) -> None:
        """Raise UnavailableError unless the caller belongs to this cluster, or names no cluster."""
        node_id, network = self._context.node_id, self._context.network
        if not self._is_bound:
            cause = self._store_error and f": {self._store_error}"
            raise UnavailableError(f"node {node_id} has not reached the metadata store yet{cause}")
        if cluster_tag == network.cluster_tag and self.cluster_id and not self._is_save_pending:
            return
        if cluster_tag and not await self._reconcile_tag(cluster_tag):
            raise ForeignClusterError(
                f"node {node_id} at {self._context.address} belongs to another cluster: it has "
                f"cluster_tag={network.cluster_tag}, the request has {cluster_tag!r:.80}"
            )

    def admit_write(self, write_sequence: int) -> None:
        """Raise UnavailableError if a blob with write_sequence would have no owner after a
        restart.
        """
        if (
            write_sequence > FIRST_ROOT_WRITE_SEQUENCE
            and not self._is_id_durable
            and self._proven_ids is None
        ):
            raise UnavailableError(f"node {self._context.node_id} has not stored its cluster id")

    def _load_cluster_id(self, disks: ServerDisks, store_id: str) -> None:
        record = read_record_file(disks.witness_records, CLUSTER_FILE, _ClusterRecord)
        owner_ids = list_owner_ids(disks.blobs)
        cluster_ids = sorted(owner_ids | {record.cluster_id} if record else owner_ids)
        if len(cluster_ids) > 1:
            raise ConflictError(
                f"the data directory of node {self._context.node_id} has files of several "
                f"clusters: cluster_ids={cluster_ids}"
            )
        if not cluster_ids:
            self._proven_ids = derive_owner_ids(disks.blobs)
            return
        self.cluster_id, self._is_id_durable = cluster_ids[0], True
        self._is_save_pending = not (record and owner_ids)
        # The server's witness record would fork its cluster into the other store, if that is empty.
        if record and self._has_fixed_store and record.store_id != store_id:
            raise self._create_store_error()

    async def _bind_etcd(self, disk: Disk, store_id: str) -> None:
        """A server changes its etcd cluster only without CLUSTER_FILE, and only to a new one."""
        expected_name = STORE_FILE_PREFIX + store_id
        files = await run_disk_operation(disk.list_files)
        if expected_name in files:
            return
        names = sorted(name for name in files if name.startswith(STORE_FILE_PREFIX))
        if names and self.cluster_id:
            is_registered = await self._context.metadata.read_value(self._registration_key)
            if CLUSTER_FILE in files or is_registered:
                raise self._create_store_error()
        try:
            for name in names:
                await run_disk_operation(disk.delete_file, name)
            await run_disk_operation(create_empty_file, disk, expected_name)
        except OSError as error:
            logger.warning("store_id_not_saved error=%s", error)

    async def _reconcile_tag(self, cluster_tag: str) -> bool:
        """Return whether cluster_tag matches. The store decides if only one side knows an id."""
        store_id, _, cluster_id = cluster_tag.partition("-")
        if store_id != self._store_id:
            return False
        if not cluster_id:
            if self._disks is None or not self.is_restricted:
                return True
            return self._accepts_store(await self._store_reads.submit_item(None))
        if not self._accepts_id(cluster_id):
            return False
        if not self.cluster_id:
            # The caller may have outlived an earlier cluster that used the same store.
            stored_id = (await self._store_reads.submit_item(None)).cluster_id
            if not (self.cluster_id or stored_id):
                if self._disks is None:
                    raise UnavailableError("no leader has initialized or restored the cluster id")
                return True  # The leader needs the servers to restore a rolled-back store.
            if (self.cluster_id or stored_id) != cluster_id:
                return False
        await self.adopt_cluster_id(cluster_id)
        return True

    def _accepts_id(self, cluster_id: str) -> bool:
        if self.cluster_id:
            return cluster_id == self.cluster_id
        return self._proven_ids is None or cluster_id in self._proven_ids

    def _accepts_store(self, stored: RootRecord) -> bool:
        if stored.cluster_id:
            return self._accepts_id(stored.cluster_id)
        return bool(self.cluster_id)  # The witness record can restore the id.

    async def _save_cluster_id(self) -> None:
        """After a failure the next request tries again: a full server must still delete blobs."""
        if self._disks is not None and self._is_save_pending:
            record = _ClusterRecord(self.cluster_id, self._store_id)
            try:
                await run_disk_operation(
                    write_record_file, self._disks.witness_records, CLUSTER_FILE, record
                )
                await run_disk_operation(write_owner_file, self._disks.blobs, self.cluster_id)
                self._is_id_durable, self._is_save_pending = True, False
            except OSError as error:
                logger.warning("cluster_id_not_saved error=%s", error)

    def _update_tag(self) -> None:
        self._context.network.cluster_tag = f"{self._store_id}-{self.cluster_id}"

    def _create_store_error(self, stored_id: str = "") -> ConflictError:
        node_id = self._context.node_id
        if self.cluster_id:
            return ConflictError(
                f"node {node_id} belongs to the cluster with cluster_id={self.cluster_id}, but the "
                "metadata store is empty or belongs to another cluster: correct "
                "--metadata-endpoints, or see Recovery in docs/storage.md"
            )
        override = (
            f", or if they do, create the empty file blobs/{OWNER_FILE_PREFIX}{stored_id} in the "
            "data directory"
        )
        return ConflictError(
            f"node {node_id} has blobs but no cluster id, and nothing proves that they belong to "
            "this metadata store, whose cluster would delete them: correct "
            f"--metadata-endpoints{override if stored_id else ''}"
        )
