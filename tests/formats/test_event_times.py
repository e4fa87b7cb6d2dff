"""--time-column gives each row the start of its interval, however the time is written."""

import contextlib
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from itertools import permutations
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from dualgap.formats.readers import open_source, read_rows
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.schema.durations import parse_duration
from tests.known_issues import KnownIssueError, mark_known_issue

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
            "20240131035958123",
            "20240131035958123456",
            "20240131035958123456789",
            "20240131T035958Z",
            "2024-01-30T22-0500",
            "2024_01_31_03",
            " 2024-01-31T03 ",
            f"{SECONDS}.25",
            *(str(SECONDS * 10**digits) for digits in (0, 3, 6, 9)),
        ],
        HOUR,
    ),
    **dict.fromkeys(["2024-01-31", "20240131", "2024-01-31Z", "2024-01-31 UTC"], DAY),
    "2024-01-31+01:00": DAY - 3600,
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
        *(
            (directory, name, HOUR, ())
            for directory in (
                "year=2024/month=01/date=31/hour=03",
                "yyyy=2024/mon=01/dd=31/hh=03",
                "month=2024-01/day=31/hour=03",
                "month=202401/day=31/hour=03",
                "month=2024-01-01/day=31/hour=03",
                "dt=2024-01-31 00%3A00%3A00.000000/hour=3",
                "dt=2024-01-31T03%3A00%3A00Z/hour=3",
                f"dt={DAY}/hour=3",
                "event_date=2024-01-31/event_hour=3",
                "hour=0359/dt=2024-01-31",
            )
            for name in (item.partition("=")[0] for item in directory.split("/"))
        ),
        ("year=2024/month=01/x=31/hour=03", "x", HOUR, ()),
        ("dt=2024-01-31/time=0359", "time", HOUR, ()),
        ("dt=2024-01-31/time=2015", "time", DAY + 20 * 3600, ()),
        ("p=2024/month=01/day=31", "p", DAY, ()),
        (f"dt=2024-01-30/ts={HOUR}", "ts", HOUR, ("dt",)),
        ("dt=2024-01-31/hour=3/load_date=2024-02-05", "dt", HOUR, ("load_date",)),
        ("y=2024/m=01/d=31/h=03", "y,m,d,h", HOUR, ()),
        ("p=2024-01-31/load_date=2024-02-05/hr=3", "p,hr", HOUR, ("load_date",)),
        ("dt=2024-01-31/hour=2024-01-31T03", "dt", HOUR, ()),
        ("dt=2024-01-31/campaign=2019/hour=3", "hour", HOUR, ("campaign",)),
        ("year=2024/dt=2024-01-31/hour=3", "hour", HOUR, ("year",)),
        ("dt=2024-01-31/day_of_week=3/shard=3", "dt", DAY, ("day_of_week", "shard")),
        ("dt=2024-01-31/local_hour=4", "dt,", DAY, ("local_hour",)),
        ("dt=2024-01-31/hour=3", "dt,", HOUR, ()),
        ("hour=3/dt=2024-01-31", "dt,", DAY, ("hour",)),
        ("dt=2024-01-31/hour_of_day=3", "dt", HOUR, ()),
        ("dt=2024-01-31/hour=3/min=15", "dt", HOUR, ("min",)),
        ("in_date=2024-02-01/hour=5/event_date=2024-01-31", "event_date", DAY, ("hour", "in_date")),
        ("dt=2024-02-01/hour=5/event_date=2024-01-31", "event_date", DAY, ("dt", "hour")),
        ("dt=2024-01-31/in_date=2024-02-01/in_hour=5", "dt", DAY, ("in_date", "in_hour")),
        ("a_date=2024-01-31/b_date=2024-02-01/a_hour=3", "a_hour", HOUR, ("b_date",)),
        ("a_date=2024-01-31/version=20231201/hour=3", "a_date", HOUR, ("version",)),
        ("version=20231201/dt=2024-01-31/hour=3", "hour", HOUR, ("version",)),
        ("a_date=2024-01-31/birth_year=1990/hour=3", "a_date", HOUR, ("birth_year",)),
        ("a_year=2024/a_month=1/a_day=31/a_hour=3", "a_hour", HOUR, ()),
        ("p=2024/month=01/day=31", "day", DAY, ()),
        ("year=2024/md=01-31", "year,md", DAY, ()),
        ("year=2024/day=01-31/hour=3", "year", HOUR, ()),
        ("dt=2024-01-31/day_part=3", "dt,day_part", HOUR, ()),
        *(
            (f"year=2024/month=1/day=31/{name}={text}", "year", DAY, (name,))
            for name, text in {
                "day_of_week": "6",
                "day_of_year": "32",
                "date_of_install": "2023-12-01",
                "ds": "web",
                "dt": "2024-01-31",
                "is_realtime": "1",
                "window_hours": "12",
                "aspect": "16%3A9",
            }.items()
        ),
    ],
)
def test_hive_directories(tmp_path, suffix, directory, time_column, expected, features):
    path = write_table(tmp_path / directory / f"a.{suffix}")
    assert read_times(path, time_column) == [expected] * 2
    assert list_features(path, time_column=time_column) == tuple(sorted([*features, "site"]))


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


def test_order_of_named_parts_has_no_meaning(tmp_path):
    fields = {"year": 2024, "month": 3, "day": 5, "hour": 7}
    expected = [datetime(*fields.values(), tzinfo=UTC).timestamp()] * 2
    table = write_table(tmp_path / "a.csv", **{name: [fields[name]] * 2 for name in fields})
    for names in permutations(fields):
        path = write_table(
            tmp_path.joinpath(*(f"{name}={fields[name]}" for name in names), "a.csv")
        )
        assert read_times(path, names[0]) == read_times(table, ",".join(names)) == expected
        event_time = open_source(path, ReadOptions(time_column=names[0])).specification.event_time
        assert event_time.columns == tuple(fields)


@pytest.mark.parametrize(
    ("directory", "time_column", "message"),
    [
        ("year=2024/month=01/x=31/hour=03", "hour", "valid year, month and day in the partitions"),
        ("year=2024/month=01/x=31/hour=03", "year", "no part has the day; list all parts"),
        ("year=2024/month=01/hour=03", "year,month,hour", "no part has the day"),
        ("year=24/month=01/day=31", "year", "has '24'; expected a date"),
        ("dt=2024-01-31/minute=15", "dt", "no part has the hour"),
        ("dt=2024-01-31/hour=130", "dt", "'hour' is no date, no clock"),
        ("dt=2024-01-31/hour=24", "dt", "out of range"),
        ("dt=2024-01-31/hour=__HIVE_DEFAULT_PARTITION__", "dt", "'hour' has no value"),
        ("dt=2024-01-31T05%3A00/hour=3", "dt", "differ in the hour"),
        ("dt=2024-01-31/local_hour=4", "dt", "pass --time-column dt,local_hour"),
        ("dt=2024-01-31/at=03%3A00", "dt", "pass --time-column dt,at"),
        ("dt=2024-01-31/loaded=2024-02-05/hour=3", "hour", "may be in any of 'dt', 'loaded'"),
        ("a_date=2024-01-31/b_date=2024-02-05/hour=3", "a_date", "may have the rows' hour"),
        ("year=2024/month=02/day=01/hour=3/dt=2024-01-31", "dt", "may have the rows' hour"),
        ("a_date=2024-01-31/b_date=2024-02-05/hour=3", "hour", "any of 'a_date', 'b_date'"),
        ("a_date=2024-01-31/b_date=2024-01-31/hour=3", "hour", "any of 'a_date', 'b_date'"),
        ("p=2024-01-31/load_date=2024-02-05/hr=3", "hr", "any of 'p', 'load_date'"),
        ("year=2024/month=03/day_of_week=6", "year", "no part has the day"),
        ("run_date=2024-02-05/y=2024/m=01/d=31/h=03", "h", "valid year, month and day"),
        ("run_date=2024-02-05/yy=2024/m=01/d=31/h=03", "h", "any of 'run_date', 'yy'"),
        ("p=20240131/version=20231201/hour=3", "hour", "any of 'p', 'version'"),
        ("v=20231201/year=2024/month=Jan/day=31/hour=3", "hour", "valid year, month and day"),
        ("dt=240131035958", "dt", "nor an epoch from 1991 to 2049"),
    ],
)
def test_directories_that_give_no_certain_time_are_refused(
    tmp_path, directory, time_column, message
):
    with pytest.raises(InvalidInputError, match=message):
        read_times(write_table(tmp_path / directory / "a.csv"), time_column)


@pytest.mark.parametrize(
    "directory",
    [
        *("event_hour=2024013103", "datehour=2024013103", "ts=2024-01-31T03"),
        *("time_of_day=0300", "hrs=3", "hh24=03", "time_slot=03"),
    ],
)
def test_both_remedies_for_a_possibly_omitted_hour_work(tmp_path, directory):
    path = write_table(tmp_path / "dt=2024-01-31" / directory / "a.csv")
    listed = f"dt,{directory.partition('=')[0]}"
    with pytest.raises(InvalidInputError, match=f"pass --time-column {listed} if"):
        read_times(path, "dt")
    assert (read_times(path, listed), read_times(path, "dt,")) == ([HOUR] * 2, [DAY] * 2)


@pytest.mark.parametrize("name", ["local_hour", "event_hour"])
def test_hour_directory_is_a_feature_at_a_resolution_of_days(tmp_path, name):
    path = write_table(tmp_path / "event_date=2024-01-31" / f"{name}=4" / "a.csv")
    assert read_times(path, "event_date", time_resolution="1d") == [DAY] * 2
    assert list_features(path, time_column="event_date", time_resolution="1d") == (name, "site")


def test_minute_directory_is_a_part_if_the_resolution_requires_it(tmp_path):
    path = write_table(tmp_path / "dt=2024-01-31/hour=3/min=15/a.csv")
    assert read_times(path, "dt", time_resolution="15m") == [HOUR + 900] * 2


@pytest.mark.parametrize(
    "day",
    [
        date(2024, 1, 31),
        datetime(2024, 1, 31),
        datetime(2024, 1, 31, tzinfo=UTC),
        "2024-01-31 00:00:00",
        20240131,
        DAY * 1000,
    ],
)
def test_typed_parts(tmp_path, day):
    for clock in 3, 3.0, "03", "0359", "035958", "3:59", "04:59:58.5+01:00", time(3, 59, 58):
        path = write_table(tmp_path / "a.parquet", day=[day] * 2, slot=[clock] * 2)
        assert read_times(path, "day,slot") == [HOUR] * 2, clock


def test_hour_is_in_the_zone_of_its_day(tmp_path):
    day = datetime(2024, 3, 31, tzinfo=ZoneInfo("Europe/Berlin"))  # Summer time starts at 2:00.
    path = write_table(tmp_path / "a.parquet", day=[day] * 2, hour=[1, 3])
    assert read_times(path, "day,hour") == [day.timestamp() + 3600 * hours for hours in (1, 2)]


def test_timestamp_that_contradicts_the_hour_is_quoted(tmp_path):
    path = write_table(tmp_path / "a.parquet", day=[TIME] * 2, hour=[3, 4])
    with pytest.raises(
        InvalidInputError, match=r"row 2: .*'2024-01-31T03:59:58,4': the parts differ"
    ):
        read_times(path, "day,hour")


@pytest.mark.parametrize(
    ("clocks", "message"),
    [
        ([1230, 130], "row 2: .* '2024-01-31,130': 'slot' is no date, no clock"),
        ([1230, 15], "several widths, such as 1230 and 15"),
        ([123000, 1230], "several widths"),
        ([3, None], "row 2: .*'slot' has no value"),
        ([timedelta(seconds=3)] * 2, "has the type duration"),
    ],
)
def test_ambiguous_clocks_are_refused(tmp_path, clocks, message):
    path = write_table(tmp_path / "a.parquet", day=[date(2024, 1, 31)] * 2, slot=clocks)
    with pytest.raises(InvalidInputError, match=message):
        read_times(path, "day,slot")


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("row_count", [1, 3])
@pytest.mark.parametrize(
    "cell",
    [
        *("2024-01-31 130", "2024-01-31T12345", "2024-1-1103", "2024-01-113", "20240131T359"),
        *(202401313, 2024013103, 20240131359, 2024013135958, 2024013103595812, 20240132035958),
        *(2601311200, 240131035958, 31012024035958, 638_422_703_980_000_000),
    ],
)
def test_digits_without_a_certain_time_are_refused(tmp_path, suffix, row_count, cell):
    path = write_table(tmp_path / f"a.{suffix}", ts=[cell] * row_count)
    with pytest.raises(InvalidInputError, match=f"time column 'ts' has '{cell}'"):
        read_times(path)


def test_compact_time_without_the_zero_of_its_hour_is_no_epoch(tmp_path):
    path = write_table(tmp_path / "a.csv", ts=[20240131135958, 20240131145958, 2024013135958])
    with pytest.raises(InvalidInputError, match="line 4: time column 'ts' has '2024013135958'"):
        read_times(path)


def test_few_epochs_of_wrong_clocks_stay_valid(tmp_path):
    cells = [SECONDS] * 4 + [315_532_800, 2_024_013_103, 2**32 - 1]
    path = write_table(tmp_path / "a.csv", ts=cells)
    assert read_times(path, time_resolution="1s") == cells
    path.write_text(path.read_text().rstrip())  # An unterminated line is a batch of its own.
    assert read_times(path, time_resolution="1s") == cells


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_file_that_stores_its_hour_partition_has_the_directory_s_time(tmp_path, suffix):
    path = write_table(tmp_path / "hour=2024013103" / f"a.{suffix}", hour=[2024013103] * 2)
    assert read_times(path, "hour") == [HOUR] * 2


@pytest.mark.parametrize(
    ("time_column", "hour"), [(None, "hour"), ("dt,", "hour"), ("dt", "a_hour")]
)
def test_stored_columns_are_not_completed_again(tmp_path, time_column, hour):
    """The file keeps its features and its digest, whichever rules have chosen the columns."""
    path = write_table(tmp_path / f"{hour}=3" / "dt=2024-01-31" / "a.csv")
    first = open_source(path, ReadOptions(time_column="dt,"))
    options = ReadOptions(time_column=time_column, dataset_specification=first.specification)
    later = open_source(path, options)
    assert later.specification == first.specification
    assert later.row_parameters == {"dt": "2024-01-31", hour: "3"}
    assert later.specification.hashing.categorical_columns == (hour, "site")


def test_dataset_whose_times_omit_the_hour_directory_is_refused(tmp_path):
    def read_again(directory):
        path = write_table(tmp_path / directory / "a.csv")
        stored = open_source(path, ReadOptions(time_column="dt,")).specification
        return read_times(path, "dt", dataset_specification=stored)

    assert read_again("dt=2024-01-31T03/hour=3") == [HOUR] * 2
    assert read_again("dt=2024-01-31T00/hour=0") == [DAY] * 2
    with pytest.raises(InvalidInputError, match="omits the directory 'hour=3'"):
        read_again("dt=2024-01-31 00%3A00%3A00/hour=3")


@pytest.mark.parametrize(
    ("directory", "time_column", "expected"),
    [
        ("in_date=2024-02-01/hour=5/event_date=2024-01-31", "event_date", DAY),
        ("event_date=2024-01-31/hour=3", "event_date,", HOUR),
    ],
)
def test_later_import_keeps_the_stored_parts(tmp_path, directory, time_column, expected):
    path = write_table(tmp_path / directory / "a.csv")
    stored = open_source(path, ReadOptions(time_column="event_date")).specification
    assert read_times(path, time_column, dataset_specification=stored) == [expected] * 2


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


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("text", ["01012024035958", "02122024235959123", "01312024000000"])
def test_digits_with_the_year_after_the_day_are_no_epoch(tmp_path, suffix, text):
    path = write_table(tmp_path / f"a.{suffix}", ts=[text if suffix == "csv" else int(text)] * 2)
    with pytest.raises(InvalidInputError, match="may be DDMMYYYYHHMMSS"):
        read_times(path)


@pytest.mark.parametrize("text", ["2401310359", "2112312359", "2503010000"])
def test_digits_with_a_short_year_are_no_epoch(tmp_path, text):
    with pytest.raises(InvalidInputError, match="may be YYMMDDHHMM"):
        read_times(write_table(tmp_path / "a.csv", ts=[text] * 2))


def test_epochs_of_an_hour_that_start_like_a_short_year_are_read(tmp_path):
    seconds = 1_912_310_000 + np.arange(3600)
    expected = (seconds // 3600 * 3600).tolist()
    assert read_times(write_table(tmp_path / "a.csv", ts=seconds)) == expected


@mark_known_issue("ambiguous-times-are-guessed")
def test_short_year_before_2019_is_no_epoch(tmp_path):
    with contextlib.suppress(InvalidInputError):
        times = read_times(write_table(tmp_path / "a.csv", ts=["1410210359"]))
        if times != [1_413_860_400]:
            raise KnownIssueError(f"times={times}, expected 2014-10-21T03:00 or a refusal")


def test_epochs_of_an_hour_that_start_like_such_digits_are_read(tmp_path):
    milliseconds = 1_012_024_000_000 + 1000 * np.arange(3600)
    expected = (milliseconds // 3_600_000 * 3600).tolist()
    assert read_times(write_table(tmp_path / "a.csv", ts=milliseconds)) == expected
