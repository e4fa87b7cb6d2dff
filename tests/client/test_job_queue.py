"""Priorities, and jobs that select their penalties on a validation dataset."""

import numpy as np
import pytest

from dualgap import Client, LocalCluster, create_job_options
from dualgap.errors import InvalidInputError, NotCertifiedError, NotFoundError
from dualgap.protocol.views import describe_job
from tests.client.problems import compute_objective, create_problem
from tests.helpers import wait_until

PENALTIES = ["0.1/n", "100/n", "3/n", "1000/n"]
ENDLESS = {"gap": 1e-30, "method": "cocoa+", "l2": 1e-9}
TRAINING_ROWS, HOLDOUT_ROWS = create_problem(200, 60), create_problem(2000, 60, seed=1)


def import_datasets(client, name):
    client.import_matrix(name, *TRAINING_ROWS)
    client.import_matrix(f"{name}-holdout", *HOLDOUT_ROWS)
    return f"{name}-holdout"


def compute_holdout_loss(model):
    return compute_objective(*HOLDOUT_ROWS, model.weights, model.intercept, "logistic", 0, 0)


def test_higher_priority_suspends_a_job_that_later_resumes(shared_client, unique_name):
    client, name = shared_client, unique_name
    client.import_matrix(name, *TRAINING_ROWS)
    client.submit_job(create_job_options(name, name, name, **ENDLESS))
    try:
        wait_until(lambda: client.get_job(name).job.round_count > 3)
        assert client.train_model(f"{name}-equal", name).certified
        assert client.get_job(name).job.queued_seconds == 0
        urgent = create_job_options(f"{name}-urgent", name, f"{name}-urgent", priority=1, **ENDLESS)
        client.submit_job(urgent)
        max_round_count = client.get_job(name).job.round_count + 1
        wait_until(lambda: client.get_job(name).job.wait_reason)
        urgent_count = client.get_job(urgent.job_id).job.round_count
        wait_until(lambda: client.get_job(urgent.job_id).job.round_count > urgent_count + 5)
        job = client.get_job(name).job
        assert (job.state, job.wait_reason.partition(":")[0]) == ("queued", "higher priority")
        round_count = job.round_count
        assert round_count <= max_round_count
        client.cancel_job(urgent.job_id)
        wait_until(lambda: client.get_job(name).job.round_count > round_count + 1)
        status = client.get_job(name)
        assert status.job.state == "running"
        assert [record.round for record in status.rounds[-2:]] == [
            status.job.round_count - 1,
            status.job.round_count,
        ]
        fields = describe_job(status.job)
        assert 0 < fields["queued_seconds"] < status.job.elapsed_seconds
        assert fields["train_seconds"] == status.job.elapsed_seconds - fields["queued_seconds"]
    finally:
        client.cancel_job(name)
    assert client.audit_version(name).is_match


def test_best_candidate_is_the_only_published_version(tmp_path):
    with (
        LocalCluster.start(None, 2, coordinator_count=2) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        holdout, expected_losses = import_datasets(client, "rows"), {}
        for l2 in PENALTIES:
            client.train_model("single", "rows", l2=l2, gap=1e-9)
            expected_losses[l2] = compute_holdout_loss(client.download_model("single"))
        served = client.promote_version("ctr", "single")
        options = {"l2": PENALTIES, "validation_dataset": holdout, "gap": 1e-9}
        client.submit_job(create_job_options("ctr", "rows", "path", **options))
        for dataset in ("rows", holdout):
            client.delete_dataset(dataset)
        killed_ids, read_manifests = [], set()

        def read_and_kill_leader(status):
            read_manifests.add(client.get_version("ctr", "latest").manifest)
            if status.job.candidate_index and not killed_ids:
                killed_ids.append(client.get_status().leader)
                cluster.kill_nodes(killed_ids)

        job = client.wait_for_job("path", read_and_kill_leader)
        assert job.state == "certified"
        assert [item.l2 for item in job.candidates] == ["1000/n", "100/n", "3/n", "0.1/n"]
        losses = {item.l2: item.holdout_loss for item in job.candidates}
        assert losses == pytest.approx(expected_losses, rel=1e-3)
        assert min(losses, key=losses.get) == "3/n"
        assert job.round_count == sum(item.rounds for item in job.candidates)
        manifests = [version.manifest for version in client.list_versions("ctr")]
        assert manifests == [served.manifest, job.evaluated_version.manifest]
        assert read_manifests == set(manifests)
        assert job.evaluated_version.version == 2
        assert compute_holdout_loss(client.download_model("ctr")) == pytest.approx(losses["3/n"])
        assert client.audit_version("ctr").is_match
        assert client.submit_job(create_job_options("ctr", "rows", "path", **options)).candidates


def test_job_whose_candidate_fails_publishes_nothing(shared_client, unique_name):
    holdout = import_datasets(shared_client, unique_name)
    with pytest.raises(NotCertifiedError, match="max_rounds=3"):
        shared_client.train_model(
            unique_name,
            unique_name,
            l2=np.array([1e6, 1e-9]),
            validation_dataset=holdout,
            max_rounds=3,
        )
    with pytest.raises(NotFoundError):
        shared_client.get_version(unique_name, "latest")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"l2": [1, 2]}, "needs a validation dataset"),
        ({"l2": [1, 2], "validation_dataset": "rows"}, "both train and validate"),
        ({"l1": [0, 1], "l2": [0, 1], "validation_dataset": "holdout"}, "l1 = l2 = 0"),
        ({"l2": [1, "x"], "validation_dataset": "holdout"}, "l2 'x' is invalid"),
        ({"l2": [], "validation_dataset": "holdout"}, "l2"),
        ({"l1": [1] * 11, "l2": [1] * 10, "validation_dataset": "holdout"}, "110"),
        ({"half_life": 0}, "half_life"),
        ({"priority": 2**64}, "priority"),
    ],
)
def test_invalid_options_are_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        create_job_options("model", "rows", **options)
