"""Descriptions of jobs and nodes, shared by the HTTP API, the metrics and the CLI."""

import math
from collections.abc import Sequence
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict

from dualgap.protocol.api import JobStatus, MetadataNodeStatus, NodeStatus
from dualgap.protocol.records import Job, RoundRecord

NodeState = Literal["available", "suspended", "unwritable", "draining", "absent"]
# These add up to a round. All other phases are medians over the workers, within "workers".
LEADER_PHASES = ("assign", "workers", "sum", "step", "fsync", "commit")
# The time left is extrapolated from the convergence rate over this many gaps.
RATE_WINDOW = 10
# An estimate above this multiple of the elapsed time only shows that the gap is flat.
MAX_EXTRAPOLATION_FACTOR = 1000


def get_node_state(node: NodeStatus | MetadataNodeStatus) -> NodeState:
    """A drained node is expected to stop, so it never counts as absent."""
    if isinstance(node, MetadataNodeStatus):
        return "available" if node.is_live else "absent"
    if node.is_draining:
        return "draining"
    if not node.is_live:
        return "absent"
    if not node.is_writable:
        return "unwritable"
    return "suspended" if node.is_suspended else "available"


def get_wait_reason(job: Job) -> str | None:
    """Return why job is queued. The part before the colon is one of few values."""
    return "start: it was just submitted" if job.is_starting else job.wait_reason


def describe_job(job: Job) -> dict[str, Any]:
    """version, gap, primal and dual belong to the last version that was evaluated completely."""
    version = job.evaluated_version
    return {
        "id": job.options.job_id,
        "model": job.options.model,
        "state": job.state,
        "reason": job.reason,
        "wait_reason": get_wait_reason(job),
        "rounds": job.round_count,
        "version": (version.version or None) if version else None,
        "gap": version.gap if version else None,
        "primal": version.primal if version else None,
        "dual": version.dual if version else None,
        "warm_start_version": job.warm_start_version,
        "submitted_at": job.submitted_at,
        "train_seconds": max(0.0, job.elapsed_seconds - job.queued_seconds),
        "queued_seconds": job.queued_seconds,
        "bytes_sent": job.sent_byte_count,
        "options": msgspec.to_builtins(asdict(job.options)),
        "candidates": msgspec.to_builtins(job.candidates),
        **({"unmatched_values": job.unmatched_values} if job.unmatched_values else {}),
    }


def list_gap_history(rounds: Sequence[RoundRecord]) -> list[dict[str, Any]]:
    return [
        {
            "round": record.round,
            "version": record.version.version or None,
            "seconds": record.elapsed_seconds,
            "gap": record.version.gap,
        }
        for record in rounds
        if record.version is not None and record.version.gap is not None
    ]


def estimate_seconds_left(gaps: Sequence[tuple[float, float]], target_gap: float) -> float | None:
    """Extrapolate (elapsed seconds, smallest gap so far) pairs, assuming linear convergence."""
    if gaps and gaps[-1][1] <= target_gap:
        return 0.0
    if len(gaps) < 3:
        return None
    (start_seconds, start_gap), (end_seconds, end_gap) = gaps[-RATE_WINDOW:][0], gaps[-1]
    if end_gap >= start_gap:
        return None
    seconds = (end_seconds - start_seconds) * math.log(end_gap / target_gap, start_gap / end_gap)
    return seconds if seconds < MAX_EXTRAPOLATION_FACTOR * end_seconds else None


def estimate_job_seconds_left(
    job: Job, rounds: Sequence[RoundRecord], elapsed_seconds: float
) -> float | None:
    """Return the time until job, or its current candidate, is certified or reaches a limit.

    The rate excludes suspensions, outages and the loading of rows. It also excludes the gaps that
    exceed their dual bound: those follow the objective, and their rate predicts nothing.
    """
    if job.state != "running" or job.is_validating:
        return None
    start_round = sum(candidate.rounds or 0 for candidate in job.candidates)
    records = [record for record in rounds if record.round > start_round]
    gaps, train_seconds, best_gap = [], 0.0, math.inf
    for record in records:
        phases = record.phase_seconds
        train_seconds += sum(phases.get(name, 0.0) for name in LEADER_PHASES if name != "assign")
        if (version := record.version) is None or version.gap is None:
            continue
        if version.gap <= max(version.dual or 0.0, job.target_gap):
            best_gap = min(best_gap, version.gap)
            gaps.append((train_seconds, best_gap))
    if (seconds := estimate_seconds_left(gaps, job.target_gap)) is None:
        return None
    remaining_round_count = job.options.max_rounds - (job.round_count - start_round)
    round_limit_seconds = remaining_round_count * train_seconds / len(records)
    timeout_seconds = (job.options.timeout or math.inf) - elapsed_seconds
    return max(0.0, min(seconds, round_limit_seconds, timeout_seconds))


def describe_job_status(status: JobStatus) -> dict[str, Any]:
    return describe_job(status.job) | {
        "queued_seconds": status.job.queued_seconds + status.current_wait_seconds,
        "gap_history": list_gap_history(status.rounds),
        "round_history": msgspec.to_builtins(status.rounds),
        "unloaded_blocks": status.unloaded_block_count,
        "last_error": status.last_error,
    }
