"""A rebased import has to apply the loss that the conflicting import has recorded."""

import shutil

import pytest

from dualgap.client.import_rebase import PlanRebaser
from tests.client.test_loss_during_import import import_with_delayed_commit
from tests.ingest.support import write_rows


@pytest.mark.parametrize("allows_rebase", [False, True])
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
    assert disks.import_files() == [1, 2, 7, 9]
