"""A temporary job must leave no state behind."""

from dualgap.client.estimator_jobs import train_on_rows
from dualgap.rows.matrices import create_rows
from tests.client.problems import create_problem


def test_temporary_model_leaves_no_version_counter(shared_client, unique_name):
    matrix, labels = create_problem()
    job, _ = train_on_rows(shared_client, create_rows(matrix, labels), matrix.shape[1])
    shared_client.import_matrix(unique_name, matrix, labels)
    shared_client.train_model(unique_name, unique_name)
    assert shared_client.promote_version(job.options.model, unique_name).version == 1
