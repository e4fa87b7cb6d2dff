"""The HTTP API, served by every coordinator."""

import contextlib
import itertools
import re
import uuid
from typing import Any
from urllib.parse import urlencode

import msgspec
from aiohttp import web

from dualgap.coordinator.node import Coordinator
from dualgap.coordinator.web.dashboard.routes import add_dashboard_routes
from dualgap.coordinator.web.metrics import Metrics
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.membership.heartbeats import GetIdentity
from dualgap.protocol import api
from dualgap.protocol.changes import commit_planned_change, identify_change, repeat_while_pending
from dualgap.protocol.records import JobOptions, Version
from dualgap.protocol.validation import parse_options
from dualgap.protocol.version_polls import PollVersion
from dualgap.protocol.views import describe_job, describe_job_status
from dualgap.transport.calls import CLUSTER_PARAMETER, Access, Reply, current_caller
from dualgap.transport.http import require_access
from dualgap.transport.tls import describe_peer

PROBE_TIMEOUT, MAX_PROBE_COUNT = 0.25, 3
METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# Responses call the job id "id", and the CLI's option is --dataset.
JOB_FIELD_ALIASES = {"id": "job_id", "dataset": "datasets"}


def create_json_response(content: Any) -> web.Response:
    return web.json_response(body=msgspec.json.encode(content))


def parse_job_options(body: bytes) -> JobOptions:
    """Decode the body of POST /v1/jobs. Without an id, a unique one is generated."""
    try:
        fields = msgspec.json.decode(body, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid job: {error}") from error
    return parse_options(_normalize_job_fields(fields))


def _normalize_job_fields(fields: dict[str, Any]) -> dict[str, Any]:
    normalized: dict[str, Any] = {"job_id": uuid.uuid4().hex}
    for key, value in fields.items():
        name = JOB_FIELD_ALIASES.get(key, key)
        if name != key and name in fields:
            raise InvalidInputError(f"invalid job: give either {key!r} or {name!r}, not both")
        normalized[name] = [value] if name == "datasets" and isinstance(value, str) else value
    return normalized


def _parse_count(request: web.Request, name: str, description: str) -> int | None:
    if (text := request.query.get(name)) is None:
        return None
    if not re.fullmatch(r"[0-9]{1,18}", text):
        raise InvalidInputError(f"{name}={text!r} must be {description}")
    return int(text)


class HttpApi:
    def __init__(self, coordinator: Coordinator, metrics: Metrics) -> None:
        self._coordinator = coordinator
        self._metrics = metrics
        self._redirect_counter = itertools.count()

    async def get_version(self, request: web.Request) -> web.Response:
        return create_json_response(await self._read_version(request))

    async def get_weights(self, request: web.Request) -> web.Response:
        """Redirect to the servers in turn, so that no model passes through a coordinator."""
        version = await self._read_version(request)
        address = await self._choose_server()
        path = f"/v1/models/{version.model}/versions/{version.version}/weights"
        query = f"{CLUSTER_PARAMETER}={await self._coordinator.get_cluster_tag()}"
        if "format" in request.query:
            query += "&" + urlencode({"format": request.query["format"]})
        location = f"{self._coordinator.context.scheme}://{address}{path}?{query}"
        return web.Response(status=307, headers={"Location": location})

    async def pin_version(self, request: web.Request) -> web.Response:
        require_access(request, Access.OPERATOR)
        path = request.match_info
        change = api.PinVersion(path["name"], path["selector"], request.method == "PUT")
        return create_json_response(await self._send_change(request, change))

    async def submit_job(self, request: web.Request) -> web.Response:
        require_access(request, Access.OPERATOR)
        try:
            options = parse_job_options(await request.read())
        except web.RequestPayloadError as error:
            raise InvalidInputError(f"the request body cannot be decoded: {error}") from error
        await self._send_change(request, api.SubmitJob(options))
        return await self._describe_job(options.job_id)

    async def get_job(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        after_round = _parse_count(request, "after_round", "a round number or 0")
        return await self._describe_job(request.match_info["id"], after_round or 0)

    async def cancel_job(self, request: web.Request) -> web.Response:
        require_access(request, Access.OPERATOR)
        await self._send_change(request, api.CancelJob(request.match_info["id"]))
        return await self._describe_job(request.match_info["id"])

    async def list_jobs(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        jobs = await self._coordinator.reader.list_jobs(api.ListJobs())
        return create_json_response({"jobs": [describe_job(job) for job in jobs]})

    async def get_status(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        return create_json_response(await self._coordinator.call_leader(api.GetStatus()))

    async def get_revision(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        return create_json_response({"revision": await self._count_responses()})

    async def get_metrics(self, request: web.Request) -> web.Response:
        require_access(request, Access.READER)
        body = await self._metrics.encode_metrics()
        return web.Response(body=body, headers={"Content-Type": METRICS_CONTENT_TYPE})

    async def _count_responses(self) -> int:
        return await self._coordinator.reader.count_responses(api.CountResponses())

    async def _send_change(self, request: web.Request, change: api.Change[Reply]) -> Reply:
        if request.transport is not None:
            current_caller.set(describe_peer(request.transport))
        call_leader = self._coordinator.call_leader
        revision = _parse_count(request, "revision", "a result of GET /v1/revision")
        if revision is not None:
            if revision > await self._count_responses():
                raise InvalidInputError(f"revision={revision} does not exist yet")
            change = identify_change(change, revision)

        async def get_change() -> api.Change[Reply]:
            """A caller that has left may have made later changes before responses were counted."""
            if request.transport is None or request.transport.is_closing():
                raise UnavailableError("the caller has closed its connection")
            return change

        if revision is not None:
            return await repeat_while_pending(get_change, call_leader)
        return await commit_planned_change(self._count_responses, get_change, call_leader)

    async def _choose_server(self) -> str:
        """Skip a server that has just failed, although its heartbeat has not timed out yet."""
        servers = [item for item in self._coordinator.blobs.server_set.servers if item.is_live]
        if not servers:
            raise UnavailableError("no server is available")
        start = next(self._redirect_counter)
        for index in range(start, start + MAX_PROBE_COUNT):
            address = servers[index % len(servers)].address
            with contextlib.suppress(UnavailableError):
                await self._coordinator.context.network.call(address, GetIdentity(), PROBE_TIMEOUT)
                break
        return address

    async def _read_version(self, request: web.Request) -> Version:
        require_access(request, Access.READER)
        path = request.match_info
        read = self._coordinator.reader.get_version(api.GetVersion(path["name"], path["selector"]))
        return await self._metrics.measure_version_read(read)

    async def _describe_job(self, job_id: str, after_round: int = 0) -> web.Response:
        status = await self._coordinator.call_leader(api.GetJob(job_id, after_round))
        return create_json_response(describe_job_status(status))


def add_routes(application: web.Application, coordinator: Coordinator) -> None:
    metrics = Metrics(coordinator)
    # Client and ModelReader read versions through binary calls, which must be measured too.
    router, reader, measure = (
        coordinator.context.router,
        coordinator.reader,
        metrics.measure_version_read,
    )
    router.add_handler(
        api.GetVersion, lambda item: measure(reader.get_version(item)), Access.READER
    )
    router.add_handler(
        PollVersion, lambda item: measure(coordinator.poll_version(item)), Access.READER
    )
    add_dashboard_routes(application, coordinator)
    handlers = HttpApi(coordinator, metrics)
    application.add_routes(
        [
            web.get("/v1/models/{name}/versions/{selector}", handlers.get_version),
            web.get("/v1/models/{name}/versions/{selector}/weights", handlers.get_weights),
            web.put("/v1/models/{name}/versions/{selector}/pin", handlers.pin_version),
            web.delete("/v1/models/{name}/versions/{selector}/pin", handlers.pin_version),
            web.post("/v1/jobs", handlers.submit_job),
            web.get("/v1/jobs", handlers.list_jobs),
            web.get("/v1/jobs/{id}", handlers.get_job),
            web.delete("/v1/jobs/{id}", handlers.cancel_job),
            web.get("/v1/status", handlers.get_status),
            web.get("/v1/revision", handlers.get_revision),
            web.get("/metrics", handlers.get_metrics),
        ]
    )
