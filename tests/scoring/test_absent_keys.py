"""An omitted null is a missing cell at every depth, and a misspelled key is refused."""

import pyarrow as pa
import pytest

from dualgap import predict_row, predict_table
from dualgap.errors import InvalidInputError
from tests.formats.comparison import create_table_model, remove_map_paths

ROW = {
    "site_id": "news",
    "price": 0.5,
    "price.1": 1.5,
    "device": {"os_name": "ios", "is_mobile": True},
    "items": [{"item_id": 7, "rank": 1}],
}
FEATURE_COLUMNS = pytest.mark.parametrize("feature_columns", [(), tuple(ROW)])


@pytest.fixture
def model(tmp_path, feature_columns):
    columns = {name: [cell] for name, cell in ROW.items()}
    columns |= {"label": [1], "time": ["2024-01-02"], "request": ["x"]}
    options = {"time_column": "time", "ignore_columns": "request"}
    return create_table_model(tmp_path / "a", columns, feature_columns=feature_columns, **options)


@FEATURE_COLUMNS
def test_omitted_null_is_missing(model):
    known = {"label": 0, "time": "2024-01-03", "request": "y"}
    for name in ROW:
        omitted = {key: cell for key, cell in ROW.items() if key != name}
        expected = predict_row(ROW | {name: None}, model)
        assert predict_row(omitted | known, model) == expected != predict_row(ROW, model)
    nulls = {"device": {"os_name": "ios", "is_mobile": None}, "items": [{"item_id": None}]}
    omitted = {"device": {"os_name": "ios"}, "items": [{}]}
    assert predict_row(ROW | omitted, model) == predict_row(ROW | nulls, model)
    assert predict_row({}, model) == model.intercept


@FEATURE_COLUMNS
@pytest.mark.parametrize(
    ("name", "cells", "key"),
    [
        ("site_id", {"siteId": "news"}, "siteid"),
        ("price.1", {"price_1": 1.5}, "price_1"),
        ("device", {"device": {"osName": "ios", "is_mobile": True}}, "osname"),
        ("items", {"items": [{"item-id": 7, "rank": 1}]}, "item-id"),
    ],
)
def test_misspelled_key_is_refused(model, name, cells, key):
    row = {other: cell for other, cell in ROW.items() if other != name} | cells
    with pytest.raises(InvalidInputError, match=f"the unknown key '{key}'"):
        predict_row(row, model)
    columns = {other: [cell] for other, cell in row.items()}
    for table in columns, pa.table(columns):
        with pytest.raises(InvalidInputError, match=name):
            predict_table(table, model)


@FEATURE_COLUMNS
def test_unknown_key_beside_an_absent_one_needs_feature_columns(model, feature_columns):
    device = {"is_mobile": True, "system": "ios"}
    expected = predict_row(ROW | {"device": device | {"os_name": None}, "other": 1}, model)
    if feature_columns:
        assert predict_row(ROW | {"device": device}, model) == expected
    else:
        with pytest.raises(InvalidInputError, match=r"'device\.os_name' is absent.*'system'"):
            predict_row(ROW | {"device": device}, model)
    with pytest.raises(InvalidInputError, match="the unknown key 'other'"):
        predict_row({"other": 1}, model)


@pytest.mark.parametrize("feature_columns", [()])
def test_field_in_two_letter_cases_is_refused(model):
    with pytest.raises(InvalidInputError, match=r"2 columns named 'device\.os_name'"):
        predict_row(ROW | {"device": {"os_name": "ios", "OS_NAME": "android"}}, model)


@pytest.mark.parametrize("version", [1, 3])
def test_earlier_hashing_versions_accept_omitted_nulls(tmp_path, version):
    options = {"hashing_version": version, "crosses": [("a", "b")] if version > 1 else ()}
    model = create_table_model(tmp_path / "a.csv", "label,a,b,c\n1,x,y,0.5\n", **options)
    assert predict_row({"a": "x"}, model) == predict_row({"a": "x", "b": None, "c": None}, model)


def test_positions_are_required(tmp_path):
    model = create_table_model(tmp_path / "a.csv", "1,x,y\n0,x,z\n")
    with pytest.raises(InvalidInputError, match="0 columns named '2'"):
        predict_row({0: "x", 1: "y"}, model)


def test_map_key_may_be_the_name_of_a_field(tmp_path):
    struct_type = pa.struct({"clicks": pa.float64(), "spend": pa.float64()})
    map_type = pa.map_(pa.string(), pa.float64())
    types = pa.map_(pa.string(), struct_type), pa.struct({"clicks": map_type, "spend": map_type})
    cell, predictions = {"spend": {"clicks": 0.25, "spend": 0.5}}, set()
    for cell_type, plain_cell in zip(
        types, [{"x": {"spend": 0.5}}, {"spend": {"x": 0.5}}], strict=True
    ):
        cells = pa.array([cell, {"clicks": {"clicks": 0.5}}, plain_cell], cell_type)
        model = create_table_model(tmp_path / "a", {"label": [1] * 3, "a": cells})
        expected = predict_table({"a": cells}, model)
        assert predict_row({"a": cell}, model) == expected[0]
        predictions.add(expected[0])

        earlier_model = remove_map_paths(model)
        assert predict_row({"a": plain_cell}, earlier_model) == expected[2]
        with pytest.raises(InvalidInputError, match="field names as keys at two levels"):
            predict_row({"a": cell}, earlier_model)
    assert len(predictions) == 2
