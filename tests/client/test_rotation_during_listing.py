"""A worker's listing while files are renamed or added."""

import itertools
import os
import time

import pytest

from dualgap.data.locations import parse_location
from dualgap.protocol.worker_operations import ListWorkerFiles
from dualgap.worker import file_listing
from tests.data.test_named_objects import server_manager as server_manager
from tests.data.test_object_store_reads import format_uri
from tests.data.test_object_store_reads import server as server
from tests.ingest.support import write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


def create_request(directory, path="logs"):
    origins = file_listing.create_listing(directory, ListWorkerFiles("", (path,)), "").origins
    return ListWorkerFiles("", (path,), None, origins)


def call_after_directory_reads(monkeypatch, callback):
    find_files, indices = file_listing.find_files, itertools.count()

    def find_files_and_call(*arguments):
        files = find_files(*arguments)
        callback(next(indices))
        return files

    monkeypatch.setattr(file_listing, "find_files", find_files_and_call)


@pytest.mark.parametrize("rotation_count", [1, 2, 3])
def test_rotated_file_is_listed_under_its_new_name(tmp_path, monkeypatch, rotation_count):
    def rotate_logs(index):
        if index < rotation_count:
            for number in range(index, -1, -1):
                (tmp_path / f"logs/web.{number}").rename(tmp_path / f"logs/web.{number + 1}")
            write_rows(tmp_path / "logs/web.0", index + 1)

    write_rows(tmp_path / "logs/web.0", 9)
    request = create_request(tmp_path)
    call_after_directory_reads(monkeypatch, rotate_logs)
    names = [file.name for file in file_listing.create_listing(tmp_path, request, "").files]
    assert names == [f"logs/web.{number}" for number in range(rotation_count + 1)]


def test_removal_is_reported_while_files_keep_arriving(tmp_path, monkeypatch):
    path = write_rows(tmp_path / "logs/old", 9)
    request = create_request(tmp_path)
    path.unlink()
    call_after_directory_reads(monkeypatch, lambda index: write_rows(tmp_path / f"logs/{index}", 1))
    listing = file_listing.create_listing(tmp_path, request, "")
    assert listing.removed_files == (request.stored_origins[0].fingerprint,)


def list_files_during_moves(directory, monkeypatch, move_indices):
    """Return whether the listing preserves a file that the walks at move_indices miss."""
    find_files, indices = file_listing.find_files, itertools.count()

    def find_files_during_move(*arguments):
        nonlocal path
        if (index := next(indices)) < min(move_indices):
            write_rows(directory / f"logs/new-{index}", 1)
        files = find_files(*arguments)
        if index in move_indices:
            files.remove(path)
            path = path.rename(directory / f"logs/archived-{index}")
        return files

    expired_path, path = (
        write_rows(directory / "logs/old", 8),
        write_rows(directory / "logs/web", 9),
    )
    request = create_request(directory)
    expired_path.unlink()
    monkeypatch.setattr(file_listing, "find_files", find_files_during_move)
    listing = file_listing.create_listing(directory, request, "")
    expired, moved = request.stored_origins
    assert expired.fingerprint in listing.removed_files
    names = [file.name for file in listing.files]
    return f"logs/{path.name}" in names or moved.fingerprint not in listing.removed_files


@pytest.mark.parametrize("move_index", range(file_listing.MAX_RELISTING_COUNT + 1))
def test_move_during_any_walk_is_no_removal(tmp_path, monkeypatch, move_index):
    assert list_files_during_moves(tmp_path, monkeypatch, [move_index])


@mark_known_issue("move-during-a-repeated-listing")
@pytest.mark.parametrize("move_indices", [[0, 1], [3, 4], range(6)])
def test_moves_during_consecutive_walks_are_no_removal(tmp_path, monkeypatch, move_indices):
    if not list_files_during_moves(tmp_path, monkeypatch, move_indices):
        raise KnownIssueError


def move_file_during_walks(monkeypatch, path, move_indices):
    """Each of those walks reads the destination before the move, and the source after it."""
    find_files, indices = file_listing.find_files, itertools.count()

    def find_files_during_move(*arguments):
        nonlocal path
        files = find_files(*arguments)
        if (index := next(indices)) in move_indices:
            files = [file for file in files if file.name != path.name]
            path = path.rename(path.with_name(f"archived-{index}"))
        return files

    monkeypatch.setattr(file_listing, "find_files", find_files_during_move)


def test_rotated_file_that_the_second_walk_misses_is_listed(tmp_path, monkeypatch):
    path = write_rows(tmp_path / "logs/web", 9)
    request = create_request(tmp_path)
    move_file_during_walks(monkeypatch, path.rename(tmp_path / "logs/web.1"), [1])
    files = file_listing.create_listing(tmp_path, request, "").files
    assert [file.name for file in files] == ["logs/archived-1"]


@mark_known_issue("rotation-omits-a-new-file")
def test_new_file_that_is_moved_during_the_first_walk_is_listed(tmp_path, monkeypatch):
    move_file_during_walks(monkeypatch, write_rows(tmp_path / "logs/web", 9), [0])
    files = file_listing.create_listing(tmp_path, ListWorkerFiles("", ("logs",)), "").files
    if not files:
        raise KnownIssueError("the listing omits the moved file")
    assert [file.name for file in files] == ["logs/archived-0"]


def replace_hidden_file_during_scans(monkeypatch, directory):
    scandir = os.scandir

    def replace_file_and_scan(path):
        time.sleep(0.02)  # Longer than the resolution of change times.
        write_rows(directory / ".offsets.tmp", 1).rename(directory / ".offsets")
        return scandir(path)

    monkeypatch.setattr(os, "scandir", replace_file_and_scan)


def test_removal_is_reported_while_a_hidden_file_keeps_changing(tmp_path, monkeypatch):
    path = write_rows(tmp_path / "logs/old", 9)
    request = create_request(tmp_path)
    path.unlink()
    with monkeypatch.context() as patches:
        replace_hidden_file_during_scans(patches, path.parent)
        listing = file_listing.create_listing(tmp_path, request, "")
    assert listing.removed_files == (request.stored_origins[0].fingerprint,)


@pytest.mark.parametrize(
    "move_indices",
    [[1], pytest.param([0, 1], marks=mark_known_issue("move-during-a-repeated-listing"))],
)
def test_moved_object_is_no_removal(server, monkeypatch, move_indices):
    """The object was also moved before the listing."""
    find_files, indices = file_listing.find_files, itertools.count()

    def find_files_during_move(*arguments):
        files = find_files(*arguments)
        if (index := next(indices)) not in move_indices:
            return files
        server.objects = {"day/other": b"1 1:1\n", f"day/archived-{index}": b"0 2:1\n"}
        return [file for file in files if file.name == "other"]

    directory = parse_location(format_uri(server, "gs", ""))
    server.objects = {"day/other": b"1 1:1\n", "day/web": b"0 2:1\n"}
    request = create_request(directory, "day")
    server.objects = {"day/other": b"1 1:1\n", "day/web.1": b"0 2:1\n"}
    monkeypatch.setattr(file_listing, "find_files", find_files_during_move)
    listing = file_listing.create_listing(directory, request, "")
    if listing.removed_files and len(listing.files) == 1:
        raise KnownIssueError("the object is removed, and has no successor")
    assert [file.name for file in listing.files] == ["day/archived-1", "day/other"]
