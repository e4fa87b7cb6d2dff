"""The example scripts recognize the jobs of release 0.2.0, which have no partition digests."""

import os
import subprocess
import sys
from pathlib import Path

from dualgap import Client
from tests.compatibility.test_fixtures import read_rows, start_copy

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures" / "0.2.0"
SCRIPT_PATH = Path(__file__).parents[2] / "examples" / "run_state.py"


def test_job_of_an_earlier_release_is_reused_until_its_rows_change(tmp_path):
    def get_job_id():
        command = [sys.executable, SCRIPT_PATH, "job-id", "finished-cold", "rows"]
        environment = os.environ | {"DUALGAP_CLUSTER": cluster.url}
        return subprocess.check_output(command, env=environment, text=True).strip()

    with start_copy(FIXTURE_DIRECTORY, tmp_path) as cluster, Client(cluster.urls) as client:
        assert get_job_id() == "finished-cold"
        matrix, labels = read_rows(FIXTURE_DIRECTORY)
        client.delete_dataset("rows")
        client.import_matrix("rows", matrix, 1 - labels)
        assert get_job_id() == "finished-cold+2"
