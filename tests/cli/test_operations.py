import socket
import subprocess
import sys

import numpy as np
import pyarrow.parquet
import pytest

from dualgap import create_job_options, load_model
from tests.client.problems import create_problem, write_libsvm, write_partitions
from tests.helpers import wait_until


@pytest.fixture
def dataset(run_on_cluster, tmp_path, unique_name):
    write_partitions(tmp_path / "rows", 4)
    run_on_cluster(f"import rows --dataset {unique_name}")
    return unique_name


def test_sliding_window_deletes_chosen_and_oldest_partitions(run_on_cluster, dataset):
    def list_partitions():
        partitions = run_on_cluster(f"dataset show {dataset} --json").fields["partitions"]
        return [partition["name"] for partition in partitions]

    fields = run_on_cluster(f"import rows --dataset {dataset} --json").fields
    assert (fields["skipped_partition_count"], fields["row_count"]) == (4, 800)
    assert dataset in run_on_cluster("dataset list").stdout
    assert "rows/part-3.libsvm" in run_on_cluster(f"dataset show {dataset}").stdout

    delete = f"dataset delete {dataset}"
    run_on_cluster(f"{delete} --partition part-0.libsvm --partition missing", exit_status=2)
    run_on_cluster(f"{delete} --keep-last 0", exit_status=2)
    run_on_cluster(f"{delete} --keep-last 9")
    assert len(list_partitions()) == 4
    run_on_cluster(f"{delete} --partition part-2.libsvm")
    run_on_cluster(f"{delete} --keep-last 2")
    assert list_partitions() == ["rows/part-1.libsvm", "rows/part-3.libsvm"]
    run_on_cluster(delete)
    run_on_cluster(f"dataset show {dataset}", exit_status=2)


def test_promote_export_and_delete_model(run_on_cluster, dataset):
    staging, production = f"{dataset}:staging", f"{dataset}-production"
    trained = run_on_cluster(f"train --dataset {dataset} --model {staging} --l1 0.02 --json").fields
    promote = f"promote --model {production} --from {staging}:{trained['version']} --json"
    assert [run_on_cluster(promote).fields["version"] for _ in range(2)] == [1, 1]
    run_on_cluster(f"promote --model {production} --from {dataset}", exit_status=2)
    run_on_cluster(f"model delete {staging}")
    run_on_cluster(f"dataset delete {dataset}")
    models = [model["name"] for model in run_on_cluster("model list --json").fields["models"]]
    assert production in models and staging not in models
    (version,) = run_on_cluster(f"version list --model {production} --json").fields["versions"]
    assert version["gap"] == trained["gap"]
    assert run_on_cluster(f"audit --model {production} --json").fields["match"]

    for output in ("model.npz", "model.parquet"):
        run_on_cluster(f"export --model {production} --output {output}")
    assert "'.pmml'" in run_on_cluster("export --model absent --output model.pmml", 2).stderr
    weights, table = load_model("model.npz").weights, pyarrow.parquet.read_table("model.parquet")
    assert table["index"].to_pylist() == np.flatnonzero(weights).tolist()
    assert table["weight"].to_pylist() == weights[weights != 0].tolist()
    run_on_cluster(f"export --model {staging} --output other.npz", exit_status=2)


def test_pinned_version_outlives_retention(run_on_cluster, shared_client, dataset):
    def train_and_list_versions(job_count):
        for _ in range(job_count):
            shared_client.train_model(dataset, dataset, gap=0.1)
        return [version.version for version in shared_client.list_versions(dataset)]

    pinned = shared_client.train_model(dataset, dataset, gap=1e-9).version
    run_on_cluster(f"version pin --model {dataset} --version {pinned - 1}", exit_status=2)
    assert run_on_cluster(f"version pin --model {dataset} --json").fields["pinned"]
    assert pinned in train_and_list_versions(6)
    assert not shared_client.promote_version(f"{dataset}-copy", dataset, pinned).pinned
    assert "unpin" in run_on_cluster(f"model delete {dataset}", exit_status=2).stderr
    run_on_cluster(f"version unpin --model {dataset} --version {pinned}")
    assert pinned not in train_and_list_versions(1)


def test_loaded_model_is_served_and_retrained(run_on_cluster, shared_client, dataset, monkeypatch):
    monkeypatch.setattr("dualgap.model.sparse_weights.BATCH_SIZE", 7)
    name = f"{dataset}-loaded"
    for l1, expected_version in (0.02, 1), (0.001, 2):
        run_on_cluster(f"train --dataset {dataset} --model {dataset} --l1 {l1} --output model.npz")
        for _ in range(2):
            loaded = run_on_cluster(f"model load {name} model.npz --json").fields
            assert loaded["version"] == expected_version
    expected, actual = load_model("model.npz"), shared_client.download_model(name)
    assert (actual.weights.tolist(), actual.intercept) == (
        expected.weights.tolist(),
        expected.intercept,
    )
    assert actual.metadata.specification == expected.metadata.specification
    assert actual.metadata.certificate.gap == expected.metadata.certificate.gap
    losses = {
        shared_client.evaluate_version(model, dataset)["log_loss"] for model in (name, dataset)
    }
    assert len(losses) == 1
    assert "loaded" in run_on_cluster(f"audit --model {name}", exit_status=2).stderr
    run_on_cluster(f"train --dataset {dataset} --model {name} --warm-start --job-id {name}")
    assert shared_client.get_job(name).job.warm_start_version == 2
    assert shared_client.audit_version(name).is_match

    run_on_cluster(f"train --dataset {dataset} --model {name} --max-rounds 3 --gap 1e-12", 3)
    run_on_cluster(f"export --model {name} --version latest --output model.npz")
    assert "not certified" in run_on_cluster(f"model load {name} model.npz", 2).stderr


def test_penalty_lists_report_every_candidate(run_on_cluster, shared_client, dataset):
    shared_client.import_matrix(f"{dataset}-holdout", *create_problem(seed=9))
    command = (
        f"train --dataset {dataset} --model {dataset} --l1 0,9/n --l2 1/n,1 --job-id {dataset}"
    )
    run_on_cluster(f"{command} --validation-dataset missing", exit_status=2)
    command += f" --validation-dataset {dataset}-holdout"
    result = run_on_cluster(f"{command} --json").fields
    pairs = [(item["l1"], item["l2"]) for item in result["candidates"]]
    assert pairs == [("9/n", "1"), ("9/n", "1/n"), ("0", "1/n"), ("0", "1")]
    loss = shared_client.evaluate_version(dataset, f"{dataset}-holdout")["log_loss"]
    assert loss == pytest.approx(min(item["holdout_loss"] for item in result["candidates"]))
    assert result["version"] == 1
    assert all(
        "HOLDOUT_LOSS" in run_on_cluster(line).stdout for line in (command, f"job show {dataset}")
    )


@pytest.mark.parametrize("negative_label", [0, -1])
def test_evaluation_on_workers_equals_evaluation_of_files(
    run_on_cluster, dataset, tmp_path, negative_label
):
    run_on_cluster(f"train --dataset {dataset} --model {dataset} --output model.npz")
    matrix, labels = create_problem(feature_count=25, seed=9)
    write_libsvm(tmp_path / "holdout", matrix, np.where(labels, 1, negative_label))
    files = "holdout --negative-sampling-rate 0.5"
    run_on_cluster(f"import {files} --dataset {dataset}-holdout")
    expected = run_on_cluster(f"evaluate {files} --weights model.npz --json").fields
    for source in (f"--dataset {dataset}-holdout", files):
        actual = run_on_cluster(f"evaluate {source} --model {dataset} --json").fields
        assert actual == pytest.approx(expected)
    assert expected["row_count"] == 600 and 0.5 < expected["auc"] < 1

    run_on_cluster(f"evaluate --dataset {dataset} --weights model.npz", exit_status=2)
    write_libsvm(tmp_path / "one-based", matrix, labels, index_base=1)
    run_on_cluster(f"import one-based --index-base 1 --dataset {dataset}-1")
    result = run_on_cluster(f"evaluate --dataset {dataset}-1 --model {dataset}", exit_status=2)
    assert "index_base" in result.stderr


def test_running_job_is_shown_and_cancelled(run_on_cluster, shared_client, dataset):
    options = create_job_options(dataset, dataset, dataset, method="cocoa+", l2=1e-10)
    shared_client.submit_job(options)
    try:
        wait_until(lambda: shared_client.get_job(dataset).job.round_count > 3)
        assert [job["id"] for job in run_on_cluster("status --json").fields["jobs"]] == [dataset]
        assert dataset in run_on_cluster("status").stdout
        run_on_cluster(f"train --dataset {dataset} --model {dataset}", exit_status=2)
    finally:
        assert run_on_cluster(f"job cancel {dataset} --json").fields["state"] == "cancelled"
    assert dataset in run_on_cluster("job list").stdout
    text = run_on_cluster(f"job show {dataset}").stdout
    assert all(column in text for column in ("GAP", "UNEVALUATED_BLOCKS", "SLOW_WORKER", "PHASE"))


def test_drained_worker_gets_no_blocks(run_on_cluster, shared_client, dataset):
    run_on_cluster("node drain missing", exit_status=2)
    run_on_cluster("node drain worker-1")
    try:
        nodes = run_on_cluster("status --json").fields["nodes"]
        assert [node["id"] for node in nodes if node["draining"]] == ["worker-1"]
        assert shared_client.train_model(dataset, dataset).included_workers <= 2
    finally:
        run_on_cluster("node undrain worker-1")


def test_status_imports_no_slow_library(shared_cluster):
    command = [sys.executable, "-X", "importtime", "-m", "dualgap", "status"]
    result = subprocess.run(
        [*command, "--cluster", shared_cluster.url], capture_output=True, text=True, check=True
    )
    assert "worker-2" in result.stdout
    assert not [name for name in ("numba", "scipy", "pyarrow", "aiohttp") if name in result.stderr]


def test_unavailable_cluster_has_exit_status_4(run_command):
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        result = run_command(f"status --cluster {address} --retry-timeout 0.2", exit_status=4)
        assert address in result.stderr
        result = run_command(f"status --cluster https://{address}", exit_status=2)
        assert "--tls-directory" in result.stderr
    assert "DUALGAP_CLUSTER" in run_command("status", exit_status=2).stderr
