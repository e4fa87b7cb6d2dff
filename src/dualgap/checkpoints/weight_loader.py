"""Downloads and decodes the parts of a model concurrently. Readers import this without Numba."""

import asyncio
import contextlib
import functools
import importlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np

from dualgap.errors import DualgapError, FormatVersionError, UnavailableError
from dualgap.model import sparse_weights
from dualgap.model.sparse_weights import (
    DenseWeights,
    SharedStripeError,
    SparseWeights,
    WeightBuilder,
)
from dualgap.model.weight_codes import Floats
from dualgap.model.weight_parts import (
    STRIPE_BITS,
    Batch,
    FeatureOrderError,
    Integers,
    WeightPart,
    encode_part,
    merge_batches,
    override_weights,
    split_batches,
)
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.runtime.fork_locks import delay_forks
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.weights import (
    MAX_FEATURES_PER_CHANGED_WEIGHT,
    GetWeightChanges,
    WeightChanges,
    WeightIndex,
    count_stored_weights,
    decode_weight_part,
)

logger = logging.getLogger(__name__)
Result = TypeVar("Result")

READ_TIMEOUT = 120.0
# After this time without a byte from a server, the next one is asked for the changes.
CHANGES_TIMEOUT = 2.0
# The number of parts in flight grows by one with each, so that the hedge delay can follow it. With
# a low limit, all readers of a new version would wait for the same few servers.
MIN_WINDOW_SIZE, MAX_WINDOW_SIZE = 8, 128
DEFAULT_THREAD_COUNT = 4
# NumPy decodes this many weights in the time that importing Numba takes.
MIN_KERNEL_WEIGHT_COUNT = 2**23


class BaseWeights(NamedTuple):
    """Weights that a reader already has, and the digest of their WeightIndex."""

    digest: Digest
    weights: SparseWeights


class WeightLoader:
    """One load. reserve_memory receives the size so far, and raises to end the load.

    derived_parts has the parts that are not stored, because their migration has not finished.
    """

    def __init__(
        self,
        blobs: BlobClient,
        index: WeightIndex,
        derived_parts: Mapping[Digest, Buffer],
        reserve_memory: Callable[[int], None] = lambda _: None,
        thread_count: int = DEFAULT_THREAD_COUNT,
    ) -> None:
        self._blobs, self._index, self._derived_parts = blobs, index, derived_parts
        self._reserve_memory = reserve_memory
        self._threads = asyncio.Semaphore(thread_count)
        self._read_counts = Counter[str]()

    async def load_weights(
        self, digest: Digest | None = None, base: BaseWeights | None = None
    ) -> SparseWeights:
        """With base and the digest of the index, download only the changes where that pays."""
        index = self._index
        try:
            may_be_upload = not (index.stripe_bits or index.extra_weights)  # Its parts are ranges.
            if index.stripe_bits >= STRIPE_BITS or len(index.parts) == 1 or may_be_upload:
                with contextlib.suppress(SharedStripeError):
                    return await self._load_striped_parts(digest, base)
            return await self._merge_parts()
        except FeatureOrderError as error:
            raise FormatVersionError(
                "the parts of the weights have an order that this release cannot read"
            ) from error

    async def load_for_scoring(
        self, digest: Digest | None, base: BaseWeights | None
    ) -> SparseWeights:
        """Like load_weights and prepare_scoring. A small model goes straight to a dense array."""
        index = self._index
        is_dense = index.feature_count <= sparse_weights.MAX_SCORING_DENSE_FEATURE_COUNT
        is_dense &= not (digest and base and _is_suitable_base(base.weights, index))
        if is_dense and index.parts and index.feature_count > MIN_KERNEL_WEIGHT_COUNT:
            content = await self.read_part(0)
            self._derived_parts = {**self._derived_parts, index.parts[0]: content}
            is_dense = _is_small_model(content, len(index.parts))
        if is_dense:
            return await self._load_dense_array()
        weights = await self.load_weights(digest, base)
        await run_blocking(weights.prepare_scoring)
        return weights

    async def read_part(self, part_index: int) -> Buffer:
        digest = self._index.parts[part_index]
        return self._derived_parts.get(digest) or await self._blobs.get_balanced_blob(
            digest, READ_TIMEOUT, self._read_counts
        )

    async def _load_dense_array(self) -> SparseWeights:
        _reuse_freed_memory()
        dense = np.zeros(self._index.feature_count + 1)

        def store_weights(features: Integers, values: Floats) -> int:
            """Return the number of values other than +0.0."""
            if (features[-1:] >= self._index.feature_count).any():
                raise ValueError(f"an index is not below feature_count={self._index.feature_count}")
            dense[features] = values
            return int(np.count_nonzero(values.view(np.int64)))

        async def load_part(part_index: int) -> int:
            content = await self.read_part(part_index)
            return await self._run_in_thread(lambda: store_weights(*decode_weight_part(content)))

        count, overrides = sum(await self._map_parts(load_part)), self._index.get_extra_weights()
        count -= int(np.count_nonzero(dense.view(np.int64).take(overrides[0], mode="clip")))
        return DenseWeights(dense, count + store_weights(*overrides))

    async def _load_striped_parts(
        self, digest: Digest | None, base: BaseWeights | None
    ) -> SparseWeights:
        index = self._index
        builder = WeightBuilder(index.feature_count, len(index.parts))

        def add_stored_part(part_index: int, content: Buffer) -> None:
            overrides = index.get_extra_weights(part_index)
            builder.add_part(_convert_part(content, overrides, len(index.parts)))

        def add_changed_part(weights: SparseWeights, changes: WeightChanges) -> bool:
            part = import_weight_changes().apply_changes(weights, changes)
            if part is None:
                logger.warning("weight_changes_rejected weights=%s", digest)
            else:
                builder.add_part(part)
            return part is not None

        async def load_part(part_index: int) -> None:
            is_added = False
            if digest and base and _is_suitable_base(base.weights, index):
                request = GetWeightChanges(base.digest, digest, part_index)
                if changes := await self._read_changes(request):
                    is_added = await self._run_in_thread(add_changed_part, base.weights, changes)
            if not is_added:
                content = await self.read_part(part_index)
                await self._run_in_thread(add_stored_part, part_index, content)
            self._reserve_memory(builder.byte_count)

        await self._map_parts(load_part)
        return await run_blocking(builder.create_weights)

    async def _read_changes(self, request: GetWeightChanges) -> WeightChanges | None:
        """Silence often means congestion, which a part of three times the size would add to."""
        call = partial(self._blobs.call_any_server, request, timeout=CHANGES_TIMEOUT)
        # The whole part remains readable, or has a more specific error.
        with contextlib.suppress(DualgapError):
            with contextlib.suppress(UnavailableError):
                return await call(request.part_index)
            return await call(request.part_index + 1)
        return None

    async def _merge_parts(self) -> SparseWeights:
        """For the shards of tiny models and of earlier releases, which share stripes."""
        byte_count = 0

        def decode_part(content: Buffer) -> Batch:
            removals = overrides[0], np.zeros(len(overrides[0]))
            features, values = override_weights(decode_weight_part(content), removals)
            return features.astype(np.uint32), values

        async def load_part(part_index: int) -> Batch:
            nonlocal byte_count
            batch = await self._run_in_thread(decode_part, await self.read_part(part_index))
            byte_count += batch[0].nbytes + batch[1].nbytes
            self._reserve_memory(byte_count)
            return batch

        overrides = self._index.get_extra_weights()
        extras = override_weights((np.zeros(0, np.uint32), np.zeros(0)), overrides)
        ranges = await run_blocking(split_batches, [*await self._map_parts(load_part), extras])
        builder = WeightBuilder(self._index.feature_count, len(ranges))

        def add_range(batches: list[Batch]) -> None:
            builder.add_part(encode_part(*merge_batches(batches)))

        await gather_results(self._run_in_thread(add_range, batches) for batches in ranges)
        return await run_blocking(builder.create_weights)

    async def _map_parts(self, load_part: Callable[[int], Awaitable[Result]]) -> list[Result]:
        window = asyncio.Semaphore(MIN_WINDOW_SIZE)

        async def load_in_window(part_index: int) -> Result:
            await window.acquire()
            result = await load_part(part_index)
            for _ in range(1 + (part_index < MAX_WINDOW_SIZE - MIN_WINDOW_SIZE)):
                window.release()
            return result

        return await gather_results(map(load_in_window, range(len(self._index.parts))))

    async def _run_in_thread(self, function: Callable[..., Result], *arguments: Any) -> Result:
        async with self._threads:
            return await run_blocking(partial(function, *arguments))


@functools.cache
def import_weight_changes() -> Any:
    with delay_forks():
        module = importlib.import_module("dualgap.storage.weight_changes")
        module.load_weight_kernels()
    _reuse_freed_memory()
    return module


def _reuse_freed_memory() -> None:
    """Once glibc has unmapped a block, it reuses smaller ones. Page faults in the temporary arrays
    of each part would otherwise take two thirds as long as decoding it."""
    np.empty(2**25 - 2**16, np.uint8)


def _is_suitable_base(weights: SparseWeights, index: WeightIndex) -> bool:
    min_count = max(MIN_KERNEL_WEIGHT_COUNT, index.feature_count // MAX_FEATURES_PER_CHANGED_WEIGHT)
    return index.stripe_bits >= STRIPE_BITS and weights.nonzero_count >= min_count


def _is_small_model(part: Buffer, part_count: int) -> bool:
    return part_count * count_stored_weights(part) < MIN_KERNEL_WEIGHT_COUNT


def _convert_part(content: Buffer, overrides: Batch, part_count: int) -> WeightPart:
    if _is_small_model(content, part_count):
        return encode_part(*override_weights(decode_weight_part(content), overrides))
    part: WeightPart = import_weight_changes().convert_stored_part(content, overrides)
    return part
