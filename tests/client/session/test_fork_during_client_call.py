"""A forked child inherits no module lock from another thread's first call of a Client method."""

import pytest

from tests.client.session.programs import TRACING_FINDER, run_program

PROGRAM = """
import numpy as np

url, name, directory = sys.argv[1:]
sys.meta_path.insert(0, TracingFinder())
with Client(url) as client:
    client.import_matrix(name, np.eye(2), [0, 1])
    client.import_files(name, f"{directory}/rows.svm")
    client.train_model(name, name)
    client.audit_version(name)
    client.evaluate_version(name, name)
    client.export_model(name, f"{directory}/model.npz")
    client.export_model(name, f"{directory}/model.parquet")
    client.upload_model(name, f"{directory}/model.npz")
"""


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_client_imports_modules_only_while_forks_wait(shared_cluster, unique_name, tmp_path, host):
    (tmp_path / "rows.svm").write_text("1 1:2\n0 1:3\n")
    url = shared_cluster.urls[0].replace("127.0.0.1", host)
    assert run_program(TRACING_FINDER + PROGRAM, url, unique_name, tmp_path).split() == []
