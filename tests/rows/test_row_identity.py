import dataclasses
import functools

import msgspec
import numpy as np
import pytest
import xxhash

from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.packed.reader import decode_block
from dualgap.rows.row_identity import merge_sketches, sketch_rows
from dualgap.rows.sparse_rows import slice_rows
from dualgap.schema.specification import ColumnHashing, FeatureSpecification

SPECIFICATION = FeatureSpecification()
MATRIX = np.array([[1, 0, 2.5], [0, 1, 0], [3, 1, 1]])
ARRAYS = {"matrix": MATRIX, "labels": [1, 0, 1], "weights": [1, 2, 1], "offsets": [0, 0, 0.5]}


def compute_identity(rows, specification=SPECIFICATION):
    return sketch_rows(rows, specification)[0].create_identity(specification)


@pytest.mark.parametrize("distinct_count", [1, 2, 5, 40, 1000])
@pytest.mark.parametrize("seed", range(8))
def test_merged_sketches_of_parts_equal_the_sketch_of_all_rows(distinct_count, seed):
    generator = np.random.default_rng(seed)
    keys = generator.integers(distinct_count, size=generator.choice([20, 100, 3000]))
    keys = keys.repeat(generator.geometric(0.7, len(keys)))
    rows = create_rows(keys[:, None] + 1.0, keys % 2)
    stops = sorted({*generator.integers(1, len(keys), 2**seed).tolist(), len(keys)})
    parts = [slice_rows(rows, *bounds) for bounds in zip([0, *stops], stops, strict=False)]
    sketches = [sketch_rows(part, SPECIFICATION)[0] for part in parts]
    expected = sketch_rows(rows, SPECIFICATION)[0]
    forward = functools.reduce(merge_sketches, sketches)
    backward = functools.reduce(lambda tail, head: merge_sketches(head, tail), sketches[::-1])
    for merged in forward, backward:
        assert merged.create_identity(SPECIFICATION) == expected.create_identity(SPECIFICATION)
        assert merged.samples.tolist() == expected.samples.tolist()


@pytest.mark.parametrize("name", ARRAYS)
@pytest.mark.parametrize("row_index", range(3))
def test_digest_covers_every_stored_value(name, row_index):
    changed = np.array(ARRAYS[name], float)
    changed[row_index] = np.nextafter(changed[row_index] + 1e-300, np.inf)
    identity = compute_identity(create_rows(*(ARRAYS | {name: changed}).values()))
    expected = compute_identity(create_rows(*ARRAYS.values()))
    assert identity.digest != expected.digest
    assert (identity.feature_digest == expected.feature_digest) == (name != "matrix")
    is_head_equal = identity.digest_without_last_row == expected.digest_without_last_row
    assert is_head_equal == (row_index == 2)


def test_identity_does_not_depend_on_the_representation():
    rows = create_rows(MATRIX, [1, 0, 1])
    valued = dataclasses.replace(
        rows,
        binary_offsets=np.zeros(4, np.int64),
        binary_indices=np.empty(0, np.int32),
        valued_offsets=np.array([0, 2, 3, 6]),
        valued_indices=np.array([2, 0, 1, 2, 1, 0], np.int32),
        values=np.array([2.5, 1, 1, 1, 1, 3]),
        labels=np.array([1, -0.0, 1]),
        base_margins=np.zeros(3),
    )
    assert compute_identity(valued) == compute_identity(rows)
    assert compute_identity(
        decode_block(encode_block(rows, EMPTY_DICTIONARY), EMPTY_DICTIONARY)
    ) == compute_identity(rows)


@pytest.mark.parametrize("version", [1, 2])
def test_only_the_logarithms_of_hashing_version_1_are_rounded(version):
    hashing = ColumnHashing("murmur3_x86_32", 0, 8, "label", None, (), (), "log", version=version)
    values = np.append(np.log1p(np.arange(1, 1000)), 1.0)[:, None]
    identities = {
        compute_identity(create_rows(item, np.ones(1000)), FeatureSpecification(0, hashing))
        for item in (values, np.nextafter(values, 0), np.nextafter(values, 99))
    }
    assert len(identities) == (1 if version == 1 else 3)


def test_stored_identity_never_changes():
    keys = np.arange(200)
    identity = compute_identity(create_rows(np.c_[keys, keys % 2], keys % 3, keys + 1, keys / 4))
    assert xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(identity)) == "dc2b8038ce3843d0"
    earlier = msgspec.structs.astuple(identity)[:-1]
    assert xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(earlier)) == "3bfe8f62ede87095"
