"""Seeded property test of moving blocks in place."""

import dataclasses

import numpy as np
import pytest

from dualgap.data.rows import Rows, concatenate_rows, slice_rows
from dualgap.solver.row_buffer import RowBuffer
from tests.solver.block_changes import generate_block_changes
from tests.solver.problems import generate_rows


@pytest.mark.parametrize("seed", range(3))
def test_buffer_equals_the_concatenation_after_any_changes(seed):
    generator, rows = np.random.default_rng(seed), generate_rows("squared", feature_count=8)
    buffer = RowBuffer()
    changes = generate_block_changes(
        generator, rows, 300, id_count=40, max_added=12, max_start=350, sizes=[1, 5, 50]
    )
    for added, removed, blocks in changes:
        buffer.change_blocks(added, removed)

        assert not added
        assert buffer.block_ids == sorted(blocks)
        parts = [slice_rows(rows, 0, 0), *(blocks[block_id] for block_id in sorted(blocks))]
        assert np.array_equal(
            buffer.get_row_offsets(), np.cumsum([part.row_count for part in parts])
        )
        actual, expected = buffer.get_rows(), concatenate_rows(parts)
        for field in dataclasses.fields(Rows):
            assert np.array_equal(getattr(actual, field.name), getattr(expected, field.name))
