"""Reads ranges from one server, one bounded reply at a time."""

from collections.abc import Awaitable, Callable, Sequence

from dualgap.storage.blob_messages import MAX_REPLY_SIZE, UNKNOWN_LENGTH, BlobRange, ReadExtents
from dualgap.storage.digests import Buffer, Digest, compute_digest


def create_whole_range(digest: Digest) -> BlobRange:
    return BlobRange(digest, 0, UNKNOWN_LENGTH, digest)


async def stream_ranges(
    send_request: Callable[[ReadExtents], Awaitable[list[memoryview | None]]],
    ranges: Sequence[BlobRange],
    contents: dict[Digest, Buffer],
) -> list[BlobRange]:
    """Add each range that the server has intact to contents, and return the corrupt ranges."""
    corrupt_ranges = []
    index = 0
    chunks: list[memoryview] = []  # The received prefix of ranges[index].
    while index < len(ranges):
        extents = [(item.blob, item.offset, item.length) for item in ranges[index:]]
        blob, offset, length = extents[0]
        prefix_size = sum(map(len, chunks))
        extents[0] = blob, offset + prefix_size, length - prefix_size
        reply_size = 0
        for chunk in await send_request(ReadExtents(extents)):
            if chunk is not None:
                chunks.append(chunk)
                reply_size += len(chunk)
                if reply_size == MAX_REPLY_SIZE and sum(map(len, chunks)) < ranges[index].length:
                    break
                content: Buffer = chunk if len(chunks) == 1 else b"".join(chunks)
                if compute_digest(content) == ranges[index].digest:
                    contents[ranges[index].digest] = content
                else:
                    corrupt_ranges.append(ranges[index])
            chunks = []
            index += 1
    return corrupt_ranges
