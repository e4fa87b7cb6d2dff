"""Seeded property test of moving blocks in place."""

import dataclasses

import numpy as np
import pytest

from dualgap.data.rows import Rows, concatenate_rows, slice_rows
from dualgap.solver.row_buffer import RowBuffer
from tests.solver.block_changes import generate_block_changes
from tests.solver.problems import generate_rows


@pytest.mark.parametrize("append_share", [0.0, 0.5])
@pytest.mark.parametrize("seed", range(3))
def test_buffer_equals_the_concatenation_after_any_changes(seed, append_share):
    generator, rows = np.random.default_rng(seed), generate_rows("squared", feature_count=8)
    buffer, append_generator = RowBuffer(), np.random.default_rng(seed)
    changes = generate_block_changes(
        generator, rows, 300, id_count=40, max_added=12, max_start=350, sizes=[1, 5, 50]
    )
    for added, removed, blocks in changes:
        appends, added_ids = append_generator.random() < append_share, sorted(added)
        buffer.change_blocks(added, removed, appends)

        assert not added
        assert (sorted(buffer.block_ids) if append_share else buffer.block_ids) == sorted(blocks)
        assert not appends or buffer.block_ids[len(blocks) - len(added_ids) :] == added_ids
        parts = [slice_rows(rows, 0, 0), *(blocks[block_id] for block_id in buffer.block_ids)]
        assert np.array_equal(
            buffer.get_row_offsets(), np.cumsum([part.row_count for part in parts])
        )
        actual, expected = buffer.get_rows(), concatenate_rows(parts)
        for field in dataclasses.fields(Rows):
            assert np.array_equal(getattr(actual, field.name), getattr(expected, field.name))
