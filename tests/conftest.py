"""Settings of the test processes, and fixtures that several test packages share."""

import gc
import os
import secrets

import pytest

import dualgap
from tests.ingest.support import start_worker_disks


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: omitted by `make test-unit`")
    # Idle threads of BLAS and of etcd would spin on the cores of other tests.
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1", GOMAXPROCS="1")


def pytest_itemcollected(item):
    if {"shared_cluster", "running_disks"} & set(item.fixturenames):
        item.add_marker(pytest.mark.slow)


def pytest_collection_finish():
    """Simulations cause many garbage collections, which need not traverse the imported modules."""
    gc.freeze()


@pytest.fixture(scope="session", autouse=True)
def isolate_environment():
    """Keep the tests away from a cluster that the developer's shell points to."""
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("DUALGAP_CLUSTER", raising=False)
        patch.delenv("DUALGAP_TLS_DIRECTORY", raising=False)
        yield


@pytest.fixture(scope="session")
def shared_import_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("worker-files")


@pytest.fixture(scope="session")
def shared_cluster(shared_import_directory):
    """A cluster of 3 workers for tests that inject no fault and use unique_name."""
    with dualgap.LocalCluster.start(None, 3, import_directory=shared_import_directory) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def shared_client(shared_cluster):
    with dualgap.Client(shared_cluster.urls, retry_timeout=60) as client:
        yield client


@pytest.fixture
def unique_name():
    return f"test-{secrets.token_hex(6)}"


@pytest.fixture(scope="module")
def running_disks(tmp_path_factory):
    with start_worker_disks(tmp_path_factory.mktemp("disks")) as disks:
        yield disks


@pytest.fixture
def disks(running_disks, unique_name):
    """The workers a, b and c, each with an empty directory logs."""
    running_disks.reset_disks(unique_name)
    return running_disks
