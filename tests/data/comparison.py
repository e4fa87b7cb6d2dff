"""Helpers that compare Rows with plain Python values."""

import dataclasses

import numpy as np
from sklearn.utils import murmurhash3_32

from dualgap.data.model_file import Certificate, Model, ModelMetadata
from dualgap.data.normalization import merge_entries
from dualgap.data.objective import Objective
from dualgap.data.readers import read_rows
from dualgap.data.rows import Rows, concatenate_rows
from dualgap.data.specification import FeatureSpecification, ReadOptions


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


def hash_key(key, modulus=2**20):
    return murmurhash3_32(key, seed=0, positive=True) % modulus


def list_entries(rows):
    """Return one {index: value} per row."""
    offsets, indices, values = merge_entries(rows)
    entries = list(zip(indices.tolist(), values.tolist(), strict=True))
    return [dict(entries[offsets[row] : offsets[row + 1]]) for row in range(rows.row_count)]


def read_file(path, thread_count=1, **options):
    return concatenate_rows(list(read_rows(path, ReadOptions(**options), thread_count)))


def write_file(path, content):
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path
