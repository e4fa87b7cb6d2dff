"""A path means the file that it names now, for --overwrite and for `dataset delete`."""

import contextlib
import shutil

import pytest

from dualgap.errors import ConflictError, InvalidInputError, NotFoundError
from tests.ingest.support import format_rows, write_content, write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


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

    def publish_rows(self, row_count, content=None):
        write_content(self / f"attempts/{row_count}/part", content or format_rows(row_count))
        (self / "logs").mkdir(exist_ok=True)
        (self / "logs/hour").unlink(missing_ok=True)
        (self / "logs/hour").symlink_to(f"../attempts/{row_count}")


def format_correction(row_count, removed_count=1):
    """Return the rows of format_rows without the last ones, and with other labels."""
    lines = format_rows(row_count).splitlines(keepends=True)[:-removed_count]
    return b"".join(b"1" + line[1:] for line in lines)


@pytest.fixture(params=[False, True], ids=["client", "workers"])
def logs(request, shared_client, shared_import_directory, unique_name):
    return Logs(shared_client, shared_import_directory, unique_name, request.param)


def test_file_keeps_its_path_after_a_copy_was_listed(logs):
    write_rows(logs / "logs/a", 100)
    logs.import_path("logs")
    shutil.copytree(logs / "logs", logs / "backup")
    for _ in range(2):
        assert logs.import_path("backup") == [100]
    write_content(logs / "logs/a", format_correction(100))
    with pytest.raises(ConflictError, match="pass --overwrite"):
        logs.import_path("logs")
    assert logs.import_path("logs", overwrite=True) == [99]


@pytest.mark.parametrize("overwrite", [False, True])
def test_unrelated_rows_beside_an_archived_copy_are_ambiguous(logs, overwrite):
    write_rows(logs / "logs/a", 10)
    logs.import_path("logs")
    shutil.copytree(logs / "logs", logs / "archive")
    logs.import_path("archive")
    write_rows(logs / "logs/a", 11)
    with pytest.raises(ConflictError, match="For new rows, pass --append"):
        logs.import_path("logs", overwrite=overwrite)
    assert logs.import_path("logs", append=True) == [10, 11]


def test_truncated_file_is_overwritten_beside_a_copy(logs):
    write_rows(logs / "logs/a", 100)
    shutil.copytree(logs / "logs", logs / "backup")
    logs.import_path("")
    write_content(logs / "logs/a", b"".join(format_rows(100).splitlines(keepends=True)[:20]))
    assert logs.import_path("logs", overwrite=True) == [20]


def test_numbered_rotation_overwrites_nothing(logs):
    for row_count in range(10, 14):
        if (logs / "log.0").exists():
            (logs / "log.0").replace(logs / "log.1")
        write_rows(logs / "log.0", row_count)
        assert logs.import_path("", overwrite=True) == list(range(10, row_count + 1))


def test_correction_that_was_imported_under_a_temporary_name_overwrites(logs):
    write_rows(logs / "a", 10)
    write_rows(logs / "a-corrected", 11)
    logs.import_path("")
    (logs / "a-corrected").replace(logs / "a")
    assert logs.import_path("", overwrite=True) == [11]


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
    logs.publish_rows(100)
    logs.import_path("logs")
    write_rows(logs / "backup/copy", 100)
    logs.import_path(other_path)
    logs.publish_rows(99, format_correction(100))
    with pytest.raises(ConflictError, match="pass --overwrite"):
        logs.import_path("logs")
    assert logs.import_path("logs", overwrite=True) == [99]
    logs.publish_rows(120)
    assert logs.import_path("logs", append=True) == [99, 120]
    logs.publish_rows(119, format_correction(120))
    assert logs.import_path("logs", overwrite=True) == [99, 119]


@pytest.mark.parametrize("keeps_target", [False, True])
def test_link_to_unrelated_rows_deletes_nothing(logs, keeps_target):
    logs.publish_rows(10)
    logs.import_path("logs")
    if not keeps_target:
        shutil.rmtree(logs / "attempts")
    logs.publish_rows(11)
    with pytest.raises(ConflictError, match="For new rows, omit --overwrite"):
        logs.import_path("logs", overwrite=True)
    assert logs.import_path("logs") == [10, 11]
    assert logs.delete_path("logs/hour/part") == [11]
    assert logs.delete_path("logs/hour/part") == []


@mark_known_issue("overwrite-deletes-predecessor")
def test_link_to_the_next_table_of_the_same_keys_deletes_nothing(logs):
    for day in 1, 2:
        logs.publish_rows(day, "".join(f"{key >> day & 1} {key}:1\n" for key in range(99)).encode())
        with contextlib.suppress(ConflictError):
            if len(logs.import_path("logs", overwrite=True)) < day:
                raise KnownIssueError("the table of day 2 has replaced that of day 1")


def test_deletion_does_not_follow_the_former_target_of_a_link(logs):
    logs.publish_rows(10)
    logs.import_path("logs")
    logs.publish_rows(11)
    if not logs.on_workers:
        with pytest.raises(InvalidInputError, match="now leads to"):
            logs.delete_path("logs/hour/part")
    assert logs.import_path("attempts") == [10, 11]
    with pytest.raises(NotFoundError):
        logs.delete_path("logs/hour/part")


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
