"""What a server's shards share to serve workers: feature sets, manifests and threads."""

import asyncio
from collections.abc import Callable
from functools import partial

import msgspec

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.membership.heartbeats import AttemptId
from dualgap.node.context import NodeContext
from dualgap.runtime.concurrency import Result, run_blocking
from dualgap.runtime.tasks import TaskCache
from dualgap.solver.exchange.feature_sets import MAX_INLINE_FEATURE_COUNT, Announcement
from dualgap.solver.exchange.model_source import ModelSource
from dualgap.solver.exchange.selections import ModelQuery, ModelSelection
from dualgap.solver.exchange.set_cache import AnnouncedSet, FeatureSetCache
from dualgap.solver.kernels.codecs import count_integers
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.training.manifest import ShardParts
from dualgap.training.memory import compute_set_capacity
from dualgap.training.messages import ShardName, ShardReference

_CACHED_MANIFEST_COUNT, _CACHED_REFERENCE_COUNT = 8, 4096


class _ManifestShards(msgspec.Struct, frozen=True):
    round: int
    shards: tuple[ShardParts, ...]


class ModelService:
    def __init__(self, context: NodeContext, blobs: BlobClient) -> None:
        self._blobs = blobs
        self._manifests = TaskCache[Digest, _ManifestShards](_CACHED_MANIFEST_COUNT)
        self._references = TaskCache[tuple[AttemptId, int], ShardReference](_CACHED_REFERENCE_COUNT)
        self.sets = FeatureSetCache(compute_set_capacity(context.memory_byte_count, 0))
        # All workers send their sets and pulls at once. A sum or a step must not queue behind them.
        self._threads = asyncio.Semaphore(context.thread_count + 1)

    def add_reference(self, parent_id: AttemptId, reference: ShardReference) -> None:
        self._references.put_result((parent_id, reference.shard_index), reference)

    async def find_reference(self, name: ShardName) -> ShardReference:
        key = name.parent_id, name.shard_index
        return await self._references.get_result(key, partial(self._read_reference, name))

    async def _read_reference(self, name: ShardName) -> ShardReference:
        read = partial(self._blobs.get_record, name.base, _ManifestShards, RECORD_TIMEOUT)
        manifest, index = await self._manifests.get_result(name.base, read), name.shard_index
        return ShardReference.create(name.plan, index, manifest.shards[index], manifest.round)

    async def get_set(self, announcement: Announcement) -> AnnouncedSet:
        """Raises UnknownFeatureSetError if announcement needs a set that is not cached."""
        if (features := self.sets.find_set(announcement)) is None:
            parent = self.sets.get_parent(announcement)
            count = count_integers(announcement.added) + (parent.feature_count if parent else 0)
            features = await self._run_codec(count, partial(AnnouncedSet, announcement, parent))
            self.sets.add_set(announcement, features)
        return features

    async def select_model(
        self, source: ModelSource, query: ModelQuery, features: AnnouncedSet
    ) -> ModelSelection:
        count = source.count_work(query, features)
        return await self._run_codec(count, partial(source.select_model, query, features))

    async def _run_codec(self, feature_count: int, function: Callable[[], Result]) -> Result:
        if feature_count <= MAX_INLINE_FEATURE_COUNT:
            return function()
        async with self._threads:
            return await run_blocking(function)
