"""URIs that name one object of a mock GCS, Azure or S3 endpoint on loopback."""

from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from pyarrow import fs

from dualgap.errors import DualgapError, InvalidInputError, UnavailableError
from dualgap.files import locations
from dualgap.files.listing import list_partition_files
from tests.files.object_server import server_manager as server_manager
from tests.files.object_stores import (
    CONTENT,
    FILES,
    Bucket,
    count_rows,
    create_file_system,
)


@pytest.fixture
def server(server_manager, monkeypatch):
    server = server_manager.start_server()
    address = server.address

    def open_file_system(origin, *_):
        # The retry limit of GCS also applies before the first attempt.
        return create_file_system(urlsplit(origin).scheme, address, "http", 0.9), "logs"

    monkeypatch.setattr(locations, "_open_file_system", open_file_system)
    return server


@pytest.mark.parametrize("scheme", ["gs", "abfs"])
@pytest.mark.parametrize("listing_status", [200, 401, 403])
def test_named_object_is_read(server, scheme, listing_status):
    server.listing_status = listing_status
    assert count_rows(f"{scheme}://logs/part") == [2]


def test_named_s3_object_needs_no_listing_permission(server, tmp_path):
    server.listing_status = 403
    Bucket(server.address, tmp_path).run_command("train s3://logs/part --output model.npz")
    assert (tmp_path / "model.npz").exists()


def test_named_hdfs_file_is_not_listed(monkeypatch):
    def get_file_info(path):
        if isinstance(path, fs.FileSelector):
            raise OSError("base_dir is a file")  # As in HadoopFileSystem, errno is unset.
        return fs.FileInfo(path, fs.FileType.File if path == "/part" else fs.FileType.NotFound)

    file_system = SimpleNamespace(type_name="hdfs", get_file_info=get_file_info)
    monkeypatch.setattr(locations, "_open_file_system", lambda *_: (file_system, "/"))
    assert list(map(str, list_partition_files(["hdfs://logs/part"]))) == ["hdfs://logs/part"]


@pytest.mark.parametrize(("content", "expected"), [(CONTENT, [2, 4]), (b"", [4])])
def test_gcs_object_does_not_hide_its_prefix(server, content, expected):
    server.objects = {"part": content, "part/child": CONTENT * 2}
    assert count_rows("gs://logs/part") == expected


def test_failed_listing_does_not_hide_a_prefix(server):
    server.listing_status = 503
    with pytest.raises(UnavailableError):
        count_rows("gs://logs/part")
    server.listing_status, server.objects = 403, {"part": b"", "part/child": CONTENT}
    with pytest.raises(InvalidInputError, match="may be a directory marker"):
        count_rows("gs://logs/part")


@pytest.mark.parametrize(
    ("name", "status", "is_truncated", "expected"),
    [("part", 503, False, 4), ("part", 503, True, 4), *((name, 403, False, 2) for name in FILES)],
)
def test_failed_gcs_download_reports_its_cause(server, name, status, is_truncated, expected):
    assert count_rows(f"gs://logs/{name}") == [2]
    server.failure_status = status
    for number in range(1, server.download_count + 1):
        server.download_count, server.first_failed_download = 0, number
        server.truncated_download = number * is_truncated
        with pytest.raises(DualgapError, match="google::cloud::Status") as error:
            count_rows(f"gs://logs/{name}")
        assert error.value.exit_status == expected, (number, error.value)
