"""Finds the superseded roots of one server, which needs no leader, no commit and no free space.

A root contains its sequence, and no record references a root. So once a later one has been
acknowledged, no commit can need it, whatever its write sequence is.
"""

import logging

import msgspec

from dualgap.errors import FormatVersionError
from dualgap.storage.digests import Digest
from dualgap.storage.pack_store import PackStore
from dualgap.storage.records import decode_record

logger = logging.getLogger(__name__)

# The name of a root's first field follows the format version and the header of a msgpack map.
FIRST_FIELD = msgspec.msgpack.encode("sequence")
PREFIX_SIZE = 4 + len(FIRST_FIELD)


class _RootPosition(msgspec.Struct, frozen=True):
    """The roots of every release have these fields, and no other blob has."""

    sequence: int
    epoch: int
    leader: str


async def remove_superseded_roots(store: PackStore, write_sequences: range) -> None:
    """Remove the roots with one of write_sequences. Root write_sequences.stop is acknowledged."""
    digests = [key for key, item in store.entries.items() if item.write_sequence in write_sequences]
    prefixes = await store.read_extents([(digest, 0, PREFIX_SIZE) for digest in digests])
    removed_count = 0
    for digest, prefix in zip(digests, prefixes, strict=True):
        if prefix and FIRST_FIELD in prefix:
            # A corrupt header gives a blob the write sequence 0, so only the content decides.
            sequence = await _read_root_sequence(store, digest)
            if sequence is not None and sequence < write_sequences.stop:
                store.remove_blob(digest)
                removed_count += 1
    if removed_count:
        logger.info("superseded_roots_removed count=%d", removed_count)


async def _read_root_sequence(store: PackStore, digest: Digest) -> int | None:
    blobs = await store.read_blobs([digest])
    try:
        return decode_record(blobs[0].content, _RootPosition).sequence if blobs else None
    except (FormatVersionError, UnicodeDecodeError):
        return None
