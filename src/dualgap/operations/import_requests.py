"""Requests with which a client imports the workers' files. worker_calls.py polls them."""

import msgspec

from dualgap.ingest.file_parts import FilePart
from dualgap.ingest.import_planning import PartitionPlan, SourceDescription, SourceFile
from dualgap.lake.snapshots import TableListing
from dualgap.protocol.records import Partition
from dualgap.rows.packed.dictionary import SampleCounts
from dualgap.schema.specification import ReadOptions
from dualgap.storage.digests import Digest
from dualgap.transport.calls import Request


class ListedFile(msgspec.Struct, frozen=True):
    """resolved and aliases are those of FilePath."""

    file: SourceFile
    resolved: str
    aliases: tuple[str, ...]


class FileListing(msgspec.Struct, frozen=True):
    """named_paths maps each requested path to its forms with and without symbolic links.

    Those and the files' names are relative to the import directory. empty_paths are the requested
    paths without files. is_remote means that the import directory is a URI. If the only path
    is a table, table has its files instead. directory_key is that of FilePath.
    """

    files: tuple[ListedFile, ...]
    named_paths: dict[str, tuple[str, ...]]
    empty_paths: tuple[str, ...]
    is_remote: bool = False
    table: TableListing | None = None
    directory_key: int = 0


class ChunkedListing(msgspec.Struct, frozen=True):
    """digests are those of the encoded chunks of a FileListing, and chunks has some of them.

    The first is the FileListing without files and directory_key. Each other is a list of files.
    """

    digests: tuple[Digest, ...]
    chunks: dict[Digest, bytes]
    directory_key: int

    def select_chunks(self, digests: frozenset[Digest]) -> "ChunkedListing":
        chunks = {digest: self.chunks[digest] for digest in digests.intersection(self.chunks)}
        return msgspec.structs.replace(self, chunks=chunks)


class ListWorkerFiles(Request[ChunkedListing | None], frozen=True):
    """Each path is a file or directory, relative to the import directory or absolute within it.

    Only the worker node_id answers, because another can have taken its address. The reply has only
    the chunks of requested_digests, which may change between the requests of one operation.
    """

    has_idle_timeout = True

    operation_id: str
    paths: tuple[str, ...]
    node_id: str
    snapshot_id: int | None = None
    requested_digests: frozenset[Digest] = frozenset()


class DescribeWorkerFiles(Request[list[SourceDescription] | None], frozen=True):
    """HashWorkerFile completes the descriptions that have unhashed chunks."""

    operation_id: str
    files: list[SourceFile]
    options: ReadOptions


class HashWorkerFile(Request[bytes | None], frozen=True):
    """Return the digests of the chunks from start to stop."""

    operation_id: str
    file: SourceFile
    start: int
    stop: int


class SampleWorkerFile(Request[SampleCounts | None], frozen=True):
    has_idle_timeout = True

    operation_id: str
    file: SourceFile
    options: ReadOptions
    start: int
    row_count: int


class ImportWorkerFile(Request[Partition | None], frozen=True):
    operation_id: str
    file: SourceFile
    options: ReadOptions
    plan: PartitionPlan


class ImportWorkerPart(Request[FilePart | None], frozen=True):
    """Like ImportWorkerFile, for a file of several parts. The client writes the block list."""

    has_idle_timeout = True

    operation_id: str
    file: SourceFile
    options: ReadOptions
    plan: PartitionPlan
    part_index: int
