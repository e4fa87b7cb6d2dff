"""What progress lines, metrics and errors say about models that have diverged."""

import json
import subprocess

import pytest
from prometheus_client import generate_latest

from dualgap.cli.progress import JobProgress
from dualgap.coordinator.web.metrics import (
    CommittedState,
    Snapshot,
    SnapshotGauges,
)
from dualgap.errors import NotCertifiedError
from dualgap.protocol.records import ModelRecord, Root
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import parse_metrics
from tests.helpers import DUALGAP_COMMAND

# With this penalty, the starting weights have far more than twice the constant model's objective.
WARM_OPTIONS = {"l2": 10.0, "warm_start": True}


@pytest.fixture
def earlier_version(shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    return shared_client.train_model(unique_name, unique_name)


def compute_gap_metric(job):
    root = Root(models={job.options.model: ModelRecord()})
    gauges = SnapshotGauges(Snapshot(None, CommittedState(root, [job], None), 0), is_leader=True)
    return parse_metrics(generate_latest(gauges))["dualgap_job_gap", job.options.model]


def test_progress_and_metric_show_an_unpublished_gap(shared_client, earlier_version):
    client, name = shared_client, earlier_version.model
    with pytest.raises(NotCertifiedError):
        client.train_model(name, name, job_id=name, max_rounds=1, **WARM_OPTIONS)
    status = client.get_job(name)
    model = status.rounds[-1].version
    assert model.version == 0
    assert compute_gap_metric(status.job) == model.gap
    line = JobProgress().summarize_status(status)
    assert f"gap {model.gap:.2e}" in line and "unpublished" in line
    version = client.train_model(name, name, **WARM_OPTIONS)
    status = client.get_job(version.job)
    assert compute_gap_metric(status.job) == version.gap
    assert "unpublished" not in JobProgress().summarize_status(status)


def test_warm_start_without_a_version_says_so(
    shared_cluster, shared_client, earlier_version, tmp_path
):
    name, output_path = earlier_version.model, tmp_path / "model.npz"
    command = [*DUALGAP_COMMAND, "train", f"--cluster={shared_cluster.urls[0]}", "--json"]
    command += [f"--dataset={name}", f"--model={name}", f"--output={output_path}"]
    command += ["--warm-start", "--l2=10", "--max-rounds=1"]
    result = subprocess.run(command, capture_output=True, text=True)
    fields = json.loads(result.stdout)
    assert result.returncode == 3 and not output_path.exists()
    assert (fields["version"], fields["gap"], fields["output"]) == (None, None, None)
    assert shared_client.get_version(name, "latest") == earlier_version
    assert "an earlier job" in result.stderr and "was not published" in result.stderr
