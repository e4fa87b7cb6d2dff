"""Sources that workers read from their own disks. No row passes through the client."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from dualgap.client.connection import Connection
from dualgap.client.imports import PartitionFilter, Source, find_dataset
from dualgap.client.worker_volumes import WorkerVolumes, list_stored_names
from dualgap.concurrency import gather_results
from dualgap.data.locations import AnyLocation, format_location, sort_naturally
from dualgap.data.specification import ReadOptions
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.node.worker_calls import create_operation_id, run_operation
from dualgap.protocol.api import NodeStatus
from dualgap.protocol.import_planning import PartitionPlan, SourceFile
from dualgap.protocol.records import Partition
from dualgap.protocol.worker_operations import (
    DescribeWorkerFile,
    FileListing,
    ImportWorkerFile,
    ListWorkerFiles,
)

# A file that more workers have is on a shared file system, and depends on none of them.
MAX_RECORDED_WORKERS = 8
# Per worker, which parses as many of them at once as its cores allow.
MAX_OPEN_FILES = 16


async def open_worker_files(
    connection: Connection, dataset: str, paths: Sequence[AnyLocation], options: ReadOptions
) -> tuple[list[Source], PartitionFilter]:
    """Return the files under paths on all workers, ordered by name, and a filter for the
    partitions of dataset that they may replace.

    Files with equal name and content on several workers are copies, and count once.
    """
    dataset_record = await find_dataset(connection, dataset)
    stored = dataset_record.partitions if dataset_record else ()
    known = [node for node in (await connection.get_status()).nodes if node.role == "worker"]
    listed = [node for node in known if node.is_live or not node.is_draining]
    listings = {node.node_id: FileListing() for node in known}
    listings |= await _list_files(connection, listed, tuple(map(format_location, paths)), stored)
    volumes = WorkerVolumes(stored, listings)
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

    async def write_partition(file: SourceFile, plan: PartitionPlan) -> Partition:
        request = ImportWorkerFile(create_operation_id(), file, unified_options, plan)
        partition: Partition = await send_request(request)
        node_ids = tuple(sorted(worker.node_id for worker in locations[file]))
        return replace(
            partition,
            workers=node_ids if len(node_ids) <= MAX_RECORDED_WORKERS else (),
            fingerprint=file.fingerprint,
            volume_id=volumes.assign_volume_id(file, node_ids[0]),
        )

    def list_replaceable(partitions: Sequence[Partition], names: set[str]) -> Sequence[Partition]:
        """The listings say nothing about a partition that was imported after they began."""
        older = set(stored)
        return volumes.list_replaceable([part for part in partitions if part in older], names)

    requests = (DescribeWorkerFile(create_operation_id(), file, options) for file in locations)
    described = dict(zip(locations, await gather_results(map(send_request, requests)), strict=True))
    unique = {(file.name, described[file].content_digest): file for file in locations}
    files = sort_naturally((unique[key] for key in sorted(unique)), lambda file: file.name)
    descriptions, unified_options = unify_descriptions([described[file] for file in files], options)
    writers = (partial(write_partition, file) for file in files)
    return list(map(Source, descriptions, writers)), list_replaceable


async def _list_files(
    connection: Connection,
    workers: list[NodeStatus],
    paths: tuple[str, ...],
    stored: Sequence[Partition],
) -> dict[str, FileListing]:
    """Every worker must answer, because a missing one could hold files that no other has."""
    if not workers:
        raise UnavailableError("the cluster has no worker")

    async def list_worker_files(worker: NodeStatus) -> FileListing:
        names = list_stored_names(stored, worker.node_id)
        request = ListWorkerFiles(create_operation_id(), paths, names)
        return await run_operation(connection.network, [worker], request, connection.retry_timeout)

    try:
        listings = await gather_results(map(list_worker_files, workers))
    except UnavailableError as error:
        raise UnavailableError(f"{error}; drain the worker to import without its files") from error
    for path in paths:
        if all(path in listing.missing_paths for listing in listings):
            raise InvalidInputError(f"no worker has files at {path!r} in its --import-directory")
    return {worker.node_id: listing for worker, listing in zip(workers, listings, strict=True)}
