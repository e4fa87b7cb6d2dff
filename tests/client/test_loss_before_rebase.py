"""A rebased import has to apply the loss that the conflicting import has recorded."""

import shutil

import pytest

from dualgap.client.import_rebase import PlanRebaser
from tests.client.test_loss_during_import import import_with_delayed_commit
from tests.client.worker_disks import write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


@pytest.mark.parametrize(
    "allows_rebase",
    [False, pytest.param(True, marks=mark_known_issue("rebased-import-misses-recorded-loss"))],
)
def test_new_file_that_moves_to_a_lost_disk_is_kept_after_a_conflict(
    disks, monkeypatch, allows_rebase
):
    if not allows_rebase:
        monkeypatch.setattr(PlanRebaser, "rebase_plan", lambda *_: None)
    write_rows(disks / "a/logs/first", 2)
    write_rows(disks / "b/logs/other", 9)
    disks.import_files()
    path = write_rows(disks / "a/logs/part-0", 1)

    def replace_disk_and_import():
        shutil.move(path, disks / "b/logs")
        disks.replace_disk("b")
        write_rows(disks / "b/logs/new", 7)
        disks.import_files()

    assert import_with_delayed_commit(disks, replace_disk_and_import, "logs") == [1, 2, 7, 9]
    row_counts = disks.import_files()
    if row_counts == [2, 7, 9]:
        raise KnownIssueError("the replacement deleted the partition of part-0")
    assert row_counts == [1, 2, 7, 9]
