"""examples/SparseModel.java reads the sparse file."""

import subprocess
from pathlib import Path

import numpy as np

from dualgap.model.linear_model import Model
from dualgap.model.model_file import save_model
from tests.client.serving import import_rows
from tests.formats.java import compile_examples


def test_java_model_reads_weights_and_refuses_corruption(shared_client, unique_name, tmp_path):
    import_rows(shared_client, unique_name, tmp_path)
    shared_client.train_model(unique_name, unique_name)
    weights = np.arange(5000) % 5 * np.random.default_rng(0).normal(size=5000)
    weights[::2] = np.round(weights[::2] * 64) / 64
    metadata, path = shared_client.download_model(unique_name).metadata, tmp_path / "model.sparse"
    save_model(path, Model(weights + 0.0, 0.0, metadata))
    source = Path(__file__).parent / "PrintWeights.java"
    command = *compile_examples(tmp_path, source), "PrintWeights", path
    assert list(map(float, subprocess.check_output(command).split())) == [*weights, 0]
    content = bytearray(path.read_bytes())
    content[-10] ^= 1
    path.write_bytes(content)
    assert b"the CRC-32 differs" in subprocess.run(command, capture_output=True).stderr
