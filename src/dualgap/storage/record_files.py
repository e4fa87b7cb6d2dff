"""Files that hold one record with a checksum. The functions block."""

import errno

import msgspec

from dualgap.storage.digests import compute_digest
from dualgap.storage.disk import Disk
from dualgap.storage.pack_format import encode_header, scan_pack
from dualgap.storage.records import Record, decode_record, encode_record


def read_record_file(disk: Disk, name: str, record_type: type[Record]) -> Record | None:
    """Return the durable record in a file, or None if it is absent, unreadable or corrupt."""
    try:
        if _read_record(disk, name, record_type) is None:
            return None
        disk.sync_file(name)  # The writer may have crashed before its sync,
        disk.evict_file(name)  # or after a failed one.
        return _read_record(disk, name, record_type)
    except OSError as error:
        if error.errno != errno.EIO:  # Other errors, such as EMFILE, say nothing about the file.
            raise
        return None


def _read_record(disk: Disk, name: str, record_type: type[Record]) -> Record | None:
    for _, entry in scan_pack(disk, name, disk.list_files().get(name, 0)):
        content = disk.read_file(name, entry.offset, entry.length)
        # After a corrupt header, scan_pack derives the digest from content, which proves nothing.
        header = encode_header(compute_digest(content), 0, len(content))
        if disk.read_file(name, 0, len(header)) == header:
            return decode_record(content, record_type)
    return None


def create_empty_file(disk: Disk, name: str) -> None:
    """Durably create a file whose name is its only information, which cannot be torn."""
    disk.write_file(name, 0, [])
    disk.sync_file(name)


def write_record_file(disk: Disk, name: str, record: msgspec.Struct) -> None:
    """Overwrite a file in place, durably but not atomically."""
    content = encode_record(record)
    disk.write_file(name, 0, [encode_header(compute_digest(content), 0, len(content)), content])
    disk.sync_file(name)
