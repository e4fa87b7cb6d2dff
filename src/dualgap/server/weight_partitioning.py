"""A server's share of storing a model's weights in the layout of a job's shards."""

from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from dualgap.checkpoints.committed_state import SHARD_TIMEOUT
from dualgap.model.shard_layout import ShardLayout
from dualgap.model.weight_parts import merge_batches
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.weights import decode_weight_part, encode_weight_part
from dualgap.training.messages import MergeWeights, SplitWeights


async def split_weights(blobs: BlobClient, request: SplitWeights) -> tuple[BlobRange, ...]:
    contents = await gather_results(blobs.get_blob(part, SHARD_TIMEOUT) for part in request.parts)
    fragments = await run_blocking(_split_parts, contents, request.layout)
    blob = await blobs.put_blob(b"".join(fragments), request.write_sequence, SHARD_TIMEOUT)
    pairs = zip(fragments, accumulate(map(len, fragments), initial=0), strict=False)
    return tuple(BlobRange(blob, offset, len(item), compute_digest(item)) for item, offset in pairs)


async def merge_weights(blobs: BlobClient, request: MergeWeights) -> Digest:
    fragments = await blobs.get_ranges(request.fragments, SHARD_TIMEOUT)
    content = await run_blocking(_merge_fragments, fragments)
    return await blobs.put_blob(content, request.write_sequence, SHARD_TIMEOUT)


def _split_parts(contents: Sequence[Buffer], layout: ShardLayout) -> list[bytes]:
    """Return an encoded part for each shard, with its weights in contents."""
    features, weights = merge_batches(list(map(decode_weight_part, contents)))
    shards = layout.find_shards(features).astype(np.uint16)  # NumPy sorts those in linear time.
    offsets = np.bincount(shards, minlength=layout.shard_count).cumsum()[:-1]
    selections = np.split(shards.argsort(kind="stable"), offsets)
    return [encode_weight_part(features.take(item), weights.take(item)) for item in selections]


def _merge_fragments(fragments: Sequence[Buffer]) -> bytes:
    return encode_weight_part(*merge_batches(list(map(decode_weight_part, fragments))))
