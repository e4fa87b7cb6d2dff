"""Reads the model of a version from its stored weights. Readers import this without Numba."""

import asyncio
import contextlib
import math
from bisect import bisect
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Mapping, Sequence
from functools import partial

import numpy as np

from dualgap.errors import (
    CollectedError,
    FormatVersionError,
    InvalidInputError,
    MissingBlobError,
    UnavailableError,
)
from dualgap.migrations.solver_state.versions import derive_weights
from dualgap.model.linear_model import Certificate, Model, ModelMetadata
from dualgap.model.shard_layout import ShardLayout
from dualgap.model.sparse_weights import (
    Integers,
    KeyOrderError,
    SparseWeights,
    WeightBuilder,
    WeightPart,
)
from dualgap.model.weight_codes import Floats
from dualgap.protocol.records import Version
from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.weights import WeightIndex, decode_weight_part, iterate_weight_part

READ_TIMEOUT = 120.0
CONCURRENT_PART_COUNT = 8


async def read_weight_index(blobs: BlobClient, version: Version) -> WeightIndex:
    """The parts of the result are stored only if version.weights is set."""
    return (await _read_index_and_parts(blobs, version))[0]


async def estimate_weight_count(blobs: BlobClient, version: Version) -> int:
    """Extrapolate the number of nonzero weights from the first part."""
    index, derived_parts = await _read_index_and_parts(blobs, version)
    for digest in index.parts[:1]:
        with contextlib.suppress(MissingBlobError):  # open_model reports it.
            content = await _read_part(blobs, derived_parts, digest)
            return len(index.parts) * len((await run_blocking(decode_weight_part, content))[0])
    return 0


async def read_model(blobs: BlobClient, version: Version) -> Model:
    async with ModelCache(blobs).open_model(version) as model:
        return model


class ModelCache:
    """Shares weights between concurrent requests, and limits the memory of all weights in use.

    The limit is memory_fraction of memory_byte_count. The last idle_count models stay loaded.
    """

    def __init__(
        self,
        blobs: BlobClient,
        memory_byte_count: int | None = None,
        memory_fraction: float = 1.0,
        idle_count: int = 0,
        owner: str = "this node",
    ) -> None:
        self._blobs, self._idle_count, self._owner = blobs, idle_count, owner
        self._max_byte_count = memory_fraction * (memory_byte_count or math.inf)
        self._entries: dict[Hashable, tuple[WeightIndex, SparseWeights]] = {}
        self._user_counts = Counter[Hashable]()
        self._load_lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def open_model(self, version: Version) -> AsyncIterator[Model]:
        """Raises CollectedError if no server that blobs knows has the weights."""
        read_index = partial(_read_index_and_parts, self._blobs, version)
        async with contextlib.AsyncExitStack() as stack:
            try:
                entry = self._open_entry(version.weights or version.manifest, read_index)
                index, weights = await stack.enter_async_context(entry)
            except MissingBlobError as error:
                raise CollectedError(
                    f"the weights of version {version.version} of model {version.model!r} are "
                    "not retained"
                ) from error
            yield Model(weights, index.intercept, _create_metadata(version, index))

    @contextlib.asynccontextmanager
    async def open_weights(self, index: WeightIndex) -> AsyncIterator[SparseWeights]:
        async def get_index() -> tuple[WeightIndex, dict[Digest, bytes]]:
            return index, {}

        async with self._open_entry(index, get_index) as (_, weights):
            yield weights

    @contextlib.asynccontextmanager
    async def _open_entry(
        self,
        key: Hashable,
        read_index: Callable[[], Awaitable[tuple[WeightIndex, dict[Digest, bytes]]]],
    ) -> AsyncIterator[tuple[WeightIndex, SparseWeights]]:
        self._user_counts[key] += 1
        try:
            if key not in self._entries:
                async with self._load_lock:
                    if key not in self._entries:
                        index, parts = await read_index()
                        read_part = partial(_read_part, self._blobs, parts)
                        weights = await _read_weights(index, read_part, self._reserve_memory)
                        self._entries[key] = index, weights
            self._entries[key] = self._entries.pop(key)
            yield self._entries[key]
        finally:
            self._user_counts -= Counter([key])
            self._evict_entries(self._idle_count)

    def _evict_entries(self, idle_count: int) -> None:
        idle_keys = [key for key in reversed(self._entries) if key not in self._user_counts]
        for key in idle_keys[idle_count:]:
            del self._entries[key]

    def _reserve_memory(self, byte_count: int) -> None:
        def is_exceeded() -> bool:
            used = sum(weights.byte_count for _, weights in self._entries.values())
            return used + byte_count > self._max_byte_count

        limit = f"the {self._max_byte_count / 1e9:.2g} GB that {self._owner} has for models"
        if byte_count > self._max_byte_count:
            raise InvalidInputError(f"the nonzero weights need more memory than {limit}")
        if is_exceeded():
            self._evict_entries(0)
        if is_exceeded():
            raise UnavailableError(f"other requests use too much of {limit}")


async def _read_weights(
    index: WeightIndex,
    read_part: Callable[[Digest], Awaitable[Buffer]],
    reserve_memory: Callable[[int], None],
) -> SparseWeights:
    """The parts are a job's shards, the ranges of an upload, or the rotated shards of 0.1.0.

    No record says which. A wrong guess fails within a few parts, or gives the same weights.
    """
    parts, count = index.parts, max(1, len(index.parts))
    for segment_count, ordered in (count, parts), (1, parts), (count, parts[1:] + parts[:1]):
        with contextlib.suppress(KeyOrderError):
            builder = WeightBuilder(index.feature_count, segment_count, index.stripe_bits)
            await _add_parts(builder, ordered, index.extra_weights, read_part, reserve_memory)
            return await run_blocking(builder.create_weights)
    raise FormatVersionError("the parts of the weights have an order that this release cannot read")


async def _add_parts(
    builder: WeightBuilder,
    parts: Sequence[Digest],
    extra_weights: Sequence[tuple[int, float]],
    read_part: Callable[[Digest], Awaitable[Buffer]],
    reserve_memory: Callable[[int], None],
) -> None:
    def convert_part(part_index: int, content: Buffer) -> list[WeightPart]:
        layout = ShardLayout(len(parts), builder.layout.stripe_bits)
        extras = sorted(pair for pair in extra_weights if layout.find_shards(pair[0]) == part_index)
        batches = []
        for features, values in iterate_weight_part(content):
            count = bisect(extras, (features[-1], math.inf)) if len(features) else len(extras)
            batch = _override_weights(features, values, extras[:count])
            batches.append(builder.encode_part(*batch))
            del extras[:count]
        return batches

    def add_batches(batches: list[WeightPart]) -> None:
        for batch in batches:
            builder.add_part(batch)

    async def load_part(part_index: int) -> list[WeightPart]:
        return await run_blocking(convert_part, part_index, await read_part(parts[part_index]))

    with TaskSet() as tasks:
        pending = deque[asyncio.Task[list[WeightPart]]]()
        for part_index in range(len(parts)):
            stop = min(part_index + CONCURRENT_PART_COUNT, len(parts))
            for next_index in range(part_index + len(pending), stop):
                pending.append(tasks.start_task(load_part(next_index)))
            await run_blocking(add_batches, await pending.popleft())
            reserve_memory(builder.byte_count)


def _override_weights(
    features: Integers, values: Floats, pairs: Sequence[tuple[int, float]]
) -> tuple[Integers, Floats]:
    """features and pairs ascend, and so does the result."""
    if not pairs:
        return features, values
    all_features = np.concatenate([[feature for feature, _ in pairs], features])
    features, indices = np.unique(all_features, return_index=True)
    values = np.concatenate([[weight for _, weight in pairs], values])[indices]
    is_nonzero = values.view(np.uint64) != 0
    return features[is_nonzero], values[is_nonzero]


async def _read_part(blobs: BlobClient, derived: Mapping[Digest, bytes], digest: Digest) -> Buffer:
    return derived.get(digest) or await blobs.get_blob(digest, READ_TIMEOUT)


def reject_retained_version(version: Version, retained: Sequence[Version]) -> None:
    """Call this after a CollectedError: the blobs may be on servers that are not known yet."""
    if any(other.version == version.version for other in retained):
        raise UnavailableError(
            f"no known server has the weights of version {version.version} of {version.model!r}"
        )


async def _read_index_and_parts(
    blobs: BlobClient, version: Version
) -> tuple[WeightIndex, dict[Digest, bytes]]:
    """Also return the parts that are not stored, because the migration has not finished."""
    if version.weights is not None:
        return await blobs.get_record(version.weights, WeightIndex, READ_TIMEOUT), {}
    try:
        index, parts = await derive_weights(blobs, version.manifest)
    except UnavailableError as error:  # A reader's credential gives no access to shards.
        raise UnavailableError(
            f"version {version.version} of model {version.model!r} is not migrated yet: {error}"
        ) from error
    return index, dict(zip(index.parts, parts, strict=True))


def _create_metadata(version: Version, index: WeightIndex) -> ModelMetadata:
    certificate = None
    if version.gap is not None and version.primal is not None and version.dual is not None:
        certificate = Certificate(
            version.gap, version.primal, version.dual, version.target_gap, version.manifest
        )
    return ModelMetadata(
        model=version.model,
        version=version.version,
        job=version.job,
        objective=index.objective,
        specification=index.specification,
        row_count=index.row_count,
        weight_sum=index.weight_sum,
        class_labels=index.class_labels,
        certificate=certificate,
    )
