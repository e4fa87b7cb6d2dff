"""Condenses a snapshot into the dashboard's health line."""

from collections.abc import Iterator, Sequence
from typing import Literal, get_args

import msgspec

from dualgap.coordinator.web.metrics import SNAPSHOT_TIMEOUT, Snapshot
from dualgap.protocol import api
from dualgap.protocol.records import Job
from dualgap.protocol.views import get_node_state

# A job is stalled when it has committed nothing for this long and for two round deadlines.
MIN_STALL_SECONDS = 10.0
# Loading rows and validating a candidate may take this long, unless the leader reports an error.
LOADING_STALL_SECONDS = 300.0
MAX_NAMED_NODE_COUNT = 3


class Health(msgspec.Struct, frozen=True):
    """An outage stops reads or training. Faults are tolerated. causes lists outages first."""

    level: Literal["healthy", "degraded", "outage"]
    causes: list[str]
    stalled_job: str | None


def find_current_job(jobs: Sequence[Job]) -> Job | None:
    """Return the job that runs, or runs next. jobs is in submission order."""
    active = (job for job in jobs if job.is_active)
    return max(active, key=lambda job: job.options.priority, default=None)


def assess_health(snapshot: Snapshot, progress: api.JobStatus | None) -> Health:
    """progress is the leader's report on the current job."""
    outages, faults, stalled_job = [], list[str](), None
    if snapshot.status is None:
        cause = snapshot.status_error.removeprefix("the cluster has no leader").lstrip(": ")
        outages.append(f"No leader: {cause or 'none has been elected'}")
    else:
        outages += _list_outages(snapshot.status)
        faults += _list_faults(snapshot.status)
    if snapshot.state is None:
        is_repeated = snapshot.status_error.endswith(snapshot.state_error)
        outages.append(
            "Models cannot be read" + ("" if is_repeated else f": {snapshot.state_error}")
        )
    jobs = snapshot.state.jobs if snapshot.state else []
    if job := find_current_job(jobs):
        error = progress and progress.last_error
        idle_seconds = _compute_idle_seconds(snapshot, job, jobs)
        if idle_seconds > _compute_stall_seconds(job, progress or api.JobStatus(job, ())):
            stalled_job = job.options.job_id
            outages.append(f"Job {stalled_job} is stalled" + (f": {error}" if error else ""))
    return Health(
        "outage" if outages else "degraded" if faults else "healthy", outages + faults, stalled_job
    )


def _compute_idle_seconds(snapshot: Snapshot, job: Job, jobs: Sequence[Job]) -> float:
    """Return the time since the last commit of job, or of another job that it has waited for."""
    now = job.submitted_at + snapshot.get_age_seconds(job)
    started_jobs = (item for item in jobs if item.round_count or item is job)
    ages = (now - item.submitted_at - item.elapsed_seconds for item in started_jobs)
    # A commit after the snapshot was dated by a clock that was ahead.
    return min(age for age in ages if age > -SNAPSHOT_TIMEOUT)


def _compute_stall_seconds(job: Job, progress: api.JobStatus) -> float:
    is_loading = not job.round_count or progress.unloaded_block_count or job.is_validating
    if is_loading and not progress.last_error:
        return LOADING_STALL_SECONDS
    deadlines = [record.deadline_seconds for record in job.recent_rounds[-1:]]
    return max(MIN_STALL_SECONDS, 2 * sum(deadlines))


def _list_outages(status: api.ClusterStatus) -> Iterator[str]:
    live_roles = {node.role for node in status.nodes if node.is_live and not node.is_draining}
    yield from (
        f"No {role} is available" for role in ("server", "worker") if role not in live_roles
    )
    server_set = status.server_set
    writable_count = sum(server.is_live and server.is_writable for server in server_set.servers)
    if "server" in live_roles and writable_count < server_set.majority_count:
        yield "Too few servers accept writes"
    if status.missing_blob_count:
        yield f"Blobs without a reachable replica: {status.missing_blob_count}"


def _list_faults(status: api.ClusterStatus) -> Iterator[str]:
    for role in get_args(api.Role):
        nodes = [node for node in status.nodes if node.role == role]
        for state in ("absent", "suspended"):
            if ids := [node.node_id for node in nodes if get_node_state(node) == state]:
                names = f": {', '.join(ids)}" if len(ids) <= MAX_NAMED_NODE_COUNT else ""
                yield f"{len(ids)} of {len(nodes)} {role}s {state}{names}"
    if addresses := [node.address for node in status.metadata_nodes if not node.is_live]:
        node_count = len(status.metadata_nodes)
        yield f"{len(addresses)} of {node_count} metadata nodes absent: {', '.join(addresses)}"
    for server in status.server_set.servers:
        if server.is_live and not server.is_writable:
            yield f"{server.node_id} refuses new blobs"
    if status.under_replicated_blob_count:
        yield f"Under-replicated blobs: {status.under_replicated_blob_count}"
