"""Imports of a directory that has a backfill from before the window, or files of the future."""

import time

import pytest

from dualgap.cli.dataset import describe_dataset
from tests.client.datasets.hourly_tables import OPTIONS, START, create_hours, write_table


def get_current_hour():
    return (int(time.time()) - START) // 3600


@pytest.mark.parametrize(("age_hours", "expected_row_count"), [(2, 600), (1000, 2400)])
def test_replacement_equals_a_fresh_import_after_a_large_backfill(
    shared_client, unique_name, tmp_path, age_hours, expected_row_count
):
    def count_imported_rows(name, **rules):
        result = shared_client.import_files(name, tmp_path, OPTIONS, window="6h", **rules)
        return sum(part.summary.row_count for part in result.partitions)

    first = get_current_hour() - age_hours
    for file_name, hours in ("current.csv", [0, 1]), ("backfill.csv", range(-500, -494)):
        write_table(tmp_path / file_name, create_hours(first + hour for hour in hours))
        assert count_imported_rows(unique_name) == 600
    for name in unique_name, f"{unique_name}-fresh":
        assert count_imported_rows(name, replace=True) == expected_row_count
        assert not shared_client.get_dataset(name).has_backfill


def test_files_in_the_future_neither_delete_nor_hide_current_rows(
    shared_client, unique_name, tmp_path
):
    hour = get_current_hour()
    for hours in range(hour - 4, hour), range(hour + 120, hour + 128), [hour]:
        for item in hours:
            write_table(tmp_path / f"{item}.csv", create_hours([item]))
        assert shared_client.import_files(unique_name, tmp_path, OPTIONS, window="4h").added
    fields = describe_dataset(unique_name, shared_client.get_dataset(unique_name))
    assert (fields["row_count"], fields["future_row_count"]) == (3600, 2400)
