"""--time-column gives each row the start of its interval, however the time is written."""

from datetime import UTC, date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import open_source, read_rows
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.schema.durations import parse_duration

TIME = datetime(2024, 1, 31, 3, 59, 58, tzinfo=UTC)
SECONDS = int(TIME.timestamp())
HOUR, DAY = SECONDS - 3598, SECONDS - 3598 - 3 * 3600


def write_table(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    count = len(next(iter(columns.values()), "ab"))
    table = pa.table({"label": np.arange(count) % 2, "site": ["s"] * count, **columns})
    if path.suffix == ".parquet":
        pq.write_table(table, path)
    else:
        lines = [table.column_names, *(row.values() for row in table.to_pylist())]
        path.write_text("".join(",".join(map(str, line)) + "\n" for line in lines))
    return path


def read_times(path, time_column="ts", **options):
    options = ReadOptions(time_column=time_column, **options)
    return concatenate_rows(list(read_rows(path, options))).times.tolist()


def list_features(path, **options):
    return open_source(path, ReadOptions(**options)).specification.hashing.categorical_columns


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        *((pa.array([TIME], pa.timestamp(unit, "UTC")), HOUR) for unit in ("s", "ms", "us", "ns")),
        (pa.array([TIME], pa.timestamp("us", "Asia/Kolkata")), HOUR),
        (pa.array([TIME.replace(tzinfo=None)]), HOUR),
        (pa.array([date(2024, 1, 31)]), DAY),
        (pa.array([date(2024, 1, 31)], pa.date64()), DAY),
        (pa.array([SECONDS], pa.int32()), HOUR),
        (pa.array([SECONDS + 1.999]), HOUR),
        (pa.array([Decimal(SECONDS)]), HOUR),
        (pa.array([(HOUR + 3600) * 10**9 - 1]), HOUR),
        (pa.array([str(SECONDS)]).dictionary_encode(), HOUR),
        (pa.array([datetime(9999, 12, 31, 23, 59)]), 253_402_297_200),
    ],
)
def test_parquet_types(tmp_path, cells, expected):
    assert read_times(write_table(tmp_path / "a.parquet", ts=cells)) == [expected]


TEXTS = {
    **dict.fromkeys(
        [
            "2024-01-31T03:59:58Z",
            "2024-01-31 03:59:58",
            "2024-01-31 03:59:58.123456789",
            "2024-01-31 03:59:58.5 UTC",
            "2024-01-31T09:29:58+05:30",
            "2024-01-30 19:59:58-08",
            "2024/1/31 3:59",
            "2024-01-31-03",
            "20240131035958",
            "202401310359",
            " 2024-01-31T03 ",
            f"{SECONDS}.25",
            *(str(SECONDS * 10**digits) for digits in (0, 3, 6, 9)),
        ],
        HOUR,
    ),
    "2024-01-31": DAY,
    "20240131": DAY,
}


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_texts_have_the_same_time_alone_and_together(tmp_path, suffix):
    path = tmp_path / f"a.{suffix}"
    for text, expected in TEXTS.items():
        assert read_times(write_table(path, ts=[text, text])) == [expected] * 2, text
    assert read_times(write_table(path, ts=list(TEXTS))) == list(TEXTS.values())
    assert list_features(path, time_column="ts") == ("site",)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("directory", "time_column", "expected", "features"),
    [
        ("dt=2024-01-31", "dt", DAY, ()),
        ("dt=2024-01-31/hour=03", "dt", HOUR, ()),
        ("dt=2024-01-31/hour=03", "hour", HOUR, ()),
        ("dt=20240131/market=de/hr=3", "dt", HOUR, ("market",)),
        ("dt=2024-01-31/slot=3", "dt,slot", HOUR, ()),
        ("year=2024/month=1/day=31/hour=3", "year", HOUR, ()),
        ("year=2024/month=01/day=31/hour=03", "hour", HOUR, ()),
        ("year=2024/month=01/day=31", "day", DAY, ()),
        ("hour=2024013103", "hour", HOUR, ()),
        ("dt=2024-01-31/hour=2024-01-31T03", "hour", HOUR, ("dt",)),
        ("ts=2024-01-31 03%3A00%3A00", "ts", HOUR, ()),
        (f"ts={HOUR}", "ts", HOUR, ()),
    ],
)
def test_hive_directories(tmp_path, suffix, directory, time_column, expected, features):
    path = write_table(tmp_path / directory / f"a.{suffix}")
    assert read_times(path, time_column) == [expected] * 2
    assert list_features(path, time_column=time_column) == (*features, "site")


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("directory", "columns"),
    [
        ("dt=2024-01-31/hour=3", {"dt": date(2024, 1, 31), "hour": 3}),
        ("dt=20240131/hour=3", {"dt": 20240131, "hour": 3}),
        ("dt=2024-01-31/hour=03", {"hour": "03"}),
        ("year=2024/month=1/day=31/hour=3", {"year": 2024, "month": 1, "day": 31, "hour": 3}),
    ],
)
def test_hive_directories_whose_columns_are_also_in_the_file(tmp_path, suffix, directory, columns):
    cells = {name: [value] * 2 for name, value in columns.items()}
    path = write_table(tmp_path / directory / f"a.{suffix}", **cells)
    for time_column in directory.partition("=")[0], "hour":
        assert read_times(path, time_column) == [HOUR] * 2
        assert list_features(path, time_column=time_column) == ("site",)


def test_hour_of_a_time_is_a_feature_if_it_is_listed(tmp_path):
    path = write_table(tmp_path / "a.parquet", day=[date(2024, 1, 31)] * 2, hour=[3, 0])
    assert read_times(path, "day,hour") == [HOUR, DAY]
    options = {"time_column": "day,hour", "categorical_columns": "hour"}
    assert list_features(path, **options) == ("hour", "site")
    with pytest.raises(InvalidInputError, match="'day' cannot be a feature"):
        list_features(path, time_column="day,hour", crosses=[("day", "site")])


def test_sparse_parquet_rows_keep_their_times_without_those_of_weight_0(tmp_path):
    path = tmp_path / "dt=2024-01-31" / "a.parquet"
    write_table(path, indices=[[1], [2], [3]], w=[1, 0, 1], ts=[SECONDS, DAY, SECONDS + 60])
    assert read_times(path, weight_column="w", time_resolution="1m") == [HOUR + 3540, HOUR + 3600]
    assert read_times(path, "dt") == [DAY] * 3


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("valid", [str(SECONDS), "2024-01-31T03:00:00Z"])
@pytest.mark.parametrize("text", ["", "nan", "soon", "0", "17", "2024-02-30", "01/02/2024", "1e30"])
def test_row_without_a_time_is_invalid(tmp_path, suffix, valid, text):
    path = write_table(tmp_path / f"a.{suffix}", ts=[valid, valid, text, valid])
    with pytest.raises(InvalidInputError, match=r"(line 4|row 3): time column 'ts' has"):
        read_times(path)
    assert read_times(path, max_invalid_rows=1) == [HOUR] * 3


@pytest.mark.parametrize("cells", [[TIME, None], [SECONDS, None], [SECONDS + 0.5, None]])
def test_null_time_is_invalid(tmp_path, cells):
    with pytest.raises(InvalidInputError, match="row 2: time column 'ts' has no value"):
        read_times(write_table(tmp_path / "a.parquet", ts=cells))


def test_ambiguous_and_unusable_columns_are_refused(tmp_path):
    path = write_table(tmp_path / "hour=3" / "a.parquet", ts=[2024013103] * 2, tags=[[1], [2]])
    for name, message in (
        ("ts", "YYYYMMDDHH or seconds"),
        ("hour", "has '3'; expected a date"),
        ("tags", "has the type list"),
        ("absent", "no column 'absent' for --time-column"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            read_times(path, name)
    with pytest.raises(InvalidInputError, match="--time-resolution needs --time-column"):
        read_times(path, None, time_resolution="1d")


def test_scoring_needs_no_time(tmp_path):
    path = write_table(tmp_path / "a.csv", ts=[SECONDS] * 2)
    specification = open_source(path, ReadOptions(time_column="ts")).specification
    for other in write_table(tmp_path / "b.csv"), write_table(tmp_path / "c.csv", ts=["?", "?"]):
        assert not open_source(other, ReadOptions(), specification).specification.event_time


def test_durations():
    texts = "90s", "15m", "15min", "1.5h", "72H", "7d", "1w"
    expected = [90, 900, 900, 5400, 259_200, 604_800, 604_800]
    assert [parse_duration("--window", text) for text in texts] == expected
    for text in "168", "0h", "-1h", "0.5s", "1M", "1y", "h":
        with pytest.raises(InvalidInputError, match=r"--window .* such as 72h"):
            parse_duration("--window", text)
