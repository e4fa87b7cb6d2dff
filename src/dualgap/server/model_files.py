"""Streams model files from the stored weights, which all concurrent readers share."""

import contextlib
from collections.abc import AsyncIterator, Callable, Generator
from typing import NamedTuple

import xxhash

from dualgap.checkpoints.stored_models import ModelCache, reject_retained_version
from dualgap.errors import CollectedError
from dualgap.model.linear_model import Model
from dualgap.model.model_file import Envelope, create_envelope
from dualgap.model.sparse_weights import FILE_BATCH_SIZE, SparseWeights
from dualgap.node.leader_link import LeaderLink
from dualgap.protocol.api import GetVersion, ListVersions
from dualgap.protocol.records import Version
from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.tasks import TaskCache
from dualgap.training.memory import MODEL_MEMORY_FRACTION

IDLE_MODEL_COUNT, CACHED_ENVELOPE_COUNT = 2, 16
# A download holds a batch, its encoding and the connection's buffers, and a list of the stripes.
DOWNLOAD_BYTES_PER_BATCH_FEATURE, DOWNLOAD_BYTES_PER_STRIPE = 48, 16


class ModelFile(NamedTuple):
    """Each step of chunks may compute for some time."""

    chunks: Generator[bytes | memoryview, None, None]
    byte_count: int
    digest: str


class ModelFiles:
    """make_room is that of ModelCache."""

    def __init__(self, link: LeaderLink, make_room: Callable[[int], bool] = lambda _: True) -> None:
        self._link = link
        memory, owner = link.identity.memory_byte_count, f"server {link.identity.node_id}"
        self.models = ModelCache(
            link.blobs, memory, MODEL_MEMORY_FRACTION, IDLE_MODEL_COUNT, owner, make_room
        )
        self._files = TaskCache[tuple[Version, str], tuple[Envelope, int, str]](
            CACHED_ENVELOPE_COUNT
        )

    @contextlib.asynccontextmanager
    async def open_file(
        self, name: str, selector: str, file_format: str
    ) -> AsyncIterator[ModelFile]:
        """Yield the file of a committed version."""
        version = await self._link.call_coordinator(GetVersion(name, selector))
        try:
            async with self.models.open_model(version) as model:
                envelope, byte_count, digest = await self._files.get_result(
                    (version, file_format), lambda: run_blocking(_describe_file, model, file_format)
                )
                weights = model.sparse_weights
                with self.models.reserve_buffer(_estimate_download_bytes(weights)):
                    yield ModelFile(envelope.iterate_file(weights), byte_count, digest)
        except CollectedError:
            request = ListVersions(name, unreadable_version=version.version)
            reject_retained_version(version, await self._link.call_coordinator(request))
            raise


def _estimate_download_bytes(weights: SparseWeights) -> int:
    batch_bytes = DOWNLOAD_BYTES_PER_BATCH_FEATURE * min(FILE_BATCH_SIZE, weights.feature_count)
    return batch_bytes + DOWNLOAD_BYTES_PER_STRIPE * len(weights.get_directory())


def _describe_file(model: Model, file_format: str) -> tuple[Envelope, int, str]:
    envelope, byte_count, digest = create_envelope(model, file_format), 0, xxhash.xxh3_128()
    for chunk in envelope.iterate_file(model.sparse_weights):
        byte_count += len(chunk)
        digest.update(chunk)
    return envelope, byte_count, digest.hexdigest()
