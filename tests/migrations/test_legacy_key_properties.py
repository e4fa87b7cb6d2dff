"""Seeded property tests: each value has the key of hashing version 3 in every interface."""

import csv
import io
import random
import re
import unicodedata
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from fractions import Fraction

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import predict_row, predict_table
from dualgap.formats.csv import delimited
from tests.formats.comparison import (
    MODULUS,
    create_table_model,
    hash_legacy_key,
    predict_file,
    write_file,
)

ZONES = "", "", "Z", " UTC", "+09", "-0530", " +01:00"
TIME_PARTS = ("00:00", "12:30", "25:61"), ("", ":00", ":05.600", ":00.0", ":05.123456789"), ZONES
TEXT_GRAMMARS = (
    (
        ("", "", "-", "+"),
        ("", "0", "08", "7", "120"),
        ("", ".", ".0", ".00", ".30", ",0", ",50"),
        ("", "", "e4", "E+3", "e-07", "e+1234"),
    ),
    TIME_PARTS,
    (("2024-01-02", "2023-02-29", "20240102"), "T ", *TIME_PARTS),
    (("", " ", "\xa0"), ("True", "FALSE", "nan", "NaN", "Nan", "NA", r"\N", r"\\N", ""), ("", " ")),
    [("", "a", "u\u0308", "\\", "\\", '"', '"', ",", ";", " ", "\n", "\r\n")] * 5,
)


def generate_texts(generator):
    grammars = generator.choices(TEXT_GRAMMARS, (3, 1, 1, 1, 3), k=150)
    return ["".join(map(generator.choice, grammar)) for grammar in grammars]


def format_documented_text(cell):
    """Implements version 3 of docs/hashing.md, without the product's code."""
    text = re.sub(r"\\+", r"\\", unicodedata.normalize("NFC", cell.strip()))
    if text in ("\\N", "nan", "NaN"):
        return ""
    if text.lower() in ("true", "false"):
        return text.lower()
    number = re.fullmatch(r"[-+]?(\d+\.\d+|\.\d+|\d+,\d+|(\d+))(?:[eE]([-+])?\d{1,3})?", text)
    if text == "-0" or (number and (not number[2] or number[3])):
        value = Fraction(text.replace(",", "."))
        whole, fraction = divmod(int(abs(value) * 10**50), 10**50)
        return "-" * (value < 0) + str(whole) + f".{fraction:050}".rstrip("0").rstrip(".")
    time = re.fullmatch(
        r"(?:(\d{4}-\d\d-\d\d)[T ])?(\d\d:\d\d)(?:(:\d\d)(\.\d+)?)?"
        r" ?(?:Z|UTC|(([-+])(\d\d)(?::?(\d\d))?))?",
        text,
    )
    if not time:
        return text
    date, clock, seconds, fraction, zone, sign, hours, minutes = time.groups("")
    clock, fraction = clock + (seconds or ":00"), fraction.rstrip("0").rstrip(".")
    if not date:
        return clock + fraction + zone
    try:
        instant = datetime.strptime(f"{date} {clock}", "%Y-%m-%d %H:%M:%S")
    except ValueError:
        return text
    instant -= int(f"{sign}1") * timedelta(hours=int(hours or 0), minutes=int(minutes or 0))
    return f"{instant}{fraction}".removesuffix(" 00:00:00")


def encode_standard_csv(cells, delimiter):
    stream = io.StringIO()
    rows = [("label", "a"), *((1, cell) for cell in cells)]
    csv.writer(stream, delimiter=delimiter).writerows(rows)
    return stream.getvalue()


def encode_spark_csv(cells, delimiter):
    escaped = (str(cell).replace("\\", "\\\\").replace('"', '\\"') for cell in cells)
    return f"label{delimiter}a\n" + "\n".join(f'1{delimiter}"{cell}"' for cell in escaped)


def predict_in_every_interface(path, cells, model):
    for encode_csv in encode_standard_csv, encode_spark_csv:
        for delimiter in ",;|" if any("\n" in str(cell) for cell in cells) else ",;|\t":
            write_file(path, encode_csv(cells, delimiter))
            yield (encode_csv.__name__, delimiter), predict_file(path, model)
    table = pa.table({"label": [1] * len(cells), "a": cells})
    pq.write_table(table, path, row_group_size=17)
    yield "Parquet", predict_file(path, model)
    yield "Arrow", predict_table(table, model).tolist()
    yield "DataFrame", predict_table(pd.DataFrame({"a": cells}), model).tolist()
    yield "Categorical", predict_table({"a": pd.Categorical(cells)}, model).tolist()
    yield "list", predict_table({"a": cells}, model).tolist()
    yield "row", [predict_row({"a": cell}, model) for cell in cells]


def assert_keys(path, cells, expected_texts):
    model = create_table_model(path, "label,a\n1,x\n", hashing_version=3)
    indices = [hash_legacy_key(f"a={text}", MODULUS) if text else 0 for text in expected_texts]
    for interface, predictions in predict_in_every_interface(path, cells, model):
        for cell, prediction, index in zip(cells, predictions, indices, strict=True):
            assert prediction == index + model.intercept, (interface, cell)


@pytest.fixture(params=range(9))
def generator(request, monkeypatch):
    monkeypatch.setattr(delimited, "CHUNK_BYTE_COUNT", (7, 100, 2**23)[request.param % 3])
    return random.Random(request.param)


def test_text_has_the_documented_key_in_every_interface(tmp_path, generator):
    texts = generate_texts(generator)
    for cells in texts, [text for text in texts if "\n" not in text]:
        assert_keys(tmp_path / "rows.csv", cells, map(format_documented_text, cells))


def test_all_spellings_of_a_value_have_one_key(tmp_path, generator):
    numbers = [
        Decimal(generator.randint(-999, 999)) / 10 ** generator.randrange(9) for _ in range(20)
    ]
    units = generator.choices(["days", "minutes", "milliseconds"], k=20)
    instants = [
        datetime(2024, 1, 1) + timedelta(**{unit: generator.randrange(9999)}) for unit in units
    ]
    zone = timezone(timedelta(minutes=30 * generator.randint(-20, 20)))
    booleans = generator.choices([False, True], k=20)
    times = [instant.time().replace(second=0, microsecond=0) for instant in instants]
    for values, converters in (
        (numbers, [float, "{:+020.9f}".format, lambda number: f"{number:.9f}".replace(".", ",")]),
        (instants, [pd.Timestamp, lambda instant: instant.replace(tzinfo=UTC).astimezone(zone)]),
        (booleans, [lambda value: str(value).upper()]),
        (times, ["{:%H:%M}".format]),
    ):
        expected_texts = [format_documented_text(str(value)) for value in values]
        for cells in values, *(list(map(convert, values)) for convert in converters):
            assert_keys(tmp_path / "rows.csv", cells, expected_texts)
