"""One node's blobs, in append-only pack files with an index in memory.

Concurrent small writes share one append and one fsync. A large write gets a file of its own.
The index changes only on the event loop, and only after the write has completed. Removal is not
logged, so a removed blob may reappear after a restart, and is then removed again.

A *fallback* is a copy outside the index: one that could not be read or verified, or a duplicate
found at a start, when it is unknown which copy is durable. Its file is kept until the blob has been
written again or removed.

A *marker* is an empty file, named after a pack, that tells later starts about a failed sync or
verification. They would otherwise trust a second sync, or the headers of a pack that is not recent.
"""

import asyncio
import contextlib
import errno
import logging
import math
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from dualgap.runtime.concurrency import get_loop_time, run_disk_operation
from dualgap.runtime.tasks import Batcher
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.disk import Disk
from dualgap.storage.pack_format import (
    HEADER_SIZE,
    PackEntry,
    encode_header,
    read_extent,
    scan_pack,
)
from dualgap.storage.record_files import create_empty_file

logger = logging.getLogger(__name__)

LARGE_WRITE_SIZE = 1 << 20
SHARED_PACK_SIZE = 4 << 20
# Only this many of the newest packs can have an incomplete write. A start syncs and verifies them.
RECENT_PACK_COUNT = 32
PENDING_WRITE_POLL_SECONDS = 0.02
PROBE_SIZE = 4096
WRITE_STALL_SECONDS = 30.0
PACK_NAME_PATTERN = re.compile(r"\d+\.pack")
UNSYNCED_SUFFIX, UNVERIFIED_SUFFIX = MARKER_SUFFIXES = ".unsynced", ".unverified"
# These errors say nothing about the stored data.
RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
# For this long after a read error, FindBlobs reports a blob even without includes_recoverable.
TRANSIENT_ERROR_SECONDS = 120.0

Extent = tuple[Digest, int, int]  # blob, offset, length


class _FailedUndoError(OSError):
    """A write has failed, and its bytes may still be in the file."""


class SequencedBlob(NamedTuple):
    digest: Digest
    write_sequence: int
    content: Buffer


@dataclass
class _Pack:
    """scanned_entries is None unless read errors may have hidden other entries from the scan.

    is_synced is false after a failed sync at any start. No later sync makes such a pack durable.
    """

    size: int = 0
    live_size: int = 0
    is_sealed: bool = False
    is_synced: bool = True
    is_being_written: bool = False
    live_digests: dict[Digest, None] = field(default_factory=dict)
    fallback_count: int = 0
    scanned_entries: set[PackEntry] | None = None

    @property
    def is_appendable(self) -> bool:
        return self.size < SHARED_PACK_SIZE and not self.is_sealed

    @property
    def is_unused(self) -> bool:
        has_copies = self.live_digests or self.fallback_count or self.scanned_entries is not None
        return not (has_copies or self.is_being_written)


def _parse_pack_index(name: str) -> int:
    return int(name.removesuffix(".pack"))


class PackStore:
    """load_index must complete before any other call.

    write_error is that of the last failed write, until probe_disk succeeds.
    """

    def __init__(self, disk: Disk) -> None:
        self.entries: dict[Digest, PackEntry] = {}
        self.write_error: str | None = None
        self.last_write_time = -math.inf
        self._disk = disk
        self._packs: dict[str, _Pack] = {}
        self._fallbacks: dict[Digest, list[PackEntry]] = {}
        self._read_error_times: dict[Digest, float] = {}
        self._is_marker_durable: dict[str, bool] = {}  # by file name
        self._failed_write_size = 0
        self._write_start_times: dict[str, float] = {}
        self._next_pack_index = 0
        self._shared_name = ""
        self._appends = Batcher(self._append_batch)
        self._compaction_lock = asyncio.Lock()

    @property
    def has_stalled_write(self) -> bool:
        start_time = min(self._write_start_times.values(), default=math.inf)
        return get_loop_time() - start_time > WRITE_STALL_SECONDS

    def load_index(self) -> None:
        """Read all packs' headers, and sync and verify the recent and the marked ones. Blocks."""
        files = self._disk.list_files()
        packs = sorted(item for item in files.items() if PACK_NAME_PATTERN.fullmatch(item[0]))
        recent_names = {name for name, _ in packs[-RECENT_PACK_COUNT:]}
        marker_names = {name for name in files if name.endswith(MARKER_SUFFIXES)}
        for name, size in packs:
            self._next_pack_index = _parse_pack_index(name) + 1
            pack = self._packs[name] = _Pack(size)
            may_be_torn = name in recent_names or name + UNVERIFIED_SUFFIX in marker_names
            if name + UNSYNCED_SUFFIX in marker_names or (
                may_be_torn and not self._try_sync_pack(name)
            ):
                pack.is_synced = False
                self._add_marker(name + UNSYNCED_SUFFIX)
                self._try_save_marker(name + UNSYNCED_SUFFIX)
            self._load_pack(name, may_be_torn or not pack.is_synced)
        for name in sorted(marker_names - self._is_marker_durable.keys()):
            with contextlib.suppress(OSError):
                self._disk.delete_file(name)
        for name in self._list_unsaved_markers():
            self._try_save_marker(name)

    def _try_sync_pack(self, name: str) -> bool:
        try:
            self._disk.sync_file(name)
            self._disk.evict_file(name)  # An earlier process may have left no marker of a failure.
        except OSError as error:  # A read-only disk must still serve its blobs.
            logger.warning("pack_sync_failed file=%s error=%s", name, error)
            return False
        return True

    def _load_pack(self, name: str, may_be_torn: bool) -> None:
        pack = self._packs[name]
        scanned, is_complete = self._scan_pack(name, pack.size)
        pack.scanned_entries = None if is_complete else {entry for _, entry in scanned}
        if may_be_torn and not is_complete:
            self._add_marker(name + UNVERIFIED_SUFFIX)
        for digest, entry in scanned:
            if may_be_torn or digest in self.entries:
                self._load_entry(digest, entry, self._read_verified(digest, entry))
            else:
                self._add_stored_copy(digest, entry)

    def _add_marker(self, name: str) -> None:
        """The next write saves it."""
        self._is_marker_durable.setdefault(name, False)

    def _list_unsaved_markers(self) -> list[str]:
        return [name for name, is_durable in self._is_marker_durable.items() if not is_durable]

    def _try_save_marker(self, name: str) -> None:
        """Blocks. Even an unsynced marker lasts as long as the cached pages of its pack."""
        with contextlib.suppress(OSError):
            create_empty_file(self._disk, name)
            self._is_marker_durable[name] = True

    def _load_entry(self, digest: Digest, entry: PackEntry, result: bytes | OSError | None) -> None:
        """Add a copy that may be torn. result is that of _read_verified."""
        if isinstance(result, bytes):
            self._add_stored_copy(digest, entry)
            return
        self._add_marker(entry.file_name + UNVERIFIED_SUFFIX)
        if result is not None or digest not in self.entries:
            self._add_fallback(digest, entry)
            if result is not None:
                self._read_error_times.setdefault(digest, -math.inf)

    def get_write_sequence(self, digest: Digest) -> int | None:
        """Return the highest write sequence of the blob's copies, or None if there is no copy."""
        return max((entry.write_sequence for entry in self._list_copies(digest)), default=None)

    def list_unreadable_blobs(self) -> list[Digest]:
        return [digest for digest in self._fallbacks if digest not in self.entries]

    def list_unsynced_blobs(self) -> list[Digest]:
        """Return the indexed blobs that are readable, but may not survive a power loss."""
        packs = (pack for pack in self._packs.values() if not pack.is_synced)
        return [digest for pack in packs for digest in pack.live_digests]

    def is_blob_durable(self, digest: Digest) -> bool:
        return digest in self.entries and self._packs[self.entries[digest].file_name].is_synced

    def has_recent_read_error(self, digest: Digest) -> bool:
        error_time = self._read_error_times.get(digest, -math.inf)
        return get_loop_time() - error_time < TRANSIENT_ERROR_SECONDS

    def may_have_blob(self, digest: Digest) -> bool:
        """Return whether the blob is indexed, or may be once the disk's reads succeed again."""
        if digest in self.entries or digest in self._read_error_times:
            return True
        return any(pack.scanned_entries is not None for pack in self._packs.values())

    async def write_blobs(self, blobs: Sequence[SequencedBlob]) -> None:
        """Store blobs. A duplicate is written again, which also replaces a corrupt copy."""
        if sum(len(blob.content) for blob in blobs) >= LARGE_WRITE_SIZE:
            await self._wait_for_old_writes()
            await self._write_pack(self._allocate_name(), blobs)
        elif blobs:
            await self._appends.submit_item(blobs)

    async def read_extents(self, extents: Sequence[Extent]) -> list[bytes | None]:
        """Return each extent unverified, clipped to the end of its blob, or None if absent."""
        entries = [self.entries.get(digest) for digest, _, _ in extents]
        if not any(entries):
            return [None] * len(extents)
        results = await run_disk_operation(
            lambda: [
                None if entry is None else self._read_entry(entry, offset, length)
                for entry, (_, offset, length) in zip(entries, extents, strict=True)
            ]
        )
        contents = [result if isinstance(result, bytes) else None for result in results]
        for index, (digest, offset, length) in enumerate(extents):
            # Either the read failed, or the blob moved to another file during the read.
            is_unread = entries[index] and contents[index] is None and digest in self.entries
            if is_unread and (blob := await self._read_any_copy(digest)):
                contents[index] = bytes(blob.content[offset : offset + length])
        return contents

    async def read_blobs(self, digests: Iterable[Digest]) -> list[SequencedBlob]:
        """Return the intact blobs among digests, and remove the others from the index."""
        entries = {digest: self.entries[digest] for digest in digests if digest in self.entries}
        if not entries:
            return []
        results = await run_disk_operation(
            lambda: [self._read_verified(digest, entry) for digest, entry in entries.items()]
        )
        blobs = []
        for (digest, entry), result in zip(entries.items(), results, strict=True):
            if isinstance(result, bytes):
                blobs.append(SequencedBlob(digest, entry.write_sequence, result))
            elif blob := await self._read_any_copy(digest):
                blobs.append(blob)
        return blobs

    async def recover_blobs(self, digests: Iterable[Digest]) -> None:
        """Return those of digests to the index that have a fallback which is now intact."""
        for digest in dict.fromkeys(digests):
            if digest not in self.entries:
                await self._read_any_copy(digest)

    async def retry_failed_reads(self) -> None:
        """Index the entries and the blobs that have become readable."""
        for name, pack in list(self._packs.items()):
            if pack.scanned_entries is not None:
                scanned, is_complete = await run_disk_operation(self._scan_pack, name, pack.size)
                for digest, entry in scanned:
                    if entry not in pack.scanned_entries:
                        result = await run_disk_operation(self._read_verified, digest, entry)
                        pack.scanned_entries.add(entry)
                        self._load_entry(digest, entry, result)
                if is_complete:
                    pack.scanned_entries = None
        await self.recover_blobs(self.list_unreadable_blobs())

    async def rewrite_unsynced_packs(self) -> None:
        for pack in [pack for pack in self._packs.values() if not pack.is_synced]:
            await self.write_blobs(await self.read_blobs(pack.live_digests))

    def remove_blob(self, digest: Digest) -> None:
        """Forget every copy of a blob. Their space is freed with their pack files."""
        if digest in self.entries:
            self._pop_entry(digest)
        self._remove_fallbacks(digest)

    async def reclaim_space(self, min_garbage_fraction: float = 0.5) -> None:
        """Delete the packs with at least min_garbage_fraction, after rewriting their live blobs.

        Packs without live blobs come first, because they need no free space. The pack that receives
        appends is included only with min_garbage_fraction=0.
        """
        async with self._compaction_lock:
            sparse_packs = sorted(
                (pack.live_size, name)
                for name, pack in self._packs.items()
                if pack.live_size < max(1, pack.size)
                and pack.size - pack.live_size >= min_garbage_fraction * pack.size
                and (name != self._shared_name or min_garbage_fraction == 0)
            )
            for _, name in sparse_packs:
                if pack := self._packs.get(name):
                    pack.is_sealed = True
                    await self.write_blobs(await self.read_blobs(pack.live_digests))
                    await self._delete_unused_pack(name)
            for digest in [digest for digest in self._fallbacks if digest in self.entries]:
                await self.write_blobs(await self.read_blobs([digest]))

    async def probe_disk(self) -> None:
        """Update write_error by storing a file. After a failed write, it has that write's size."""
        name, previous_error = self._allocate_name(), self.write_error
        size = PROBE_SIZE if previous_error is None else self._failed_write_size
        self.last_write_time = get_loop_time()
        try:
            await self._run_write(name, 0, [bytes(size)])
        except OSError as error:
            if self.write_error is None:
                logger.warning("disk_probe_failed file=%s error=%s", name, error)
                self.write_error, self._failed_write_size = str(error), size
            raise
        await run_disk_operation(self._disk.delete_file, name)
        if previous_error is not None:
            self.write_error = None

    def list_packs(self) -> list[str]:
        """Return the names of the pack files, oldest first."""
        return sorted(self._packs)

    async def scrub_pack(self, name: str) -> int:
        """Remove a pack's corrupt blobs from the index, and return the number of bytes verified.

        Intact blobs that a scan does not find are rewritten, since a restart would lose them.
        """
        if (pack := self._packs.get(name)) is None:
            return 0
        size, live_size, digests = pack.size, pack.live_size, list(pack.live_digests)
        entries, _ = await run_disk_operation(self._scan_pack, name, size)
        scanned = {entry for _, entry in entries}
        if sum(HEADER_SIZE + entry.length for entry in scanned) < size:
            pack.is_sealed = True
            digests = list(pack.live_digests)
        blobs = await self.read_blobs(digests)
        await self.write_blobs(
            [blob for blob in blobs if self._is_unreachable(blob.digest, name, scanned)]
        )
        return live_size

    def _is_unreachable(self, digest: Digest, name: str, scanned: set[PackEntry]) -> bool:
        entry = self.entries.get(digest)
        return entry is not None and entry.file_name == name and entry not in scanned

    def _allocate_name(self) -> str:
        self._next_pack_index += 1
        return f"{self._next_pack_index - 1:012d}.pack"

    def _count_newer_packs(self, name: str) -> int:
        """Includes the packs that have been deleted."""
        return self._next_pack_index - 1 - _parse_pack_index(name)

    async def _wait_for_old_writes(self) -> None:
        """Wait until each pending write's pack would remain recent after a new pack and a probe."""
        while any(
            self._count_newer_packs(name) + 2 >= RECENT_PACK_COUNT
            for name in self._write_start_times
        ):
            await asyncio.sleep(PENDING_WRITE_POLL_SECONDS)

    async def _append_batch(self, batch: list[Sequence[SequencedBlob]]) -> None:
        pack = self._packs.get(self._shared_name)
        if (
            pack is None
            or not pack.is_appendable
            or self._count_newer_packs(self._shared_name) >= RECENT_PACK_COUNT // 2
        ):
            await self._wait_for_old_writes()
            self._shared_name = self._allocate_name()
        await self._write_pack(self._shared_name, [blob for blobs in batch for blob in blobs])

    async def _write_pack(self, name: str, blobs: Sequence[SequencedBlob]) -> None:
        pack = self._packs.get(name) or _Pack()
        end_offset = pack.size
        parts: list[Buffer] = []
        written = []
        for digest, write_sequence, content in blobs:
            write_sequence = max(write_sequence, self.get_write_sequence(digest) or 0)
            parts += encode_header(digest, write_sequence, len(content)), content
            written.append(
                (digest, PackEntry(name, end_offset + HEADER_SIZE, len(content), write_sequence))
            )
            end_offset += HEADER_SIZE + len(content)
        pack.is_being_written, self.last_write_time = True, get_loop_time()
        try:
            await self._run_write(name, pack.size, parts)
        except OSError as error:
            logger.warning("pack_write_failed file=%s error=%s", name, error)
            pack.is_sealed = True
            if isinstance(error, _FailedUndoError):
                self._add_marker(name + UNVERIFIED_SUFFIX)
            self.write_error, self._failed_write_size = str(error), end_offset
            raise
        finally:
            pack.size, pack.is_being_written = end_offset, False
            self._packs[name] = pack
        superseded = [entry for digest, _ in written for entry in self._list_copies(digest)]
        for digest, entry in written:
            if (
                digest not in self.entries
                or self.entries[digest].write_sequence <= entry.write_sequence
            ):
                self.remove_blob(digest)
                self._insert_entry(digest, entry)
        for entry in superseded:
            await self._delete_unused_pack(entry.file_name)

    async def _run_write(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        self._write_start_times[name] = get_loop_time()
        try:
            for marker_name in self._list_unsaved_markers():
                try:
                    await run_disk_operation(create_empty_file, self._disk, marker_name)
                    if marker_name in self._is_marker_durable:
                        self._is_marker_durable[marker_name] = True
                except OSError:
                    if not offset:  # After a new pack, the marked one may not be recent.
                        raise
            await run_disk_operation(self._write_parts, name, offset, parts)
        finally:
            self._write_start_times.pop(name, None)

    def _write_parts(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        try:
            self._disk.write_file(name, offset, parts)
            self._disk.sync_file(name)
        except OSError as error:
            # After a failed sync the bytes stay readable, and no later sync makes them durable.
            try:
                if offset:
                    self._disk.truncate_file(name, offset)
                else:
                    self._disk.delete_file(name)
            except OSError:
                raise _FailedUndoError(*error.args) from error
            raise

    async def _delete_unused_pack(self, name: str) -> None:
        if (pack := self._packs.get(name)) is not None and pack.is_unused:
            del self._packs[name]
            await run_disk_operation(self._disk.delete_file, name)
            for marker_name in (name + suffix for suffix in MARKER_SUFFIXES):
                if self._is_marker_durable.pop(marker_name, None) is not None:
                    await run_disk_operation(self._disk.delete_file, marker_name)

    def _list_copies(self, digest: Digest) -> list[PackEntry]:
        indexed = [self.entries[digest]] if digest in self.entries else []
        return indexed + self._fallbacks.get(digest, [])

    def _insert_entry(self, digest: Digest, entry: PackEntry) -> None:
        self.entries[digest] = entry
        pack = self._packs[entry.file_name]
        pack.live_digests[digest] = None
        pack.live_size += HEADER_SIZE + entry.length

    def _pop_entry(self, digest: Digest) -> PackEntry:
        entry = self.entries.pop(digest)
        pack = self._packs[entry.file_name]
        del pack.live_digests[digest]
        pack.live_size -= HEADER_SIZE + entry.length
        return entry

    def _demote_entry(self, digest: Digest) -> None:
        """Turn the indexed copy into a fallback."""
        self._add_fallback(digest, self._pop_entry(digest))

    def _add_fallback(self, digest: Digest, entry: PackEntry) -> None:
        self._fallbacks.setdefault(digest, []).append(entry)
        self._packs[entry.file_name].fallback_count += 1

    def _remove_fallbacks(self, digest: Digest) -> None:
        self._read_error_times.pop(digest, None)
        for entry in self._fallbacks.pop(digest, ()):
            self._packs[entry.file_name].fallback_count -= 1

    def _add_stored_copy(self, digest: Digest, entry: PackEntry) -> None:
        """Index a copy that may not be durable, and keep the indexed one as a fallback."""
        write_sequence = max(entry.write_sequence, self.get_write_sequence(digest) or 0)
        if digest in self.entries:
            self._demote_entry(digest)
        self._insert_entry(digest, entry._replace(write_sequence=write_sequence))

    def _promote_fallback(self, digest: Digest, entry: PackEntry) -> None:
        logger.info("blob_recovered digest=%s file=%s", digest, entry.file_name)
        self._add_stored_copy(digest, entry)
        self._fallbacks[digest].remove(entry)
        self._packs[entry.file_name].fallback_count -= 1
        if not self._fallbacks[digest]:
            self._remove_fallbacks(digest)

    async def _read_any_copy(self, digest: Digest) -> SequencedBlob | None:
        """Try each copy once, and leave the first intact one in the index."""
        tried: set[PackEntry] = set()
        has_read_error = False
        while entry := next((one for one in self._list_copies(digest) if one not in tried), None):
            tried.add(entry)
            result = await run_disk_operation(self._read_verified, digest, entry)
            if isinstance(result, bytes):
                if digest not in self.entries and entry in self._list_copies(digest):
                    self._promote_fallback(digest, entry)
                return SequencedBlob(digest, entry.write_sequence, result)
            has_read_error |= result is not None
            if self.entries.get(digest) == entry:
                logger.warning(
                    "corrupt_blob_removed digest=%s file=%s error=%s",
                    digest,
                    entry.file_name,
                    result or "the content does not match the digest",
                )
                self._packs[entry.file_name].is_sealed = True
                self._add_marker(entry.file_name + UNVERIFIED_SUFFIX)
                self._demote_entry(digest)
                if result is not None:
                    self._read_error_times[digest] = get_loop_time()
        if not has_read_error:
            self._read_error_times.pop(digest, None)
        return None

    def _scan_pack(self, name: str, size: int) -> tuple[list[tuple[Digest, PackEntry]], bool]:
        """Return the entries, and whether every read succeeded."""
        read_errors: list[OSError] = []
        return list(scan_pack(self._disk, name, size, read_errors)), not read_errors

    def _read_entry(self, entry: PackEntry, offset: int, length: int) -> bytes | OSError | None:
        """Return None if the file is absent or too short, and the error of a failed read."""
        offset = min(offset, entry.length)
        length = min(length, entry.length - offset)
        try:
            return read_extent(self._disk, entry.file_name, entry.offset + offset, length)
        except OSError as error:
            if error.errno in RESOURCE_ERRNOS:
                raise
            return error

    def _read_verified(self, digest: Digest, entry: PackEntry) -> bytes | OSError | None:
        result = self._read_entry(entry, 0, entry.length)
        return None if isinstance(result, bytes) and compute_digest(result) != digest else result
