"""A hash of a sequence of rows that does not depend on how they are split into batches."""

from collections import defaultdict
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from dualgap.data.rows import Rows


class RowHasher:
    def __init__(self) -> None:
        self._hashers = defaultdict[int, xxhash.xxh3_128](xxhash.xxh3_128)

    def add_rows(self, rows: Rows) -> None:
        arrays: list[NDArray[Any]] = [np.diff(rows.binary_offsets), np.diff(rows.valued_offsets)]
        arrays += rows.binary_indices, rows.valued_indices, rows.values, rows.labels, rows.weights
        if rows.base_margins is not None:
            arrays.append(rows.base_margins)
        for position, array in enumerate(arrays):
            self._hashers[position].update(array.data)

    def get_digest(self) -> str:
        digests = (hasher.digest() for hasher in self._hashers.values())
        return xxhash.xxh3_128_hexdigest(b"".join(digests))
