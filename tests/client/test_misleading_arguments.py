"""Arguments are never silently ignored or misreported."""

import pytest

from dualgap import create_job_options
from dualgap.errors import InvalidInputError
from tests.client.problems import create_problem


def test_list_of_penalties_excludes_a_path():
    with pytest.raises(InvalidInputError, match="either l2 or l2_path"):
        create_job_options("m", "rows", l2=[1, 2], l2_path=[3], validation_dataset="holdout")
    options = create_job_options("m", "rows", l2=[1, 2], l2_path=[], validation_dataset="holdout")
    assert options.l2_path == (1, 2)


def test_name_of_a_partition_is_not_taken_for_an_identity(shared_client, unique_name):
    shared_client.import_matrix(unique_name, [[1.0]], [1], name="monday")
    with pytest.raises(InvalidInputError, match="delete_partitions"):
        shared_client.delete_dataset(unique_name, ["monday"])
    assert shared_client.delete_partitions(unique_name, ["monday"]).deleted


def test_selection_reports_the_default_penalty(shared_client, unique_name):
    holdout = f"{unique_name}-holdout"
    for dataset in unique_name, holdout:
        shared_client.import_matrix(dataset, *create_problem())
    version = shared_client.train_model(unique_name, unique_name, validation_dataset=holdout)
    assert shared_client.get_job(version.job).job.reason.startswith("l1=0 and l2=1/n ")
