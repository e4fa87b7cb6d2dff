"""Keeps a server without replicas from running with another disk than the one it last used.

Such a server would receive the only copy of new roots, which vanish when the right disk returns.
So every start stores a new *disk id*, first as the name of an empty file among the packs, and then
in the metadata store. An empty disk lacks the stored id, and so does a copy once the other has run.
"""

import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection

from dualgap.concurrency import get_loop_time, run_disk_operation
from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_copies import recover_root_copy, require_stored_marks
from dualgap.consensus.root_record import NO_BALLOT, PeekMark
from dualgap.consensus.root_register import read_root_record
from dualgap.consensus.witness_client import PEEK_TIMEOUT, WitnessClient
from dualgap.errors import ConflictError, MissingBlobError, NotFoundError, UnavailableError
from dualgap.node.context import NodeContext
from dualgap.node.duplicate_nodes import PROBE_TIMEOUT
from dualgap.node.leader_link import list_registered_nodes
from dualgap.protocol.heartbeats import GetIdentity, NodeIdentity
from dualgap.protocol.records import Root
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.disk import Disk
from dualgap.storage.record_files import create_empty_file

logger = logging.getLogger(__name__)

DISK_FILE_PREFIX = "disk-"
DISK_KEY_PREFIX = "disks/"
# A key with this prefix lets a server start once with any disk if its value is DRAINED or LOST.
RELEASE_KEY_PREFIX = "released-disks/"
DRAINED, LOST = b"drained", b"lost"


async def _is_disk_required(metadata: MetadataStore, node_id: str) -> bool:
    return await metadata.read_value(RELEASE_KEY_PREFIX + node_id) not in (DRAINED, LOST)


async def revoke_release(metadata: MetadataStore, node_id: str, nonce: str) -> None:
    """nonce must be new, so that a delayed swap in release_drained_disks fails."""
    await metadata.put_value(RELEASE_KEY_PREFIX + node_id, f"required {nonce}".encode())


async def revoke_drain_release(metadata: MetadataStore, node_id: str, nonce: str) -> None:
    """Like revoke_release, but a declaration of loss remains."""
    key, required = RELEASE_KEY_PREFIX + node_id, f"required {nonce}".encode()
    value = await metadata.read_value(key)
    while value not in (LOST, required):
        value = await metadata.swap_value(key, value, required)


async def release_lost_disk(
    context: NodeContext, node_id: str, registered_servers: list[NodeIdentity]
) -> None:
    """Apply an operator's decision that a server will not return with its disk."""
    metadata = context.metadata
    addresses = [server.address for server in registered_servers if server.node_id == node_id]
    is_known = addresses or node_id in await list_released_ids(metadata, LOST)
    if not is_known and await metadata.read_value(DISK_KEY_PREFIX + node_id) is None:
        raise NotFoundError(f"node {node_id!r} is not a server")
    for address in addresses:
        with contextlib.suppress(UnavailableError):
            running = await context.network.call(address, GetIdentity(), PROBE_TIMEOUT)
            if running.node_id == node_id:
                raise ConflictError(f"node {node_id!r} is not lost: it answers at {address}")
    await recover_root_copy(metadata)
    await metadata.put_value(RELEASE_KEY_PREFIX + node_id, LOST)


async def revoke_loss_declaration(context: NodeContext) -> None:
    """Require the disk of a running server again, which was silent when it was declared lost."""
    metadata, key = context.metadata, RELEASE_KEY_PREFIX + context.node_id
    if metadata.replica_count == 1 and await metadata.read_value(key) == LOST:
        await revoke_release(metadata, context.node_id, f"{context.incarnation} {get_loop_time()}")


async def release_drained_disks(
    metadata: MetadataStore,
    node_ids: set[str],
    confirm_drained_ids: Callable[[], Awaitable[Collection[str]]],
) -> None:
    """Release each disk of node_ids, unless its drain ends before the write takes effect."""
    for node_id in sorted(node_ids):
        key = RELEASE_KEY_PREFIX + node_id
        value = await metadata.read_value(key)
        if value not in (DRAINED, LOST) and node_id in await confirm_drained_ids():
            await metadata.swap_value(key, value, DRAINED)


async def list_released_ids(metadata: MetadataStore, *reasons: bytes) -> set[str]:
    """Return the servers whose disks are released for one of reasons: DRAINED or LOST."""
    values = await metadata.list_values(RELEASE_KEY_PREFIX)
    return {key.removeprefix(RELEASE_KEY_PREFIX) for key in values if values[key] in reasons}


def _create_disk_error(node_id: str) -> ConflictError:
    return ConflictError(
        f"the data directory is empty, or is not the one that server {node_id} last used with this "
        "metadata store, which has the only copy of its blobs: mount that disk, or correct "
        "--data-directory and --metadata-endpoints. If the disk is lost, run "
        f"`dualgap node declare-lost {node_id}` while a coordinator runs. In a stopped local "
        "cluster, `dualgap cluster restart --directory DIR coordinator-0` starts one"
    )


async def require_released_disk(metadata: MetadataStore, node_id: str) -> None:
    """Raise ConflictError unless server node_id was drained or declared lost."""
    if await _is_disk_required(metadata, node_id):
        raise _create_disk_error(node_id)


async def _read_drained_ids(metadata: MetadataStore, blobs: BlobClient) -> set[str]:
    """Return none if the stored root is unreadable."""
    if digest := (await read_root_record(metadata)).pointer.digest:
        with contextlib.suppress(MissingBlobError, UnavailableError):
            return set((await blobs.get_record(digest, Root, PEEK_TIMEOUT)).drained_nodes)
    return set()


async def require_current_store(metadata: MetadataStore, blobs: BlobClient) -> None:
    """Raise UnavailableError while a server may have commits that the store lacks.

    A server that has received a commit since its start proves that a leader has passed this check,
    unless the store lacks its mark: the file may have been replaced since.
    """
    servers = await list_registered_nodes(metadata, "server")
    addresses = dict.fromkeys(server.address for server in servers)
    replies = await WitnessClient(blobs).call_servers(addresses, PeekMark(), PEEK_TIMEOUT)
    await require_stored_marks(metadata, replies.values())
    if any(reply.generation != NO_BALLOT for reply in replies.values()):
        return
    # A server answers only after it has compared its mark with the store.
    running_ids = {reply.node_id for reply in replies.values()}
    released_ids = await list_released_ids(metadata, DRAINED, LOST)
    if all(server.node_id in released_ids for server in servers):
        released_ids = await list_released_ids(metadata, LOST)  # Drained servers receive commits.
    for node_id in (server.node_id for server in servers):
        if node_id in running_ids or node_id in released_ids:
            continue
        # Earlier releases record a drain only in the root. An undrained server has the next commit.
        drained_ids = await _read_drained_ids(metadata, blobs)
        if node_id not in drained_ids or running_ids <= drained_ids:
            raise UnavailableError(
                f"server {node_id} has not confirmed that the metadata store is current: start it, "
                f"or if its disk is lost, run `dualgap node declare-lost {node_id}`"
            )


async def require_replaceable_disk(context: NodeContext, previous_id: str) -> None:
    """Raise ConflictError unless an empty server may have the id or address of server previous_id.

    This covers what register_disk cannot: a node id that was only stored on the absent disk, and a
    server whose release had no disk ids.
    """
    metadata = context.metadata
    if previous_id == context.node_id and await metadata.read_value(DISK_KEY_PREFIX + previous_id):
        return
    if (await read_root_record(metadata)).revision > 0:
        await require_released_disk(metadata, previous_id)


class DiskIdUnchangedError(UnavailableError):
    """The disk has the stored id, but the metadata store, which may be full, took no new one."""


async def register_disk(context: NodeContext, disk: Disk, has_mark: bool) -> list[str]:
    """Replace the disk id. Raises ConflictError, and changes nothing, if disk lacks the stored one.

    has_mark refers to a mark of this release, which follows this step: some store has had its id.
    Returns the files of earlier ids, to be deleted once this store has a leader: until then, the
    server can return from a copy of its store to the original.
    """
    metadata, node_id, key = context.metadata, context.node_id, DISK_KEY_PREFIX + context.node_id
    stored = await metadata.read_value(key)
    files = await run_disk_operation(disk.list_files)
    names = {name for name in files if name.startswith(DISK_FILE_PREFIX)}
    if is_required := await _is_disk_required(metadata, node_id):
        if stored is None and has_mark:
            raise ConflictError(
                f"server {node_id} joined after this metadata store was copied or backed up: "
                "correct --metadata-endpoints, or after a restore, empty the data directory"
            )
        if stored and stored.decode() not in names:
            raise _create_disk_error(node_id)
    new_name = DISK_FILE_PREFIX + context.incarnation
    try:
        await run_disk_operation(create_empty_file, disk, new_name)
    except OSError as error:  # A full server must start, to delete blobs.
        logger.warning("disk_id_not_saved error=%s", error)
        new_name = (stored or b"").decode()
    try:
        result = await metadata.swap_value(key, stored, new_name.encode())
    except UnavailableError as error:
        if stored is not None and is_required:
            raise DiskIdUnchangedError(str(error)) from error
        raise
    if result != new_name.encode():
        raise UnavailableError(f"another process is starting as node {node_id}")
    if not is_required:
        await revoke_release(metadata, node_id, context.incarnation)
    return sorted(names - {new_name})
