"""Runs examples/ as a scheduler and a serving process would."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pandas
import pytest
from scipy.special import logit
from sklearn.metrics import log_loss

from dualgap import Client, LocalCluster, ModelReader, create_job_options, load_model, predict_table
from dualgap.errors import LostRecordError, NotCertifiedError
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import ENDLESS_OPTIONS
from tests.files.object_stores import bucket as bucket
from tests.helpers import EXAMPLES, wait_until


@pytest.fixture
def environment(shared_cluster, tmp_path):
    launcher = tmp_path / "dualgap"
    launcher.write_text(f'#!/bin/sh\nexec {shlex.quote(sys.executable)} -m dualgap "$@"\n')
    launcher.chmod(0o755)
    search_path = [str(tmp_path), str(Path(sys.executable).parent), os.environ["PATH"]]
    return os.environ | {"PATH": ":".join(search_path), "DUALGAP_CLUSTER": shared_cluster.url}


@pytest.fixture
def run_program(environment):
    def run_program(*command, exit_status=0):
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        assert result.returncode == exit_status, result.stderr

    return run_program


def remove_last_row(path):
    path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:-1]))


def test_pipeline_releases_its_best_candidate_once(
    bucket,
    environment,
    run_program,
    shared_cluster,
    shared_client,
    tmp_path,
):
    logs, holdout, backup = tmp_path / "logs", tmp_path / "holdout.tsv", tmp_path / "bids.npz"
    run_program(sys.executable, EXAMPLES / "write_logs.py", logs, "5")
    (logs / "hour-0004.tsv").rename(holdout)
    with (logs / "hour-0003.tsv").open("a") as file:
        file.write("a truncated row\n")
    variables = {name: environment[name] for name in ("PATH", "DUALGAP_CLUSTER")}
    environment.clear()
    environment.update(bucket.environment | variables)
    window = f"s3://logs/window{bucket.query}"
    upload = "import pyarrow.fs, sys; pyarrow.fs.copy_files(*sys.argv[1:])"
    run_program(sys.executable, "-c", upload, logs, window)
    for _ in range(2):
        run_program(EXAMPLES / "pipeline.sh", "first", window, holdout, backup)
    (released,) = shared_client.list_versions("bids")
    assert released.pinned
    assert len(shared_client.list_versions("bids-staging")) == 1
    candidates = shared_client.get_job(released.job).job.candidates

    model, table = load_model(backup), pandas.read_csv(holdout, sep="\t")
    weight_sum = 5000 * sum(2 ** (-age / 12) for age in range(4))
    assert model.metadata.weight_sum == pytest.approx(weight_sum)
    assert len(model.metadata.specification.hashing.crosses) == 2
    loss = log_loss(table.clicked, predict_table(table, model))
    assert loss == pytest.approx(min(candidate.holdout_loss for candidate in candidates))
    shared_client.upload_model("bids-restored", backup)
    row = table.iloc[0].to_dict()
    with ModelReader(shared_cluster.url, "bids-restored") as reader:
        low, high = (logit(reader.predict_row(row | {"position_bias": bias})) for bias in (0, 1))
    assert high - low == pytest.approx(1)

    remove_last_row(holdout)
    run_program(EXAMPLES / "pipeline.sh", "first", window, holdout, backup)
    assert shared_client.get_version("bids").job != released.job
    absent_path = tmp_path / "absent"
    run_program(EXAMPLES / "pipeline.sh", "failed", absent_path, holdout, backup, exit_status=2)
    run_program(EXAMPLES / "pipeline.sh", "second", window, holdout, backup)
    expected = shared_client.list_versions("bids")
    for run_id in ("first", "failed"):
        run_program(EXAMPLES / "pipeline.sh", run_id, window, holdout, backup)
    assert shared_client.list_versions("bids") == expected
    (tmp_path / "bids-runs.txt").unlink()
    run_program(EXAMPLES / "pipeline.sh", "first", window, holdout, backup)
    assert shared_client.list_versions("bids") == expected and expected[-1].job == "bids-second"


def test_pipeline_continues_when_the_holdout_is_the_first_to_have_a_column(
    run_program, shared_client, tmp_path, unique_name
):
    script = shutil.copytree(EXAMPLES, tmp_path / "examples") / "pipeline.sh"
    # On a holdout without the column, 3/n ties with 10/n within their gaps, and fails the gate.
    text = script.read_text().replace("3/n,10/n,30/n", "30/n,60/n,100/n")
    script.write_text(text.replace("bids", unique_name))
    run_program(sys.executable, EXAMPLES / "write_logs.py", tmp_path, "5")
    paths, backup = sorted(tmp_path.glob("hour-*.tsv")), tmp_path / "model.npz"
    tables = [pandas.read_csv(path, sep="\t") for path in paths]
    for hour in 0, 2:  # It also returns after an outage as long as the window.
        tables[hour] = tables[hour].drop(columns="country")
        tables[hour].to_csv(paths[hour], sep="\t", index=False)
    for hour in range(4):
        run_program(script, f"run-{hour}", paths[hour], paths[hour + 1], backup)
        model, holdout = load_model(backup), tables[hour + 1]
        candidates = shared_client.get_job(model.metadata.job).job.candidates
        expected = log_loss(holdout.clicked, predict_table(holdout, model))
        assert min(candidate.holdout_loss for candidate in candidates) == pytest.approx(expected)
    assert "country" in model.metadata.specification.get_column_types()


def test_sliding_window_from_raw_logs_to_rollback(
    run_program, environment, shared_client, tmp_path
):
    logs = tmp_path / "logs"

    def retrain_model(hour_count, min_auc, exit_status=0):
        run_program(sys.executable, EXAMPLES / "write_logs.py", logs, str(hour_count))
        for path in sorted(logs.glob("hour-*"))[:4]:  # Only the first holdout has devices.
            path.write_text(re.sub(r"device-\d+", "", path.read_text()))
        run_program(EXAMPLES / "retrain.sh", logs, "4h", str(min_auc), exit_status=exit_status)

    retrain_model(hour_count=5, min_auc=0.6)
    with subprocess.Popen(
        [sys.executable, EXAMPLES / "serve.py"],
        env=environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as server:

        def score_requests(path=logs / "hour-0004.tsv"):
            print(path, file=server.stdin, flush=True)
            return json.loads(server.stdout.readline())

        empty_path = logs / "_empty.tsv"
        empty_path.touch()
        assert score_requests(empty_path) == {"version": 1, "mean_probability": None}
        first = score_requests()
        assert first["version"] == 1

        retrain_model(hour_count=6, min_auc=0.99, exit_status=1)
        assert shared_client.get_version("hourly").version == 1
        retrain_model(hour_count=6, min_auc=0.6)
        names = [
            Path(part.name).stem for part in shared_client.get_dataset("hourly-window").partitions
        ]
        assert names == [f"hour-000{hour}" for hour in (1, 2, 3, 4)]
        cold, warm = (
            job for job in shared_client.list_jobs() if job.options.model == "hourly-staging"
        )
        assert warm.warm_start_version == cold.evaluated_version.version
        wait_until(lambda: score_requests()["version"] == 2)
        assert score_requests()["mean_probability"] != first["mean_probability"]

        run_program("dualgap", "promote", "--model", "hourly", "--from", "hourly:1")
        wait_until(lambda: score_requests() == first | {"version": 3})

    retrain_model(hour_count=0, min_auc=0.6)
    shared_client.delete_model("hourly-staging")
    retrain_model(hour_count=0, min_auc=0.6)
    holdout = (logs / "hour-0005.tsv").rename(tmp_path / "withdrawn.tsv")
    job_count = len(shared_client.list_jobs())
    retrain_model(hour_count=0, min_auc=0.6, exit_status=1)
    assert len(shared_client.list_jobs()) == job_count
    holdout.rename(logs / "hour-0005.tsv")
    assert shared_client.get_version("hourly").version == 3
    remove_last_row(logs / "hour-0003.tsv")
    retrain_model(hour_count=0, min_auc=0.6)
    assert shared_client.download_model("hourly").metadata.row_count == 4 * 5000 - 1
    shared_client.delete_model("hourly-staging")
    retrain_model(hour_count=0, min_auc=0.6)
    assert shared_client.get_version("hourly").version == 4


@pytest.mark.parametrize("model", ["hourly", "bids"])
def test_repeated_run_replaces_lost_weights(environment, run_program, tmp_path, model):
    logs, holdout = tmp_path / "logs", tmp_path / "holdout.tsv"
    run_program(sys.executable, EXAMPLES / "write_logs.py", logs, "4")
    command, datasets = (EXAMPLES / "retrain.sh", logs), ["hourly-window"]
    if model == "bids":
        (logs / "hour-0003.tsv").rename(holdout)
        command = EXAMPLES / "pipeline.sh", "first", logs, holdout, tmp_path / "bids.npz"
        datasets = ["bids", "bids-holdout"]
    with (
        LocalCluster.start(tmp_path / "cluster", 1) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        environment["DUALGAP_CLUSTER"] = cluster.url
        run_program(*command)
        cluster.kill_nodes(["server-0"])
        (server_directory,) = tmp_path.glob("cluster/**/server-0")
        shutil.rmtree(server_directory)
        run_program("dualgap", "node", "declare-lost", "server-0")
        cluster.restart_nodes(["server-0"])
        with pytest.raises(LostRecordError):
            client.download_model(model)
        for dataset in datasets:
            client.delete_dataset(dataset)
        # A new leader reports a missing blob as unavailable until it has discovered all servers.
        wait_until(lambda: subprocess.run(command, env=environment).returncode != 4)
        assert client.download_model(model).metadata.version == 2
        run_program(*command)
        assert client.get_version(model).version == 2


def test_job_id_changes_after_an_uncertified_job(environment, shared_client, unique_name):
    def get_job_id():
        command = [sys.executable, EXAMPLES / "run_state.py", "job-id", unique_name, unique_name]
        return subprocess.check_output(command, env=environment, text=True).strip()

    shared_client.import_matrix(unique_name, *create_problem())
    with pytest.raises(NotCertifiedError):
        shared_client.train_model(unique_name, unique_name, job_id=get_job_id(), max_rounds=1)
    assert (
        shared_client.train_model(unique_name, unique_name, job_id=get_job_id()).job == get_job_id()
    )


@pytest.mark.parametrize(("is_released", "expected_suffix"), [(False, ""), (True, "+3")])
def test_restored_rows_get_a_new_job_if_other_rows_were_released_since(
    environment, shared_client, unique_name, is_released, expected_suffix
):
    def train_model(row_count):
        shared_client.import_matrix(unique_name, matrix[:row_count], labels[:row_count])
        command = [sys.executable, EXAMPLES / "run_state.py", "job-id", unique_name, unique_name]
        job_id = subprocess.check_output(command, env=environment, text=True).strip()
        shared_client.train_model(unique_name, unique_name, job_id=job_id)
        shared_client.delete_dataset(unique_name)
        return job_id

    matrix, labels = create_problem()
    train_model(200)
    shared_client.promote_version(f"{unique_name}-served", unique_name)
    train_model(100)
    if is_released:
        shared_client.promote_version(f"{unique_name}-served", unique_name)
    assert train_model(200) == train_model(200) == unique_name + expected_suffix


@pytest.mark.parametrize("is_log_complete", [False, True])
def test_log_overrides_the_job_order_only_if_it_precedes_the_job(
    environment, shared_client, unique_name, tmp_path, is_log_complete
):
    def start_attempt(run):
        with (tmp_path / "runs.txt").open("a") as log:
            log.write(f"{run}\n")
        command = [sys.executable, EXAMPLES / "run_state.py", "later-job", run, model, log.name]
        return subprocess.check_output(command, env=environment, text=True).strip()

    model, first_run, second_run = (f"{unique_name}-{suffix}" for suffix in ("served", 1, 2))
    if is_log_complete:
        assert start_attempt(first_run) == start_attempt(second_run) == ""
    shared_client.import_matrix(unique_name, *create_problem())
    for run in (second_run, first_run):
        shared_client.train_model(unique_name, unique_name, job_id=run)
    shared_client.promote_version(model, unique_name)
    assert start_attempt(first_run) == ""
    assert start_attempt(second_run) == ("" if is_log_complete else first_run)


def query_run_state(environment, *arguments):
    command = [sys.executable, EXAMPLES / "run_state.py", *arguments]
    return subprocess.check_output(command, env=environment, text=True).strip()


def test_loaded_version_is_no_release_of_the_job_with_its_id(
    environment, shared_client, unique_name, tmp_path
):
    shared_client.import_matrix(unique_name, *create_problem())
    job_id = shared_client.train_model(unique_name, unique_name).job
    shared_client.export_model(unique_name, tmp_path / "model.npz")
    served = f"{unique_name}-served"
    assert shared_client.upload_model(served, tmp_path / "model.npz").job == job_id
    assert query_run_state(environment, "release", job_id, served) == ""
    shared_client.promote_version(served, unique_name, if_newer=True)
    assert query_run_state(environment, "release", job_id, served) == "2"


def test_run_waits_for_the_job_of_a_killed_run(environment, shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    options = create_job_options(unique_name, unique_name, timeout=5, **ENDLESS_OPTIONS)
    shared_client.submit_job(options)
    query_run_state(environment, "wait", unique_name)
    assert not shared_client.get_job(options.job_id).job.is_active


def test_python_page_runs():
    page = (EXAMPLES.parent / "docs" / "python.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    assert blocks
    subprocess.run([sys.executable, "-W", "error", "-c", "\n".join(blocks)], check=True)


@pytest.mark.parametrize(
    ("bin_errors", "group_error", "is_released"),
    [
        ((0.01, 0.02), 0.04, True),
        ((0.04, 0.04), 0, False),
        ((0.1, -0.1), 0, False),
        ((0, 0), 0.1, False),
    ],
)
def test_release_gate_refuses_a_miscalibrated_total_bin_or_group(
    bin_errors, group_error, is_released
):
    *bins, group = (
        {"predicted_positives": 1e5 * (1 + error), "observed_positives": 1e5}
        for error in (*bin_errors, group_error)
    )
    metrics = {"auc": 0.8, "calibration_ratio": 1, "calibration_bins": bins, "groups": [group]}
    command = [sys.executable, EXAMPLES / "release_gate.py", "0.7"]
    result = subprocess.run(command, input=json.dumps(metrics), capture_output=True, text=True)
    assert (result.returncode == 0) == is_released == ("validation failed" not in result.stderr)


def test_release_gate_names_a_holdout_without_clicks():
    metrics = json.dumps({"auc": None, "calibration_bins": []})
    command = [sys.executable, EXAMPLES / "release_gate.py", "0.7"]
    result = subprocess.run(command, input=metrics, capture_output=True, text=True)
    assert result.returncode == 1 and "only one class" in result.stderr


def test_markets_get_their_own_models(run_program, shared_client, tmp_path):
    options = "--schema=logs --rows=20000 --hours=2 --files-per-hour=1"
    run_program("dualgap", "generate", tmp_path / "logs", *options.split())
    run_program(EXAMPLES / "markets.sh", tmp_path / "logs", "de")
    row_count = (pandas.read_parquet(tmp_path / "logs").market == "de").sum()
    for label in ("click", "conversion"):
        metadata = shared_client.download_model(f"{label}-de").metadata
        assert (metadata.specification.get_label_column(), metadata.row_count) == (label, row_count)
