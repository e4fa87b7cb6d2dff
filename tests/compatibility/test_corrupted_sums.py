"""No job inherits the wrong column sums that a worker of commit f43e12c has committed."""

from pathlib import Path

import pytest

from tests.compatibility.stored_clusters import ACTIVE_MODELS, assert_certificate, open_copy

DIRECTORY = Path(__file__).parent / "corrupted"


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with open_copy(DIRECTORY, tmp_path_factory.mktemp("corrupted")) as client:
        yield client


def test_warm_start_recomputes_the_sums(client):
    assert "sums differ" in str(client.audit_version("finished").mismatches)
    for l2 in ("30/n", "20/n"):
        version = client.train_model("finished", "rows", l2=l2, warm_start=True)
        assert_certificate(client, DIRECTORY, version)


@pytest.mark.parametrize("name", ACTIVE_MODELS)
def test_active_job_recomputes_the_sums(client, name):
    assert client.wait_for_job(name).state == "certified"
    assert_certificate(client, DIRECTORY, client.get_version(name))
