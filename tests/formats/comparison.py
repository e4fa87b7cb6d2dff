"""Helpers that compare Rows with plain Python values."""

import dataclasses
import io

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from sklearn.utils import murmurhash3_32

from dualgap.formats.readers import describe_source, read_rows
from dualgap.model.linear_model import Certificate, Model, ModelMetadata
from dualgap.model.model_file import write_model
from dualgap.model.objective import Objective
from dualgap.rows.normalization import merge_entries
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.schema.specification import FeatureSpecification, ReadOptions
from dualgap.scoring.file_scoring import predict_files

VECTOR_TYPE = pa.struct(
    {
        "type": pa.int8(),
        "size": pa.int32(),
        "indices": pa.list_(pa.int32()),
        "values": pa.list_(pa.float64()),
    }
)
SPARSE_COLUMNS = {
    "label": [0, 1, 1],
    "click": [1, 0, 1],
    "weight": [2.0, 3.0, 1.0],
    "indices": [[1], [2], [2]],
}
MODULUS = 2**16


def assert_rows_equal(actual, expected):
    for field in dataclasses.fields(Rows):
        np.testing.assert_array_equal(
            getattr(actual, field.name), getattr(expected, field.name), field.name, strict=True
        )


def create_model(weights, loss="logistic", specification=None, class_labels=(0.0, 1.0)):
    metadata = ModelMetadata(
        model="clicks",
        version=3,
        job="job-1",
        objective=Objective(loss, 0.01, 0.1, True),
        specification=specification or FeatureSpecification(),
        row_count=10,
        weight_sum=12.0,
        class_labels=None if loss == "squared" else class_labels,
        certificate=Certificate(1e-5, 0.50001, 0.5, 1e-4, "ab" * 16),
    )
    return Model(np.array(weights, np.float64), 0.25, metadata)


def encode_model(model, suffix=".npz"):
    write_model(stream := io.BytesIO(), model, suffix)
    return stream.getvalue()


def compute_key(*parts):
    """Return the key of hashing version 4 for a column name, map keys or positions, and bytes."""
    key = 0
    for part in parts:
        key = xxhash.xxh64_intdigest(part if isinstance(part, bytes) else part.encode(), key)
    return key


def hash_key(key, modulus=2**24):
    """Return the index of a numeric column NAME, or of a category NAME=TEXT."""
    return compute_key(*key.split("=", 1)) % modulus


def hash_legacy_key(key, modulus=2**20):
    return murmurhash3_32(key, seed=0, positive=True) % modulus


def list_entries(rows):
    """Return one {index: value} per row."""
    offsets, indices, values = merge_entries(rows)
    entries = list(zip(indices.tolist(), values.tolist(), strict=True))
    return [dict(entries[offsets[row] : offsets[row + 1]]) for row in range(rows.row_count)]


def create_table_model(path, content, loss="squared", **options):
    """Each weight is its index, so a prediction reveals the index of a single feature."""
    if isinstance(content, dict):
        pq.write_table(pa.table(content), path)
    else:
        write_file(path, content)
    options = ReadOptions(feature_count=MODULUS, **options)
    specification = describe_source(path, options).specification
    scale = 1 if loss == "squared" else 1e-6
    return create_model(np.arange(MODULUS) * scale, loss, specification)


def remove_map_paths(model):
    """Return the model as release 0.4.0 stored it."""
    specification = msgspec.structs.replace(model.metadata.specification, map_paths=msgspec.UNSET)
    return create_model(model.weights, "squared", specification)


def predict_file(path, model):
    return np.concatenate(list(predict_files(path, model))).tolist()


def read_file(path, thread_count=1, **options):
    return concatenate_rows(list(read_rows(path, ReadOptions(**options), thread_count)))


def write_file(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def create_file_model(path, content, **options):
    properties = describe_source(write_file(path, content), ReadOptions(None, 97, **options))
    return create_model(np.linspace(-1, 1, 97), specification=properties.specification)


def predict_content(path, content, model, **options):
    batches = predict_files(write_file(path, content), model, ReadOptions(**options))
    return [prediction for batch in batches for prediction in batch.tolist()]
