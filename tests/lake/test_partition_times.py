"""The partition columns of a table give the times that Hive directories would."""

from datetime import date, time

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from dualgap import ReadOptions
from tests.lake.support import START_TIME, create_iceberg_table, require_rows

DAY = date(2026, 1, 1)


def create_table(row_count=4, **constants):
    columns = {name: [value] * row_count for name, value in constants.items()}
    return pa.table({"label": [0, 1, 0, 1][:row_count], "site": ["a"] * row_count, **columns})


def list_hours(result):
    starts = (start for part in result.partitions for start, _ in part.interval_row_counts)
    return sorted((start - START_TIME.timestamp()) / 3600 for start in starts)


@pytest.mark.parametrize(
    ("constants", "time_column", "hour"),
    [
        ({"hour": 2026010103}, "hour", 3),
        ({"hour": 3, "dt": DAY}, "dt", 3),
        ({"dt": START_TIME, "hour": 3}, "dt", 3),
        ({"year": 2026, "day": 2, "month": 1}, "year", 24),
    ],
)
def test_delta_partitions(shared_client, unique_name, tmp_path, constants, time_column, hour):
    write_deltalake(tmp_path, create_table(**constants), partition_by=list(constants))
    result = shared_client.import_files(unique_name, tmp_path, ReadOptions(time_column=time_column))
    assert list_hours(result) == [hour]


@pytest.mark.parametrize("has_hour_column", [False, True])
def test_iceberg_table_that_gains_an_hour_partition(
    shared_client, unique_name, tmp_path, has_hour_column
):
    def import_hours(name):
        options = ReadOptions(time_column="dt", feature_columns=("site",))
        return list_hours(shared_client.import_table(name, table, options, replace=True))

    first = create_table(dt=DAY, hour=1) if has_hour_column else create_table(dt=DAY)
    table, second = create_iceberg_table(tmp_path, first.schema), create_table(dt=DAY, hour=2)
    with table.update_spec() as update:
        update.add_identity("dt")
    table.append(first)
    assert import_hours(unique_name) == [0]
    with table.update_schema() as update:
        update.union_by_name(second.schema)
    with table.update_spec() as update:
        update.add_identity("hour")
    table.append(second)
    assert import_hours(unique_name) == [0, 0]
    assert import_hours(f"{unique_name}-new") == [1 if has_hour_column else 0, 2]


def test_iceberg_partition_of_the_type_time(shared_client, unique_name, tmp_path):
    rows = create_table(dt=DAY, slot=time(3, 59, 58, 500))
    table = create_iceberg_table(tmp_path, rows.schema)
    with table.update_spec() as update:
        update.add_identity("dt").add_identity("slot")
    table.append(rows)
    shared_client.import_table(unique_name, table)
    require_rows(shared_client, unique_name, rows)
    options = ReadOptions(time_column="slot")
    assert list_hours(shared_client.import_table(f"{unique_name}-timed", table, options)) == [3]
