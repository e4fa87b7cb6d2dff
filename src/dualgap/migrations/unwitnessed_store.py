"""Gives witnesses to a SQLite cluster of releases 0.1.0 to 0.3.0, at its first start.

Their records name no witnesses. Release 0.3.0 also stored each commit as a witness record on the
live servers, and these keys, by which each server is checked once:

- disks/NODE_ID names a file in its blobs/.
- released-disks/NODE_ID lets it start with any disk.
- mark-revisions has the revision of its witness record.
"""

import contextlib

import msgspec
from msgspec.structs import replace

from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import PeekWitnessRecord, RootRecord, Witness
from dualgap.consensus.stored_record import read_root_record, swap_root_record
from dualgap.consensus.unanimous_witnesses import derive_witness_change
from dualgap.consensus.witness_client import PEEK_TIMEOUT, WitnessClient
from dualgap.consensus.witness_record_file import WitnessRecordFile
from dualgap.errors import ConflictError, MissingBlobError, NotFoundError, UnavailableError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.protocol.records import Root
from dualgap.runtime.concurrency import run_disk_operation
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_owner import derive_owner_ids
from dualgap.storage.digests import compute_digest
from dualgap.storage.disk import Disk
from dualgap.storage.records import decode_record

DISK_PREFIX, RELEASE_PREFIX, COPY_PREFIX = "disks/", "released-disks/", "root-copies/"
REVISIONS_KEY, RECOVERED_ROOT_KEY = "mark-revisions", "recovered-root"
OBSOLETE_PREFIXES = DISK_PREFIX, RELEASE_PREFIX, COPY_PREFIX, REVISIONS_KEY, RECOVERED_ROOT_KEY
DRAINED, LOST = b"drained", b"lost"


def _is_unwitnessed(record: RootRecord) -> bool:
    return record.revision > 0 and not record.witnesses and not record.is_unanimous


async def _read_releases(metadata: MetadataStore) -> dict[str, bytes]:
    values = (await metadata.list_values(RELEASE_PREFIX)).items()
    return {key[len(RELEASE_PREFIX) :]: value for key, value in values if value in (DRAINED, LOST)}


async def _list_servers(metadata: MetadataStore) -> list[NodeIdentity]:
    values = (await metadata.list_values("nodes/server/")).values()
    return [msgspec.msgpack.decode(value, type=NodeIdentity) for value in values]


async def _list_server_ids(metadata: MetadataStore) -> set[str]:
    disk_ids = {key.removeprefix(DISK_PREFIX) for key in await metadata.list_values(DISK_PREFIX)}
    return disk_ids.union(server.node_id for server in await _list_servers(metadata))


async def verify_unwitnessed_server(
    metadata: MetadataStore, node_id: str, address: str, blob_disk: Disk, witness_record_disk: Disk
) -> None:
    """Raise ConflictError unless the disks and the store belong together. Precedes any reply."""
    if metadata.replica_count > 1:
        return
    states = [
        await run_disk_operation(WitnessRecordFile(disk).load_state)
        for disk in (blob_disk, witness_record_disk)
    ]
    witness_record = max((state.witness_record for state in states), key=lambda item: item.revision)
    stored = await read_root_record(metadata)
    is_missing = (
        witness_record.revision >= stored.revision and witness_record.pointer != stored.pointer
    )
    if _is_unwitnessed(witness_record) and is_missing:
        raise ConflictError(
            f"server {node_id} has the commit with "
            f"sequence={witness_record.pointer.sequence} of an earlier "
            f"release, which the metadata store at sequence={stored.pointer.sequence} lacks: "
            "correct --metadata-endpoints, or use the current SQLite file, together with its -wal "
            "file. If a backup without this server was restored, empty its data directory"
        )
    has_history = witness_record.is_unanimous or stored.revision > 0
    if not has_history and await run_disk_operation(derive_owner_ids, blob_disk) is not None:
        raise ConflictError(
            f"server {node_id} has blobs, but no witness record that "
            f"could restore the empty metadata store: "
            "correct --metadata-endpoints, or use the current SQLite file"
        )
    if not _is_unwitnessed(stored) or witness_record.is_unanimous:
        return
    files = await run_disk_operation(blob_disk.list_files)
    revisions = await metadata.read_value(REVISIONS_KEY)
    min_revision = msgspec.msgpack.decode(revisions).get(node_id, 0) if revisions else 0
    disk_id = await metadata.read_value(DISK_PREFIX + node_id)
    outdated_ids = {
        server.node_id
        for server in await _list_servers(metadata)
        if not files and (server.node_id == node_id or server.address == address)
    }
    if witness_record.revision < min_revision or (disk_id and disk_id.decode() not in files):
        outdated_ids.add(node_id)
    # A migration deletes the releases, so they are read before the record is read again.
    outdated_ids -= (await _read_releases(metadata)).keys()
    if outdated_ids and _is_unwitnessed(await read_root_record(metadata)):
        raise ConflictError(
            f"the data directory is empty, or is not the one that server {min(outdated_ids)} last "
            "used with this metadata store: mount that disk, or correct --data-directory and "
            "--metadata-endpoints. If the disk is lost, run "
            f"`dualgap node declare-lost {min(outdated_ids)}` while a coordinator runs"
        )


async def declare_unwitnessed_loss(
    metadata: MetadataStore, blobs: BlobClient, node_id: str
) -> bool:
    """Let the migration omit a server. Return False if the store needs no migration."""
    if not _is_unwitnessed(await read_root_record(metadata)):
        return False
    if node_id not in await _list_server_ids(metadata):
        raise NotFoundError(f"node {node_id!r} is not a server")
    if any(item.node_id == node_id for item in await _peek_witness_records(metadata, blobs)):
        raise ConflictError(f"node {node_id!r} is not lost: it answers")
    await metadata.put_value(RELEASE_PREFIX + node_id, LOST)
    return True


async def _peek_witness_records(
    metadata: MetadataStore, blobs: BlobClient
) -> dict[Witness, RootRecord]:
    addresses = {server.address for server in await _list_servers(metadata)}
    replies = await WitnessClient(blobs).call_servers(
        sorted(addresses), PeekWitnessRecord(), PEEK_TIMEOUT
    )
    return {
        Witness(replies[key].node_id, key): replies[key].witness_record for key in sorted(replies)
    }


async def _read_root(metadata: MetadataStore, blobs: BlobClient, stored: RootRecord) -> bytes:
    """Return no bytes if neither the store nor a running server has the root."""
    for content in (await metadata.list_values(COPY_PREFIX)).values():
        if compute_digest(content) == stored.pointer.digest:
            return content
    with contextlib.suppress(MissingBlobError, UnavailableError):
        return bytes(await blobs.get_blob(stored.pointer.digest or "", PEEK_TIMEOUT))
    return b""


async def migrate_unwitnessed_store(metadata: MetadataStore, blobs: BlobClient) -> None:
    """Raise UnavailableError until every server that may have a later commit has answered."""
    if not _is_unwitnessed(stored := await read_root_record(metadata)):
        return
    witness_records = await _peek_witness_records(metadata, blobs)
    later_witness_records = [
        witness_record for witness_record in witness_records.values() if witness_record.is_unanimous
    ]
    # The store is from before its migration. These witness records name their successors.
    if later_witness_records:
        await swap_root_record(
            metadata,
            stored,
            max(later_witness_records, key=lambda witness_record: witness_record.rank),
        )
        return
    root, releases = await _read_root(metadata, blobs, stored), await _read_releases(metadata)
    lost_ids = {key for key, value in releases.items() if value == LOST}
    drained_ids = {*releases, *(decode_record(root, Root).drained_nodes if root else ())}
    server_ids = await _list_server_ids(metadata)
    running_ids = {witness.node_id for witness in witness_records}
    # If all servers are drained, they receive the commits.
    if silent_ids := (server_ids - drained_ids or server_ids - lost_ids) - running_ids:
        raise UnavailableError(
            f"server {min(silent_ids)} has not confirmed that the metadata store is current: start "
            f"it, or if its disk is lost, run `dualgap node declare-lost {min(silent_ids)}`"
        )
    if not witness_records:
        raise UnavailableError("no server answers: start one")
    record = derive_witness_change(stored, witness_records, {})
    record = replace(record, lost_node_ids=tuple(sorted(lost_ids - running_ids)))
    if await swap_root_record(metadata, stored, record, root) == record:
        for prefix in (*OBSOLETE_PREFIXES, "awaited-servers"):
            for key in await metadata.list_values(prefix):
                await metadata.delete_value(key)
