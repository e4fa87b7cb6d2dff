"""An in-memory Disk that distinguishes the page cache from durable storage."""

import errno
from dataclasses import dataclass

import numpy as np

DEFAULT_FREE_BYTE_COUNT = 1 << 40


@dataclass(eq=False)
class File:
    """durable_content is None until the first sync.

    unwritten_content is a content whose write-back has failed. No sync repeats that write-back.
    """

    content: bytes = b""
    durable_content: bytes | None = None
    unwritten_content: bytes | None = None


class MemoryDisk:
    """With rejects_writes, a write stores half of its bytes and fails with ENOSPC."""

    def __init__(self):
        self.files = {}
        self.free_byte_count = DEFAULT_FREE_BYTE_COUNT
        self.rejects_writes = False
        self.before_sync = None
        self._deleted_files = {}

    def list_files(self):
        return {name: len(file.content) for name, file in self.files.items()}

    def read_file(self, name, offset, length):
        return self._get_file(name).content[offset : offset + length]

    def map_file(self, name):
        return np.frombuffer(self._get_file(name).content, np.uint8)

    def map_temporary_file(self, parts):
        if self.rejects_writes:
            raise OSError(errno.ENOSPC, "No space left on device")
        return np.frombuffer(b"".join(parts), np.uint8)

    def write_file(self, name, offset, parts):
        file = self.files.setdefault(name, File())
        written = b"".join(parts)
        if self.rejects_writes:
            written = written[: len(written) // 2]
        prefix = file.content[:offset].ljust(offset, b"\0")
        file.content = prefix + written + file.content[offset + len(written) :]
        if self.rejects_writes:
            raise OSError(errno.ENOSPC, "No space left on device")

    def sync_file(self, name):
        if self.before_sync is not None:
            self.before_sync()
        file = self._get_file(name)
        if file.content != file.unwritten_content:
            file.durable_content = file.content

    def evict_file(self, name):
        file = self._get_file(name)
        if file.content == file.unwritten_content:
            file.content = (file.durable_content or b"").ljust(len(file.content), b"\0")

    def truncate_file(self, name, size):
        file = self._get_file(name)
        file.content = file.content[:size]

    def delete_file(self, name):
        if name in self.files:
            self._deleted_files[name] = self.files.pop(name)

    def get_free_byte_count(self):
        return self.free_byte_count

    def flush_page_cache(self):
        for file in self.files.values():
            file.durable_content = file.content

    def lose_power(self, random):
        """Drop, tear or keep the unsynced writes of each file. Deleted files may reappear."""
        revived = {
            name: file for name, file in self._deleted_files.items() if random.random() < 0.2
        }
        files, self.files, self._deleted_files = revived | self.files, {}, {}
        for name, file in files.items():
            if file.content != file.durable_content and random.random() < 0.5:
                file.durable_content = _tear_write(
                    file.durable_content or b"", file.content, random
                )
            if file.durable_content is not None:
                file.content = file.durable_content
                self.files[name] = file

    def create_snapshot(self):
        """Return the durable content of each file."""
        contents = {name: file.durable_content for name, file in self.files.items()}
        return {name: content for name, content in contents.items() if content is not None}

    def restore_snapshot(self, snapshot):
        self.files = {name: File(content, content) for name, content in snapshot.items()}
        self._deleted_files = {}

    def corrupt_byte(self, name, offset):
        file = self.files[name]
        file.content = _flip_bit(file.content, offset)
        if offset < len(file.durable_content or b""):
            file.durable_content = _flip_bit(file.durable_content, offset)

    def _get_file(self, name):
        if name not in self.files:
            raise FileNotFoundError(errno.ENOENT, "No such file", name)
        return self.files[name]


def _flip_bit(content, offset):
    return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]


def _tear_write(old, new, random):
    """Return old with a prefix of the change applied. The file size may already be the new one."""
    length = random.randint(len(old) if new.startswith(old) else 0, len(new))
    return (new[:length] + old[length:]).ljust(random.choice([0, len(new)]), b"\0")
