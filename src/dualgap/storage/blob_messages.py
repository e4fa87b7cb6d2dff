"""Requests that BlobService serves."""

from typing import Annotated

import msgspec

from dualgap.storage.digests import Digest
from dualgap.transport.calls import Request

MAX_REPLY_SIZE = 4 << 20
UNKNOWN_LENGTH = 1 << 62
UNREADABLE_LENGTH = -1
MAX_RELAY_TIMEOUT = 120.0

Unsigned = Annotated[int, msgspec.Meta(ge=0, le=UNKNOWN_LENGTH)]
# The leader's epoch and a counter.
ScanId = tuple[int, int]
NO_SCAN_ID: ScanId = (0, 0)


class BlobRange(msgspec.Struct, frozen=True, array_like=True):
    """length bytes at offset in blob. digest is the hash of those bytes."""

    blob: Digest
    offset: int
    length: int
    digest: Digest


class ProtectedWriteSequences(msgspec.Struct, frozen=True):
    """The write sequences that exempt an unreferenced blob from deletion."""

    gc_watermark: int = msgspec.field(name="horizon")
    leased_write_sequences: tuple[int, ...] = msgspec.field(default=(), name="leased_stamps")

    def __contains__(self, write_sequence: int) -> bool:
        return write_sequence >= self.gc_watermark or write_sequence in self.leased_write_sequences


class PutBlob(Request[str], frozen=True):
    """Store content durably, with a write sequence of at least write_sequence, and return the
    server's node id.

    With is_commit, the leader is storing a root. The write may use all free space, and a server
    that considers itself draining accepts it, since that root may end the drain.
    """

    digest: Digest
    write_sequence: Unsigned = msgspec.field(name="stamp")
    may_use_reserve: bool
    content: memoryview
    is_commit: bool = False


class RelayPutBlob(Request[None], frozen=True):
    """Send put to the blob's servers, and return when BlobClient.put_blob would."""

    put: PutBlob
    timeout: Annotated[float, msgspec.Meta(gt=0, le=MAX_RELAY_TIMEOUT)]


class ReadExtents(Request[list[memoryview | None]], frozen=True):
    """Return the bytes of each (blob, offset, length), or None where the blob is absent.

    The reply ends, possibly inside an extent, when it reaches MAX_REPLY_SIZE bytes.
    """

    extents: list[tuple[Digest, Unsigned, Unsigned]]


class AreBlobsReachable(Request[bool], frozen=True):
    """To the leader: whether its last scan has found every referenced blob on the live servers."""


class FindBlobs(Request[list[Digest]], frozen=True):
    """Return those of digests that the server stores.

    With protected_write_sequences, return only those that are readable and have one of these write
    sequences, and unless includes_unsynced, are synced.
    Otherwise includes_recoverable repeats failed reads, and adds the blobs that a read error may
    hide.
    """

    digests: list[Digest]
    protected_write_sequences: ProtectedWriteSequences | None = msgspec.field(
        default=None, name="protected_stamps"
    )
    includes_recoverable: bool = True
    includes_unsynced: bool = False


class ProbeServer(Request[None], frozen=True):
    """Succeeds once the server answers. The bytes of other replies extend its timeout."""

    has_idle_timeout = True


class CheckDisk(Request[None], frozen=True):
    """Raises UnavailableError if the server's writes fail although its disk is not full."""


class GetSpaceShortage(Request[int], frozen=True):
    """Return the bytes that a server would lack for its last refused write, without released."""

    released: list[Digest]


class VerifyBlob(Request[None], frozen=True):
    """Remove a blob from the server's index if it is corrupt."""

    digest: Digest


class ListBlobs(Request[list[tuple[Digest, int, int]]], frozen=True):
    """Return (digest, write_sequence, length) of every stored blob.

    includes_unreadable adds the blobs without an intact, synced copy, with UNREADABLE_LENGTH, so an
    intact, unsynced one is listed twice. With awaits_drain, the server answers only once it refuses
    new blobs. From this listing on, it refuses the deletions of scans before scan_id.
    """

    includes_unreadable: bool = False
    awaits_drain: bool = False
    scan_id: ScanId = NO_SCAN_ID


class DeleteBlobs(Request[int], frozen=True):
    """Delete those of digests that have none of protected_write_sequences, and return their count.

    Raises UnavailableError unless scan_id is the highest that the server's process has had in a
    ListBlobs. A blob in listed_write_sequences is deleted only if it still has that write sequence.
    """

    digests: list[Digest]
    protected_write_sequences: ProtectedWriteSequences = msgspec.field(name="protected_stamps")
    scan_id: ScanId = NO_SCAN_ID
    listed_write_sequences: dict[Digest, int] = msgspec.field(
        name="listed_stamps", default_factory=dict
    )


class ReplicateBlobs(Request[list[Digest]], frozen=True):
    """Store verified copies of digests with a write sequence of at least write_sequence, and return
    those stored.

    Blobs that the server lacks are read from source_address.
    """

    digests: list[Digest]
    source_address: str
    write_sequence: Unsigned = msgspec.field(name="stamp")
