"""Finds the blobs that a root references, directly or through other records."""

import logging
from collections.abc import Callable, Mapping, Sequence, Set

import msgspec

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.protocol.records import BlockList, Dataset, JobArchive, Partition, Root
from dualgap.runtime.concurrency import Steps, run_in_slices
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.records import decode_record
from dualgap.storage.weights import WeightIndex
from dualgap.training.manifest import Plan

logger = logging.getLogger(__name__)


class GroupReferences(msgspec.Struct, frozen=True, array_like=True):
    worker_id: str
    chain: tuple[BlobRange, ...]


class ManifestReferences(msgspec.Struct, frozen=True):
    """The fields that name blobs, which are the same in the manifests of every release."""

    plan: Digest
    groups: tuple[GroupReferences, ...]
    shards: tuple[tuple[Digest, ...], ...]
    round: int
    base_shards: tuple[tuple[Digest, ...], ...] = ()
    pending_block_ids: tuple[int, ...] | None = None
    starting_weights: Digest | None = None


class StartingPlan(Dataset, frozen=True):
    """A job needs the rows and weights of its warm start's source only until its first version."""

    retired_partitions: tuple[Partition, ...] = ()
    starting_weights: Digest | None = None


class PlanReference(msgspec.Struct, frozen=True):
    """The manifest of a version with is_weights_only. It retains its plan, but not the rows."""

    plan: Digest


Record = Root | Dataset | BlockList | JobArchive | ManifestReferences | PlanReference | WeightIndex
# Maps each referenced blob to its record type, or to None if it references no other blob.
References = dict[Digest, type[Record] | None]
RecordKey = tuple[Digest, type[Record]]
# About the encoded size of a BlockReference.
BYTES_PER_REFERENCE = 100
# So many dictionary operations count as one item of a slice. Each selection adds a record per file.
ENTRIES_PER_ITEM = 8


def list_references(record: Record) -> References:
    references: dict[Digest | None, type[Record] | None] = {}
    match record:
        case Root():
            references = dict.fromkeys(record.datasets.values(), Dataset)
            references[record.job_archive] = JobArchive
            versions = [version for model in record.models.values() for version in model.versions]
            # These come first, so that a job or a version that needs the rows replaces the type.
            references.update((version.manifest, PlanReference) for version in versions)
            for job in record.jobs:
                references[job.history] = None
                references[job.head if job.is_active else None] = ManifestReferences
                references.update(dict.fromkeys(job.datasets.values(), Dataset))
                versions += job.list_held_versions()
            for version in versions:
                references[version.weights] = WeightIndex
                if not version.is_weights_only:
                    for manifest in (
                        version.manifest,
                        version.dual_manifest,
                        version.next_manifest,
                    ):
                        references[manifest] = ManifestReferences
        case PlanReference():
            references = {record.plan: None}
        case WeightIndex():
            references = dict.fromkeys(record.parts)
        case StartingPlan():
            partitions = record.partitions + record.retired_partitions
            references = {partition.block_list: BlockList for partition in partitions}
            references[record.starting_weights] = WeightIndex
        case Dataset():
            references = {partition.block_list: BlockList for partition in record.partitions}
        case BlockList():
            references = dict.fromkeys(record.list_blobs())
        case JobArchive():
            references = dict.fromkeys(job.history for job in record.jobs)
        case ManifestReferences():
            references = dict.fromkeys(link.blob for group in record.groups for link in group.chain)
            for parts in record.shards + record.base_shards:
                references.update(dict.fromkeys(parts))
            references[record.starting_weights] = WeightIndex
            is_starting = record.round == 0 or record.pending_block_ids
            # The plan of every release has the fields of a dataset.
            references[record.plan] = StartingPlan if is_starting else Dataset
    return {digest: kind for digest, kind in references.items() if digest}


def _list_record_keys(level: Sequence[References]) -> Steps[list[RecordKey]]:
    keys: dict[RecordKey, None] = {}
    for references in level:
        keys.update(((digest, kind), None) for digest, kind in references.items() if kind)
        yield 1 + len(references) // ENTRIES_PER_ITEM
    return list(keys)


def _add_references(references: References, added: Sequence[References]) -> Steps[None]:
    for other in added:
        references.update(other)
        yield 1 + len(other) // ENTRIES_PER_ITEM


def _remove_references(references: References, removed: Sequence[References]) -> Steps[None]:
    for other in removed:
        for digest in references.keys() & other.keys():
            del references[digest]
        yield 1 + min(len(references), len(other)) // ENTRIES_PER_ITEM


class ReferenceGraph:
    """Caches the references of each record.

    A *level* holds the references of the records that have the same distance from a root.
    """

    def __init__(self, blobs: BlobClient) -> None:
        self._blobs = blobs
        # None marks a record whose last read failed.
        self._cache: dict[RecordKey, References | None] = {}
        self._written_digests: set[Digest] = set()  # Since the last scan began.

    def cache_references(self, digest: Digest, record: Dataset | Plan) -> None:
        """The next scan keeps them, because it may precede the record's commit."""
        self._written_digests.add(digest)
        self._cache[digest, Dataset] = list_references(
            Dataset(record.specification, record.partitions)
        )
        if isinstance(record, Plan):
            plan = StartingPlan(
                record.specification,
                record.partitions,
                retired_partitions=record.retired_partitions,
                starting_weights=record.starting_weights,
            )
            self._cache[digest, StartingPlan] = list_references(plan)

    async def find_referenced_blobs(self, root: Root) -> tuple[list[Digest], bool]:
        """Return the blobs that readable records reference, and whether all records were read."""
        unused_keys, digests, self._written_digests = set(self._cache), self._written_digests, set()
        level = [list_references(root)]
        visited: dict[RecordKey, References | None] = {}
        referenced: References = {}
        while level:
            await run_in_slices(_add_references(referenced, level))
            keys = await run_in_slices(_list_record_keys(level))
            children = await self.read_references(keys, is_needed=lambda key: key not in visited)
            visited.update(children)
            level = list(filter(None, children.values()))
        digests.update(digest for digest, _ in visited)  # A plan changes its type after a round.
        for key in unused_keys:
            if key[0] not in digests:
                self._cache.pop(key, None)
        return list(referenced), None not in visited.values()

    async def find_new_blobs(
        self, base: Root, root: Root, contents: Mapping[Digest, Buffer]
    ) -> tuple[list[Digest], bool]:
        """Like find_referenced_blobs, without those that base references at no greater distance.

        That limit spares a round the reading of block lists. contents has records not yet stored.
        A job's own datasets have the distance of a plan, from which they inherit selected rows.
        """
        references, stored_digests = list_references(root), set(root.datasets.values())
        digests = {digest: None for job in root.jobs for digest in job.datasets.values()}
        job_datasets = {key: references.pop(key) for key in digests if key not in stored_digests}
        base_levels, level = [[list_references(base)]], [references]
        new_blobs: References = {}
        distance, is_complete = 0, True
        while level:
            added: References = {}
            await run_in_slices(_add_references(added, level))
            for index in range(distance + 1):
                if added and index == len(base_levels):
                    base_levels.append(await self._read_next_level(base_levels[-1]))
                if added:
                    await run_in_slices(_remove_references(added, base_levels[index]))
            new_blobs.update(added)
            keys = await run_in_slices(_list_record_keys([added]))
            children = await self.read_references(keys, contents)
            level = list(filter(None, [*children.values(), None if distance else job_datasets]))
            distance, is_complete = distance + 1, is_complete and None not in children.values()
        return [digest for digest in new_blobs if digest not in contents], is_complete

    async def find_republished_blobs(self, base: Root, root: Root) -> list[Digest]:
        """Return the weights that find_new_blobs omits, although a new version of root has them."""
        weights = [
            version.weights
            for name, model in root.models.items()
            for version in model.versions
            if name not in base.models or version.version >= base.models[name].next_version
        ]
        known = list_references(base) if weights else {}
        indexes = {digest: known[digest] for digest in weights if digest in known}
        parts = await self._read_next_level([indexes])
        return [digest for references in (indexes, *parts) for digest in references]

    async def has_lost_reference(
        self, references: References, lost: Set[Digest], results: dict[RecordKey, bool]
    ) -> bool:
        """Return whether references lead to a blob in lost, or to an unreadable record.

        results caches that for each visited record.
        """
        if not lost.isdisjoint(references):
            return True
        keys = await run_in_slices(_list_record_keys([references]))
        # Each record whose last read failed could cost another timeout.
        results.update((key, True) for key in keys if self._cache.get(key, {}) is None)
        children = await self.read_references(keys, is_needed=lambda key: key not in results)
        for key, child in children.items():
            results[key] = child is None or await self.has_lost_reference(child, lost, results)
        return any(results[key] for key in keys)

    async def _read_next_level(self, level: Sequence[References]) -> list[References]:
        """A record whose last read failed is skipped, or it would delay every commit."""
        keys = await run_in_slices(_list_record_keys(level))
        children = await self.read_references(
            keys, is_needed=lambda key: self._cache.get(key, {}) is not None
        )
        return list(filter(None, children.values()))

    async def read_references(
        self,
        keys: Sequence[RecordKey],
        known_contents: Mapping[Digest, Buffer] | None = None,
        is_needed: Callable[[RecordKey], bool] = lambda key: True,
    ) -> dict[RecordKey, References | None]:
        """Return the references of each needed record, or None if it is unreadable."""
        children, uncached = dict[RecordKey, References | None](), list[RecordKey]()

        def find_cached_records() -> Steps[None]:
            for key in filter(is_needed, keys):
                children[key] = references = self._cache.get(key)
                if references is None:
                    uncached.append(key)
                yield 1

        await run_in_slices(find_cached_records())
        contents: dict[Digest, Buffer | None] = dict(known_contents or {})
        if digests := [digest for digest, _ in uncached if digest not in contents]:
            results = await self._blobs.get_available_blobs(digests, RECORD_TIMEOUT)
            contents.update(zip(digests, results, strict=True))

        def decode_records() -> Steps[None]:
            for digest, kind in uncached:
                if (content := contents[digest]) is not None:
                    references = list_references(decode_record(content, kind))
                    self._cache[digest, kind] = children[digest, kind] = references
                    yield len(content) // BYTES_PER_REFERENCE
                else:
                    self._cache.setdefault((digest, kind))

        await run_in_slices(decode_records())
        if unread := [digest for digest in digests if contents[digest] is None]:
            logger.warning("record_unreadable digest=%s count=%d", unread[0], len(unread))
        return children
