"""Protection, retention, lineage and the log of changes, on a cluster with two coordinators."""

import re
from pathlib import Path

import numpy as np
import pytest

from dualgap import Client, LocalCluster
from dualgap.cluster.certificates import create_certificates
from dualgap.transport.tls import load_tls
from tests.client.problems import create_problem, write_partitions
from tests.coordinator.web.helpers import send_request
from tests.helpers import wait_until

OPTIONS = {"l2": "100/n", "gap": 0.01}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("served-models")
    create_certificates(directory / "tls", ["127.0.0.1"])
    return directory


@pytest.fixture(scope="module")
def cluster(directory):
    options = {"coordinator_count": 2, "tls_directory": directory / "tls"}
    with LocalCluster.start(directory / "cluster", 1, **options) as cluster:
        yield cluster


@pytest.fixture
def client(cluster, directory, monkeypatch):
    monkeypatch.setenv("DUALGAP_CLUSTER", ",".join(cluster.urls))
    monkeypatch.setenv("DUALGAP_TLS_DIRECTORY", str(directory / "tls/operator"))
    with Client(cluster.urls, tls_directory=directory / "tls/operator", retry_timeout=60) as client:
        yield client


def test_protected_model_accepts_only_its_label_and_loss(cluster, directory, client, run_command):
    rows = (f"{index % 2},{index % 3 // 2},site-{index % 5}\n" for index in range(200))
    Path("log.csv").write_text("click,sale,site\n" + "".join(rows))
    for label, other in ("click", "sale"), ("sale", "click"):
        run_command(
            f"import log.csv --dataset {label} --label-column {label} --ignore-columns {other}"
        )
        client.train_model(label, label, **OPTIONS)
    client.train_model("hinge", "click", loss="hinge", **OPTIONS)
    for model in "click", "sale":
        client.export_model(model, f"{model}.npz")
    served = client.promote_version("served", "click")
    run_command("model protect served")
    models = run_command("model list --json").fields["models"]
    assert [model["name"] for model in models if model["protected"]] == ["served"]

    refusals = {
        "model delete served": "model unprotect served",
        "train --model served --dataset click": "model unprotect served",
        "promote --model served --from sale:certified": "has label_column='sale'",
        "promote --model served --from hinge:certified": "loss='hinge'",
        "model load served sale.npz": "has label_column='sale'",
    }
    for command, cause in refusals.items():
        assert cause in run_command(command, 2).stderr
    tls, body = load_tls(directory / "tls/operator").client, {"model": "served", "dataset": "click"}
    response = send_request("POST", f"{cluster.url}/v1/jobs", body, tls=tls)
    assert "is protected" in response.parse_json(409)["error"]
    assert client.list_versions("served") == (served,)

    run_command("model load served click.npz")
    assert run_command("version show --model served --json").fields["partitions"] == []
    assert client.promote_version("served", "click").version == 3
    run_command("model unprotect served")
    assert client.promote_version("served", "sale").version == 4
    run_command("model delete served")


def test_leader_logs_changes_with_their_callers(cluster, directory, client):
    client.import_matrix("logged", *create_problem())
    client.train_model("logged", "logged", **OPTIONS)
    credential = directory / "tls/operator"
    for url in cluster.urls:  # One of them forwards to the leader.
        with Client(url, tls_directory=credential, retry_timeout=60) as single_client:
            single_client.protect_model("logged")
        tls, body = load_tls(credential).client, {"model": "logged", "dataset": "logged"}
        send_request("POST", f"{url}/v1/jobs", body, tls=tls).parse_json(409)
    log = "".join(path.read_text() for path in directory.glob("cluster/logs/coordinator*"))
    fields = r'caller="dualgap operator \w+ at 127\.0\.0\.1" model="logged"'
    for pattern in (
        f'change_started type="ConfigureModel" {fields} .*is_protected=true',
        f'change_committed type="ConfigureModel" {fields}',
        f'change_refused type="SubmitJob" {fields} .*is protected',
    ):
        assert len(re.findall(pattern, log)) == 2, pattern


def test_retained_weights_outlast_their_rows(cluster, directory, client, run_command, tmp_path):
    for path in write_partitions(tmp_path, 2):
        client.import_files("hours", path)
        if path.name == "part-0.libsvm":
            old = client.train_model("staging", "hours", **OPTIONS)
    client.promote_version("release", "staging")
    run_command("model retain release --count 7")
    expected_weights = client.download_model("release").weights
    old_partition, new_partition = client.get_dataset("hours").partitions
    deletion = "dataset delete hours --json --partition part-0.libsvm"
    versions = client.list_versions("staging") + client.list_versions("release")
    expected_holders = {f"{item.model}:{item.version}" for item in versions}
    for command in f"{deletion} --dry-run", deletion:
        assert set(run_command(command).fields["holding_versions"]) == expected_holders

    client.delete_model("staging")
    for index in range(5):
        client.train_model("staging", "hours", l2=f"{100 + index}/n", gap=0.01)
        client.promote_version("release", "staging")
    holders = client.delete_partitions("hours", dry_run=True).holding_versions
    assert [item.version for item in holders if item.model == "release"] == [2, 3, 4, 5, 6]

    def has_blob(digest):
        blobs = client._connection.blobs
        blobs.server_set = client.get_status().server_set
        return client._run_coroutine(blobs.get_available_blobs([digest], 10.0)) != [None]

    wait_until(lambda: not has_blob(old_partition.block_list), "the collection of the old rows")
    assert has_blob(new_partition.block_list)
    wait_until(lambda: client.get_status().missing_blob_count == 0, "a scan without a missing blob")

    shown = run_command("version show --model release --version 1 --json").fields
    assert shown["is_weights_only"] and shown["weights"] == old.weights
    assert [part["identity"] for part in shown["partitions"]] == [old_partition.identity]
    assert "not its rows" in run_command("audit --model release --version 1", 2).stderr
    run_command("export --model release --version 1 --output old.npz")
    assert np.array_equal(np.load("old.npz")["weights"], expected_weights)
    run_command("promote --model release --from release:1")
    assert np.array_equal(client.download_model("release").weights, expected_weights)
    assert client.train_model("release", "hours", warm_start=True, **OPTIONS).certified
    assert client.audit_version("release").is_match


def test_deletion_names_versions_with_another_import_of_the_file(client, run_command):
    rows = [f"{index % 2},{index % 3 // 2},user-{index}\n" for index in range(300)]
    Path("other.csv").write_text("click,sale,user\n" + "".join(rows[200:]))
    for model, row_count in ("shorter", 100), ("grown", 200):
        Path("hour.csv").write_text("click,sale,user\n" + "".join(rows[:row_count]))
        run_command("import hour.csv --dataset erased --label-column click --ignore-columns sale")
        client.train_model(model, "erased", **OPTIONS)
    Path("copy.csv").write_text(Path("hour.csv").read_text())
    for name in "copy", "other":
        run_command(
            f"import {name}.csv --dataset {name} --label-column sale --ignore-columns click"
        )
        client.train_model(name, name, **OPTIONS)
    holders = client.delete_partitions("erased").holding_versions
    assert {version.model for version in holders} == {"shorter", "grown", "copy"}

    for seed, name in enumerate(["first-matrix", "second-matrix"]):
        client.import_matrix(name, np.eye(20) * (1 + seed), np.arange(20) % 2)
        client.train_model(name, name, **OPTIONS)
    holders = client.delete_partitions("first-matrix").holding_versions
    assert {version.model for version in holders} == {"first-matrix"}


def test_deletion_names_a_version_whose_file_has_since_grown_and_moved(client, run_command):
    rows = [f"{index % 2},visitor-{index}\n" for index in range(200)]
    for name, row_count in ("current", 100), ("rotated", 200):
        Path(f"{name}.csv").write_text("click,user\n" + "".join(rows[:row_count]))
        run_command(f"import {name}.csv --dataset rotation --label-column click")
        client.train_model(name, "rotation", **OPTIONS)
        Path(f"{name}.csv").unlink()
    holders = client.delete_partitions("rotation").holding_versions
    assert {version.model for version in holders} == {"current", "rotated"}
