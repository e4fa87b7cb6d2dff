"""An import has the result of a serial order if another command commits before its request."""

import asyncio
import itertools
import shutil

import pytest

from dualgap.client.session.connection import Connection
from dualgap.errors import ConflictError
from dualgap.protocol.api import AddPartitions
from tests.client.interception import run_before
from tests.ingest.scenarios import flip_label, format_log
from tests.ingest.support import omit_workers, write_content, write_lines, write_rows


def list_row_counts(client, dataset):
    return [part.summary.row_count for part in client.get_dataset(dataset).partitions]


@pytest.mark.parametrize("replace", [False, True])
def test_unrelated_changes_are_applied_first(shared_client, unique_name, tmp_path, replace):
    def change_dataset():
        shared_client.import_files(unique_name, paths[4])
        shared_client.delete_dataset(unique_name, [first.identity])

    paths = {count: write_rows(tmp_path / f"hour={count}/part-0", count) for count in range(1, 6)}
    first, *_ = shared_client.import_files(unique_name, [paths[1], paths[2], paths[3]]).added
    with run_before(AddPartitions, change_dataset):
        result = shared_client.import_files(unique_name, [paths[3], paths[5]], replace=replace)
    assert [part.summary.row_count for part in result.deleted] == [2, 4] * replace
    assert list_row_counts(shared_client, unique_name) == ([3, 5] if replace else [2, 3, 4, 5])


@pytest.mark.parametrize(
    ("name", "row_count", "expected"),
    [("copy", 600, [600]), ("log", 300, [600]), ("log.gz", 900, [900]), ("other", 900, [900])],
)
def test_concurrent_version_of_a_file_is_compared(
    shared_client, unique_name, tmp_path, name, row_count, expected
):
    def import_version():
        shared_client.import_files(unique_name, path := write_lines(tmp_path / name, row_count))
        path.unlink()

    with run_before(AddPartitions, import_version):
        shared_client.import_files(unique_name, write_lines(tmp_path / "log.1", 600))
    assert list_row_counts(shared_client, unique_name) == expected


def test_concurrent_correction_of_a_file_is_refused(shared_client, unique_name, tmp_path):
    corrected = write_content(tmp_path / "corrected", flip_label(format_log(500), 250))
    with (
        run_before(AddPartitions, lambda: shared_client.import_files(unique_name, corrected)),
        pytest.raises(ConflictError, match="corrected"),
    ):
        shared_client.import_files(unique_name, write_lines(tmp_path / "log", 600))
    assert list_row_counts(shared_client, unique_name) == [500]


@pytest.mark.parametrize("stored_row_count", [300, 600, 900])
def test_file_is_stored_after_the_deletion_of_its_other_version(
    shared_client, unique_name, tmp_path, stored_row_count
):
    paths = [write_lines(tmp_path / "log", stored_row_count), write_rows(tmp_path / "other", 5)]
    stored, _ = shared_client.import_files(unique_name, paths).added
    with run_before(
        AddPartitions, lambda: shared_client.delete_dataset(unique_name, [stored.identity])
    ):
        shared_client.import_files(unique_name, write_lines(tmp_path / "log", 600))
    assert list_row_counts(shared_client, unique_name) == [5, 600]


@pytest.mark.parametrize("missing", [None, "keep", "delete"])
@pytest.mark.parametrize("on_workers", [False, True])
def test_replacement_keeps_a_file_that_is_newer_than_its_listing(disks, on_workers, missing):
    def import_new_file():
        path = write_rows(disks / "b/logs/hour-2", 2)
        disks.client.import_files(
            disks.dataset, "logs/hour-2" if on_workers else path, on_workers=on_workers
        )

    write_rows(disks / "a/logs/hour-1", 1)
    with run_before(AddPartitions, import_new_file):
        assert disks.import_files(missing=missing) == [1, 2]


@pytest.mark.parametrize(
    "options", [{"replace": False, "overwrite": True}, {"missing": "delete"}], ids=str
)
def test_delayed_import_does_not_undo_the_growth_of_a_file(disks, options):
    def import_extended_file():
        write_lines(disks / "a/logs/log", 900)
        disks.import_files(replace=False)

    write_lines(disks / "a/logs/log", 600)
    with run_before(AddPartitions, import_extended_file):
        assert disks.import_files(**options) == [900]


@pytest.mark.parametrize("name", ["extra", "logs/hour-2"])
def test_replacement_deletes_a_concurrent_local_import(disks, tmp_path, name):
    write_rows(disks / "a/logs/hour-2", 2)
    path = write_rows(tmp_path / name, 5)
    with run_before(AddPartitions, lambda: disks.client.import_files(disks.dataset, path)):
        assert disks.import_files() == [2]


def test_replacement_deletes_the_local_imports_that_precede_each_attempt(
    disks, tmp_path, monkeypatch
):
    call_coordinators, row_counts = Connection._call_coordinators, itertools.count(2)

    async def import_before_request(connection, request, *arguments):
        is_replacement = isinstance(request, AddPartitions) and not active_imports
        if is_replacement and (row_count := next(row_counts)) < 6:
            active_imports.append(write_rows(tmp_path / f"local-{row_count}", row_count))
            await asyncio.to_thread(disks.client.import_files, disks.dataset, active_imports[0])
            active_imports.clear()
        return await call_coordinators(connection, request, *arguments)

    active_imports = []
    write_rows(disks / "a/logs/hour-1", 1)
    monkeypatch.setattr(Connection, "_call_coordinators", import_before_request)
    assert disks.import_files() == [1]
    assert next(row_counts) > 6


@pytest.mark.parametrize(("directory", "missing"), [("archive", None), ("logs/_hidden", "delete")])
def test_concurrent_replacements_of_different_directories_leave_one(disks, directory, missing):
    write_rows(disks / "a/logs/hour-1", 1)
    write_rows(disks / "b" / directory / "hour-2", 2)
    with run_before(AddPartitions, lambda: disks.import_files(directory)):
        assert disks.import_files("logs", missing=missing) == [1]


@pytest.mark.parametrize("file_state", ["stored", "new", "grown"])
@pytest.mark.parametrize("replace", [False, True])
def test_file_that_moves_to_a_lost_disk_before_the_commit_is_not_deleted(
    disks, file_state, replace
):
    def lose_file_and_import():
        shutil.move(path, disks / "b/logs")
        disks.replace_disk("b")
        write_rows(disks / "b/logs/hour-3", 3)
        disks.import_files(replace=False)

    write_rows(disks / "a/logs/hour-2", 2)
    if file_state != "new":
        write_lines(disks / "a/logs/hour-1", 600 if file_state == "stored" else 300)
    disks.import_files()
    path = write_lines(disks / "a/logs/hour-1", 600)
    with run_before(AddPartitions, lose_file_and_import):
        row_counts = disks.import_files(replace=replace, missing="keep" if replace else None)
    # A replacement lists the files again, and then follows their loss.
    stored = {"stored": [600], "new": [], "grown": [300]}[file_state] if replace else [600]
    assert row_counts == [2, 3, *stored]
    if stored:
        with pytest.raises(ConflictError, match="hour-1"):
            disks.import_files()


def test_window_slides_after_a_worker_joins_between_two_imports(disks):
    def import_without_the_new_worker():
        write_rows(disks / "a/logs/hour-3", 3)
        with omit_workers("b"):
            disks.import_files()

    write_rows(disks / "a/logs/hour-2", 2)
    with omit_workers("b"):
        disks.import_files()
    path = write_rows(disks / "b/logs/hour-1", 1)
    with run_before(AddPartitions, import_without_the_new_worker):
        assert disks.import_files() == [1, 2, 3]
    path.unlink()
    assert disks.import_files(["logs/hour-2", "logs/hour-3"]) == [2, 3]


@pytest.mark.parametrize("imported_path", [".", "log.1"])
def test_delayed_import_does_not_return_a_rotated_path_to_its_partition(
    shared_client, unique_name, tmp_path, imported_path
):
    def rotate_and_import():
        log.rename(tmp_path / "log.1")
        write_rows(log, 20)
        shared_client.import_files(unique_name, tmp_path / imported_path)

    log = write_rows(tmp_path / "log", 10)
    shared_client.import_files(unique_name, tmp_path)
    with run_before(AddPartitions, rotate_and_import):
        shared_client.import_files(unique_name, tmp_path)
    shared_client.import_files(unique_name, write_rows(log, 30), overwrite=True)
    assert list_row_counts(shared_client, unique_name) == [10, 30]
