"""Sources that workers read from their own disks. No row passes through the client."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from dualgap.client.connection import Connection
from dualgap.client.imports import PartitionFilter, Source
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
    ImportWorkerFile,
    ListWorkerFiles,
)

# A file that more workers have is on a shared file system, and depends on none of them.
MAX_RECORDED_WORKERS = 8
# Per worker, which parses as many of them at once as its cores allow.
MAX_OPEN_FILES = 16


async def open_worker_files(
    connection: Connection, paths: Sequence[AnyLocation], options: ReadOptions
) -> tuple[list[Source], PartitionFilter]:
    """Return the files under paths on all workers, ordered by name, and a test for the stored
    partitions whose files would have been found.

    Files with equal name and content on several workers are copies, and count once.
    """
    known = [node for node in (await connection.get_status()).nodes if node.role == "worker"]
    listed = [node for node in known if node.is_live or not node.is_draining]
    locations = await _locate_files(connection, listed, tuple(map(format_location, paths)))
    # A worker without any file may have a new disk or a missing mount, so it counts as absent.
    listing_ids = {worker.node_id for workers in locations.values() for worker in workers}
    semaphores = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(MAX_OPEN_FILES))
    file_counts = Counter[str]()
    for workers in sorted(locations.values(), key=len):
        workers.sort(key=lambda worker: file_counts[worker.node_id])
        file_counts[workers[0].node_id] += 1

    async def open_file(file: SourceFile, workers: list[NodeStatus]) -> Source:
        semaphore = semaphores[workers[0].node_id]

        async def write_partition(plan: PartitionPlan) -> Partition:
            async with semaphore:
                request = ImportWorkerFile(create_operation_id(), file, unified_options, plan)
                partition: Partition = await run_operation(
                    connection.network, workers, request, connection.retry_timeout
                )
            node_ids = sorted(worker.node_id for worker in workers)
            return replace(
                partition, workers=tuple(node_ids) if len(node_ids) <= MAX_RECORDED_WORKERS else ()
            )

        async with semaphore:
            request = DescribeWorkerFile(create_operation_id(), file, options)
            return Source(
                await run_operation(connection.network, workers, request, connection.retry_timeout),
                write_partition,
            )

    def is_replaceable(partition: Partition) -> bool:
        if partition.workers is None:
            return len(listing_ids) == len(known)
        return not partition.workers or not listing_ids.isdisjoint(partition.workers)

    sources = await gather_results(open_file(*item) for item in locations.items())
    unique = {(item.description.name, item.description.content_digest): item for item in sources}
    sources = sort_naturally(
        map(unique.__getitem__, sorted(unique)), lambda item: item.description.name
    )
    descriptions, unified_options = unify_descriptions(
        [item.description for item in sources], options
    )
    return [*map(Source, descriptions, (item.write_partition for item in sources))], is_replaceable


async def _locate_files(
    connection: Connection, workers: list[NodeStatus], paths: tuple[str, ...]
) -> dict[SourceFile, list[NodeStatus]]:
    """Every worker must answer, because a missing one could hold files that no other has."""
    if not workers:
        raise UnavailableError("the cluster has no worker")
    request = ListWorkerFiles(create_operation_id(), paths)
    try:
        listings = await gather_results(
            run_operation(connection.network, [worker], request, connection.retry_timeout)
            for worker in workers
        )
    except UnavailableError as error:
        raise UnavailableError(f"{error}; drain the worker to import without its files") from error
    for path in paths:
        if all(path in listing.missing_paths for listing in listings):
            raise InvalidInputError(f"no worker has files at {path!r} in its --import-directory")
    locations = defaultdict(list)
    for worker, listing in zip(workers, listings, strict=True):
        for file in listing.files:
            locations[file].append(worker)
    return locations
