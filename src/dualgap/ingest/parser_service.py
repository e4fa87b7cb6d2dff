"""Serves the requests of parser_pool.py in a parser process."""

import dataclasses
import os
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from dualgap.errors import DualgapError
from dualgap.files.listing import list_files, require_unmoved, resolve_files, select_distinct_files
from dualgap.files.locations import format_location, parse_location
from dualgap.formats.tables.hashing_kernels import load_hashing_kernels
from dualgap.ingest.parser_pool import (
    HEADER,
    DescribeFiles,
    HashFile,
    ListFiles,
    ListTable,
    ParseFile,
    ParserRequest,
    SampleFile,
)
from dualgap.ingest.source_files import (
    describe_data_file,
    describe_file,
    encode_file,
    hash_chunks,
    inspect_file,
    require_unmodified,
    sample_file,
)
from dualgap.lake.tables import list_table
from dualgap.rows.feature_presence import tabulate_presence
from dualgap.rows.normalization import normalize_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, decode_dictionary
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.row_identity import sketch_rows
from dualgap.rows.sparse_rows import Attribute
from dualgap.rows.summary import summarize_rows
from dualgap.schema.specification import ExtraColumns, FeatureSpecification
from dualgap.transport.frames import ERROR, REPLY
from dualgap.transport.messages import encode_error

# The caller's working directory, and its request.
_DECODER = msgspec.msgpack.Decoder(tuple[bytes, ParserRequest])
OUTPUT_BUFFER_BYTES = 2**20
_last_dictionary = EMPTY_DICTIONARY


def serve_requests(connection: socket.socket) -> None:
    """Return when the caller closes connection.

    Small replies are sent together at the end, and a large one while the next is computed.
    """

    def send_frame(kind: int, body: bytes) -> None:
        output.write(HEADER.pack(kind, len(body)))
        output.write(body)

    with (
        connection.makefile("rb") as stream,
        connection.makefile("wb", OUTPUT_BUFFER_BYTES) as output,
        ThreadPoolExecutor(1) as sender,
    ):
        while header := stream.read(HEADER.size):
            large_send = None
            for kind, body in _encode_replies(stream.read(HEADER.unpack(header)[1])):
                large_send = large_send.result() if large_send else None
                if len(body) > OUTPUT_BUFFER_BYTES:
                    large_send = sender.submit(send_frame, kind, body)
                else:
                    send_frame(kind, body)
            if large_send:
                large_send.result()
            output.flush()


def _encode_replies(body: bytes) -> Iterator[tuple[int, bytes]]:
    try:
        directory, request = _DECODER.decode(body)
        os.chdir(directory)
        for reply in _compute_replies(request):
            yield REPLY, msgspec.msgpack.encode(reply)
        yield REPLY, b""
    except DualgapError as error:
        yield ERROR, encode_error(error)


def _compute_replies(request: ParserRequest) -> Iterator[object]:
    global _last_dictionary
    match request:
        case ListFiles(paths, allow_missing, allow_empty):
            locations = [parse_location(os.fsdecode(name)) for name in paths]
            listing = list_files(locations, allow_missing, allow_empty=allow_empty)
            states = {file: state for found in listing for file, state in found.items()}
            files = select_distinct_files(resolve_files(states))
            yield {os.fsencode(format_location(file)): states[file] for file in files}
        case ListTable(paths, snapshot_id, root):
            directory = parse_location(os.fsdecode(root)) if root else None
            yield list_table(parse_location(os.fsdecode(paths[0])), snapshot_id, directory)
        case DescribeFiles(paths, options, data_files=data_files) if data_files:
            for file in map(data_files.__getitem__, paths):
                yield file, describe_data_file(file, options)
        case DescribeFiles(paths, options, thread_count, skipped_files, expected, expired_keys):
            for name in paths:
                path = parse_location(os.fsdecode(name))
                file = inspect_file(path, format_location(path))
                if file.compute_key() in expired_keys:
                    yield file, None
                elif file not in skipped_files:
                    yield (
                        file,
                        describe_file(
                            path, str(path), options, thread_count, request.defers_chunks
                        ),
                    )
                if name in expected:
                    require_unmoved(path, expected[name])
                else:
                    require_unmodified(file)
        case HashFile(file, start, stop, thread_count):
            yield hash_chunks(parse_location(file.name), range(start, stop), thread_count)
            require_unmodified(file)
        case SampleFile(file, options, start, row_count):
            yield sample_file(file, options, start, row_count)
        case ParseFile(file, options, plan, content, thread_count, part_index):
            path = parse_location(file.name)
            _last_dictionary = decode_dictionary(content) if content else _last_dictionary
            yield from encode_file(
                path, file, options, plan, _last_dictionary, thread_count, part_index
            )


def load_kernels() -> None:
    """Load Numba and every kernel that a parser calls, for children to inherit."""
    rows, _ = normalize_rows(np.array([0, 2]), np.array([1, 0]), np.ones(2), np.ones(1))
    attributes = (Attribute((b"",), np.zeros(1, np.int32)),)
    encode_block(dataclasses.replace(rows, attributes=attributes), EMPTY_DICTIONARY)
    load_hashing_kernels()
    sketch_rows(rows, FeatureSpecification())
    summarize_rows(rows)
    tabulate_presence({("",): np.ones(1, bool)}, rows, ExtraColumns())
