import contextlib
import json
import os
import pty
import subprocess
import sys

import pytest

from dualgap import load_model
from dualgap.protocol.api import TEMPORARY_DATASET_PREFIX
from dualgap.protocol.views import estimate_seconds_left
from tests.client.problems import write_partitions
from tests.helpers import DUALGAP_COMMAND

JSON_FIELDS = {"job", "model", "version", "certified", "gap", "primal", "dual", "rounds"} | {
    "train_seconds",
    "import_seconds",
    "bytes_sent",
}


def list_temporary_datasets(client):
    return [name for name in client.list_datasets() if name.startswith(TEMPORARY_DATASET_PREFIX)]


def test_temporary_cluster_writes_model_and_shows_progress_on_terminal(tmp_path):
    write_partitions(tmp_path / "rows", 3)
    (tmp_path / "temporary").mkdir()
    controller, terminal = pty.openpty()
    environment = os.environ | {
        "TMPDIR": str(tmp_path / "temporary"),
        "TERM": "xterm",
        "COLUMNS": "100",
        "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
    }
    with subprocess.Popen(
        [*DUALGAP_COMMAND, "train", "rows", "--json"],
        cwd=tmp_path,
        env=environment,
        stdout=subprocess.PIPE,
        stderr=terminal,
    ) as process:
        os.close(terminal)
        display = b""
        with open(controller, "rb", buffering=0) as stream, contextlib.suppress(OSError):
            while chunk := stream.read(4096):
                display += chunk
        fields = json.load(process.stdout)
    assert process.returncode == 0
    assert fields.keys() >= JSON_FIELDS and fields["bytes_sent"] > 0
    assert b"\x1b[" in display and f"gap {fields['gap']:.2e}  workers 1".encode() in display
    assert load_model(tmp_path / "model.npz").metadata.certificate.gap == fields["gap"]
    assert not list((tmp_path / "temporary").iterdir())


def test_repeated_job_id_attaches_and_leaves_no_dataset(
    run_on_cluster, shared_client, tmp_path, unique_name
):
    write_partitions(tmp_path / "rows", 2)
    options = f"--model {unique_name} --job-id {unique_name} --json"
    first = run_on_cluster(f"train rows {options}").fields
    second = run_on_cluster(f"train rows {options}").fields
    assert (second["version"], second["gap"]) == (first["version"], first["gap"])
    assert shared_client.download_model(unique_name).metadata.row_count == 400
    run_on_cluster(f"train rows {options} --l2 0.5", exit_status=2)
    run_on_cluster(f"train rows/part-0.libsvm {options}", exit_status=2)
    assert not list_temporary_datasets(shared_client)
    assert not (tmp_path / "model.npz").exists()


def test_no_wait_exits_after_the_submission(run_on_cluster, shared_client, tmp_path, unique_name):
    write_partitions(tmp_path / "rows", 2)
    command = f"train rows --model {unique_name} --no-wait --json"
    job_id = run_on_cluster(f"{command} --method cocoa+ --l2 1e-9 --gap 1e-30").fields["job"]
    try:
        (job,) = [
            item for item in run_on_cluster("status --json").fields["jobs"] if item["id"] == job_id
        ]
        assert job["workers"] >= 1
        assert not list_temporary_datasets(shared_client)
    finally:
        assert shared_client.cancel_job(job_id).state == "cancelled"
    run_on_cluster(f"{command} --output model.npz", exit_status=2)
    assert shared_client.wait_for_job(run_on_cluster(command).fields["job"]).state == "certified"


def test_file_that_is_also_in_dataset_counts_once(run_on_cluster, tmp_path, unique_name):
    write_partitions(tmp_path / "rows", 3)
    run_on_cluster(f"import rows/part-0.libsvm --dataset {unique_name}")
    run_on_cluster(f"train rows --dataset {unique_name} --model {unique_name} --output model.npz")
    assert load_model("model.npz").metadata.row_count == 600


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ("", "no input"),
        ("missing", "missing"),
        ("rows invalid", "invalid, line 2"),
        ("rows --l1 0 --l2 0", "l1 = l2 = 0"),
        ("rows --l2 ten", "'ten'"),
        ("rows --gap 0", "gap=0"),
        (f"rows --max-rounds {10**20}", "max_rounds="),
        (f"rows --expected-partitions {10**20}", "expected_partitions="),
        ("empty", "empty: "),
        ("invalid --output invalid", "overwrite"),
        ("rows --output rows/../rows/part-1.libsvm", "overwrite"),
        ("rows --output model.pmml", "the suffix '.pmml' names no model format"),
        ("rows --features 5", "--features"),
        ("rows --expected-partitions 3", "expected_partitions=3"),
        ("rows --model a/b", "'a/b'"),
        ("rows --output missing/model.npz", "--output"),
        ("rows --workers 2 --warm-start", "require --cluster"),
        ("rows --workers 0", "worker"),
        ("--dataset missing", "'missing'"),
        ("--dataset any --negative-sampling-rate 0.1", "negative_sampling_rate"),
        ("--dataset any --index-base 0", "index_base"),
    ],
)
def test_invalid_input_is_refused(
    run_on_cluster, shared_client, tmp_path, arguments, expected_message
):
    write_partitions(tmp_path / "rows", 2)
    (tmp_path / "invalid").write_text("1 1:1\n0 2:x\n")
    (tmp_path / "empty").touch()
    job_count = len(shared_client.list_jobs())
    assert expected_message in run_on_cluster(f"train {arguments}", exit_status=2).stderr
    assert len(shared_client.list_jobs()) == job_count
    assert not list_temporary_datasets(shared_client)


def test_demo_kills_workers_and_passes_audit(run_command):
    fields = run_command("demo --rows 100000 --json").fields
    assert fields["certified"] and fields["audit"]["match"]
    assert len(fields["killed_workers"]) == 3


def test_time_left_extrapolates_linear_convergence():
    assert estimate_seconds_left([(0, 1), (2, 0.1), (4, 0.01)], 1e-4) == pytest.approx(4)
    assert estimate_seconds_left([(0, 1), (2, 1), (4, 1)], 1e-4) is None
    assert estimate_seconds_left([(0, 0.0)], 1e-4) == 0
