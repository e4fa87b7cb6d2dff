"""The leader's changes to datasets, jobs, models and nodes."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from dualgap.coordinator.jobs.job_planning import read_stored_index, write_initial_manifest
from dualgap.coordinator.jobs.row_selection import RowSelector, SelectedDatasets
from dualgap.coordinator.state.change_log import log_change
from dualgap.coordinator.state.releases import plan_release
from dualgap.coordinator.state.root_writer import Transition
from dualgap.coordinator.state.term import Term
from dualgap.coordinator.submission_queue import PENDING_SECONDS
from dualgap.errors import (
    ConflictError,
    ExpiredWriteSequenceError,
    InvalidInputError,
    LostRecordError,
    NotFoundError,
    UnavailableError,
)
from dualgap.ingest.job_overlaps import describe_overlap
from dualgap.operations.dataset_evaluation import validate_dataset
from dualgap.protocol import api, snapshots, transitions
from dualgap.protocol.candidates import get_candidate_options, list_candidates
from dualgap.protocol.records import (
    Candidate,
    Dataset,
    Job,
    JobArchive,
    JobOptions,
    Root,
    RoundHistory,
    Version,
)
from dualgap.protocol.validation import validate_name, validate_options
from dualgap.rows.feature_presence import Feature
from dualgap.runtime.concurrency import Notifier, run_blocking, start_shared_task
from dualgap.runtime.tasks import TaskCache, TaskSet
from dualgap.schema.specification import (
    FeatureSpecification,
    merge_specifications,
)
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex
from dualgap.training.planning import compute_weight_sum
from dualgap.transport.frames import ERROR, REPLY
from dualgap.transport.messages import decode_response, encode_error

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
# These limits keep the root, which every round rewrites, small.
MAX_RECENT_ROUNDS = 64
MAX_ARCHIVED_JOBS = 500
# A lost archive may become readable again, so it is replaced only for this many finished jobs.
MAX_UNARCHIVED_JOBS = 16
# A dataset also keeps each older selector with which a retry would select another partition.
RETAINED_SELECTOR_COUNT = 256
MAX_CACHED_OVERLAP_COUNT = 32


def _record_response(root: Root, request: api.Change[Any], kind: int, body: bytes) -> Root:
    names = request.list_changed_names()
    return transitions.record_response(root, request.request_id, kind, body, names)


def _describe_target(index: WeightIndex) -> str:
    label_column = index.specification.get_label_column()
    return f"label_column={label_column!r} and loss={index.objective.loss!r}"


def _find_equal_job(
    root: Root, options: JobOptions, partition_digests: dict[str, str]
) -> str | None:
    """Return the id of the active job that differs from a new one in nothing else."""
    for job in root.jobs:
        if job.is_active and partition_digests.items() <= job.partition_digests.items():
            with contextlib.suppress(ConflictError):
                transitions.require_same_options(job, replace(options, job_id=job.options.job_id))
                return job.options.job_id
    return None


class Operations:
    """Call each method through run_exclusively: it relies on datasets and idle models not changing
    between its reads and its commit.
    """

    def __init__(self, term: Term) -> None:
        self._term = term
        self._reader = term.reader
        self._writer = term.writer
        self._lock = asyncio.Lock()
        self.restores = Notifier()
        self.row_selector = RowSelector(term)
        self._overlaps = TaskCache[object, str](MAX_CACHED_OVERLAP_COUNT)
        # By dataset, all datasets of the last job on it. Each change starts their comparison.
        self._job_datasets: dict[str, tuple[str, ...]] = {}
        self._preparations = TaskSet()

    async def run_exclusively(self, operation: Callable[[], Awaitable[Result]]) -> Result:
        """Run operation to its end, even if the caller is cancelled."""

        async def run_operation() -> Result:
            async with self._lock:
                return await operation()

        return await asyncio.shield(start_shared_task(run_operation()))

    async def apply_once(
        self, request: api.Change[Any], handler: Callable[[Any], Awaitable[Any]]
    ) -> Any:
        """Run handler, or repeat the committed response to an earlier copy of request.

        A refusal and a change without effect are committed too, because a delayed copy could
        otherwise succeed in a later state.
        """
        root = self._writer.root
        if response := root.responses.get(request.request_id):
            # A job is large and can be read, so the root stores only the id of an attached one.
            match request:
                case (
                    api.SubmitJob(options=JobOptions(job_id=job_id)) | api.CancelJob(job_id=job_id)
                ) if response[0] == REPLY:
                    return await self._reader.read_job(
                        root, msgspec.msgpack.decode(response[1]) or job_id
                    )
            return decode_response(request, *response)
        transitions.require_recent_request(root, request)
        with log_change(request):
            try:
                return await handler(request)
            except InvalidInputError as error:
                if self._term.is_error_transient(error):
                    raise UnavailableError(str(error)) from error
                body = encode_error(error)
                await self._writer.commit_change(
                    lambda root: _record_response(root, request, ERROR, body)
                )
                raise

    async def add_partitions(self, request: api.AddPartitions) -> None:
        validate_name("dataset", request.dataset)
        root = self._writer.root
        dataset = Dataset(request.specification, ())
        if request.dataset in root.datasets:
            dataset = await self._reader.read_dataset(root, request.dataset)
        owner = f"dataset {request.dataset!r}"
        specification = merge_specifications(
            [(owner, dataset.specification), ("import", request.specification)]
        )
        partitions = {part.identity: part for part in (*dataset.partitions, *request.partitions)}
        identities = partitions.keys() if request.identities is None else request.identities
        if not partitions.keys() >= set(identities):
            raise NotFoundError(f"partitions of {owner} were deleted during the import")
        ordered = tuple(partitions[identity] for identity in identities)
        updated = replace(dataset.extend_specification(specification), partitions=ordered)
        if request.identities is not None:
            updated = replace(updated, snapshot=request.snapshot)
        if request.expiry:
            min_interval, seconds, expired_files = request.expiry
            updated = replace(
                updated,
                min_interval=min_interval,
                window_seconds=seconds,
                expired_files=expired_files,
                future_interval=request.future_interval,
            )
        updated = replace(updated, column_history=request.column_history or updated.column_history)
        # An unchanged record is stored too, because the cache can hide that it is lost.
        if updated.partitions or updated != dataset:
            await self._store_dataset(request, updated, request.write_sequence)
        else:
            await self._commit_request(request, lambda root: root)

    async def delete_dataset(self, request: api.DeleteDataset) -> None:
        root, name = self._writer.root, request.dataset
        if name not in root.datasets and transitions.was_deleted(root, ("dataset", name)):
            await self._commit_request(request, lambda root: root)
            return
        dataset = Dataset(FeatureSpecification(), ())
        # The deletion of a whole dataset does not need its record, which may be lost.
        if request.identities is not None or name not in root.datasets:
            dataset = await self._reader.read_dataset(root, name)
        deleted = set(request.identities or ())
        partitions = tuple(part for part in dataset.partitions if part.identity not in deleted)
        dataset.require_complete_snapshot(name, partitions)
        identities = {partition.identity for partition in partitions}
        recent_selectors = set(list(dataset.used_selectors)[-RETAINED_SELECTOR_COUNT:])
        selectors = {
            selector: unselected
            for selector, unselected in dataset.used_selectors.items()
            if selector not in request.used_selectors
            and (selector in recent_selectors or identities.intersection(unselected))
        }
        dataset = replace(
            dataset, partitions=partitions, used_selectors=selectors | request.used_selectors
        )
        with self._writer.hold_write_sequence() as write_sequence:
            await self._store_dataset(request, dataset, write_sequence)

    async def prepare_submission(self, request: api.SubmitJob) -> None:
        """Compare and select the rows for submit_job. Call this outside run_exclusively."""
        options, root = request.options, self._writer.root
        with contextlib.suppress(InvalidInputError):  # submit_job commits the refusal.
            if options.datasets and not await self._reader.find_job(root, options.job_id):
                await self._refuse_overlaps(root, options)
                if options.has_selection:
                    await self.row_selector.poll_selection(options, PENDING_SECONDS)

    async def submit_job(self, request: api.SubmitJob) -> Job:
        options, root = request.options, self._writer.root
        start_time = self._term.context.get_monotonic_time()
        validate_options(options)
        if not options.datasets:
            raise InvalidInputError("a job needs at least one dataset")
        if job := await self._reader.find_job(root, options.job_id):
            transitions.require_same_options(job, options)
            await self._commit_request(request, lambda root: root)
            return job
        partition_digests = await self._compute_partition_digests(options)
        if request.attach and (job_id := _find_equal_job(root, options, partition_digests)):
            # This also excludes a delayed cancellation of that job.
            request = replace(request, options=replace(options, job_id=job_id))
            root = await self._commit_request(
                request, lambda root: root, get_reply=lambda _: job_id
            )
            return await self._reader.read_job(root, job_id)
        transitions.require_unprotected_model(root, options.model)
        transitions.require_idle_model(root, options.model)
        await self._refuse_overlaps(root, options)
        try:
            async with self.row_selector.open_datasets(root, options) as selected:
                job = await self._add_job(root, request, selected, partition_digests, start_time)
        except (InvalidInputError, ExpiredWriteSequenceError):
            self.row_selector.release_rows(options.model)
            raise
        self.row_selector.release_rows(options.model)
        return job

    async def _add_job(
        self,
        root: Root,
        request: api.SubmitJob,
        selected: SelectedDatasets,
        partition_digests: dict[str, str],
        start_time: float,
    ) -> Job:
        options = first_options = request.options
        source = transitions.find_certified_version(root, options.model)
        source = source if options.warm_start else None
        datasets = {name: selected.datasets[name] for name in options.datasets}
        candidates: tuple[Candidate, ...] = ()
        held_datasets = {}
        if (name := options.validation_dataset) is not None:
            specification = merge_specifications(
                (f"dataset {key!r}", datasets[key].specification) for key in options.datasets
            )
            trained = set[Feature]().union(*map(Dataset.list_present_features, datasets.values()))
            specification = specification.select_features(trained)
            validate_dataset(name, selected.datasets[name], specification, options.loss)
            intervals = await self._term.read_interval_summaries(datasets.values())
            weight_sum = await run_blocking(compute_weight_sum, options, datasets, intervals)
            candidates = list_candidates(options, weight_sum)
            first_options = get_candidate_options(options, candidates[0])
            held_datasets = {key: root.datasets[key] for key in (*datasets, name)}
        with self._writer.hold_write_sequence() as write_sequence:
            for key in held_datasets:
                if selected.datasets[key] != await self._reader.read_dataset(root, key):
                    record = selected.datasets[key]
                    held_datasets[key] = await self._put_record(record, write_sequence)
            head, gap = await write_initial_manifest(
                self._term, first_options, datasets, source, write_sequence
            )
            new_job = Job(
                replace(options, gap=gap),
                head=head,
                submitted_at=self._term.context.get_wall_time(),
                first_version=transitions.get_model(root, options.model).next_version,
                warm_start_version=source.version if source else None,
                has_default_gap=options.gap is None,
                candidates=candidates,
                datasets=held_datasets,
                partition_digests=partition_digests,
                snapshots=tuple(item.snapshot for item in datasets.values() if item.snapshot),
                unmatched_values=selected.unmatched_values or msgspec.UNSET,
            )
            self._term.submission_times[options.job_id] = start_time
            if options.model in self._term.deleted_models:
                self._term.deleted_models.remove(options.model)
            await self._commit_request(
                request,
                lambda root: transitions.add_job(root, new_job),
                selected.write_sequence or write_sequence,
            )
        logger.info("job_submitted job=%s model=%s", options.job_id, options.model)
        return new_job

    async def cancel_job(self, request: api.CancelJob) -> Job:
        job = await self._reader.read_job(self._writer.root, request.job_id)
        if job.is_active:
            await self._term.finish_job(job, "cancelled", "cancelled by a user")
        await self._commit_request(request, lambda root: root)
        return await self._reader.read_job(self._writer.root, request.job_id)

    async def promote_version(self, request: api.PromoteVersion) -> Version:
        source = request.source_model, request.selector, self._term.context.get_wall_time()
        transition = (
            await plan_release(self._term, request)
            if request.if_newer
            else lambda root: transitions.promote_version(root, request.model, *source)
        )
        return await self._commit_version(request, transition, request.model)

    async def add_version(self, request: api.AddVersion) -> Version:
        version, now = request.version, self._term.context.get_wall_time()
        return await self._commit_version(
            request,
            lambda root: transitions.add_version(root, version.model, version, now),
            version.model,
            write_sequence=request.write_sequence,
        )

    async def pin_version(self, request: api.PinVersion) -> Version:
        arguments = request.model, request.selector, request.is_pinned

        def get_reply(root: Root) -> Version:
            return transitions.get_pin_target(root, *arguments)

        root = await self._commit_request(
            request, lambda root: transitions.pin_version(root, *arguments), get_reply=get_reply
        )
        return get_reply(root)

    async def configure_model(self, request: api.ConfigureModel) -> None:
        arguments = request.model, request.is_protected, request.retained_count
        await self._commit_request(
            request, lambda root: transitions.configure_model(root, *arguments)
        )

    async def delete_model(self, request: api.DeleteModel) -> None:
        await self._commit_request(
            request,
            lambda root: transitions.delete_model(root, request.model, request.is_temporary),
        )
        if request.model not in self._term.deleted_models:
            self._term.deleted_models.append(request.model)

    async def drain_node(self, request: api.DrainNode) -> None:
        node_ids = set(self._writer.root.drained_nodes)
        if request.node_id not in node_ids | self._term.registry.list_known_nodes().keys():
            raise NotFoundError(f"node {request.node_id!r} does not exist")
        node_ids.discard(request.node_id)
        if request.is_draining:
            node_ids.add(request.node_id)
        drained_nodes = tuple(sorted(node_ids))
        await self._commit_request(request, lambda root: replace(root, drained_nodes=drained_nodes))

    async def restore_root(self, request: snapshots.RestoreRoot) -> None:
        await self._commit_request(
            request,
            lambda root: snapshots.restore_root(root, request.source),
            request.write_sequence,
        )
        self.restores.notify_waiters()

    async def archive_jobs(self) -> None:
        """Move old rounds and finished jobs from the root to blobs."""
        for job in self._writer.root.jobs:
            if len(job.recent_rounds) > (MAX_RECENT_ROUNDS if job.is_active else 0):
                await self._archive_rounds(job)
        root = self._writer.root
        finished = tuple(job for job in root.jobs if not job.is_active and not job.recent_rounds)
        if not finished:
            return
        try:
            jobs = await self._reader.require_archived_jobs(root) + finished
        except LostRecordError:
            if len(finished) < MAX_UNARCHIVED_JOBS:
                return
            jobs = finished
        with self._writer.hold_write_sequence() as write_sequence:
            digest = await self._put_record(JobArchive(jobs[-MAX_ARCHIVED_JOBS:]), write_sequence)

            def remove_jobs(root: Root) -> Root:
                remaining = tuple(job for job in root.jobs if job not in finished)
                return replace(root, jobs=remaining, job_archive=digest)

            await self._writer.commit_change(remove_jobs, write_sequence)
        for job in finished:
            self._term.submission_times.pop(job.options.job_id, None)

    async def _refuse_overlaps(self, root: Root, options: JobOptions) -> None:
        if message := await self._describe_overlap(root, options.datasets):
            raise InvalidInputError(message)
        self._job_datasets |= dict.fromkeys(options.datasets, options.datasets)

    async def _describe_overlap(self, root: Root, names: tuple[str, ...]) -> str:
        datasets = {name: await self._reader.read_dataset(root, name) for name in names}
        key = tuple((name, root.datasets[name]) for name in datasets)
        describe = functools.partial(describe_overlap, self._term.blobs, datasets)
        return await self._overlaps.get_result(key, describe)

    async def _compute_partition_digests(self, options: JobOptions) -> dict[str, str]:
        """Omit a temporary dataset that an earlier submission has deleted. Others must exist."""
        root, digests = self._writer.root, {}
        for name in filter(None, (*options.datasets, options.validation_dataset)):
            if name in root.datasets or not name.startswith(f"{api.TEMPORARY_DATASET_PREFIX}."):
                dataset = await self._reader.read_dataset(root, name)
                digests[name] = dataset.compute_partition_digest()
        return digests

    async def _archive_rounds(self, job: Job) -> None:
        # The last round of an active job stays in the root, because it still receives its gap.
        last_round = job.round_count - job.is_active
        rounds = transitions.sample_rounds(await self._reader.read_rounds(job), last_round)
        with self._writer.hold_write_sequence() as write_sequence:
            digest = await self._put_record(RoundHistory(rounds), write_sequence)
            await self._writer.commit_change(
                lambda root: transitions.set_history(root, job.options.job_id, digest, last_round),
                write_sequence,
            )

    async def _store_dataset(
        self, request: api.AddPartitions | api.DeleteDataset, dataset: Dataset, write_sequence: int
    ) -> None:
        """Commit dataset under request's name. A dataset without partitions is removed."""
        name, datasets = request.dataset, dict(self._writer.root.datasets)
        if dataset.partitions:
            datasets[name] = await self._put_record(dataset, write_sequence)
        else:
            del datasets[name]

        def set_datasets(root: Root) -> Root:
            root = replace(root, datasets=datasets)
            return (
                root if name in datasets else transitions.record_deletion(root, ("dataset", name))
            )

        root = await self._commit_request(request, set_datasets, write_sequence)
        if name not in datasets:
            self._job_datasets.pop(name, None)
        elif names := self._job_datasets.get(name):
            self._preparations.start_background_task(self._describe_overlap(root, names))

    async def _commit_version(
        self,
        request: api.Change[Version],
        transition: Transition,
        model: str,
        write_sequence: int | None = None,
    ) -> Version:
        """Commit transition, and reply with the latest version of model."""
        get_reply = functools.partial(transitions.get_version, model=model, selector="latest")
        if transitions.get_model(self._writer.root, model).is_protected:
            if write_sequence is not None:  # Otherwise expired weights would count as missing.
                transitions.validate_write_sequence(self._writer.root, write_sequence)
            transition = await self._guard_target(transition, model)
        return get_reply(await self._commit_request(request, transition, write_sequence, get_reply))

    async def _guard_target(self, transition: Transition, model: str) -> Transition:
        """Refuse transition if the version that it publishes has another label or loss than model.

        The result publishes only the checked version, because a job can change a source meanwhile.
        """
        root = self._writer.root
        latest = transitions.get_version(root, model, "latest")
        certified = [item for item in root.models[model].versions if item.certified]
        checked = transitions.get_version(transition(root), model, "latest")
        expected = actual = _describe_target((await read_stored_index(self._term, checked))[1])
        for served in reversed(certified or [latest]):
            with suppress(LostRecordError):  # A new version is the remedy for lost weights.
                expected = _describe_target((await read_stored_index(self._term, served))[1])
                break
        if actual != expected:
            raise ConflictError(
                f"model {model!r} is protected and has {expected}, but the new version has "
                f"{actual}; to replace it, run `dualgap model unprotect {model}`"
            )

        def publish_checked_version(root: Root) -> Root:
            root = transition(root)
            if transitions.get_version(root, model, "latest").weights != checked.weights:
                raise UnavailableError("the source model changed during the promotion; retry")
            return root

        return publish_checked_version

    async def _commit_request(
        self,
        request: api.Change[Any],
        transition: Transition,
        write_sequence: int | None = None,
        get_reply: Callable[[Root], object] = lambda root: None,
    ) -> Root:
        """Commit transition together with the reply to request."""

        def apply_request(root: Root) -> Root:
            updated = transition(root)
            body = msgspec.msgpack.encode(get_reply(updated))
            return _record_response(updated, request, REPLY, body)

        return await self._writer.commit_change(apply_request, write_sequence)

    async def _put_record(self, record: msgspec.Struct, write_sequence: int) -> Digest:
        return await self._term.put_record(record, write_sequence)
