"""Samples rows for the leader's Hessian of the frequent features; see newton/hessian.py."""

import math
from collections.abc import Sequence

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, Singles
from dualgap.solver.local.batches import (
    BATCH_SIZE,
    DUAL,
    DUAL_SCALE,
    LABEL,
    WEIGHT,
    RowSettings,
    create_batch,
    create_row_settings,
    load_batch,
)
from dualgap.solver.local.block_table import (
    TARGET_MASK,
    TILE_MASK,
    TILE_SHIFT,
    BlockSelection,
    PackedBlock,
    Targets,
    create_table,
    list_tiles,
)
from dualgap.solver.local.chunks import (
    ROW_COUNT,
    SHARED_ENDS,
    VALUED_ENDS,
    Chunk,
    Visits,
    check_chunk,
    create_chunk,
)
from dualgap.solver.local.decoder import decode_chunk
from dualgap.solver.local.numbering import Numbering, create_hash_table, find_rank
from dualgap.solver.losses.kernels import compute_dual_slack
from dualgap.solver.method.frequent_columns import decode_features
from dualgap.solver.newton.hessian import SampledRows, encode_rows
from dualgap.solver.parameters import StepParameters
from dualgap.solver.problem import Problem

_CHUNK_TILE_COUNT = 64


def sample_rows(
    problem: Problem,
    parameters: StepParameters,
    blocks: Sequence[PackedBlock],
    selection: Sequence[BlockSelection],
    duals: Integers,
    generator: np.random.Generator,
) -> bytes:
    """Return WorkerReport.row_sample, from evenly spaced tiles. No block may have ranks."""
    first_rows = np.cumsum([0, *(block.row_count for block in blocks)])
    tiles = list_tiles(first_rows)
    count = math.ceil(parameters.sample_fraction * len(tiles))
    sampled = tiles[(np.arange(count) * len(tiles) + generator.integers(len(tiles))) // count]
    # A table takes time for each block and dictionary, and a large worker samples few of them.
    used, ranks = np.unique(sampled >> TILE_SHIFT, return_inverse=True)
    blocks, selection = [blocks[index] for index in used], [selection[index] for index in used]
    table = create_table(blocks, selection, Targets(problem.dense_features))
    table = table._replace(first_rows=first_rows[np.append(used, -1)])
    visits = Visits(ranks << TILE_SHIFT | sampled & TILE_MASK)
    chunk = create_chunk(table, _CHUNK_TILE_COUNT)
    settings, batch = create_row_settings(problem), create_batch(problem.dense_count)
    numbering = create_hash_table(decode_features(parameters.frequent_features))
    parts, index = [], 0
    while index < count:
        index = decode_chunk(table, visits, index, chunk)
        check_chunk(chunk, selection)
        parts.append(_select_entries(settings, chunk, duals, numbering, *batch))
    rows = SampledRows(*map(np.concatenate, zip(*parts, strict=True)))
    return encode_rows(rows._replace(weights=rows.weights * np.float32(len(tiles) / count)))


@compile_kernel()
def _select_entries(
    settings: RowSettings,
    chunk: Chunk,
    duals: Integers,
    numbering: Numbering,
    batch: Floats,
    dense: Floats,
) -> tuple[Singles, Singles, Indices, Indices, Singles]:
    """Return the fields of SampledRows for the rows of chunk."""
    row_count, ends, sparse_count = chunk.status[ROW_COUNT], chunk.ends, numbering.feature_count
    capacity = ends[SHARED_ENDS, row_count] + ends[VALUED_ENDS, row_count] + row_count * len(dense)
    weights, slacks = np.empty(row_count, np.float32), np.empty(row_count, np.float32)
    columns, values = np.empty(capacity + 1, np.uint32), np.ones(capacity + 1, np.float32)
    lengths, zeros, stop = np.empty(row_count, np.uint32), np.zeros(len(dense)), 0
    for row in range(row_count):
        index, start = row % BATCH_SIZE, stop
        if index == 0:
            size = min(BATCH_SIZE, row_count - row)
            load_batch(settings, chunk, row, size, duals, zeros, batch, dense)
        dual = batch[DUAL + index] * batch[DUAL_SCALE + index]
        weights[row] = batch[WEIGHT + index]
        slacks[row] = compute_dual_slack(settings.loss, dual, batch[LABEL + index])
        for entry in range(ends[SHARED_ENDS, row], ends[SHARED_ENDS, row + 1]):
            columns[stop], values[stop] = find_rank(numbering, chunk.shared[entry]), 1.0
            stop += columns[stop] < sparse_count
        for entry in range(ends[VALUED_ENDS, row], ends[VALUED_ENDS, row + 1]):
            columns[stop] = find_rank(numbering, chunk.valued[entry] & TARGET_MASK)
            values[stop] = chunk.values[entry]
            stop += columns[stop] < sparse_count
        for column in range(len(dense)):
            columns[stop], values[stop] = sparse_count + column, dense[column, index]
            stop += values[stop] != 0
        lengths[row] = stop - start
    return weights, slacks, lengths, columns[:stop], values[:stop]
