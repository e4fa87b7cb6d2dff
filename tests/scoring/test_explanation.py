"""explain names each weight by the cells that predict_row multiplies by it."""

import json
from collections import Counter
from datetime import datetime

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions, explain_files, predict_row
from dualgap.cli.main import main
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.model.model_file import save_model
from dualgap.schema.specification import FeatureSpecification
from tests.formats.comparison import create_model

MODULUS = 2**16


def create_table_model(path, modulus=MODULUS, **options):
    specification = describe_source(path, ReadOptions(**options)).specification
    hashing = msgspec.structs.replace(specification.hashing, modulus=modulus)
    weights = np.random.default_rng(0).normal(size=modulus)
    return create_model(weights, "squared", msgspec.structs.replace(specification, hashing=hashing))


def index_by_name(features):
    return {(feature["column"], feature["value"]): feature for feature in features}


def test_every_column_type_has_its_value_row_count_and_weight(tmp_path):
    full_row = {
        "price": 2.5,
        "city": "Zürich",
        "mobile": True,
        "time": datetime(2024, 1, 2, 3, 4, 50),
        "floor": 0.25,
        "device": {"os": "ios"},
        "tags": ["a", None, "", "b", "a"],
        "embedding": [0.0, 1.5],
        "context": [("topic", "news"), ("empty", None)],
    }
    empty_row = dict.fromkeys(full_row)
    rows = [empty_row, full_row, empty_row | {"city": "Oslo", "tags": ["b"], "price": 0.0}]
    columns = {name: [row[name] for row in rows] for name in full_row}
    columns["context"] = pa.array(columns["context"], pa.map_(pa.string(), pa.string()))
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table(columns | {"label": [0, 1, 0]}), path)
    crosses = ("city", "tags"), ("context", "tags")
    model = create_table_model(path, categorical_columns=("floor",), crosses=crosses)
    features = index_by_name(explain_files(path, model, top=100))
    # The row count, and cells that have only this feature, with the value 1.
    expected = {
        ("price", None): (1, {"price": 1.0}),
        ("city", "Zürich"): (1, {"city": "Zürich"}),
        ("city", "Oslo"): (1, {"city": "Oslo"}),
        ("mobile", "true"): (1, {"mobile": "true"}),
        ("time", "2024-01-02T03:04:50Z"): (1, {"time": "2024-01-02T03:04:50Z"}),
        ("floor", "0.25"): (1, {"floor": "0.25"}),
        ("device.os", "ios"): (1, {"device": {"os": "ios"}}),
        ("tags", "a"): (1, {"tags": ["a"]}),
        ("tags", "b"): (2, {"tags": ["b"]}),
        ("embedding", "1"): (1, {"embedding": [0.0, 1.0]}),
        ("context", "topic=news"): (1, {"context": {"topic": "news"}}),
    }

    def compute_margin(cells):
        return predict_row(empty_row | cells, model) - model.intercept

    for name, (row_count, cells) in expected.items():
        feature = features.pop(name)
        assert (feature["row_count"], feature["collision_count"]) == (row_count, 0)
        assert feature["weight"] == pytest.approx(compute_margin(cells))
    for column, value, tag in [
        ("city", "Zürich", "a"),
        ("city", "Zürich", "b"),
        ("city", "Oslo", "b"),
        ("context", "topic=news", "a"),
        ("context", "topic=news", "b"),
    ]:
        feature, left = features.pop((f"{column},tags", f"{value},{tag}")), expected[column, value]
        parts = compute_margin(left[1]) + compute_margin({"tags": [tag]})
        assert feature["weight"] == pytest.approx(compute_margin(left[1] | {"tags": [tag]}) - parts)
        assert feature["row_count"] == 1
    assert not features


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_text_table_of_each_hashing_version(tmp_path, version):
    path = tmp_path / "rows.csv"
    path.write_text("label;price;city;slot\n1;2,5;Oslo;7\n0;;Oslo;7.0\n1;0,5;;8\n")
    crosses = (("city", "slot"),) if version > 1 else ()
    model = create_table_model(
        path, hashing_version=version, numeric_columns=("price",), crosses=crosses
    )
    features = index_by_name(explain_files(path, model))
    assert {name: feature["row_count"] for name, feature in features.items()} == {
        ("price", None): 2,
        ("city", "Oslo"): 2,
        ("slot", "7"): 2,
        ("slot", "8"): 1,
    } | ({("city,slot", "Oslo,7"): 2} if crosses else {})
    margin = sum(feature["weight"] for name, feature in features.items() if name != ("slot", "8"))
    row = {"price": 1.0, "city": "Oslo", "slot": "7"}
    assert predict_row(row, model) == pytest.approx(model.intercept + margin)


@pytest.mark.parametrize("version", [3, 4])
def test_top_weights_have_exact_counts_and_collisions_across_files(tmp_path, version):
    cities = [f"city{number}" for number in np.random.default_rng(1).zipf(1.3, 600) % 200]
    for start in range(0, len(cities), 20):
        table = pa.table({"city": cities[start : start + 20], "label": [0, 1] * 10})
        pq.write_table(table, tmp_path / f"{start}.parquet")
    model = create_table_model(tmp_path / "0.parquet", modulus=64, hashing_version=version)
    groups = {}
    for city, count in sorted(Counter(cities).items(), key=lambda item: (-item[1], item[0])):
        weight = predict_row({"city": city}, model) - model.intercept
        groups.setdefault(weight, []).append((city, count))
    features = explain_files(tmp_path, model, top=7)
    for feature, weight in zip(features, sorted(groups, key=abs, reverse=True)[:7], strict=True):
        assert feature["weight"] == model.weights[feature["index"]] == pytest.approx(weight)
        listed = [(item["value"], item["row_count"]) for item in (feature, *feature["collisions"])]
        assert listed == groups[weight]
        assert feature["collision_count"] == len(listed) - 1
    assert any(feature["collision_count"] for feature in features)


def test_model_without_columns_lists_the_nonzero_weights_that_occur(tmp_path, capsys):
    path = tmp_path / "rows.libsvm"
    path.write_text("1 1:1 2:0.5 3:1\n0 2:1 9:1\n")
    model = create_model(np.array([1.0, -2, 0, 5]), "squared", FeatureSpecification(index_base=1))
    save_model(tmp_path / "model.npz", model)
    command = ["explain", str(path), "--weights", str(tmp_path / "model.npz")]
    assert main(command) == 0
    lines = [line.split() for line in capsys.readouterr().out.splitlines()]
    assert lines == [["INDEX", "WEIGHT", "ROW_COUNT"], ["2", "-2", "2"], ["1", "1", "1"]]
    assert main([*command, "--top", "1", "--json"]) == 0
    (feature,) = json.loads(capsys.readouterr().out)["features"]
    assert (feature["column"], feature["value"], feature["index"]) == (None, None, 2)
    with pytest.raises(InvalidInputError, match="top is 0"):
        explain_files(path, model, top=0)
