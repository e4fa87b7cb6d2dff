"""The first import after a loss records it, even if its listing cannot prove a removal."""

import errno
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from dualgap.client import worker_sources
from dualgap.errors import InvalidInputError
from dualgap.protocol.worker_operations import ListWorkerFiles
from dualgap.worker import file_listing, volume_markers
from tests.client.test_rotation_during_listing import (
    call_after_directory_reads,
    replace_hidden_file_during_scans,
)
from tests.ingest.support import write_rows


@pytest.fixture
def paths(disks, monkeypatch):
    """Import four logs of worker a, whose listings run in this process."""
    run_operation = worker_sources.run_operation

    async def run_listing_locally(network, workers, request, timeout):
        if isinstance(request, ListWorkerFiles) and request.node_id == "a":
            return file_listing.create_listing(disks / "a", request, "incarnation")
        return await run_operation(network, workers, request, timeout)

    monkeypatch.setattr(worker_sources, "run_operation", run_listing_locally)
    paths = [write_rows(disks / f"a/logs/hour-{count}", count) for count in (1, 2, 3, 4)]
    assert disks.import_files() == [1, 2, 3, 4]
    return paths


def restore_without_last_file(disks, paths):
    paths[-1].unlink()
    for path in paths[:-1]:
        shutil.copy2(path, disks / "backup").replace(path)


def move_last_file_to_lost_disk(disks, paths):
    shutil.move(paths[-1], disks / "b/logs")
    disks.replace_disk("b")


def fail_marker_reads(monkeypatch, directory):
    error = OSError(errno.EIO, "Input/output error")
    monkeypatch.setattr(volume_markers, "_open_without_links", mock.Mock(side_effect=error))


def fail_file_lookups(monkeypatch, directory):
    error = InvalidInputError("cannot read: Input/output error")
    monkeypatch.setattr(file_listing._FileInspector, "find_file", mock.Mock(side_effect=error))


@pytest.mark.parametrize("lose_file", [restore_without_last_file, move_last_file_to_lost_disk])
@pytest.mark.parametrize(
    "withhold_removals", [replace_hidden_file_during_scans, fail_marker_reads, fail_file_lookups]
)
def test_lost_file_is_kept_after_a_listing_without_proof(
    disks, paths, monkeypatch, lose_file, withhold_removals
):
    lose_file(disks, paths)
    with monkeypatch.context() as patches:
        withhold_removals(patches, disks / "a/logs")
        assert disks.import_files() == [1, 2, 3, 4]
    assert disks.import_files() == [1, 2, 3, 4]


@pytest.mark.parametrize("withhold_removals", [fail_marker_reads, fail_file_lookups])
def test_expired_file_is_deleted_after_a_listing_without_proof(
    disks, paths, monkeypatch, withhold_removals
):
    paths[0].unlink()
    with monkeypatch.context() as patches:
        withhold_removals(patches, disks / "a/logs")
        assert disks.import_files() == [1, 2, 3, 4]
    assert disks.import_files() == [2, 3, 4]


@pytest.mark.parametrize("is_lost", [False, True])
def test_removal_during_the_last_walk_takes_effect_unless_a_disk_is_lost(
    disks, paths, monkeypatch, is_lost
):
    def change_files(index):
        if index < file_listing.MAX_RELISTING_COUNT:
            write_rows(disks / f"a/logs/hour-{5 + index}", 5 + index)

    def list_files_and_remove(*arguments):
        listing = list_files(*arguments)
        if (disks / "a/logs/hour-8").exists():
            paths[-1].unlink(missing_ok=True)
        return listing

    list_files = file_listing._list_files
    paths[0].unlink()
    if is_lost:
        shutil.copy2(paths[-1], disks / "b/logs")
        disks.replace_disk("b")
    with monkeypatch.context() as patches:
        call_after_directory_reads(patches, change_files)
        patches.setattr(file_listing, "_list_files", list_files_and_remove)
        assert 4 in disks.import_files()
    assert (4 in disks.import_files()) == is_lost


@pytest.mark.parametrize("is_lost", [False, True])
def test_removal_of_a_named_directory_takes_effect_unless_a_disk_is_lost(disks, is_lost):
    for name, row_count in (
        ("a/logs/day-1/web", 1),
        ("a/logs/day-2/web", 2),
        ("c/logs/day-1/app", 3),
    ):
        write_rows(disks / name, row_count)
    names = ["logs/day-1", "logs/day-2"]
    assert disks.import_files(names) == [1, 2, 3]
    shutil.move(disks / "a/logs/day-1", disks / ("b/logs" if is_lost else "b/archive"))
    if is_lost:
        disks.replace_disk("b")
    assert disks.import_files(names) == [1, 2, 3]
    assert disks.import_files(names[1:]) == ([1, 2] if is_lost else [2])


@pytest.mark.parametrize("is_lost", [False, True])
def test_removal_that_one_of_two_workers_withholds_takes_effect_unless_a_disk_is_lost(
    disks, paths, monkeypatch, is_lost
):
    """Workers a and c share a file system."""
    run_operation, failing_node_ids = worker_sources.run_operation, {"c"}

    async def run_on_shared_disk(network, workers, request, timeout):
        if not isinstance(request, ListWorkerFiles):
            workers = [worker for worker in workers if worker.node_id == "a"]
        elif request.node_id == "c":
            listing = file_listing.create_listing(disks / "a", request, "incarnation")
            return replace(listing, removed_files=()) if failing_node_ids else listing
        return await run_operation(network, workers, request, timeout)

    monkeypatch.setattr(worker_sources, "run_operation", run_on_shared_disk)
    assert disks.import_files() == [1, 2, 3, 4]
    if is_lost:
        move_last_file_to_lost_disk(disks, paths)
    else:
        paths[-1].unlink()
    assert disks.import_files() == [1, 2, 3, 4]
    failing_node_ids.clear()
    assert (4 in disks.import_files()) == is_lost
