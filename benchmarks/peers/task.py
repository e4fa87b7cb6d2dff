"""The problem that every solver gets, and parallel loaders for solvers that take a matrix.

    P(w) = mean(log(1 + exp(-y * x.w))) + L2_SUM / (2 * row_count) * |w[1:]|^2

This is dualgap's default objective: column 0 of the generated rows is constant, so w[0] is the
unpenalized intercept. A solver that has a separate intercept adds it to w[0].
"""

import functools
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy import sparse

L2_SUM = 10.0
TARGET_ERROR = 1e-4
CORE_COUNT = len(os.sched_getaffinity(0))

# A matrix and its labels, which are -1 and 1. Generated values are exact in float32.
Part = tuple[sparse.csr_matrix, np.ndarray]
# Returns the weights after a cold start. A larger effort gives a more accurate result.
Trainer = Callable[[int], np.ndarray]


@dataclass(frozen=True)
class Task:
    """data_directory holds Parquet files, or LIBSVM files with indices from 1."""

    data_directory: Path
    feature_count: int
    scratch_directory: Path

    def list_files(self) -> list[Path]:
        return sorted(self.data_directory.glob("part-*"))

    def load_parts(self, part_count: int, dtype: type) -> list[Part]:
        """Read the files on all cores, and merge them into parts of about equal size."""
        paths = self.list_files()
        if paths[0].suffix == ".parquet":
            executor, read_file = ThreadPoolExecutor(CORE_COUNT), _read_parquet
        else:
            executor, read_file = ProcessPoolExecutor(CORE_COUNT), _read_libsvm
        with executor:
            files = list(executor.map(functools.partial(read_file, self.feature_count), paths))
        offsets = np.cumsum([0, *(len(labels) for _, labels in files)])
        bounds = offsets.searchsorted(np.linspace(0, offsets[-1], part_count + 1))

        def merge_files(start: int, stop: int) -> Part:
            matrices, labels = zip(*files[start:stop], strict=True)
            matrix = sparse.vstack(matrices, format="csr")
            matrix.data = matrix.data.astype(dtype, copy=False)
            return matrix, 2 * np.concatenate(labels) - 1

        with ThreadPoolExecutor(CORE_COUNT) as executor:
            return list(executor.map(merge_files, bounds[:-1], bounds[1:]))


def add_intercept(weights: np.ndarray, intercept: float) -> np.ndarray:
    return np.append(weights[0] + intercept, weights[1:])


def _read_libsvm(feature_count: int, path: Path) -> Part:
    from sklearn.datasets import load_svmlight_file

    return load_svmlight_file(path, n_features=feature_count, dtype=np.float32, zero_based=False)


def _read_parquet(feature_count: int, path: Path) -> Part:
    import pyarrow.parquet

    table = pyarrow.parquet.ParquetFile(path).read(use_threads=False)
    labels, indices, values = (column.chunk(0) for column in table.combine_chunks().columns)
    arrays = values.values.to_numpy(), indices.values.to_numpy(), indices.offsets.to_numpy()
    return sparse.csr_matrix(arrays, shape=(len(labels), feature_count)), labels.to_numpy()
