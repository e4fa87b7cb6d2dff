"""Earlier releases trained sampled negatives with weights, and this one uses offsets."""

import numpy as np
import pytest

from tests.client.problems import assert_logistic_certificate
from tests.compatibility.stored_clusters import RELEASE_DIRECTORY, open_copy, read_rows


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_stored_version_keeps_its_objective_and_a_warm_start_has_the_new_one(release, tmp_path):
    directory = RELEASE_DIRECTORY.with_name(release)
    matrix, labels = read_rows(directory)
    with open_copy(directory, tmp_path) as client:
        assert client.audit_version("sampled").mismatches == []
        client.train_model("sampled", "sampled", warm_start=True)
        assert client.audit_version("sampled").mismatches == []
        model = client.download_model("sampled")
    assert_logistic_certificate(model, matrix, labels, np.ones(len(labels)), np.log(2))
