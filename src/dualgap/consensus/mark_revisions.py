"""Without witnesses, the store records the revision of each server's mark after every commit.

A server whose mark has a lower revision runs with an outdated copy of its directory.
"""

import msgspec

from dualgap.consensus.metadata import MetadataStore

MARK_REVISIONS_KEY = "mark-revisions"


async def read_mark_revisions(metadata: MetadataStore) -> dict[str, int]:
    """Return the revisions by node id."""
    value = await metadata.read_value(MARK_REVISIONS_KEY)
    return msgspec.msgpack.decode(value, type=dict[str, int]) if value else {}


async def update_mark_revisions(metadata: MetadataStore, revisions: dict[str, int]) -> None:
    """A delayed update can only lower a revision, which refuses no server."""
    merged = await read_mark_revisions(metadata) | revisions
    await metadata.put_value(MARK_REVISIONS_KEY, msgspec.msgpack.encode(merged))
