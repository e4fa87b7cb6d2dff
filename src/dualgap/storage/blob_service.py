"""Serves one server's blobs, and scrubs them in the background."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

from dualgap.errors import (
    DiskFailureError,
    DiskFullError,
    InvalidInputError,
    PermissionDeniedError,
    UnavailableError,
)
from dualgap.runtime.concurrency import gather_results, get_loop_time, run_disk_operation
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import (
    MAX_REPLY_SIZE,
    NO_SCAN_ID,
    UNREADABLE_LENGTH,
    CheckDisk,
    DeleteBlobs,
    FindBlobs,
    GetSpaceShortage,
    ListBlobs,
    ProbeServer,
    PutBlob,
    ReadExtents,
    RelayPutBlob,
    ReplicateBlobs,
    VerifyBlob,
)
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.disk import FULL_DISK_ERRNOS, Disk
from dualgap.storage.pack_store import (
    LARGE_WRITE_SIZE,
    WRITE_STALL_SECONDS,
    PackStore,
    SequencedBlob,
)
from dualgap.storage.range_stream import create_whole_range, stream_ranges
from dualgap.storage.source_links import SourceLinks
from dualgap.storage.superseded_roots import remove_superseded_roots
from dualgap.storage.weights import HEADER_SIZE, is_weight_blob
from dualgap.transport.calls import Access, AnyRequest, Router

logger = logging.getLogger(__name__)

# Deleting data requires a root commit and then compaction, so both must work on a full server.
RECORD_RESERVE_SIZE = 64 << 20
REWRITE_RESERVE_SIZE = 16 << 20
COMPACTION_RESERVE_SIZE = 8 << 20
# Readers have this long to fetch a root before a full server deletes it.
ROOT_COLLECTION_INTERVAL = 1.0
SCRUB_BYTES_PER_SECOND = 4 << 20
SCRUB_PASS_INTERVAL = 30.0
# At this interval, the bytes of all deleted blobs are erased, and failed reads are repeated.
PURGE_INTERVAL = 30.0
DISK_PROBE_INTERVAL = 1.0
# After refusing a copy, a server counts as full for two scans at their longest interval.
REFUSED_COPY_SECONDS = 60.0
# A disk without errors is probed after this long without a write.
IDLE_PROBE_INTERVAL = 5.0
DRAIN_POLL_SECONDS, DRAIN_TIMEOUT = 0.02, 2.5
REPLICATION_READ_TIMEOUT = 10.0
# Large reads and large writes each occupy at most this many disk threads, so that neither kind
# delays the other, or the small operations of a commit.
MAX_BULK_OPERATION_COUNT = 4


class BlobService:
    """Requests wait until run has loaded the index. blobs is used to call other servers.

    admit_write receives the write sequence of each write first, and raises to refuse it.
    """

    def __init__(
        self,
        node_id: str,
        disk: Disk,
        router: Router,
        blobs: BlobClient,
        admit_write: Callable[[int], None],
    ) -> None:
        self._node_id = node_id
        self._disk = disk
        self._router = router
        self._blobs = blobs
        self._admit_write = admit_write
        self._store = PackStore(disk)
        self._source_links = SourceLinks(blobs.network)
        self._scan_id = NO_SCAN_ID
        self._reserved_byte_count = 0
        self._max_commit_size = 0
        self._refused_write_size = 0
        self._refused_copy_size, self._refusal_time = 0, 0.0
        self._index_loaded = asyncio.Event()
        self._bulk_reads = asyncio.Semaphore(MAX_BULK_OPERATION_COUNT)
        self._bulk_writes = asyncio.Semaphore(MAX_BULK_OPERATION_COUNT)
        router.add_handler(ProbeServer, lambda _: asyncio.sleep(0))
        self._add_handler(PutBlob, self._put_blob, Access.OPERATOR)
        self._add_handler(RelayPutBlob, self._relay_blob, Access.OPERATOR)
        self._add_handler(ReadExtents, self._read_extents, Access.OPERATOR)
        self._add_handler(ReadExtents, self._read_weight_extents, Access.READER)
        self._add_handler(FindBlobs, self._find_blobs, Access.READER)
        self._add_handler(CheckDisk, self._check_disk, Access.NODE)
        self._add_handler(GetSpaceShortage, self._get_space_shortage, Access.NODE)
        self._add_handler(VerifyBlob, self._verify_blob, Access.OPERATOR)
        self._add_handler(ListBlobs, self._list_blobs, Access.NODE)
        self._add_handler(DeleteBlobs, self._delete_blobs, Access.NODE)
        self._add_handler(ReplicateBlobs, self._replicate_blobs, Access.NODE)

    @property
    def is_writable(self) -> bool:
        store = self._store
        return store.write_error is None and not store.has_stalled_write and self._has_free_space

    @property
    def _has_free_space(self) -> bool:
        """Includes space for the last refused copy, so that repair selects another server."""
        reserve_size = self._extend_reserve(RECORD_RESERVE_SIZE)
        return self._disk.get_free_byte_count() > reserve_size + self._refused_copy_size

    def _extend_reserve(self, reserve_size: int) -> int:
        """Any reserve holds the two roots of a deletion and of its GC watermark."""
        return max(reserve_size, 2 * self._max_commit_size) if reserve_size else 0

    @property
    def _is_removable(self) -> bool:
        servers = self._blobs.server_set.list_removable_servers()
        return any(server.node_id == self._node_id for server in servers)

    async def run(self) -> None:
        await run_disk_operation(self._store.load_index)
        self._index_loaded.set()
        await gather_results([self._scrub_packs(), self._purge_packs(), self._monitor_disk()])

    async def run_root_collection(self, get_root_sequence: Callable[[], int]) -> None:
        """Keep superseded roots from using up the reserve, which every other collection needs.

        get_root_sequence returns the sequence of a root whose predecessor has been acknowledged.
        """
        await self._index_loaded.wait()
        min_sequence = 0
        while True:
            acknowledged_sequence = get_root_sequence() - 1
            await asyncio.sleep(ROOT_COLLECTION_INTERVAL)
            if min_sequence < acknowledged_sequence and not self._has_free_space:
                with _log_disk_error("root_collection_failed"):
                    await remove_superseded_roots(
                        self._store, range(min_sequence, acknowledged_sequence)
                    )
                    min_sequence = acknowledged_sequence
                    await self._store.reclaim_space()

    async def _scrub_packs(self) -> None:
        while True:
            # Newest first: after a power loss, those are the packs that can be torn.
            for name in reversed(self._store.list_packs()):
                with _log_disk_error("scrub_failed"):
                    await asyncio.sleep(await self._store.scrub_pack(name) / SCRUB_BYTES_PER_SECOND)
            await asyncio.sleep(SCRUB_PASS_INTERVAL)

    async def _purge_packs(self) -> None:
        """This needs no leader, so it also frees the space that a full cluster needs to get one."""
        while True:
            with _log_disk_error("read_retry_failed"):
                await self._store.retry_failed_reads()
            with _log_disk_error("rewrite_failed"):
                await self._store.rewrite_unsynced_packs()
            await asyncio.sleep(PURGE_INTERVAL)
            with _log_disk_error("compaction_failed"):
                await self._store.reclaim_space(min_garbage_fraction=0)

    async def _monitor_disk(self) -> None:
        store, start_time = self._store, get_loop_time()
        while True:
            await asyncio.sleep(DISK_PROBE_INTERVAL)
            if get_loop_time() > self._refusal_time + REFUSED_COPY_SECONDS:
                self._refused_copy_size = 0
            is_idle = get_loop_time() > max(start_time, store.last_write_time) + IDLE_PROBE_INTERVAL
            with contextlib.suppress(OSError):
                if (is_idle or store.write_error is not None) and self._has_free_space:
                    await store.probe_disk()

    async def _check_disk(self, request: CheckDisk) -> None:
        if self._store.has_stalled_write:
            raise UnavailableError(
                f"server {self._node_id} cannot write to its disk: a write has taken over "
                f"{WRITE_STALL_SECONDS:g} s"
            )
        if self._store.write_error is not None and self._has_free_space:
            raise UnavailableError(
                f"server {self._node_id} cannot write to its disk: {self._store.write_error}"
            )

    async def _get_space_shortage(self, request: GetSpaceShortage) -> int:
        entries = filter(None, map(self._store.entries.get, request.released))
        free_byte_count = self._disk.get_free_byte_count() + sum(item.length for item in entries)
        required_size = self._extend_reserve(RECORD_RESERVE_SIZE) + self._refused_write_size
        return max(0, required_size - free_byte_count)

    def _add_handler(
        self,
        request_type: type[AnyRequest],
        handler: Callable[[AnyRequest], Awaitable[Any]],
        access: Access,
    ) -> None:
        async def handle_request(request: AnyRequest) -> Any:
            await self._index_loaded.wait()
            try:
                return await handler(request)
            except OSError as error:
                is_full = error.errno in FULL_DISK_ERRNOS
                error_type = DiskFullError if is_full else DiskFailureError
                raise error_type(f"{request_type.__name__} failed on disk: {error}") from error

        self._router.add_handler(request_type, handle_request, access)

    @contextlib.contextmanager
    def _reserve_space(self, byte_count: int, reserve_size: int) -> Iterator[None]:
        """Raise DiskFullError unless reserve_size remains after this and all admitted writes."""
        reserve_size = self._extend_reserve(reserve_size)
        free_byte_count = max(0, self._disk.get_free_byte_count() - self._reserved_byte_count)
        if free_byte_count - byte_count < reserve_size:
            self._refused_write_size = byte_count
            raise DiskFullError(
                f"the disk is full: byte_count={byte_count} free_byte_count={free_byte_count} "
                f"reserve_size={reserve_size}"
            )
        self._reserved_byte_count += byte_count
        try:
            yield
        finally:
            self._reserved_byte_count -= byte_count

    def _refuse_if_removable(self, request: PutBlob) -> None:
        if self._is_removable and not request.is_commit:
            raise UnavailableError(f"server {self._node_id} is draining")

    async def _put_blob(self, request: PutBlob) -> str:
        self._admit_write(request.write_sequence)
        self._refuse_if_removable(request)
        if compute_digest(request.content) != request.digest:
            raise InvalidInputError(f"content does not match digest={request.digest!r}")
        blob = SequencedBlob(request.digest, request.write_sequence, request.content)
        if request.is_commit:
            self._max_commit_size = max(self._max_commit_size, len(blob.content))
        reserve_size = COMPACTION_RESERVE_SIZE if request.may_use_reserve else RECORD_RESERVE_SIZE
        with self._reserve_space(len(blob.content), 0 if request.is_commit else reserve_size):
            async with _limit_if_large(self._bulk_writes, len(blob.content)):
                await self._store.write_blobs([blob])
        # If a drain began during the write, the listing that it relies on may lack this blob.
        self._refuse_if_removable(request)
        return self._node_id

    async def _relay_blob(self, request: RelayPutBlob) -> None:
        await self._blobs.send_put(request.put, request.timeout)

    async def _read_extents(self, request: ReadExtents) -> list[bytes | None]:
        await self._store.recover_blobs(digest for digest, _, _ in request.extents)
        extents = []
        remaining_size = MAX_REPLY_SIZE
        for digest, offset, length in request.extents:
            entry = self._store.entries.get(digest)
            length = max(0, min(length, entry.length - offset, remaining_size)) if entry else 0
            extents.append((digest, offset, length))
            remaining_size -= length
            if remaining_size == 0:
                break
        async with _limit_if_large(self._bulk_reads, MAX_REPLY_SIZE - remaining_size):
            contents = await self._store.read_extents(extents)
        for index, (_, _, length) in enumerate(extents):
            if length and contents[index] is None:
                # The reply is now below MAX_REPLY_SIZE, so a clipped extent would look complete.
                return contents[: index + 1]
        return contents

    async def _read_weight_extents(self, request: ReadExtents) -> list[bytes | None]:
        """A reader's credential gives access to weights, and to no other blob."""
        digests = list(dict.fromkeys(digest for digest, _, _ in request.extents))
        await self._store.recover_blobs(digests)
        headers = await self._store.read_extents([(digest, 0, HEADER_SIZE) for digest in digests])
        for digest, header in zip(digests, headers, strict=True):
            if header is not None and not is_weight_blob(header):
                if not await self._store.read_blobs([digest]):  # Another replica may be intact.
                    raise UnavailableError(f"server {self._node_id} cannot read blob {digest}")
                raise PermissionDeniedError(
                    "the credential has access=READER, which reads only weights"
                )
        # A blob that arrives after this check must remain absent from the reply.
        absent = {digest for digest, header in zip(digests, headers, strict=True) if header is None}
        extents = [("", 0, 0) if extent[0] in absent else extent for extent in request.extents]
        return await self._read_extents(ReadExtents(extents))

    async def _find_blobs(self, request: FindBlobs) -> list[Digest]:
        entries, write_sequences = self._store.entries, request.protected_write_sequences
        if request.includes_recoverable and write_sequences is None:
            await self._store.recover_blobs(request.digests)
            return list(filter(self._store.may_have_blob, request.digests))

        def is_stored(digest: Digest) -> bool:
            if write_sequences is None:
                return digest in entries or self._store.has_recent_read_error(digest)
            is_accepted = request.includes_unsynced or self._store.is_blob_durable(digest)
            return (
                is_accepted
                and digest in entries
                and entries[digest].write_sequence in write_sequences
            )

        return list(filter(is_stored, request.digests))

    async def _verify_blob(self, request: VerifyBlob) -> None:
        if entry := self._store.entries.get(request.digest):
            await self._store.scrub_pack(entry.file_name)

    async def _list_blobs(self, request: ListBlobs) -> list[tuple[Digest, int, int]]:
        deadline = get_loop_time() + DRAIN_TIMEOUT
        while request.awaits_drain and not self._is_removable:
            if get_loop_time() > deadline:
                raise UnavailableError(f"server {self._node_id} has not been told of its drain")
            await asyncio.sleep(DRAIN_POLL_SECONDS)
        store, self._scan_id = self._store, max(self._scan_id, request.scan_id)
        listing = [
            (digest, entry.write_sequence, entry.length) for digest, entry in store.entries.items()
        ]
        if request.includes_unreadable:
            for digest in store.list_unreadable_blobs() + store.list_unsynced_blobs():
                listing.append((digest, store.get_write_sequence(digest) or 0, UNREADABLE_LENGTH))
        return listing

    async def _delete_blobs(self, request: DeleteBlobs) -> int:
        if request.scan_id != self._scan_id:
            raise UnavailableError(
                f"the deletion has scan_id={request.scan_id}, but the last listing of server "
                f"{self._node_id} had scan_id={self._scan_id}"
            )
        protected_write_sequences = request.protected_write_sequences
        deleted_count = 0
        for digest in request.digests:
            write_sequence = self._store.get_write_sequence(digest)
            is_unchanged = write_sequence == request.listed_write_sequences.get(
                digest, write_sequence
            )
            if (
                write_sequence is not None
                and write_sequence not in protected_write_sequences
                and is_unchanged
            ):
                self._store.remove_blob(digest)
                deleted_count += 1
        if not self._store.has_stalled_write:  # The leader's whole pass would wait for the disk.
            with _log_disk_error("compaction_failed"):
                await self._store.reclaim_space()
        return deleted_count

    async def _replicate_blobs(self, request: ReplicateBlobs) -> list[Digest]:
        self._admit_write(request.write_sequence)
        local_blobs = await self._store.read_blobs(request.digests)
        contents: dict[Digest, Buffer] = {blob.digest: blob.content for blob in local_blobs}
        address, network = request.source_address, self._blobs.network
        transfer = stream_ranges(
            lambda read: network.call(address, read, REPLICATION_READ_TIMEOUT),
            [create_whole_range(digest) for digest in request.digests if digest not in contents],
            contents,
        )
        corrupt_ranges = await self._source_links.await_transfer(address, transfer)
        # Surplus replicas are deleted only after a rewrite of the others, also on full servers.
        is_rewrite = len(contents) == len(local_blobs)
        reserve_size = REWRITE_RESERVE_SIZE if is_rewrite else RECORD_RESERVE_SIZE
        blobs = [
            SequencedBlob(digest, request.write_sequence, value)
            for digest, value in contents.items()
        ]
        byte_count = sum(map(len, contents.values()))
        try:
            with self._reserve_space(byte_count, reserve_size):
                await self._store.write_blobs(blobs)
        except DiskFullError:
            self._refused_copy_size, self._refusal_time = byte_count, get_loop_time()
            raise
        for item in corrupt_ranges:
            await network.call(address, VerifyBlob(item.blob), REPLICATION_READ_TIMEOUT)
        return list(contents)


@contextlib.contextmanager
def _log_disk_error(event: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        logger.warning("%s error=%s", event, error)


def _limit_if_large(
    semaphore: asyncio.Semaphore, byte_count: int
) -> contextlib.AbstractAsyncContextManager[None]:
    return semaphore if byte_count >= LARGE_WRITE_SIZE else contextlib.nullcontext()
