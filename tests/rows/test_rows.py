import msgspec
import numpy as np
import pytest
import scipy.sparse
from msgspec.structs import replace

from benchmarks.matrices import convert_to_csr
from dualgap.errors import InvalidInputError
from dualgap.model.objective import Objective, resolve_objective
from dualgap.model.sparse_weights import convert_dense_array
from dualgap.rows.matrices import create_rows
from dualgap.rows.sparse_rows import compute_margins, concatenate_rows, slice_rows
from dualgap.rows.summary import RowSummary, merge_summaries, summarize_rows
from tests.formats.comparison import assert_rows_equal, list_entries


def test_create_rows_sorts_and_sums_rows_of_every_length():
    generator = np.random.default_rng(0)
    offsets = np.append(0, np.cumsum(generator.permutation(300)))
    indices = generator.integers(0, 200, offsets[-1])
    values = generator.choice([-1.0, 0.0, 1.0, 0.5], offsets[-1])
    matrix = scipy.sparse.csr_array((values, indices.copy(), offsets), shape=(300, 200))
    rows = create_rows(matrix, np.zeros(300))
    np.testing.assert_array_equal(matrix.indices, indices)
    result = convert_to_csr(rows, 200)
    assert result.has_canonical_format
    assert not np.isin(rows.values, (0, 1)).any()
    np.testing.assert_array_equal(result.toarray(), matrix.toarray())


def test_zero_weight_rows_are_dropped():
    rows = create_rows([[1, 2], [3, 1], [0, 5]], [0, 1, 2], [2, 0, 3])
    assert list_entries(rows) == [{0: 1, 1: 2}, {1: 5}]
    assert (rows.labels.tolist(), rows.weights.tolist()) == ([0, 2], [2, 3])


@pytest.mark.parametrize(
    ("matrix", "labels", "weights", "message"),
    [
        ([[1], [np.nan]], [0, 1], None, "row index 1: feature value NaN"),
        ([[1], [1e200]], [0, 1], None, "row index 1: feature value 1e"),
        ([[1], [1]], [0, np.inf], None, "row index 1: label inf"),
        ([[1], [1]], [0, 1], [1, -1], "row index 1: row weight -1"),
        ([[1], [1]], [0], None, "labels has shape"),
        ([[1], [1]], ["a", "b"], None, "labels must be numeric"),
        ([1, 1], [0, 1], None, "expected 2 dimensions"),
        ([[1j]], [0], None, "complex"),
    ],
)
def test_create_rows_refuses_invalid_input(matrix, labels, weights, message):
    with pytest.raises(InvalidInputError, match=message):
        create_rows(matrix, labels, weights)


def test_slices_concatenate_and_summarize_to_the_whole():
    generator = np.random.default_rng(1)
    rows = create_rows(
        generator.integers(-3, 2, (50, 6)),
        generator.integers(0, 9, 50),
        generator.integers(1, 4, 50),
    )
    parts = [slice_rows(rows, start, stop) for start, stop in [(0, 0), (0, 7), (7, 30), (30, 99)]]
    assert_rows_equal(concatenate_rows(parts), rows)
    summary = summarize_rows(rows)
    merged = merge_summaries(map(summarize_rows, parts))
    rounded = {"dense_columns": (), "residuals": None}
    assert replace(merged, **rounded) == replace(summary, **rounded)
    np.testing.assert_allclose(merged.residuals, summary.residuals, rtol=1e-14)
    np.testing.assert_allclose(*(msgspec.to_builtins(x.dense_columns) for x in (merged, summary)))
    assert (summary.feature_count, summary.max_absolute_value) == (6, 3)
    assert [label for label, _ in summary.label_weights] == [0, 1, 2]


def test_counts_and_offsets_exceed_int32():
    rows = create_rows([[1, 2]], [1])
    assert rows.binary_offsets.dtype == rows.valued_offsets.dtype == np.int64
    part = msgspec.structs.replace(summarize_rows(rows), nonzero_count=2**31 - 1)
    encoded = msgspec.msgpack.encode(merge_summaries([part] * 100))
    assert msgspec.msgpack.decode(encoded, type=RowSummary).nonzero_count == 100 * (2**31 - 1)


def test_margins_ignore_unknown_features():
    rows = create_rows([[1, 2, 1, 7]], [0])
    assert compute_margins(rows, convert_dense_array([10, 100]).take, 0.5).tolist() == [210.5]


@pytest.mark.parametrize(
    ("l1", "l2", "expected"),
    [(None, None, (0, 0.01)), ("4/n", None, (0.04, 0)), ("1e-6", "10 / N", (1e-6, 0.1))],
)
def test_penalties_are_resolved(l1, l2, expected):
    assert resolve_objective("hinge", l1, l2, True, 100) == Objective("hinge", *expected, True)


@pytest.mark.parametrize("l2", ["0", "0/n", "-1", "nan", "inf", "1/2", "n", ""])
def test_invalid_penalties_are_refused(l2):
    with pytest.raises(InvalidInputError, match="l2"):
        resolve_objective("logistic", None, l2, True, 100)
