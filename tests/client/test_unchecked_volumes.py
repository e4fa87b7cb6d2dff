"""The history retains the state of a volume until a later listing has checked it."""

import shutil
from contextlib import contextmanager

import pytest

from dualgap.client import worker_sources
from dualgap.worker.volume_markers import MARKER_NAME
from tests.client.test_loss_during_import import import_with_delayed_commit
from tests.ingest.support import write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


@contextmanager
def omit_worker(node_id):
    list_workers = worker_sources._list_workers

    async def list_other_workers(connection):
        return [worker for worker in await list_workers(connection) if worker.node_id != node_id]

    with pytest.MonkeyPatch.context() as patches:
        patches.setattr(worker_sources, "_list_workers", list_other_workers)
        yield


def write_window(disks):
    write_rows(disks / "b/logs/other", 9)
    return [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2, 3)]


@pytest.mark.parametrize("is_lost", [False, True])
def test_file_that_moves_to_a_returned_worker_is_kept_if_its_disk_is_lost(disks, is_lost):
    paths = write_window(disks)
    disks.import_files()
    with omit_worker("b"):
        assert disks.import_files() == disks.import_files() == [1, 2, 3, 9]
    shutil.move(paths[0], disks / "b/archived")
    if is_lost:
        disks.replace_disk("b")
    assert disks.import_files() == [1] * is_lost + [2, 3, 9]
    paths[1].unlink()
    assert disks.import_files() == [1] * is_lost + [3, 9]


def test_window_slides_at_each_import_after_a_worker_is_retired(disks):
    paths = write_window(disks)
    disks.import_files()
    with omit_worker("b"):
        disks.import_files()
        for path, expected in zip(paths, ([2, 3, 9], [3, 9]), strict=False):
            path.unlink()
            assert disks.import_files() == expected


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("history_state", ["empty", "without_worker", "with_moved_file"])
def test_first_listing_of_a_disk_is_evidence_after_a_concurrent_commit(
    disks, history_state, is_lost
):
    if history_state == "with_moved_file":
        write_window(disks)
    elif history_state == "without_worker":
        write_rows(disks / "a/logs/hour-3", 3)
    if history_state != "empty":
        with omit_worker("b"):
            disks.import_files()
    paths = [disks / f"a/logs/hour-{hour}" for hour in (1, 2, 3)]
    write_rows(disks / "b/logs/newer", 8)
    for hour, path in enumerate(paths, 1):
        if not path.exists():
            write_rows(path, hour)
    (disks / "b/logs/other").unlink(missing_ok=True)

    def move_file_and_import():
        shutil.move(paths[0], disks / "b/archived")
        if is_lost:
            disks.replace_disk("b")
        disks.import_files(replace=False)

    assert import_with_delayed_commit(disks, move_file_and_import, "logs") == [1, 2, 3, 8]
    assert disks.import_files() == [1] * is_lost + [2, 3, 8]
    paths[1].unlink()
    assert disks.import_files() == [1] * is_lost + [3, 8]


def test_file_that_moves_to_a_worker_that_retires_during_the_first_import_is_kept(disks):
    paths = write_window(disks)

    def move_file_and_import():
        shutil.move(paths[0], disks / "b/archived")
        with omit_worker("b"):
            disks.import_files()

    assert import_with_delayed_commit(disks, move_file_and_import, "logs") == [1, 2, 3, 9]
    with omit_worker("b"):
        assert disks.import_files() == [1, 2, 3, 9]
        paths[1].unlink()
        assert disks.import_files() == [1, 3, 9]


@mark_known_issue("slow-import-misses-reverted-disk")
def test_file_that_moves_to_a_disk_that_is_reverted_during_an_import_is_kept(disks):
    write_rows(disks / "a/logs/hour-2", 2)
    write_rows(disks / "b/logs/other", 9)
    disks.import_files()
    marker = disks / "b" / MARKER_NAME
    snapshot = marker.read_bytes()
    expired = write_rows(disks / "b/logs/expired", 8)
    disks.import_files()
    expired.unlink()
    disks.import_files()
    path = write_rows(disks / "a/logs/hour-1", 1)

    def revert_disk_and_import():
        path.unlink()  # The snapshot precedes its move to b.
        marker.write_bytes(snapshot)
        write_rows(disks / "b/logs/new", 7)
        write_rows(disks / "a/logs/hour-3", 3)
        disks.import_files()

    assert import_with_delayed_commit(disks, revert_disk_and_import, "logs") == [1, 2, 3, 7, 9]
    if disks.import_files() != [1, 2, 3, 7, 9]:
        raise KnownIssueError("the replacement deleted the partition of hour-1")


@mark_known_issue("loss-after-return-without-recorded-volume")
def test_file_that_moves_to_a_returned_worker_without_a_marker_is_kept(disks):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    with omit_worker("b"):
        disks.import_files()
    shutil.move(paths[0], disks / "b/archived")
    disks.replace_disk("b")
    if disks.import_files() != [1, 2]:
        raise KnownIssueError("the replacement deleted the partition of hour-1")


@mark_known_issue("several-absent-volumes-keep-removed-files")
def test_window_slides_after_two_workers_return_intact(disks):
    paths = write_window(disks)
    write_rows(disks / "c/logs/other", 8)
    disks.import_files()
    with omit_worker("a"), omit_worker("b"):
        disks.import_files()
    paths[0].unlink()
    if disks.import_files() != [2, 3, 8, 9]:
        raise KnownIssueError("the replacement kept the partition of hour-1")


@mark_known_issue("change-of-workers-resembles-a-concurrent-loss")
def test_window_slides_after_a_worker_joins_between_two_imports(disks):
    write_rows(disks / "a/logs/hour-2", 2)
    with omit_worker("b"):
        disks.import_files()
    path = write_rows(disks / "b/logs/part-0", 1)

    def import_without_the_new_worker():
        write_rows(disks / "a/logs/new", 7)
        with omit_worker("b"):
            disks.import_files()

    assert import_with_delayed_commit(disks, import_without_the_new_worker, "logs") == [1, 2, 7]
    path.unlink()
    if disks.import_files() != [2, 7]:
        raise KnownIssueError("the replacement kept the partition of part-0")
