"""A hash of a sequence of rows that does not depend on how they are split into batches."""

import dataclasses
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from dualgap.data.rows import Rows


class RowHasher:
    def __init__(self) -> None:
        self._hashers = [xxhash.xxh3_128() for _ in dataclasses.fields(Rows)]

    def add_rows(self, rows: Rows) -> None:
        arrays: list[NDArray[Any]] = [np.diff(rows.binary_offsets), np.diff(rows.valued_offsets)]
        arrays += rows.binary_indices, rows.valued_indices, rows.values, rows.labels, rows.weights
        for hasher, array in zip(self._hashers, arrays, strict=True):
            hasher.update(array.data)

    def get_digest(self) -> str:
        return xxhash.xxh3_128_hexdigest(b"".join(hasher.digest() for hasher in self._hashers))
