"""Submits a job on files to a new temporary cluster, and parses them while that cluster starts."""

import importlib
from collections.abc import Sequence
from contextlib import ExitStack

from dualgap.client.datasets.local_sources import LocalFiles
from dualgap.client.datasets.submissions import submit_with_sources
from dualgap.client.jobs import add_condition_columns, warn_of_unmatched_values
from dualgap.client.session.connection import Connection
from dualgap.client.session.loop_thread import LoopThread
from dualgap.client.temporary_cluster import await_with_nodes
from dualgap.cluster.local import LocalCluster
from dualgap.files.locations import list_locations
from dualgap.ingest.import_planning import plan_partitions
from dualgap.protocol.records import JobOptions
from dualgap.schema.specification import ReadOptions

# Client.export_model imports these after the job, whereas this process is idle before it.
EXPORT_MODULES = ("dualgap.client.models.downloads", "dualgap.model.model_file", "encodings.idna")


def start_temporary_job(
    worker_count: int,
    thread_count: int | None,
    options: JobOptions,
    paths: Sequence[str],
    read_options: ReadOptions,
    sampling_rate: float,
    retry_timeout: float | None,
) -> LocalCluster:
    """Return the cluster that runs the job. The caller stops it."""
    locations = list_locations(paths)
    files = LocalFiles(add_condition_columns(read_options, options))
    loop: LoopThread | None = None

    async def prefetch_files() -> None:
        await files.describe_files(locations)
        await files.start_prefetch(
            plan_partitions(files.descriptions, (), sampling_rate, options.expected_partitions, 0)
        )

    def start_parsing() -> None:
        nonlocal loop
        loop = LoopThread(files.close)  # An earlier thread would prevent forking the launcher.
        stack.callback(loop.close)
        for name in EXPORT_MODULES:
            importlib.import_module(name)
        loop.run_coroutine(prefetch_files())

    async def submit_job(connection: Connection) -> None:
        try:
            listing = files.create_listing(connection.blobs)
            job = await submit_with_sources(
                connection, options, listing, sampling_rate, read_options.max_invalid_rows
            )
            warn_of_unmatched_values(job)
        finally:
            await connection.network.close()

    with ExitStack() as stack:
        cluster = LocalCluster.start(
            None, worker_count, thread_count=thread_count, on_launch=start_parsing
        )
        try:
            assert loop is not None
            submission = submit_job(Connection(cluster.urls, None, retry_timeout))
            loop.run_coroutine(await_with_nodes(submission, cluster.nodes))
        except BaseException:
            cluster.stop()
            raise
    return cluster
