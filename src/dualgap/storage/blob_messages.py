"""Requests that BlobService serves."""

from typing import Annotated

import msgspec

from dualgap.storage.digests import Digest
from dualgap.transport.calls import Request

MAX_REPLY_SIZE = 4 << 20
UNKNOWN_LENGTH = 1 << 62
MAX_RELAY_TIMEOUT = 120.0

Unsigned = Annotated[int, msgspec.Meta(ge=0, le=UNKNOWN_LENGTH)]


class BlobRange(msgspec.Struct, frozen=True, array_like=True):
    """length bytes at offset in blob. digest is the hash of those bytes."""

    blob: Digest
    offset: int
    length: int
    digest: Digest


class PutBlob(Request[str], frozen=True):
    """Store content durably, with a stamp of at least stamp, and return the server's node id."""

    digest: Digest
    stamp: Unsigned
    may_use_reserve: bool
    content: memoryview


class RelayPutBlob(Request[None], frozen=True):
    """Send put to the blob's servers, and return when BlobClient.put_blob would."""

    put: PutBlob
    timeout: Annotated[float, msgspec.Meta(gt=0, le=MAX_RELAY_TIMEOUT)]


class ReadExtents(Request[list[memoryview | None]], frozen=True):
    """Return the bytes of each (blob, offset, length), or None where the blob is absent.

    The reply ends, possibly inside an extent, when it reaches MAX_REPLY_SIZE bytes.
    """

    extents: list[tuple[Digest, Unsigned, Unsigned]]


class FindBlobs(Request[list[Digest]], frozen=True):
    """Return those of digests that the server stores."""

    digests: list[Digest]


class VerifyBlob(Request[None], frozen=True):
    """Remove the server's copy of a blob if it is corrupt."""

    digest: Digest


class ListBlobs(Request[list[tuple[Digest, int, int]]], frozen=True):
    """Return (digest, stamp, length) of every stored blob."""


class DeleteBlobs(Request[int], frozen=True):
    """Delete those of digests whose stamp is below horizon, and return their count."""

    digests: list[Digest]
    horizon: int


class ReplicateBlobs(Request[list[Digest]], frozen=True):
    """Store verified copies of digests with a stamp of at least stamp, and return those stored.

    Blobs that the server lacks are read from source_address.
    """

    digests: list[Digest]
    source_address: str
    stamp: Unsigned
