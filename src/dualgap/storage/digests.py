"""Content hashes, which name blobs and detect corruption."""

import xxhash

Buffer = bytes | memoryview
Digest = str


def compute_digest(buffer: Buffer) -> Digest:
    """Return the xxh3-128 hash of buffer as 32 hexadecimal digits."""
    return xxhash.xxh3_128_hexdigest(buffer)
