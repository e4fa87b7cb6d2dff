"""Submits a job whose rows are in files, through a temporary dataset."""

from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from dualgap.client.datasets.dataset_reader import find_dataset
from dualgap.client.datasets.imports import ImportOptions, import_sources
from dualgap.client.datasets.row_identities import wait_for_row_identities
from dualgap.client.datasets.selections import warn_of_absent_columns
from dualgap.client.datasets.sources import Listing
from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError, LostRecordError, NotFoundError
from dualgap.ingest.import_planning import compute_identities
from dualgap.protocol.api import (
    TEMPORARY_DATASET_PREFIX,
    DeleteDataset,
    GetJob,
    ListDatasets,
    SubmitJob,
)
from dualgap.protocol.records import Job, JobOptions, Partition
from dualgap.schema.read_digest import compute_read_digest
from dualgap.schema.specification import merge_specifications
from dualgap.storage.digests import compute_digest

MAX_TEMPORARY_IMPORT_COUNT = 8


async def submit_with_sources(
    connection: Connection,
    options: JobOptions,
    listing: Listing,
    negative_sampling_rate: float,
    max_invalid_rows: int,
    attach: bool = False,
    previous_partitions: Sequence[Partition] = (),
) -> Job:
    """Submit a job on options.datasets and on listing, through a temporary dataset.

    A job fixes its partitions at submission, so the dataset exists only from the import's commit
    until then. Its name depends on the model, the files and their read options. A retry therefore
    has equal options, and the model's next submission deletes what a killed client has left.
    """
    descriptions = [source.description for source in listing.sources]
    identities = " ".join(compute_identities(descriptions, negative_sampling_rate))
    identities += f" {listing.snapshot.snapshot_id}" if listing.snapshot else ""
    prefix = f"{TEMPORARY_DATASET_PREFIX}.{compute_digest(options.model.encode())[:16]}."
    specifications = [(item.name, item.specification) for item in descriptions]
    read_digest = compute_read_digest(merge_specifications(specifications)) if descriptions else 0
    dataset = prefix + compute_digest(f"{identities} {read_digest}".encode())[:16]
    earlier_dataset = prefix + compute_digest(identities.encode())[:16]  # Up to release 0.4.0.
    known_job = await find_job(connection, options.job_id)
    limits = [max_invalid_rows, *(source.feature_count for source in descriptions)]
    if known_job and known_job.options.datasets[-1].startswith((dataset, earlier_dataset)):
        dataset = known_job.options.datasets[-1]  # Releases up to 0.2.0 added no suffix.
    elif any(limits):  # Identities omit them, but they decide which rows and columns are stored.
        dataset += f".{compute_digest(repr(limits).encode())[:8]}"
    await wait_for_row_identities(connection, options.datasets)
    import_options = ImportOptions(
        negative_sampling_rate,
        options.expected_partitions,
        max_invalid_rows,
        previous_partitions=previous_partitions,
    )
    request = SubmitJob(replace(options, datasets=(*options.datasets, dataset)), attach)

    async def import_and_submit() -> Job:
        """A concurrent submission can delete the dataset between the import and the request."""
        for _ in range(MAX_TEMPORARY_IMPORT_COUNT):
            # Before any file is parsed, this attaches to a known job or refuses invalid options.
            with suppress(NotFoundError):
                return await connection.send_write(request)
            await import_sources(connection, dataset, listing, import_options)
            await warn_of_absent_columns(connection, request.options)
        return await connection.send_write(request)

    try:
        # A known job has the partitions of its submission, so a leftover does not affect it.
        leftover = None if known_job else await find_dataset(connection, dataset)
        if leftover and sum(p.invalid_row_count for p in leftover.partitions) > max_invalid_rows:
            await delete_if_present(connection, DeleteDataset(dataset))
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
