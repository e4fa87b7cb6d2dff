"""Serves the dashboard's files, and the sections of its state that have changed."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import web

from dualgap.coordinator.node import Coordinator
from dualgap.coordinator.web.dashboard.health import assess_health, find_current_job
from dualgap.coordinator.web.metrics import Snapshot, read_if_available, read_snapshot
from dualgap.protocol import api, transitions
from dualgap.protocol.records import Job, Root
from dualgap.protocol.views import (
    LEADER_PHASES,
    describe_job,
    estimate_job_seconds_left,
    get_node_state,
)
from dualgap.storage.digests import compute_digest
from dualgap.transport.calls import Access
from dualgap.transport.http import require_access

CONTENT_TYPES = {
    ".css": "text/css",
    ".html": "text/html",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
# Trusted Types make the browser refuse to parse any string as HTML.
CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'"
)


def add_dashboard_routes(application: web.Application, coordinator: Coordinator) -> None:
    async def get_state(request: web.Request) -> web.Response:
        """Omit each section whose digest is the value of the query parameter with its name.

        The parameter job selects a job. For known_job, only rounds after after_round are sent.
        """
        require_access(request, Access.READER)
        snapshot = await read_snapshot(coordinator)
        changed_sections = {}
        for name, content in _describe_sections(snapshot).items():
            encoded = msgspec.json.encode(content)
            digest = compute_digest(encoded)
            if request.query.get(name) != digest:
                changed_sections[name] = {"digest": digest, "content": msgspec.Raw(encoded)}
        job = await _read_job(coordinator, snapshot, request.query)
        active_jobs = snapshot.state.root.jobs if snapshot.state else ()
        state = {
            "time": snapshot.wall_time,
            "has_leader": snapshot.status is not None,
            "has_quorum": snapshot.state is not None,
            "health": assess_health(snapshot),
            "job": job,
            "job_progress": {
                item.options.job_id: _describe_progress(snapshot, item) for item in active_jobs
            },
            "sections": changed_sections,
        }
        return web.json_response(body=msgspec.json.encode(state))

    application.router.add_get("/", _get_file)
    application.router.add_get("/dashboard/state", get_state)
    application.router.add_get(r"/dashboard/{name:[a-z]+\.[a-z]+}", _get_file)


async def _get_file(request: web.Request) -> web.Response:
    require_access(request, Access.READER)
    path = Path(__file__).with_name(request.match_info.get("name", "index.html"))
    if path.suffix not in CONTENT_TYPES or not os.path.isfile(path):
        raise web.HTTPNotFound
    return web.Response(
        body=path.read_bytes(),
        content_type=CONTENT_TYPES[path.suffix],
        charset="utf-8",
        headers={"Content-Security-Policy": CONTENT_SECURITY_POLICY},
    )


async def _read_job(
    coordinator: Coordinator, snapshot: Snapshot, query: Mapping[str, str]
) -> dict[str, Any] | None:
    """Describe the selected job, or else the current one, or else the newest one."""
    jobs = snapshot.state.jobs if snapshot.state else []
    job = find_current_job(jobs) or (jobs[-1] if jobs else None)
    if job_id := query.get("job"):
        job = next((job for job in jobs if job.options.job_id == job_id), None)
    if job is None:
        return None
    rounds, _ = await read_if_available(coordinator.reader.read_rounds(job))
    rounds, age_seconds = rounds or (), snapshot.get_age_seconds(job)
    has_selection = job.candidates and job.state == "certified"
    known_round = query.get("after_round", "")[:18]
    is_known = query.get("known_job") == job.options.job_id and known_round.isdecimal()
    after_round = int(known_round) if is_known else 0
    progress = snapshot.get_progress(job) or api.JobProgress()
    return describe_job(job) | {
        "round_history": [record for record in rounds if record.round > after_round],
        "seconds_left": estimate_job_seconds_left(job, rounds, age_seconds),
        "round_age_seconds": age_seconds - rounds[-1].elapsed_seconds if rounds else None,
        "selected_version": job.evaluated_version if has_selection else None,
        "unloaded_blocks": progress.unloaded_block_count,
        "last_error": progress.last_error,
    }


def _describe_progress(snapshot: Snapshot, job: Job) -> dict[str, float | None]:
    progress, queued_seconds = snapshot.get_progress(job), snapshot.get_queued_seconds(job)
    return {
        "train_seconds": snapshot.get_age_seconds(job) - queued_seconds,
        "queued_seconds": queued_seconds,
        "workers": progress.worker_count if progress else None,
    }


def _describe_sections(snapshot: Snapshot) -> dict[str, Any]:
    sections: dict[str, Any] = {"phases": LEADER_PHASES}
    if status := snapshot.status:
        sections["cluster"] = _describe_cluster(status)
        sections["workers"] = [
            (node.node_id, _get_worker_state(node), node.block_count, node.address)
            for node in status.nodes
            if node.role == "worker"
        ]
    if state := snapshot.state:
        sections["finished_jobs"] = [
            describe_job(job) for job in reversed(state.jobs) if not job.is_active
        ]
        sections["active_jobs"] = [describe_job(job) for job in state.jobs if job.is_active]
        sections["models"] = _describe_models(state.root)
    return sections


def _describe_cluster(status: api.ClusterStatus) -> dict[str, Any]:
    return {
        "leader": status.leader,
        "stored_bytes": status.stored_byte_count,
        "under_replicated_blobs": status.under_replicated_blob_count,
        "missing_blobs": status.missing_blob_count,
        "nodes": [
            {
                "id": node.node_id,
                "role": node.role,
                "state": get_node_state(node),
                "address": node.address,
                "free_bytes": node.free_byte_count
                if node.role == "server" and node.is_live
                else None,
            }
            for node in status.nodes
            if node.role != "worker"
        ]
        + [
            {"role": "metadata", "state": get_node_state(node), "address": node.address}
            for node in status.metadata_nodes
        ],
    }


def _get_worker_state(node: api.NodeStatus) -> str:
    if (state := get_node_state(node)) != "available":
        return state
    return "slow" if node.is_slow else "training" if node.block_count else "idle"


def _describe_models(root: Root) -> list[dict[str, Any]]:
    return [
        {
            "name": name,
            "latest": model.versions[-1].version,
            "certified": transitions.find_certified_version(root, name),
        }
        for name, model in sorted(root.models.items())
        if model.versions
    ]
