"""One random table has equal features as a file, as each kind of frame, as rows, and in Java."""

import json
import random
import subprocess
import urllib.request
from datetime import datetime, timedelta
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions, predict_row, predict_table
from dualgap.client.datasets.frames import save_frame
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.model.model_file import save_model
from dualgap.schema.specification import FeatureSpecification
from dualgap.scoring.batch_scoring import MIN_BATCH_ROW_COUNT, predict_rows
from tests.formats.comparison import (
    create_model,
    create_table_model,
    predict_file,
    read_file,
    remove_map_paths,
)
from tests.formats.java import compile_examples

SEEDS = range(8)
ROW_COUNT, MAX_DEPTH = 60, 3
WEIGHTS = np.random.default_rng(0).uniform(1, 2, 2**14)
# The keys of maps include the names of fields, so an object does not show which of both it is.
FIELD_NAMES = "os_name", "Spend", "clicks"
MAP_KEYS = *FIELD_NAMES, "sports", "a.b"
SCALARS = {
    pa.string(): ["17.10", "17.1", "007", "Zürich", "NA", "true", ""],
    pa.int64(): [0, 7, -3, 2**40],
    pa.bool_(): [False, True],
    pa.float64(): [0.5, -1.25, 1e-3, 2.75],
    pa.timestamp("us"): [datetime(2024, 1, 2) + timedelta(days) for days in (0, 0.5, 1e-7)],
}
OTHER_CELLS = 7, 17.1, 1e20, 1e40, True, "x", "007", "1e+20", "", [], ["x"], [[7]], {}, {"x": 7}


def generate_type(generator, depth):
    kind = generator.choice(["scalar", "list", "map", "struct", "struct"]) if depth else "scalar"
    if kind == "scalar":
        return generator.choice(list(SCALARS))
    if kind == "struct":
        names = generator.sample(FIELD_NAMES, 2)
        return pa.struct({name: generate_type(generator, depth - 1) for name in names})
    inner_type = generate_type(generator, depth - 1)
    return pa.list_(inner_type) if kind == "list" else pa.map_(pa.string(), inner_type)


def generate_cell(generator, cell_type):
    if generator.random() < 0.15:
        return None
    if pa.types.is_struct(cell_type):
        return {field.name: generate_cell(generator, field.type) for field in cell_type}
    if pa.types.is_map(cell_type):
        keys = generator.sample(MAP_KEYS, generator.randrange(4))
        return {key: generate_cell(generator, cell_type.item_type) for key in keys}
    if pa.types.is_list(cell_type):
        length = generator.randrange(3)
        return [generate_cell(generator, cell_type.value_type) for _ in range(length)]
    return generator.choice(SCALARS[cell_type])


def omit_nulls(cell):
    if isinstance(cell, dict):
        return {key: omit_nulls(value) for key, value in cell.items() if value is not None}
    return list(map(omit_nulls, cell)) if isinstance(cell, list) else cell


def mutate_cell(generator, cell):
    """Replace one nested cell, or change one key."""
    if not (cell and isinstance(cell, dict | list)) or generator.random() < 0.1:
        return generator.choice(OTHER_CELLS)
    if isinstance(cell, list):
        return [*cell[:-1], mutate_cell(generator, cell[-1])]
    key = generator.choice(list(cell))
    if generator.random() < 0.8:
        return cell | {key: mutate_cell(generator, cell[key])}
    spelling = generator.choice([key.upper(), key.replace("_", ""), f"{key}-", f"{key}s"])
    return {spelling if name == key else name: value for name, value in cell.items()}


def create_frames(table):
    return {
        "Arrow": table,
        "dict": table.to_pydict(),
        "pandas": table.to_pandas(),
        "pandas with Arrow types": table.to_pandas(types_mapper=pd.ArrowDtype),
        "Polars": pl.from_arrow(table),
    }


def predict_or_refuse(row, model):
    try:
        return predict_row(row, model)
    except InvalidInputError:
        return None


class Case:
    """Odd seeds have optional columns. rows are decoded JSON, and expected are their margins."""

    def __init__(self, seed, directory):
        self.generator = generator = random.Random(seed)
        types = {f"column_{index}": generate_type(generator, MAX_DEPTH) for index in range(5)}
        types |= {"site": pa.string(), "slot": pa.int64()}
        rows = [
            {name: generate_cell(generator, types[name]) for name in types} | {"label": 1}
            for _ in range(ROW_COUNT)
        ]
        self.table = pa.Table.from_pylist(rows, pa.schema(types | {"label": pa.int64()}))
        self.rows = json.loads(json.dumps(rows, default=str))
        self.path = directory / "rows.parquet"
        pq.write_table(self.table, self.path, row_group_size=17)
        self.options = {"feature_count": len(WEIGHTS), "crosses": [("site", "slot")]}
        self.options["feature_columns"] = tuple(types) if seed % 2 else ()
        self.specification = describe_source(self.path, ReadOptions(**self.options)).specification
        self.model = create_model(WEIGHTS, "squared", self.specification)
        self.expected = pytest.approx(self.model.predict(read_file(self.path, **self.options)))
        self.model_path = directory / "model.sparse"
        save_model(self.model_path, self.model)

    def import_frame(self, frame, stored=None):
        # pandas converts integers with a null to floats, whose role must be stated.
        categorical = self.specification.hashing.categorical_columns
        options = self.options | {"categorical_columns": categorical}
        with save_frame(frame, None, lambda: stored or FeatureSpecification()) as path:
            return self.model.predict(read_file(path, dataset_specification=stored, **options))


@pytest.fixture(params=SEEDS)
def case(request, tmp_path):
    return Case(request.param, tmp_path)


@pytest.fixture(scope="module")
def predict_in_java(tmp_path_factory):
    source = Path(__file__).with_name("PrintPredictions.java")
    command = *compile_examples(tmp_path_factory.mktemp("classes"), source), "PrintPredictions"

    def predict_lines(rows, model_path):
        lines = "\n".join(map(json.dumps, rows))
        output = subprocess.check_output([*command, model_path], input=lines, text=True)
        return list(map(json.loads, output.splitlines()))

    return predict_lines


def test_frames_have_the_features_of_the_file(case):
    assert predict_file(case.path, case.model) == case.expected
    assert case.import_frame(case.table.to_reader(7)) == case.expected
    for name, frame in create_frames(case.table).items():
        assert case.import_frame(frame) == case.expected, name
        assert predict_table(frame, case.model) == case.expected, name
    for rows in case.rows, omit_nulls(case.rows):
        frame = pd.DataFrame(rows, dtype=object)
        assert case.import_frame(frame, case.specification) == case.expected
        assert predict_table(frame, case.model) == case.expected


def test_rows_have_the_features_of_the_file(case):
    records = case.table.to_pandas().to_dict("records")
    for rows in case.rows, omit_nulls(case.rows), case.table.to_pylist(), records:
        assert [predict_row(row, case.model) for row in rows] == case.expected
    for row in {}, {"site": "x"}, {"slot": 7}:
        expected = [predict_row(dict.fromkeys(case.rows[0]) | row, case.model)]
        batch = [row] * MIN_BATCH_ROW_COUNT
        assert predict_rows(batch, case.model) == expected * len(batch)


def test_server_has_the_features_of_the_file(case, shared_client, unique_name):
    shared_client.import_files(unique_name, case.path, ReadOptions(**case.options))
    shared_client.train_model(unique_name, unique_name, loss="squared", fit_intercept=False)
    expected = pytest.approx(predict_file(case.path, shared_client.download_model(unique_name)))
    with shared_client.serve_model(unique_name, "127.0.0.1:0") as server:
        for rows in case.rows, omit_nulls(case.rows):
            body, headers = json.dumps({"rows": rows}), {"Content-Type": "application/json"}
            request = urllib.request.Request(f"{server.url}/v1/predict", body.encode(), headers)
            with urllib.request.urlopen(request) as response:
                assert json.load(response)["predictions"] == expected


def assert_rows_are_scored(rows, expected, model, predict_in_java, directory):
    """None in expected stands for a refusal."""
    save_model(path := directory / "model.sparse", model)
    assert [predict_or_refuse(row, model) for row in rows] == pytest.approx(expected)
    assert predict_in_java(rows, path) == pytest.approx(expected)


@pytest.mark.parametrize("feature_columns", [(), ("site", "user", "page")])
def test_model_without_map_paths_scores_unambiguous_rows(
    feature_columns, predict_in_java, tmp_path
):
    text, text_map = pa.string(), pa.map_(pa.string(), pa.string())
    types = {
        "site": pa.struct({"id": text, "publisher": pa.struct({"id": text}), "ext": text_map}),
        "user": pa.struct({"country": text, "attributes": text_map}),
        "page": pa.struct({"query": text_map, "cookies": text_map}),
    }
    row = {
        "site": {"id": "a", "publisher": {"id": "b"}, "ext": {"tier": "1"}},
        "user": {"country": None, "attributes": {"country": "ch"}},
        "page": {"query": {"query": "shoes"}, "cookies": {"theme": "dark"}},
    }
    columns = {name: pa.array([row[name]] * 2, types[name]) for name in row} | {"label": [1, 1]}
    columns["user"] = pa.array([row["user"], {"country": "ch"}], types["user"])
    model = create_table_model(tmp_path / "a", columns, feature_columns=feature_columns)
    model, expected = remove_map_paths(model), predict_file(tmp_path / "a", model)[0]
    assert_rows_are_scored([row, omit_nulls(row)], [expected] * 2, model, predict_in_java, tmp_path)
    assert predict_table(pd.DataFrame([row]), model).tolist() == [expected]


@pytest.mark.parametrize("has_map_paths", [False, True])
@pytest.mark.parametrize("feature_columns", [("site", "history"), ("site", "history.spend")])
def test_map_of_structs_in_a_frame_is_not_missing(has_map_paths, feature_columns, tmp_path):
    rows = [{"site": "a", "history": {key: {"spend": 1.5}}, "label": 1} for key in ("x", "y")]
    map_type = pa.map_(pa.string(), pa.struct({"spend": pa.float64()}))
    columns = pd.DataFrame(rows).to_dict("list")
    columns["history"] = pa.array(columns["history"], map_type)
    model = create_table_model(tmp_path / "a", columns, feature_columns=feature_columns)
    model = model if has_map_paths else remove_map_paths(model)
    stored = model.metadata.specification

    def import_frame(frame):
        with save_frame(frame, None, lambda: stored) as path:
            return model.predict(read_file(path, dataset_specification=stored)).tolist()

    assert import_frame(pd.DataFrame(rows)) == pytest.approx(predict_file(tmp_path / "a", model))
    for frame in pl.DataFrame(rows), pa.Table.from_pylist(rows):
        with pytest.raises(InvalidInputError, match="but a map of structs"):
            predict_table(frame, model)
        with pytest.raises(InvalidInputError, match="but a map of structs"):
            import_frame(frame)


@pytest.mark.parametrize("feature_columns", [(), ("site", "site.category")])
def test_object_for_a_scalar_column_is_refused(feature_columns, predict_in_java, tmp_path):
    content = "label,site,site.category\n1,a,news\n"
    model = create_table_model(tmp_path / "a.csv", content, feature_columns=feature_columns)
    rows = [{"site": {"name": "a"}, "site.category": "news"}, {"site": {"name": "a"}}]
    assert_rows_are_scored(rows, [None, None], model, predict_in_java, tmp_path)


@pytest.mark.parametrize("empty", [{}, [], {"x": None}, [[]]])
def test_field_without_values_is_missing_in_every_type(empty, predict_in_java, tmp_path):
    cell = {"text": "a", "number": 0.5, "list": [7], "struct": {"x": 7}, "other": "b"}
    model = create_table_model(tmp_path / "a", {"label": [1], "a": [cell]})
    stored, expected = model.metadata.specification, predict_row({"a": {"other": "b"}}, model)
    row = {"label": 1, "a": dict.fromkeys(cell, empty) | {"other": "b"}}
    assert_rows_are_scored([row], [expected], model, predict_in_java, tmp_path)
    for frame in pd.DataFrame([row]), pa.Table.from_pylist([row]):
        assert predict_table(frame, model).tolist() == [expected]
        with save_frame(frame, None, lambda: stored) as path:
            assert predict_file(path, model) == [expected]
            assert read_file(path, dataset_specification=stored).row_count == 1


def test_java_parses_json_texts_and_offsets_like_python(predict_in_java, tmp_path):
    columns = {"label": [1], "tags": [["a"]], "prices": [[0.5]], "base": [0.5]}
    model = create_table_model(tmp_path / "a", columns, offset_column="base")
    texts = "[a]", "['a']", '["a",]', '["a";"b"]', '["a"] 7', '["\t"]', "[NULL]", "[07]", " ", "#"
    texts += '["a", NaN]', '["\\u00e4\\"$0 NaN", -7, null] ', "null", '"a"', "[Infinity]", "[7 7]"
    rows = [{"base": 0, "tags": text} for text in texts]
    rows += [{"base": 0, "prices": text} for text in ("[1.5e0, true]", "[1.]", "[-Infinity]")]
    offsets = "1d", 1e31, True, False, "true", " 2.5 ", "0x1p3", "NaN", None, [], [1], 7, "1e2"
    rows += [{"base": offset} for offset in offsets]
    expected = [predict_or_refuse(row, model) for row in rows]
    assert expected[0] is None and expected[-1] is not None
    assert_rows_are_scored(rows, expected, model, predict_in_java, tmp_path)


def test_java_scores_and_refuses_the_same_rows(case, predict_in_java):
    rows = [*case.rows, *omit_nulls(case.rows)]
    mutated = [mutate_cell(case.generator, row) for row in rows * 5]
    mutated = [row for row in mutated if isinstance(row, dict)]
    # A model of release 0.4.0 has no map_paths.
    earlier = msgspec.structs.replace(case.specification, map_paths=msgspec.UNSET)
    for specification in dict.fromkeys([case.specification, earlier]):
        save_model(case.model_path, model := create_model(WEIGHTS, "squared", specification))
        actual = predict_in_java(rows + mutated, case.model_path)
        for row, prediction in zip(rows + mutated, actual, strict=True):
            assert prediction == pytest.approx(predict_or_refuse(row, model)), row
        assert 0 < actual[len(rows) :].count(None) < len(mutated)
        for prediction, row in zip(actual, rows, strict=False):
            assert prediction in (None, pytest.approx(predict_row(row, case.model))), row
