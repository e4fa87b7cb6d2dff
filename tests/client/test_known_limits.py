"""Open bugs of imports and retries. Each test names its file in journal/."""

import shutil

import pytest

from dualgap.errors import DiskFullError
from dualgap.protocol import api
from tests.client.interception import fail_request
from tests.client.problems import create_problem
from tests.coordinator.helpers import send_request
from tests.helpers import wait_until
from tests.ingest.support import format_rows, write_lines, write_rows


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bug-{name}.md")


@mark_open_bug("damage-resembles-a-removal")
def test_oldest_file_that_a_restore_omits_keeps_its_partition(disks, tmp_path):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    backup = shutil.copy2(paths[1], tmp_path)
    for path in paths:
        path.unlink()
    shutil.copy2(backup, paths[1])
    assert disks.import_files() == [1, 2]


@mark_open_bug("damage-resembles-a-removal")
def test_truncated_file_that_gained_other_rows_keeps_its_partition(disks):
    path = write_lines(disks / "a/logs/log", 1000)
    disks.import_files()
    path.write_bytes(write_lines(path, 600).read_bytes() + format_rows(5))
    assert 1000 in disks.import_files()


@mark_open_bug("unrecognized-copies-count-twice")
def test_rotated_copy_of_a_few_rows_counts_once(disks):
    for name in ("log", "log.1"):
        write_lines(disks / "a/logs" / name, 2)
    assert disks.import_files(replace=False) == [2]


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
