"""Without replicas, the metadata store has a copy of the root, which survives the root's server.

A copy is read if all servers lack the root and none has a later mark, or after an operator has
declared a server lost. A later mark means that the store is old, and that its root was collected.
"""

import contextlib
import logging
from collections.abc import Iterable

from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import MarkReply, PeekMark
from dualgap.consensus.root_register import read_root_record
from dualgap.consensus.witness_client import PEEK_TIMEOUT, WitnessClient
from dualgap.errors import UnavailableError
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest, compute_digest

logger = logging.getLogger(__name__)

COPY_KEY_PREFIX = "root-copies/"
RECOVERED_ROOT_KEY = "recovered-root"


async def save_root_copy(
    metadata: MetadataStore, epoch: int, leader: str, sequence: int, content: bytes
) -> bool:
    """Precedes the swap. Each term alternates between two keys, so the committed copy remains.

    Returns False if the store refuses the copy.
    """
    if metadata.replica_count == 1:
        try:
            await metadata.put_value(f"{COPY_KEY_PREFIX}{epoch}/{leader}/{sequence % 2}", content)
        except UnavailableError as error:  # A full store must still commit deletions.
            logger.warning("root_copy_not_saved error=%r", str(error))
            return False
    return True


async def delete_root_copies(metadata: MetadataStore, committed_epoch: int) -> None:
    """Delete the copies of earlier epochs. After a failure, the next term tries again."""
    if metadata.replica_count == 1:
        with contextlib.suppress(UnavailableError):
            for key in await metadata.list_values(COPY_KEY_PREFIX):
                if int(key.split("/")[1]) < committed_epoch:
                    await metadata.delete_value(key)


async def recover_root_copy(metadata: MetadataStore) -> None:
    """Make the copy of the current root available to read_recovered_root."""
    digest = (await read_root_record(metadata)).pointer.digest
    if digest and (content := await read_root_copy(metadata, digest)):
        await metadata.put_value(RECOVERED_ROOT_KEY, content)


async def read_root_copy(metadata: MetadataStore, digest: Digest) -> bytes | None:
    copies = await metadata.list_values(COPY_KEY_PREFIX) if metadata.replica_count == 1 else {}
    return next((item for item in copies.values() if compute_digest(item) == digest), None)


async def require_stored_marks(metadata: MetadataStore, replies: Iterable[MarkReply]) -> None:
    """Without witnesses, raise UnavailableError if the store lacks the mark of one of replies."""
    stored = await read_root_record(metadata)
    for reply in replies:
        if reply.mark.is_missing_from(stored):
            raise UnavailableError(
                f"the metadata store at sequence={stored.pointer.sequence} lacks the commit with "
                f"sequence={reply.mark.pointer.sequence} of server {reply.node_id}: stop all "
                "nodes, and use the current SQLite file, together with its -wal file"
            )


async def require_all_marks(metadata: MetadataStore, blobs: BlobClient) -> None:
    """Like require_stored_marks, for all known servers, each of which must answer."""
    addresses = dict.fromkeys(server.address for server in blobs.server_set.servers)
    replies = await WitnessClient(blobs).call_servers(addresses, PeekMark(), PEEK_TIMEOUT)
    await require_stored_marks(metadata, replies.values())
    if not replies or len(replies) < len(addresses):
        raise UnavailableError(
            f"no server has the root, and only {len(replies)} of {len(addresses)} servers have "
            "confirmed that the metadata store is current: start the others"
        )


async def read_recovered_root(metadata: MetadataStore, digest: Digest) -> bytes | None:
    content = await metadata.read_value(RECOVERED_ROOT_KEY) if metadata.replica_count == 1 else None
    return content if content and compute_digest(content) == digest else None
