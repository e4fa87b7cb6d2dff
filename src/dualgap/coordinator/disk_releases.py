"""Without replicas, lets a server return with an empty disk only while it is drained."""

import contextlib
import copy

from dualgap.coordinator.awaited_servers import read_awaited_ids
from dualgap.coordinator.term import Term
from dualgap.errors import UnavailableError
from dualgap.node.disk_registration import (
    DRAINED,
    list_released_ids,
    release_drained_disks,
    revoke_drain_release,
)


async def release_disks(term: Term) -> None:
    """The blobs of all drained servers must have moved."""

    async def confirm_drained_ids() -> set[str]:
        await term.confirm_leadership()
        drained_ids = set(term.writer.root.drained_nodes)
        server_ids = {server.node_id for server in term.blobs.server_set.servers}
        return drained_ids - server_ids if server_ids <= drained_ids else drained_ids

    node_ids = _select_servers_with_disk_ids(term, set(term.membership.drained_nodes))
    await release_drained_disks(term.context.metadata, node_ids, confirm_drained_ids)


async def require_disk(term: Term, node_id: str) -> None:
    """Revoke the release of node_id, including one that a leader is about to write."""
    if _select_servers_with_disk_ids(term, {node_id}):
        await revoke_drain_release(term.context.metadata, node_id, str(term.create_id()))


async def add_awaited_server(term: Term, node_id: str) -> None:
    """Commit an equal root, which makes an undrained server awaited. Any later commit does too."""
    metadata = term.context.metadata
    if _select_servers_with_disk_ids(term, {node_id}.difference(term.writer.root.drained_nodes)):
        with contextlib.suppress(UnavailableError):
            if node_id not in await read_awaited_ids(metadata):
                await term.writer.commit_change(copy.copy)


async def require_undrained_disks(term: Term) -> None:
    """Complete the requests that ended a drain, but failed after their commit."""
    if term.context.metadata.replica_count == 1:
        released_ids = await list_released_ids(term.context.metadata, DRAINED)
        for node_id in sorted(released_ids.difference(term.writer.root.drained_nodes)):
            await revoke_drain_release(term.context.metadata, node_id, str(term.create_id()))


def _select_servers_with_disk_ids(term: Term, node_ids: set[str]) -> set[str]:
    if term.context.metadata.replica_count > 1:
        return set()
    nodes = term.registry.list_known_nodes()  # An expired node may have been a server.
    return node_ids - {key for key, node in nodes.items() if node.identity.role != "server"}
