import dataclasses
from itertools import pairwise

import numpy as np
import pytest

from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.normalization import normalize_rows
from dualgap.rows.packed.arrays import copy_with_checksum
from dualgap.rows.packed.dictionary import (
    EMPTY_DICTIONARY,
    assemble_dictionary,
    create_dictionary,
    decode_dictionary,
)
from dualgap.rows.packed.encoder import encode_block, encode_blocks
from dualgap.rows.packed.layout import read_header
from dualgap.rows.packed.reader import decode_block, read_attribute
from dualgap.rows.sparse_rows import Attribute, concatenate_rows, select_rows, slice_rows
from dualgap.schema.limits import MAX_FEATURE_COUNT
from dualgap.synthetic.generator import GeneratorSettings, generate_partition
from tests.rows.sections import read_offsets

EXAMPLE_BLOCK = bytes.fromhex("""
    44 47 42 4b  04 00 00 00  99 87 94 01 7a 77 99 ba 0c a8 79 72 d5 3b 90 36
    4c 5c a2 7e 10 00 cd 2b  80 00 00 00  03 00 00 00  0a 00 00 00  71 11 01 00
    0a 00 00 00  01 00 00 00  00 00 00 00  00 00 00 00  48 00 00 00  80 00 00 00
    b3 9e 42 91 af f3 48 03  02 06 02 18  01 02 01 01  00 00 00 00
    02 21 11 e8 03 0a 00 c0 45 04  01 04 03 04  82 02 00 00 40 40  01 02 01 07 00
    83 1d 00 9a 99 99 99 99 99 b9 3f
""")


def describe_rows(rows):
    """Return a value that is equal for rows with equal bit patterns."""
    arrays = dataclasses.astuple(rows)[:9]
    return (
        [None if array is None else (array.dtype, array.tobytes()) for array in arrays],
        [np.nan_to_num(labels, nan=np.inf).tobytes() for labels in rows.extra_labels],
        [[values[index] for index in indices] for values, indices in rows.attributes],
    )


def create_random_rows(seed, row_count, max_length=40):
    generator = np.random.default_rng(seed)

    def draw_numbers(count):
        kinds = [1, generator.integers(2, 9, count), generator.random(count, np.float32) + 5e-324]
        kinds.append(generator.normal(size=count) * 10.0 ** generator.integers(-300, 20, count))
        return np.choose(generator.choice(4, count, p=[0.7, 0.1, 0.1, 0.1]), kinds)

    offsets = np.append(0, generator.integers(0, max_length + 1, row_count).cumsum())
    ranks = (2 ** generator.uniform(0, 17, offsets[-1])).astype(np.int64)
    indices = -ranks * 48_271 % MAX_FEATURE_COUNT
    indices[-1:] = MAX_FEATURE_COUNT - 1
    values, labels, weights = map(draw_numbers, (offsets[-1], row_count, row_count))
    rows, _ = normalize_rows(offsets, indices, values, labels, abs(weights))
    if seed % 2:
        return rows
    names = (b"fr", b"", b"unused", "ü".encode(), b"x" * 255)
    return dataclasses.replace(
        rows,
        base_margins=np.append(-0.0, draw_numbers(row_count - 1)),
        times=3600 * generator.integers(-5, 300, row_count),
        extra_labels=(np.where(generator.random(row_count) < 0.3, -np.nan, labels), -labels),
        attributes=(Attribute(names, generator.choice([0, 1, 3, 4], row_count).astype(np.int32)),),
    )


@pytest.fixture(scope="module")
def dictionary():
    dictionary = create_dictionary(create_random_rows(100, 5000))
    assert len(dictionary.columns) and len(dictionary.features) > 4384 and len(dictionary.numbers)
    return dictionary


def test_example_of_the_specification():
    dictionary = assemble_dictionary([2.5], [7], range(100, 134))
    indices = np.array([7, 100, 102, 1000, 7, 101, 133, 5, 102, 70_000])
    values = np.array([2.5, 1, 1, 1, 0.1, 1, 1, 1, 3, 1])
    rows, _ = normalize_rows(np.array([0, 4, 7, 10]), indices, values, np.array([0.0, 1, 0]))
    assert encode_block(rows, dictionary) == EXAMPLE_BLOCK
    assert describe_rows(decode_block(EXAMPLE_BLOCK, dictionary)) == describe_rows(rows)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("row_count", "max_length"), [(1, 0), (1, 9), (32, 40), (33, 0), (1000, 40), (3, 100_000)]
)
def test_round_trip_is_exact_with_any_dictionary(dictionary, seed, row_count, max_length):
    rows = create_random_rows(seed, row_count, max_length)
    selected = np.random.default_rng(seed).random(row_count) < 0.04
    selected[0] = True
    for item in dictionary, EMPTY_DICTIONARY, create_dictionary(rows):
        block = encode_block(rows, item)
        decoded = decode_block(memoryview(b"unaligned" + block)[9:], item)
        assert describe_rows(decoded) == describe_rows(rows)
        assert encode_block(decoded, item) == block
        expected = select_rows(rows, selected)
        assert describe_rows(decode_block(block, item, selected)) == describe_rows(expected)
        assert decode_block(block, item, np.zeros(row_count, bool)).row_count == 0


@pytest.mark.parametrize("rows_per_block", [1, 33, 64, 500])
def test_blocks_that_are_encoded_together_equal_separate_ones(dictionary, rows_per_block):
    varying = create_random_rows(0, 200)
    constant = dataclasses.replace(varying, times=np.full(200, 3600), attributes=())
    for rows in varying, constant, create_random_rows(1, 200), create_random_rows(2, 200, 0):
        parts = list(split_into_blocks([rows], rows_per_block))
        expected = [(encode_block(x, dictionary), x.row_count, x.nonzero_count) for x in parts]
        assert encode_blocks(rows, dictionary, rows_per_block) == expected
        assert describe_rows(decode_block(expected[0][0], dictionary)) == describe_rows(parts[0])


def test_attributes_have_only_their_own_values_in_ascending_order(dictionary):
    rows = create_random_rows(0, 100)
    block = encode_block(rows, dictionary)
    times = [int.from_bytes(item, "little", signed=True) for item in read_attribute(block, 0)[0]]
    assert times == sorted(set(rows.times)) and times[0] < 0
    assert read_attribute(block, 1).values == (b"", b"fr", b"x" * 255, "ü".encode())
    tail = decode_block(encode_block(slice_rows(rows, 98, 100), dictionary), dictionary)
    assert encode_block(concatenate_rows([slice_rows(rows, 0, 98), tail]), dictionary) == block


def test_too_many_intervals_are_refused():
    rows = dataclasses.replace(create_random_rows(1, 4097, 1), times=np.arange(4097))
    with pytest.raises(InvalidInputError, match=r"4,097 values.*4,096"):
        encode_block(rows, EMPTY_DICTIONARY)


def test_dictionary_has_only_what_several_rows_share():
    features = [[5, 20 + row // 64, 30 + row % 2 * (row < 100), 1000 + row] for row in range(128)]
    values = [[row % 3 + 2 if row else 9.5, 1, 1, 1] for row in range(128)]
    offsets, labels = 4 * np.arange(129), np.zeros(128)
    rows, _ = normalize_rows(offsets, np.ravel(features), np.ravel(values), labels)
    dictionary = create_dictionary(rows)
    assert dictionary.columns.tolist() == [5] and dictionary.features.tolist() == [30, 31]
    assert dictionary.numbers.tolist() == [3, 2, 4]
    assert create_dictionary(slice_rows(rows, 0, 0)).content == EMPTY_DICTIONARY.content
    assert create_dictionary(slice_rows(rows, 0, 1)).content == EMPTY_DICTIONARY.content


@pytest.mark.parametrize(
    "arrays",
    [
        ([1.0], [], []),
        ([2, 2], [], []),
        ([np.nan], [], []),
        ([], [2, 1], []),
        ([], [1], [1]),
        ([], [], [MAX_FEATURE_COUNT]),
    ],
)
def test_invalid_dictionary_is_refused(arrays):
    with pytest.raises(InvalidInputError, match="dictionary is corrupt"):
        assemble_dictionary(*arrays)


def test_click_rows_take_at_most_two_bytes_per_nonzero():
    rows = generate_partition(GeneratorSettings(20_000, 50_000_000, 1), 0)
    assert len(encode_block(rows, create_dictionary(rows))) <= 2 * rows.nonzero_count


def test_other_version_dictionary_or_length_is_refused(dictionary):
    block = encode_block(create_random_rows(0, 3), dictionary)
    with pytest.raises(FormatVersionError, match="version 9"):
        decode_block(block[:4] + b"\x09" + block[5:], dictionary)
    with pytest.raises(InvalidInputError, match="another dictionary"):
        decode_block(block, EMPTY_DICTIONARY)
    for length in range(len(block)):
        with pytest.raises(InvalidInputError):
            decode_block(block[:length], dictionary)
    for length in (0, 23, 24, len(dictionary.content) - 1):
        with pytest.raises(InvalidInputError):
            decode_dictionary(dictionary.content[:length])


def test_every_changed_bit_of_a_section_is_detected(dictionary):
    block = encode_block(create_random_rows(0, 33, 3), dictionary)
    for bit in range(8 * read_offsets(block, read_header(block))[0], 8 * len(block)):
        corrupt = bytearray(block)
        corrupt[bit // 8] ^= 1 << bit % 8
        with pytest.raises(InvalidInputError):
            decode_block(memoryview(corrupt), dictionary)


@pytest.mark.parametrize("byte", [0, 1, 7, 31, 63, 130, 255])
def test_corrupt_content_with_valid_checksums_is_refused_or_valid(dictionary, byte):
    block = encode_block(create_random_rows(0, 40, 8), dictionary)
    header = read_header(block)
    offsets = read_offsets(block, header)
    for position in range(32, len(block)):
        corrupt = np.frombuffer(block, np.uint8).copy()
        corrupt[position] = byte
        for section, (start, stop) in enumerate(pairwise(offsets)):
            address, seed = corrupt.ctypes.data + start + 8, np.uint64(header.seed + section)
            checksum = copy_with_checksum(address, address, (stop - start) // 8 - 1, seed)
            corrupt[start : start + 8].view(np.int64)[0] = checksum
        try:
            rows = decode_block(corrupt.data, dictionary)
        except InvalidInputError:
            continue
        keys = []
        for bounds, indices in dataclasses.astuple(rows)[:2], dataclasses.astuple(rows)[2:4]:
            assert bounds[0] == 0 and bounds[-1] == len(indices)
            assert indices.min() >= 0 and indices.max() < MAX_FEATURE_COUNT
            keys.append(np.arange(rows.row_count).repeat(np.diff(bounds)) << 32 | indices)
            assert np.diff(keys[-1]).min() > 0
        assert not len(np.intersect1d(*keys))
        assert np.isfinite(rows.labels).all() and rows.weights.min() > 0
