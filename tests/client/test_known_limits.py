"""Open bugs of imports and retries. Each test names its file in journal/."""

import gzip
import shutil

import pytest
from msgspec import structs

from dualgap import ReadOptions
from dualgap.client.local_sources import LocalFiles
from dualgap.errors import DiskFullError
from dualgap.protocol import api
from tests.client.problems import create_problem
from tests.client.test_concurrent_changes import fail_request
from tests.client.test_duplicate_rows import use_other_logarithms
from tests.client.test_grown_files import write_lines
from tests.client.worker_disks import write_rows
from tests.coordinator.helpers import send_request
from tests.helpers import wait_until


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bug-{name}.md")


@mark_open_bug("damage-resembles-a-removal")
def test_partly_truncated_file_keeps_its_partition(disks):
    for row_count in (1000, 600):
        write_lines(disks / "a/logs/log", row_count)
        disks.import_files()
    assert disks.list_row_counts() == [1000]


@mark_open_bug("damage-resembles-a-removal")
def test_file_that_is_moved_and_lost_between_imports_keeps_its_partition(disks):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    shutil.move(paths[0], disks / "b/logs")
    disks.replace_disk("b")
    assert disks.import_files() == [1, 2]


@mark_open_bug("unrecognized-copies-count-twice")
def test_compressed_file_that_ended_within_a_line_is_superseded(disks):
    content = write_lines(disks / "rows", 600).read_bytes()
    (disks / "a/logs/log.gz").write_bytes(gzip.compress(content[:-3]))
    disks.import_files()
    write_lines(disks / "a/logs/log.gz", 1000)
    assert disks.import_files(replace=False) == [1000]


@mark_open_bug("unrecognized-copies-count-twice")
def test_import_between_the_copy_and_the_truncation_of_a_rotation_counts_once(disks):
    for name in ("log", "log.1"):
        write_lines(disks / "a/logs" / name, 600)
        disks.import_files()
    write_rows(disks / "a/logs/log", 5)
    assert disks.import_files(replace=False) == [5, 600]


@mark_open_bug("unrecognized-copies-count-twice")
def test_shorter_copy_of_a_removed_file_counts_once(disks):
    path = write_lines(disks / "a/logs/log", 1000)
    disks.import_files()
    path.unlink()
    write_lines(disks / "b/logs/log", 600)
    assert disks.import_files(replace=False) == [1000]


@mark_open_bug("unrecognized-copies-count-twice")
def test_copy_of_an_old_partition_is_skipped_on_a_cpu_with_other_logarithms(
    shared_client, tmp_path, unique_name, monkeypatch
):
    write_file = LocalFiles._write_file

    async def write_like_second_release(*arguments):
        return structs.replace(await write_file(*arguments), portable_identity="")

    content = b"label,count\n1,3\n0,5\n"
    (tmp_path / "log.csv").write_bytes(content)
    (tmp_path / "copy.csv.gz").write_bytes(gzip.compress(content))
    options = ReadOptions(hashing_version=1, numeric_columns=("count",), numeric_transform="log")
    with monkeypatch.context() as patch:
        patch.setattr(LocalFiles, "_write_file", write_like_second_release)
        shared_client.import_files(unique_name, tmp_path / "log.csv", options)
    use_other_logarithms(monkeypatch)
    assert not shared_client.import_files(unique_name, tmp_path / "copy.csv.gz").added


@mark_open_bug("requests-without-identity-are-applied-again")
def test_delayed_http_request_without_a_revision_is_refused(
    shared_cluster, shared_client, unique_name
):
    """The test acts as a proxy that has held the request since before the pin."""
    shared_client.import_matrix(unique_name, *create_problem())
    version = shared_client.train_model(unique_name, unique_name).version
    delayed_url = f"{shared_cluster.url}/v1/models/{unique_name}/versions/{version}/pin"
    shared_client.pin_version(unique_name, version)
    send_request("DELETE", delayed_url)
    assert shared_client.get_version(unique_name, version).pinned


@mark_open_bug("requests-without-identity-are-applied-again")
def test_retried_training_attaches_to_its_ended_job(shared_client, unique_name):
    def list_jobs():
        return [job for job in shared_client.list_jobs() if job.options.model == unique_name]

    shared_client.import_matrix(unique_name, *create_problem())
    with fail_request(api.SubmitJob, is_applied=True), pytest.raises(DiskFullError):
        shared_client.train_model(unique_name, unique_name)
    wait_until(lambda: not list_jobs()[0].is_active)
    shared_client.train_model(unique_name, unique_name)
    assert len(list_jobs()) == 1
