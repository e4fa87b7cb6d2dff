"""Without replicas, each commit must reach a server that refuses every earlier copy of the store.

A start waits only for the servers that its store lists as neither drained nor released. So a server
that was added or undrained becomes *awaited* only when an awaited one has stored a later mark,
which refuses the copies from before that change.
"""

import contextlib
from collections.abc import Collection, Container

import msgspec

from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import PeekMark
from dualgap.consensus.witness_client import PEEK_TIMEOUT, WitnessClient
from dualgap.errors import UnavailableError
from dualgap.node.disk_registration import DRAINED, LOST, list_released_ids, revoke_drain_release
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.placement import ServerInfo

AWAITED_SERVERS_KEY = "awaited-servers"


async def read_awaited_ids(metadata: MetadataStore) -> set[str]:
    value = await metadata.read_value(AWAITED_SERVERS_KEY)
    return msgspec.msgpack.decode(value, type=set[str]) if value else set()


class AwaitedServerCheck:
    """Surrounds one swap. drained_ids are those of the root that it replaces.

    new_drained_ids are those of the new root, which select the servers for its blobs.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        blobs: BlobClient,
        drained_ids: Container[str],
        new_drained_ids: Container[str],
    ) -> None:
        self.skipped_ids: set[str] = set()  # Unwritable servers whose drain is complete.
        self._metadata = metadata
        self._blobs = blobs
        self._drained_ids = drained_ids
        self._new_drained_ids = new_drained_ids
        self._holder_ids: Collection[str] = ()
        self._stored_ids: set[str] = set()
        self._reused_ids: set[str] = set()  # Released servers, if all servers are drained.
        self._undrained_ids: set[str] = set()
        self._awaited: dict[str, ServerInfo] = {}

    async def prepare_swap(self) -> None:
        """Raise UnavailableError if only servers that are not awaited would receive the mark."""
        if self._metadata.replica_count > 1:
            return
        self._stored_ids = await read_awaited_ids(self._metadata)
        released_ids = await list_released_ids(self._metadata, DRAINED, LOST)
        servers = {server.node_id: server for server in self._blobs.server_set.servers}
        if all(key in self._drained_ids for key in servers):
            self._drained_ids = ()  # They store blobs again.
            self._reused_ids = servers.keys() & released_ids
        elif all(key in self._new_drained_ids for key in servers):
            # Until the swap, a scan may still release any of them.
            self._reused_ids = {key for key in servers if key in self._drained_ids}
        required_ids = servers.keys() - released_ids
        self.skipped_ids = {
            key
            for key in servers.keys() & released_ids
            if key in self._drained_ids and not servers[key].is_writable
        }
        self._undrained_ids = {key for key in required_ids if key not in self._drained_ids}
        awaited_ids = self._stored_ids & self._undrained_ids or self._stored_ids & required_ids
        self._awaited = {key: servers[key] for key in sorted(awaited_ids)}
        await self._save_ids(awaited_ids)
        if servers.keys() != awaited_ids:
            await self._require_running_server()

    async def require_disks(self, node_ids: Collection[str], nonce: str) -> None:
        """If all servers are drained, revoke the releases of node_ids, which store this commit."""
        self._holder_ids = node_ids
        for node_id in sorted(self._reused_ids.intersection(node_ids)):
            await revoke_drain_release(self._metadata, node_id, nonce)

    async def confirm_swap(self, marked_ids: Collection[str], nonce: str) -> None:
        """Raise like prepare_swap. marked_ids are the servers that have stored the mark.

        If all servers are drained, nonce revokes the releases of marked_ids.
        """
        # Another nonce also fails a release that has read the value of the first revocation.
        await self.require_disks({*marked_ids, *self._holder_ids}, f"{nonce} swapped")
        self._undrained_ids |= self._reused_ids.intersection(marked_ids)
        if self._awaited and self._awaited.keys().isdisjoint(marked_ids):
            await self._require_running_server()
        else:
            added_ids = self._undrained_ids.intersection(marked_ids)
            await self._save_ids(added_ids.union(self._awaited))

    async def _require_running_server(self) -> None:
        """It need not store the mark: a commit must drain a server whose disk is read-only."""
        addresses = [server.address for server in self._awaited.values() if server.is_live]
        replies = await WitnessClient(self._blobs).call_servers(addresses, PeekMark(), PEEK_TIMEOUT)
        if self._awaited and not any(reply.node_id in self._awaited for reply in replies.values()):
            node_id = min(self._awaited)
            raise UnavailableError(
                f"server {node_id} does not answer, and the others are drained, or were added or "
                "undrained after its last commit: start it, or if its disk is lost, run "
                f"`dualgap node declare-lost {node_id}`"
            )

    async def _save_ids(self, node_ids: set[str]) -> None:
        if node_ids != self._stored_ids:
            value = msgspec.msgpack.encode(sorted(node_ids))
            with contextlib.suppress(UnavailableError):  # A full store must still commit deletions.
                await self._metadata.put_value(AWAITED_SERVERS_KEY, value)
                self._stored_ids = node_ids
