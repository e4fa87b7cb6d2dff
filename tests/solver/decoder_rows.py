"""Random rows for the tests of the decoder, and the content of its chunks."""

import dataclasses

import numpy as np
from scipy import sparse

from dualgap.rows.matrices import create_rows
from dualgap.solver.local import chunks
from dualgap.solver.local.block_table import SHARED
from dualgap.solver.local.chunks import check_chunk, create_chunk, shuffle_chunk
from dualgap.solver.local.decoder import decode_chunk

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


def read_chunks(table, visits, private_features, selection, shuffle_seed=0):
    """Return the positions, the fields and the matrix without the dense block."""
    decoded, shuffled = create_chunk(table), create_chunk(table)
    positions, fields, entries, index = [], [], [], 0
    while index < len(visits.tiles):
        index, chunk = decode_chunk(table, visits, index, decoded), decoded
        check_chunk(chunk, selection)
        if shuffle_seed:
            shuffle_chunk(decoded, shuffle_seed, chunk := shuffled)
        count = chunk.status[chunks.ROW_COUNT]
        for items, ends in zip(
            (chunk.private, chunk.shared, chunk.valued), chunk.ends, strict=True
        ):
            rows = len(positions) + np.arange(count).repeat(np.diff(ends[: count + 1]))
            numbers = items[: len(rows)].astype(int) + SHARED * (items is chunk.shared)
            values = chunk.values[: len(rows)] if items is chunk.valued else np.ones(len(rows))
            assert items is not chunk.valued or not np.isin(values, [0, 1]).any()
            features = private_features[numbers * (numbers < SHARED)]
            features = np.where(numbers < SHARED, features, numbers - SHARED)
            entries.append(np.c_[values, rows, features][numbers > 0])
        positions += chunk.positions[:count].tolist()
        fields.append(chunk.fields[:, :count].copy())
    values, *indices = np.vstack(entries).T
    shape = len(positions), FEATURE_COUNT
    matrix = sparse.csr_array((values, np.array(indices, int)), shape)
    return np.array(positions), np.hstack(fields), matrix
