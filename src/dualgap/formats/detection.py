"""Chooses the Source class for a file."""

import re
from collections import Counter
from collections.abc import Callable
from pathlib import PurePath

from dualgap.errors import InvalidInputError
from dualgap.formats.source import TABLE_OPTIONS, EmptySource, ReadRequest, Source
from dualgap.formats.text import quote_text, read_sample
from dualgap.runtime.fork_locks import delay_forks
from dualgap.schema.specification import FileFormat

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
UNREAD_SIGNATURES = {
    rb"(?s).{257}ustar[ \0]": "a tar archive",
    rb"7z\xbc\xaf": "a 7-Zip archive",
    rb"Rar!\x1a": "a RAR archive",
    rb"ORC[^\t\r -~]": "an ORC file",
    rb"Obj\x01": "an Avro file",
    rb"SEQ[\x01-\x06]": "a Hadoop SequenceFile",
    rb"ARROW1\0": "an Arrow IPC or Feather file",
    rb"\xd0\xcf\x11\xe0": "an Excel workbook",
    rb"PAR1\x15|PK\x03\x04": "a compressed Parquet file or ZIP archive",
}
# Hadoop's codecs write no signature. Its LZ4 is not the frame format that open_text reads.
UNREAD_CODECS = {".snappy", ".lz4", ".lzo", ".lzo_deflate", ".deflate", ".br"}
# XGBoost and LightGBM read these beside a data file. They have one value per line.
SIDE_FILE_SUFFIXES = {".weight", ".base_margin", ".init", ".group", ".query", ".position"}
SAMPLE_BYTE_COUNT = 2**16
SAMPLE_LINE_COUNT = 20
TIME_CELL = re.compile(rb"(?<![^\t])\d?\d:[0-5]\d(?![^\t])")
LIBSVM_LABEL = re.compile(rb"[-+.,\deE]+")
LIBSVM_LINE_START = re.compile(
    rb"((,?[-+]?[.\d]++([eE][-+]?\d++)?(?=[,\s]))+\s+)?(qid:\S+\s+)?\d+:[-+.\deE]+(\s+\d+:|$)"
)


@delay_forks()
def load_source_factory(file_format: FileFormat | None) -> Callable[[ReadRequest], Source]:
    # Only the module that is needed is imported, because pyarrow is slow to import.
    match file_format:
        case None:
            return EmptySource
        case "libsvm":
            from dualgap.formats.libsvm import LibsvmSource

            return LibsvmSource
        case "npz":
            from dualgap.formats.npz import NpzSource

            return NpzSource
        case "csv":
            from dualgap.formats.csv.delimited import DelimitedSource

            return DelimitedSource
        case "parquet":
            from dualgap.formats.sparse_parquet import open_parquet_source

            return open_parquet_source


def detect_format(request: ReadRequest) -> FileFormat | None:
    """Return None for a file without content, as Spark writes for a task without rows."""
    if request.lake_file:
        return "parquet"
    with request.path.open("rb", SAMPLE_BYTE_COUNT) as stream:
        head = stream.read(SAMPLE_BYTE_COUNT)
    if head[:4] in SIGNATURES:
        return request.options.file_format or SIGNATURES[head[:4]]
    sample = read_sample(request.path, SAMPLE_BYTE_COUNT)
    if len(sample) < SAMPLE_BYTE_COUNT and sample.strip() in (b"", b'""'):
        return "csv" if sample and request.expects_single_column else None
    name = PurePath(request.path.name)
    for pattern, description in UNREAD_SIGNATURES.items():
        if re.match(pattern, sample):
            raise InvalidInputError(f"{description} is not read; use its rows as text or Parquet")
    if name.suffix.lower() in UNREAD_CODECS and sample == head:
        raise InvalidInputError(
            f"the Hadoop codec {name.suffix[1:]} is not read; write the file with gzip, zstd or "
            "bzip2, or as Parquet"
        )
    has_side_suffix = SIDE_FILE_SUFFIXES.intersection(map(str.lower, name.suffixes[-2:]))
    if has_side_suffix and not re.search(rb"[:,;|]|\S[ \t]+\S", sample):
        raise InvalidInputError(
            "a side file of XGBoost or LightGBM is not read; name only the data files, and put "
            "weights and offsets in a table's --weight-column and --offset-column"
        )
    if request.options.file_format:
        return request.options.file_format
    for suffix in reversed(name.suffixes[-2:]):  # The last may name a compression.
        if suffix.lower() in SUFFIXES:
            return SUFFIXES[suffix.lower()]
    if request.options.delimiter:
        return "csv"
    contents = (line.partition(b"#")[0].strip() for line in sample.splitlines())
    lines = [content for content in contents if content][:SAMPLE_LINE_COUNT]
    if request.known_specification.hashing:  # A table is expected, so 12:30 is no index and value.
        lines = [TIME_CELL.sub(b"time", line) for line in lines]
    elif _is_table_of_times(sample, request):
        return "csv"
    if any(LIBSVM_LINE_START.match(line) for line in lines):
        return "libsvm"
    if request.model_hashing:
        return "csv"  # A table with one feature and no label has no delimiter.
    # A delimiter after index:value is more likely a malformed LIBSVM value than a table.
    return "csv" if any(re.match(rb"[^:]*[\t,;]", line) for line in lines) else "libsvm"


def _is_table_of_times(sample: bytes, request: ReadRequest) -> bool:
    """Return whether cells like 12:30 between tabs are times, and not LIBSVM entries.

    Raise InvalidInputError if neither sample nor request excludes one of these formats.
    """
    options = request.options
    if request.model_specification or options.dataset_specification:
        return False
    lines = sample.splitlines()[: -1 if len(sample) == SAMPLE_BYTE_COUNT else None]
    lines = [line for line in lines if line.strip()]
    tab_counts = {line.count(b"\t") for line in lines}
    if len(tab_counts) != 1 or 0 in tab_counts or options.index_base is not None:
        return False
    cells = b"\t".join(lines)
    if not (time := TIME_CELL.search(cells)) or re.search(rb"[:#]", TIME_CELL.sub(b"", cells)):
        return False
    has_table_option = any(getattr(options, name) not in (None, ()) for name in TABLE_OPTIONS)
    if has_table_option or _has_table_header(lines[0]) or _has_table_column(lines):
        return True
    raise InvalidInputError(
        f"{quote_text(time[0].decode())} can be a time in a TSV table, or an index and a value in "
        "LIBSVM; pass --format csv or --format libsvm"
    )


def _has_table_header(first_line: bytes) -> bool:
    return not (TIME_CELL.search(first_line) or LIBSVM_LABEL.fullmatch(first_line.split()[0]))


def _has_table_column(lines: list[bytes]) -> bool:
    """Return whether most nonempty cells of a column are invalid in LIBSVM.

    One such cell among several lines is no evidence, because a LIBSVM line may be malformed.
    """
    invalid_counts, cell_counts = Counter[int](), Counter[int]()
    for line in lines:
        cells = [item for item in enumerate(map(bytes.strip, line.split(b"\t"))) if item[1]]
        for index, cell in cells:
            is_label = index == cells[0][0] and LIBSVM_LABEL.fullmatch(cell)
            invalid_counts[index] += not (is_label or TIME_CELL.fullmatch(cell))
            cell_counts[index] += 1
    return any(
        count >= min(2, len(lines)) and 2 * count > cell_counts[index]
        for index, count in invalid_counts.items()
    )
