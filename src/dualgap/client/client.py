"""The synchronous interface to a cluster.

Methods import the modules that need Numba when they are called, so that a program that only reads
status or versions starts quickly.
"""

import re
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from contextlib import suppress
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from msgspec import structs

from dualgap.client.backups.store import Backup, BackupStore
from dualgap.client.backups.transfers import create_backup, restore_backup
from dualgap.client.datasets.accepted_overlaps import accept_overlap
from dualgap.client.datasets.deletions import DeletionResult, delete_partitions
from dualgap.client.datasets.imports import ImportOptions, import_sources
from dualgap.client.datasets.local_sources import LocalFiles
from dualgap.client.datasets.row_identities import wait_for_row_identities
from dualgap.client.datasets.selections import warn_of_absent_columns
from dualgap.client.datasets.sources import Listing
from dualgap.client.datasets.submissions import find_job, submit_with_sources
from dualgap.client.datasets.table_mirrors import get_snapshot
from dualgap.client.datasets.worker_sources import WorkerFiles
from dualgap.client.jobs import (
    NamedSpecification,
    adapt_holdout_specification,
    add_condition_columns,
    combine_features,
    create_job_options,
    get_certified_version,
    refuse_sampled_extra_label,
    select_extra_label,
    warn_of_unmatched_values,
)
from dualgap.client.session.connection import Connection
from dualgap.client.session.loop_thread import LoopThread
from dualgap.errors import InvalidInputError, NotFoundError
from dualgap.files.locations import AnyLocation, list_locations
from dualgap.protocol import api
from dualgap.protocol.import_decision import ImportResult, ImportRules, MissingAction
from dualgap.protocol.records import Dataset, Job, JobOptions, ModelRecord, Partition, Version
from dualgap.runtime.fork_locks import delay_forks
from dualgap.runtime.output_files import validate_model_suffix
from dualgap.schema.conditions import RowQuery, parse_conditions
from dualgap.schema.durations import parse_duration
from dualgap.schema.specification import (
    FeatureSpecification,
    ReadOptions,
)
from dualgap.storage.placement import GetServerSet
from dualgap.transport.calls import Reply, Request

if TYPE_CHECKING:
    from dualgap.client.models.audits import AuditReport
    from dualgap.client.prediction_server import PredictionServer
    from dualgap.model.linear_model import Model
    from dualgap.rows.sparse_rows import Rows

AnyPath = str | PathLike[str]
ProgressCallback = Callable[[api.JobStatus], None]
DEFAULT_READ_OPTIONS = ReadOptions()
IDENTITY_PATTERN = re.compile(r"[0-9a-f]{32}-\S+")
DEFAULT_SERVING_ADDRESS = "127.0.0.1:7410"
JOB_POLL_SECONDS = 1.0
# A job resumes after a restart of the whole cluster, so waiting for it outlasts one.
DEFAULT_JOB_RETRY_TIMEOUT = 300.0


def _parse_window(window: str | None) -> int | None:
    return None if window is None else parse_duration("--window", window)


class Client:
    """A thread-safe connection to the coordinators at cluster, one URL or several.

    A call fails over between the URLs, and raises UnavailableError if none has answered within
    retry_timeout seconds: by default 15, or 300 while waiting for a job. The call may have taken
    effect, but at most once. A repetition is a new call on the current state: train_model needs a
    job_id to attach to a finished job. A version is a number, "latest" or "certified".
    """

    def __init__(
        self,
        cluster: str | Sequence[str],
        *,
        tls_directory: AnyPath | None = None,
        retry_timeout: float | None = None,
    ) -> None:
        tls_path = None if tls_directory is None else Path(tls_directory)
        self._cluster, self._tls_directory = cluster, tls_path and tls_path.absolute()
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
        missing: MissingAction | None = None,
        overwrite: bool = False,
        append: bool = False,
        window: str | None = None,
        dry_run: bool = False,
        snapshot: int | None = None,
    ) -> ImportResult:
        """Run `dualgap import`: add the files whose rows dataset lacks, all in one commit.

        expected_partitions, the dataset's final size, only affects the size of blocks. With
        on_workers, files are paths in the workers' import directories. A refusal by the rules for
        replace, missing, overwrite and append raises ConflictError, and changes nothing.
        window, such as "168h", lets the older rows of a dataset with a time_column expire.
        files may be one Delta Lake or Iceberg table, whose version or snapshot id is snapshot.
        """
        if missing and not (on_workers and replace):
            raise InvalidInputError("--missing requires --on-workers and --replace")
        connection, paths = self._connection, list_locations(files)
        options = ImportOptions(
            negative_sampling_rate,
            expected_partitions,
            read_options.max_invalid_rows,
            ImportRules(replace, missing, overwrite, append, _parse_window(window)),
            dry_run,
        )
        # An empty directory may be a volume that is not mounted, whose rows replace would delete.
        local_files = LocalFiles(read_options, snapshot, allow_empty=not replace)
        worker_files = WorkerFiles(connection, paths, snapshot)

        async def list_sources(
            specification: FeatureSpecification | None,
            expired_keys: frozenset[int],
            stored: Sequence[Partition],
        ) -> Listing:
            specification = specification or read_options.dataset_specification
            file_options = structs.replace(read_options, dataset_specification=specification)
            if on_workers:
                return await worker_files.list_sources(file_options, expired_keys, stored)
            await local_files.describe_files(paths, file_options, expired_keys, stored)
            return local_files.create_listing(connection.blobs)

        try:
            return self._run_coroutine(import_sources(connection, dataset, list_sources, options))
        finally:
            self._run_coroutine(local_files.close())

    def import_table(
        self,
        dataset: str,
        table: Any,
        read_options: ReadOptions = DEFAULT_READ_OPTIONS,
        *,
        name: str | None = None,
        negative_sampling_rate: float = 1.0,
        replace: bool = False,
        overwrite: bool = False,
        append: bool = False,
        window: str | None = None,
        dry_run: bool = False,
        snapshot: int | None = None,
    ) -> ImportResult:
        """Add a DataFrame of pandas or Polars, a dict of columns, or an Arrow table or stream.

        It becomes one partition, as its Parquet file would with import_files, and passes through
        such a file in the temporary directory. name stands for that file's path, so overwrite needs
        it. table may also be a Table of pyiceberg, a DeltaTable or the path of either, to which
        snapshot applies.
        """
        if hasattr(table, "metadata_location"):
            table = table.metadata_location
        elif hasattr(table, "table_uri"):
            snapshot = table.version() if snapshot is None else snapshot
            table = f"{table.table_uri.rstrip('/')}/_delta_log"
        if isinstance(table, str | PathLike):
            return self.import_files(
                dataset,
                table,
                read_options,
                negative_sampling_rate=negative_sampling_rate,
                replace=replace,
                overwrite=overwrite,
                append=append,
                window=window,
                dry_run=dry_run,
                snapshot=snapshot,
            )
        with delay_forks():
            from dualgap.client.datasets.frames import import_frame, read_specification, save_frame

        get_snapshot(None, snapshot)
        if overwrite and not name:
            raise InvalidInputError("overwrite needs the name of the partition to replace")
        options = ImportOptions(
            negative_sampling_rate,
            max_invalid_rows=read_options.max_invalid_rows,
            rules=ImportRules(replace, None, overwrite, append, _parse_window(window)),
            dry_run=dry_run,
        )
        with save_frame(
            table, name, lambda: self._run_coroutine(read_specification(self._connection, dataset))
        ) as path:
            return self._run_coroutine(
                import_frame(self._connection, dataset, path, name, read_options, options)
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
            from dualgap.rows.matrices import create_rows

        rows = create_rows(matrix, labels, sample_weight, offsets)
        return self.import_rows(dataset, {name: rows}, np.shape(matrix)[1])

    def import_rows(
        self, dataset: str, partitions: Mapping[str, "Rows"], feature_count: int
    ) -> ImportResult:
        """Add partitions, keyed by name, that are already in the internal row format."""
        with delay_forks():
            from dualgap.client.datasets.memory_sources import open_rows

        sources = open_rows(self._connection.blobs, partitions, feature_count)
        return self._run_coroutine(
            import_sources(self._connection, dataset, Listing(sources), ImportOptions())
        )

    def list_datasets(self) -> dict[str, Dataset]:
        return self._send_read(api.ListDatasets())

    def get_dataset(self, dataset: str) -> Dataset:
        return self._send_read(api.GetDataset(dataset))

    def delete_dataset(
        self, dataset: str, identities: Sequence[str] | None = None, *, dry_run: bool = False
    ) -> DeletionResult | None:
        """Delete the partitions with the given identities, or the dataset. Jobs keep their rows.

        With dry_run, return what would be deleted instead.
        """
        identities = [identities] if isinstance(identities, str) else identities
        request = api.DeleteDataset(dataset, None if identities is None else tuple(identities))
        for identity in request.identities or ():
            if not IDENTITY_PATTERN.fullmatch(identity):
                raise InvalidInputError(
                    f"{identity!r} is not a partition's identity; delete_partitions accepts names"
                )
        if dry_run:
            return self.delete_partitions(dataset, identities, dry_run=True)
        self._send_write(request)
        return None

    def delete_partitions(
        self,
        dataset: str,
        selectors: Sequence[str] | None = None,
        keep_last: int | None = None,
        *,
        dry_run: bool = False,
    ) -> DeletionResult:
        """Run `dualgap dataset delete`. selectors are the arguments of --partition."""
        selectors = [selectors] if isinstance(selectors, str) else selectors
        return self._run_coroutine(
            delete_partitions(self._connection, dataset, selectors, keep_last, dry_run)
        )

    def accept_overlap(
        self, dataset: str, selectors: Sequence[str] | None = None
    ) -> tuple[Partition, ...]:
        """Run `dualgap dataset accept-overlap`, and return the partitions that it applies to."""
        selectors = [selectors] if isinstance(selectors, str) else selectors
        return self._run_coroutine(accept_overlap(self._connection, dataset, selectors))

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
            self._run_coroutine(wait_for_row_identities(self._connection, options.datasets))
            self._run_coroutine(warn_of_absent_columns(self._connection, options))
            return warn_of_unmatched_values(self._send_write(api.SubmitJob(options, attach)))
        read_options = add_condition_columns(
            self._add_job_specification(read_options, options), options
        )
        read_options, options = select_extra_label(read_options, options)
        read_options = self._add_job_hashing_version(read_options, options.job_id)
        if not options.datasets:
            refuse_sampled_extra_label(read_options, negative_sampling_rate)
        files, previous_partitions = list_locations(files), tuple[Partition, ...]()
        if options.warm_start:
            with suppress(NotFoundError):
                previous_partitions = self.read_trained_partitions(self.get_version(options.model))
        local_files = LocalFiles(read_options)
        try:
            self._run_coroutine(local_files.describe_files(files))
            job = self._run_coroutine(
                submit_with_sources(
                    self._connection,
                    options,
                    local_files.create_listing(self._connection.blobs),
                    negative_sampling_rate,
                    read_options.max_invalid_rows,
                    attach,
                    previous_partitions,
                )
            )
            return warn_of_unmatched_values(job)
        finally:
            self._run_coroutine(local_files.close())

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
        self,
        model: str,
        source_model: str,
        version: int | str = "certified",
        *,
        if_newer: bool = False,
    ) -> Version:
        """Publish a certified version of source_model as the next version of model.

        With if_newer, return model's latest version instead if the source has older rows, or if it
        would undo a rollback.
        """
        return self._send_write(api.PromoteVersion(model, source_model, str(version), if_newer))

    def pin_version(self, model: str, version: int | str, is_pinned: bool = True) -> Version:
        """Exempt a certified version from retention, or with is_pinned=False subject it again."""
        return self._send_write(api.PinVersion(model, str(version), is_pinned))

    def upload_model(self, model: str, path: AnyPath) -> Version:
        """Publish an exported model as the next version of model, without rows or duals."""
        with delay_forks():
            from dualgap.client.models.uploads import upload_model
            from dualgap.model.model_file import load_model

        return self._run_coroutine(upload_model(self._connection, model, load_model(Path(path))))

    def list_models(self) -> dict[str, ModelRecord]:
        return self._send_read(api.ListModels())

    def protect_model(self, model: str, is_protected: bool = True) -> None:
        """Refuse deletion, training, and a new version with another label column or loss."""
        self._send_write(api.ConfigureModel(model, is_protected=is_protected))

    def retain_versions(self, model: str, count: int) -> None:
        """Keep the weights of model's last count certified versions, without their rows."""
        self._send_write(api.ConfigureModel(model, retained_count=count))

    def delete_model(self, model: str, *, is_temporary: bool = False) -> None:
        """Delete all versions. Later versions of the same name continue their numbering.

        is_temporary also deletes the version counter, for a name that is never used again.
        """
        self._send_write(api.DeleteModel(model, is_temporary))

    def download_model(self, model: str, version: int | str = "certified") -> "Model":
        return self._download_version(model, version)[1]

    def read_trained_partitions(self, version: Version) -> tuple[Partition, ...]:
        """Return the partitions that a retained version was trained on. A loaded one has none."""
        with delay_forks():
            from dualgap.client.models.downloads import read_trained_partitions

        return self._run_coroutine(read_trained_partitions(self._connection, version))

    def export_model(self, model: str, path: AnyPath, version: int | str = "certified") -> Version:
        """Atomically write a file or a URI whose suffix is .npz, .sparse, .parquet or .onnx."""
        with delay_forks():
            from dualgap.files.locations import parse_location
            from dualgap.model.model_file import save_model

        validate_model_suffix(Path(parse_location(path).name))
        exported, downloaded = self._download_version(model, version)
        save_model(path, downloaded)
        return exported

    def serve_model(
        self,
        model: str,
        listen: str = DEFAULT_SERVING_ADDRESS,
        *,
        advertise: str | None = None,
        insecure: bool = False,
    ) -> "PredictionServer":
        """Run `dualgap serve` in background threads, until the result is closed."""
        with delay_forks():
            from dualgap.client.prediction_server import PredictionServer
            from dualgap.client.reader import ModelReader

        def create_reader() -> ModelReader:
            timeout = self._connection.retry_timeout
            return ModelReader(
                self._cluster, model, tls_directory=self._tls_directory, retry_timeout=timeout
            )

        return PredictionServer(create_reader, listen, advertise, self._tls_directory, insecure)

    def audit_version(
        self, model: str, version: int | str = "latest", *, on_workers: bool = False
    ) -> "AuditReport":
        """Recompute a version and its gap from stored rows and duals, here or on the workers."""
        with delay_forks():
            from dualgap.client.models.audits import audit_version

        return self._run_coroutine(audit_version(self._connection, model, str(version), on_workers))

    def evaluate_version(
        self,
        model: str,
        dataset: str,
        version: int | str = "certified",
        calibration_bins: int | None = None,
        *,
        label_column: str | None = None,
        where: Mapping[str, Any] | Sequence[str] | None = None,
        group_by: str | None = None,
    ) -> dict[str, Any]:
        """Return the version's number and its metrics on dataset, which workers compute.

        label_column defaults to the model's. where and group_by refer to attribute columns.
        """
        with delay_forks():
            from dualgap.client.models.evaluation import evaluate_version

        query = RowQuery(label_column, parse_conditions(where), group_by)
        return self._run_coroutine(
            evaluate_version(
                self._connection, model, str(version), dataset, calibration_bins, query
            )
        )

    def create_backup(self, uri: AnyLocation, *, full: bool = False) -> Backup:
        """Run `dualgap backup`. With full, reuse no file of an earlier backup at uri."""
        return self._run_coroutine(create_backup(self._connection, BackupStore(uri), full))

    def restore_backup(self, uri: AnyLocation, backup_id: str | None = None) -> Backup:
        """Fill this empty cluster from a backup, by default the newest, or change nothing."""
        return self._run_coroutine(restore_backup(self._connection, BackupStore(uri), backup_id))

    @staticmethod
    def list_backups(uri: AnyLocation) -> list[Backup]:
        """Return the complete backups, oldest first. A damaged one is logged and omitted."""
        return BackupStore(uri).list_backups()

    @staticmethod
    def verify_backup(uri: AnyLocation, backup_id: str | None = None) -> Backup:
        """Read a backup, by default the newest, and raise if it is incomplete or corrupt."""
        return BackupStore(uri).verify_backup(backup_id)

    @staticmethod
    def prune_backups(uri: AnyLocation, keep_last: int) -> list[str]:
        """Delete all but the last keep_last complete backups, and return their ids."""
        return BackupStore(uri).prune_backups(keep_last)

    def explain_version(
        self,
        model: str,
        files: AnyLocation | Sequence[AnyLocation],
        version: int | str = "certified",
        read_options: ReadOptions = DEFAULT_READ_OPTIONS,
        *,
        top: int = 20,
    ) -> list[dict[str, Any]]:
        """Run `dualgap explain`: list the largest weights that files use, by column and value."""
        with delay_forks():
            from dualgap.scoring.explanation import explain_files

        return explain_files(files, self.download_model(model, version), read_options, top)

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Reply]) -> Reply:
        return self._loop.run_coroutine(coroutine)

    def _send_read(self, request: Request[Reply]) -> Reply:
        return self._run_coroutine(self._connection.send_read(request))

    def _send_write(self, request: Request[Reply]) -> Reply:
        return self._run_coroutine(self._connection.send_write(request))

    def _download_version(self, model: str, version: int | str) -> tuple[Version, "Model"]:
        with delay_forks():
            from dualgap.client.models.downloads import download_model

        return self._run_coroutine(download_model(self._connection, model, str(version)))

    def _add_job_hashing_version(self, options: ReadOptions, job_id: str) -> ReadOptions:
        """A known job has the default hashing version of the release that submitted it."""
        if options.hashing_version or not (
            job := self._run_coroutine(find_job(self._connection, job_id))
        ):
            return options
        with delay_forks():
            from dualgap.client.models.downloads import read_training_rows

        with suppress(NotFoundError):  # No retained version has the plan.
            rows = self._run_coroutine(read_training_rows(self._connection, job.head))
            if hashing := rows.specification.hashing:
                return structs.replace(options, hashing_version=hashing.version)
        return options

    def _add_job_specification(self, options: ReadOptions, job: JobOptions) -> ReadOptions:
        """Read files like the job's datasets, or else like its holdout and its warm start."""
        stored = combine_features(self._list_specifications(job.datasets))
        if job.warm_start and not stored:
            stored = self._find_model_specification(job.model)
        stored = stored or options.dataset_specification
        if not job.datasets and job.validation_dataset:
            for holdout in self._list_specifications([job.validation_dataset]):
                stored = adapt_holdout_specification(holdout, stored)
        return structs.replace(options, dataset_specification=stored)

    def _list_specifications(self, datasets: Iterable[str]) -> list[NamedSpecification]:
        """Omit the datasets that do not exist."""
        specifications = []
        for name in datasets:
            with suppress(NotFoundError):
                specifications.append((f"dataset {name!r}", self.get_dataset(name).specification))
        return specifications

    def _find_model_specification(self, model: str) -> FeatureSpecification | None:
        with delay_forks():
            from dualgap.checkpoints.stored_models import read_weight_index

        with suppress(NotFoundError):
            version = self.get_version(model)
            self._connection.blobs.server_set = self._send_read(GetServerSet())
            index = self._run_coroutine(read_weight_index(self._connection.blobs, version))
            return index.specification.restore_features()
        return None
