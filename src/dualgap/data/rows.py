"""Labelled sparse rows in memory."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True, eq=False)
class Rows:
    """A matrix as the sum of two CSR matrices: entries equal to 1, and all other nonzeros.

    Offsets have row_count + 1 elements and start at 0. Indices are 0-based and ascend within a
    row of each part, and a row has each index at most once across both parts. Values and labels
    are finite. Weights are finite and positive. Arrays are contiguous and may be read-only.
    """

    binary_offsets: NDArray[np.int64]
    binary_indices: NDArray[np.int32]
    valued_offsets: NDArray[np.int64]
    valued_indices: NDArray[np.int32]
    values: NDArray[np.float64]
    labels: NDArray[np.float64]
    weights: NDArray[np.float64]

    @property
    def row_count(self) -> int:
        return len(self.labels)

    @property
    def nonzero_count(self) -> int:
        return len(self.binary_indices) + len(self.valued_indices)
