"""import_table stores the features that predict_table computes, or refuses a used column."""

import random
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from uuid import UUID

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from dualgap import ReadOptions, predict_row, predict_table
from dualgap.client.datasets.frames import save_frame
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import describe_source
from dualgap.schema.specification import FeatureSpecification
from tests.formats.column_generators import ACCEPTED_COLUMNS, REFUSED_COLUMNS
from tests.formats.comparison import create_model, read_file

WEIGHTS = np.random.default_rng(0).uniform(1, 2, 2**16)
Color = Enum("Color", {"RED": "red", "BLUE": "blue"})
UUIDS = [UUID(int=3**80), UUID(int=5**50)]
INSTANTS = [pd.Timestamp(1, unit="ns"), pd.Timestamp(2, unit="ns")]
# The cells, and an Arrow array with the same values.
EQUIVALENT_COLUMNS = {
    "Polars objects": (pl.Series(UUIDS, dtype=pl.Object), pa.array(map(str, UUIDS))),
    "Polars 128-bit integers": (pl.Series([7, 8], dtype=pl.Int128), pa.array([7, 8])),
    "masked elements": ([np.ma.array([7, 9], mask=[0, 1]), np.array([8])], pa.array([[7], [8]])),
    "masked fields": ([{"b": np.ma.array([7, 9], mask=[0, 1])}], pa.array([{"b": [7]}])),
    "empty float array": ([np.array([7, 8]), np.array([])], pa.array([[7, 8], []])),
    "date before a datetime": (
        [date(2024, 1, 2), datetime(2024, 1, 2, 3), None],
        pa.array([datetime(2024, 1, 2), datetime(2024, 1, 2, 3), None]),
    ),
    "nanoseconds": (INSTANTS, pa.array([1, 2], pa.timestamp("ns"))),
    "listed nanoseconds": ([INSTANTS], pa.array([[1, 2]], pa.list_(pa.timestamp("ns")))),
    "minutes": (np.array([1, 2], "datetime64[m]"), pa.array([60, 120], pa.timestamp("s"))),
    "integers and text": ([7, "x", 8.0, pd.NA], pa.array(["7", "x", "8", None])),
    "fractions and text": ([0.5, "NA", "1.5", 2], pa.array([0.5, None, 1.5, 2])),
    "booleans and text": ([True, "false", ""], pa.array([True, False, None])),
    "large integers and floats": ([2**60 + 1, 7.0], pa.array([2**60 + 1, 7])),
    "over 64 bits": ([2**64, -1], pa.array([Decimal(2**64), Decimal(-1)])),
    "enumeration": (list(Color), pa.array(["red", "blue"])),
    "sets and JSON": ([{"x"}, '["y"]', ""], pa.array([["x"], ["y"], None])),
    "pairs": ([[("k", "v")], []], pa.array([{"k": "v"}, {}], pa.map_(pa.string(), pa.string()))),
    "integer keys": ([{7: 0.5}], pa.array([{7: 0.5}], pa.map_(pa.int8(), pa.float64()))),
    "letter case": ([{"OS": "x"}, {"os": "y"}], pa.array([{"os": "x"}, {"os": "y"}])),
    "matrix": (np.array([[0.5, 1], [2, 3]]), pa.array([[0.5, 1], [2, 3]])),
    "listed runs": (
        pa.ListArray.from_arrays([0, 1, 3], pa.RunEndEncodedArray.from_arrays([2, 3], ["x", "y"])),
        pa.array([["x"], ["x", "y"]]),
    ),
}
INVALID_COLUMNS = {
    **{name: generate(random.Random(0)) for name, generate in REFUSED_COLUMNS.items()},
    "fraction and word": [0.5, "x"],
    "list and scalar": [[7], 7],
    "struct and scalar": [{"b": 7}, 7],
    "time with a zone": [time(1, tzinfo=UTC)],
    "durations in a struct": [{"b": timedelta(1)}],
    "objects": pl.Series([object()], dtype=pl.Object),
    "index and cells": {0: "x", 1: "y"},
}


def import_table(table, **options):
    """Return a model with random weights, and the margins of the rows that an import stores."""
    options["feature_count"] = len(WEIGHTS)
    with save_frame(table, None, FeatureSpecification) as path:
        specification = describe_source(path, ReadOptions(**options)).specification
        model = create_model(WEIGHTS, "squared", specification)
        return model, model.predict(read_file(path, **options))


def create_tables(cells):
    columns = {"label": [1] * len(cells), "a": cells, "b": ["x"] * len(cells)}
    if isinstance(cells, pl.Series):
        return [columns, pl.DataFrame(columns)]
    if isinstance(cells, pa.Array):
        series = pd.Series(pd.arrays.ArrowExtensionArray(cells))
        return [columns, pa.table(columns), pd.DataFrame(columns | {"a": series})]
    if isinstance(cells, list):
        return [columns, pd.DataFrame(columns | {"a": pd.Series(cells, dtype=object)})]
    return [columns, pd.DataFrame(columns)] if isinstance(cells, pd.Series) else [columns]


@pytest.mark.parametrize("name", EQUIVALENT_COLUMNS)
def test_cells_have_the_features_of_their_values(name):
    cells, array = EQUIVALENT_COLUMNS[name]
    expected_model, expected = import_table(create_tables(array)[1])
    for table in create_tables(cells):
        model, margins = import_table(table)
        assert model.metadata.specification == expected_model.metadata.specification
        assert margins == pytest.approx(expected)
        assert predict_table(table, model) == pytest.approx(expected)
    if isinstance(cells, list):
        assert [predict_row({"a": a, "b": "x"}, model) for a in cells] == pytest.approx(expected)


@pytest.mark.parametrize("name", ACCEPTED_COLUMNS)
def test_import_accepts_every_column_that_is_scored(name):
    for table in create_tables(ACCEPTED_COLUMNS[name](random.Random(0))):
        model, margins = import_table(table, categorical_columns="a")
        assert len(set(margins)) > 1 or name == "null"
        assert predict_table(table, model) == pytest.approx(margins)


@pytest.mark.parametrize("name", INVALID_COLUMNS)
def test_invalid_column_is_refused_only_if_it_is_used(name):
    for table in create_tables(INVALID_COLUMNS[name]):
        with pytest.raises(InvalidInputError, match=r"column 'a(\.b)?' has"):
            import_table(table)
        model, expected = import_table(table, ignore_columns="a")
        assert model.metadata.specification.hashing.categorical_columns == ("b",)
        for options in (
            {"ignore_columns": 1},
            {"feature_columns": "b"},
            {"dataset_specification": model.metadata.specification},
        ):
            assert import_table(table, **options)[1] == pytest.approx(expected)


def test_invalid_field_leaves_the_other_fields_of_its_struct():
    table = {"label": [1], "a": [{"os": "x", "age": timedelta(1)}]}
    model, margins = import_table(table, ignore_columns="a.age")
    assert margins == pytest.approx([predict_row({"a": {"os": "x"}}, model)])


def test_invalid_column_of_sparse_rows_is_refused():
    table = {"label": [1, 1], "indices": [[1], [2]], "weight": [0.5, "x"]}
    with pytest.raises(InvalidInputError, match="column 'weight' has"):
        import_table(table, weight_column="weight")
