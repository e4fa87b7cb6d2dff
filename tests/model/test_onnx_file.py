"""model.onnx gives the product's predictions in onnxruntime."""

import json
import sys

import numpy as np
import onnx
import onnxruntime
import pytest
import scipy.sparse

from dualgap import ModelReader
from dualgap.cli.main import main
from dualgap.errors import InvalidInputError
from dualgap.model import onnx_file
from dualgap.model.linear_model import Model
from dualgap.model.model_file import load_model, save_model
from dualgap.model.sparse_weights import convert_batches
from dualgap.schema.specification import FeatureSpecification
from tests.formats.comparison import create_model, encode_model


def run_graph(source, indices, values, **inputs):
    inputs |= {"indices": np.array(indices, np.int64), "values": np.array(values, np.float64)}
    return onnxruntime.InferenceSession(source).run(["predictions"], inputs)[0]


@pytest.mark.parametrize("loss", ["logistic", "hinge", "squared"])
def test_exported_version_predicts_as_the_reader(
    shared_cluster, shared_client, unique_name, tmp_path, loss
):
    random = np.random.default_rng(0)
    indices, values = random.integers(40, size=(300, 5)), random.normal(size=(300, 5))
    matrix = scipy.sparse.csr_array((values.ravel(), indices.ravel(), np.arange(0, 1501, 5)))
    labels = matrix @ random.normal(size=40) + random.logistic(size=300) > 0
    shared_client.import_matrix(unique_name, matrix.toarray(), labels)
    version = shared_client.train_model(unique_name, unique_name, loss=loss, l2=0.01)
    path = tmp_path / "model.onnx"
    options = f"--cluster={shared_cluster.url}", f"--model={unique_name}", f"--output={path}"
    assert main(["export", *options]) == 0
    onnx.checker.check_model(path, full_check=True)
    with ModelReader(shared_cluster.urls, unique_name) as reader:
        assert run_graph(path, indices, values) == pytest.approx(reader.predict(matrix), abs=1e-13)
    properties = onnxruntime.InferenceSession(path).get_modelmeta().custom_metadata_map
    assert json.loads(properties["metadata"])["version"] == version.version


def test_size_depends_only_on_the_nonzero_weights():
    weights = convert_batches(2**30, [(np.array([0, 2**30 - 1]), np.array([0.1, -3.0]))])
    model = Model(weights, 0.25, create_model([], "squared").metadata)
    content = encode_model(model, ".onnx")
    assert len(content) < onnx_file.MAX_GRAPH_SIZE
    indices = [[0, 0], [2**30 - 1, 7], [2**30, 2**40], [0, 0]]
    predictions = run_graph(content, indices, [[1, 1], [2, 1], [1, 1], [0, 0]])
    assert predictions.tolist() == [0.45, -5.75, 0.25, 0.25]


def test_offsets_are_required_and_added():
    model = create_model([0.0, 0.0], specification=FeatureSpecification(offset_column="bias"))
    content, offsets = encode_model(model, ".onnx"), np.array([-800.0, -12.0, 0.0, 800.0])
    predictions = run_graph(content, [[1]] * 4, [[1]] * 4, offsets=offsets)
    assert predictions == pytest.approx(model.convert_margins(offsets + 0.25), rel=1e-9, abs=1e-15)
    with pytest.raises(ValueError, match="offsets"):
        run_graph(content, [[1]], [[1]])


def test_model_beyond_the_size_limit_is_refused(tmp_path, monkeypatch):
    model, path = create_model(np.ones(10_000)), tmp_path / "model.onnx"
    save_model(path, model)
    content = path.read_bytes()
    monkeypatch.setattr(onnx_file, "MAX_FILE_SIZE", len(content) - 1)
    with pytest.raises(InvalidInputError, match=r"10000 nonzero weights need .* \.sparse"):
        save_model(path, model)
    assert [item.read_bytes() for item in tmp_path.iterdir()] == [content]


def test_missing_extra_is_reported_before_the_download(shared_client, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "onnx", None)
    with pytest.raises(InvalidInputError, match=r"dualgap\[onnx\]"):
        shared_client.export_model("absent", tmp_path / "model.onnx")


def test_loading_names_the_readable_formats(tmp_path):
    save_model(path := tmp_path / "model.onnx", create_model([1.0]))
    with pytest.raises(
        InvalidInputError, match=r"expected the format \.sparse, \.parquet or \.npz"
    ):
        load_model(path)


def test_small_probabilities_keep_their_precision():
    content = encode_model(create_model([1.0]), ".onnx")
    margins = np.array([-700.0, -40.0, -30.0, -1.0, 0.0, 1.0, 40.0])
    predictions = run_graph(content, [[0]] * len(margins), margins[:, None] - 0.25)
    np.testing.assert_allclose(predictions, np.exp(margins) / (1 + np.exp(margins)), rtol=1e-12)
