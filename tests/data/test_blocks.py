import dataclasses
from itertools import pairwise

import numpy as np
import pytest
import zstandard

from dualgap.data import blocks
from dualgap.data.blocks import HEADER, decode_block, decode_blocks, encode_block, split_into_blocks
from dualgap.data.generator import GeneratorSettings, generate_partition
from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.data.matrices import create_rows
from dualgap.data.row_digest import RowHasher
from dualgap.data.rows import compute_margins, concatenate_rows, slice_rows
from dualgap.errors import FormatVersionError, InvalidInputError
from tests.data.comparison import assert_rows_equal


def create_random_rows(row_count):
    generator = np.random.default_rng(0)
    matrix = generator.choice([0, 0, 1, np.pi], (row_count, 5))
    return create_rows(matrix, generator.normal(size=row_count), generator.random(row_count))


@pytest.mark.parametrize("row_count", [0, 1, 500])
def test_block_round_trip_is_exact(row_count):
    rows = create_random_rows(row_count)
    assert_rows_equal(decode_block(memoryview(encode_block(rows))), rows)


def test_several_blocks_decode_to_their_concatenation():
    parts = [create_random_rows(row_count) for row_count in (40, 0, 1, 300)]
    assert_rows_equal(decode_blocks(list(map(encode_block, parts))), concatenate_rows(parts))
    parts[2] = dataclasses.replace(parts[2], base_margins=np.ones(1))
    base_margins = decode_blocks(list(map(encode_block, parts))).base_margins
    assert np.array_equal(base_margins, np.arange(341) == 40)


def test_base_margins_follow_their_rows():
    rows = create_rows(np.eye(3), [1, 0, 1], [1, 0, 2], offsets=[0.5, 9, -2])
    plain = dataclasses.replace(rows, base_margins=None)
    assert rows.base_margins.tolist() == [0.5, -2]
    assert_rows_equal(decode_block(encode_block(rows)), rows)
    assert HEADER.unpack_from(encode_block(plain))[1] == 1
    assert decode_block(encode_block(plain)).base_margins is None
    mixed = concatenate_rows([plain, slice_rows(rows, 1, 2), plain])
    assert compute_margins(mixed, np.zeros(3), 1).tolist() == [1, 1, -1, 1, 1]
    hashers = RowHasher(), RowHasher()
    for hasher, content in zip(hashers, (rows, plain), strict=True):
        hasher.add_rows(content)
    assert hashers[0].get_digest() != hashers[1].get_digest()
    with pytest.raises(InvalidInputError, match="row index 1: offset NaN"):
        create_rows(np.eye(2), [1, 0], offsets=[0, np.nan])


def test_blocks_that_are_encoded_together_equal_separate_ones():
    rows, boundaries = create_random_rows(100), [0, 1, 40, 40, 100]
    expected = [encode_block(slice_rows(rows, *limits)) for limits in pairwise(boundaries)]
    assert blocks.encode_blocks(rows, boundaries) == expected


def test_click_rows_take_at_most_three_bytes_per_nonzero():
    rows = generate_partition(GeneratorSettings(5000, 50_000_000, 1), 0)
    block = encode_block(rows)
    assert len(block) <= 3 * rows.nonzero_count
    assert_rows_equal(decode_block(block), rows)


def test_unknown_version_and_truncation_are_refused():
    block = encode_block(create_random_rows(3))
    with pytest.raises(FormatVersionError, match="version 9"):
        decode_block(block[:4] + b"\x09" + block[5:])
    for length in range(len(block)):
        with pytest.raises(InvalidInputError):
            decode_block(block[:length])


def test_corrupt_content_is_refused_or_safe_for_kernels():
    block = encode_block(create_random_rows(10))
    planes = zstandard.decompress(block[HEADER.size :])
    for position in range(len(planes)):
        corrupt = planes[:position] + b"\xff" + planes[position + 1 :]
        try:
            rows = decode_block(block[: HEADER.size] + zstandard.compress(corrupt))
        except InvalidInputError:
            continue
        for offsets, indices in (
            (rows.binary_offsets, rows.binary_indices),
            (rows.valued_offsets, rows.valued_indices),
        ):
            assert offsets[0] == 0 and offsets[-1] == len(indices) and np.diff(offsets).min() >= 0
            assert indices.min() >= 0 and indices.max() < MAX_FEATURE_COUNT
        assert np.isfinite(rows.labels).all() and rows.weights.min() > 0


@pytest.mark.parametrize("batch_size", [1, 7, 10, 33])
def test_blocks_respect_limits_for_any_batch_size(monkeypatch, batch_size):
    monkeypatch.setattr(blocks, "MAX_BLOCK_NONZERO_COUNT", 25)
    rows = create_random_rows(200)
    batches = [slice_rows(rows, start, start + batch_size) for start in range(0, 200, batch_size)]
    result = list(split_into_blocks(batches, 10))
    assert_rows_equal(concatenate_rows(result), rows)
    assert max(block.row_count for block in result) == 10
    assert max(block.nonzero_count for block in result) == 25
    assert list(map(encode_block, result)) == list(map(encode_block, split_into_blocks([rows], 10)))
