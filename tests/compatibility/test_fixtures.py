"""The cluster directories and model files that releases have written must still open."""

import shutil

import msgspec
import numpy as np
import pytest
from scipy.special import expit

from dualgap import Client, LocalCluster, load_model, predict_files
from dualgap.errors import ConflictError
from dualgap.model.linear_model import ModelMetadata
from tests.client.interception import substitute_version
from tests.compatibility.fixture_logs import LOG_JOBS, SERVED_VERSION_COUNT, WINDOW
from tests.compatibility.stored_clusters import (
    ACTIVE_MODELS,
    ETCD_DIRECTORIES,
    FIXTURE_DIRECTORIES,
    RELEASE_DIRECTORY,
    ROUNDING_TOLERANCE,
    assert_certificate,
    open_copy,
    read_records,
    read_rows,
)
from tests.helpers import wait_until


@pytest.fixture(params=FIXTURE_DIRECTORIES, ids=lambda path: path.name)
def fixture_directory(request):
    return request.param


@pytest.fixture
def client(fixture_directory, tmp_path):
    with open_copy(fixture_directory, tmp_path) as client:
        yield client


def read_versions(fixture_directory, model):
    return [record["version"] for record in read_records(fixture_directory, model)]


def assert_stored_model(client, record):
    expected = record["version"]
    version = client.get_version(expected["model"], expected["version"])
    fields = {name: getattr(version, name) for name in expected}
    assert msgspec.json.decode(msgspec.json.encode(fields)) == expected
    model = client.download_model(version.model, version.version)
    weights = np.zeros(record["feature_count"])
    weights[record["features"]] = record["weights"]
    assert model.weights.tobytes() == weights.tobytes(), version
    assert model.intercept.hex() == float(record["intercept"]).hex(), version
    assert model.metadata == msgspec.convert(record["metadata"], ModelMetadata)


def list_finished_records(fixture_directory):
    """Omit the versions that retention removes when the active jobs continue."""
    return [
        record
        for record in read_records(fixture_directory)
        if record["version"]["certified"] or record["version"]["model"] not in ACTIVE_MODELS
    ]


def test_model_file_gives_the_same_predictions(fixture_directory):
    model = load_model(fixture_directory / "model.npz")
    predictions = np.concatenate(list(predict_files([fixture_directory / "rows.libsvm"], model)))
    with np.load(fixture_directory / "model.npz") as arrays:
        margins = read_rows(fixture_directory)[0] @ arrays["weights"] + arrays["intercept"]
    np.testing.assert_allclose(predictions, expit(margins), rtol=ROUNDING_TOLERANCE)
    assert model.metadata.certificate.gap == read_versions(fixture_directory, "finished")[-1]["gap"]


def parametrize_paths(*patterns):
    paths = sorted(path for pattern in patterns for path in RELEASE_DIRECTORY.parent.glob(pattern))
    return pytest.mark.parametrize(
        "path", paths, ids=lambda path: f"{path.parent.name}-{path.name}"
    )


@parametrize_paths("*/hashed.npz", "*/hashed.sparse", "*/hashed.parquet")
def test_model_file_of_a_table_gives_the_same_predictions(path):
    (predictions,) = predict_files(path.with_suffix(".csv"), load_model(path))
    expected = np.loadtxt(path.with_name("hashed-predictions.txt"))
    np.testing.assert_allclose(predictions, expected, rtol=ROUNDING_TOLERANCE)


def test_versions_keep_their_weights_and_gaps(client, fixture_directory):
    records = list_finished_records(fixture_directory)
    for record in records:
        assert_stored_model(client, record)
    wait_until(lambda: all(version.weights for version in client.list_versions()))
    for record in records:
        assert_stored_model(client, record)
        version = record["version"]
        if version.get("is_weights_only"):
            continue
        on_workers = version["version"] % 2 == 0
        report = client.audit_version(version["model"], version["version"], on_workers=on_workers)
        assert report.mismatches == [], version
        assert report.primal == pytest.approx(version["primal"] or report.primal, rel=1e-4)


@pytest.mark.parametrize("fixture_directory", [RELEASE_DIRECTORY])
@pytest.mark.parametrize(("name", "change"), [("primal", -1e-3), ("dual", 1e-3), ("gap", -1e-5)])
def test_audit_of_a_migrated_version_detects_a_false_bound(client, monkeypatch, name, change):
    version = client.get_version("pivots")
    changes = {name: getattr(version, name) + change}
    substitute_version(monkeypatch, msgspec.structs.replace(version, **changes))
    assert f"reports {name}=" in client.audit_version("pivots").mismatches[0]


def test_finished_job_exports_the_same_file(client, fixture_directory, tmp_path):
    assert client.get_job("finished-cold").job.state == "certified"
    version = client.export_model("finished", tmp_path / "model.npz")
    assert_certificate(client, fixture_directory, version)
    exported, stored = (load_model(path / "model.npz") for path in (tmp_path, fixture_directory))
    assert exported.weights.tobytes() == stored.weights.tobytes()
    assert (exported.intercept, exported.metadata) == (stored.intercept, stored.metadata)


@pytest.mark.parametrize("fixture_directory", ETCD_DIRECTORIES, ids=lambda path: path.name)
@pytest.mark.parametrize("omitted_pattern", ["etcd", "mark-*"])
def test_etcd_data_and_witness_records_each_hold_the_root(
    fixture_directory, tmp_path, omitted_pattern
):
    """Each restores the other, so the complete fixture would open with one of them unreadable."""
    with open_copy(fixture_directory, tmp_path, omitted_pattern) as client:
        version = client.get_version("finished")
        assert version.manifest == read_versions(fixture_directory, "finished")[-1]["manifest"]
        assert_certificate(client, fixture_directory, version)


def test_active_jobs_finish(client, fixture_directory):
    for name in ACTIVE_MODELS:
        job = client.wait_for_job(name)
        assert job.state == "certified", job.reason
        version = client.get_version(name)
        assert version.version > read_versions(fixture_directory, name)[-1]["version"]
        assert_certificate(client, fixture_directory, version)


def test_warm_start_uses_the_stored_model(client, fixture_directory):
    """The import must recognize the stored partition, or the job would count its rows twice."""
    assert not client.import_files("rows", fixture_directory / "rows.libsvm").added
    stored_head = read_versions(fixture_directory, "finished")[-1]
    l2 = client.get_job("finished-cold").job.options.l2
    version = client.train_model("finished", "rows", l2=l2, gap=1e-6, warm_start=True)
    assert_certificate(client, fixture_directory, version)
    assert client.get_job(version.job).job.warm_start_version == stored_head["version"]
    assert stored_head["dual"] <= version.primal <= stored_head["primal"] + version.gap

    def get_first_gap(job_id):
        versions = (record.version for record in client.get_job(job_id).rounds if record.version)
        return next(version.gap for version in versions if version.gap is not None)

    assert get_first_gap(version.job) < get_first_gap("finished-cold") / 10


def test_restored_backup_has_the_stored_data(fixture_directory, tmp_path):
    """The backup precedes the first import or job, which would migrate the stored dataset."""
    with open_copy(fixture_directory, tmp_path) as client:
        client.create_backup(tmp_path / "backups")
    assert_restored_backup(tmp_path / "backups", fixture_directory)


@parametrize_paths("*/backups.tar.xz")
def test_stored_backup_is_restored(path, tmp_path):
    shutil.unpack_archive(path, tmp_path, filter="data")
    assert_restored_backup(tmp_path, path.parent)


def assert_restored_backup(backup_directory, fixture_directory):
    with LocalCluster.start(None, 2) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        client.restore_backup(backup_directory)
        wait_until(lambda: all(version.weights for version in client.list_versions()))
        for record in list_finished_records(fixture_directory):
            assert_stored_model(client, record)
        test_active_jobs_finish(client, fixture_directory)
        test_warm_start_uses_the_stored_model(client, fixture_directory)


@parametrize_paths("*/logs.csv")
def test_windows_selections_tables_and_protection_remain(path, tmp_path):
    with open_copy(path.parent, tmp_path) as client:
        assert not client.import_files("logs", path, window=WINDOW).added
        assert not client.import_files("table", path.with_name("table"), replace=True).added
        assert client.get_dataset("table").snapshot.snapshot_id == 1
        for model, (dataset, options) in LOG_JOBS.items():
            stored = client.get_version(model)
            version = client.train_model(model, dataset, gap=1e-6, warm_start=True, **options)
            assert client.get_job(version.job).job.warm_start_version == stored.version
            assert stored.dual <= version.primal <= stored.primal + version.gap, model
            assert client.audit_version(model).mismatches == []
        versions = client.list_versions("served")
        assert len(versions) == SERVED_VERSION_COUNT and versions[0].is_weights_only
        with pytest.raises(ConflictError, match="protected"):
            client.delete_model("served")
