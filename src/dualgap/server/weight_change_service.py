"""Computes the changes of a part of the weights once, for all readers that ask for them."""

import asyncio
from functools import partial

from dualgap.checkpoints.weight_loader import READ_TIMEOUT, import_weight_changes
from dualgap.errors import InvalidInputError
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.runtime.tasks import TaskCache
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.weights import GetWeightChanges, WeightChanges, WeightIndex
from dualgap.transport.calls import Access

# A cached result is smaller than its part, which has about this size.
PART_BYTE_COUNT = 2**20
CACHE_MEMORY_FRACTION = 0.02
MIN_CACHED_PART_COUNT = CACHED_INDEX_COUNT = 16


class WeightChangeService:
    """Any server can answer for any part, so readers spread the parts evenly over all of them."""

    def __init__(self, context: NodeContext, blobs: BlobClient) -> None:
        self._blobs = blobs
        capacity = int(CACHE_MEMORY_FRACTION * (context.memory_byte_count or 0) / PART_BYTE_COUNT)
        self._changes = TaskCache[GetWeightChanges, WeightChanges | None](
            max(MIN_CACHED_PART_COUNT, capacity)
        )
        self._indices = TaskCache[Digest, WeightIndex](CACHED_INDEX_COUNT)
        # A computation takes about 25 MB. One more reads its parts while the others use the cores.
        self._computations = asyncio.Semaphore(context.thread_count + 1)
        context.router.add_handler(GetWeightChanges, self._get_changes, Access.READER)

    async def _get_changes(self, request: GetWeightChanges) -> WeightChanges | None:
        return await self._changes.get_result(request, partial(self._compute_changes, request))

    async def _compute_changes(self, request: GetWeightChanges) -> WeightChanges | None:
        indices = old, new = await gather_results(
            map(self._read_index, (request.base, request.weights))
        )
        part_index = request.part_index
        if not 0 <= part_index < len(new.parts):
            raise InvalidInputError(f"{part_index=} is not below {len(new.parts)}")
        if (len(old.parts), old.stripe_bits) != (len(new.parts), new.stripe_bits):
            return None

        def encode_changes(contents: list[Buffer]) -> WeightChanges | None:
            module = import_weight_changes()
            parts = (
                module.convert_stored_part(content, index.get_extra_weights(part_index))
                for content, index in zip(contents, indices, strict=True)
            )
            changes: WeightChanges | None = module.encode_changes(*parts)
            return changes if changes and changes.byte_count < len(contents[1]) else None

        async with self._computations:
            reads = (self._blobs.get_blob(item.parts[part_index], READ_TIMEOUT) for item in indices)
            return await run_blocking(encode_changes, await gather_results(reads))

    async def _read_index(self, digest: Digest) -> WeightIndex:
        read_index = partial(self._blobs.get_record, digest, WeightIndex, READ_TIMEOUT)
        return await self._indices.get_result(digest, read_index)
