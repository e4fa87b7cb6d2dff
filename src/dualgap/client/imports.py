"""Imports sources into a dataset: all of them in one commit, or none."""

import asyncio
import dataclasses
import math
import secrets
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from dualgap.client.connection import Connection
from dualgap.client.grown_files import add_prefixes, list_copy_prefixes
from dualgap.client.import_changes import (
    ImportResult,
    Source,
    may_have_more_rows,
    plan_changes,
)
from dualgap.client.import_rebase import ImportPlan, PlanRebaser
from dualgap.client.overlapping_files import refuse_overlapping_files
from dualgap.client.partition_repair import (
    find_damaged_partitions,
    find_source_indices,
    rewrite_partition,
)
from dualgap.client.stored_copies import StoredCopies
from dualgap.client.unrecorded_columns import confirm_columns
from dualgap.client.worker_volumes import WorkerVolumes
from dualgap.concurrency import gather_results, get_loop_time, run_blocking
from dualgap.data.sampling import validate_sampling_rate
from dualgap.data.specification import (
    FeatureSpecification,
    merge_specifications,
    require_same_targets,
)
from dualgap.errors import (
    ExpiredStampError,
    InvalidInputError,
    LostRecordError,
    NotFoundError,
    UnavailableError,
)
from dualgap.ingest.stored_rows import RowComparator
from dualgap.protocol.api import (
    IMPORT_LEASE_SECONDS,
    TEMPORARY_DATASET_PREFIX,
    AddPartitions,
    Change,
    CloseImport,
    DeleteDataset,
    GetDataset,
    GetJob,
    ImportLease,
    ListDatasets,
    OpenImport,
    SubmitJob,
)
from dualgap.protocol.import_planning import (
    PartitionPlan,
    SourceDescription,
    compute_identities,
    find_known_partitions,
    plan_partitions,
)
from dualgap.protocol.records import Dataset, Job, JobOptions, Partition
from dualgap.protocol.validation import validate_count, validate_name
from dualgap.storage.digests import compute_digest
from dualgap.transport.calls import Reply

# Renewals also refresh the server set, so they are far more frequent than the lease requires.
RENEWAL_SECONDS = IMPORT_LEASE_SECONDS / 30
MAX_LEASE_COUNT = 3
MAX_TEMPORARY_IMPORT_COUNT = 8
HINT_TIMEOUT = 1.0
# A new import waits for those into its dataset that have had a conflict, at most until the timeout.
ADMISSION_POLL_SECONDS, ADMISSION_TIMEOUT = 0.25, 120.0
# Its second argument caches what it has written under the lease, for its call after a conflict.
ChangePlanner = Callable[[ImportLease, dict[Any, Any]], Coroutine[Any, Any, Change[Reply] | None]]


class SpecificationChangedError(UnavailableError):
    """The dataset was created or deleted during an import, whose files must be described again."""


class StaleListingError(UnavailableError):
    """A replacement cannot decide about a partition whose file may be newer than its listing."""


async def import_sources(
    connection: Connection,
    dataset: str,
    sources: Sequence[Source],
    negative_sampling_rate: float,
    expected_partitions: int | None,
    replaces_others: bool = False,
    max_invalid_rows: int = 0,
    validate_specification: Callable[[FeatureSpecification | None], None] = lambda _: None,
    volumes: WorkerVolumes | None = None,
    validate_deletions: Callable[[ImportResult], Awaitable[None]] | None = None,
    validate_additions: Callable[[Sequence[Partition]], Awaitable[None]] | None = None,
) -> ImportResult:
    """With replaces_others, the commit also deletes the partitions that are not among sources.

    volumes exempts those whose files may have been lost.
    validate_specification receives the specification of the dataset that the commit would change,
    validate_deletions its planned result, and validate_additions the new partitions.
    """
    validate_name("dataset", dataset)
    validate_count("expected_partitions", expected_partitions)
    validate_sampling_rate(negative_sampling_rate)
    if not sources:
        raise InvalidInputError("there are no files to import")
    descriptions = [source.description for source in sources]
    result = ImportResult((), (), ())
    comparator = RowComparator(connection.blobs)

    def plan_sources(lease: ImportLease, stored: Sequence[Partition]) -> dict[int, PartitionPlan]:
        return plan_partitions(
            descriptions,
            stored,
            negative_sampling_rate,
            expected_partitions,
            lease.stamp,
            lease.leader_address,
        )

    async def validate_plan(plan: ImportPlan, record: Dataset | None) -> FeatureSpecification:
        """Return the specification to commit."""
        specification = await confirm_columns(
            plan.dataset.specification, descriptions, plan.written, plan.result
        )
        if validate_deletions:
            await validate_deletions(plan.result)
        if validate_additions:
            await validate_additions(plan.result.added)
        if replaces_others and plan.result.list_kept_partitions():
            _get_compatible_dataset(record, dataset, descriptions, keeps_partitions=True)
        return specification

    def create_request(
        plan: ImportPlan, specification: FeatureSpecification, stamp: int
    ) -> AddPartitions:
        nonlocal result
        result = plan.result
        kept = (*result.skipped, *result.list_kept_partitions())
        kept_identities = tuple(part.identity for part in kept)
        unchanged = set(plan.dataset.partitions) - set(result.restored)
        # Also a request that adds nothing, which excludes a delayed deletion.
        return AddPartitions(
            dataset,
            specification,
            result.added,
            stamp,
            kept_identities if replaces_others or result.deleted else None,
            plan.origins,
            tuple(part for part in kept if part not in unchanged),
            volumes.create_history(plan.dataset, result.deleted) if volumes else None,
        )

    async def plan_import(lease: ImportLease, cache: dict[object, Any]) -> AddPartitions | None:
        if stale_plan := cache.pop(ImportPlan, None):
            deletes_additions = replaces_others and not volumes
            cache[PlanRebaser] = await run_blocking(
                PlanRebaser, stale_plan, sources, deletes_additions
            )
            return None
        record = await find_dataset(connection, dataset)
        validate_specification(record.specification if record else None)
        stored = _get_compatible_dataset(record, dataset, descriptions, not replaces_others)
        rebaser: PlanRebaser | None = cache.get(PlanRebaser)
        if rebaser and volumes and volumes.has_concurrent_loss(stored):
            rebaser = None
        if record and rebaser and (rebased := rebaser.rebase_plan(stored)):
            return create_request(rebased, await validate_plan(rebased, record), lease.stamp)
        cache.pop(PlanRebaser, None)
        known = find_known_partitions(descriptions, stored.partitions, negative_sampling_rate)
        # The comparisons of files run in a thread, so that the event loop can renew the lease.
        plans = await run_blocking(
            add_prefixes, plan_sources(lease, stored.partitions), sources, known, stored, volumes
        )
        keys = {index: (index, plan.prefixes) for index, plan in plans.items()}
        if indices := [index for index in plans if keys[index] not in cache]:
            writes = (sources[index].write_partition(plans[index]) for index in indices)
            cache.update(zip(map(keys.get, indices), await gather_results(writes), strict=True))
            return None
        written = [cache[key] for key in keys.values()]
        if (invalid_count := sum(part.invalid_row_count for part in written)) > max_invalid_rows:
            worst = max(written, key=lambda part: part.invalid_row_count)
            raise InvalidInputError(
                f"{invalid_count} rows are invalid, more than --max-invalid-rows "
                f"{max_invalid_rows}; {worst.name} has {worst.invalid_row_count}"
            )
        copies = StoredCopies(comparator, stored, sources, known, written)
        new = {
            index: await copies.add_predecessors(
                await copies.inherit_rows_digest(part), plan.prefixes
            )
            for (index, plan), part in zip(plans.items(), written, strict=True)
        }
        suspects = {
            index: part
            for index, part in known.items()
            if may_have_more_rows(descriptions[index], part)
        }
        if indices := [index for index in suspects if index not in cache]:
            plans = plan_sources(lease, ())
            parses = (
                sources[index].write_partition(
                    replace(plans[index], max_invalid_rows=known[index].invalid_row_count)
                )
                for index in indices
            )
            cache.update(zip(indices, await gather_results(parses), strict=True))
            return None
        for index, part in suspects.items():
            if (row_count := part.invalid_row_count - cache[index].invalid_row_count) > 0:
                raise InvalidInputError(
                    f"{descriptions[index].name}: partition {part.name!r} has this file without "
                    f"{row_count} rows that exceeded --features {part.feature_count}; delete that "
                    "partition first"
                )
        has_rows = any(part.summary.row_count for part in (*written, *known.values()))
        if not (has_rows or record):
            raise InvalidInputError(
                f"{descriptions[0].name}: neither this file nor another has a row with a positive "
                "weight"
            )
        if replaces_others and not has_rows:
            raise InvalidInputError(
                f"the files have no rows, so they cannot replace dataset {dataset!r}"
            )
        comparisons = (await run_blocking(list_copy_prefixes, sources, known, new, stored)).items()
        if pending := [key for key in comparisons if key not in cache]:
            plans = plan_sources(lease, ())
            writes = (
                sources[index].write_partition(replace(plans[index], prefixes=prefixes))
                for index, prefixes in pending
            )
            cache.update(zip(pending, await gather_results(writes), strict=True))
            return None
        lagging_copies = {
            index: (await copies.add_predecessors(cache[index, prefixes], prefixes)).predecessors
            for index, prefixes in comparisons
        }
        longer = await copies.find_longer_partitions(new, volumes, replaces_others)
        result, origins = await run_blocking(
            plan_changes,
            stored,
            sources,
            known,
            new,
            lagging_copies,
            longer,
            volumes,
            replaces_others,
        )
        import_plan = ImportPlan(stored, known, new, result, origins)
        specification = await validate_plan(import_plan, record)
        damaged = await find_damaged_partitions(connection.blobs, result.skipped)
        if unwritten := [item for item in damaged if item[0].identity not in cache]:
            source_partitions = known | new
            indices = find_source_indices([part for part, _ in unwritten], source_partitions)
            plans = plan_sources(lease, result.list_kept_partitions())
            rewrites = (
                rewrite_partition(part, rows_per_block, sources[index], plans[index])
                for (part, rows_per_block), index in zip(unwritten, indices, strict=True)
            )
            cache.update((part.identity, part) for part in await gather_results(rewrites))
            return None
        if any(cache[part.identity] == part for part, _ in damaged):
            raise ExpiredStampError("the blobs of a restored partition were lost again")
        restored = tuple(cache[part.identity] for part in result.skipped if part.identity in cache)
        skipped = tuple(cache.get(part.identity, part) for part in result.skipped)
        result = dataclasses.replace(result, skipped=skipped, restored=restored)
        cache[ImportPlan] = import_plan = dataclasses.replace(import_plan, result=result)
        return create_request(import_plan, specification, lease.stamp)

    await commit_with_lease(connection, plan_import, dataset)
    return result


async def submit_with_sources(
    connection: Connection,
    options: JobOptions,
    sources: Sequence[Source],
    negative_sampling_rate: float,
    max_invalid_rows: int,
    attach: bool = False,
) -> Job:
    """Submit a job on options.datasets and on sources, through a temporary dataset.

    A job fixes its partitions at submission, so the dataset exists only from the import's commit
    until then. Its name depends on the model and the rows. A retry therefore has equal options,
    and the model's next submission deletes a dataset that a killed client has left.
    """
    descriptions = [source.description for source in sources]
    identities = " ".join(compute_identities(descriptions, negative_sampling_rate))
    prefix = f"{TEMPORARY_DATASET_PREFIX}.{compute_digest(options.model.encode())[:16]}."
    dataset = prefix + compute_digest(identities.encode())[:16]
    known_job = await find_job(connection, options.job_id)
    limits = [max_invalid_rows, *(source.feature_count for source in descriptions)]
    if known_job and known_job.options.datasets[-1].startswith(dataset):
        dataset = known_job.options.datasets[-1]  # Releases up to 0.2.0 added no suffix.
    elif any(limits):  # Identities omit them, but they decide which rows and columns are stored.
        dataset += f".{compute_digest(repr(limits).encode())[:8]}"
    validate_additions = partial(refuse_overlapping_files, connection, options.datasets)
    request = SubmitJob(replace(options, datasets=(*options.datasets, dataset)), attach)

    async def import_and_submit() -> Job:
        """A concurrent submission can delete the dataset between the import and the request."""
        for _ in range(MAX_TEMPORARY_IMPORT_COUNT):
            # Before any file is parsed, this attaches to a known job or refuses invalid options.
            with suppress(NotFoundError):
                return await connection.send_write(request)
            await import_sources(
                connection,
                dataset,
                sources,
                negative_sampling_rate,
                options.expected_partitions,
                max_invalid_rows=max_invalid_rows,
                validate_additions=validate_additions,
            )
        return await connection.send_write(request)

    try:
        # A known job has the partitions of its submission, so a leftover does not affect it.
        if not known_job and (leftover := await find_dataset(connection, dataset)):
            if sum(part.invalid_row_count for part in leftover.partitions) > max_invalid_rows:
                await delete_if_present(connection, DeleteDataset(dataset))
            await validate_additions(leftover.partitions)
        job = await import_and_submit()
    except InvalidInputError:
        await delete_if_present(connection, DeleteDataset(dataset))
        raise
    for name in await connection.send_read(ListDatasets(prefix)):
        if name.startswith(prefix):
            await delete_if_present(connection, DeleteDataset(name))
    return job


async def delete_if_present(connection: Connection, request: DeleteDataset) -> None:
    with suppress(NotFoundError):
        await connection.send_write(request)


async def find_job(connection: Connection, job_id: str) -> Job | None:
    with suppress(NotFoundError, LostRecordError):  # A lost job archive prevents no submission.
        return (await connection.send_read(GetJob(job_id))).job
    return None


async def find_dataset(connection: Connection, name: str) -> Dataset | None:
    with suppress(NotFoundError):
        return await connection.send_read(GetDataset(name))
    return None


def _get_compatible_dataset(
    stored: Dataset | None, name: str, sources: Sequence[SourceDescription], keeps_partitions: bool
) -> Dataset:
    """Return the dataset with the specification that it has after the import."""
    previous = [(f"dataset {name!r}", stored.specification)] if stored else []
    added = [(source.name, source.specification) for source in sources]
    specification = merge_specifications(previous + added)
    require_same_targets(previous + added if keeps_partitions else added)
    return replace(stored, specification=specification) if stored else Dataset(specification, ())


async def commit_with_lease(
    connection: Connection, plan_change: ChangePlanner[Reply], dataset: str = ""
) -> Reply:
    """Like Connection.send_planned_change, while a lease protects the blobs of plan_change."""
    for _ in range(MAX_LEASE_COUNT):
        with suppress(ExpiredStampError):
            return await _commit_with_one_lease(connection, plan_change, dataset)
    raise UnavailableError(f"the import's lease expired {MAX_LEASE_COUNT} times")


async def _commit_with_one_lease(
    connection: Connection, plan_change: ChangePlanner[Reply], dataset: str
) -> Reply:
    """The lease's expiry cancels plan_change, but no request, which may have been committed."""
    lease_id = secrets.token_hex(8)
    cache: dict[Any, Any] = {}
    admission_timeout = min(ADMISSION_TIMEOUT, connection.retry_timeout)
    has_planned, priority_deadline = False, -math.inf

    async def open_lease(stamp: int | None) -> ImportLease:
        is_retrying = get_loop_time() < priority_deadline
        lease = await connection.send_read(OpenImport(lease_id, stamp, dataset, is_retrying))
        connection.blobs.server_set = lease.server_set
        return lease

    async def renew_until_expired(stamp: int) -> None:
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            with suppress(UnavailableError):
                if (await open_lease(stamp)).stamp != stamp:
                    return

    async def plan_until_expired() -> Change[Reply] | None:
        nonlocal has_planned, priority_deadline
        if has_planned:  # The priority expires, because the plan may wait for a blocked worker.
            priority_deadline = get_loop_time() + admission_timeout
        work = asyncio.create_task(connection.blobs.await_with_servers(plan_change(lease, cache)))
        try:
            await asyncio.wait([work, renewal], return_when=asyncio.FIRST_COMPLETED)
            if work.done():
                has_planned |= work.result() is not None
                return work.result()
            renewal.result()
            raise ExpiredStampError(f"the lease of stamp={lease.stamp} has expired")
        finally:
            work.cancel()
            await asyncio.gather(work, return_exceptions=True)

    lease, deadline = await open_lease(None), get_loop_time() + admission_timeout
    while lease.has_retrying_import and get_loop_time() < deadline:
        await asyncio.sleep(ADMISSION_POLL_SECONDS)
        lease = await open_lease(lease.stamp)
    renewal = asyncio.create_task(renew_until_expired(lease.stamp))
    try:
        return await connection.send_planned_change(plan_until_expired)
    finally:
        renewal.cancel()
        await asyncio.gather(renewal, return_exceptions=True)
        with suppress(UnavailableError):  # Otherwise the lease expires.
            await connection.network.call(connection.address, CloseImport(lease_id), HINT_TIMEOUT)
