"""Partitions as .npz archives of CSR arrays, streamed because numpy.load reads whole arrays."""

import contextlib
import math
import os
import sys
import zipfile
from collections.abc import Iterator
from typing import IO, Any

import msgspec
import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.formats.source import (
    TABLE_OPTIONS,
    Batch,
    Chunk,
    Chunks,
    IndexedSource,
    ReadRequest,
)
from dualgap.rows.normalization import find_out_of_range, find_row
from dualgap.schema.limits import MAX_FEATURE_COUNT, MAX_ROW_NONZERO_COUNT

OFFSET_READ_COUNT = 2**17
BATCH_ENTRY_COUNT = 2**19
ZIP_ENCRYPTION_FLAG = 1
ZIP_END_SIGNATURE, ZIP_END_BYTE_COUNT = b"PK\x05\x06", 22
INTEGER_KINDS, NUMBER_KINDS, TEXT_KINDS = "iu", "biuf", "SU"
MATRIX_ARRAYS = ("data", "indices", "indptr", "shape")
ROW_ARRAYS = ("labels", "sample_weights", "offsets")
SCIPY_ARRAYS = ("format", "_is_array")
EXPECTED_ARRAYS = (
    "an .npz partition has data, indices, indptr, shape, labels, and optionally sample_weights "
    "and offsets"
)
READ_BUFFER_BYTE_COUNT = 2**16


class ArrayReader:
    """Reads consecutive elements of a vector. zipfile verifies the CRC with the last element."""

    def __init__(
        self, archive: zipfile.ZipFile, name: str, kinds: str, expected_length: int | None = None
    ) -> None:
        if f"{name}.npy" not in archive.namelist():
            raise InvalidInputError(f"the archive has no array {name!r}; {EXPECTED_ARRAYS}")
        self._name = name
        member = archive.getinfo(f"{name}.npy")
        if member.flag_bits & ZIP_ENCRYPTION_FLAG:
            raise InvalidInputError(f"array {name!r} is encrypted")
        self._stream = archive.open(member)
        if npy_format.read_magic(self._stream) == (1, 0):
            shape, _, self._dtype = npy_format.read_array_header_1_0(self._stream)
        else:
            shape, _, self._dtype = npy_format.read_array_header_2_0(self._stream)
        self.length: int = math.prod(shape)
        if self._dtype.kind not in kinds:
            raise InvalidInputError(f"array {name!r} has the unsupported dtype {self._dtype}")
        if self.length not in (*shape, 1) or expected_length not in (None, self.length):
            expected = "a vector" if expected_length is None else f"({expected_length},)"
            raise InvalidInputError(f"array {name!r} has shape {shape}; expected {expected}")
        if self._stream.tell() + self.length * self._dtype.itemsize != member.file_size:
            raise InvalidInputError(f"the size of array {name!r} contradicts its header")

    def read_elements(self, count: int) -> NDArray[Any]:
        content = self._stream.read(count * self._dtype.itemsize)
        if len(content) != count * self._dtype.itemsize:
            raise InvalidInputError(f"array {self._name!r} is shorter than indptr or shape states")
        return np.frombuffer(content, self._dtype)


class NpzSource(IndexedSource):
    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        request.refuse_options(TABLE_OPTIONS, ".npz files")
        with self._open_archive() as (archive, file):
            self._names = _list_arrays(archive)
            _require_single_archive(archive, file)
            shape = ArrayReader(archive, "shape", INTEGER_KINDS, 2).read_elements(2)
            if "format" in self._names:  # Written by scipy.sparse.save_npz.
                layout = ArrayReader(archive, "format", TEXT_KINDS, 1).read_elements(1).astype(str)
                if layout[0] != "csr":
                    raise InvalidInputError(f"the matrix format is {layout[0]}; expected csr")
        if unknown := sorted(self._names.difference(MATRIX_ARRAYS, ROW_ARRAYS, SCIPY_ARRAYS)):
            raise InvalidInputError(f"array {unknown[0]!r} is unknown; {EXPECTED_ARRAYS}")
        if "offsets" in self._names:
            self.specification = msgspec.structs.replace(
                self.specification, offset_column=request.known_specification.offset_column
            )
        self._row_count, self._column_count = int(shape[0]), int(shape[1])
        self.feature_count = max(0, self._column_count - self.specification.index_base)
        if shape.min() < 0 or self.feature_count > MAX_FEATURE_COUNT:
            raise InvalidInputError(
                f"shape {shape.tolist()} is negative or exceeds the limit of {MAX_FEATURE_COUNT} "
                "features"
            )

    def estimate_row_count(self) -> int:
        return self._row_count

    def read_chunks(self) -> Chunks:
        with self._open_archive() as (archive, _):
            indptr = ArrayReader(archive, "indptr", INTEGER_KINDS, self._row_count + 1)
            indices = ArrayReader(archive, "indices", INTEGER_KINDS)
            values = ArrayReader(archive, "data", NUMBER_KINDS, indices.length)
            needs_labels = self.request.needs_labels
            used = self._names | {"labels"} if needs_labels else self._names & {"offsets"}
            row_readers = [
                ArrayReader(archive, name, NUMBER_KINDS, self._row_count) if name in used else None
                for name in ROW_ARRAYS
            ]
            for offsets in _read_batch_offsets(indptr, indices.length):
                row_count, entry_count = len(offsets) - 1, int(offsets[-1])
                yield self._create_chunk(
                    offsets,
                    indices.read_elements(entry_count),
                    values.read_elements(entry_count),
                    [reader.read_elements(row_count) if reader else None for reader in row_readers],
                )

    @contextlib.contextmanager
    def _open_archive(self) -> Iterator[tuple[zipfile.ZipFile, IO[bytes]]]:
        with self.request.path.open("rb", READ_BUFFER_BYTE_COUNT) as file:
            caller_error = sys.exception()
            try:
                archive = zipfile.ZipFile(file)
            except zipfile.BadZipFile as error:
                cause = error.__context__  # zipfile replaces a read error.
                if isinstance(cause, OSError) and cause is not caller_error:
                    raise cause from None
                raise
            with archive:
                yield archive, file

    def _create_chunk(
        self,
        offsets: NDArray[np.int64],
        indices: NDArray[Any],
        values: NDArray[Any],
        row_arrays: list[NDArray[Any] | None],
    ) -> Chunk:
        def convert_rows(rows: slice) -> Batch:
            starts, stops = offsets[:-1][rows], offsets[1:][rows]
            entries, row_offsets = slice(starts[0], stops[-1]), np.append(0, stops - starts[0])
            entry = find_out_of_range(indices[entries], 0, self._column_count - 1)
            if entry is not None:
                raise InvalidRowError(
                    f"feature index {indices[entries][entry]} is outside the "
                    f"{self._column_count} columns of shape",
                    find_row(row_offsets, entry),
                )
            numbers = (None if array is None else array[rows] for array in row_arrays)
            return self.create_batch(row_offsets, indices[entries], values[entries], *numbers)

        return Chunk(convert_rows, lambda: range(len(offsets)))


def _list_arrays(archive: zipfile.ZipFile) -> set[str]:
    members = archive.namelist()
    if "[Content_Types].xml" in members:
        raise InvalidInputError("an Excel workbook is not read; save the sheet as CSV")
    if not any(member.endswith(".npy") for member in members):
        raise InvalidInputError("a ZIP archive is not read; extract its files")
    if "intercept.npy" in members:
        raise InvalidInputError("the file is a model, not rows; move it out of the input")
    return {member.removesuffix(".npy") for member in members}


def _require_single_archive(archive: zipfile.ZipFile, file: IO[bytes]) -> None:
    """zipfile ignores bytes around the last archive, and all but the last member of one name."""
    remedy = ".npz files cannot be concatenated or appended to, so pass the parts as separate files"
    if start := min(member.header_offset for member in archive.infolist()):
        raise InvalidInputError(f"the last archive starts at byte {start}; {remedy}")
    file.seek(-ZIP_END_BYTE_COUNT - len(archive.comment), os.SEEK_END)
    if not file.read().startswith(ZIP_END_SIGNATURE):
        raise InvalidInputError(f"the archive ends before the last byte, {file.tell()}; {remedy}")
    for member in archive.infolist():
        if archive.getinfo(member.filename) is not member:
            raise InvalidInputError(f"member {member.filename!r} occurs twice; {remedy}")


def _read_batch_offsets(indptr: ArrayReader, entry_count: int) -> Iterator[NDArray[np.int64]]:
    """Validate indptr, and yield the offsets of each batch relative to its first entry."""
    offsets = indptr.read_elements(1).astype(np.int64)
    if offsets[0] != 0:
        raise InvalidInputError(f"indptr starts at {offsets[0]}; expected 0")
    for position in range(1, indptr.length, OFFSET_READ_COUNT):
        ends = indptr.read_elements(min(OFFSET_READ_COUNT, indptr.length - position))
        offsets = np.append(offsets, ends.astype(np.int64))
        lengths = np.diff(offsets)
        row = find_out_of_range(lengths, 0, MAX_ROW_NONZERO_COUNT)
        if row is not None:
            raise InvalidRowError(
                f"indptr gives {lengths[row]} entries; expected 0 to {MAX_ROW_NONZERO_COUNT}", row
            )
        while len(offsets) > 1:
            row_count = offsets[:-1].searchsorted(offsets[0] + BATCH_ENTRY_COUNT)
            yield offsets[: row_count + 1] - offsets[0]
            offsets = offsets[row_count:]
    if offsets[0] != entry_count:
        raise InvalidInputError(f"indptr ends at {offsets[0]}; indices has length {entry_count}")
