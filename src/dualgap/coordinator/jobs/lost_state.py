"""Detects lost duals, sums and weights. A job can compute all of them again from its rows."""

import contextlib
from collections.abc import Sequence

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.coordinator.state.reads import READ_TIMEOUT
from dualgap.coordinator.state.term import Term
from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.ingest.damaged_partitions import find_lost_blobs
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.storage.durability import has_lost_blob
from dualgap.storage.weights import WeightIndex
from dualgap.training.manifest import Manifest, Plan


async def is_any_blob_lost(blobs: BlobClient, digests: Sequence[Digest]) -> bool:
    """A blob is lost only once every server has reported that it lacks it."""
    with contextlib.suppress(UnavailableError):
        if candidates := await find_lost_blobs(blobs, digests):
            return await has_lost_blob(blobs.network, blobs.server_set, candidates, READ_TIMEOUT)
    return False


def list_state_blobs(manifest: Manifest) -> list[Digest]:
    duals = [link.blob for group in manifest.groups for link in group.chain]
    return list(dict.fromkeys(duals + [part for parts in manifest.shards for part in parts]))


async def find_intact_weights(blobs: BlobClient, digest: Digest | None) -> WeightIndex | None:
    with contextlib.suppress(MissingBlobError):
        index = await blobs.get_record(digest, WeightIndex, RECORD_TIMEOUT) if digest else None
        if index and not await is_any_blob_lost(blobs, index.parts):
            return index
    return None


async def find_intact_state(term: Term, digest: Digest) -> tuple[Manifest, Plan] | None:
    """Like find_manifest, but None if a record, the duals or a shard of the manifest is lost."""
    with contextlib.suppress(MissingBlobError):
        if head := await term.find_manifest(digest):
            await term.read_block_table(head[1])
            if not await is_any_blob_lost(term.blobs, [head[0].plan, *list_state_blobs(head[0])]):
                return head
    return None
