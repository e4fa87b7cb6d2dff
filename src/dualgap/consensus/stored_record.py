"""Reads and swaps the RootRecord in the metadata store.

Without replicas, the value also has the content of the root, which survives the root's server.
"""

from msgspec.structs import asdict

from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import INITIAL_RECORD, RootRecord
from dualgap.storage.digests import Digest, compute_digest
from dualgap.storage.records import decode_record, encode_record

ROOT_KEY = "root"


class _RecordWithRoot(RootRecord, frozen=True):
    root: bytes = b""


def _decode_value(value: bytes | None) -> RootRecord:
    return INITIAL_RECORD if value is None else decode_record(value, RootRecord)


def _find_root(value: bytes | None, digest: Digest | None) -> bytes:
    content = decode_record(value, _RecordWithRoot).root if value else b""
    return content if compute_digest(content) == digest else b""


async def read_root_record(metadata: MetadataStore) -> RootRecord:
    return _decode_value(await metadata.read_value(ROOT_KEY))


async def read_recent_root_record(metadata: MetadataStore) -> RootRecord:
    """The result is current only if its witnesses confirm it, as after any rollback."""
    return _decode_value(await metadata.read_recent_value(ROOT_KEY))


async def read_root_copy(metadata: MetadataStore, digest: Digest) -> bytes:
    """Return the content of the root with digest, or no bytes if the store lacks it."""
    return _find_root(await metadata.read_value(ROOT_KEY), digest)


async def swap_root_record(
    metadata: MetadataStore, expected: RootRecord, record: RootRecord, root: bytes = b""
) -> RootRecord:
    """Return the resulting record. root is needed only if record has another pointer."""
    expected_value = None if expected == INITIAL_RECORD else encode_record(expected)
    if record.is_unanimous:
        expected_value = await metadata.read_value(ROOT_KEY)
        if (stored := _decode_value(expected_value)) != expected:
            return stored
        root = root or _find_root(expected_value, record.pointer.digest)
        record = _RecordWithRoot(**asdict(record), root=root)
    return _decode_value(await metadata.swap_value(ROOT_KEY, expected_value, encode_record(record)))
