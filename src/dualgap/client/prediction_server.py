"""Scores raw rows over HTTP with a model's newest certified version (docs/serving.md)."""

import asyncio
import contextlib
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

import msgspec
from aiohttp import hdrs, web
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, generate_latest
from prometheus_client.exposition import CONTENT_TYPE_LATEST

from dualgap.client.reader import ModelReader
from dualgap.client.session.loop_thread import LoopThread
from dualgap.cluster.certificates import is_node_credential
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.formats.tables.columns import get_hashing
from dualgap.formats.text import quote_text
from dualgap.model.linear_model import Model
from dualgap.runtime.tasks import TaskSet
from dualgap.scoring.batch_scoring import load_batch_kernels, predict_rows
from dualgap.transport.addresses import (
    format_address,
    get_advertised_address,
    is_loopback_host,
    parse_address,
)
from dualgap.transport.calls import Router
from dualgap.transport.http import add_ready_route, create_application, run_application
from dualgap.transport.listener import bind_socket, open_listener
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import TlsContext, load_tls, read_credential

MAX_ROW_COUNT = 10_000
CREDENTIAL_POLL_SECONDS = 1.0
BYTE_OFFSET = re.compile(r"\(byte (\d+)\)$")
EXCERPT_BYTES_BEFORE, EXCERPT_BYTES_AFTER = 45, 15
REQUEST_SECONDS_BUCKETS = (0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 1.0)


class _PredictRequest(msgspec.Struct, forbid_unknown_fields=True):
    rows: list[dict[str, Any]]


_REQUEST_DECODER = msgspec.json.Decoder(_PredictRequest)


class PredictionServer:
    """Serves at url from a background thread until close. Client.serve_model creates it."""

    def __init__(
        self,
        create_reader: Callable[[], ModelReader],
        listen: str,
        advertise: str | None,
        tls_directory: Path | None,
        insecure: bool,
    ) -> None:
        # Only a node's certificate is valid for a server.
        has_tls = bool(tls_directory and not insecure and is_node_credential(tls_directory))
        host, _ = parse_address(listen)
        if not (is_loopback_host(host) or has_tls or insecure):
            raise InvalidInputError(
                f"--listen {listen} is not a loopback address, so it needs the node credential "
                "as --tls-directory (see `dualgap certs`), or --insecure"
            )
        credential = read_credential(tls_directory) if tls_directory and has_tls else []
        tls = load_tls(tls_directory) if tls_directory and has_tls else None
        with contextlib.ExitStack() as stack:
            # The port opens after the download, so that no connection waits for it.
            reader = stack.enter_context(create_reader())
            get_hashing(reader.model.metadata.specification)
            load_batch_kernels(reader.model)
            self._socket = stack.enter_context(bind_socket(listen))
            address = format_address(host, self._socket.getsockname()[1])
            self._address = advertise or get_advertised_address(address)
            self.url = f"{'https' if has_tls else 'http'}://{self._address}"
            self._routes, self._is_owner_only = _Routes(reader), not (has_tls or insecure)
            self._listeners, self._tasks = contextlib.AsyncExitStack(), TaskSet()
            loop = LoopThread(self._stop_serving)
            stack.callback(loop.close)
            loop.run_coroutine(self._start_serving(tls, credential))
            self._resources = stack.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._resources.close()

    async def _start_serving(self, tls: TlsContext | None, credential: list[bytes]) -> None:
        await self._open_listener(tls)
        if tls and tls.directory:
            self._tasks.start_background_task(self._follow_credential(tls.directory, credential))

    async def _stop_serving(self) -> None:
        self._tasks.cancel_tasks()
        await self._tasks.join_tasks()
        await self._listeners.aclose()

    async def _follow_credential(self, directory: Path, loaded: list[bytes]) -> None:
        """A new listener also ends the connections of the replaced credentials."""
        while True:
            await asyncio.sleep(CREDENTIAL_POLL_SECONDS)
            try:
                if (current := read_credential(directory)) == loaded:
                    continue
                tls, loaded = load_tls(directory), current
            except (OSError, InvalidInputError):  # The files are only partly replaced.
                continue
            await self._listeners.aclose()
            await self._open_listener(tls)

    async def _open_listener(self, tls: TlsContext | None) -> None:
        application = create_application(self._address)
        self._routes.add_routes(application)
        create_protocol = await self._listeners.enter_async_context(run_application(application))
        arguments = self._socket.dup(), TcpNetwork(tls), Router(), create_protocol
        await self._listeners.enter_async_context(open_listener(*arguments, self._is_owner_only))


class _Routes:
    """Every credential of the cluster permits these requests, so the listener's check suffices."""

    def __init__(self, reader: ModelReader) -> None:
        self._reader = reader
        self._registry = CollectorRegistry()
        options: dict[str, Any] = {"namespace": "dualgap_serve", "registry": self._registry}
        self._rows = Counter("rows", "Rows that were scored.", **options)
        self._failures = Counter("failed_requests", "Requests without predictions.", **options)
        self._seconds = Histogram(
            "request_seconds",
            "Time from the headers of a successful request to its encoded response.",
            buckets=REQUEST_SECONDS_BUCKETS,
            **options,
        )
        version = Gauge("version", "Number of the served version.", **options)
        version.set_function(lambda: reader.version)
        failure = Gauge("refresh_failed", "1 if the last check for a version failed.", **options)
        failure.set_function(lambda: reader.last_error is not None)

    def add_routes(self, application: web.Application) -> None:
        application.router.add_post("/v1/predict", self._predict_rows)
        application.router.add_get("/metrics", self._get_metrics)
        add_ready_route(application, self._require_ready)

    async def _predict_rows(self, request: web.Request) -> web.Response:
        start_time = time.perf_counter()
        with self._failures.count_exceptions():
            rows = await _read_rows(request)
            # No await follows, so responses are written in the order of their versions.
            model = self._get_model()
            predictions = predict_rows(rows, model)
        body = msgspec.json.encode({"version": model.metadata.version, "predictions": predictions})
        self._rows.inc(len(rows))
        self._seconds.observe(time.perf_counter() - start_time)
        return web.json_response(body=body)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        headers = {hdrs.CONTENT_TYPE: CONTENT_TYPE_LATEST}
        return web.Response(body=generate_latest(self._registry), headers=headers)

    async def _require_ready(self) -> None:
        self._get_model()

    def _get_model(self) -> Model:
        model = self._reader.model
        if model.metadata.specification.hashing is None:
            raise UnavailableError(
                f"version {model.metadata.version} was trained on feature indices, not on a table"
            )
        return model


async def _read_rows(request: web.Request) -> list[dict[str, Any]]:
    body = b""
    try:
        rows = _REQUEST_DECODER.decode(body := await request.read()).rows
    except (
        msgspec.DecodeError,
        UnicodeDecodeError,
        RecursionError,
        web.RequestPayloadError,
    ) as error:
        raise InvalidInputError(
            f'the body is not JSON of the form {{"rows": [{{...}}]}}: {error}'
            + _describe_position(body, str(error))
        ) from error
    if len(rows) > MAX_ROW_COUNT:
        message = f"the request has {len(rows)} rows; the limit is {MAX_ROW_COUNT}"
        raise web.HTTPRequestEntityTooLarge(MAX_ROW_COUNT, len(rows), text=message)
    return rows


def _describe_position(body: bytes, message: str) -> str:
    """Quote the text around the offset in a message of the decoder."""
    if not (match := BYTE_OFFSET.search(message)):
        return ""
    offset = int(match[1])
    excerpt = body[max(0, offset - EXCERPT_BYTES_BEFORE) : offset + EXCERPT_BYTES_AFTER]
    is_constant = body.startswith((b"NaN", b"Infinity"), offset)
    advice = "; JSON has no NaN or Infinity, so write a missing cell as null" if is_constant else ""
    return f" in {quote_text(excerpt.decode(errors='replace'))}{advice}"
