"""A training attaches only to a job that computes what it asks for."""

import pytest

from dualgap.cli.main import main
from dualgap.client.jobs import create_job_options
from dualgap.errors import ConflictError, NotFoundError
from dualgap.protocol.default_gap import NOMINAL_GAP
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import ENDLESS_OPTIONS


@pytest.fixture
def submit_job(shared_client, unique_name):
    """The submitted jobs stay queued behind an endless one with a higher priority."""

    def submit_job(suffix, **options):
        options = create_job_options(unique_name, unique_name, f"{unique_name}-{suffix}", **options)
        return shared_client.submit_job(options, attach=True)

    blocker = f"{unique_name}-blocker"
    shared_client.import_matrix(blocker, *create_problem())
    options = create_job_options(blocker, blocker, blocker, priority=1, **ENDLESS_OPTIONS)
    shared_client.submit_job(options)
    yield submit_job
    for job in reversed(shared_client.list_jobs()):
        if job.is_active and job.options.model in (unique_name, blocker):
            shared_client.cancel_job(job.options.job_id)


@pytest.mark.parametrize("suffix", ["first", "second"])
def test_default_gap_does_not_attach_to_a_given_one(shared_client, submit_job, unique_name, suffix):
    matrix, labels = create_problem()
    shared_client.import_matrix(unique_name, matrix, 0.01 * labels)
    submit_job("first", loss="squared", gap=NOMINAL_GAP)
    with pytest.raises(ConflictError):
        submit_job(suffix, loss="squared")


@pytest.mark.parametrize("options", ["--features 3 --max-invalid-rows 10", "--features 20"])
def test_training_does_not_attach_after_its_file_was_read_differently(
    shared_cluster, submit_job, tmp_path, unique_name, options
):
    def run_command(command):
        assert main([*command.split(), "--cluster", shared_cluster.url]) == 0

    path = tmp_path / "rows.svm"
    path.write_text("1 1:1\n0 2:1\n" * 10 + "1 5:1\n")
    run_command(f"import {path} --dataset {unique_name} {options}")
    assert submit_job("first").options == submit_job("second").options
    run_command(f"dataset delete {unique_name}")
    run_command(f"import {path} --dataset {unique_name}")
    with pytest.raises(ConflictError, match="has the active job"):
        submit_job("third")


@pytest.mark.parametrize(
    "options", ["--time-resolution 1d", "--time-column received", "--string-columns slot"]
)
def test_job_id_is_refused_for_the_same_file_with_other_read_options(
    shared_cluster, tmp_path, unique_name, options, capsys
):
    path = tmp_path / "log.csv"
    lines = [f"{index % 2},{index % 3},2026-01-01,2026-01-02\n" for index in range(20)]
    path.write_text("label,slot,time,received\n" + "".join(lines))
    command = (
        f"train {path} --model {unique_name} --job-id {unique_name} --warm-start "
        f"--feature-columns slot --time-column time --cluster {shared_cluster.url}"
    ).split()
    assert [main(command), main(command), main([*command, *options.split()])] == [0, 0, 2]
    assert "exists with datasets" in capsys.readouterr().err


@pytest.mark.parametrize("deleted_suffix", ["", "-holdout"])
def test_training_does_not_attach_after_its_dataset_was_deleted(
    shared_client, submit_job, unique_name, deleted_suffix
):
    matrix, labels = create_problem()
    shared_client.import_matrix(unique_name, matrix, labels)
    shared_client.import_matrix(f"{unique_name}-holdout", matrix[::-1], labels[::-1])
    options = {"loss": "squared", "l2": [0.1, 1.0], "validation_dataset": f"{unique_name}-holdout"}
    assert submit_job("first", **options).options == submit_job("second", **options).options
    shared_client.delete_dataset(unique_name + deleted_suffix)
    with pytest.raises(NotFoundError, match="does not exist"):
        submit_job("third", **options)
