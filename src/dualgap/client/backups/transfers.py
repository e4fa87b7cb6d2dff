"""Copies blobs between a cluster and a BackupStore."""

from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from dualgap.client.backups.manifests import Manifest
from dualgap.client.backups.store import (
    CONCURRENT_TRANSFER_COUNT,
    MAX_LISTING_COUNT,
    Backup,
    BackupStore,
    BlobKey,
    ReusableFile,
)
from dualgap.client.datasets.import_lease import RenewedLease, run_with_lease
from dualgap.client.session.connection import Connection
from dualgap.errors import (
    ExpiredWriteSequenceError,
    InvalidInputError,
    LostRecordError,
    MissingBlobError,
    UnavailableError,
)
from dualgap.protocol.records import Root
from dualgap.protocol.snapshots import (
    CheckRestore,
    DescribeLostBlob,
    RestoreRoot,
    RestoreSource,
    Snapshot,
    TakeSnapshot,
)
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.disk import FULL_DISK_ERRNOS
from dualgap.storage.records import decode_record

Item = TypeVar("Item")
READ_TIMEOUT = 60.0
# On a slow link, a write waits behind the others. An outage ends it after the retry timeout.
WRITE_TIMEOUT = 600.0


async def create_backup(connection: Connection, store: BackupStore, is_full: bool) -> Backup:
    """An attempt that loses its blobs or its files is repeated, and reuses what it has copied."""
    is_intact: dict[BlobKey, bool] = {}

    async def verify_file(file: ReusableFile) -> None:
        if file.key not in is_intact:
            is_intact[file.key] = await run_blocking(store.is_file_intact, file)

    async def read_blob(digest: Digest, lease: RenewedLease) -> Buffer:
        try:
            return await connection.blobs.get_blob(digest, READ_TIMEOUT)
        except (MissingBlobError, UnavailableError) as error:
            # A new leader does not know the snapshot, so it may have deleted the blob.
            if digest in (await connection.send_write(TakeSnapshot(lease.lease_id))).blobs:
                if isinstance(error, UnavailableError):
                    raise
                if (await connection.get_status()).missing_blob_count:
                    description = await connection.send_write(DescribeLostBlob(digest))
                    message = f"{error}, so the backup would be incomplete. {description}"
                    raise LostRecordError(message) from error
            raise ExpiredWriteSequenceError(str(error)) from error

    async def begin_backup(lease: RenewedLease) -> tuple[str, Snapshot, Manifest]:
        for _ in range(MAX_LISTING_COUNT):
            backup_id = await run_blocking(store.create_backup_id)
            snapshot = await connection.send_write(TakeSnapshot(lease.lease_id))
            files = await run_blocking(store.list_reusable_files, backup_id, snapshot, is_full)
            await _transfer_blobs(verify_file, files)
            files = [file for file in files if is_intact[file.key]]
            if manifest := await run_blocking(store.begin_backup, backup_id, snapshot, files):
                return backup_id, snapshot, manifest
        raise UnavailableError(f"{store.location} changed during {MAX_LISTING_COUNT} listings")

    async def copy_snapshot(lease: RenewedLease) -> Backup:
        async def copy_blob(key: BlobKey) -> None:
            await run_blocking(store.write_blob, key, await read_blob(key[0], lease))

        backup_id, snapshot, manifest = await begin_backup(lease)
        keys = (key for key in manifest.blobs.items() if key[1] == backup_id)
        await lease.run_until_expired(_transfer_blobs(copy_blob, keys))
        if backup := await run_blocking(store.complete_backup, backup_id, snapshot):
            return backup
        raise ExpiredWriteSequenceError(f"a concurrent command has deleted backup {backup_id}")

    try:
        return await run_with_lease(connection, copy_snapshot)
    except InvalidInputError as error:
        # A pruning frees those files only after a later backup, which may need their space.
        if isinstance(cause := error.__cause__, OSError) and cause.errno in FULL_DISK_ERRNOS:
            await run_blocking(store.cancel_incomplete_backups)
        raise


async def restore_backup(
    connection: Connection, store: BackupStore, backup_id: str | None
) -> Backup:
    """Garbage collection deletes the blobs of a restore that does not reach its commit."""
    if backup_id is None:
        await run_blocking(store.require_single_history)
    backup, manifest, sizes = await run_blocking(store.open_backup, backup_id)
    source = RestoreSource(
        backup.backup_id, manifest.cluster_id, decode_record(manifest.root, Root)
    )

    async def upload_snapshot(lease: RenewedLease) -> None:
        async def upload_blob(key: BlobKey) -> None:
            blobs, content = connection.blobs, await run_blocking(store.read_blob, key, sizes[key])
            put_blob = blobs.relay_blob if blobs.server_set.is_relay_faster(1) else blobs.put_blob
            await put_blob(content, lease.write_sequence, WRITE_TIMEOUT)

        if not await connection.send_read(CheckRestore(source)):
            await lease.run_until_expired(_transfer_blobs(upload_blob, manifest.blobs.items()))
            await connection.send_write(RestoreRoot(source, lease.write_sequence))

    await run_with_lease(connection, upload_snapshot)
    return backup


async def _transfer_blobs(
    transfer_blob: Callable[[Item], Awaitable[object]], keys: Iterable[Item]
) -> None:
    """Unlike map_concurrently, this needs no task and no result per blob."""
    remaining_keys = iter(keys)

    async def transfer_remaining_blobs() -> None:
        for key in remaining_keys:
            await transfer_blob(key)

    await gather_results(transfer_remaining_blobs() for _ in range(CONCURRENT_TRANSFER_COUNT))
