"""Writes generated partitions in bounded memory.

Row weights are not written, and binary formats store values as float32, which is exact for
generated rows.
"""

import contextlib
import errno
import shutil
import tempfile
import zipfile
from collections.abc import Iterable
from pathlib import Path
from typing import BinaryIO, Literal

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from dualgap.rows.normalization import merge_entries
from dualgap.rows.sparse_rows import Rows
from dualgap.runtime.output_files import open_output
from dualgap.schema.specification import DEFAULT_LABEL_COLUMN

OutputFormat = Literal["npz", "libsvm", "parquet"]
# Offsets, indices, values and labels.
CsrBatch = tuple[NDArray[np.int64], NDArray[np.int32], NDArray[np.float64], NDArray[np.float64]]

NPZ_TYPES = {"indptr": "<i8", "indices": "<i4", "data": "<f4", "labels": "<f8"}
COPY_BYTE_COUNT = 2**20


def write_partition(
    path: Path,
    batches: Iterable[Rows],
    file_format: OutputFormat,
    feature_count: int,
    index_base: int = 0,
) -> None:
    """Write the rows of all batches to path, atomically."""
    csr_batches = (_convert_batch(rows, index_base) for rows in batches)
    with open_output(path) as stream:
        match file_format:
            case "npz":
                _write_npz(stream, csr_batches, feature_count + index_base, path.parent)
            case "libsvm":
                _write_libsvm(stream, csr_batches)
            case "parquet":
                _write_parquet(stream, csr_batches, feature_count + index_base)


def _convert_batch(rows: Rows, index_base: int) -> CsrBatch:
    offsets, indices, values = merge_entries(rows)
    indices += index_base
    return offsets, indices, values, rows.labels


def _write_npz(
    stream: BinaryIO, batches: Iterable[CsrBatch], column_count: int, temporary_directory: Path
) -> None:
    """Spool each array to a temporary file, because a ZIP archive is written member by member."""
    with contextlib.ExitStack() as stack:
        spools = {
            name: stack.enter_context(tempfile.TemporaryFile(dir=temporary_directory))
            for name in NPZ_TYPES
        }
        spools["indptr"].write(np.zeros(1, NPZ_TYPES["indptr"]).data)
        row_count = entry_count = 0
        for offsets, indices, values, labels in batches:
            arrays = (offsets[1:] + entry_count, indices, values, labels)
            for (name, dtype), array in zip(NPZ_TYPES.items(), arrays, strict=True):
                spools[name].write(np.asarray(array, dtype).data)
            row_count += len(labels)
            entry_count += len(indices)

        archive = stack.enter_context(zipfile.ZipFile(stream, "w"))
        for name, content in (("shape", (row_count, column_count)), ("format", b"csr")):
            with archive.open(f"{name}.npy", "w") as member:
                np.save(member, content)
        for name, dtype in NPZ_TYPES.items():
            with (
                spools[name] as spool,
                archive.open(f"{name}.npy", "w", force_zip64=True) as member,
            ):
                shape = (spool.tell() // np.dtype(dtype).itemsize,)
                npy_format.write_array_header_1_0(
                    member, {"descr": dtype, "fortran_order": False, "shape": shape}
                )
                spool.seek(0)
                shutil.copyfileobj(spool, member, COPY_BYTE_COUNT)


def _write_libsvm(stream: BinaryIO, batches: Iterable[CsrBatch]) -> None:
    import pyarrow as pa
    import pyarrow.compute as pc

    for offsets, indices, values, labels in batches:
        encoded = pa.array(values).dictionary_encode()  # Formats each distinct value once.
        value_text = encoded.dictionary.cast(pa.string()).take(encoded.indices)
        entries = pc.binary_join_element_wise(pa.array(indices).cast(pa.string()), value_text, ":")
        features = pc.binary_join(pa.LargeListArray.from_arrays(offsets, entries), " ")
        lines = pc.binary_join_element_wise(pa.array(labels).cast(pa.string()), features, " ")
        write_lines(stream, lines)


def write_lines(stream: BinaryIO, values: object) -> None:
    """Write a NumPy or Arrow array, one element per line. Floats parse back to the same bits."""
    import pyarrow.csv

    options = pyarrow.csv.WriteOptions(include_header=False, quoting_style="none")
    text = pyarrow.BufferOutputStream()
    pyarrow.csv.write_csv(pyarrow.table({"line": values}), text, options)
    remainder = memoryview(text.getvalue())
    while remainder:  # An unbuffered stream may write only a part.
        byte_count = stream.write(remainder)
        if byte_count is None:
            raise BlockingIOError(errno.EAGAIN, "the non-blocking output stream is full")
        remainder = remainder[byte_count:]


def _write_parquet(stream: BinaryIO, batches: Iterable[CsrBatch], column_count: int) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    from dualgap.formats.sparse_parquet import COLUMN_COUNT_KEY, INDEX_COLUMN, VALUE_COLUMN

    schema = pa.schema(
        {
            DEFAULT_LABEL_COLUMN: pa.float64(),
            INDEX_COLUMN: pa.list_(pa.int32()),
            VALUE_COLUMN: pa.list_(pa.float32()),
        },
        metadata={COLUMN_COUNT_KEY: str(column_count)},
    )
    with pq.ParquetWriter(stream, schema, use_dictionary=False, write_page_checksum=True) as writer:
        for offsets, indices, values, labels in batches:
            lists = [
                pa.ListArray.from_arrays(offsets.astype(np.int32), elements)
                for elements in (indices, values.astype(np.float32))
            ]
            writer.write_batch(pa.record_batch([labels, *lists], schema=schema))
