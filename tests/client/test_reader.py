import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import scipy.special

from dualgap import ModelReader, ReadOptions, predict_files
from dualgap.errors import InvalidInputError, NotCertifiedError, NotFoundError
from dualgap.storage import range_stream
from tests.client.problems import create_problem
from tests.helpers import wait_until


@pytest.fixture
def model_name(shared_client, unique_name):
    shared_client.import_matrix(unique_name, *create_problem())
    shared_client.train_model(unique_name, unique_name)
    return unique_name


def test_reader_follows_certified_versions(shared_cluster, shared_client, model_name):
    with ModelReader(shared_cluster.url, model_name, poll_seconds=0.02) as reader:
        first = reader.model
        with pytest.raises(NotCertifiedError):
            shared_client.train_model(model_name, model_name, max_rounds=3, gap=1e-9)
        assert not reader.refresh_model() and reader.model is first
        with ModelReader(shared_cluster.url, model_name, follow="latest") as latest_reader:
            assert latest_reader.version > reader.version
        second = shared_client.train_model(model_name, model_name, l2=0.5)
        wait_until(lambda: reader.version == second.version)
    assert reader.model.metadata.objective.l2 == 0.5


def test_reader_scores_raw_columns_like_files(
    shared_cluster, shared_client, unique_name, tmp_path, monkeypatch
):
    monkeypatch.setattr("dualgap.scoring.table_scoring.BATCH_CELL_COUNT", 9)
    path = tmp_path / "log.tsv"
    path.write_text("1\t3\t7\tnews\n0\t\t\t\n0\t20\t8\tsport\n1\t1\t7\tsport\n")
    options = ReadOptions(feature_count=512, numeric_columns=("1",), numeric_transform="log")
    shared_client.import_files(unique_name, path, options)
    shared_client.train_model(unique_name, unique_name)
    with ModelReader(shared_cluster.url, unique_name) as reader:
        (expected,) = predict_files(str(path), reader.model)
    assert len(set(expected)) == 4
    frame = pd.read_csv(path, sep="\t", header=None)
    for table, selection in (
        (frame, slice(4)),
        (frame[[3, 2, 1]][1:], slice(1, 4)),
        (frame[:0], slice(0)),
        ({1: ["3"], 2: [7], "3": ["news"]}, slice(1)),
        ({1: [None], 2: [None], 3: [""]}, slice(1, 2)),
    ):
        np.testing.assert_array_equal(reader.predict_table(table), expected[selection])
    assert reader.predict_row({1: "3", 2: 7, 3: "news"}) == pytest.approx(expected[0], rel=1e-12)
    with pytest.raises(InvalidInputError, match="0 columns named '3'"):
        reader.predict_table(frame[[1, 2]])
    with pytest.raises(InvalidInputError, match="row index 1"):
        reader.predict_table({1: ["3", "x"], 2: [7, 7], 3: ["news", "news"]})
    with pytest.raises(InvalidInputError, match="predict_table"):
        reader.predict([[3, 7, 0]])
    assert reader.predict(scipy.sparse.csr_array((1, 512))) == pytest.approx(expected[1])


def test_reader_scores_matrices_of_any_width(shared_cluster, model_name):
    matrix = create_problem(50, seed=5)[0]
    with ModelReader(shared_cluster.url, model_name) as reader:
        weights, intercept = reader.model.weights, reader.model.intercept
    expected = scipy.special.expit(matrix @ weights + intercept)
    for batch in (matrix, matrix.toarray(), scipy.sparse.hstack([matrix, matrix], format="coo")):
        np.testing.assert_allclose(reader.predict(batch), expected)
    expected = scipy.special.expit(matrix[:, :5] @ weights[:5] + intercept)
    np.testing.assert_allclose(reader.predict(matrix[:, :5]), expected)
    with pytest.raises(InvalidInputError, match="row index 1"):
        reader.predict([[1.0], [np.nan]])


def test_reader_requires_the_offsets_of_a_model(
    shared_cluster, shared_client, unique_name, tmp_path
):
    path = tmp_path / "log.csv"
    path.write_text("label,site,prior\n1,news,0.5\n0,sport,-1.5\n")
    shared_client.import_files(
        unique_name, path, ReadOptions(feature_count=8, offset_column="prior")
    )
    shared_client.train_model(unique_name, unique_name)
    with ModelReader(shared_cluster.url, unique_name) as reader:
        matrix, offsets = np.eye(8), np.linspace(-1, 1, 8)
        margins = reader.model.weights + reader.model.intercept + offsets
    np.testing.assert_allclose(reader.predict(matrix, offsets), scipy.special.expit(margins))
    for invalid_offsets in (None, offsets[:1]):
        with pytest.raises(InvalidInputError, match="offsets"):
            reader.predict(matrix, invalid_offsets)


def test_reader_keeps_model_after_failures(shared_cluster, shared_client, model_name, monkeypatch):
    with ModelReader(shared_cluster.url, model_name, poll_seconds=None, retry_timeout=3) as reader:
        first = reader.model
        shared_client.train_model(model_name, model_name, l2=0.5)
        with monkeypatch.context() as patch:
            patch.setattr(range_stream, "compute_digest", lambda content: "corrupt")
            assert not reader.refresh_model()
        assert reader.model is first and reader.last_error is not None
        wait_until(reader.refresh_model)
        second = reader.model

        shared_client.delete_model(model_name)
        assert not reader.refresh_model() and reader.model is second
    with pytest.raises(NotFoundError):
        ModelReader(shared_cluster.url, model_name)
