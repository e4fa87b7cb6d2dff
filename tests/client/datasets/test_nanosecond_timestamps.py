import numpy as np

from dualgap import create_job_options


def test_regression_on_nanoseconds_certifies_and_passes_its_audit(shared_client, unique_name):
    client, name, generator = shared_client, unique_name, np.random.default_rng(0)
    for index in range(3):
        if index < 2:  # The last warm start has no new rows.
            factors = generator.random((100_000, 2))
            matrix = np.c_[1.7e18 + 2.6e15 * factors[:, 0], factors[:, 1] < 0.3]
            labels = factors.sum(axis=1) + generator.normal(size=len(factors))
            client.import_matrix(name, matrix, labels, name=f"part-{index}")
        options = create_job_options(name, name, loss="squared", warm_start=True, max_rounds=100)
        client.submit_job(options)
        assert client.wait_for_job(options.job_id).state == "certified"
        assert client.audit_version(name, on_workers=bool(index)).is_match
