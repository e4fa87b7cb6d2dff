"""Imports of epochs whose digits are also a date."""

import contextlib

import pytest

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from tests.known_issues import KnownIssueError, mark_known_issue

OPTIONS = ReadOptions(time_column="time", time_resolution="1d")


def test_only_a_first_import_refuses_an_epoch_with_the_digits_of_a_date(
    shared_client, unique_name, tmp_path
):
    def import_day(seconds):
        path = tmp_path / f"{seconds}.csv"
        path.write_text(f"label,site,time\n0,a,{seconds}000\n1,b,{seconds}000\n")
        return shared_client.import_files(unique_name, path, OPTIONS)

    seconds = 1_282_003_200  # 2010-08-17, or 2003-01-28 20:00 as MMDDYYYYHHMMSS.
    with pytest.raises(InvalidInputError, match="may be DDMMYYYYHHMMSS"):
        import_day(seconds)
    import_day(seconds - 86_400)
    assert import_day(seconds).added[0].interval_row_counts == ((seconds, 2),)


@mark_known_issue("ambiguous-times-are-guessed")
def test_later_file_with_the_year_after_the_day_is_no_epoch(shared_client, unique_name, tmp_path):
    def import_time(text):
        path = tmp_path / f"{text}.csv"
        path.write_text(f"label,site,time\n0,a,{text}\n1,b,{text}\n")
        return shared_client.import_files(unique_name, path, OPTIONS)

    import_time("2025-12-31T03:59")
    with contextlib.suppress(InvalidInputError):
        ((start, _),) = import_time("01012026035958").added[0].interval_row_counts
        if start != 1_767_225_600:
            raise KnownIssueError(f"start={start}, expected 2026-01-01 or a refusal")
