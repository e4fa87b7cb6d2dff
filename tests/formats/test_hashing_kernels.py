"""The kernels that hash cells and merge rows agree with plain Python."""

import itertools
import re
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from xxhash import xxh64_intdigest

from dualgap import ReadOptions
from dualgap.formats import parquet
from dualgap.formats.csv.plain_cells import split_plain_cells
from dualgap.formats.readers import open_source
from dualgap.formats.tables.field_merging import Field, merge_fields
from dualgap.formats.tables.hashing import hash_categories
from dualgap.formats.tables.plain_integers import convert_integers, has_plain_integers
from dualgap.rows.normalization import normalize_rows
from dualgap.schema.column_types import UUID_TEXT
from tests.formats.comparison import list_entries, read_file

SEEDS = np.array([2**64 - 5], np.uint64)


def test_integers_have_the_keys_of_their_digits():
    bounds = [*(10**power for power in range(19)), *(2**power for power in range(63))]
    numbers = [sign * bound + step for bound in bounds for sign in (1, -1) for step in (-1, 0, 1)]
    random = np.random.default_rng(0)
    numbers += (random.integers(-(2**63), 2**63, 9999) >> random.integers(0, 64, 9999)).tolist()
    numbers += [-(2**63), 2**63 - 1]
    keys, is_present = hash_categories(pa.array([None, None, *numbers])[1:], "a", "integer", SEEDS)
    assert keys[1:].tolist() == [xxh64_intdigest(b"%d" % item, 2**64 - 5) for item in numbers]
    assert is_present.tolist() == [False] + [True] * len(numbers)


def test_only_a_canonical_uuid_has_the_key_of_its_bytes():
    text = b"0f1e2d3c-4b5a-6978-8796-a5b4c3d2e1f0"
    cells = [text[:x] + bytes([byte]) + text[x + 1 :] for x in range(36) for byte in range(256)]
    contents = [
        bytes.fromhex(cell.replace(b"-", b"").decode()) if UUID_TEXT.fullmatch(cell) else cell
        for cell in cells
    ]
    keys, _ = hash_categories(pa.array(cells), "a", "string", SEEDS)
    assert keys.tolist() == [xxh64_intdigest(content, 2**64 - 5) for content in contents]


@pytest.mark.parametrize("column_type", ["string", "integer"])
def test_dictionary_has_the_keys_of_its_values(column_type):
    positions = pa.array([0, 1, None, 2, 3, 1, 0, 0] * 2, pa.int8())
    cells = pa.DictionaryArray.from_arrays(positions, ["7.0", "x", None, "", "007"])[3:]
    keys, is_present = hash_categories(cells, "a", column_type, SEEDS)
    expected_keys, is_expected = hash_categories(cells.dictionary_decode(), "a", column_type, SEEDS)
    assert is_present.tolist() == is_expected.tolist()
    assert keys[is_present].tolist() == expected_keys[is_present].tolist()


def create_field(random, row_count, max_length, has_numbers):
    lengths = random.integers(0, max_length, row_count) if max_length else np.ones(row_count, int)
    offsets = np.append(0, lengths.cumsum())
    keys = random.integers(0, 2**64, offsets[-1], np.uint64)
    keys[random.random(len(keys)) < 0.02] = 2**64 - 1
    choices = [0.0, 1.0, -1.0, 0.1, 0.9, 1e17] if has_numbers else [True, True, False]
    return Field(offsets, keys, random.choice(choices, len(keys)))


def list_rows(binary_offsets, binary_indices, valued_offsets, valued_indices, values):
    binary = np.split(binary_indices, binary_offsets[1:-1])
    valued = np.split(np.column_stack([valued_indices, values]), valued_offsets[1:-1])
    return [(ones.tolist(), pairs.tolist()) for ones, pairs in zip(binary, valued, strict=True)]


@pytest.mark.parametrize("modulus", [1, 64, 1000, 2**30 - 1, 2**30])
@pytest.mark.parametrize("max_lengths", [[0] * 5, [0] * 33, [0, 3, 0, 40, 0, 2], [0, 0, 1500]])
def test_rows_are_sorted_and_equal_indices_are_summed_in_order(modulus, max_lengths):
    random, row_count = np.random.default_rng(modulus), 150
    fields = [
        create_field(random, row_count, max_length, position < len(max_lengths) // 2)
        for position, max_length in enumerate(max_lengths)
    ]
    rows = [
        [
            (int(keys[entry]) % modulus, float(values[entry]))
            for offsets, keys, values in fields
            for entry in range(offsets[row], offsets[row + 1])
        ]
        for row in range(row_count)
    ]
    expected, distinct_count = [], 0
    for entries in rows:
        sums = defaultdict(float)
        for index, value in entries:
            sums[index] += value
        distinct_count += len(sums)
        ones = [index for index in sorted(sums) if sums[index] == 1]
        expected.append((ones, [[i, sums[i]] for i in sorted(sums) if sums[i] not in (0, 1)]))
    assert list_rows(*merge_fields(fields, row_count, modulus).truncate()) == expected

    indices, values = map(np.array, zip(*(entry for row in rows for entry in row), strict=True))
    offsets = np.cumsum([0, *map(len, rows)])
    result, duplicate_count = normalize_rows(offsets, indices, values, np.zeros(row_count))
    assert list_rows(*list(vars(result).values())[:5]) == expected
    assert duplicate_count == len(indices) - distinct_count


@pytest.mark.parametrize("cell_type", [pa.string(), pa.large_binary()])
def test_only_the_shortest_text_of_an_integer_is_plain(cell_type):
    for parts in itertools.product(["", "-", "0", "7", "+", ".", " ", "/", ":"], repeat=3):
        text = "".join(parts)
        cells = pa.array(["x", "-12", None, text, "x"], cell_type)[1:4]
        is_plain = bool(re.fullmatch("(0|-?[1-9][0-9]*)?", text))
        assert has_plain_integers(cells) == is_plain, text
        numbers = convert_integers(cells)
        assert numbers.tolist() == [-12, 0, int(text or 0)] if is_plain else numbers is None
    assert convert_integers(pa.array([str(2**63)], cell_type)) is None


@pytest.mark.parametrize("column_count", [1, 2, 40])
@pytest.mark.parametrize("row_count", [1, 3, 700])
def test_plain_text_is_split_at_every_delimiter(column_count, row_count):
    random = np.random.default_rng(row_count)
    lengths = random.choice([0, 0, 1, 8, 31, 32, 33, 200], (row_count, column_count))
    rows = [[random.bytes(length).hex().encode()[:length] for length in row] for row in lengths]
    lines = [b",".join(row) + b"\n" for row in rows]

    def split_lines(lines):
        return split_plain_cells(np.frombuffer(b"".join(lines), np.uint8), ",", column_count)

    expected = [[cell or None for cell in column] for column in zip(*rows, strict=True)]
    assert [cells.to_pylist() for cells in split_lines(lines)] == expected
    for prefix in b",", b'"', b"\r", b"x" * 2**20:
        assert split_lines([*lines[:-1], prefix + lines[-1]]) == []
    if column_count > 1:
        assert split_lines([b"," + lines[0], lines[0].replace(b",", b"", 1)]) == []


def test_columns_that_are_read_as_dictionaries_give_the_same_rows(tmp_path, monkeypatch):
    sites = ["a", None, "", "\\N", "b"] * 400 + [f"site{index}" for index in range(2000)]
    table = pa.table({"label": [1] * 4000, "site": sites, "id": list(map(str, range(4000)))})
    pq.write_table(table, path := tmp_path / "rows.parquet", row_group_size=1000)
    expected = list_entries(read_file(path, crosses=[("site", "id")]))
    monkeypatch.setattr(parquet, "MIN_ENCODED_ROW_COUNT", 0)
    assert open_source(path, ReadOptions())._find_repetitive_columns() == ["site"]
    for value_count in 2**22, 500:
        monkeypatch.setattr(parquet, "MAX_WHOLE_GROUP_VALUE_COUNT", value_count)
        assert list_entries(read_file(path, crosses=[("site", "id")])) == expected
