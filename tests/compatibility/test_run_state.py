"""The example scripts recognize the jobs of release 0.2.0, which have no partition digests."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from sklearn.datasets import dump_svmlight_file

from dualgap import Client, LocalCluster
from tests.compatibility.client_process import ClientProcess
from tests.compatibility.releases import extract_release
from tests.compatibility.stored_clusters import read_rows, start_copy

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures" / "0.2.0"
SCRIPT_PATH = Path(__file__).parents[2] / "examples" / "run_state.py"


def get_job_id(cluster):
    command = [sys.executable, SCRIPT_PATH, "job-id", "finished-cold", "rows"]
    environment = os.environ | {"DUALGAP_CLUSTER": cluster.url}
    return subprocess.check_output(command, env=environment, text=True).strip()


def test_job_of_an_earlier_release_is_reused_until_its_rows_change(tmp_path):
    with start_copy(FIXTURE_DIRECTORY, tmp_path) as cluster, Client(cluster.urls) as client:
        assert get_job_id(cluster) == "finished-cold"
        matrix, labels = read_rows(FIXTURE_DIRECTORY)
        client.delete_dataset("rows")
        client.import_matrix("rows", matrix, 1 - labels)
        assert get_job_id(cluster) == "finished-cold+2"


def test_job_of_an_earlier_release_is_obsolete_after_that_release_replaced_its_rows(
    tmp_path, cache
):
    matrix, labels = read_rows(FIXTURE_DIRECTORY)
    path = tmp_path / "corrected.libsvm"
    dump_svmlight_file(matrix, 1 - labels, str(path), zero_based=False)
    python_command = extract_release("0.2.0", cache)
    directory = shutil.copytree(FIXTURE_DIRECTORY / "cluster", tmp_path / "cluster")
    start_arguments = "-m", "dualgap", "cluster", "start", f"--directory={directory}"
    with LocalCluster(directory) as cluster:
        subprocess.run([*python_command, *start_arguments], check=True)
        with ClientProcess(python_command, cluster.urls) as old_client:
            for job in old_client.call_method("list_jobs"):
                old_client.call_method("wait_for_job", job["options"]["job_id"])
            old_client.call_method("delete_dataset", "rows")
            old_client.call_method("import_files", "rows", path)
    with LocalCluster.start(directory, None) as cluster:
        assert get_job_id(cluster) == "finished-cold+2"


def test_job_of_an_earlier_release_is_reused_after_its_export_was_loaded(tmp_path):
    with start_copy(FIXTURE_DIRECTORY, tmp_path) as cluster, Client(cluster.urls) as client:
        (model,) = (
            job.options.model for job in client.list_jobs() if job.options.job_id == "finished-cold"
        )
        versions = {
            (item.model, item.job): item.version
            for item in client.list_versions()
            if item.certified
        }
        client.export_model(model, tmp_path / "model.npz", versions[model, "finished-cold"])
        client.upload_model(model, tmp_path / "model.npz")
        assert get_job_id(cluster) == "finished-cold"
