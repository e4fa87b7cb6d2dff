import dataclasses

import numpy as np
import pytest

from dualgap.errors import InvalidInputError
from dualgap.model.sparse_weights import convert_dense_array
from dualgap.rows import blocks
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import compute_margins, concatenate_rows, slice_rows
from tests.formats.comparison import assert_rows_equal


def create_random_rows(row_count):
    generator = np.random.default_rng(0)
    matrix = generator.choice([0, 0, 1, np.pi], (row_count, 5))
    return create_rows(matrix, generator.normal(size=row_count), generator.random(row_count))


def test_base_margins_follow_their_rows():
    rows = create_rows(np.eye(3), [1, 0, 1], [1, 0, 2], offsets=[0.5, 9, -2])
    plain = dataclasses.replace(rows, base_margins=None)
    assert rows.base_margins.tolist() == [0.5, -2]
    mixed = concatenate_rows([plain, slice_rows(rows, 1, 2), plain])
    assert compute_margins(mixed, convert_dense_array(np.zeros(3)).take, 1).tolist() == [
        1,
        1,
        -1,
        1,
        1,
    ]
    with pytest.raises(InvalidInputError, match="row index 1: offset NaN"):
        create_rows(np.eye(2), [1, 0], offsets=[0, np.nan])


@pytest.mark.parametrize("batch_size", [1, 7, 10, 33])
def test_blocks_respect_limits_for_any_batch_size(monkeypatch, batch_size):
    monkeypatch.setattr(blocks, "MAX_BLOCK_NONZERO_COUNT", 25)
    rows = create_random_rows(200)
    batches = [slice_rows(rows, start, start + batch_size) for start in range(0, 200, batch_size)]
    result = list(split_into_blocks(batches, 10))
    assert_rows_equal(concatenate_rows(result), rows)
    assert max(block.row_count for block in result) == 10
    assert max(block.nonzero_count for block in result) == 25
    for block, expected in zip(result, split_into_blocks([rows], 10), strict=True):
        assert_rows_equal(block, expected)
