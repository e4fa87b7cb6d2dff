"""GET /v1/ready, which every role serves."""

from collections.abc import Awaitable, Callable

from aiohttp import web


def add_ready_route(
    application: web.Application, require_ready: Callable[[], Awaitable[None]]
) -> None:
    """require_ready raises UnavailableError, which becomes status 503 with its message."""

    async def get_readiness(request: web.Request) -> web.Response:
        await require_ready()
        return web.json_response({"ready": True})

    application.router.add_get("/v1/ready", get_readiness)
