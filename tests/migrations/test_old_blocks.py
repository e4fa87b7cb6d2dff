import dataclasses

import numpy as np
import pytest
import zstandard

from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.migrations.blocks.decoder import HEADER, VERSION_1_HEADER, decode_old_blocks
from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.packed.layout import read_header
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.schema.limits import MAX_FEATURE_COUNT
from dualgap.storage.stored_blocks import (
    StoredBlock,
    convert_blocks,
    decode_stored_blocks,
    read_dictionary_digest,
)
from tests.formats.comparison import assert_rows_equal


def view_planes(array):
    """Return a matrix whose rows are the byte planes."""
    return np.ascontiguousarray(array).view(np.uint8).reshape(-1, array.itemsize).T


def create_random_rows(row_count):
    generator = np.random.default_rng(0)
    matrix = generator.choice([0, 0, 1, np.pi], (row_count, 5))
    return create_rows(matrix, generator.normal(size=row_count), generator.random(row_count))


def decode_block(buffer):
    return decode_old_blocks([buffer])


def encode_version_3(rows):
    lengths = np.r_[np.diff(rows.binary_offsets), np.diff(rows.valued_offsets)]
    features = np.r_[rows.binary_indices, rows.valued_indices]
    order = np.argsort(features, kind="stable")
    entry_rows = np.arange(len(lengths)).repeat(lengths)[order]
    columns, starts, entry_counts = np.unique(features[order], True, return_counts=True)
    row_gaps = np.diff(entry_rows, prepend=-1) - 1
    row_gaps[starts] = entry_rows[starts]
    margins = np.empty(0) if rows.base_margins is None else rows.base_margins
    numbers = np.r_[rows.values, rows.labels, rows.weights, margins].view(np.uint64)
    distinct, ranks = np.unique(numbers, return_inverse=True)
    row_width, rank_width = (count.bit_length() + 7 >> 3 for count in (len(lengths), len(distinct)))
    arrays = [(np.diff(columns, prepend=-1) - 1, 4), (entry_counts - 1, row_width)]
    arrays += (row_gaps, row_width), (np.diff(distinct, prepend=np.uint64(0)), 8)
    arrays.append((ranks, rank_width))
    content = b"".join(view_planes(array)[:width].tobytes() for array, width in arrays)
    counts = rows.row_count, len(rows.binary_indices), len(rows.valued_indices), len(margins)
    header = HEADER.pack(b"DGBK", 3, *counts, len(columns), len(distinct))
    return header + zstandard.compress(content)


@pytest.mark.parametrize("row_count", [0, 1, 500])
def test_block_round_trip_is_exact(row_count):
    rows = create_random_rows(row_count)
    assert_rows_equal(decode_block(memoryview(encode_version_3(rows))), rows)


def test_several_blocks_decode_to_their_concatenation():
    parts = [create_random_rows(row_count) for row_count in (40, 0, 1, 300)]
    assert_rows_equal(
        decode_old_blocks(list(map(encode_version_3, parts))), concatenate_rows(parts)
    )
    parts[2] = dataclasses.replace(parts[2], base_margins=np.ones(1))
    base_margins = decode_old_blocks(list(map(encode_version_3, parts))).base_margins
    assert np.array_equal(base_margins, np.arange(341) == 40)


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


def test_blocks_of_version_1_decode_among_those_of_version_3():
    parts = [create_random_rows(row_count) for row_count in (40, 7, 0, 300)]
    buffers = [encode_version_3(parts[0]), *map(encode_version_1, parts[1:])]
    assert_rows_equal(decode_old_blocks(buffers), concatenate_rows(parts))


@pytest.mark.parametrize("row_count", [127, 128, 255, 256, 32767, 32768, 65536])
def test_extreme_indices_and_numbers_survive_at_each_plane_count(row_count):
    offsets, counts = np.arange(row_count + 1), np.arange(row_count, dtype=np.float64)
    last_features = np.full(row_count, MAX_FEATURE_COUNT - 1, np.int32)
    features = np.arange(row_count, dtype=np.int32) % (row_count - 1)
    rows = Rows(offsets, features, offsets, last_features, counts + 2, -counts, counts + 5e-324)
    decoded = decode_block(encode_version_3(rows))
    assert_rows_equal(decoded, rows)
    assert np.signbit(decoded.labels[0])


def test_unknown_version_and_truncation_are_refused():
    block = encode_version_3(create_random_rows(3))
    with pytest.raises(FormatVersionError, match="version 9"):
        read_dictionary_digest(block[:4] + b"\x09" + block[5:])
    for length in range(len(block)):
        with pytest.raises(InvalidInputError):
            decode_block(block[:length])


@pytest.mark.parametrize("byte", [0, 1, 7, 255])
@pytest.mark.parametrize(
    ("encode_rows", "header"), [(encode_version_3, HEADER), (encode_version_1, VERSION_1_HEADER)]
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


def test_conversion_keeps_the_rows_and_the_blocks_of_format_4():
    parts = [create_random_rows(row_count) for row_count in (300, 7, 40)]
    parts[0] = dataclasses.replace(parts[0], base_margins=np.arange(300.0))
    current = StoredBlock(encode_block(parts[2], EMPTY_DICTIONARY), EMPTY_DICTIONARY)
    blocks = [StoredBlock(encode_version_3(parts[0]), None)]
    blocks += StoredBlock(encode_version_1(parts[1]), None), current
    converted = convert_blocks(blocks)
    assert converted[2] is current and converted[0].dictionary is converted[1].dictionary
    assert converted[0].dictionary.numbers.tolist()[0] == np.pi
    assert read_header(converted[1].content).row_count == 7
    for items in blocks, converted:
        assert_rows_equal(decode_stored_blocks(items), concatenate_rows(parts))
