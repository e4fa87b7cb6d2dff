"""A job must neither exhaust the servers' memory nor leave state behind."""

import pytest

from dualgap import create_job_options
from dualgap.client.estimator_jobs import train_on_rows
from dualgap.data.matrices import create_rows
from dualgap.errors import InvalidInputError
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.planning import create_plan
from tests.client.problems import create_problem


def test_model_larger_than_the_servers_memory_is_refused(shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    datasets = {unique_name: shared_client.get_dataset(unique_name)}
    options = create_job_options(unique_name, unique_name, features=50_000_000)
    server = NodeIdentity("server", "server", "server:1", "", "1", memory_byte_count=4 << 30)
    assert create_plan(options, datasets, [server] * 8, None).problem.shard_count == 8
    with pytest.raises(InvalidInputError, match="memory"):
        create_plan(options, datasets, [server], None)


def test_temporary_model_leaves_no_version_counter(shared_client, unique_name):
    matrix, labels = create_problem()
    job, _ = train_on_rows(shared_client, create_rows(matrix, labels), matrix.shape[1])
    shared_client.import_matrix(unique_name, matrix, labels)
    shared_client.train_model(unique_name, unique_name)
    assert shared_client.promote_version(job.options.model, unique_name).version == 1
