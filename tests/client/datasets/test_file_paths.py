"""A path means the file that it names now, for --overwrite and for `dataset delete`."""

import shutil

import pytest

from dualgap.errors import ConflictError
from tests.ingest.support import write_rows


class Logs:
    """A file's row count identifies its content."""

    def __init__(self, client, import_directory, name, on_workers):
        self.client, self.name, self.on_workers = client, name, on_workers
        self.directory = import_directory / name

    def __truediv__(self, path):
        return self.directory / path

    def locate_path(self, path):
        return f"{self.name}/{path}" if self.on_workers else str(self / path)

    def import_path(self, path, **rules):
        path = self.locate_path(path)
        result = self.client.import_files(self.name, path, on_workers=self.on_workers, **rules)
        return [part.summary.row_count for part in result.partitions]

    def delete_path(self, path):
        result = self.client.delete_partitions(self.name, self.locate_path(path))
        return [part.summary.row_count for part in result.deleted]

    def publish_rows(self, row_count):
        write_rows(self / f"attempts/{row_count}/part", row_count)
        (self / "logs").mkdir(exist_ok=True)
        (self / "logs/hour").unlink(missing_ok=True)
        (self / "logs/hour").symlink_to(f"../attempts/{row_count}")


@pytest.fixture(params=[False, True], ids=["client", "workers"])
def logs(request, shared_client, shared_import_directory, unique_name):
    return Logs(shared_client, shared_import_directory, unique_name, request.param)


def test_file_keeps_its_path_after_a_copy_was_listed(logs):
    write_rows(logs / "logs/a", 10)
    logs.import_path("logs")
    shutil.copytree(logs / "logs", logs / "backup")
    for _ in range(2):
        assert logs.import_path("backup") == [10]
    write_rows(logs / "logs/a", 11)
    with pytest.raises(ConflictError, match="--overwrite"):
        logs.import_path("logs")
    assert logs.import_path("logs", overwrite=True) == [11]


def test_moved_file_loses_its_path(logs):
    write_rows(logs / "logs/a", 10)
    logs.import_path("logs")
    (logs / "logs").rename(logs / "archive")
    logs.import_path("archive")
    write_rows(logs / "logs/a", 11)
    assert logs.import_path("logs", overwrite=True) == [10, 11]
    assert logs.delete_path("archive/a") == [10]


def test_overwrite_is_refused_if_a_file_may_be_a_correction_or_a_successor(logs):
    write_rows(logs / "logs/a", 10)
    logs.import_path("logs")
    write_rows(logs / "archive/a", 10)
    write_rows(logs / "logs/a", 11)
    for _ in range(2):
        logs.import_path("archive")
    with pytest.raises(ConflictError, match="may correct it or have new rows"):
        logs.import_path("logs", overwrite=True)
    assert logs.import_path("logs") == [10, 11]
    write_rows(logs / "logs/a", 12)
    assert logs.import_path("logs", overwrite=True) == [10, 12]


@pytest.mark.parametrize("other_path", ["logs", "attempts", "backup"])
def test_path_through_a_retargeted_link_is_overwritten(logs, other_path):
    logs.publish_rows(10)
    logs.import_path("logs")
    write_rows(logs / "backup/copy", 10)
    logs.import_path(other_path)
    logs.publish_rows(11)
    with pytest.raises(ConflictError, match="--overwrite"):
        logs.import_path("logs")
    assert logs.import_path("logs", overwrite=True) == [11]
    logs.publish_rows(12)
    assert logs.import_path("logs", append=True) == [11, 12]
    logs.publish_rows(13)
    assert logs.import_path("logs", overwrite=True) == [11, 13]


def test_deletion_after_a_rotation_takes_the_current_path(logs):
    write_rows(logs / "log.1", 10)
    write_rows(logs / "log", 20)
    logs.import_path("")
    (logs / "log.1").rename(logs / "log.2")
    (logs / "log").rename(logs / "log.1")
    write_rows(logs / "log", 40)
    logs.import_path("")
    assert logs.delete_path("log.1") == [20]
    assert logs.delete_path("log.1") == []
    assert logs.delete_path("log.2") == [10]


def test_relative_path_names_another_file_in_another_directory(
    shared_client, unique_name, tmp_path, monkeypatch
):
    for row_count in 10, 11:
        monkeypatch.chdir(write_rows(tmp_path / f"{row_count}/log", row_count).parent)
        result = shared_client.import_files(unique_name, "log", overwrite=True)
    assert len(result.partitions) == 2
