"""Reads the model of a version from its stored weights. Readers import this without Numba."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterator, Sequence
from functools import partial

from dualgap.checkpoints.weight_loader import (
    DEFAULT_THREAD_COUNT,
    READ_TIMEOUT,
    BaseWeights,
    WeightLoader,
)
from dualgap.errors import CollectedError, InvalidInputError, MissingBlobError, UnavailableError
from dualgap.migrations.solver_state.versions import derive_weights
from dualgap.model.linear_model import Certificate, Model, ModelMetadata
from dualgap.model.sparse_weights import SparseWeights
from dualgap.protocol.records import Version
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex, count_stored_weights


async def read_weight_index(blobs: BlobClient, version: Version) -> WeightIndex:
    """The parts of the result are stored only if version.weights is set."""
    return (await _read_index_and_parts(blobs, version))[0]


async def estimate_weight_count(blobs: BlobClient, version: Version) -> int:
    """Extrapolate the number of nonzero weights from the first part."""
    index, derived_parts = await _read_index_and_parts(blobs, version)
    if index.parts:
        with contextlib.suppress(MissingBlobError):  # open_model reports it.
            content = await WeightLoader(blobs, index, derived_parts).read_part(0)
            return len(index.parts) * count_stored_weights(content)
    return 0


async def read_model(
    blobs: BlobClient,
    version: Version,
    base: BaseWeights | None = None,
    thread_count: int = DEFAULT_THREAD_COUNT,
    find_weights: Callable[[WeightIndex], Awaitable[SparseWeights | None]] | None = None,
) -> Model:
    """Raises CollectedError if no server that blobs knows has the weights.

    With find_weights, they are prepared for scoring, and downloaded unless it returns them.
    """
    with _report_missing_weights(version):
        index, parts = await _read_index_and_parts(blobs, version)
        loader = WeightLoader(blobs, index, parts, thread_count=thread_count)
        if find_weights is None:
            weights = await loader.load_weights(version.weights, base)
        else:
            found = await find_weights(index)
            weights = found or await loader.load_for_scoring(version.weights, base)
    return Model(weights, index.intercept, _create_metadata(version, index))


@contextlib.contextmanager
def _report_missing_weights(version: Version) -> Iterator[None]:
    try:
        yield
    except MissingBlobError as error:
        raise CollectedError(
            f"the weights of version {version.version} of model {version.model!r} are not retained"
        ) from error


class ModelCache:
    """Shares weights between concurrent requests, and limits the memory of all weights in use.

    The limit is memory_fraction of memory_byte_count. The last idle_count models stay loaded.
    make_room receives the total size before it grows, and returns whether the node can hold that.
    """

    def __init__(
        self,
        blobs: BlobClient,
        memory_byte_count: int | None = None,
        memory_fraction: float = 1.0,
        idle_count: int = 0,
        owner: str = "this node",
        make_room: Callable[[int], bool] = lambda _: True,
    ) -> None:
        self._make_room, self._loading_byte_count, self._buffer_byte_count = make_room, 0, 0
        self._blobs, self._idle_count = blobs, idle_count
        self._max_byte_count = memory_fraction * (memory_byte_count or math.inf)
        self._limit = f"the {self._max_byte_count / 1e9:.2g} GB that {owner} has for models"
        self._entries: dict[Hashable, tuple[WeightIndex, SparseWeights]] = {}
        self._user_counts = Counter[Hashable]()
        self._load_lock = asyncio.Lock()

    @property
    def byte_count(self) -> int:
        loaded_count = sum(weights.byte_count for _, weights in self._entries.values())
        return loaded_count + self._loading_byte_count + self._buffer_byte_count

    @contextlib.contextmanager
    def reserve_buffer(self, byte_count: int) -> Iterator[None]:
        """Count the memory of one request toward the limit, or raise UnavailableError."""
        self._require_memory(byte_count)
        self._buffer_byte_count += byte_count
        try:
            yield
        finally:
            self._buffer_byte_count -= byte_count

    @contextlib.asynccontextmanager
    async def open_model(self, version: Version) -> AsyncIterator[Model]:
        """Raises CollectedError if no server that blobs knows has the weights."""
        read_index = partial(_read_index_and_parts, self._blobs, version)
        async with contextlib.AsyncExitStack() as stack:
            with _report_missing_weights(version):
                entry = self._open_entry(version.weights or version.manifest, read_index)
                index, weights = await stack.enter_async_context(entry)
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
                        loader = WeightLoader(self._blobs, index, parts, self._reserve_memory)
                        try:
                            self._entries[key] = index, await loader.load_weights()
                        finally:
                            self._loading_byte_count = 0
            self._entries[key] = self._entries.pop(key)
            yield self._entries[key]
        finally:
            self._user_counts -= Counter([key])
            self.evict_idle_models(self._idle_count)

    def evict_idle_models(self, idle_count: int = 0) -> None:
        idle_keys = [key for key in reversed(self._entries) if key not in self._user_counts]
        for key in idle_keys[idle_count:]:
            del self._entries[key]

    def _reserve_memory(self, byte_count: int) -> None:
        """byte_count is the size of the loading model so far."""
        if byte_count > self._max_byte_count:
            raise InvalidInputError(f"the nonzero weights need more memory than {self._limit}")
        self._require_memory(byte_count - self._loading_byte_count)
        self._loading_byte_count = byte_count

    def _require_memory(self, added_byte_count: int) -> None:
        def has_room() -> bool:
            byte_count = self.byte_count + added_byte_count
            return byte_count <= self._max_byte_count and self._make_room(byte_count)

        if not has_room():
            self.evict_idle_models()
            if not has_room():
                raise UnavailableError(f"other requests or jobs use too much of {self._limit}")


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
