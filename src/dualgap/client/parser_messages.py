"""Requests from a client to its parser processes, over a socket pair."""

import struct

from dualgap.data.specification import ReadOptions
from dualgap.node.importer import Segment
from dualgap.protocol.import_planning import SourceDescription, SourceFile
from dualgap.transport.calls import Request

# Precedes each message: the frame kind, and the length of the body.
HEADER = struct.Struct("<BQ")


class ChangeDirectory(Request[None], frozen=True):
    path: bytes


class ListFiles(Request[list[SourceFile]], frozen=True):
    paths: list[bytes]


class DescribeFile(Request[SourceDescription], frozen=True):
    file: SourceFile
    options: ReadOptions


class OpenFile(Request[None], frozen=True):
    file: SourceFile
    options: ReadOptions
    rows_per_block: int
    thread_count: int


class ReadSegment(Request[Segment | None], frozen=True):
    """Return the next segment of the open file, or None at its end."""
