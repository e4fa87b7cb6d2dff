"""Reads blocks and shards from blobs."""

from collections.abc import Callable, Container, Iterator, Sequence
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.errors import FormatVersionError
from dualgap.migrations.solver_state.five_parts import decode_five_parts
from dualgap.protocol.records import BlockList, Partition
from dualgap.runtime.concurrency import gather_results, map_concurrently, run_blocking
from dualgap.runtime.tasks import TaskCache
from dualgap.solver.kernels.arrays import Floats, Integers
from dualgap.solver.problem import Problem
from dualgap.solver.shard.encoding import decode_shard_state, has_this_format
from dualgap.solver.shard.state import ShardState
from dualgap.solver.steps import select_dense_weights
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.storage.range_stream import create_whole_range
from dualgap.storage.records import decode_record
from dualgap.storage.weights import WeightIndex, decode_weight_part
from dualgap.training.manifest import (
    MANIFEST_VERSION,
    Block,
    Manifest,
    Plan,
    ShardParts,
    compute_block_key,
    enumerate_blocks,
)

RECORD_TIMEOUT = 10.0
SHARD_TIMEOUT = 60.0
CONCURRENT_SHARD_READS = 4


class ManifestVersion(msgspec.Struct, frozen=True):
    """The fields that the manifests of every release have."""

    plan: Digest
    format_version: int = 1


async def read_manifest(blobs: BlobClient, digest: Digest) -> tuple[Manifest, Plan]:
    return await _add_plan(blobs, await blobs.get_record(digest, Manifest, RECORD_TIMEOUT))


async def _add_plan(
    blobs: BlobClient, manifest: Manifest, plans: TaskCache[Digest, Plan] | None = None
) -> tuple[Manifest, Plan]:
    """Retired partitions are deleted once the statistics are complete."""
    read_plan = partial(blobs.get_record, manifest.plan, Plan, RECORD_TIMEOUT)
    plan = await (plans.get_result(manifest.plan, read_plan) if plans else read_plan())
    return manifest, plan.remove_retired_partitions() if manifest.solver.is_model else plan


async def find_manifest(
    blobs: BlobClient, digest: Digest, plans: TaskCache[Digest, Plan] | None = None
) -> tuple[Manifest, Plan] | None:
    """Return None for a version that was loaded from a file, or that release 0.1.0 trained."""
    if not digest:
        return None
    content = await blobs.get_blob(digest, RECORD_TIMEOUT)
    if decode_record(content, ManifestVersion).format_version < MANIFEST_VERSION:
        return None
    return await _add_plan(blobs, decode_record(content, Manifest), plans)


async def read_plan_blocks(
    blobs: BlobClient, plan: Plan, selected_ids: Container[int] = range(2**63 - 1)
) -> Iterator[list[Block]]:
    """Return an iterator that decodes one partition at a time, and the retired ones last."""
    partitions = plan.partitions + plan.retired_partitions
    block_lists = await read_block_lists(blobs, partitions)
    weightings = plan.list_weightings()
    has_offset = plan.problem.has_sampling_offsets

    def decode_partitions() -> Iterator[list[Block]]:
        first_id = 0
        for position, block_list in enumerate(block_lists):
            partition, is_retired = partitions[position], position >= len(plan.partitions)
            identity, rate = partition.identity, partition.negative_sampling_rate
            (scale, decay), blocks = weightings[position], []
            for index, reference in enumerate(block_list.blocks):
                if (block_id := first_id + index) in selected_ids:
                    key = compute_block_key(identity, index, reference)
                    block = Block(
                        block_id, key, reference, rate, scale, is_retired, has_offset, decay
                    )
                    blocks.append(block)
            yield blocks
            first_id += len(block_list.blocks)

    return decode_partitions()


async def read_sparse_weights(
    blobs: BlobClient,
    index: WeightIndex | None,
    parts: Sequence[Digest],
    select_features: Callable[[Integers], NDArray[np.bool_]],
) -> tuple[Integers, Floats]:
    """Return the selected features of parts and of extra_weights, ascending, and their weights."""

    def select_pairs(features: Integers, weights: Floats) -> tuple[Integers, Floats]:
        is_selected = select_features(features)
        return features[is_selected], weights[is_selected]

    async def read_part(digest: Digest) -> tuple[Integers, Floats]:
        content = await blobs.get_blob(digest, SHARD_TIMEOUT)
        return await run_blocking(lambda: select_pairs(*decode_weight_part(content)))

    extras = np.array(index.extra_weights if index else ()).reshape(-1, 2).T
    pairs = [
        select_pairs(extras[0].astype(np.int64), extras[1]),
        *await map_concurrently(read_part, parts, CONCURRENT_SHARD_READS),
    ]
    features, first_indices = await run_blocking(
        lambda: np.unique(np.concatenate([pair[0] for pair in pairs]), return_index=True)
    )
    return features, np.concatenate([pair[1] for pair in pairs])[first_indices]


async def read_shard_weights(
    blobs: BlobClient, problem: Problem, shard_index: int, digest: Digest | None
) -> tuple[Integers, Floats]:
    """Return a shard's features and weights in the WeightIndex digest, or none without digest."""
    index = await blobs.get_record(digest, WeightIndex, RECORD_TIMEOUT) if digest else None
    parts, layout = index.parts if index else (), problem.layout
    if index and index.layout == layout:
        parts = (parts[shard_index],)
    return await read_sparse_weights(
        blobs, index, parts, lambda features: layout.find_shards(features) == shard_index
    )


async def read_dense_weights(blobs: BlobClient, problem: Problem, index: WeightIndex) -> Floats:
    """The weights of a job's own dense features are in its index, so no part is read for them."""
    dense_features = problem.dense_features
    missing = set(dense_features) - dict(index.extra_weights).keys()
    parts = index.parts if missing else ()
    if parts and index.layout:
        shards = set(map(index.layout.find_shards, missing))
        parts = tuple(parts[shard] for shard in sorted(shards))
    features, weights = await read_sparse_weights(
        blobs, index, parts, lambda features: np.isin(features, dense_features)
    )
    return select_dense_weights(problem, index.intercept, features, weights)


async def read_blocks(
    blobs: BlobClient, partitions: Sequence[Partition], min_interval: int | None = None
) -> list[Block]:
    """Return the references of all blocks, indexed by block id."""
    return enumerate_blocks(partitions, await read_block_lists(blobs, partitions), min_interval)


async def read_block_lists(
    blobs: BlobClient, partitions: Sequence[Partition]
) -> Iterator[BlockList]:
    ranges = [create_whole_range(partition.block_list) for partition in partitions]
    contents = await blobs.get_ranges(ranges, RECORD_TIMEOUT)
    return (decode_record(content, BlockList) for content in contents)


async def read_shard(
    blobs: BlobClient, problem: Problem, shard_index: int, parts: ShardParts
) -> ShardState:
    contents = await gather_results(blobs.get_blob(part, SHARD_TIMEOUT) for part in parts)
    decode_parts = decode_shard_state if has_this_format(parts) else decode_five_parts
    try:
        return await run_blocking(decode_parts, problem, shard_index, contents)
    except (msgspec.DecodeError, ValueError, IndexError) as error:
        # The contents match their digests, so they are not corrupt.
        raise FormatVersionError(
            f"shard {shard_index} has a state that this release cannot read: {error}"
        ) from error
