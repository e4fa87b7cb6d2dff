"""A coordinator's view of the cluster's health, and its export as Prometheus metrics.

Gauges are computed from a snapshot at each scrape. Rounds therefore pay nothing for them, and a
value that cannot be read is omitted instead of being repeated from an earlier scrape.
"""

import asyncio
import collections
from collections.abc import Awaitable, Iterable, Mapping
from dataclasses import dataclass
from typing import TypeVar, get_args

from prometheus_client import CollectorRegistry, Counter, Histogram, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from dualgap.coordinator.node import Coordinator
from dualgap.coordinator.state.reads import StateReader
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.protocol import api, transitions
from dualgap.protocol.records import Job, JobState, Root, RoundRecord
from dualgap.protocol.views import LEADER_PHASES, NodeState, get_node_state, get_wait_reason

Result = TypeVar("Result")
# Below Prometheus's default scrape timeout of 10 s, so that a paused leader fails no scrape.
SNAPSHOT_TIMEOUT = 3.0
MAX_MODEL_LABEL_COUNT = 200
READ_SECONDS_BUCKETS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0)
GAUGE_DESCRIPTIONS = {
    "is_leader": "1 if this coordinator is the leader.",
    "leader_reachable": "1 if a leader answered this coordinator.",
    "state_readable": "1 if this coordinator could read the committed state.",
    "nodes": "Nodes known to the leader.",
    "min_free_disk_bytes": "Smallest free disk space among the live nodes of a role.",
    "server_free_disk_bytes": "Free disk space of a live server.",
    "unwritable_servers": "Live servers that refuse new blobs.",
    "stored_bytes": "Size of the stored blobs at the last storage scan.",
    "under_replicated_blobs": "Referenced blobs with too few replicas at the last storage scan.",
    "missing_blobs": "Referenced blobs without a reachable replica at the last storage scan.",
    "jobs": "Jobs in the retained job list.",
    "omitted_models": "Models that have no series because of the limit on model labels.",
    "model_latest_version": "Number of the latest version.",
    "model_certified_version": "Number of the newest certified version.",
    "model_certified_gap": "Duality gap of the newest certified version.",
    "model_certified_age_seconds": "Time since the newest certified version was committed.",
    "job_state": "1 for the state of the model's newest job, 0 for the other states.",
    "job_gap": "Last duality gap of the model's newest job.",
    "job_target_gap": "Target gap of the model's newest job.",
    "job_rounds": "Rounds that the model's newest job has committed.",
    "job_elapsed_seconds": "Time from submission to the last commit of the model's newest job.",
    "job_sent_bytes": "Bytes that all nodes sent for the model's newest job.",
    "job_commit_age_seconds": "Time since an active job's last commit, unless it waits for others.",
    "job_workers": "Workers of an active job.",
    "job_waiting": "1 for the reason why the model's job is queued.",
    "job_queued_seconds": "Time for which the model's newest job has waited for other jobs.",
    "round_seconds": "Duration of the last measured round.",
    "round_deadline_seconds": "Deadline of the last measured round.",
    "round_included_workers": "Workers included in the last measured round.",
    "round_phase_seconds": "Consecutive phases of the last measured round on the leader.",
    "round_worker_phase_seconds": "Median over the workers of a phase of the last measured round.",
}


@dataclass(frozen=True)
class CommittedState:
    """last_round belongs to the job that ran most recently.

    The active jobs are in submission order, and so are the jobs of each model.
    """

    root: Root
    jobs: list[Job]
    last_round: RoundRecord | None


@dataclass(frozen=True)
class Snapshot:
    """status is None without a leader, and state is None without a quorum. The errors say why.

    metadata_nodes are this coordinator's own probes, which need neither.
    """

    status: api.ClusterStatus | None
    state: CommittedState | None
    wall_time: float
    status_error: str = ""
    state_error: str = ""
    metadata_nodes: tuple[api.MetadataNodeStatus, ...] = ()

    def get_age_seconds(self, job: Job) -> float:
        """Return the time since submission, if possible by the clock that times the rounds."""
        leader_seconds = self.status.job_elapsed_seconds if self.status else {}
        seconds = leader_seconds.get(job.options.job_id, self.wall_time - job.submitted_at)
        return max(seconds, job.elapsed_seconds)

    def get_queued_seconds(self, job: Job) -> float:
        """Include the current wait."""
        seconds = self.get_age_seconds(job) - job.elapsed_seconds if job.wait_reason else 0.0
        return job.queued_seconds + seconds

    def get_progress(self, job: Job) -> api.JobProgress | None:
        return self.status.job_progress.get(job.options.job_id) if self.status else None


async def read_snapshot(coordinator: Coordinator) -> Snapshot:
    """Return within SNAPSHOT_TIMEOUT, whichever other nodes have failed."""
    (status, status_error), (state, state_error) = await asyncio.gather(
        read_if_available(coordinator.call_leader(api.GetStatus())),
        read_if_available(_read_committed_state(coordinator.reader)),
    )
    wall_time, nodes = coordinator.context.get_wall_time(), coordinator.metadata_monitor.nodes
    return Snapshot(status, state, wall_time, status_error, state_error, nodes)


async def read_if_available(read: Awaitable[Result]) -> tuple[Result | None, str]:
    """Return the result, or None and the cause."""
    try:
        return await asyncio.wait_for(read, SNAPSHOT_TIMEOUT), ""
    except UnavailableError as error:
        return None, str(error)
    except TimeoutError:
        return None, f"no answer within {SNAPSHOT_TIMEOUT:g} s"


async def _read_committed_state(reader: StateReader) -> CommittedState:
    root = await reader.read_root()
    archived_jobs = await reader.read_archived_jobs(root)
    # The archive is in the order of the jobs' ends. Its round_sequence may precede a restore.
    ordered = [*archived_jobs, *sorted(root.jobs, key=lambda job: job.round_sequence)]
    job = next((job for job in reversed(ordered) if job.round_count), None)
    rounds = await reader.read_rounds(job, job.round_count - 2) if job else ()
    # The duration of a commit is stored by the next commit, so one that ends a job has none.
    is_certified = job is not None and job.state == "certified"
    measured = [record for record in rounds if "commit" in record.phase_seconds or is_certified]
    return CommittedState(root, [*archived_jobs, *root.jobs], measured[-1] if measured else None)


class Metrics:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._registry = CollectorRegistry()
        self._read_seconds = Histogram(
            "dualgap_version_read_seconds",
            "Duration of version reads on this coordinator, including refused ones.",
            buckets=READ_SECONDS_BUCKETS,
            registry=self._registry,
        )
        reads = Counter(
            "dualgap_version_reads",
            "Version reads on this coordinator.",
            ["result"],
            registry=self._registry,
        )
        self._reads = {result: reads.labels(result) for result in ("ok", "not_found", "refused")}

    async def measure_version_read(self, read: Awaitable[Result]) -> Result:
        """Await read, and record its duration and result."""
        try:
            with self._read_seconds.time():
                version = await read
        except UnavailableError:
            self._reads["refused"].inc()
            raise
        except InvalidInputError:
            self._reads["not_found"].inc()
            raise
        self._reads["ok"].inc()
        return version

    async def encode_metrics(self) -> bytes:
        """Return all metrics in Prometheus's text format."""
        snapshot = await read_snapshot(self._coordinator)
        gauges = SnapshotGauges(snapshot, self._coordinator.is_leader)
        return generate_latest(gauges) + generate_latest(self._registry)


class SnapshotGauges(Collector):
    """No label holds a job id or a worker id, because their number grows without limit."""

    def __init__(self, snapshot: Snapshot, is_leader: bool) -> None:
        self._families = {
            name: GaugeMetricFamily(f"dualgap_{name}", description)
            for name, description in GAUGE_DESCRIPTIONS.items()
        }
        self._snapshot = snapshot
        self._add_sample("is_leader", is_leader)
        self._add_sample("leader_reachable", snapshot.status is not None)
        self._add_sample("state_readable", snapshot.state is not None)
        if snapshot.status is not None:
            self._add_nodes(snapshot.status.nodes)
            self._add_metadata_nodes(snapshot.status.metadata_nodes)
            self._add_storage(snapshot.status)
        if snapshot.state is not None:
            self._add_state(snapshot.state)

    def collect(self) -> Iterable[Metric]:
        return self._families.values()

    def _add_sample(self, name: str, value: float | None, **labels: str) -> None:
        if value is not None:
            family = self._families[name]
            family.add_sample(family.name, labels, float(value))

    def _add_nodes(self, nodes: tuple[api.NodeStatus, ...]) -> None:
        counts = collections.Counter((node.role, get_node_state(node)) for node in nodes)
        for role in get_args(api.Role):
            for state in get_args(NodeState):
                self._add_sample("nodes", counts[role, state], role=role, state=state)
        for role in ("server", "worker"):
            sizes = [node.free_byte_count for node in nodes if node.role == role and node.is_live]
            self._add_sample("min_free_disk_bytes", min(sizes, default=None), role=role)
        for node in nodes:
            if node.role == "server" and node.is_live:
                self._add_sample("server_free_disk_bytes", node.free_byte_count, node=node.node_id)

    def _add_metadata_nodes(self, nodes: tuple[api.MetadataNodeStatus, ...]) -> None:
        if states := list(map(get_node_state, nodes)):
            for state in get_args(NodeState):
                self._add_sample("nodes", states.count(state), role="metadata", state=state)

    def _add_storage(self, status: api.ClusterStatus) -> None:
        servers = [server for server in status.server_set.servers if server.is_live]
        self._add_sample("unwritable_servers", sum(not server.is_writable for server in servers))
        self._add_sample("stored_bytes", status.stored_byte_count)
        self._add_sample("under_replicated_blobs", status.under_replicated_blob_count)
        self._add_sample("missing_blobs", status.missing_blob_count)

    def _add_state(self, state: CommittedState) -> None:
        counts = collections.Counter(job.state for job in state.jobs)
        for job_state in get_args(JobState):
            self._add_sample("jobs", counts[job_state], state=job_state)
        jobs = _find_newest_jobs(state)
        # The oldest models come first, so that experiments never displace an established model.
        stored_models = [name for name, model in state.root.models.items() if model.versions]
        models = list(dict.fromkeys([*stored_models, *jobs]))
        self._add_sample("omitted_models", len(models[MAX_MODEL_LABEL_COUNT:]))
        for model in models[:MAX_MODEL_LABEL_COUNT]:
            self._add_model(state.root, model)
            if model in jobs:
                self._add_job(jobs[model])
        if state.last_round is not None:
            self._add_round(state.last_round)

    def _add_model(self, root: Root, model: str) -> None:
        if versions := transitions.get_model(root, model).versions:
            self._add_sample("model_latest_version", versions[-1].version, model=model)
        if version := transitions.find_certified_version(root, model):
            age_seconds = max(0.0, self._snapshot.wall_time - version.committed_at)
            self._add_sample("model_certified_version", version.version, model=model)
            self._add_sample("model_certified_gap", version.gap, model=model)
            self._add_sample("model_certified_age_seconds", age_seconds, model=model)

    def _add_job(self, job: Job) -> None:
        model = job.options.model
        for state in get_args(JobState):
            self._add_sample("job_state", job.state == state, model=model, state=state)
        self._add_sample("job_gap", job.get_last_gap(), model=model)
        self._add_sample("job_target_gap", job.target_gap, model=model)
        self._add_sample("job_rounds", job.round_count, model=model)
        self._add_sample("job_elapsed_seconds", job.elapsed_seconds, model=model)
        self._add_sample("job_sent_bytes", job.sent_byte_count, model=model)
        self._add_sample("job_queued_seconds", self._snapshot.get_queued_seconds(job), model=model)
        if reason := get_wait_reason(job):
            self._add_sample("job_waiting", 1, model=model, reason=reason.partition(":")[0])
        if job.is_active and not job.wait_reason:
            age_seconds = self._snapshot.get_age_seconds(job) - job.elapsed_seconds
            self._add_sample("job_commit_age_seconds", age_seconds, model=model)
        if progress := self._snapshot.get_progress(job):
            self._add_sample("job_workers", progress.worker_count, model=model)

    def _add_round(self, record: RoundRecord) -> None:
        phases = record.phase_seconds
        self._add_sample("round_seconds", sum(phases.get(phase, 0.0) for phase in LEADER_PHASES))
        self._add_sample("round_deadline_seconds", record.deadline_seconds)
        self._add_sample("round_included_workers", record.included_workers)
        for phase, seconds in phases.items():
            name = "round_phase_seconds" if phase in LEADER_PHASES else "round_worker_phase_seconds"
            self._add_sample(name, seconds, phase=phase)


def _find_newest_jobs(state: CommittedState) -> Mapping[str, Job]:
    """Return each model's newest job, unless the model was deleted after that job ended."""

    def is_deleted(job: Job) -> bool:
        model = state.root.models.get(job.options.model)
        if model is None or model.has_deleted_job:
            return not job.is_active
        # Releases before 0.3.0 did not set has_deleted_job.
        return not model.versions and job.first_version < model.next_version

    jobs = {job.options.model: job for job in state.jobs}
    return {model: job for model, job in jobs.items() if not is_deleted(job)}
