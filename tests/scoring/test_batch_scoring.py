"""predict_rows returns what predict_row returns, whichever path a batch takes."""

import msgspec
import numpy as np
import pytest

from dualgap import predict_row
from dualgap.errors import InvalidInputError
from dualgap.schema.specification import FeatureSpecification
from dualgap.scoring import batch_scoring
from dualgap.scoring.batch_scoring import MIN_BATCH_ROW_COUNT, predict_rows
from tests.formats.comparison import create_model

COLUMN_TYPES = {
    "ad": "integer",
    "city": "string",
    "floor": "float32",
    "mobile": "boolean",
    "price": "number",
    "site": "string",
    "slot": "integer",
    "time": "timestamp",
}
UUID_TEXT = "123e4567-e89b-12d3-a456-426614174000"
CELL_GROUPS = (
    [None],
    [0, 7, -3, 2**62, None],
    [7, 2**64 + 1, 10**400],
    [True, False, None],
    [7.0, 0.1, None],
    ["7", "007", " 7.0", "-0", "true", "NA", "", "\\N", None],
    ["Zürich", UUID_TEXT, "2024-01-02 12:04:05+09:00", "1e30", None],
    [7, "7", 7.0, True, [], {}, None],
)
VALID_CELLS = 1, "Oslo", 0.5, True, 2.5, "a", 2, "2024-01-02"
VALID_ROW = dict(zip(COLUMN_TYPES, VALID_CELLS, strict=True), bias=-0.5)


@pytest.fixture(scope="module", params=[1000, 600], ids=["all_features", "fewer_features"])
def model(request):
    hashing = {
        "version": 4,
        "function": "xxh64",
        "seed": 0,
        "modulus": 1000,
        "label_column": "label",
        "weight_column": None,
        "numeric_columns": ["price"],
        "numeric_transform": "log",
        "categorical_columns": ["ad", "city", "floor", "mobile", "site", "time"],
        "crosses": [["city", "slot"], ["ad", "mobile", "site"]],
    }
    fields = {"hashing": hashing, "column_types": [*COLUMN_TYPES.items()], "offset_column": "bias"}
    weights = np.random.default_rng(0).normal(size=request.param)
    return create_model(weights, "logistic", msgspec.convert(fields, FeatureSpecification))


@pytest.mark.parametrize("column_type", sorted(set(COLUMN_TYPES.values())))
def test_batch_has_the_predictions_or_the_first_error_of_its_rows(model, column_type, monkeypatch):
    names = [name for name in COLUMN_TYPES if COLUMN_TYPES[name] == column_type]
    for cells in CELL_GROUPS:
        rows = [VALID_ROW | dict.fromkeys(names, cell) for cell in cells] * MIN_BATCH_ROW_COUNT
        valid_rows, expected, errors = [], [], []
        for index, row in enumerate(rows):
            try:
                expected.append(predict_row(row, model))
                valid_rows.append(row)
            except InvalidInputError as error:
                errors.append(f"row index {index + 1}: {error}")
        with monkeypatch.context() as patch:
            patch.delattr(batch_scoring, "score_row")  # Valid rows must not need it.
            assert predict_rows(valid_rows, model) == expected, cells
        if errors:
            with pytest.raises(InvalidInputError) as raised:
                predict_rows([VALID_ROW | {"unused": 1}, *rows], model)
            assert str(raised.value) == errors[0]
