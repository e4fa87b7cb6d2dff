"""--where and --group-by compare values by their column's type, on a dataset and on its files."""

import contextlib
from datetime import UTC, datetime
from uuid import UUID

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from dualgap.protocol.views import describe_job
from dualgap.scoring.evaluation import evaluate_files
from tests.known_issues import KnownIssueError, mark_known_issue

FIRST_UUID, SECOND_UUID = UUID(int=3**80), UUID(int=5**55)
IGNORED = ReadOptions(attribute_columns=("key",), ignore_columns=("key",))
SELECTED = ReadOptions(attribute_columns=("key",), feature_columns=("site",))
LONG_NAME = 'Korea, "South"'


class Logs:
    """Each file has 4 rows for each of its values of the attribute key."""

    def __init__(self, client, directory, name):
        self.client, self.directory, self.name, self.paths = client, directory, name, []

    def add_file(self, values, options=IGNORED, suffix="parquet", is_sparse=False, **arguments):
        """A string in place of values is the name of a Hive directory."""
        is_directory, index = isinstance(values, str), len(self.paths)
        path = self.directory / (f"key={values}" if is_directory else "") / f"{index}.{suffix}"
        path.parent.mkdir(exist_ok=True)
        row_count = 4 if is_directory else 4 * len(values)
        columns = {"label": [row % 2 for row in range(row_count)]}
        if is_sparse:
            columns["indices"] = [[100 * index + row] for row in range(row_count)]
            options = replace(options, ignore_columns=())
        else:
            columns["site"] = [f"site-{index}-{row}" for row in range(row_count)]
        if not is_directory:
            columns["key"] = [value for value in values for _ in range(4)]
        if suffix == "csv":
            pd.DataFrame(columns).to_csv(path, index=False)
        else:
            pq.write_table(pa.table(columns), path)
        self.paths.append(path)
        self.client.import_files(self.name, path, options, **arguments)

    def train_model(self, **options):
        version = self.client.train_model(self.name, self.name, **options)
        return self.client.download_model(self.name), self.client.get_job(version.job).job

    def list_evaluators(self):
        model = self.train_model()[0]
        return [
            lambda where=None, column=None: evaluate_files(
                self.paths, model, group_column=column, where=where
            ),
            lambda where=None, column=None: self.client.evaluate_version(
                self.name, self.name, where=where, group_by=column
            ),
        ]

    def check_values(self, expected_groups, expected_row_counts):
        for evaluate in self.list_evaluators():
            groups = evaluate(column="key")["groups"]
            assert {item["group"]: item["row_count"] for item in groups} == expected_groups
            for name, row_count in expected_groups.items():
                assert evaluate({"key": name})["row_count"] == row_count
            for text, row_count in expected_row_counts.items():
                assert evaluate(f"key={text}")["row_count"] == row_count
        for text, row_count in expected_row_counts.items():
            assert self.train_model(where=f"key={text}")[0].metadata.row_count == row_count


@pytest.fixture
def logs(shared_client, tmp_path, unique_name):
    return Logs(shared_client, tmp_path, unique_name)


@pytest.mark.parametrize("is_sparse", [False, True])
def test_boolean_may_be_a_word_or_a_digit(logs, is_sparse):
    for values in [True, False], [1, 0], ["True", "FALSE"]:
        logs.add_file(values, is_sparse=is_sparse)
    logs.check_values({"true": 12, "false": 12}, {"1": 12, "TRUE": 12})


def test_number_has_any_digits(logs):
    options = ReadOptions(attribute_columns=("key",), numeric_columns=("key",))
    logs.add_file([0.5, 2.0, None], options)
    logs.add_file(["0.50", "2", "NA"], options, "csv")
    logs.check_values({"0.50": 8, "2": 8, "": 8}, {".5,2.0": 16})


def test_timestamp_has_any_zone(logs):
    logs.add_file([datetime(2026, 1, 2, hour, tzinfo=UTC) for hour in (0, 1)])
    logs.add_file(["2026-01-02T00:00:00Z"])
    groups = {"2026-01-02T00:00:00Z": 8, "2026-01-02 01:00:00": 4}
    logs.check_values(groups, {"2026-01-02": 8, "2026-01-02T02:00+01": 4})


def test_strings_are_compared_exactly(logs):
    values = ["17", "17.0", "017", "true", "1", "NA", " x", LONG_NAME, "Korea"]
    logs.add_file(values)
    logs.add_file(["17", "17.0"], suffix="csv")
    groups = dict.fromkeys(values, 4) | {"17": 8, "17.0": 8}
    logs.check_values(groups, {'"Korea, ""South""", " x"': 8, "17, 1": 12})


@pytest.mark.parametrize(
    ("values", "expected_row_count"), [(["", "17", "17.0", "x"], 4), (["0", "0.5", "0.50"], 8)]
)
def test_feature_that_a_model_omits_keeps_its_type(logs, values, expected_row_count):
    logs.add_file(values, ReadOptions(attribute_columns=("key",)), "csv")
    model = logs.train_model(where={"key": values[0]})[0]
    assert "key" not in model.metadata.specification.get_column_types()
    result = evaluate_files(logs.paths, model, where={"key": values[1]}, group_column="key")
    assert result["row_count"] == expected_row_count
    groups = evaluate_files(logs.paths, model, group_column="key")["groups"]
    assert max(item["row_count"] for item in groups) == expected_row_count


@pytest.mark.parametrize(
    ("stored", "evaluated"), [(["0.5", "0.25"], [0.5, 0.25]), (["8", "9"], ["08", "8", "9", "9"])]
)
def test_type_of_an_ignored_attribute_refuses_no_file(logs, stored, evaluated):
    logs.add_file(stored, suffix="csv")
    model, path = logs.train_model()[0], logs.directory / "evaluated.parquet"
    count = len(evaluated)
    pq.write_table(pa.table({"label": [1] * count, "site": ["a"] * count, "key": evaluated}), path)
    groups = evaluate_files([path], model, group_column="key")["groups"]
    assert [item["row_count"] for item in groups] == [count // 2] * 2
    assert evaluate_files([path], model, where={"key": stored[0]})["row_count"] == count // 2


@pytest.mark.parametrize("options", [IGNORED, SELECTED], ids=["ignored", "unselected"])
@pytest.mark.parametrize(("listed", "other"), [("0.5", "0.50"), ("8", "08"), ("2.0", "2")])
def test_other_spelling_of_a_listed_number_is_refused(logs, options, listed, other):
    logs.add_file([listed, "0.25", "NA"], options, "csv")
    model = logs.train_model(where=f"key={listed}")[0]
    logs.add_file([other], options, "csv")
    message = f"have '{other}' in column 'key'.* key={listed},{other}. .*--string-columns key"
    with pytest.raises(InvalidInputError, match=message):
        logs.train_model(where=f"key={listed}", warm_start=True)
    for evaluate in logs.list_evaluators():
        with pytest.raises(InvalidInputError, match=message):
            evaluate(f"key={listed}")
        assert evaluate(f"key={listed},{other}")["row_count"] == 8
        assert evaluate("key=0.25")["row_count"] == 4
    assert logs.train_model(where=f"key={listed},{other}")[0].metadata.row_count == 8

    stated = ReadOptions(string_columns=("key",), ignore_columns=("key",))
    assert evaluate_files(logs.paths, model, stated, where={"key": listed})["row_count"] == 4
    logs.client.import_files(
        logs.name, logs.paths, replace(options, string_columns=("key",), ignore_columns=("key",))
    )
    logs.add_file(["0.75"], options, "csv")
    logs.check_values({listed: 4, other: 4, "0.25": 4, "0.75": 4, "NA": 4}, {listed: 4})


@mark_known_issue("ignored-attribute-has-two-spellings")
def test_other_spelling_of_a_number_beside_a_word_is_not_omitted(logs):
    logs.add_file(["0.5", "0.50", "unknown"], suffix="csv")
    with contextlib.suppress(InvalidInputError):
        if (row_count := logs.train_model(where="key=0.5")[0].metadata.row_count) != 8:
            raise KnownIssueError(f"row_count={row_count}, expected 8 or a refusal")


def test_long_identifiers_are_not_rounded_to_one_number(logs):
    values = [f"0{10**20}", f"0{10**20 + 1}", f"0{10**20 + 2}.5"]
    logs.add_file(values, suffix="csv")
    assert logs.train_model(where={"key": values[0]})[0].metadata.row_count == 4


def test_uuid_may_be_text_or_bytes(logs):
    logs.add_file([FIRST_UUID.bytes, SECOND_UUID.bytes])
    logs.add_file([str(FIRST_UUID)])
    logs.check_values({str(FIRST_UUID): 8, str(SECOND_UUID): 4}, {FIRST_UUID: 8})


@pytest.mark.parametrize("is_sparse", [False, True])
def test_hive_directory_has_the_value_of_its_digits(logs, is_sparse):
    for name in "08", "09", "10":
        logs.add_file(name, is_sparse=is_sparse)
    logs.check_values({"8": 4, "9": 4, "10": 4}, {"8,10" if is_sparse else "08,10": 8})


def test_hive_directory_of_a_string_column_keeps_its_zeros(logs):
    for name in "other", "007", "7":
        logs.add_file(name)
    logs.check_values({"other": 4, "007": 4, "7": 4}, {"007,other": 8})


def test_model_without_the_attribute_infers_the_type_of_a_directory(logs):
    for name in "08", "10":
        logs.add_file(name, ReadOptions(ignore_columns=("key",)))
    evaluate = logs.list_evaluators()[0]
    assert [item["group"] for item in evaluate(column="key")["groups"]] == ["10", "8"]
    assert evaluate("key=08")["row_count"] == evaluate("key=8")["row_count"] == 4


@pytest.mark.parametrize(
    ("text", "remedy"),
    [
        ("DE,at", "--where key=AT"),
        ("at", "--where key=AT"),
        ("DE,7", "--where key=007"),
        (LONG_NAME, '''--where 'key="Korea, ""South"""\''''),
    ],
)
def test_other_spelling_of_a_stored_value_is_refused(logs, text, remedy):
    logs.add_file(["DE", "AT", "Korea"])
    logs.add_file(["007", LONG_NAME])
    for run_query in (*logs.list_evaluators(), lambda where: logs.train_model(where=where)):
        with pytest.raises(InvalidInputError, match=remedy):
            run_query(f"key={text}")


def test_value_without_rows_is_reported_and_stops_no_refresh(logs, caplog):
    def list_unmatched_values():
        caplog.clear()
        job = logs.train_model(where="key=de,lu,", warm_start=True)[1]
        return describe_job(job).get("unmatched_values"), "--where key=lu" in caplog.text

    logs.add_file(["de", "lu", "fr"])
    logs.add_file(["de", "fr"])
    assert list_unmatched_values() == list_unmatched_values() == (None, False)
    logs.paths.pop(0)
    logs.client.import_files(logs.name, logs.paths, replace=True)
    assert list_unmatched_values() == ({"key": ("lu",)}, True)
    for evaluate in logs.list_evaluators():
        caplog.clear()
        assert evaluate("key=de,lu")["unmatched_values"] == {"key": ["lu"]}
        assert "--where key=lu" in caplog.text
        assert "unmatched_values" not in evaluate("key=de,fr")
