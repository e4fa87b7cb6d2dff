"""Requests from a client or a worker to its parser processes, over a socket pair."""

import struct

import msgspec

from dualgap.data.specification import ReadOptions
from dualgap.ingest.importer import Segment
from dualgap.protocol.import_planning import SourceDescription, SourceFile
from dualgap.transport.calls import Request

# Precedes each message: the frame kind, and the length of the body.
HEADER = struct.Struct("<BQ")


class ChangeDirectory(Request[None], frozen=True):
    path: bytes


class ListFiles(Request[list[bytes]], frozen=True):
    paths: list[bytes]


class DescribeFiles(Request[list[tuple[SourceFile, SourceDescription]]], frozen=True):
    paths: list[bytes]
    options: ReadOptions


class SegmentBatch(msgspec.Struct, frozen=True):
    segments: list[Segment]
    is_last: bool
    invalid_row_count: int = 0


class OpenFile(Request[SegmentBatch], frozen=True):
    """Return the first segments of a file, so that a small file takes one request."""

    file: SourceFile
    options: ReadOptions
    rows_per_block: int
    thread_count: int


class ReadSegments(Request[SegmentBatch], frozen=True):
    """Return the next segments of the open file."""
