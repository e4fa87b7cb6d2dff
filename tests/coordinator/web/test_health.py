"""The causes in the dashboard's health line."""

import pytest
from msgspec.structs import replace

from dualgap.coordinator.web.dashboard.health import Health, assess_health
from dualgap.coordinator.web.metrics import CommittedState, Snapshot
from dualgap.protocol.api import JobStatus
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


@pytest.mark.parametrize(
    ("jobs", "last_error", "expected"),
    [
        ([create_job("a", 995)], None, None),
        ([create_job("a", 980)], None, "a"),
        ([create_job("a", 980, deadline_seconds=30)], None, None),
        ([create_job("a", 900, is_validating=True)], None, None),
        ([create_job("a", 100, state="certified")], None, None),
        ([create_job("a", submitted_at=900)], None, None),
        ([create_job("a", submitted_at=900)], "worker-0: disk full", "a"),
        ([create_job("a")], None, "a"),
        ([create_job("a", 995, state="certified"), create_job("resumed", 100)], None, None),
        ([create_job("suspended", 100), create_job("b", 995, priority=1)], None, None),
        ([create_job("suspended", 100), create_job("b", 980, priority=1)], None, "b"),
    ],
)
def test_only_the_current_job_can_stall(jobs, last_error, expected):
    snapshot = Snapshot(create_cluster_status(5), CommittedState(Root(), jobs, None), WALL_TIME)
    assert assess_health(snapshot, JobStatus(jobs[0], (), 0, last_error)).stalled_job == expected


def test_a_job_that_reloads_its_blocks_is_not_stalled():
    job = create_job("resumed", 900)
    snapshot = Snapshot(create_cluster_status(5), CommittedState(Root(), [job], None), WALL_TIME)
    assert assess_health(snapshot, JobStatus(job, (), 12)).stalled_job is None


def test_outages_precede_tolerated_faults():
    server = ServerInfo("server-0", "127.0.0.1:1", "", is_writable=False)
    status = replace(create_cluster_status(5), server_set=ServerSet((server,), 1))
    snapshot = Snapshot(status, CommittedState(Root(), [], None), WALL_TIME)
    assert assess_health(snapshot, None).causes == [
        "No server is available",
        "Blobs without a reachable replica: 2",
        "1 of 5 workers absent: worker-0",
        "1 of 5 workers suspended: worker-1",
        "server-0 refuses new blobs",
        "Under-replicated blobs: 7",
    ]


def test_failed_reads_report_their_errors():
    snapshot = Snapshot(None, None, WALL_TIME, "the cluster has no leader: no quorum", "timeout")
    causes = ["No leader: no quorum", "Models cannot be read: timeout"]
    assert assess_health(snapshot, None) == Health("outage", causes, None)
