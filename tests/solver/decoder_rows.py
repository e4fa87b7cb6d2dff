"""Random rows for the tests of the decoder."""

import dataclasses

import numpy as np
from scipy import sparse

from dualgap.rows.matrices import create_rows

FEATURE_COUNT = 20_000


def generate_rows(seed, row_count, row_length=30):
    """Features 0 to 3 are in most rows. Their values, and some others, are not 1."""
    random = np.random.default_rng(seed)
    lengths = random.poisson(row_length * random.choice([0, 1, 1, 4], row_count))
    rows = np.r_[np.arange(row_count).repeat(lengths), np.arange(row_count).repeat(4)]
    columns = (FEATURE_COUNT ** random.random(lengths.sum())).astype(int) - 1
    columns = np.r_[columns, np.tile(np.arange(4), row_count)]
    matrix = sparse.csr_array((np.ones(len(rows)), (rows, columns)), (row_count, FEATURE_COUNT))
    choices = [1.0, 0.0, 2.5, random.normal(size=matrix.nnz), random.random(matrix.nnz, "f4")]
    is_valued = (matrix.indices < 4) | (random.random(matrix.nnz) < 0.05)
    matrix.data = np.choose(is_valued * random.integers(0, 5, matrix.nnz), choices)
    matrix.eliminate_zeros()
    labels, weights = random.normal(size=row_count), random.choice([1, 0.3], row_count)
    return dataclasses.replace(
        create_rows(matrix, labels, weights), base_margins=random.choice([0, -0.1], row_count)
    )
