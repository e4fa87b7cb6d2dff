"""A slow import does not discard the loss that a concurrent import has recorded."""

import shutil
from asyncio import to_thread

import pytest

from dualgap.client import imports
from tests.ingest.support import write_rows


def import_with_delayed_commit(disks, run_before_commit, paths, replace=True):
    commit_with_lease = imports.commit_with_lease

    async def commit_late(connection, plan_change, dataset):
        async def plan_and_wait(*arguments):
            request = await plan_change(*arguments)
            if request and imports.commit_with_lease is commit_late:
                patches.undo()
                await to_thread(run_before_commit)
            return request

        return await commit_with_lease(connection, plan_and_wait, dataset)

    with pytest.MonkeyPatch.context() as patches:
        patches.setattr(imports, "commit_with_lease", commit_late)
        return disks.import_files(paths, replace)


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("file_state", ["stored", "new", "grown"])
def test_file_that_moves_before_the_commit_is_kept_if_a_disk_is_lost(
    disks, replace, is_lost, file_state
):
    path = disks / "a/logs/hour-1"
    if file_state != "new":
        write_rows(path, 3 if file_state == "stored" else 2)
    expired = write_rows(disks / "a/logs/hour-2", 5)
    disks.import_files()
    if file_state == "new":
        write_rows(path, 3)
    elif file_state == "grown":
        with path.open("a") as file:
            file.write("1 7:7\n")
    write_rows(disks / "a/logs/hour-3", 6)

    def move_file_and_import():
        shutil.move(path, disks / "b/archived")
        if is_lost:
            disks.replace_disk("b")
        write_rows(disks / "a/logs/hour-4", 7)
        disks.import_files(replace=False)

    assert import_with_delayed_commit(disks, move_file_and_import, "logs", replace) == [3, 5, 6, 7]
    assert disks.import_files() == [3] * is_lost + [5, 6, 7]
    expired.unlink()
    assert disks.import_files() == [3] * is_lost + [6, 7]
