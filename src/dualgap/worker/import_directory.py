"""The files that a worker may import: those under one local directory or URI."""

import functools
import math
import os
from collections.abc import Iterator
from contextlib import aclosing, contextmanager, suppress
from typing import Any

from msgspec.structs import replace

from dualgap.concurrency import run_blocking
from dualgap.data.listing import list_partition_files, translate_errors
from dualgap.data.locations import Location, RemotePath, format_location, parse_location
from dualgap.errors import InvalidInputError, PermissionDeniedError
from dualgap.ingest.importer import write_partition
from dualgap.ingest.parser_pool import DescribeFiles, ParseFile, ParserPool
from dualgap.ingest.source_files import inspect_file
from dualgap.node.context import NodeContext
from dualgap.protocol.import_planning import SourceDescription, SourceFile
from dualgap.protocol.records import Partition
from dualgap.protocol.worker_operations import (
    DescribeWorkerFile,
    FileListing,
    ImportWorkerFile,
    ListWorkerFiles,
)
from dualgap.storage.blob_client import BlobClient

# A parser process keeps about this many cores busy, until its threads contend for the GIL.
CORES_PER_PARSER = 2


class ImportDirectory:
    """Files are parsed in other processes, which leaves the GIL to the worker's own rows."""

    def __init__(self, context: NodeContext, blobs: BlobClient) -> None:
        directory = context.import_directory
        self._directory = None if directory is None else parse_location(directory)
        self._context = context
        self._blobs = blobs
        self._pool: ParserPool | None = None
        self._operation_count = 0

    async def list_files(self, request: ListWorkerFiles) -> FileListing:
        if self._directory is None:
            return FileListing((), request.paths)
        return await run_blocking(self._create_listing, self._directory.resolve(), request)

    async def describe_file(self, request: DescribeWorkerFile) -> SourceDescription:
        path = format_location(self._locate_path(request.file.name))
        with self._use_pool() as pool:
            results = await pool.collect_replies(
                DescribeFiles([os.fsencode(path)], request.options, self._context.thread_count)
            )
        return replace(results[0][1], name=request.file.name)

    async def import_file(self, request: ImportWorkerFile) -> Partition:
        plan, invalid_counts = request.plan, list[int]()
        file = replace(request.file, name=format_location(self._locate_path(request.file.name)))
        parsing = ParseFile(file, request.options, plan.rows_per_block, self._context.thread_count)
        with self._use_pool() as pool:
            async with aclosing(pool.parse_file(parsing, invalid_counts.append)) as segments:
                partition = await write_partition(self._blobs, lambda: anext(segments, None), plan)
        return replace(partition, invalid_row_count=sum(invalid_counts))

    @contextmanager
    def _use_pool(self) -> Iterator[ParserPool]:
        """The parsers end with the last operation, which releases their memory."""
        assert self._context.fork_parser is not None
        process_count = math.ceil(self._context.thread_count / CORES_PER_PARSER)
        self._pool = self._pool or ParserPool(process_count, self._context.fork_parser)
        self._operation_count += 1
        try:
            yield self._pool
        finally:
            self._operation_count -= 1
            if not self._operation_count:
                self._pool.close()

    def _create_listing(self, root: Any, request: ListWorkerFiles) -> FileListing:
        devices = {}

        @functools.cache
        def inspect_name(name: str) -> SourceFile:
            path = self._locate_path(name)
            file = inspect_file(path, name)
            devices[name] = 0 if isinstance(path, RemotePath) else path.stat().st_dev
            return file

        files, missing_paths, stored_files = {}, [], []
        for name in request.paths:
            path = self._locate_path(name)
            with translate_errors(path):
                is_missing = not path.exists() or (path.is_dir() and not any(path.iterdir()))
            if is_missing:
                missing_paths.append(name)
                continue
            for file in list_partition_files([path.resolve()]):
                files[file.resolve()] = inspect_name(str(file.relative_to(root)))
        for name in request.stored_names:
            with suppress(InvalidInputError, PermissionDeniedError):
                stored_files.append(inspect_name(name))
        return FileListing(
            tuple(files.values()), tuple(missing_paths), tuple(stored_files), devices
        )

    def _locate_path(self, name: str) -> Location:
        """Refuse a name that leads out of the directory, through ".." or a symbolic link."""
        if self._directory is None:
            raise PermissionDeniedError("the worker was started without --import-directory")
        root: Any = self._directory
        path = parse_location(name)
        if isinstance(path, RemotePath):
            if not (isinstance(root, RemotePath) and path.origin == root.origin):
                raise PermissionDeniedError(f"'{path}' is outside the import directory {root}")
            path = root / str(path.path)  # With the worker's options, never the caller's.
        else:
            path = root / str(path)
        try:
            is_inside = path.resolve().is_relative_to(root.resolve())
        except (OSError, RuntimeError, ValueError) as error:
            raise InvalidInputError(f"cannot resolve path {name!r}: {error}") from error
        if not is_inside:
            raise PermissionDeniedError(f"{name!r} is outside the import directory")
        return path
