"""Names that are not valid UTF-8, as a shell or a file system can produce them."""

import os

import pytest

from dualgap import create_job_options
from dualgap.cli.main import main
from dualgap.errors import InvalidInputError
from tests.coordinator.web.helpers import send_request

INVALID_NAME = os.fsdecode(b"caf\xe9")


def test_client_refuses_invalid_names(shared_client, unique_name):
    calls = [
        lambda: shared_client.get_version(INVALID_NAME),
        lambda: shared_client.get_dataset(INVALID_NAME),
        lambda: shared_client.cancel_job(INVALID_NAME),
        lambda: shared_client.submit_job(create_job_options(unique_name, INVALID_NAME)),
        lambda: shared_client.import_files(unique_name, INVALID_NAME, on_workers=True),
        lambda: shared_client.import_matrix(unique_name, [[1], [2]], [0, 1], name=INVALID_NAME),
    ]
    for call in calls:
        with pytest.raises(InvalidInputError, match=r"caf\\udce9.* is not valid UTF-8"):
            call()


@pytest.mark.parametrize("arguments", [["train", "rows", "--output"], ["certs", "--directory"]])
def test_command_refuses_an_invalid_path_before_any_work(arguments, tmp_path, capsys):
    assert main([*arguments, str(tmp_path / INVALID_NAME)]) == 2
    assert "is not valid UTF-8" in capsys.readouterr().err
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("path", ["models/caf%E9/versions/1/weights", "jobs/caf%E9"])
def test_http_api_reports_an_invalid_name_as_unknown(shared_cluster, path):
    assert send_request("GET", f"{shared_cluster.url}/v1/{path}").status == 404
