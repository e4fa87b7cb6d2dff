"""Chooses the Source class for a file."""

import re
from collections.abc import Callable

from dualgap.data.formats.source import ReadRequest, Source
from dualgap.data.formats.text import read_sample
from dualgap.data.specification import FileFormat

SIGNATURES: dict[bytes, FileFormat] = {b"PAR1": "parquet", b"PK\x03\x04": "npz"}
SUFFIXES: dict[str, FileFormat] = {
    ".csv": "csv",
    ".tsv": "csv",
    ".psv": "csv",
    ".libsvm": "libsvm",
    ".svm": "libsvm",
    ".npz": "npz",
    ".parquet": "parquet",
}
SAMPLE_BYTE_COUNT = 2**16
SAMPLE_LINE_COUNT = 20
LIBSVM_LINE_START = re.compile(rb"([-+.,\deE]+\s+)?(qid:\S+\s+)?\d+:[-+.\deE]+(\s+\d+:|$)")


def load_source_factory(file_format: FileFormat) -> Callable[[ReadRequest], Source]:
    # Only the module that is needed is imported, because pyarrow is slow to import.
    match file_format:
        case "libsvm":
            from dualgap.data.formats.libsvm import LibsvmSource

            return LibsvmSource
        case "npz":
            from dualgap.data.formats.npz import NpzSource

            return NpzSource
        case "csv":
            from dualgap.data.formats.delimited import DelimitedSource

            return DelimitedSource
        case "parquet":
            from dualgap.data.formats.parquet import open_parquet_source

            return open_parquet_source


def detect_format(request: ReadRequest) -> FileFormat:
    if request.options.file_format:
        return request.options.file_format
    with request.path.open("rb") as stream:
        signature = stream.read(4)
    if signature in SIGNATURES:
        return SIGNATURES[signature]
    for suffix in reversed(request.path.suffixes[-2:]):  # The last may name a compression.
        if suffix.lower() in SUFFIXES:
            return SUFFIXES[suffix.lower()]
    if request.options.delimiter:
        return "csv"
    sample_lines = read_sample(request.path, SAMPLE_BYTE_COUNT).splitlines()
    contents = (line.partition(b"#")[0].strip() for line in sample_lines)
    lines = [content for content in contents if content][:SAMPLE_LINE_COUNT]
    if any(LIBSVM_LINE_START.match(line) for line in lines):
        return "libsvm"
    if request.model_hashing:
        return "csv"  # A table with one feature and no label has no delimiter.
    # A delimiter after index:value is more likely a malformed LIBSVM value than a table.
    return "csv" if any(re.match(rb"[^:]*[\t,;]", line) for line in lines) else "libsvm"
