"""The sketch of the distinct features of rows."""

import msgspec
import numpy as np
import pytest
import scipy.sparse

from dualgap.rows.feature_sketch import (
    UNKNOWN_SKETCH,
    estimate_distinct_count,
    merge_feature_sketches,
    sketch_features,
)
from dualgap.rows.matrices import create_rows
from dualgap.rows.summary import estimate_column_count, summarize_rows


@pytest.mark.parametrize("count", [0, 1, 30, 1000, 3000, 10**5, 10**6])
@pytest.mark.parametrize("stride", [1, 7, 1024])
def test_estimate_is_within_four_standard_errors(count, stride):
    sketch = sketch_features(np.arange(count, dtype=np.int32) * stride)
    assert estimate_distinct_count(sketch) == pytest.approx(count, rel=0.13)
    assert len(sketch) < 450


def test_merged_chunks_have_the_sketch_of_their_set_of_features():
    indices = (np.random.default_rng(0).zipf(1.1, 200_000) % 2**30).astype(np.int32)
    sketches = [sketch_features(chunk) for chunk in np.array_split(indices, 37)]
    assert merge_feature_sketches(sketches) == sketch_features(np.unique(indices))


def test_features_with_values_are_counted_separately():
    binary, valued = np.split(np.arange(100_000, dtype=np.int32), [90_000])
    sketches = [sketch_features(binary, part) for part in np.split(valued, 4)]
    sketch = merge_feature_sketches([*sketches, sketch_features(binary)])
    assert sketch == sketch_features(binary, valued)
    assert estimate_distinct_count(sketch) == pytest.approx(100_000, rel=0.13)
    assert estimate_distinct_count(sketch, is_valued=True) == pytest.approx(10_000, rel=0.13)
    assert estimate_distinct_count(sketch_features(binary), is_valued=True) == 0
    assert len(sketch_features(binary, valued[:13])) < 520


def test_stored_sketches_keep_their_meaning():
    sketch = sketch_features(np.arange(2**20, dtype=np.int32))
    assert estimate_distinct_count(sketch) / 2**20 == pytest.approx(0.9675987899670665)


def test_rows_without_a_sketch_give_an_upper_bound():
    features = np.tile(np.arange(100) * 10**6, 50)
    values = np.where(features < 50 * 10**6, 1.0, 0.5)
    matrix = scipy.sparse.csr_matrix((values, features, np.arange(len(features) + 1)))
    summary = summarize_rows(create_rows(matrix, np.zeros(len(features))))
    assert estimate_column_count([summary, summary]) == pytest.approx(100, rel=0.1)
    earlier = msgspec.structs.replace(summary, feature_sketch=UNKNOWN_SKETCH)
    assert estimate_column_count([summary, earlier]) == 2 * len(features)
