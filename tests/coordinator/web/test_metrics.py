"""The Prometheus metrics, and the alert rules and documentation that name them."""

import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from prometheus_client import generate_latest

from dualgap import create_job_options
from dualgap.coordinator.web.metrics import (
    GAUGE_DESCRIPTIONS,
    MAX_MODEL_LABEL_COUNT,
    CommittedState,
    Snapshot,
    SnapshotGauges,
)
from dualgap.protocol.records import Job, JobOptions, Root
from tests.coordinator.web.helpers import (
    CERTIFIED_MODEL,
    DATASET,
    create_cluster_status,
    get_json,
    parse_metrics,
    scrape_metrics,
)
from tests.helpers import wait_until

REPOSITORY = Path(__file__).parents[3]
ALERT_RULES = REPOSITORY / "examples/alerts.yml"


def find_metric_names(path):
    return set(re.findall(r"\bdualgap_(?!serve_)\w+", path.read_text()))


def compute_gauges(worker_count, model_count):
    jobs = [
        Job(JobOptions(f"job-{index}", f"model-{index}", (DATASET,)), "", 100.0, 1, None)
        for index in range(model_count)
    ]
    snapshot = Snapshot(
        create_cluster_status(worker_count), CommittedState(Root(), jobs, None), 160
    )
    return parse_metrics(generate_latest(SnapshotGauges(snapshot, is_leader=True)))


def test_every_coordinator_reports_the_cluster(cluster, certified_version):
    min_age_seconds = time.time() - certified_version.committed_at
    scrapes = [scrape_metrics(url) for url in cluster.urls]
    max_age_seconds = time.time() - certified_version.committed_at
    assert sorted(metrics["dualgap_is_leader",] for metrics in scrapes) == [0, 1]
    for metrics in scrapes:
        assert metrics["dualgap_leader_reachable",] == metrics["dualgap_state_readable",] == 1
        node_counts = [value for key, value in metrics.items() if key[0] == "dualgap_nodes"]
        assert sum(node_counts) == len(cluster.nodes)
        assert metrics["dualgap_server_free_disk_bytes", "server-1"] > 0
        assert metrics["dualgap_job_state", CERTIFIED_MODEL, "certified"] == 1
        assert metrics["dualgap_job_state", CERTIFIED_MODEL, "running"] == 0
        assert metrics["dualgap_job_gap", CERTIFIED_MODEL] == certified_version.gap
        age_seconds = metrics["dualgap_model_certified_age_seconds", CERTIFIED_MODEL]
        assert min_age_seconds <= age_seconds <= max_age_seconds


def test_round_metrics_equal_the_last_round_and_a_deleted_model_has_none(url, client, unique_name):
    version = client.train_model(unique_name, DATASET)
    phases = client.get_job(version.job).rounds[-1].phase_seconds
    metrics = scrape_metrics(url)
    # A round that ends its job cannot store the duration of its own commit.
    leader_phases = ("assign", "workers", "sum", "step", "fsync")
    leader_phases += ("commit",) * (version.next_manifest is None)
    for phase in leader_phases:
        assert metrics["dualgap_round_phase_seconds", phase] == phases[phase]
    assert metrics["dualgap_round_worker_phase_seconds", "pass"] == phases["pass"]
    assert metrics["dualgap_round_seconds",] == pytest.approx(sum(map(phases.get, leader_phases)))
    assert metrics["dualgap_model_certified_version", unique_name] == version.version
    client.delete_model(unique_name)
    assert not any(unique_name in key for key in scrape_metrics(url))


def test_http_and_binary_reads_are_counted(cluster, url, client):
    def count_reads():
        scrapes = [scrape_metrics(url) for url in cluster.urls]
        keys = [("dualgap_version_reads_total", result) for result in ("ok", "not_found")]
        keys.append(("dualgap_version_read_seconds_count",))
        return [sum(metrics[key] for metrics in scrapes) for key in keys]

    ok_count, not_found_count, total_count = count_reads()
    get_json(f"{url}/v1/models/{CERTIFIED_MODEL}/versions/latest")
    get_json(f"{url}/v1/models/unknown/versions/latest", 404)
    assert count_reads() == [ok_count + 1, not_found_count + 1, total_count + 2]
    client.get_version(CERTIFIED_MODEL)
    assert count_reads()[0] >= ok_count + 2  # The client may hedge its read.


def test_the_series_count_is_bounded():
    small = compute_gauges(5, MAX_MODEL_LABEL_COUNT)
    large = compute_gauges(1000, MAX_MODEL_LABEL_COUNT + 30)
    assert small.keys() == large.keys()
    assert (small["dualgap_omitted_models",], large["dualgap_omitted_models",]) == (0, 30)


def test_faults_appear_in_the_gauges():
    metrics = compute_gauges(10, 1)
    for state, expected in {"available": 7, "absent": 1, "suspended": 1, "draining": 1}.items():
        assert metrics["dualgap_nodes", "worker", state] == expected
    assert metrics["dualgap_min_free_disk_bytes", "worker"] == 1001
    assert metrics["dualgap_under_replicated_blobs",] == 7
    assert metrics["dualgap_missing_blobs",] == 2
    assert metrics["dualgap_job_commit_age_seconds", "model-0"] == 60
    assert ("dualgap_job_gap", "model-0") not in metrics


def test_every_metric_in_the_alert_rules_and_the_manual_has_a_sample(url, client, running_job):
    wait_until(lambda: ("dualgap_stored_bytes",) in scrape_metrics(url))
    queued = client.submit_job(create_job_options(f"{running_job}-queued", DATASET, priority=-1))
    exported_names = {name for name, *_ in scrape_metrics(url)}
    client.cancel_job(queued.options.job_id)
    documented_names = find_metric_names(REPOSITORY / "docs/monitoring.md")
    assert set() < find_metric_names(ALERT_RULES) <= exported_names
    assert {f"dualgap_{name}" for name in GAUGE_DESCRIPTIONS} <= documented_names <= exported_names


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not installed")
def test_promtool_accepts_the_alert_rules_and_their_scenarios():
    subprocess.run(["promtool", "check", "rules", ALERT_RULES], check=True)
    scenarios = Path(__file__).with_name("alert_scenarios.yml")
    subprocess.run(["promtool", "test", "rules", scenarios], check=True)
