"""Sparse weights and every model file reproduce a dense array bit for bit."""

import dataclasses
import io
import pickle
import struct
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap.errors import InvalidInputError
from dualgap.model import sparse_weights
from dualgap.model.model_file import decode_model, load_model, save_model
from dualgap.model.sparse_weights import WeightBuilder, convert_batches, convert_dense_array
from dualgap.model.weight_parts import FeatureOrderError, encode_part
from tests.formats.comparison import create_model, encode_model
from tests.model.support import create_dense_weights


def create_sparse_weights(dense, shard_count):
    builder = WeightBuilder(len(dense), shard_count)
    features = np.flatnonzero(dense.view(np.uint64))
    for shard in reversed(range(shard_count)):
        part = features[features // 1024 % shard_count == shard]
        builder.add_part(encode_part(part, dense[part]))
    return builder.create_weights()


@pytest.fixture(params=[(1, 1), (1025, 1), (70_001, 7), (5, 9)], ids=str)
def shape(request, monkeypatch):
    monkeypatch.setattr(sparse_weights, "BATCH_SIZE", 2**12)
    monkeypatch.setattr("dualgap.model.dense_file.BATCH_SIZE", 1000)
    return request.param


@pytest.mark.parametrize("max_dense_count", [0, 2**22])
@pytest.mark.parametrize(
    ("density", "exception_share"), [(0, 0), (0.01, 0.5), (0.2, 0.5), (1, 0.01), (1, 1)]
)
def test_every_form_has_the_same_bits(
    shape, density, exception_share, max_dense_count, monkeypatch, tmp_path
):
    monkeypatch.setattr(sparse_weights, "MAX_DENSE_FEATURE_COUNT", max_dense_count)
    monkeypatch.setattr(sparse_weights, "MAX_SCORING_DENSE_FEATURE_COUNT", max_dense_count)
    dense = create_dense_weights(shape[0], density, exception_share)
    weights, expected = create_sparse_weights(dense, shape[1]), dense.tobytes()
    assert weights.take(np.arange(len(dense) + 2000)).tobytes() == expected + bytes(16_000)
    assert np.array(list(map(weights.get_weight, range(len(dense))))).tobytes() == expected
    assert weights.compute_norms() == convert_dense_array(dense).compute_norms()
    assert weights.compute_norms() == pytest.approx((abs(dense).sum(), dense @ dense), rel=1e-12)
    model = dataclasses.replace(create_model([]), sparse_weights=weights)
    assert pickle.loads(pickle.dumps(model)).weights.tobytes() == expected
    ordered = dataclasses.replace(model, sparse_weights=convert_dense_array(dense))
    assert encode_model(model, ".sparse") == encode_model(ordered, ".sparse")
    for suffix in (".npz", ".sparse", ".parquet"):
        save_model(path := tmp_path / f"model{suffix}", model)
        loaded = load_model(path)
        assert (loaded.weights.tobytes(), loaded.intercept) == (expected, model.intercept)
        assert loaded.metadata == model.metadata
    assert np.load(tmp_path / "model.npz")["weights"].tobytes() == expected
    assert (np.diff(pq.read_table(tmp_path / "model.parquet")["index"]) > 0).all()


def test_streamed_archive_equals_that_of_numpy():
    content, stream = encode_model(create_model(create_dense_weights(3000, 0.5, 0.5))), io.BytesIO()
    np.savez(stream, **np.load(io.BytesIO(content)))
    assert content == stream.getvalue()


def test_quantized_weights_take_two_bytes_and_an_index():
    count = 2**23
    weights = convert_dense_array((np.arange(count) % 1023 + 1) * -(2.0**-20))
    assert weights.byte_count < 2.3 * count


@pytest.mark.parametrize("parts", [[[3, 3]], [[4, 3]], [[3], [3]], [[1, 4], [2]], [[4000], [3]]])
def test_features_that_do_not_ascend_are_refused(parts):
    with pytest.raises(FeatureOrderError):
        convert_batches(5000, [(np.array(part), np.ones(len(part))) for part in parts])


def test_sparse_file_follows_its_documentation():
    dense = create_dense_weights(5000, 0.2, 0.1)
    model = dataclasses.replace(create_model([]), sparse_weights=create_sparse_weights(dense, 3))
    stream = io.BytesIO(content := encode_model(model, ".sparse"))

    def read_numbers(code, count):
        return struct.unpack(f"<{count}{code}", stream.read(count * struct.calcsize(code)))

    assert stream.read(8) == b"DGSPARSE"
    version, feature_count, metadata_length = read_numbers("i", 3)
    assert (version, *read_numbers("d", 1)) == (1, model.intercept)
    assert stream.read(metadata_length).startswith(b'{"model":"clicks"')
    keys = [0]
    for _ in range(7):
        pairs = zip(keys, read_numbers("I", len(keys)), strict=True)
        keys = [32 * key + bit for key, word in pairs for bit in range(32) if word >> bit & 1]
    actual = np.zeros(feature_count)
    for key, code in zip(keys, read_numbers("H", len(keys)), strict=True):
        value = (-1) ** (code >> 15) * (512 + code % 512) * 2.0 ** ((code >> 9) % 64 - 49)
        actual[key] = value if code < 0xFE00 else read_numbers("d", 1)[0]
    assert actual.tobytes() == dense.tobytes()
    assert (read_numbers("I", 1), stream.read()) == ((zlib.crc32(content[:-4]),), b"")


def test_damaged_sparse_file_is_refused():
    content = encode_model(create_model([0, 1.5, 0.1]), ".sparse")
    for offset in range(len(content)):
        flipped = content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]
        for invalid in (flipped, content[:offset]):
            with pytest.raises(InvalidInputError, match="not a valid model"):
                decode_model(invalid)
    for body in (content[:-5], content, content[:12] + struct.pack("<i", 2) + content[16:-4]):
        with pytest.raises(InvalidInputError, match=r"truncated|after the weights|feature_count=2"):
            decode_model(body + struct.pack("<I", zlib.crc32(body)))


@pytest.mark.parametrize(
    ("indices", "message"),
    [([2, 1], "ascend"), ([1, 3], "feature_count=3"), ([-1, 1], "feature_count=3")],
)
def test_edited_parquet_file_is_refused(tmp_path, indices, message):
    save_model(path := tmp_path / "model.parquet", create_model([0, 1, 2]))
    pq.write_table(pa.table([indices, [1.0, 2.0]], schema=pq.read_schema(path)), path)
    with pytest.raises(InvalidInputError, match=message):
        load_model(path)
    pq.write_table(pa.table({"label": [1]}), path)
    with pytest.raises(InvalidInputError, match="no format_version"):
        load_model(path)


@pytest.mark.parametrize(("feature_count", "is_cached"), [(2**24, True), (2**24 + 1, False)])
def test_only_scoring_creates_a_dense_array_at_the_default_modulus(feature_count, is_cached):
    weights = convert_batches(feature_count, [(np.array([5]), np.array([0.5]))])
    assert weights.take(np.array([5, 6])).tolist() == [0.5, 0] and weights.byte_count < 2**20
    assert (weights.get_weight(5), weights.get_weight(6)) == (0.5, 0)
    assert (weights.byte_count > 8 * feature_count) == is_cached


def test_threads_add_parts_while_the_arrays_grow():
    dense = create_dense_weights(2**21, 0.9, 0.1)
    dense[1:4096] = 0  # The first part gives a capacity that is far too small.
    builder = WeightBuilder(len(dense), 2)
    groups = np.split(np.arange(len(dense)), len(dense) // 4096)
    groups = [group[dense[group].view(np.uint64) != 0] for group in groups]
    parts = [encode_part(group, dense[group]) for group in groups]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(builder.add_part, parts))
    assert builder.create_weights().create_dense_array(len(dense)).tobytes() == dense.tobytes()
