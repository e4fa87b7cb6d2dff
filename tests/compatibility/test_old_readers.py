"""Readers of earlier releases pin READER_REQUESTS, their replies and the stored weights."""

import pytest

from dualgap import ModelReader, ReadOptions
from dualgap.checkpoints.stored_models import read_weight_index
from dualgap.errors import FormatVersionError
from dualgap.storage import records
from dualgap.transport.versions import READER_REQUESTS
from tests.compatibility.client_process import RETRY_TIMEOUT, ClientProcess
from tests.compatibility.input_files import write_rows, write_table
from tests.compatibility.releases import extract_release

TABLE = {"site": [f"s{index}" for index in range(10)]}


@pytest.fixture(params=["0.3.0", "0.4.0"])
def call_method(request, shared_cluster, cache):
    with ClientProcess(extract_release(request.param, cache), shared_cluster.urls) as old_client:
        yield old_client.call_method


@pytest.mark.parametrize("hashing_version", [1, 2, 3])
def test_old_reader_follows_a_model_of_a_table(
    shared_cluster, shared_client, call_method, tmp_path, unique_name, hashing_version
):
    name, options = unique_name, ReadOptions(hashing_version=hashing_version)
    for seed in range(2):
        shared_client.import_files(name, write_table(tmp_path, seed), options)
        shared_client.train_model(name, name, warm_start=seed > 0)
        if seed == 0:
            call_method("start_reader", shared_cluster.urls, name)
        with ModelReader(shared_cluster.urls, name, retry_timeout=RETRY_TIMEOUT) as reader:
            assert call_method("refresh_reader") == [reader.version, None]
            predictions = reader.predict_table(TABLE).tolist()
            assert call_method("predict_table", TABLE) == predictions
            assert len(set(predictions)) > 5


def test_old_reader_loads_striped_shards(shared_client, call_method, unique_name, tmp_path):
    path = tmp_path / "rows.libsvm"
    lines = (f"{index % 2} {2 * index + 1}:1 {2 * index + 2}:1\n" for index in range(75_000))
    path.write_text("".join(lines))
    shared_client.import_files(unique_name, [path])
    version = shared_client.train_model(unique_name, unique_name)
    weights = shared_client.download_model(unique_name).weights
    index = shared_client._run_coroutine(
        read_weight_index(shared_client._connection.blobs, version)
    )
    assert (len(index.parts), index.stripe_bits) == (2, 10)
    assert call_method("download_weights", unique_name) == weights.tolist()


def test_each_reader_request_is_served_to_the_old_code(
    shared_client, call_method, unique_name, tmp_path
):
    """A reader sends some only after an error. One that follows a model sends the two others."""
    shared_client.import_files(unique_name, write_rows(tmp_path, 0))
    version = shared_client.train_model(unique_name, unique_name)
    replies = call_method("send_reader_requests", unique_name)
    assert replies.keys() == READER_REQUESTS - {"PollVersion", "GetWeightChanges"}
    assert replies["GetVersion"]["weights"] == version.weights
    assert replies["GetVersion"] in replies["ListVersions"]
    assert replies["FindBlobs"] == [version.weights]
    assert all(replies.values())
    weights = shared_client.download_model(unique_name).weights
    assert call_method("download_weights", unique_name) == weights.tolist()


def test_reader_keeps_its_model_if_a_version_has_a_later_format(
    shared_cluster, shared_client, unique_name, tmp_path, monkeypatch
):
    shared_client.import_files(unique_name, write_table(tmp_path, 0))
    version = shared_client.train_model(unique_name, unique_name).version
    with ModelReader(shared_cluster.urls, unique_name, poll_seconds=None) as reader:
        predictions = reader.predict_table(TABLE).tolist()
        shared_client.train_model(unique_name, unique_name, l2=1)
        with monkeypatch.context() as patch:
            patch.setattr(records, "FORMAT_VERSION", 0)
            assert not reader.refresh_model()
        assert isinstance(reader.last_error, FormatVersionError)
        assert (reader.version, reader.predict_table(TABLE).tolist()) == (version, predictions)
        assert reader.refresh_model()
        assert reader.last_error is None


@pytest.mark.parametrize("call_method", ["0.3.0"], indirect=True)
def test_old_reader_keeps_its_model_if_a_version_has_hashing_version_4(
    shared_cluster, shared_client, call_method, unique_name, tmp_path
):
    for hashing_version in (3, 4):
        name, options = (
            f"{unique_name}-{hashing_version}",
            ReadOptions(hashing_version=hashing_version),
        )
        shared_client.import_files(name, write_table(tmp_path, hashing_version), options)
        shared_client.train_model(name, name)
    shared_client.promote_version(unique_name, f"{unique_name}-3")
    call_method("start_reader", shared_cluster.urls, unique_name)
    predictions = call_method("predict_table", TABLE)

    shared_client.promote_version(unique_name, f"{unique_name}-4")
    version, error = call_method("refresh_reader")
    assert (version, call_method("predict_table", TABLE)) == (1, predictions)
    assert "this release" in error

    shared_client.promote_version(unique_name, f"{unique_name}-3")
    assert call_method("refresh_reader") == [3, None]
