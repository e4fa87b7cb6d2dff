"""Streams model files from the stored weights, which all concurrent readers share."""

import contextlib
from collections.abc import AsyncIterator, Generator
from typing import NamedTuple

import xxhash

from dualgap.checkpoints.stored_models import ModelCache, reject_retained_version
from dualgap.errors import CollectedError
from dualgap.model.linear_model import Model
from dualgap.model.model_file import Envelope, create_envelope
from dualgap.node.leader_link import LeaderLink
from dualgap.protocol.api import GetVersion, ListVersions
from dualgap.protocol.records import Version
from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.tasks import TaskCache

IDLE_MODEL_COUNT, CACHED_ENVELOPE_COUNT = 2, 16
# The rest is for the shards of a job.
MODEL_MEMORY_FRACTION = 0.5


class ModelFile(NamedTuple):
    """Each step of chunks may compute for some time."""

    chunks: Generator[bytes | memoryview, None, None]
    byte_count: int
    digest: str


class ModelFiles:
    def __init__(self, link: LeaderLink) -> None:
        self._link = link
        memory, owner = link.identity.memory_byte_count, f"server {link.identity.node_id}"
        self._models = ModelCache(
            link.blobs, memory, MODEL_MEMORY_FRACTION, IDLE_MODEL_COUNT, owner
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
            async with self._models.open_model(version) as model:
                envelope, byte_count, digest = await self._files.get_result(
                    (version, file_format), lambda: run_blocking(_describe_file, model, file_format)
                )
                yield ModelFile(envelope.iterate_file(model.sparse_weights), byte_count, digest)
        except CollectedError:
            request = ListVersions(name, unreadable_version=version.version)
            reject_retained_version(version, await self._link.call_coordinator(request))
            raise


def _describe_file(model: Model, file_format: str) -> tuple[Envelope, int, str]:
    envelope, byte_count, digest = create_envelope(model, file_format), 0, xxhash.xxh3_128()
    for chunk in envelope.iterate_file(model.sparse_weights):
        byte_count += len(chunk)
        digest.update(chunk)
    return envelope, byte_count, digest.hexdigest()
