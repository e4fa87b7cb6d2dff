"""Linearizable reads, which every coordinator serves without the leader."""

import contextlib
from typing import Any, TypeVar

import msgspec

from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.root_record import RootPointer
from dualgap.consensus.root_register import RootRegister
from dualgap.consensus.stored_record import read_root_copy
from dualgap.coordinator.state.references import list_references
from dualgap.coordinator.state.row_holders import RowHolderIndex
from dualgap.errors import LostRecordError, MissingBlobError, NotFoundError, UnavailableError
from dualgap.migrations.dataset_records import decode_dataset
from dualgap.node.leader_link import list_registered_nodes
from dualgap.protocol import transitions
from dualgap.protocol.api import (
    CountResponses,
    GetDataset,
    GetDatasetDigest,
    GetVersion,
    ListDatasets,
    ListJobs,
    ListModels,
    ListRowHolders,
    ListVersions,
)
from dualgap.protocol.records import (
    Dataset,
    Job,
    JobArchive,
    ModelRecord,
    Root,
    RoundHistory,
    RoundRecord,
    Version,
)
from dualgap.protocol.version_polls import PollVersion, VersionPoll
from dualgap.runtime.concurrency import gather_results
from dualgap.runtime.tasks import TaskCache, TaskSet
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.storage.durability import has_lost_blob
from dualgap.storage.placement import ServerSet
from dualgap.storage.records import decode_record
from dualgap.storage.weights import WeightIndex

Record = TypeVar("Record", bound=msgspec.Struct)
READ_TIMEOUT = 2.0
# Each change supersedes a whole record, so a larger cache would hold only obsolete copies.
CACHED_RECORD_COUNTS: dict[type, int] = {Root: 4, JobArchive: 2, RoundHistory: 4, Dataset: 32}
# Later models of a warm start are rarely its last, and each costs every reader a download.
MAX_PENDING_ROUND = 3


def find_pending_weights(root: Root, model: str) -> Digest | None:
    for job in root.jobs:
        if (
            job.is_active
            and job.options.model == model
            and job.warm_start_version is not None
            and job.round_count <= MAX_PENDING_ROUND
            and transitions.is_head_unpublished(job)
            and (head := job.recent_rounds[-1].version)
        ):
            return head.weights
    return None


def describe_version(version: Version) -> str:
    return f"version {version.version} of model {version.model!r}"


class StateReader:
    def __init__(self, register: RootRegister, blobs: BlobClient, metadata: MetadataStore) -> None:
        self._metadata = metadata
        self._register = register
        self._blobs = blobs
        self._prefetches = TaskSet()
        self._row_holders = RowHolderIndex(blobs)
        self._records = {
            kind: TaskCache[Digest, Any](count) for kind, count in CACHED_RECORD_COUNTS.items()
        }
        # The sequence and the datasets of the root for which obsolete datasets were last evicted.
        self._eviction_sequence, self._dataset_digests = 0, dict[str, Digest]()

    async def read_record(self, digest: Digest, record_type: type[Record]) -> Record:
        """Never raises NotFoundError, because the user's model or job may well exist."""
        with contextlib.suppress(MissingBlobError):
            return await self._read_cached_record(digest, record_type)
        message = f"no server has {record_type.__name__} {digest}"
        if record_type is not Root and await self._is_record_expected(digest, record_type):
            with contextlib.suppress(MissingBlobError):  # A repair may have been moving it.
                return await self._read_cached_record(digest, record_type)
            if await self._is_record_expected(digest, record_type):
                raise LostRecordError(message)
        if record_type is Root:
            message += (
                ": if a backup was restored, repeat that with all servers and metadata nodes. If "
                "all its replicas are lost, restore a backup or create a new cluster"
            )
        raise UnavailableError(message)

    def cache_dataset(self, digest: Digest, dataset: Dataset) -> None:
        self._records[Dataset].put_result(digest, dataset)

    async def _read_cached_record(self, digest: Digest, record_type: type[Record]) -> Record:
        async def fetch_record() -> Record | Dataset:
            if record_type is Dataset:
                return decode_dataset(await self._blobs.get_blob(digest, READ_TIMEOUT))
            return await self._blobs.get_record(digest, record_type, READ_TIMEOUT)

        record: Record = await self._records[record_type].get_result(digest, fetch_record)
        return record

    async def _is_record_expected(self, digest: Digest, record_type: type[Record]) -> bool:
        """Return whether the latest root references digest, and this node knows all servers."""
        root = await self.read_root()
        references = list_references(root)
        if record_type is RoundHistory:
            references |= list_references(JobArchive(await self.read_archived_jobs(root)))
        return digest in references and await self._has_all_servers(self._blobs.server_set, root)

    async def _has_all_servers(self, server_set: ServerSet, root: Root) -> bool:
        registered = await list_registered_nodes(self._metadata, "server")
        server_ids = {node.node_id for node in registered} | {item[0] for item in root.servers}
        return server_ids <= {server.node_id for server in server_set.servers}

    async def reject_lost_weights(self, version: Version) -> None:
        """Raise LostRecordError if version is retained, and every server lacks a blob of it.

        Call this after a read has failed, because one query can miss a blob that a repair moves.
        """
        server_set, digest = self._blobs.server_set, version.weights
        try:
            if digest is None or await self._has_weights(server_set, digest):
                return
        except (UnavailableError, MissingBlobError):
            return
        root = await self.read_root()
        if digest in list_references(root) and await self._has_all_servers(server_set, root):
            # The version that a promotion would publish is not in the root.
            retained = (item for model in root.models.values() for item in model.versions)
            holders = [item for item in retained if item.weights == digest] or [version]
            raise LostRecordError(
                f"the weights of {' and '.join(map(describe_version, holders))} are lost: "
                "restore the servers' disks, or load or train the model again"
            )

    async def _has_weights(self, server_set: ServerSet, digest: Digest) -> bool:
        """Raise UnavailableError if a server does not answer."""
        network = self._blobs.network
        if await has_lost_blob(network, server_set, [digest], READ_TIMEOUT):
            return False
        index = await self._blobs.get_record(digest, WeightIndex, READ_TIMEOUT)
        return not await has_lost_blob(network, server_set, index.parts, READ_TIMEOUT)

    async def read_root_at(self, pointer: RootPointer) -> Root:
        if pointer.digest is None:
            return Root()
        try:
            return await self.read_record(pointer.digest, Root)
        except UnavailableError:
            if content := await read_root_copy(self._metadata, pointer.digest):
                return decode_record(content, Root)
            raise

    async def read_root(self) -> Root:
        """Return a root that was the latest at some time during this call."""
        pointer = await self._register.read_pointer(
            lambda candidate: self._prefetches.start_background_task(self.read_root_at(candidate))
        )
        return await self.read_root_at(pointer)

    async def read_dataset(self, root: Root, name: str) -> Dataset:
        self._evict_obsolete_datasets(root)
        if name not in root.datasets:
            raise NotFoundError(f"dataset {name!r} does not exist")
        try:
            return await self.read_record(root.datasets[name], Dataset)
        except LostRecordError as error:
            raise LostRecordError(
                f"dataset {name!r} is lost ({error}): restore the servers' disks, or run "
                f"`dualgap dataset delete {name}` and import its files again"
            ) from error

    def _evict_obsolete_datasets(self, root: Root) -> None:
        """One that awaits its commit stays, because the root's datasets do not change meanwhile."""
        if root.sequence > self._eviction_sequence and root.datasets != self._dataset_digests:
            self._eviction_sequence, self._dataset_digests = root.sequence, root.datasets
            self._records[Dataset].retain_keys(list_references(root))

    async def read_archived_jobs(self, root: Root) -> tuple[Job, ...]:
        """Return none if the archive is lost."""
        with contextlib.suppress(LostRecordError):
            return await self.require_archived_jobs(root)
        return ()

    async def require_archived_jobs(self, root: Root) -> tuple[Job, ...]:
        if root.job_archive is None:
            return ()
        return (await self.read_record(root.job_archive, JobArchive)).jobs

    async def find_job(self, root: Root, job_id: str) -> Job | None:
        if job := transitions.find_job(root, job_id):
            return job
        jobs = await self.read_archived_jobs(root)
        return next((job for job in jobs if job.options.job_id == job_id), None)

    async def read_job(self, root: Root, job_id: str) -> Job:
        if job := await self.find_job(root, job_id):
            return job
        for job in await self.require_archived_jobs(root):  # A lost archive may have had it.
            if job.options.job_id == job_id:
                return job
        raise NotFoundError(f"job {job_id!r} does not exist")

    async def read_rounds(self, job: Job, after_round: int = 0) -> tuple[RoundRecord, ...]:
        rounds = job.recent_rounds
        if job.history is not None and after_round < job.round_count - len(rounds):
            with contextlib.suppress(LostRecordError):
                rounds = (await self.read_record(job.history, RoundHistory)).rounds + rounds
        return tuple(record for record in rounds if record.round > after_round)

    async def get_version(self, request: GetVersion) -> Version:
        return transitions.get_version(await self.read_root(), request.model, request.selector)

    async def poll_version(self, request: PollVersion) -> VersionPoll:
        root = await self.read_root()
        version = transitions.get_version(root, request.model, request.selector)
        return VersionPoll(version, find_pending_weights(root, request.model))

    async def list_versions(self, request: ListVersions) -> tuple[Version, ...]:
        root = await self.read_root()
        if request.model is None:
            return tuple(version for model in root.models.values() for version in model.versions)
        transitions.get_version(root, request.model, "latest")  # Refuses an unknown model.
        versions = root.models[request.model].versions
        for version in versions:
            if version.version == request.unreadable_version:
                await self.reject_lost_weights(version)
        return versions

    async def list_models(self, request: ListModels) -> dict[str, ModelRecord]:
        models = (await self.read_root()).models
        return {name: model for name, model in models.items() if model.versions}

    async def list_row_holders(self, request: ListRowHolders) -> tuple[Version, ...]:
        return await self._row_holders.list_holders(await self.read_root(), request.source_keys)

    async def get_dataset(self, request: GetDataset) -> Dataset:
        return await self.read_dataset(await self.read_root(), request.dataset)

    async def get_dataset_digest(self, request: GetDatasetDigest) -> tuple[int, Digest | None]:
        root = await self.read_root()
        return transitions.count_responses(root), root.datasets.get(request.dataset)

    async def list_datasets(self, request: ListDatasets) -> dict[str, Dataset]:
        root = await self.read_root()

        async def read_dataset(name: str) -> Dataset:
            with contextlib.suppress(LostRecordError):
                return await self.read_dataset(root, name)
            return Dataset(FeatureSpecification(), ())

        names = [name for name in root.datasets if name.startswith(request.prefix)]
        return dict(zip(names, await gather_results(map(read_dataset, names)), strict=True))

    async def list_jobs(self, request: ListJobs) -> tuple[Job, ...]:
        root = await self.read_root()
        return await self.read_archived_jobs(root) + root.jobs

    async def count_responses(self, request: CountResponses) -> int:
        root = await self.read_root()
        if request.name is None:
            return transitions.count_responses(root)
        return transitions.count_responses_at_change(root, request.name)
