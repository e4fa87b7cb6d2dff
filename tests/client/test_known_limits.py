"""Open bugs of imports and retries. Each test names its file in journal/."""

import shutil

import pytest

from tests.ingest.support import format_rows, write_lines, write_rows


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bug-{name}.md")


@mark_open_bug("damage-resembles-a-removal")
def test_oldest_file_that_a_restore_omits_keeps_its_partition(disks, tmp_path):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    backup = shutil.copy2(paths[1], tmp_path)
    for path in paths:
        path.unlink()
    shutil.copy2(backup, paths[1])
    assert disks.import_files() == [1, 2]


@mark_open_bug("damage-resembles-a-removal")
def test_truncated_file_that_gained_other_rows_keeps_its_partition(disks):
    path = write_lines(disks / "a/logs/log", 1000)
    disks.import_files()
    path.write_bytes(write_lines(path, 600).read_bytes() + format_rows(5))
    assert 1000 in disks.import_files()


@mark_open_bug("unrecognized-copies-count-twice")
def test_rotated_copy_of_a_few_rows_counts_once(disks):
    for name in ("log", "log.1"):
        write_lines(disks / "a/logs" / name, 2)
    assert disks.import_files(replace=False) == [2]
