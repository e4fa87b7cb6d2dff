"""A server's HTTP route: the model files that coordinators redirect to."""

import contextlib

from aiohttp import web

from dualgap.server.node import Server
from dualgap.transport.calls import Access
from dualgap.transport.connection import configure_transport
from dualgap.transport.http import require_access

# Writing in chunks bounds the memory of each download.
CHUNK_BYTES = 2**20
# A reader that accepts no byte for this long is disconnected, which releases its file.
STALL_TIMEOUT_SECONDS = 60


def add_routes(application: web.Application, server: Server) -> None:
    async def get_weights(request: web.Request) -> web.StreamResponse:
        require_access(request, Access.READER)
        if request.transport is not None and not request.transport.is_closing():
            configure_transport(request.transport, STALL_TIMEOUT_SECONDS)
        path = request.match_info
        content, digest = await server.model_files.get_file(path["name"], path["selector"])
        headers = {"Content-Type": "application/octet-stream", "ETag": f'"{digest}"'}
        response = web.StreamResponse(headers=headers)
        response.content_length = len(content)
        with contextlib.suppress(ConnectionError):  # The reader may disconnect at any time.
            await response.prepare(request)
            for offset in range(0, len(content), CHUNK_BYTES):
                await response.write(content[offset : offset + CHUNK_BYTES])
        del content  # A ConnectionError keeps this frame in a reference cycle.
        return response

    application.router.add_get(
        "/v1/models/{name}/versions/{selector}/weights", get_weights, allow_head=False
    )
