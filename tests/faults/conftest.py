import contextlib
import json
import re

import pytest

from tests.faults.client import require_success, run_dualgap
from tests.faults.clusters import LaunchedCluster, ProxiedCluster
from tests.faults.scenario import DATASET, Scenario

ROW_COUNT, FEATURE_COUNT = 20_000, 500
CLICK_OPTIONS = ("--rows", ROW_COUNT, "--features", FEATURE_COUNT, "--partitions", 6)
# Two of seven workers are the closest to 30% in a cluster that is small enough for two cores.
WORKER_COUNT = 7
SERVER_COUNT = 4


@pytest.fixture(scope="session")
def click_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("clicks")
    run_dualgap("generate", directory, *CLICK_OPTIONS)
    # Compiles the kernels once, instead of in every node.
    output_path = tmp_path_factory.mktemp("warm-up") / "model.npz"
    run_dualgap("train", directory, "--workers=1", "--gap=1e-2", "--output", output_path)
    return directory


@pytest.fixture(scope="package")
def reusable_clusters():
    """Holds the cluster of the previous test if that test passed, because starting one is slow."""
    clusters = []
    yield clusters
    for cluster in clusters:
        cluster.close()


@contextlib.contextmanager
def run_scenario(cluster, click_directory, tmp_path, model, is_new_cluster=True):
    """Record the body of the context with 100 readers, and check the history."""
    scenario = Scenario(cluster, click_directory, tmp_path / "history", model)
    print(f"logs: {cluster.directory}\nhistory: {tmp_path / 'history'}")
    scenario.wait_for_live_nodes()
    if is_new_cluster:
        scenario.import_dataset()
    with scenario.run_readers("--read-interval=0.4"):
        yield scenario
        assert require_success(scenario.client.read_dataset(DATASET))["row_count"] == ROW_COUNT
    report = scenario.check_history()
    print(json.dumps(vars(report)))
    assert not report.violations, json.dumps(report.violations, indent=1)
    assert report.counts["audits"]


@pytest.fixture
def open_proxied_scenario(reusable_clusters, click_directory, tmp_path, tmp_path_factory, request):
    """After the faults of a test have ended, the cluster must certify a new job."""

    @contextlib.contextmanager
    def open_scenario():
        is_new = not reusable_clusters
        if is_new:
            cluster = ProxiedCluster(tmp_path_factory.mktemp("cluster"), WORKER_COUNT, SERVER_COUNT)
        else:
            cluster = reusable_clusters.pop()
        model = re.sub(r"\W+", "-", request.node.name)[-80:].strip("-_")
        try:
            with run_scenario(cluster, click_directory, tmp_path, model, is_new) as scenario:
                yield scenario
                assert not cluster.network.rules
                scenario.certify_model()
                cluster.require_running_nodes()
        except BaseException:
            cluster.close()
            raise
        reusable_clusters.append(cluster)

    return open_scenario


@pytest.fixture
def open_launched_scenario(click_directory, tmp_path):
    @contextlib.contextmanager
    def open_scenario(worker_count):
        with (
            contextlib.closing(LaunchedCluster(tmp_path / "cluster", worker_count)) as cluster,
            run_scenario(cluster, click_directory, tmp_path, "clicks") as scenario,
        ):
            yield scenario

    return open_scenario
