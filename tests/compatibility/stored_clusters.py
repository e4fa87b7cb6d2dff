"""Opens copies of the clusters that releases stored."""

import contextlib
import json
import shutil
from pathlib import Path

import numpy as np
from sklearn.datasets import load_svmlight_file

from dualgap import Client, LocalCluster
from dualgap.cluster.layout import read_layout
from tests.compatibility.fixed_ports import lock_fixed_ports

FIXTURE_DIRECTORIES = sorted((Path(__file__).parent / "fixtures").iterdir())
RELEASE_DIRECTORY = Path(__file__).parent / "fixtures" / "0.1.0"
ETCD_DIRECTORIES = [path for path in FIXTURE_DIRECTORIES if path.name.endswith("-etcd")]
ROUNDING_TOLERANCE = 1e-13
ACTIVE_MODELS = ("unfinished", "queued")


@contextlib.contextmanager
def start_copy(fixture_directory, tmp_path, *omitted_patterns):
    ignore = shutil.ignore_patterns(*omitted_patterns)
    directory = shutil.copytree(fixture_directory / "cluster", tmp_path / "cluster", ignore=ignore)
    with lock_fixed_ports(read_layout(directory)), LocalCluster.start(directory, None) as cluster:
        yield cluster


@contextlib.contextmanager
def open_copy(*arguments):
    with start_copy(*arguments) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        yield client


def read_rows(fixture_directory):
    return load_svmlight_file(fixture_directory / "rows.libsvm", zero_based=True)


def read_records(fixture_directory, model=None):
    """Return what the release that wrote the fixture served for each retained version."""
    records = map(json.loads, (fixture_directory / "versions.jsonl").read_text().splitlines())
    return [record for record in records if model in (None, record["version"]["model"])]


def assert_certificate(client, fixture_directory, version):
    """Audit version, and recompute its objective from the original rows."""
    assert version.certified
    assert client.audit_version(version.model, version.version).mismatches == []
    model = client.download_model(version.model, version.version)
    matrix, labels = read_rows(fixture_directory)
    margins = matrix @ model.weights + model.intercept
    objective = np.logaddexp(0, (1 - 2 * labels) * margins).mean() + model.penalty
    assert version.dual <= objective <= version.primal + ROUNDING_TOLERANCE
