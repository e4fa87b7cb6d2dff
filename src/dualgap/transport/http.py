"""The HTTP application that coordinators and servers add their routes to."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from dualgap.errors import DualgapError, PermissionDeniedError
from dualgap.transport.addresses import parse_address, parse_ip_address
from dualgap.transport.calls import CLUSTER_PARAMETER, Access
from dualgap.transport.tls import get_peer_access

MAX_REQUEST_BODY_SIZE = 1 << 20
SHUTDOWN_TIMEOUT_SECONDS = 0.1
_ADVERTISED_HOST = web.AppKey("advertised_host", str)


def create_application(advertised_address: str) -> web.Application:
    """Return an application without routes, for the node at advertised_address (HOST:PORT)."""
    application = web.Application(
        middlewares=[_report_errors, _reject_foreign_pages], client_max_size=MAX_REQUEST_BODY_SIZE
    )
    application[_ADVERTISED_HOST] = parse_address(advertised_address)[0].lower()
    application.on_response_prepare.append(_add_security_headers)
    return application


def add_cluster_check(
    application: web.Application, admit_caller: Callable[[str], Awaitable[None]]
) -> None:
    """Pass the cluster tag of each request that has one in its query to admit_caller."""

    @web.middleware
    async def check_cluster(request: web.Request, handler: Handler) -> web.StreamResponse:
        if cluster_tag := request.query.get(CLUSTER_PARAMETER):
            await admit_caller(cluster_tag)
        return await handler(request)

    application.middlewares.append(check_cluster)


def add_ready_route(
    application: web.Application, require_ready: Callable[[], Awaitable[None]]
) -> None:
    """require_ready raises UnavailableError, which becomes status 503 with its message."""

    async def get_readiness(request: web.Request) -> web.Response:
        await require_ready()
        return web.json_response({"ready": True})

    application.router.add_get("/v1/ready", get_readiness)


@asynccontextmanager
async def run_application(
    application: web.Application,
) -> AsyncIterator[Callable[[], asyncio.Protocol]]:
    """Yield the create_http_protocol argument of open_listener."""
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_SECONDS)
    await runner.setup()
    try:
        assert runner.server is not None
        yield runner.server
    finally:
        await runner.cleanup()


def require_access(request: web.Request, required_access: Access) -> None:
    """Raise PermissionDeniedError unless the caller's credential has required_access."""
    access = Access.READER if request.transport is None else get_peer_access(request.transport)
    if access < required_access:
        raise PermissionDeniedError(
            f"{request.method} {request.path} requires access={required_access.name}, "
            f"the credential has {access.name}"
        )


@web.middleware
async def _report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except DualgapError as error:
        return _create_error_response(error, str(error), error.http_status)
    except web.HTTPClientError as error:
        response = _create_error_response(error, error.text or error.reason, error.status)
        if hdrs.ALLOW in error.headers:
            response.headers[hdrs.ALLOW] = error.headers[hdrs.ALLOW]
        return response


def _create_error_response(error: Exception, message: str, status: int) -> web.Response:
    return web.json_response({"error": message, "type": type(error).__name__}, status=status)


@web.middleware
async def _reject_foreign_pages(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Refuse the requests that a page from another site can make a browser send."""
    # After DNS rebinding, a page is same-origin with the node, but Host still names the page's
    # domain. With TLS the browser rejects the node's certificate for that domain.
    if not request.secure and not _is_own_host(request):
        raise PermissionDeniedError(
            f"Host {request.host!r} is not an IP address, localhost or the node's advertised host"
        )
    origin = request.headers.get(hdrs.ORIGIN)
    if origin is not None and origin != f"{request.scheme}://{request.host}":
        raise PermissionDeniedError(f"cross-origin requests are refused: Origin is {origin!r}")
    # A page can send this content type to another origin only after a preflight, which fails.
    if request.method == hdrs.METH_POST and request.content_type != "application/json":
        raise web.HTTPUnsupportedMediaType(
            text=f"Content-Type is {request.content_type!r}, expected 'application/json'"
        )
    return await handler(request)


def _is_own_host(request: web.Request) -> bool:
    try:
        host = request.url.host or ""
    except ValueError:
        return False
    return host in ("localhost", request.app[_ADVERTISED_HOST]) or bool(parse_ip_address(host))


async def _add_security_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers["X-Content-Type-Options"] = "nosniff"
    response.headers["X-Frame-Options"] = "DENY"
    response.headers["Cross-Origin-Resource-Policy"] = "same-origin"
    # A cached answer to "latest" would let a reader see an older version.
    response.headers.setdefault(hdrs.CACHE_CONTROL, "no-store")
