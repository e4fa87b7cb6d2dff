"""Sources that workers read from their own disks. No row passes through the client."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from dualgap.client.connection import Connection
from dualgap.client.import_changes import Source
from dualgap.client.imports import find_dataset
from dualgap.client.worker_volumes import WorkerVolumes, assign_origins
from dualgap.concurrency import gather_results
from dualgap.data.locations import AnyLocation, format_location, sort_naturally
from dualgap.data.specification import ReadOptions
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.node.retries import retry_unavailable
from dualgap.node.worker_calls import create_operation_id, run_operation
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.file_origins import FileOrigin, ListingHistory, list_origin_workers
from dualgap.protocol.import_planning import PartitionPlan, SourceDescription, SourceFile
from dualgap.protocol.records import Partition
from dualgap.protocol.worker_operations import (
    DescribeWorkerFile,
    FileListing,
    ImportWorkerFile,
    ListWorkerFiles,
)

# Per worker, which parses as many of them at once as its cores allow.
MAX_OPEN_FILES = 16
ABSENT_WORKER_REMEDY = "drain the worker to import without its files"


async def open_worker_files(
    connection: Connection, dataset: str, paths: Sequence[AnyLocation], options: ReadOptions
) -> tuple[list[Source], WorkerVolumes]:
    """Return the files under paths on all workers, ordered by name, and what the workers report
    about the files that dataset was imported from.

    Files with equal name and content on several workers are copies, and count once.
    """
    dataset_record = await find_dataset(connection, dataset)
    listed = await retry_unavailable(partial(_list_workers, connection), connection.retry_timeout)
    history = (dataset_record and dataset_record.listing_history) or ListingHistory()
    while True:
        assigned = assign_origins(dataset_record, [worker.node_id for worker in listed])
        try:
            listings = await _list_files(
                connection, listed, tuple(map(format_location, paths)), assigned, history
            )
            break
        except UnavailableError:
            # A drained worker that has stopped is listed until its heartbeat expires.
            if any(worker.is_draining for worker in listed):
                listed = await _list_workers(connection)
            if {worker.node_id for worker in listed}.issuperset(assigned):
                raise
    volumes = WorkerVolumes(dataset_record, assigned, listings, history)
    locations = defaultdict(list)
    for worker in listed:
        for file in listings[worker.node_id].files:
            locations[file].append(worker)
    semaphores = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(MAX_OPEN_FILES))
    file_counts = Counter[str]()
    for workers in sorted(locations.values(), key=len):
        workers.sort(key=lambda worker: file_counts[worker.node_id])
        file_counts[workers[0].node_id] += 1

    async def send_request(request: DescribeWorkerFile | ImportWorkerFile) -> Any:
        workers = locations[request.file]
        async with semaphores[workers[0].node_id]:
            return await run_operation(
                connection.network, workers, request, connection.retry_timeout
            )

    def create_source(files: list[SourceFile], description: SourceDescription) -> Source:
        origins = tuple(volumes.get_origin(file.fingerprint) for file in files)
        volume_id = volumes.assign_volume_id(origins[0])

        async def write_partition(plan: PartitionPlan) -> Partition:
            request = ImportWorkerFile(create_operation_id(), files[0], unified_options, plan)
            partition: Partition = await send_request(request)
            workers = list_origin_workers(origins)
            return replace(
                partition, workers=workers, fingerprint=files[0].fingerprint, volume_id=volume_id
            )

        return Source(description, write_partition, origins)

    requests = (DescribeWorkerFile(create_operation_id(), file, options) for file in locations)
    described = dict(zip(locations, await gather_results(map(send_request, requests)), strict=True))
    copies = defaultdict(list)
    for file in locations:
        copies[file.name, described[file].content_digest].append(file)
    groups = sort_naturally((copies[key] for key in sorted(copies)), lambda files: files[0].name)
    descriptions, unified_options = unify_descriptions(
        [described[files[0]] for files in groups], options
    )
    return list(map(create_source, groups, descriptions)), volumes


async def _list_workers(connection: Connection) -> list[NodeStatus]:
    """Return the workers that must answer, because each could hold files that no other has."""
    nodes = (node for node in (await connection.get_status()).nodes if node.role == "worker")
    workers = [node for node in nodes if node.is_live or not node.is_draining]
    if not workers:
        raise UnavailableError("the cluster has no worker")
    for worker in workers:
        if not worker.address:
            raise UnavailableError(f"{worker.node_id} is absent; {ABSENT_WORKER_REMEDY}")
    return workers


async def _list_files(
    connection: Connection,
    workers: list[NodeStatus],
    paths: tuple[str, ...],
    origins: Mapping[str, tuple[FileOrigin, ...]],
    history: ListingHistory,
) -> dict[str, FileListing]:
    async def list_worker_files(worker: NodeStatus) -> FileListing:
        node_id = worker.node_id
        request = ListWorkerFiles(
            create_operation_id(),
            paths,
            node_id,
            origins[node_id],
            history.volumes.get(node_id, ()) + history.list_unchecked_volumes(node_id),
        )
        return await run_operation(connection.network, [worker], request, connection.retry_timeout)

    try:
        listings = await gather_results(map(list_worker_files, workers))
    except UnavailableError as error:
        raise UnavailableError(f"{error}; {ABSENT_WORKER_REMEDY}") from error
    for path in paths:
        if all(path in listing.missing_paths for listing in listings):
            raise InvalidInputError(f"no worker has files at {path!r} in its --import-directory")
    return {worker.node_id: listing for worker, listing in zip(workers, listings, strict=True)}
