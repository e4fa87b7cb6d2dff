"""A replacement keeps the rows of files that were lost where no marker had recorded them."""

import os
import shutil

import pytest

from dualgap.worker.volume_markers import MARKER_NAME
from tests.ingest.support import start_worker_disks, write_rows


@pytest.mark.parametrize("fault", ["empty_disk_lost", "disk_lost", "disk_reverted"])
@pytest.mark.parametrize("replace", [False, True])
def test_file_that_is_moved_and_lost_between_imports_keeps_its_partition(disks, fault, replace):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2, 3)]
    if fault != "empty_disk_lost":
        expired = write_rows(disks / "b/logs/expired", 9)
        disks.import_files()
        expired.unlink()
    disks.import_files()
    moved = shutil.move(paths[0], disks / "b/logs")
    if fault == "disk_reverted":
        os.unlink(moved)
        (disks / "b" / MARKER_NAME).write_bytes(b"")
    else:
        disks.replace_disk("b")
    assert disks.import_files(replace=replace) == [1, 2, 3]
    paths[1].unlink()
    assert disks.import_files() == [1, 3]


def test_file_that_is_moved_to_a_retired_worker_keeps_its_partition(tmp_path):
    with start_worker_disks(tmp_path) as disks:
        paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2, 3)]
        write_rows(disks / "b/logs/other", 9)
        disks.import_files()
        shutil.move(paths[0], disks / "b/logs")
        disks.stop_worker("b")
        disks.client.drain_node("b")
        assert disks.import_files() == [1, 2, 3, 9]
        paths[1].unlink()
        assert disks.import_files() == [1, 3, 9]


@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2])
@pytest.mark.parametrize("restored_hours", [[1], [1, 3]])
@pytest.mark.parametrize("layout", ["hour-{}", "day={}/part-0"])
def test_restore_that_leaves_a_newer_file_deletes_nothing(
    disks, tmp_path, copy_file, restored_hours, layout
):
    paths = {hour: write_rows(disks / "a/logs" / layout.format(hour), hour) for hour in (1, 2, 3)}
    disks.import_files()
    paths[2].unlink()
    for hour in restored_hours:
        os.replace(copy_file(paths[hour], tmp_path), paths[hour])
    write_rows(disks / "a/logs" / layout.format(4), 4)
    assert disks.import_files() == [1, 2, 3, 4]
    paths[1].unlink()
    assert disks.import_files() == [2, 3, 4]


def test_restore_of_only_expired_files_deletes_nothing(disks):
    def import_only_file(hour):
        for path in (disks / "a/logs").iterdir():
            path.unlink()
        write_rows(disks / f"a/logs/hour-{hour}", 100 * hour)
        return disks.import_files()

    assert [import_only_file(hour) for hour in (1, 2, 3)] == [[100], [200], [300]]
    assert import_only_file(1) == [100, 300]
    assert import_only_file(4) == [300, 400]


def test_owner_may_write_earlier_rows_back(disks):
    for row_count in (100, 200, 100, 200):
        write_rows(disks / "a/logs/data", row_count)
        assert disks.import_files() == [row_count]
