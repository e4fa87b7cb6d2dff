"""Lists, structs and maps have the documented features in every interface."""

import json
from collections import Counter
from functools import reduce

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xxhash

from dualgap import predict_row, predict_table
from dualgap.errors import InvalidInputError
from dualgap.formats.tables import hashing
from dualgap.scoring.batch_scoring import predict_rows
from tests.formats.comparison import (
    MODULUS,
    compute_key,
    create_table_model,
    list_entries,
    predict_file,
    read_file,
)

ITEM_TYPE = pa.struct({"ID": pa.int64(), "price": pa.float64()})
# The Arrow type, a cell, and its features as the parts of the key and the value.
CASES = {
    "strings": (pa.list_(pa.string()), ["x", None, "", "x", "y"], {("a", "x"): 2, ("a", "y"): 1}),
    "large": (pa.large_list(pa.int8()), [7, -1], {("a", "7"): 1, ("a", "-1"): 1}),
    "floats": (pa.list_(pa.float32()), [2.5, None, -1.0], {("a", "0"): 2.5, ("a", "2"): -1}),
    "matrix": (pa.list_(pa.list_(pa.float64())), [[], [0.0, 0.5]], {("a", "1", "1"): 0.5}),
    "struct": (ITEM_TYPE, {"ID": 7, "price": 0.5}, {("a.id", "7"): 1, ("a.price",): 0.5}),
    "structs": (
        pa.list_(ITEM_TYPE),
        [None, {"ID": 7, "price": 0.5}],
        {("a.id", "7"): 1, ("a.price", "1"): 0.5},
    ),
    "map": (pa.map_(pa.string(), pa.string()), {"K": "v", "n": None}, {("a", "K", "v"): 1}),
    "scores": (pa.map_(pa.int32(), pa.float64()), {7: 0.5}, {("a", "7"): 0.5}),
    "map_of_structs": (
        pa.map_(pa.string(), ITEM_TYPE),
        {"k": {"ID": 7, "price": 0.5}},
        {("a.id", "k", "7"): 1, ("a.price", "k"): 0.5},
    ),
    "struct_of_maps": (
        pa.struct({"m": pa.map_(pa.string(), pa.list_(pa.bool_()))}),
        {"m": {"k": [True]}},
        {("a.m", "k", "1"): 1},
    ),
}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "rows"


def assert_predictions(path, model, rows, table, entries):
    expected = [sum(index * row[index] for index in row) + model.intercept for row in entries]
    pq.write_table(table, path, row_group_size=3)
    assert predict_file(path, model) == expected
    for source in table, table.to_pandas(), {name: [row[name] for row in rows] for name in rows[0]}:
        assert predict_table(source, model).tolist() == expected
    assert predict_table(table[2:], model).tolist() == expected[2:]
    for source in rows, table.to_pylist(), table.to_pandas().to_dict("records"):
        assert [predict_row(row, model) for row in source] == expected
    return expected


@pytest.mark.parametrize("case", CASES)
def test_nested_cell_has_the_documented_features(path, case):
    cell_type, cell, features = CASES[case]
    cells = [cell, None, cell, type(cell)(), cell]
    table = pa.table({"label": [1] * 5, "a": pa.array(cells, cell_type)})
    model = create_table_model(path, table.to_pydict() | {"a": table["a"]})
    row = {compute_key(*parts) % MODULUS: value for parts, value in features.items()}
    entries = [row, {}, row, {}, row]
    assert list_entries(read_file(path, feature_count=MODULUS)) == entries
    expected = assert_predictions(path, model, [{"a": cell} for cell in cells], table, entries)
    if "map" not in str(cell_type):
        assert predict_table(pl.from_arrow(table), model).tolist() == expected
    if "struct" not in case:
        texts = [None if cell is None else json.dumps(cell) for cell in cells]
        pd.DataFrame({"label": 1, "a": texts}).to_csv(path, index=False)
        assert predict_file(path, model) == expected
    nulls = pa.table({"a": pa.nulls(3)})
    assert_predictions(path, model, nulls.to_pylist(), nulls, [{}] * 3)


def test_cross_has_a_feature_for_each_combination(path):
    rows = [
        {"ad": {"id": 7}, "site": "news", "tags": ["x", None, "y"]},
        {"ad": {"id": None}, "site": "news", "tags": ["x"]},
        {"ad": {"id": 8}, "site": "shop", "tags": []},
    ]
    table = pa.Table.from_pylist(rows).append_column("label", [[1] * 3])
    options = {"crosses": [("tags", "ad.id", "site")], "ignore_columns": ("ad", "site", "tags")}
    model = create_table_model(path, table.to_pydict(), **options)
    keys = [compute_key("ad.id", "7"), compute_key("site", "news")]

    def cross_keys(left, right):
        return xxhash.xxh64_intdigest(right.to_bytes(8, "little"), left)

    crossed = (reduce(cross_keys, [*keys, compute_key("tags", tag)]) for tag in "xy")
    assert_predictions(
        path, model, rows, table, [Counter(key % MODULUS for key in crossed), {}, {}]
    )


def test_cross_of_long_lists_is_an_invalid_row(path):
    columns = {"label": [1, 1], "a": [[1] * 100, [1] * 101], "b": [[2] * 100] * 2}
    model = create_table_model(path, columns, crosses=[("a", "b")])
    message = "--cross a,b has 10100 combinations in one row; the limit is 10000"
    with pytest.raises(InvalidInputError, match=f"row 2: {message}"):
        predict_file(path, model)
    with pytest.raises(InvalidInputError, match=message):
        predict_row({"a": [1] * 101, "b": [2] * 100}, model)
    assert read_file(path, crosses=[("a", "b")], max_invalid_rows=1).row_count == 1


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_batches_of_crossed_lists_have_a_bounded_size(path, monkeypatch, suffix):
    def record_size(*arguments):
        sizes.append(arguments[-1])
        return cross_keys(*arguments)

    lists = [list(range(row, 2 * row + 1)) for row in range(40)]
    columns = {"label": [0, 1] * 20, "a": lists, "b": lists}
    model = create_table_model(path, columns, crosses=[("a", "b")])
    expected = predict_table(columns, model)
    options = {"crosses": [("a", "b")], "max_invalid_rows": 2}
    columns["label"][30] = None
    table = pd.DataFrame(columns)
    if suffix == "csv":
        table.assign(note="two\nlines").to_csv(path := path.with_suffix(".csv"), index=False)
        options["inferred_types"] = (("a", "list<integer>"), ("b", "list<integer>"))
    else:
        table.to_parquet(path)
    entries, sizes, cross_keys = list_entries(read_file(path, **options)), [], hashing.cross_keys
    monkeypatch.setattr(hashing, "MAX_BATCH_CROSS_SIZE", 2000, raising=False)
    monkeypatch.setattr(hashing, "cross_keys", record_size)
    assert list_entries(read_file(path, **options)) == entries
    with pytest.raises(InvalidInputError, match="row 31:" if suffix == "parquet" else "line 62:"):
        read_file(path, **options | {"max_invalid_rows": 0})
    assert (predict_table(columns, model) == expected).all()
    assert max(sizes) <= 2000


def test_request_crosses_long_lists_in_kernels(path, monkeypatch):
    def hash_key(*arguments):
        calls.append(arguments)
        return xxhash.xxh64_intdigest(*arguments)

    rows = [{"a": list(range(count)), "b": [3, 4, 5], "c": ["x", "y"]} for count in (1, 20, 50)]
    columns = pa.Table.from_pylist(rows).to_pydict() | {"label": [0, 1, 1]}
    model, calls = create_table_model(path, columns, crosses=[("a", "b", "c")]), []
    expected = [predict_row(row, model) for row in rows]
    monkeypatch.setattr("dualgap.scoring.row_scoring.xxh64_intdigest", hash_key)
    assert predict_rows(rows, model) == expected
    assert len(calls) < 20


def test_integer_list_can_be_numeric_and_transformed(path):
    columns = {"label": [1], "a": [[0, -3]]}
    model = create_table_model(path, columns, numeric_columns="a", numeric_transform="log")
    expected = -np.log(4) * (compute_key("a", "1") % MODULUS) + model.intercept
    assert predict_file(path, model) == [pytest.approx(expected)]
    assert predict_row({"a": np.array([0, -3])}, model) == pytest.approx(expected)


def test_tensor_is_a_list(path):
    tensors = np.array([[[0.0, 0.0], [0.5, 0.0]]])
    model = create_table_model(
        path, {"label": [1], "a": pa.FixedShapeTensorArray.from_numpy_ndarray(tensors)}
    )
    expected = 0.5 * (compute_key("a", "2") % MODULUS) + model.intercept
    assert predict_file(path, model) == [expected] == [predict_row({"a": tensors[0]}, model)]


def test_label_and_offset_may_be_struct_fields(path):
    row = {"event": {"clicked": 1, "bias": 0.5, "site": "x"}}
    options = {"label_column": "event.clicked", "offset_column": "event.bias"}
    model = create_table_model(path, {"event": [row["event"]]}, **options)
    expected = 0.5 + compute_key("event.site", "x") % MODULUS + model.intercept
    assert predict_file(path, model) == [expected] == [predict_row(row, model)]
    assert predict_table({"event": [row["event"]]}, model).tolist() == [expected]
    assert predict_row({"event.bias": 0.5, "Event.Site": "x"}, model) == expected


@pytest.mark.parametrize(
    ("trained_cell", "cell"),
    [(["x"], "x"), (["x"], 7), ("x", ["x"]), ([7], [7.5]), (["x"], [["x"]])],
)
def test_cell_of_another_shape_is_refused_everywhere(path, trained_cell, cell):
    model = create_table_model(path, {"label": [1], "a": [trained_cell]})
    pq.write_table(pa.table({"a": [None, cell]}), path)
    for predict, argument in (
        (predict_row, {"a": cell}),
        (predict_table, {"a": [None, cell]}),
        (predict_file, path),
    ):
        with pytest.raises(InvalidInputError, match="column 'a' has"):
            predict(argument, model)


def test_invalid_element_names_its_row(path):
    model = create_table_model(path, {"label": [1], "a": [[7]]})
    pq.write_table(pa.table({"a": [[1.0, 2.0, 3.0], [7.5]]}), path)
    with pytest.raises(InvalidInputError, match=r"row 2: column 'a' has the float64 '7\.5'"):
        predict_file(path, model)
