"""The rounding errors of an audit do not fail a correct version."""

import numpy as np
import pytest


def test_audit_accepts_an_objective_of_zero(shared_client, unique_name):
    client, name = shared_client, unique_name
    client.import_matrix(name, np.arange(1.0, 101)[:, None], np.zeros(100))
    client.train_model(name, name, loss="squared")
    assert not client.audit_version(name).mismatches


@pytest.mark.parametrize("seed", range(2))
def test_audit_accepts_tolerances_of_rows_without_sentinels(shared_client, unique_name, seed):
    client, name, generator = shared_client, unique_name, np.random.default_rng(seed)
    for row_count, sentinel_count, gap in (1100, 200, 1e-2), (200, 0, 3e-5):
        matrix = generator.normal(size=(row_count, 4)).round(3)
        labels = (matrix[:, 3] + 0.005 * generator.normal(size=row_count)).round(3)
        matrix[generator.choice(row_count, sentinel_count), :3] = -(2.0**63)
        client.import_matrix(name, matrix, labels, name=str(row_count))
        client.train_model(name, name, loss="squared", l2=1e-6, gap=gap, warm_start=True)
    assert not client.audit_version(name).mismatches
