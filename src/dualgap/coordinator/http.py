"""The HTTP API, served by every coordinator."""

import itertools
import uuid
from typing import Any

import msgspec
from aiohttp import web

from dualgap.coordinator.node import Coordinator
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions, Version
from dualgap.protocol.views import describe_job, describe_job_status
from dualgap.transport.calls import Access
from dualgap.transport.http import require_access


def create_json_response(content: Any) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(content),
        content_type="application/json",
        headers={"Cache-Control": "no-store"},
    )


class HttpApi:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._redirect_counter = itertools.count()

    async def get_version(self, request: web.Request) -> web.Response:
        return create_json_response(await self._read_version(request))

    async def get_weights(self, request: web.Request) -> web.Response:
        """Redirect to the servers in turn, so that no model passes through a coordinator."""
        version = await self._read_version(request)
        servers = [item for item in self._coordinator.blobs.server_set.servers if item.is_live]
        if not servers:
            raise UnavailableError("no server is available")
        address = servers[next(self._redirect_counter) % len(servers)].address
        path = f"/v1/models/{version.model}/versions/{version.version}/weights"
        location = f"{self._coordinator.context.scheme}://{address}{path}"
        return web.Response(status=307, headers={"Location": location})

    async def submit_job(self, request: web.Request) -> web.Response:
        require_access(request, Access.OPERATOR)
        try:
            fields = msgspec.json.decode(await request.read(), type=dict[str, Any])
            options = msgspec.convert({"job_id": uuid.uuid4().hex} | fields, JobOptions)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"invalid job: {error}") from error
        await self._coordinator.call_leader(api.SubmitJob(options))
        return await self._describe_job(options.job_id)

    async def get_job(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        return await self._describe_job(request.match_info["id"])

    async def cancel_job(self, request: web.Request) -> web.Response:
        require_access(request, Access.OPERATOR)
        await self._coordinator.call_leader(api.CancelJob(request.match_info["id"]))
        return await self._describe_job(request.match_info["id"])

    async def list_jobs(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        jobs = await self._coordinator.reader.list_jobs(api.ListJobs())
        return create_json_response({"jobs": [describe_job(job) for job in jobs]})

    async def get_status(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        return create_json_response(await self._coordinator.call_leader(api.GetStatus()))

    async def _read_version(self, request: web.Request) -> Version:
        require_access(request, Access.READER)
        path = request.match_info
        return await self._coordinator.reader.get_version(
            api.GetVersion(path["name"], path["selector"])
        )

    async def _describe_job(self, job_id: str) -> web.Response:
        status = await self._coordinator.call_leader(api.GetJob(job_id))
        return create_json_response(describe_job_status(status))


def add_routes(application: web.Application, coordinator: Coordinator) -> None:
    handlers = HttpApi(coordinator)
    application.add_routes(
        [
            web.get("/v1/models/{name}/versions/{selector}", handlers.get_version),
            web.get("/v1/models/{name}/versions/{selector}/weights", handlers.get_weights),
            web.post("/v1/jobs", handlers.submit_job),
            web.get("/v1/jobs", handlers.list_jobs),
            web.get("/v1/jobs/{id}", handlers.get_job),
            web.delete("/v1/jobs/{id}", handlers.cancel_job),
            web.get("/v1/status", handlers.get_status),
        ]
    )
