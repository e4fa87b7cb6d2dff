"""Imports of a directory that has a backfill from before the window, or files of the future."""

import time

from dualgap.cli.dataset import describe_dataset
from tests.client.datasets.hourly_tables import OPTIONS, START, create_hours, write_table
from tests.known_issues import KnownIssueError, mark_known_issue


def get_current_hour():
    return (int(time.time()) - START) // 3600


@mark_known_issue("replacement-omits-expired-backfill")
def test_replacement_equals_a_fresh_import_after_a_large_backfill(
    shared_client, unique_name, tmp_path
):
    def count_imported_rows(name, **rules):
        result = shared_client.import_files(name, tmp_path, OPTIONS, window="6h", **rules)
        return sum(part.summary.row_count for part in result.partitions)

    for file_name, hours in ("current.csv", [500, 501]), ("backfill.csv", range(6)):
        write_table(tmp_path / file_name, create_hours(hours))
        assert count_imported_rows(unique_name) == 600
    names = unique_name, f"{unique_name}-fresh"
    replaced_count, fresh_count = (count_imported_rows(name, replace=True) for name in names)
    if replaced_count != fresh_count:
        raise KnownIssueError(f"replaced_count={replaced_count} fresh_count={fresh_count}")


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
