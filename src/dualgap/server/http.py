"""A server's HTTP route: the model files that coordinators redirect to."""

import contextlib
from collections.abc import Generator

from aiohttp import web

from dualgap.errors import InvalidInputError
from dualgap.model.model_file import STREAMED_FORMATS
from dualgap.runtime.concurrency import run_blocking
from dualgap.server.node import Server
from dualgap.transport.calls import Access
from dualgap.transport.connection import configure_transport
from dualgap.transport.http import require_access

# Writing in chunks bounds the memory of each download.
CHUNK_BYTES = 2**20
# A reader that accepts no byte for this long is disconnected, which releases its file.
STALL_TIMEOUT_SECONDS = 60


async def _write_chunks(
    response: web.StreamResponse, chunks: Generator[bytes | memoryview, None, None]
) -> None:
    try:
        while (chunk := await run_blocking(lambda: next(chunks, None))) is not None:
            for offset in range(0, len(chunk), CHUNK_BYTES):
                await response.write(bytes(chunk[offset : offset + CHUNK_BYTES]))
    finally:  # A ConnectionError keeps this frame in a reference cycle.
        chunk = None
        chunks.close()


def add_routes(application: web.Application, server: Server) -> None:
    async def get_weights(request: web.Request) -> web.StreamResponse:
        require_access(request, Access.READER)
        if request.transport is not None and not request.transport.is_closing():
            configure_transport(request.transport, STALL_TIMEOUT_SECONDS)
        name, selector = request.match_info["name"], request.match_info["selector"]
        file_format = request.query.get("format", "npz")
        if file_format not in STREAMED_FORMATS:
            raise InvalidInputError(f"format={file_format!r} is not 'npz' or 'sparse'")
        async with server.model_files.open_file(name, selector, file_format) as file:
            headers = {"Content-Type": "application/octet-stream", "ETag": f'"{file.digest}"'}
            response = web.StreamResponse(headers=headers)
            response.content_length = file.byte_count
            with contextlib.suppress(ConnectionError):  # The reader may disconnect at any time.
                await response.prepare(request)
                await _write_chunks(response, file.chunks)
        return response

    application.router.add_get(
        "/v1/models/{name}/versions/{selector}/weights", get_weights, allow_head=False
    )
