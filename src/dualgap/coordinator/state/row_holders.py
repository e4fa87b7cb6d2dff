"""Finds the versions that retain the rows of given partitions."""

import msgspec

from dualgap.coordinator.state.references import PlanReference
from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.protocol.records import Root, Version
from dualgap.protocol.source_keys import PartitionSource, compute_trained_keys
from dualgap.runtime.concurrency import map_concurrently
from dualgap.runtime.tasks import TaskCache
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest

READ_TIMEOUT = 2.0
CONCURRENT_READ_COUNT = 16
CACHED_MANIFEST_COUNT, CACHED_PLAN_COUNT = 16_384, 512


class _PlanSources(msgspec.Struct, frozen=True):
    """The plans of every release have this field."""

    partitions: tuple[PartitionSource, ...]


class RowHolderIndex:
    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs
        self._manifests = TaskCache[Digest, PlanReference](CACHED_MANIFEST_COUNT)
        self._plans = TaskCache[Digest, frozenset[int]](CACHED_PLAN_COUNT)

    async def list_holders(self, root: Root, source_keys: frozenset[int]) -> tuple[Version, ...]:
        """A version whose plan cannot be read may hold the rows, and is included."""
        get_record = self._blobs.get_record

        async def read_keys(plan_digest: Digest) -> frozenset[int]:
            plan = await get_record(plan_digest, _PlanSources, READ_TIMEOUT)
            return compute_trained_keys(plan.partitions)

        async def has_partition(version: Version) -> bool:
            digest = version.manifest
            try:
                manifest = await self._manifests.get_result(
                    digest, lambda: get_record(digest, PlanReference, READ_TIMEOUT)
                )
                keys = await self._plans.get_result(manifest.plan, lambda: read_keys(manifest.plan))
            except (MissingBlobError, UnavailableError):
                return True
            return not keys.isdisjoint(source_keys)

        models = root.models.values()
        versions = [item for model in models for item in model.versions if item.state_manifest]
        results = await map_concurrently(has_partition, versions, CONCURRENT_READ_COUNT)
        return tuple(item for item, is_holder in zip(versions, results, strict=True) if is_holder)
