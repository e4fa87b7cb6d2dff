import dataclasses

import numpy as np
import pytest
import zstandard

from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.model.sparse_weights import convert_dense_array
from dualgap.rows import blocks
from dualgap.rows.blocks import (
    HEADER,
    VERSION_1_HEADER,
    decode_block,
    decode_blocks,
    encode_block,
    split_into_blocks,
)
from dualgap.rows.byte_planes import view_planes
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import Rows, compute_margins, concatenate_rows, slice_rows
from dualgap.schema.limits import MAX_FEATURE_COUNT
from dualgap.synthetic.generator import GeneratorSettings, generate_partition
from tests.formats.comparison import assert_rows_equal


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
    assert decode_block(encode_block(plain)).base_margins is None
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


def encode_version_1(rows):
    arrays = []
    for offsets, indices in (
        (rows.binary_offsets, rows.binary_indices),
        (rows.valued_offsets, rows.valued_indices),
    ):
        gaps = [np.diff(row, prepend=-1) - 1 for row in np.split(indices, offsets[1:-1])]
        arrays += np.diff(offsets).astype("<u4"), np.concatenate(gaps).astype("<u4")
    arrays += rows.values, rows.labels, rows.weights
    counts = rows.row_count, len(rows.binary_indices), len(rows.valued_indices)
    content = b"".join(view_planes(array).tobytes() for array in arrays)
    return VERSION_1_HEADER.pack(b"DGBK", 1, *counts) + zstandard.compress(content)


def test_blocks_of_version_1_decode_among_current_ones():
    parts = [create_random_rows(row_count) for row_count in (40, 7, 0, 300)]
    buffers = [encode_block(parts[0]), *map(encode_version_1, parts[1:])]
    assert_rows_equal(decode_blocks(buffers), concatenate_rows(parts))


@pytest.mark.parametrize("row_count", [127, 128, 255, 256, 32767, 32768, 65536])
def test_extreme_indices_and_numbers_survive_at_each_plane_count(row_count):
    offsets, counts = np.arange(row_count + 1), np.arange(row_count, dtype=np.float64)
    last_features = np.full(row_count, MAX_FEATURE_COUNT - 1, np.int32)
    features = np.arange(row_count, dtype=np.int32) % (row_count - 1)
    rows = Rows(offsets, features, offsets, last_features, counts + 2, -counts, counts + 5e-324)
    decoded = decode_block(encode_block(rows))
    assert_rows_equal(decoded, rows)
    assert np.signbit(decoded.labels[0])


def test_click_rows_take_at_most_two_bytes_per_nonzero():
    rows = generate_partition(GeneratorSettings(5000, 50_000_000, 1), 0)
    block = encode_block(rows)
    assert len(block) <= 2 * rows.nonzero_count
    assert_rows_equal(decode_block(block), rows)


def test_unknown_version_and_truncation_are_refused():
    block = encode_block(create_random_rows(3))
    with pytest.raises(FormatVersionError, match="version 9"):
        decode_block(block[:4] + b"\x09" + block[5:])
    for length in range(len(block)):
        with pytest.raises(InvalidInputError):
            decode_block(block[:length])


@pytest.mark.parametrize("byte", [0, 1, 7, 255])
@pytest.mark.parametrize(
    ("encode_rows", "header"), [(encode_block, HEADER), (encode_version_1, VERSION_1_HEADER)]
)
def test_corrupt_content_is_refused_or_safe_for_kernels(encode_rows, header, byte):
    block = encode_rows(create_random_rows(10))
    content = block[: header.size] + zstandard.decompress(block[header.size :])
    for position in range(8, len(content)):
        corrupt = content[:position] + bytes([byte]) + content[position + 1 :]
        try:
            rows = decode_block(corrupt[: header.size] + zstandard.compress(corrupt[header.size :]))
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
