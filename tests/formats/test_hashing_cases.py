"""The product and the Java example both compute the features of examples/hashing_cases.json."""

import json
import subprocess
from datetime import date, datetime, time
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import msgspec
import numpy as np
import pytest

from dualgap import predict_row, predict_table
from dualgap.errors import InvalidInputError
from dualgap.schema.specification import FeatureSpecification
from tests.formats.comparison import create_model
from tests.formats.java import EXAMPLE_DIRECTORY, compile_examples

CASE_PATH = EXAMPLE_DIRECTORY / "hashing_cases.json"
CELL_DECODERS = {
    "$binary": bytes.fromhex,
    "$uuid": UUID,
    "$decimal": Decimal,
    "$float": float,
    "$timestamp": datetime.fromisoformat,
    "$date": date.fromisoformat,
    "$time": time.fromisoformat,
}


def decode_cell(entries):
    tag = next(iter(entries), None)
    return CELL_DECODERS[tag](entries[tag]) if tag in CELL_DECODERS else entries


SUITES = json.loads(CASE_PATH.read_bytes(), object_hook=decode_cell)["suites"]


@pytest.mark.parametrize("suite", SUITES)
def test_product_computes_the_features(suite):
    specification = msgspec.convert(suite["specification"], FeatureSpecification)
    hashing = specification.hashing
    weights = np.random.default_rng(0).uniform(1, 2, hashing.modulus)
    model = create_model(weights, "squared", specification)
    names = [*hashing.numeric_columns, *hashing.categorical_columns, *sum(hashing.crosses, ())]
    for case in suite["cases"]:
        row = dict.fromkeys(names) | case["row"]
        table = {name: [row[name]] for name in row}
        if case["features"] is None:
            for predict, argument in (predict_row, row), (predict_table, table):
                with pytest.raises(InvalidInputError):
                    predict(argument, model)
            continue
        margin = sum(weights[int(index)] * value for index, value in case["features"].items())
        expected = pytest.approx(model.intercept + margin, rel=1e-12)
        assert predict_row(row, model) == expected, case
        assert predict_table(table, model)[0] == expected, case


def test_java_example_computes_the_features(tmp_path):
    command = compile_examples(tmp_path, Path(__file__).parent / "PrintFeatures.java")
    lines = subprocess.check_output([*command, "PrintFeatures", CASE_PATH]).splitlines()
    cases = [case for suite in SUITES for case in suite["cases"]]
    for case, line in zip(cases, lines, strict=True):
        if case["features"] is None:
            assert line == b"null", case
            continue
        features = {index: value for index, value in json.loads(line).items() if value}
        assert features == pytest.approx(case["features"], rel=1e-12), case
