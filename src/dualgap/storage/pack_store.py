"""One node's blobs, in append-only pack files with an index in memory.

Concurrent small writes share one append and one fsync. A large write gets a file of its own.
The index changes only on the event loop, and only after the write has completed. Removal is not
logged, so a removed blob may reappear after a restart, and is then removed again.
"""

import logging
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from dualgap.concurrency import run_disk_operation
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.disk import Disk
from dualgap.storage.pack_format import (
    HEADER_SIZE,
    PackEntry,
    encode_header,
    read_extent,
    scan_pack,
)
from dualgap.tasks import Batcher

logger = logging.getLogger(__name__)

LARGE_WRITE_SIZE = 1 << 20
SHARED_PACK_SIZE = 4 << 20
PACK_NAME_PATTERN = re.compile(r"(\d+)\.pack")

Extent = tuple[Digest, int, int]  # blob, offset, length


class StampedBlob(NamedTuple):
    digest: Digest
    stamp: int
    content: Buffer


@dataclass
class _Pack:
    size: int = 0
    live_size: int = 0
    is_damaged: bool = False
    live_digests: dict[Digest, None] = field(default_factory=dict)

    @property
    def is_appendable(self) -> bool:
        return self.size < SHARED_PACK_SIZE and not self.is_damaged


class PackStore:
    """load_index must complete before any other call."""

    def __init__(self, disk: Disk) -> None:
        self.entries: dict[Digest, PackEntry] = {}
        self._disk = disk
        self._packs: dict[str, _Pack] = {}
        self._next_pack_index = 0
        self._shared_name: str | None = None
        self._appends = Batcher(self._append_batch)

    def load_index(self) -> None:
        """Read the headers of all pack files. Blocks."""
        for name, size in sorted(self._disk.list_files().items()):
            if not (match := PACK_NAME_PATTERN.fullmatch(name)):
                continue
            self._next_pack_index = int(match[1]) + 1
            self._packs[name] = _Pack(size)
            has_duplicate = False
            for digest, entry in scan_pack(self._disk, name, size):
                # A duplicate that was never acknowledged may be torn or only in the page cache.
                # It must be intact and durable before it supersedes an acknowledged entry.
                if digest in self.entries:
                    if self._read_verified(digest, entry) is None:
                        continue
                    has_duplicate = True
                self._insert_entry(digest, entry)
            if has_duplicate:
                self._disk.sync_file(name)

    async def write_blobs(self, blobs: Sequence[StampedBlob]) -> None:
        """Store blobs. A duplicate is written again, which also replaces a corrupt copy."""
        if sum(len(blob.content) for blob in blobs) >= LARGE_WRITE_SIZE:
            await self._write_pack(self._allocate_name(), blobs)
        elif blobs:
            await self._appends.submit_item(blobs)

    async def read_extents(self, extents: Sequence[Extent]) -> list[bytes | None]:
        """Return each extent unverified, clipped to the end of its blob, or None if absent."""
        entries = [self.entries.get(digest) for digest, _, _ in extents]
        if not any(entries):
            return [None] * len(extents)
        contents = await run_disk_operation(
            lambda: [
                None if entry is None else self._read_entry(entry, offset, length)
                for entry, (_, offset, length) in zip(entries, extents, strict=True)
            ]
        )
        for index, entry in enumerate(entries):
            if entry is not None and contents[index] is None:
                # Either the file is damaged, or the blob moved to another file during the read.
                self._discard_corrupt_entry(extents[index][0], entry)
                (contents[index],) = await self.read_extents([extents[index]])
        return contents

    async def read_blobs(self, digests: Iterable[Digest]) -> list[StampedBlob]:
        """Return the intact blobs among digests, and remove the corrupt ones from the index."""
        entries = {digest: self.entries[digest] for digest in digests if digest in self.entries}
        if not entries:
            return []
        contents = await run_disk_operation(
            lambda: [self._read_verified(digest, entry) for digest, entry in entries.items()]
        )
        blobs, unread = [], []
        for (digest, entry), content in zip(entries.items(), contents, strict=True):
            if content is None:
                self._discard_corrupt_entry(digest, entry)
                unread.append(digest)
            else:
                blobs.append(StampedBlob(digest, entry.stamp, content))
        return blobs + await self.read_blobs(unread)

    def remove_blob(self, digest: Digest) -> None:
        """Remove digest from the index. Its space is freed with its pack file."""
        entry = self.entries.pop(digest)
        pack = self._packs[entry.file_name]
        del pack.live_digests[digest]
        pack.live_size -= HEADER_SIZE + entry.length

    async def reclaim_space(self) -> None:
        """Delete packs that are less than half live, after rewriting their live blobs.

        Packs without live blobs come first, because they need no free space.
        """
        sparse_packs = sorted(
            (pack.live_size, name)
            for name, pack in self._packs.items()
            if name != self._shared_name and 2 * pack.live_size <= pack.size
        )
        for _, name in sparse_packs:
            if pack := self._packs.get(name):
                await self.write_blobs(await self.read_blobs(pack.live_digests))
                await self._delete_unused_pack(name)

    def list_packs(self) -> list[str]:
        """Return the names of the pack files, oldest first."""
        return sorted(self._packs)

    async def scrub_pack(self, name: str) -> int:
        """Remove the corrupt blobs of a pack, and return the number of bytes verified.

        Intact blobs that follow a corrupt header are rewritten, since a restart would lose them.
        """
        if (pack := self._packs.get(name)) is None:
            return 0
        size, live_size, digests = pack.size, pack.live_size, list(pack.live_digests)
        scanned = await run_disk_operation(lambda: dict(scan_pack(self._disk, name, size)))
        if max((entry.offset + entry.length for entry in scanned.values()), default=0) < size:
            pack.is_damaged = True
            digests = list(pack.live_digests)
        blobs = await self.read_blobs(digests)
        await self.write_blobs(
            [blob for blob in blobs if self._is_unreachable(blob.digest, name, scanned)]
        )
        return live_size

    def _is_unreachable(self, digest: Digest, name: str, scanned: dict[Digest, PackEntry]) -> bool:
        entry = self.entries.get(digest)
        return entry is not None and entry.file_name == name and entry != scanned.get(digest)

    def _allocate_name(self) -> str:
        self._next_pack_index += 1
        return f"{self._next_pack_index - 1:012d}.pack"

    async def _append_batch(self, batch: list[Sequence[StampedBlob]]) -> None:
        if self._shared_name is None or not self._packs[self._shared_name].is_appendable:
            self._shared_name = self._allocate_name()
        try:
            await self._write_pack(self._shared_name, [blob for blobs in batch for blob in blobs])
        except OSError:
            self._shared_name = None  # A scan would not reach entries that follow a torn one.
            raise

    async def _write_pack(self, name: str, blobs: Sequence[StampedBlob]) -> None:
        pack = self._packs.get(name) or _Pack()
        end_offset = pack.size
        parts: list[Buffer] = []
        written = []
        for digest, stamp, content in blobs:
            if digest in self.entries:
                stamp = max(stamp, self.entries[digest].stamp)
            parts += encode_header(digest, stamp, len(content)), content
            written.append((digest, PackEntry(name, end_offset + HEADER_SIZE, len(content), stamp)))
            end_offset += HEADER_SIZE + len(content)
        try:
            await run_disk_operation(self._write_parts, name, pack.size, parts)
        finally:
            # Registered only now, so that reclaim_space cannot delete a file during its write.
            pack.size = end_offset
            self._packs[name] = pack
        superseded = [self.entries[digest] for digest, _ in written if digest in self.entries]
        for digest, entry in written:
            self._insert_entry(digest, entry)
        for entry in superseded:
            await self._delete_unused_pack(entry.file_name)

    def _write_parts(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        self._disk.write_file(name, offset, parts)
        self._disk.sync_file(name)

    async def _delete_unused_pack(self, name: str) -> None:
        pack = self._packs.get(name)
        if pack is not None and not pack.live_digests and name != self._shared_name:
            del self._packs[name]
            await run_disk_operation(self._disk.delete_file, name)

    def _insert_entry(self, digest: Digest, entry: PackEntry) -> None:
        if digest in self.entries:
            if self.entries[digest].stamp > entry.stamp:
                return
            self.remove_blob(digest)
        self.entries[digest] = entry
        pack = self._packs[entry.file_name]
        pack.live_digests[digest] = None
        pack.live_size += HEADER_SIZE + entry.length

    def _discard_corrupt_entry(self, digest: Digest, entry: PackEntry) -> None:
        if self.entries.get(digest) == entry:
            logger.warning("corrupt_blob_removed digest=%s file=%s", digest, entry.file_name)
            self._packs[entry.file_name].is_damaged = True
            self.remove_blob(digest)

    def _read_entry(self, entry: PackEntry, offset: int, length: int) -> bytes | None:
        offset = min(offset, entry.length)
        length = min(length, entry.length - offset)
        return read_extent(self._disk, entry.file_name, entry.offset + offset, length)

    def _read_verified(self, digest: Digest, entry: PackEntry) -> bytes | None:
        content = self._read_entry(entry, 0, entry.length)
        return content if content is not None and compute_digest(content) == digest else None
