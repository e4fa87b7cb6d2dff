"""Open bugs of clients. Each test names its file in journal/."""

import shutil
import signal
import subprocess
from contextlib import suppress

import pytest
from msgspec import UNSET, structs

from dualgap import Client, create_job_options
from dualgap.client.connection import Connection
from dualgap.errors import DiskFullError, NotFoundError, StaleRequestError
from dualgap.protocol import api
from tests.client.interception import fail_request
from tests.client.problems import create_problem
from tests.client.test_forked_processes import run_program
from tests.data.comparison import create_model
from tests.data.test_row_accounting import create_table_model, predict_content
from tests.ingest.support import write_rows
from tests.known_issues import KnownIssueError, mark_known_issue

DAEMON_PROGRAM = """
import resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
reader = ModelReader(*sys.argv[1:], poll_seconds=None)
continue_in_child(os.fork)
reader.refresh_model()
os.closerange(3, 1024)
signal.signal(signal.SIGUSR1, lambda *_: None)
for thread in threading.enumerate():  # Interrupt the event loop's wait, as its next timer would.
    signal.pthread_kill(thread.ident, signal.SIGUSR1)
reader.refresh_model()
"""


@mark_known_issue("closed-descriptors-abort-a-child")
def test_forked_child_may_close_its_descriptors(shared_cluster, shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    shared_client.train_model(unique_name, unique_name)
    try:
        run_program(DAEMON_PROGRAM, shared_cluster.url, unique_name)
    except subprocess.CalledProcessError as error:
        assert error.returncode == signal.SIGABRT
        raise KnownIssueError("the child aborted") from error


@mark_known_issue("scoring-forgets-the-delimiter")
def test_model_without_a_stored_delimiter_does_not_split_cells_at_semicolons(tmp_path):
    path, content = tmp_path / "rows.csv", "a,x; y\n"
    model = create_table_model(path, "1,a,x\n0,b,y\n")
    expected = predict_content(path, content, model, is_label_absent=True)
    specification = structs.replace(model.metadata.specification, delimiter=UNSET)
    model = create_model(model.weights, specification=specification)
    assert predict_content(path, content, model, is_label_absent=True, delimiter=",") == expected
    if predict_content(path, content, model, is_label_absent=True) != expected:
        raise KnownIssueError("the row was split at its semicolon")


@mark_known_issue("retry-repeats-or-denies-a-change")
def test_retried_deletion_keeps_a_later_import(shared_cluster, shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    with fail_request(api.DeleteDataset, is_applied=True), pytest.raises(DiskFullError):
        shared_client.delete_dataset(unique_name)
    with Client(shared_cluster.urls) as other_client:
        other_client.import_matrix(unique_name, *create_problem())
    shared_client.delete_dataset(unique_name)
    if unique_name not in shared_client.list_datasets():
        raise KnownIssueError("the retry deleted the new dataset")


def test_retried_deletion_by_identity_keeps_a_later_import(shared_client, unique_name):
    matrix, labels = create_problem()
    identity = shared_client.import_matrix(unique_name, matrix, labels).added[0].identity
    with fail_request(api.DeleteDataset, is_applied=True), pytest.raises(DiskFullError):
        shared_client.delete_partitions(unique_name, [identity])
    expected = shared_client.import_matrix(unique_name, matrix * 2, labels).added
    with suppress(NotFoundError):  # The new dataset has no record of the selector.
        shared_client.delete_partitions(unique_name, [identity])
    assert shared_client.get_dataset(unique_name).partitions == expected


@mark_known_issue("old-clients-fail-on-conflicts")
def test_abandoned_addition_of_an_old_client_has_no_effect(shared_client, unique_name):
    matrix, labels = create_problem()
    shared_client.import_matrix(f"{unique_name}-copy", matrix, labels)  # It retains the blobs.
    stamp = shared_client._send_read(api.OpenImport(unique_name)).stamp
    with fail_request(api.AddPartitions, is_applied=False) as sent, pytest.raises(DiskFullError):
        shared_client.import_matrix(unique_name, matrix, labels)
    expected = shared_client.import_matrix(unique_name, matrix * 2, labels).added
    with suppress(StaleRequestError):
        shared_client._send_write(structs.replace(sent[0], retries_conflicts=False, stamp=stamp))
    shared_client._send_read(api.CloseImport(unique_name))
    if shared_client.get_dataset(unique_name).partitions != expected:
        raise KnownIssueError("the abandoned partition was added after a later one")


@mark_known_issue("damage-resembles-a-removal")
def test_file_that_is_moved_to_a_disk_that_reverts_keeps_its_partition(disks):
    """Disk b reverts to a snapshot from between the import and the move."""
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    assert disks.import_files() == [1, 2]
    shutil.move(paths[0], disks / "b/logs/hour-1").unlink()
    if (row_counts := disks.import_files()) == [2]:
        raise KnownIssueError("the partition of hour-1 was deleted")
    assert row_counts == [1, 2]


def test_abandoned_submission_of_an_old_client_has_no_effect(
    shared_client, unique_name, monkeypatch
):
    call_coordinators, late_calls = Connection._call_coordinators, []

    async def withhold_submission(connection, request, *arguments):
        if not isinstance(request, api.SubmitJob) or late_calls:
            return await call_coordinators(connection, request, *arguments)
        old_request = structs.replace(request, retries_conflicts=False)
        late_calls.append(lambda: call_coordinators(connection, old_request, *arguments))
        raise DiskFullError("an error that the client does not retry")

    monkeypatch.setattr(Connection, "_call_coordinators", withhold_submission)
    shared_client.import_matrix(unique_name, *create_problem())
    with pytest.raises(DiskFullError):
        shared_client.submit_job(create_job_options(unique_name, unique_name, unique_name))
    expected = shared_client.train_model(unique_name, unique_name, l2=1.0)
    with pytest.raises(StaleRequestError):
        shared_client._run_coroutine(late_calls[0]())
    assert shared_client.get_version(unique_name).job == expected.job
    assert unique_name not in {job.options.job_id for job in shared_client.list_jobs()}
