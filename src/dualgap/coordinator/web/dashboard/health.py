"""Condenses a snapshot into the dashboard's health line."""

from collections.abc import Iterator, Sequence
from typing import Literal, get_args

import msgspec

from dualgap.coordinator.web.metrics import Snapshot
from dualgap.protocol import api
from dualgap.protocol.records import Job
from dualgap.protocol.views import get_node_state

# A job is stalled when it has committed nothing for this long and for two round deadlines.
MIN_STALL_SECONDS = 10.0
# Loading rows and validating a candidate may take this long, unless the leader reports an error.
LOADING_STALL_SECONDS = 300.0
MAX_NAMED_COUNT = 3


class Health(msgspec.Struct, frozen=True):
    """An outage stops reads or training. Faults are tolerated. causes lists outages first.

    errors has the distinct messages of the failed calls behind them.
    """

    level: Literal["healthy", "degraded", "outage"]
    causes: list[str]
    stalled_jobs: list[str]
    errors: list[str]


def find_current_job(jobs: Sequence[Job]) -> Job | None:
    """Return the first of the running jobs with the highest priority, or else of the waiting."""
    active = (job for job in jobs if job.is_active)
    return max(active, key=lambda job: (not job.wait_reason, job.options.priority), default=None)


def assess_health(snapshot: Snapshot) -> Health:
    outages, faults, errors = [], list[str](), list[str]()
    if snapshot.status is None:
        outages.append("No leader")
        errors.append(snapshot.status_error)
        faults += _list_metadata_faults(snapshot.metadata_nodes)
    else:
        outages += _list_outages(snapshot.status)
        faults += _list_faults(snapshot.status)
    if snapshot.state is None:
        outages.append("Models cannot be read")
        errors.append(snapshot.state_error)
    jobs = snapshot.state.jobs if snapshot.state else []
    stalled = [job for job in jobs if _is_stalled(snapshot, job)]
    stalled_ids = [job.options.job_id for job in stalled]
    if len(stalled) > MAX_NAMED_COUNT:
        outages.append(f"{len(stalled)} jobs are stalled")
    else:
        outages += (f"Job {job_id} is stalled" for job_id in stalled_ids)
    errors += (item.last_error or "" for item in map(snapshot.get_progress, stalled) if item)
    causes = outages + faults
    return Health(
        "outage" if outages else "degraded" if faults else "healthy",
        causes,
        stalled_ids,
        _remove_repetitions(errors, causes),
    )


def _remove_repetitions(errors: Sequence[str], causes: Sequence[str]) -> list[str]:
    """Keep the first occurrence of each clause of the messages, unless a cause states it."""
    seen, messages = {"", "the cluster has no leader", *map(str.lower, causes)}, []
    for error in errors:
        clauses = []
        for clause in map(str.strip, error.split(";")):
            clause = clause.removeprefix("the cluster has no leader: ")
            if clause not in seen:
                seen.add(clause)
                clauses.append(clause)
        messages.append("; ".join(clauses))
    return list(filter(None, messages))


def _is_stalled(snapshot: Snapshot, job: Job) -> bool:
    """A leader counts only its own term, so that the time of an outage is no stall afterwards."""
    if not job.is_active or job.wait_reason:
        return False
    age_seconds = snapshot.get_age_seconds(job) - job.elapsed_seconds
    progress = snapshot.get_progress(job) or api.JobProgress(0, age_seconds, job.round_count > 0)
    is_loading = not progress.has_recent_round or progress.unloaded_block_count
    if (is_loading or job.is_validating) and not progress.last_error:
        return progress.idle_seconds > LOADING_STALL_SECONDS
    deadlines = [record.deadline_seconds for record in job.recent_rounds[-1:]]
    return progress.idle_seconds > max(MIN_STALL_SECONDS, 2 * sum(deadlines))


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


def _list_metadata_faults(nodes: Sequence[api.MetadataNodeStatus]) -> Iterator[str]:
    if addresses := [node.address for node in nodes if not node.is_live]:
        yield f"{len(addresses)} of {len(nodes)} metadata nodes absent: {', '.join(addresses)}"


def _list_faults(status: api.ClusterStatus) -> Iterator[str]:
    for role in get_args(api.Role):
        nodes = [node for node in status.nodes if node.role == role]
        for state in ("absent", "suspended"):
            if ids := [node.node_id for node in nodes if get_node_state(node) == state]:
                names = f": {', '.join(ids)}" if len(ids) <= MAX_NAMED_COUNT else ""
                yield f"{len(ids)} of {len(nodes)} {role}s {state}{names}"
    yield from _list_metadata_faults(status.metadata_nodes)
    for server in status.server_set.servers:
        if server.is_live and not server.is_writable:
            yield f"{server.node_id} refuses new blobs"
    if status.under_replicated_blob_count:
        yield f"Under-replicated blobs: {status.under_replicated_blob_count}"
