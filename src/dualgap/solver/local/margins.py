"""The margins of a stored model on packed blocks. Each row is read once, so nothing is numbered."""

import functools
from collections.abc import Sequence
from itertools import groupby

import numpy as np

from dualgap.model.sparse_weights import SparseWeights
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.kernels.threads import ONE_THREAD
from dualgap.solver.local.block_table import (
    SHARED,
    TARGET_MASK,
    BlockSelection,
    PackedBlock,
    Targets,
    create_table,
)
from dualgap.solver.local.chunks import (
    DENSE_VALUES,
    LABELS,
    OFFSETS,
    POSITIVE_SCALES,
    ROW_COUNT,
    SHARED_ENDS,
    VALUED_ENDS,
    WEIGHTS,
    Chunk,
    Visits,
)
from dualgap.solver.local.decoder import decode_chunk
from dualgap.solver.local.marking import TableRows, map_chunks
from dualgap.solver.local.scans import get_entries, get_groups, sum_private_group

_CACHED_DICTIONARY_COUNT = 32


class MarginScanner:
    """Any thread may use it. A dictionary's columns are dense, and its codes private."""

    def __init__(self, weights: SparseWeights, intercept: float) -> None:
        @functools.lru_cache(_CACHED_DICTIONARY_COUNT)
        def create_targets(dictionary: Dictionary) -> tuple[Targets, Floats, Floats]:
            private_features = np.append(np.uint32(0), dictionary.features)
            targets = Targets(dictionary.columns.tolist(), private_features)
            private = np.append(0.0, weights.take(dictionary.features))
            return targets, weights.take(dictionary.columns), private

        self._weights, self._intercept, self._create_targets = weights, intercept, create_targets

    def compute_margins(
        self, blocks: Sequence[PackedBlock], selection: Sequence[BlockSelection]
    ) -> Floats:
        """Return three rows: the margins, which include the offsets, the labels and the weights.

        A weight includes the positive scale of selection, and is 0 for an expired row.
        """
        runs = groupby(zip(blocks, selection, strict=True), lambda pair: pair[0].dictionary)
        return np.hstack([self._scan_blocks(*zip(*run, strict=True)) for _, run in runs])

    def _scan_blocks(
        self, blocks: Sequence[PackedBlock], selection: Sequence[BlockSelection]
    ) -> Floats:
        def add_chunk(visits: Visits, start: int, chunk: Chunk) -> int:
            start = decode_chunk(table, visits, start, chunk)
            ends = chunk.ends[:, chunk.status[ROW_COUNT]]
            shared = self._weights.take(chunk.shared[: ends[SHARED_ENDS]])
            valued = self._weights.take(chunk.valued[: ends[VALUED_ENDS]] & TARGET_MASK)
            _store_margins(chunk, self._intercept, dense, private, shared, valued, columns)
            return start

        targets, dense, private = self._create_targets(blocks[0].dictionary)
        table = create_table(blocks, selection, targets)
        columns = np.empty((3, table.first_rows[-1]))
        map_chunks(TableRows(table, blocks, selection), add_chunk, ONE_THREAD)
        return columns


@compile_kernel()
def _store_margins(
    chunk: Chunk,
    intercept: float,
    dense: Floats,
    private: Floats,
    shared: Floats,
    valued: Floats,
    columns: Floats,
) -> None:
    """shared and valued have a weight for each entry, except for private ones."""
    row_count, first, fields = chunk.status[ROW_COUNT], chunk.positions[0], chunk.fields
    margins, labels, weights = columns[0, first:], columns[1, first:], columns[2, first:]
    for row in range(row_count):
        margin = fields[OFFSETS, row] + intercept
        for entry in range(*get_groups(chunk, row)):
            margin += sum_private_group(chunk, entry, private)
        for entry in range(*get_entries(chunk, SHARED_ENDS, row, 1)):
            margin += shared[entry]
        for entry in range(*get_entries(chunk, VALUED_ENDS, row, 1)):
            target = chunk.valued[entry]
            margin += chunk.values[entry] * (private[target] if target < SHARED else valued[entry])
        margins[row], labels[row] = margin, fields[LABELS, row]
        weights[row] = fields[POSITIVE_SCALES, row] * fields[WEIGHTS, row]
    for column in range(len(dense)):
        values, weight = fields[DENSE_VALUES + column], dense[column]
        for row in range(row_count):
            margins[row] += weight * values[row]
