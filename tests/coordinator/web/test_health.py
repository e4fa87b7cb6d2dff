"""The causes in the dashboard's health line."""

import pytest
from msgspec.structs import replace

from dualgap.coordinator.web.dashboard.health import Health, assess_health
from dualgap.coordinator.web.metrics import CommittedState, Snapshot
from dualgap.protocol.api import JobProgress
from dualgap.protocol.records import Job, JobOptions, Root, RoundRecord
from dualgap.storage.placement import ServerInfo, ServerSet
from tests.coordinator.web.helpers import create_cluster_status

WALL_TIME = 1000.0


def create_job(job_id, commit_time=None, deadline_seconds=1.0, priority=0, **fields):
    """The job was submitted at time 0, and has no round without commit_time."""
    job = Job(JobOptions(job_id, job_id, ("rows",), priority=priority), "", 0.0, 1, None)
    if commit_time is not None:
        record = RoundRecord(1, commit_time, 0, deadline_seconds, 1, {}, {}, (), 0)
        job = replace(job, round_count=1, elapsed_seconds=commit_time, recent_rounds=(record,))
    return replace(job, **fields)


def assess_jobs(jobs, **progress):
    status = replace(create_cluster_status(5), job_progress=progress)
    return assess_health(Snapshot(status, CommittedState(Root(), jobs, None), WALL_TIME))


@pytest.mark.parametrize(
    ("job", "progress", "is_stalled"),
    [
        (create_job("a", 995), JobProgress(1, 5, True), False),
        (create_job("a", 980), JobProgress(1, 20, True), True),
        (create_job("a", 980, deadline_seconds=30), JobProgress(1, 20, True), False),
        (create_job("a", 900, is_validating=True), JobProgress(1, 100, True), False),
        (create_job("a", 100, state="certified"), JobProgress(1, 900, True), False),
        (create_job("a", submitted_at=900), JobProgress(1, 100), False),
        (create_job("a", submitted_at=900), JobProgress(1, 100, last_error="disk full"), True),
        (create_job("a"), JobProgress(1, 1000), True),
        (create_job("a", 100, wait_reason="higher priority: b"), JobProgress(1, 900), False),
        # It reloads its blocks.
        (create_job("a", 900), JobProgress(1, 100, True, 12), False),
        # The first round after an outage of 15 minutes.
        (create_job("a", 100), JobProgress(1, 20), False),
        (create_job("a", 100), JobProgress(1, 2, last_error="connection refused"), False),
    ],
)
def test_job_stalls_by_the_leaders_time_since_its_progress(job, progress, is_stalled):
    assert assess_jobs([job], a=progress).stalled_jobs == ["a"] * is_stalled


def test_every_running_job_can_stall_and_equal_errors_appear_once():
    jobs, stalled = [create_job(key, 900) for key in "abc"], JobProgress(1, 100, True, 0, "full")
    health = assess_jobs(jobs, a=stalled, b=JobProgress(1, 1, True), c=stalled)
    assert (health.stalled_jobs, health.errors) == (["a", "c"], ["full"])
    assert {"Job a is stalled", "Job c is stalled"} < set(health.causes)


def test_outages_precede_tolerated_faults():
    server = ServerInfo("server-0", "127.0.0.1:1", "", is_writable=False)
    status = replace(create_cluster_status(5), server_set=ServerSet((server,), 1))
    snapshot = Snapshot(status, CommittedState(Root(), [], None), WALL_TIME)
    assert assess_health(snapshot).causes == [
        "No server is available",
        "Blobs without a reachable replica: 2",
        "1 of 5 workers absent: worker-0",
        "1 of 5 workers suspended: worker-1",
        "server-0 refuses new blobs",
        "Under-replicated blobs: 7",
    ]


def test_failed_reads_report_their_errors_once():
    errors = "the cluster has no leader: no quorum", "no quorum; timeout; timeout"
    causes = ["No leader", "Models cannot be read"]
    expected = Health("outage", causes, [], ["no quorum", "timeout"])
    assert assess_health(Snapshot(None, None, WALL_TIME, *errors)) == expected
