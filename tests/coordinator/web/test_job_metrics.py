"""Which job the job and round series describe."""

import asyncio
from unittest import mock

from msgspec.structs import replace
from prometheus_client import generate_latest

from dualgap import create_job_options
from dualgap.coordinator.web.metrics import SnapshotGauges, read_snapshot
from dualgap.protocol.records import Job, JobOptions, ModelRecord, Root
from tests.coordinator.web.helpers import (
    CERTIFIED_MODEL,
    DATASET,
    ENDLESS_OPTIONS,
    create_cluster_status,
    parse_metrics,
    scrape_metrics,
)
from tests.helpers import wait_until


def run_failing_job(client, job_id, model, **options):
    client.submit_job(create_job_options(model, DATASET, job_id, **options))
    job = client.wait_for_job(job_id)
    assert job.state == "failed"
    return job


def get_failure_sample(url, model):
    return scrape_metrics(url).get(("dualgap_job_state", model, "failed"))


def test_a_deleted_temporary_model_has_no_series(url, client, unique_name):
    run_failing_job(client, unique_name, unique_name, max_rounds=2, gap=1e-12)
    assert get_failure_sample(url, unique_name) == 1
    client.delete_model(unique_name, is_temporary=True)
    assert not any(unique_name in key for key in scrape_metrics(url))


def test_deletion_clears_the_failure_of_a_model_without_versions(url, client, running_job):
    model = f"{running_job}-queued"
    for job_id in (f"{model}-1", f"{model}-2"):
        assert run_failing_job(client, job_id, model, timeout=0.01, priority=-1).round_count == 0
        assert get_failure_sample(url, model) == 1
        client.delete_model(model)
        assert get_failure_sample(url, model) is None
    client.promote_version(model, source_model=CERTIFIED_MODEL, version="certified")
    assert get_failure_sample(url, model) is None


def test_round_series_follow_a_resumed_job(url, client, running_job):
    client.train_model(f"{running_job}-urgent", DATASET, priority=1)
    round_count = client.get_job(running_job).job.round_count
    wait_until(lambda: client.get_job(running_job).job.round_count > round_count + 2)
    client.cancel_job(running_job)
    phases = client.get_job(running_job).rounds[-2].phase_seconds
    assert scrape_metrics(url)["dualgap_round_phase_seconds", "workers"] == phases["workers"]


def test_every_active_job_has_its_workers_or_its_wait_reason(url, client, running_job):
    names = [f"{running_job}-{suffix}" for suffix in ("equal", "lower")]
    for name, priority in zip(names, (0, -1), strict=True):
        options = create_job_options(name, DATASET, name, priority=priority, **ENDLESS_OPTIONS)
        client.submit_job(options)
    try:
        wait_until(lambda: client.get_job(names[0]).job.round_count)
        wait_until(lambda: client.get_job(names[1]).job.wait_reason)
        metrics = scrape_metrics(url)
    finally:
        cancelled = [client.cancel_job(name) for name in reversed(names)]
    assert metrics["dualgap_jobs", "running"] == metrics["dualgap_job_workers", names[0]] == 2
    assert metrics["dualgap_job_waiting", names[1], "higher priority"] == 1
    assert 0 < metrics["dualgap_job_queued_seconds", names[1]] < cancelled[0].queued_seconds
    assert ("dualgap_job_commit_age_seconds", names[1]) not in metrics


def test_the_newest_job_does_not_depend_on_the_wall_clock():
    older = Job(JobOptions("older", "model", (DATASET,)), "", 3600.0, 1, None, "cancelled")
    newer = replace(older, submitted_at=10.0, state="failed")
    coordinator = mock.AsyncMock(context=mock.Mock(get_wall_time=lambda: 20.0))
    coordinator.call_leader.return_value = create_cluster_status(1)
    coordinator.reader.read_root.return_value = Root(models={"model": ModelRecord()}, jobs=(newer,))
    coordinator.reader.read_archived_jobs.return_value = (older,)
    gauges = SnapshotGauges(asyncio.run(read_snapshot(coordinator)), is_leader=True)
    assert parse_metrics(generate_latest(gauges))["dualgap_job_state", "model", "failed"] == 1
