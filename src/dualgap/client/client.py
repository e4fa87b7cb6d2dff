"""The synchronous interface to a cluster.

Methods import the modules that need Numba when they are called, so that a program that only reads
status or versions starts quickly.
"""

import re
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from msgspec import structs

from dualgap.client.connection import Connection
from dualgap.client.deletions import DeletionResult, delete_partitions
from dualgap.client.hashing_inheritance import find_inherited_version
from dualgap.client.import_changes import ImportResult, Source
from dualgap.client.imports import (
    SpecificationChangedError,
    StaleListingError,
    find_dataset,
    import_sources,
    submit_with_sources,
)
from dualgap.client.jobs import create_job_options, get_certified_version
from dualgap.client.local_sources import LocalFiles
from dualgap.client.loop_thread import LoopThread
from dualgap.client.worker_volumes import WorkerVolumes
from dualgap.data.listing import is_listed_under
from dualgap.data.locations import AnyLocation, format_location, list_locations
from dualgap.data.output_files import validate_model_suffix
from dualgap.data.specification import (
    DEFAULT_LABEL_COLUMN,
    FeatureSpecification,
    ReadOptions,
    TargetColumns,
)
from dualgap.errors import InvalidInputError, NotFoundError
from dualgap.fork_locks import delay_forks
from dualgap.protocol import api
from dualgap.protocol.duplicates import strip_compression
from dualgap.protocol.records import Dataset, Job, JobOptions, Partition, Version
from dualgap.storage.placement import GetServerSet
from dualgap.transport.calls import Reply, Request

if TYPE_CHECKING:
    from dualgap.client.audits import AuditReport
    from dualgap.data.model_file import Model
    from dualgap.data.rows import Rows

AnyPath = str | PathLike[str]
ProgressCallback = Callable[[api.JobStatus], None]
DEFAULT_READ_OPTIONS = ReadOptions()
IDENTITY_PATTERN = re.compile(r"[0-9a-f]{32}-\S+")
JOB_POLL_SECONDS = 1.0
MAX_SPECIFICATION_CHANGE_COUNT = 20
# A replacement then keeps the partitions of concurrent imports, which could otherwise starve it.
MAX_WORKER_RELISTING_COUNT = 3
# A job resumes after a restart of the whole cluster, so waiting for it outlasts one.
DEFAULT_JOB_RETRY_TIMEOUT = 300.0


class Client:
    """A thread-safe connection to the coordinators at cluster, one URL or several.

    A call fails over between the URLs, and raises UnavailableError if none has answered within
    retry_timeout seconds: by default 15, or 300 while waiting for a job. Every method can then be
    repeated without repeating its effect. A version is a number, "latest" or "certified".
    """

    def __init__(
        self,
        cluster: str | Sequence[str],
        *,
        tls_directory: AnyPath | None = None,
        retry_timeout: float | None = None,
    ) -> None:
        tls_path = None if tls_directory is None else Path(tls_directory)
        self._job_retry_timeout = retry_timeout or DEFAULT_JOB_RETRY_TIMEOUT
        self._connection = Connection(cluster, tls_path, retry_timeout)
        self._loop = LoopThread(self._connection.network.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._loop.close()

    def get_status(self) -> api.ClusterStatus:
        return self._send_read(api.GetStatus())

    def drain_node(self, node_id: str, is_draining: bool = True) -> None:
        """Start moving work and replicas off a node, or with is_draining=False use it again."""
        self.get_status()
        self._send_write(api.DrainNode(node_id, is_draining))

    def declare_server_lost(self, node_id: str) -> None:
        """Let restarted witnesses vote without a peer whose disk is lost."""
        self._send_write(api.DeclareServerLost(node_id))

    def import_files(
        self,
        dataset: str,
        files: AnyLocation | Sequence[AnyLocation],
        read_options: ReadOptions = DEFAULT_READ_OPTIONS,
        *,
        negative_sampling_rate: float = 1.0,
        expected_partitions: int | None = None,
        on_workers: bool = False,
        replace: bool = False,
    ) -> ImportResult:
        """Add each file that dataset does not contain as a partition, all in one commit.

        expected_partitions, the dataset's final size, only affects the size of blocks. With
        on_workers, files are paths in the workers' import directories. With replace, the same
        commit deletes the dataset's other partitions, except those whose files may have been lost
        with a worker or its disk.
        """
        paths = list_locations(files)
        listed_identities = set[str]()  # The partitions that are older than the last listing.

        async def require_current_listing(listing: LocalFiles, result: ImportResult) -> None:
            """A concurrent import may have added a deleted partition, or skipped its file."""
            if not (deleted := result.deleted):
                return
            missing_names = {strip_compression(part.name) for part in deleted}
            missing_names -= {strip_compression(item.name) for item in listing.descriptions}
            has_new_partition = not listed_identities.issuperset(part.identity for part in deleted)
            digests = {part.identity.partition("-")[0] for part in deleted}
            try:
                changed = await listing.describe_changed_files(
                    paths, skip_invalid=not has_new_partition
                )
            except InvalidInputError as error:  # A file is being written or removed.
                raise StaleListingError from error
            # A file that keeps growing has the first row of its superseded partition.
            first_rows = {part.first_row_digest for part in result.list_partitions()}
            removed = [part for part in deleted if part.first_row_digest not in first_rows]
            for file, item in changed:
                has_returned = (
                    item.content_digest in digests
                    or strip_compression(item.name) in missing_names
                    or (bool(removed) and await listing.shares_first_row(file, removed))
                )
                if has_new_partition or has_returned:
                    raise StaleListingError

        async def require_listed_partitions(result: ImportResult) -> None:
            """Only a later listing shows whether a concurrent import's file is among paths.

            A file that a worker has read under one of them is, so its partition stays.
            """
            directories = list(map(format_location, paths))
            for part in result.list_kept_partitions():
                is_among_paths = part.volume_id is not None and any(
                    is_listed_under(part.name, directory) for directory in directories
                )
                if part.identity not in listed_identities and not is_among_paths:
                    raise StaleListingError

        def run_import(
            sources: list[Source],
            volumes: WorkerVolumes | None,
            validate_deletions: Callable[[ImportResult], Awaitable[None]] | None,
        ) -> ImportResult:
            nonlocal read_options
            if inherited_options := self._inherit_hashing_version(options, sources):
                read_options = inherited_options
                raise SpecificationChangedError

            def validate_specification(current: FeatureSpecification | None) -> None:
                is_shared = all(item.description.specification == current for item in sources)
                assumed = options.dataset_specification
                if (current or read_options.dataset_specification) != assumed and not is_shared:
                    raise SpecificationChangedError

            return self._run_coroutine(
                import_sources(
                    self._connection,
                    dataset,
                    sources,
                    negative_sampling_rate,
                    expected_partitions,
                    replace,
                    read_options.max_invalid_rows,
                    validate_specification,
                    volumes,
                    validate_deletions if replace else None,
                )
            )

        for attempt_index in range(MAX_SPECIFICATION_CHANGE_COUNT):
            options = self._add_specification(read_options, [dataset])
            if replace and (record := self._run_coroutine(find_dataset(self._connection, dataset))):
                listed_identities = {part.identity for part in record.partitions}
            with suppress(SpecificationChangedError, StaleListingError):
                if on_workers:
                    with delay_forks():
                        from dualgap.client.worker_sources import open_worker_files

                    opening = open_worker_files(self._connection, dataset, paths, options)
                    may_repeat = attempt_index < MAX_WORKER_RELISTING_COUNT
                    validate = require_listed_partitions if may_repeat else None
                    return run_import(*self._run_coroutine(opening), validate)
                with self._open_local_files(paths, options) as (sources, listing):
                    return run_import(sources, None, partial(require_current_listing, listing))
        raise SpecificationChangedError(
            f"other commands changed dataset {dataset!r} {MAX_SPECIFICATION_CHANGE_COUNT} times "
            "during the import"
        )

    def import_matrix(
        self,
        dataset: str,
        matrix: Any,
        labels: Any,
        sample_weight: Any = None,
        *,
        name: str = "matrix",
        offsets: Any = None,
    ) -> ImportResult:
        """Add a NumPy or SciPy matrix as the partition called name, unless dataset contains it."""
        with delay_forks():
            from dualgap.data.matrices import create_rows

        rows = create_rows(matrix, labels, sample_weight, offsets)
        return self.import_rows(dataset, {name: rows}, np.shape(matrix)[1])

    def import_rows(
        self, dataset: str, partitions: Mapping[str, "Rows"], feature_count: int
    ) -> ImportResult:
        """Add partitions, keyed by name, that are already in the internal row format."""
        with delay_forks():
            from dualgap.client.memory_sources import open_rows

        sources = open_rows(self._connection.blobs, partitions, feature_count)
        return self._run_coroutine(import_sources(self._connection, dataset, sources, 1.0, None))

    def list_datasets(self) -> dict[str, Dataset]:
        return self._send_read(api.ListDatasets())

    def get_dataset(self, dataset: str) -> Dataset:
        return self._send_read(api.GetDataset(dataset))

    def delete_dataset(self, dataset: str, identities: Sequence[str] | None = None) -> None:
        """Delete the partitions with the given identities, or the dataset. Jobs keep their rows."""
        identities = [identities] if isinstance(identities, str) else identities
        request = api.DeleteDataset(dataset, None if identities is None else tuple(identities))
        for identity in request.identities or ():
            if not IDENTITY_PATTERN.fullmatch(identity):
                raise InvalidInputError(
                    f"{identity!r} is not a partition's identity; delete_partitions accepts names"
                )
        self._send_write(request)

    def delete_partitions(
        self, dataset: str, selectors: Sequence[str] | None = None, keep_last: int | None = None
    ) -> DeletionResult:
        """Run `dualgap dataset delete`. selectors are the arguments of --partition."""
        selectors = [selectors] if isinstance(selectors, str) else selectors
        return self._run_coroutine(
            delete_partitions(self._connection, dataset, selectors, keep_last)
        )

    def submit_job(
        self,
        options: JobOptions,
        files: AnyLocation | Sequence[AnyLocation] = (),
        read_options: ReadOptions = DEFAULT_READ_OPTIONS,
        *,
        negative_sampling_rate: float = 1.0,
        attach: bool = False,
    ) -> Job:
        """Queue a job on options.datasets and files, or return the job with the same options.

        With attach, that may also be an active job that has the same rows and another id.
        """
        if not files:
            return self._send_write(api.SubmitJob(options, attach))
        read_options = self._add_job_specification(read_options, options)
        files = list_locations(files)
        with self._open_local_files(files, read_options) as (sources, _):
            if not (inherited_options := self._inherit_hashing_version(read_options, sources)):
                return self._run_coroutine(
                    submit_with_sources(
                        self._connection,
                        options,
                        sources,
                        negative_sampling_rate,
                        read_options.max_invalid_rows,
                        attach,
                    )
                )
        return self.submit_job(
            options,
            files,
            inherited_options,
            negative_sampling_rate=negative_sampling_rate,
            attach=attach,
        )

    def wait_for_job(self, job_id: str, on_progress: ProgressCallback | None = None) -> Job:
        """Return the job once it has ended. on_progress receives each round once."""
        after_round = 0
        while True:
            request = api.GetJob(job_id, after_round, JOB_POLL_SECONDS)
            status = self._run_coroutine(
                self._connection.send_read(request, JOB_POLL_SECONDS, self._job_retry_timeout)
            )
            if on_progress is not None:
                on_progress(status)
            if not status.job.is_active:
                return status.job
            after_round = max(after_round, status.job.round_count)

    def train_model(
        self,
        model: str,
        datasets: str | Sequence[str],
        *,
        on_progress: ProgressCallback | None = None,
        **options: Any,
    ) -> Version:
        """Run a job and return its certified version. options are the fields of JobOptions."""
        job = self.submit_job(
            create_job_options(model, datasets, **options), attach=options.get("job_id") is None
        )
        return get_certified_version(self.wait_for_job(job.options.job_id, on_progress))

    def get_job(self, job_id: str) -> api.JobStatus:
        return self._send_read(api.GetJob(job_id))

    def list_jobs(self) -> tuple[Job, ...]:
        return self._send_read(api.ListJobs())

    def cancel_job(self, job_id: str) -> Job:
        """A job that has already ended keeps its result."""
        return self._send_write(api.CancelJob(job_id))

    def get_version(self, model: str, version: int | str = "certified") -> Version:
        return self._send_read(api.GetVersion(model, str(version)))

    def list_versions(self, model: str | None = None) -> tuple[Version, ...]:
        return self._send_read(api.ListVersions(model))

    def promote_version(
        self, model: str, source_model: str, version: int | str = "certified"
    ) -> Version:
        """Publish a certified version of source_model as the next version of model."""
        return self._send_write(api.PromoteVersion(model, source_model, str(version)))

    def pin_version(self, model: str, version: int | str, is_pinned: bool = True) -> Version:
        """Exempt a certified version from retention, or with is_pinned=False subject it again."""
        return self._send_write(api.PinVersion(model, str(version), is_pinned))

    def upload_model(self, model: str, path: AnyPath) -> Version:
        """Publish an exported model.npz as the next version of model, without rows or duals."""
        with delay_forks():
            from dualgap.client.uploads import upload_model
            from dualgap.data.model_file import load_model

        return self._run_coroutine(upload_model(self._connection, model, load_model(Path(path))))

    def delete_model(self, model: str, *, is_temporary: bool = False) -> None:
        """Delete all versions. Later versions of the same name continue their numbering.

        is_temporary also deletes the version counter, for a name that is never used again.
        """
        self._send_write(api.DeleteModel(model, is_temporary))

    def download_model(self, model: str, version: int | str = "certified") -> "Model":
        return self._download_version(model, version)[1]

    def read_trained_partitions(self, version: Version) -> tuple[Partition, ...]:
        """Return the partitions of a retained version that a job of this cluster has trained."""
        with delay_forks():
            from dualgap.client.downloads import read_trained_partitions

        return self._run_coroutine(read_trained_partitions(self._connection, version))

    def export_model(self, model: str, path: AnyPath, version: int | str = "certified") -> Version:
        """Atomically write model.npz, or the nonzero weights if path ends with .parquet."""
        validate_model_suffix(Path(path))
        with delay_forks():
            from dualgap.data.model_file import encode_model, save_model

        exported, downloaded = self._download_version(model, version)
        save_model(Path(path), encode_model(downloaded))
        return exported

    def audit_version(
        self, model: str, version: int | str = "latest", *, on_workers: bool = False
    ) -> "AuditReport":
        """Recompute a version and its gap from stored rows and duals, here or on the workers."""
        with delay_forks():
            from dualgap.client.audits import audit_version

        return self._run_coroutine(audit_version(self._connection, model, str(version), on_workers))

    def evaluate_version(
        self,
        model: str,
        dataset: str,
        version: int | str = "certified",
        calibration_bins: int | None = None,
    ) -> dict[str, Any]:
        """Return the version's number and its metrics on dataset, which workers compute."""
        with delay_forks():
            from dualgap.client.evaluation import evaluate_version

        return self._run_coroutine(
            evaluate_version(self._connection, model, str(version), dataset, calibration_bins)
        )

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Reply]) -> Reply:
        return self._loop.run_coroutine(coroutine)

    def _send_read(self, request: Request[Reply]) -> Reply:
        return self._run_coroutine(self._connection.send_read(request))

    def _send_write(self, request: Request[Reply]) -> Reply:
        return self._run_coroutine(self._connection.send_write(request))

    def _download_version(self, model: str, version: int | str) -> tuple[Version, "Model"]:
        with delay_forks():
            from dualgap.client.downloads import download_model

        return self._run_coroutine(download_model(self._connection, model, str(version)))

    def _add_job_specification(self, options: ReadOptions, job: JobOptions) -> ReadOptions:
        """The validation dataset supplies the features, but not the targets of sparse rows."""
        model = job.model if job.warm_start else None
        options = self._add_specification(options, job.datasets, model)
        if job.datasets or not job.validation_dataset:
            return options
        training = options.dataset_specification or FeatureSpecification()
        holdout = self._add_specification(options, [job.validation_dataset]).dataset_specification
        if holdout and (holdout.target_columns or training.target_columns):
            targets = training.target_columns or TargetColumns(DEFAULT_LABEL_COLUMN, None)
            holdout = structs.replace(holdout, target_columns=targets)
        if holdout and training.vector_column and not holdout.vector_column:
            holdout = structs.replace(holdout, vector_column=training.vector_column)
        return structs.replace(options, dataset_specification=holdout)

    def _add_specification(
        self, options: ReadOptions, datasets: Iterable[str], model: str | None = None
    ) -> ReadOptions:
        """Read files like the first of datasets that exists, or else like model's rows."""
        for name in datasets:
            with suppress(NotFoundError):
                return structs.replace(
                    options, dataset_specification=self.get_dataset(name).specification
                )
        if model is not None:
            with delay_forks():
                from dualgap.node.stored_models import read_weight_index

            with suppress(NotFoundError):
                version = self.get_version(model)
                self._connection.blobs.server_set = self._send_read(GetServerSet())
                index = self._run_coroutine(read_weight_index(self._connection.blobs, version))
                return structs.replace(options, dataset_specification=index.specification)
        return options

    def _inherit_hashing_version(
        self, options: ReadOptions, sources: Sequence[Source]
    ) -> ReadOptions | None:
        """Return other options if the sources must be described again with an earlier version."""
        if not sources:
            return None
        specification = sources[0].description.specification
        lookup = find_inherited_version(self._connection, specification, options)
        version = self._run_coroutine(lookup)
        return structs.replace(options, hashing_version=version) if version else None

    @contextmanager
    def _open_local_files(
        self, paths: Sequence[AnyLocation], options: ReadOptions
    ) -> Iterator[tuple[list[Source], LocalFiles]]:
        local_files = LocalFiles(options)
        try:
            self._run_coroutine(local_files.describe_files(paths))
            yield local_files.create_sources(self._connection.blobs), local_files
        finally:
            self._loop.run_coroutine(local_files.close())
