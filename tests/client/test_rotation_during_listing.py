"""A worker's listing while files are renamed or added."""

import itertools

import pytest

from dualgap.protocol.worker_operations import ListWorkerFiles
from dualgap.worker import file_listing
from tests.client.worker_disks import write_rows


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
