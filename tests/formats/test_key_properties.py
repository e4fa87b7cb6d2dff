"""A value has one key in every format and interface, or is refused everywhere with its column."""

import contextlib
import csv
import io
import json
import random
from decimal import Decimal
from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from dualgap import predict_row, predict_table
from dualgap.errors import InvalidInputError
from dualgap.formats.csv import delimited
from dualgap.formats.readers import describe_source
from dualgap.schema.specification import ReadOptions
from tests.formats.column_generators import ACCEPTED_COLUMNS, REFUSED_COLUMNS
from tests.formats.comparison import create_model, predict_file, read_file, write_file

WEIGHTS = np.random.default_rng(0).uniform(1, 2, 2**16)
TOLERANCE = 1e-9
CROSS_OPTIONS = {"categorical_columns": ("a",), "crosses": (("a", "b"),)}
CHUNK_BYTE_COUNTS = 7, 100, 2**23
# pyarrow raises these for a type that a format or library lacks.
UNSUPPORTED_TYPE_ERRORS = pa.ArrowNotImplementedError, pa.ArrowInvalid, TypeError


def create_tables(cells):
    """Return the tables that can hold cells. They are the first column, where U+FEFF is at risk."""
    columns, tables = {"a": cells, "b": ["x"] * len(cells), "label": [1] * len(cells)}, {}
    with contextlib.suppress(*UNSUPPORTED_TYPE_ERRORS):
        if isinstance(cells, pd.Series):
            tables["pandas"] = pd.DataFrame(columns)
            tables["Arrow"] = pa.Table.from_pandas(tables["pandas"], preserve_index=False)
        else:
            tables["Arrow"] = pa.table(columns)
            tables["pandas"] = tables["Arrow"].to_pandas(integer_object_nulls=True)
    return tables


def list_rows(table):
    return table.to_pylist() if isinstance(table, pa.Table) else table.to_dict("records")


def split_structs(name, cells, column_type):
    """Return the columns of a text file, which has one for each field of a struct."""
    is_map = pa.types.is_map(column_type)
    inner_type = (
        column_type.item_type if is_map else getattr(column_type, "value_type", column_type)
    )
    if is_map:
        cells = [cell if cell is None else dict(cell) for cell in cells]
    if not pa.types.is_struct(inner_type):
        return {name: cells}

    def select_field(field, cell, is_container):
        if cell is None or not is_container:
            return cell and cell[field]
        if is_map:
            return {key: select_field(field, value, False) for key, value in cell.items()}
        return [select_field(field, element, False) for element in cell]

    return {
        f"{name}.{field}": [select_field(field, cell, inner_type != column_type) for cell in cells]
        for field in inner_type.names
    }


def format_cell(cell):
    if isinstance(cell, list | dict):
        return json.dumps(cell, default=format_cell)
    return "" if cell is None else cell.decode() if isinstance(cell, bytes) else str(cell)


def encode_text_files(tables):
    """Return the content that each writer of CSV gives the column."""
    contents, table = {}, tables.get("Arrow")
    values = [] if table is None else table["a"].to_pylist()
    if not any(isinstance(value, bytes | list | dict) for value in values):
        with contextlib.suppress(KeyError):
            contents["pandas"] = tables["pandas"].to_csv(index=False)
    if table is None:
        return contents
    columns = split_structs("a", values, table["a"].type) | table.drop_columns("a").to_pydict()
    rows = [columns, *(list(map(format_cell, row)) for row in zip(*columns.values(), strict=True))]
    for delimiter in ",;":
        csv.writer(stream := io.StringIO(), delimiter=delimiter).writerows(rows)
        contents[f"csv.writer with {delimiter}"] = stream.getvalue()
    if any('"' in cell for row in rows for cell in row):  # Only then is the dialect evident.
        escapes = str.maketrans({"\\": "\\\\", '"': '\\"'})
        lines = (",".join(f'"{cell.translate(escapes)}"' for cell in row) for row in rows)
        contents["Spark"] = "\n".join(lines)
    if not isinstance(table["a"].type, pa.BaseExtensionType):
        with contextlib.suppress(*UNSUPPORTED_TYPE_ERRORS):
            pyarrow.csv.write_csv(table, stream := io.BytesIO())
            contents["pyarrow"] = stream.getvalue()
    return contents


def write_parquet_files(directory, tables):
    with contextlib.suppress(KeyError, *UNSUPPORTED_TYPE_ERRORS):
        pq.write_table(tables["Arrow"], directory / "rows.parquet", row_group_size=17)
        return [directory / "rows.parquet"]
    return []


def predict_rows(rows, model):
    return [predict_row(row, model) for row in rows]


def list_scorers(paths, tables):
    scorers = {path.name: partial(predict_file, path) for path in paths}
    for name, table in tables.items():
        rows = list_rows(table)
        columns = {key: [row[key] for row in rows] for key in rows[0]}
        scorers[f"{name} table"] = partial(predict_table, table)
        scorers[f"{name} cells in lists"] = partial(predict_table, columns)
        scorers[f"{name} rows"] = partial(predict_rows, rows)
    return scorers


def train_model(path, **options):
    """Return a model with random weights, and the margins of the rows that an import stores."""
    options["feature_count"] = len(WEIGHTS)
    specification = describe_source(path, ReadOptions(**options)).specification
    model = create_model(WEIGHTS, "squared", specification)
    return model, model.predict(read_file(path, **options))


def assert_refused(scorers, model):
    for name, score in scorers.items():
        with pytest.raises(InvalidInputError, match="column 'a'"):
            score(model)
            pytest.fail(f"{name} accepted the column")


def assert_margins(scorers, model, expected, tolerance=TOLERANCE):
    for name, score in scorers.items():
        np.testing.assert_allclose(score(model), expected, tolerance, err_msg=name)


def check_refused_column(directory, tables):
    parquet_paths = write_parquet_files(directory, tables)
    for path in parquet_paths:
        assert_refused({"import": train_model}, path)
    scorers = list_scorers(parquet_paths, tables)
    for name in "Arrow cells in lists", "Arrow rows":  # to_pylist makes a period or union a number.
        scorers.pop(name, None)
    for cell in "x", "7", "2024-01-02":
        model, _ = train_model(write_file(directory / "rows.csv", f"a,label\n{cell},1\n"))
        assert_refused(scorers, model)


def check_accepted_column(directory, tables, values):
    parquet_paths = write_parquet_files(directory, tables)
    typed_scorers = list_scorers(parquet_paths, tables)
    (parquet_path,) = parquet_paths or write_parquet_files(directory, create_tables(values))
    text_files = encode_text_files(tables).items()
    text_paths = [write_file(directory / f"{name}.csv", content) for name, content in text_files]
    scorers = typed_scorers | list_scorers(text_paths, {})
    column_type = pq.read_schema(parquet_path).field("a").type
    is_nested = any(isinstance(value, list | dict) for value in values)
    numbers = [float(value) for value in values if isinstance(value, float | Decimal)]
    has_fraction = any(number % 1 > 0 for number in numbers)

    if is_nested or (has_fraction and np.isfinite(numbers).all()):
        # The text of a narrow float is only its shortest approximation.
        tolerance = {pa.float16(): 1e-3, pa.float32(): 1e-6}.get(column_type, TOLERANCE)
        assert_margins(scorers, *train_model(parquet_path), tolerance)
    if "struct" in str(column_type):
        return
    model, margins = train_model(parquet_path, **CROSS_OPTIONS)
    assert_margins(scorers, model, margins)
    if is_nested:
        assert len(set(margins)) > 2
        return
    assert len(set(values)) == len(set(margins)) == len(set(zip(values, margins, strict=True)))
    for path in text_paths:
        model, text_margins = train_model(path, **CROSS_OPTIONS)
        if has_fraction:  # The column is a string, and the spelling of a typed cell is unknown.
            assert_refused(typed_scorers, model)
        else:
            np.testing.assert_allclose(text_margins, margins, TOLERANCE, err_msg=path.name)
            assert_margins(typed_scorers, model, margins)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(len(CHUNK_BYTE_COUNTS)))
@pytest.mark.parametrize("column_name", ACCEPTED_COLUMNS | REFUSED_COLUMNS)
def test_value_has_one_key_or_is_refused_everywhere(tmp_path, monkeypatch, column_name, seed):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", CHUNK_BYTE_COUNTS[seed])
    cells = (ACCEPTED_COLUMNS | REFUSED_COLUMNS)[column_name](random.Random(f"{column_name}{seed}"))
    if column_name in REFUSED_COLUMNS:
        check_refused_column(tmp_path, create_tables(cells))
    else:
        values = [None if pd.isna(value) is True else value for value in cells.tolist()]
        check_accepted_column(tmp_path, create_tables(cells), values)
