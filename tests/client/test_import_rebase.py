"""After a conflict, an import compares its files again only if the other change concerns them."""

import asyncio
import itertools
from unittest import mock

import pytest
from msgspec import structs

from dualgap.client import imports, worker_sources
from dualgap.errors import DiskFullError, StaleRequestError
from dualgap.ingest.rotated_names import RelatedPaths, RotationIndex, is_rotation_of
from dualgap.protocol.api import AddPartitions, CloseImport, OpenImport
from tests.client.interception import fail_request, run_before
from tests.ingest.support import write_lines, write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


def is_planned_again(run_import, run_concurrent_change):
    def run_change():
        run_concurrent_change()
        plan_changes.reset_mock()

    with (
        mock.patch.object(imports, "plan_changes", wraps=imports.plan_changes) as plan_changes,
        run_before(AddPartitions, run_change),
    ):
        run_import()
    return plan_changes.called


def list_row_counts(partitions):
    return [part.summary.row_count for part in partitions]


@pytest.mark.parametrize("replace", [False, True])
def test_plan_is_reused_after_unrelated_changes(shared_client, unique_name, tmp_path, replace):
    paths = {count: write_rows(tmp_path / f"hour={count}/part-0", count) for count in range(1, 6)}
    first, *_ = shared_client.import_files(unique_name, [paths[1], paths[2], paths[3]]).added

    def run_import():
        result = shared_client.import_files(unique_name, [paths[3], paths[5]], replace=replace)
        assert list_row_counts(result.others) == [2, 4]
        assert list_row_counts(result.deleted) == [2, 4] * replace

    def change_dataset():
        shared_client.import_files(unique_name, paths[4])
        shared_client.delete_dataset(unique_name, [first.identity])

    assert not is_planned_again(run_import, change_dataset)
    partitions = shared_client.get_dataset(unique_name).partitions
    assert list_row_counts(partitions) == ([3, 5] if replace else [2, 3, 4, 5])


@pytest.mark.parametrize(
    ("name", "row_count", "expected"),
    [("copy", 600, [600]), ("log", 300, [600]), ("log.gz", 900, [900])],
)
def test_concurrent_version_of_a_file_is_compared(
    shared_client, unique_name, tmp_path, name, row_count, expected
):
    def import_version():
        shared_client.import_files(unique_name, path := write_lines(tmp_path / name, row_count))
        path.unlink()

    path = write_lines(tmp_path / "log.1", 600)
    assert is_planned_again(lambda: shared_client.import_files(unique_name, path), import_version)
    assert list_row_counts(shared_client.get_dataset(unique_name).partitions) == expected


@pytest.mark.parametrize("stored_row_count", [300, 600, 900])
def test_file_is_stored_after_the_deletion_of_its_other_version(
    shared_client, unique_name, tmp_path, stored_row_count
):
    paths = [write_lines(tmp_path / "log", stored_row_count), write_rows(tmp_path / "other", 5)]
    stored, _ = shared_client.import_files(unique_name, paths).added
    assert is_planned_again(
        lambda: shared_client.import_files(unique_name, write_lines(tmp_path / "log", 600)),
        lambda: shared_client.delete_dataset(unique_name, [stored.identity]),
    )
    assert list_row_counts(shared_client.get_dataset(unique_name).partitions) == [5, 600]


def test_reused_plan_keeps_the_partition_and_origin_of_a_concurrent_import(disks):
    expired = write_rows(disks / "a/logs/hour-1", 1)
    write_rows(disks / "a/logs/hour-2", 2)
    disks.import_files()
    expired.unlink()
    write_rows(disks / "a/logs/hour-3", 3)

    def import_other_file():
        write_rows(disks / "b/logs/hour-4", 4)
        disks.import_files("logs/hour-4", replace=False)

    assert not is_planned_again(disks.import_files, import_other_file)
    assert disks.list_row_counts() == [2, 3, 4]
    (disks / "b/logs/hour-4").unlink()
    assert disks.import_files() == [2, 3]


def test_related_paths_include_every_rotation():
    suffixes = "", ".1", ".2.gz", "-20260131", ".csv", ".1.csv", "-2026-01-31.csv.gz", "_7.1"
    names = [f"{prefix}log{suffix}" for prefix in ("", "a/", "/b/a/", "b/") for suffix in suffixes]
    for name, former in itertools.product(names, names):
        has_former_name = any(RotationIndex([(0, former)]).find_former_names(name))
        if has_former_name or is_rotation_of(name, former):
            assert RelatedPaths([name]).is_related(former)
            assert RelatedPaths([former]).is_related(name)
    assert not RelatedPaths(["a/part-1.csv"]).is_related("a/part-2.csv")
    assert not RelatedPaths(["a/part-1.csv"]).is_related("b/part-1.csv")


@pytest.mark.parametrize("name", ["extra", "logs/hour-2"])
def test_replacement_on_workers_deletes_a_concurrent_local_import(
    shared_client, shared_import_directory, unique_name, tmp_path, name
):
    def replace_window():
        shared_client.import_files(unique_name, unique_name, on_workers=True, replace=True)

    write_rows(shared_import_directory / unique_name / "logs/hour-1", 1)
    replace_window()
    write_rows(shared_import_directory / unique_name / "logs/hour-2", 2)
    path = write_rows(tmp_path / unique_name / name, 5)
    with run_before(AddPartitions, lambda: shared_client.import_files(unique_name, path)):
        replace_window()
    assert list_row_counts(shared_client.get_dataset(unique_name).partitions) == [1, 2]


@pytest.mark.parametrize("directory", ["archive", "logs/_archive"])
def test_concurrent_replacements_of_different_directories_leave_one(disks, directory):
    write_rows(disks / "a/logs/hour-1", 1)
    write_rows(disks / "b" / directory / "hour-2", 2)
    with run_before(AddPartitions, lambda: disks.import_files(directory)):
        assert disks.import_files("logs") == [1]


def test_repeated_replacement_keeps_a_concurrent_import_whose_disk_is_lost(disks):
    def import_and_lose_file():
        disks.import_files("archive", replace=False)
        disks.replace_disk("b")

    write_rows(disks / "a/logs/hour-1", 1)
    write_rows(disks / "b/archive/hour-2", 2)
    with run_before(AddPartitions, import_and_lose_file):
        assert disks.import_files("logs") == [1, 2]


@mark_known_issue("worker-replacement-keeps-a-concurrent-local-import")
def test_replacement_on_workers_ends_if_a_local_import_follows_each_listing(disks, tmp_path):
    open_worker_files, row_counts = worker_sources.open_worker_files, itertools.count(2)

    async def open_files_and_import(*arguments):
        opened, row_count = await open_worker_files(*arguments), next(row_counts)
        path = write_rows(tmp_path / f"local-{row_count}", row_count)
        await asyncio.to_thread(disks.client.import_files, disks.dataset, path)
        return opened

    write_rows(disks / "a/logs/hour-1", 1)
    with mock.patch.object(worker_sources, "open_worker_files", open_files_and_import):
        stored_row_counts = disks.import_files()
    if stored_row_counts == [1, next(row_counts) - 1]:
        raise KnownIssueError("the partition of the last local import remains")
    assert stored_row_counts == [1]


def test_replacement_on_workers_keeps_a_local_import_of_a_file_newer_than_its_listing(
    shared_client, shared_import_directory, unique_name
):
    def import_new_file():
        shared_client.import_files(unique_name, write_rows(directory / "hour-2", 2))

    directory = shared_import_directory / unique_name
    write_rows(directory / "hour-1", 1)
    with run_before(AddPartitions, import_new_file):
        shared_client.import_files(unique_name, unique_name, on_workers=True, replace=True)
    assert sorted(list_row_counts(shared_client.get_dataset(unique_name).partitions)) == [1, 2]


@pytest.mark.parametrize(("name", "row_count"), [("log", 600), ("log.1.gz", 600), ("log", 750)])
def test_delayed_addition_of_an_old_client_does_not_add_a_superseded_version(
    shared_client, unique_name, tmp_path, name, row_count
):
    delayed_path = write_lines(tmp_path / name, row_count)
    shared_client.import_files(f"{unique_name}-copy", delayed_path)  # It retains the blobs.
    stamp = shared_client._send_read(OpenImport(unique_name)).stamp
    with fail_request(AddPartitions, is_applied=False) as sent, pytest.raises(DiskFullError):
        shared_client.import_files(unique_name, delayed_path)
    for count in (600, 900):
        shared_client.import_files(unique_name, write_lines(tmp_path / "log", count))
    with pytest.raises(StaleRequestError):
        shared_client._send_write(structs.replace(sent[0], retries_conflicts=False, stamp=stamp))
    shared_client._send_read(CloseImport(unique_name))
    assert list_row_counts(shared_client.get_dataset(unique_name).partitions) == [900]
