"""A repeated command acts on the current state, unless it names one object or revision."""

from contextlib import suppress

import pytest

from dualgap import Client
from dualgap.errors import DiskFullError, NotFoundError
from dualgap.protocol import api
from tests.client.interception import fail_request
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import send_request
from tests.helpers import wait_until


def test_repeated_deletion_deletes_a_later_import(shared_cluster, shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    with fail_request(api.DeleteDataset, is_applied=True), pytest.raises(DiskFullError):
        shared_client.delete_dataset(unique_name)
    with Client(shared_cluster.urls) as other_client:
        assert other_client.import_matrix(unique_name, *create_problem()).added
    shared_client.delete_dataset(unique_name)
    assert unique_name not in shared_client.list_datasets()


def test_retried_deletion_by_identity_keeps_a_later_import(shared_client, unique_name):
    matrix, labels = create_problem()
    identity = shared_client.import_matrix(unique_name, matrix, labels).added[0].identity
    with fail_request(api.DeleteDataset, is_applied=True), pytest.raises(DiskFullError):
        shared_client.delete_partitions(unique_name, [identity])
    expected = shared_client.import_matrix(unique_name, matrix * 2, labels).added
    with suppress(NotFoundError):  # The new dataset has no record of the selector.
        shared_client.delete_partitions(unique_name, [identity])
    assert shared_client.get_dataset(unique_name).partitions == expected


@pytest.mark.parametrize("has_revision", [False, True])
def test_delayed_http_request_applies_unless_it_has_a_revision(
    shared_cluster, shared_client, unique_name, has_revision
):
    """The test acts as a proxy that has held the request since before the pin."""
    shared_client.import_matrix(unique_name, *create_problem())
    version = shared_client.train_model(unique_name, unique_name).version
    revision = send_request("GET", f"{shared_cluster.url}/v1/revision").parse_json(200)["revision"]
    delayed_url = f"{shared_cluster.url}/v1/models/{unique_name}/versions/{version}/pin"
    shared_client.pin_version(unique_name, version)
    response = send_request("DELETE", delayed_url + has_revision * f"?revision={revision}")
    response.parse_json(409 if has_revision else 200)
    assert shared_client.get_version(unique_name, version).pinned == has_revision


@pytest.mark.parametrize("has_job_id", [False, True])
def test_repeated_training_trains_again_unless_it_has_a_job_id(
    shared_client, unique_name, has_job_id
):
    def list_jobs():
        return [job for job in shared_client.list_jobs() if job.options.model == unique_name]

    job_id = unique_name if has_job_id else None
    shared_client.import_matrix(unique_name, *create_problem())
    with fail_request(api.SubmitJob, is_applied=True), pytest.raises(DiskFullError):
        shared_client.train_model(unique_name, unique_name, job_id=job_id)
    wait_until(lambda: not list_jobs()[0].is_active)
    assert shared_client.train_model(unique_name, unique_name, job_id=job_id).certified
    assert len(list_jobs()) == (1 if has_job_id else 2)
