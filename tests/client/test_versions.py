"""Versions that retention has removed, and warm starts on other labels."""

import pytest

from dualgap import Client
from dualgap.errors import CollectedError, NotCertifiedError
from tests.client.primal_bounds import require_tight_primal
from tests.client.problems import compute_objective, create_problem


def test_download_of_collected_version_is_not_retried(shared_cluster, shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    with pytest.raises(NotCertifiedError, match="max_rounds"):
        shared_client.train_model(
            unique_name, unique_name, loss="hinge", l2="0.17/n", gap=1e-11, max_rounds=20
        )
    with Client(shared_cluster.urls) as client, pytest.raises(CollectedError, match="retained"):
        client.download_model(unique_name, 1)


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_warm_start_is_certified_when_retained_rows_change_class(shared_client, unique_name, loss):
    """Label 1 is positive beside label 0, and negative beside label 2."""
    matrix, labels = create_problem()
    datasets = [f"{unique_name}-{label}" for label in range(3)]
    for label, dataset in enumerate(datasets):
        is_selected = labels == label % 2
        shared_client.import_matrix(dataset, matrix[is_selected], [label] * is_selected.sum())
    options = {"loss": loss, "l2": 0.01}
    first = shared_client.train_model(unique_name, datasets[:2], **options)
    second = shared_client.train_model(unique_name, datasets[1:], warm_start=True, **options)
    model = shared_client.download_model(unique_name)
    primal = compute_objective(matrix, 2 - labels, model.weights, model.intercept, loss, 0, 0.01)
    assert model.metadata.class_labels == (1, 2)
    require_tight_primal(shared_client, second, primal)
    assert second.dual <= first.primal  # Exchanging the classes leaves the optimum unchanged.
    assert shared_client.audit_version(unique_name).is_match
