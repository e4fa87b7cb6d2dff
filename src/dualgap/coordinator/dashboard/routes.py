"""Serves the dashboard's files, and the sections of its state that have changed."""

from importlib import resources
from pathlib import PurePath
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from dualgap.coordinator.metrics import LEADER_PHASES, Snapshot, read_snapshot
from dualgap.coordinator.node import Coordinator
from dualgap.protocol import api, transitions
from dualgap.protocol.records import Job, Root
from dualgap.protocol.views import describe_job, get_node_state
from dualgap.storage.digests import compute_digest
from dualgap.transport.calls import Access
from dualgap.transport.http import require_access

ASSET_NAMES = (
    "charts.js",
    "elements.js",
    "format.js",
    "icon.svg",
    "main.js",
    "panels.js",
    "style.css",
)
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
FINISHED_JOB_COUNT = 20


def add_dashboard_routes(application: web.Application, coordinator: Coordinator) -> None:
    async def get_state(request: web.Request) -> web.Response:
        """Omit each section whose digest is the value of the query parameter with its name."""
        require_access(request, Access.READER)
        snapshot = await read_snapshot(coordinator)
        changed_sections = {}
        for name, content in _describe_sections(snapshot).items():
            encoded = msgspec.json.encode(content)
            digest = compute_digest(encoded)
            if request.query.get(name) != digest:
                changed_sections[name] = {"digest": digest, "content": msgspec.Raw(encoded)}
        state = {
            "time": snapshot.wall_time,
            "has_leader": snapshot.status is not None,
            "has_quorum": snapshot.state is not None,
            "sections": changed_sections,
        }
        return web.json_response(body=msgspec.json.encode(state))

    application.router.add_get("/", _create_file_handler("index.html"))
    application.router.add_get("/dashboard/state", get_state)
    for name in ASSET_NAMES:
        application.router.add_get(f"/dashboard/{name}", _create_file_handler(name))


def _create_file_handler(name: str) -> Handler:
    async def get_file(request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        return web.Response(
            body=resources.files(__package__).joinpath(name).read_bytes(),
            content_type=CONTENT_TYPES[PurePath(name).suffix],
            charset="utf-8",
            headers={"Content-Security-Policy": CONTENT_SECURITY_POLICY},
        )

    return get_file


def _describe_sections(snapshot: Snapshot) -> dict[str, Any]:
    sections: dict[str, Any] = {"phases": LEADER_PHASES}
    if status := snapshot.status:
        sections["cluster"] = _describe_cluster(status)
        sections["workers"] = [
            (node.node_id, get_node_state(node), node.block_count, node.address)
            for node in status.nodes
            if node.role == "worker"
        ]
    if state := snapshot.state:
        sections["jobs"] = _describe_jobs(state.jobs)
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
        ],
    }


def _describe_jobs(jobs: list[Job]) -> list[dict[str, Any]]:
    """List the active jobs in queue order, then the newest finished jobs."""
    active = [job for job in jobs if job.is_active]
    finished = [job for job in reversed(jobs) if not job.is_active]
    return [describe_job(job) for job in active + finished[:FINISHED_JOB_COUNT]]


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
