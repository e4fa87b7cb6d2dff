"""The files that a worker may import: those under one local directory or URI."""

from typing import Any

from msgspec.structs import replace

from dualgap.concurrency import run_blocking
from dualgap.data.listing import list_partition_files, translate_errors
from dualgap.data.locations import AnyLocation, Location, RemotePath, parse_location
from dualgap.data.parallel import count_cores
from dualgap.errors import InvalidInputError, PermissionDeniedError
from dualgap.node.importer import write_segments
from dualgap.node.source_files import describe_file, encode_file, inspect_file
from dualgap.protocol.import_planning import SourceDescription
from dualgap.protocol.records import Partition
from dualgap.protocol.worker_operations import (
    DescribeWorkerFile,
    FileListing,
    ImportWorkerFile,
    ListWorkerFiles,
)
from dualgap.storage.blob_client import BlobClient


class ImportDirectory:
    def __init__(self, directory: AnyLocation | None, blobs: BlobClient) -> None:
        self._directory = None if directory is None else parse_location(directory)
        self._blobs = blobs

    async def list_files(self, request: ListWorkerFiles) -> FileListing:
        if self._directory is None:
            return FileListing((), request.paths)
        return await run_blocking(self._create_listing, self._directory.resolve(), request.paths)

    async def describe_file(self, request: DescribeWorkerFile) -> SourceDescription:
        name = request.file.name
        return await run_blocking(describe_file, self._locate_path(name), name, request.options)

    async def import_file(self, request: ImportWorkerFile) -> Partition:
        file, plan = request.file, request.plan
        path = self._locate_path(file.name)
        invalid_counts: list[int] = []
        segments = encode_file(
            path, file, request.options, plan.rows_per_block, count_cores(), invalid_counts.append
        )
        partition = await write_segments(self._blobs, segments, plan)
        return replace(partition, invalid_row_count=sum(invalid_counts))

    def _create_listing(self, root: Any, names: tuple[str, ...]) -> FileListing:
        files, missing_paths = {}, []
        for name in names:
            path = self._locate_path(name)
            with translate_errors(path):
                is_missing = not path.exists() or (path.is_dir() and not any(path.iterdir()))
            if is_missing:
                missing_paths.append(name)
                continue
            for file in list_partition_files([path.resolve()]):
                if not file.resolve().is_relative_to(root):
                    raise PermissionDeniedError(f"{name!r} has a link out of the import directory")
                files[file.resolve()] = inspect_file(file, str(file.relative_to(root)))
        return FileListing(tuple(files.values()), tuple(missing_paths))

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
