"""Partitions as .npz archives of CSR arrays, streamed because numpy.load reads whole arrays."""

import functools
import math
import zipfile
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from dualgap.data.formats.source import (
    HASHING_OPTIONS,
    LABEL_OPTIONS,
    TEXT_TABLE_OPTIONS,
    BatchTasks,
    IndexedSource,
    ReadRequest,
)
from dualgap.data.limits import MAX_FEATURE_COUNT, MAX_ROW_NONZERO_COUNT
from dualgap.data.normalization import find_out_of_range, find_row
from dualgap.errors import InvalidInputError, InvalidRowError

OFFSET_READ_COUNT = 2**17
BATCH_ENTRY_COUNT = 2**19
ZIP_ENCRYPTION_FLAG = 1
INTEGER_KINDS, NUMBER_KINDS, TEXT_KINDS = "iu", "biuf", "SU"


class ArrayReader:
    """Reads consecutive elements of a vector. zipfile verifies the CRC with the last element."""

    def __init__(
        self, archive: zipfile.ZipFile, name: str, kinds: str, expected_length: int | None = None
    ) -> None:
        if f"{name}.npy" not in archive.namelist():
            raise InvalidInputError(
                f"the archive has no array {name!r}; an .npz partition has data, indices, indptr, "
                "shape, labels and optionally sample_weights"
            )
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
        request.refuse_options(LABEL_OPTIONS + HASHING_OPTIONS + TEXT_TABLE_OPTIONS, ".npz files")
        with zipfile.ZipFile(request.path) as archive:
            shape = ArrayReader(archive, "shape", INTEGER_KINDS, 2).read_elements(2)
            if "format.npy" in archive.namelist():  # Written by scipy.sparse.save_npz.
                layout = ArrayReader(archive, "format", TEXT_KINDS, 1).read_elements(1).astype(str)
                if layout[0] != "csr":
                    raise InvalidInputError(f"the matrix format is {layout[0]}; expected csr")
        self._row_count, self._column_count = int(shape[0]), int(shape[1])
        self.feature_count = max(0, self._column_count - self.specification.index_base)
        if shape.min() < 0 or self.feature_count > MAX_FEATURE_COUNT:
            raise InvalidInputError(
                f"shape {shape.tolist()} is negative or exceeds the limit of {MAX_FEATURE_COUNT} "
                "features"
            )

    def estimate_row_count(self) -> int:
        return self._row_count

    def plan_batches(self) -> BatchTasks:
        with zipfile.ZipFile(self.request.path) as archive:
            indptr = ArrayReader(archive, "indptr", INTEGER_KINDS, self._row_count + 1)
            indices = ArrayReader(archive, "indices", INTEGER_KINDS)
            values = ArrayReader(archive, "data", NUMBER_KINDS, indices.length)
            labels = weights = None
            if self.request.needs_labels:
                labels = ArrayReader(archive, "labels", NUMBER_KINDS, self._row_count)
                if "sample_weights.npy" in archive.namelist():
                    weights = ArrayReader(archive, "sample_weights", NUMBER_KINDS, self._row_count)
            for offsets in _read_batch_offsets(indptr, indices.length):
                row_count, entry_count = len(offsets) - 1, int(offsets[-1])
                batch_indices = indices.read_elements(entry_count)
                entry = find_out_of_range(batch_indices, 0, self._column_count - 1)
                if entry is not None:
                    raise InvalidRowError(
                        f"feature index {batch_indices[entry]} is outside the "
                        f"{self._column_count} columns of shape",
                        find_row(offsets, entry),
                    )
                yield functools.partial(
                    self.create_batch,
                    offsets,
                    batch_indices,
                    values.read_elements(entry_count),
                    labels.read_elements(row_count) if labels else None,
                    weights.read_elements(row_count) if weights else None,
                )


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
