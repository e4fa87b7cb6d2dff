"""A worker's listing while files are renamed or added."""

import itertools

import pytest

from dualgap.protocol.worker_operations import ListWorkerFiles
from dualgap.worker import file_listing
from tests.client.worker_disks import write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


def create_request(directory):
    origins = file_listing.create_listing(directory, ListWorkerFiles("", ("logs",)), "").origins
    return ListWorkerFiles("", ("logs",), None, origins)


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
def test_moves_during_consecutive_walks_are_no_removal(tmp_path, monkeypatch):
    if not list_files_during_moves(tmp_path, monkeypatch, [0, 1]):
        raise KnownIssueError
