"""A blocking client that uses only the CLI and HTTP, and records each request in a history."""

import functools
import http.client
import itertools
import json
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from tests import helpers
from tests.faults.history import Event, HistoryWriter, decode_response
from tests.helpers import DUALGAP_COMMAND

ACTIVE_STATES = ("queued", "running")
# Detects a cluster that makes no progress. It is not a time target.
PROGRESS_TIMEOUT = 180.0
REQUEST_TIMEOUT = 5.0
UNAVAILABLE_STATUSES = (None, 503, 4)

wait_until = functools.partial(helpers.wait_until, timeout=PROGRESS_TIMEOUT)


def run_dualgap(*arguments: object) -> str:
    """Run a command that is not part of a history, and return its standard output."""
    command = [*DUALGAP_COMMAND, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def load_tls_context(tls_directory: Path | None) -> ssl.SSLContext:
    """Without tls_directory, the context trusts no server and suits only http:// URLs."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if tls_directory:
        context.load_verify_locations(tls_directory / "ca.pem")
        context.load_cert_chain(tls_directory / "certificate.pem", tls_directory / "key.pem")
    return context


def create_url_opener(tls_directory: Path | None) -> urllib.request.OpenerDirector:
    handler = urllib.request.HTTPSHandler(context=load_tls_context(tls_directory))
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)


class RecordedClient:
    def __init__(
        self,
        urls: Sequence[str],
        writer: HistoryWriter,
        timeout: float = PROGRESS_TIMEOUT,
        tls_directory: Path | None = None,
    ) -> None:
        self.urls = list(urls)
        self.writer = writer
        self.tls_directory = tls_directory
        self.cluster_arguments = ["--cluster", ",".join(urls)]
        self.cluster_arguments += [f"--tls-directory={tls_directory}"] if tls_directory else []
        self._opener = create_url_opener(tls_directory)
        self._timeout = timeout
        self._url_cycle = itertools.cycle(urls)
        self._url = next(self._url_cycle)

    def send_once(self, kind: str, method: str, path: str, request: dict[str, Any]) -> Event:
        """Send one HTTP request. request is recorded, and is also the body of a POST."""
        url = self._url
        body = json.dumps(request).encode() if method == "POST" else None
        headers = {"Content-Type": "application/json"}
        message = urllib.request.Request(url + path, body, headers, method=method)
        start_time = time.monotonic()
        try:
            try:
                reply = self._opener.open(message, timeout=REQUEST_TIMEOUT)
            except urllib.error.HTTPError as error:
                reply = error
            with reply:
                status, content = reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            status, content = None, repr(error).encode()
        end_time = time.monotonic()
        is_model = kind == "download" and status == 200
        response = self.writer.store_model(content) if is_model else decode_response(content)
        event = Event(kind, f"client@{url}", start_time, end_time, request, status, response)
        self.writer.write_event(event)
        if status in UNAVAILABLE_STATUSES and url == self._url:
            self._url = next(self._url_cycle)
        return event

    def send_request(self, kind: str, method: str, path: str, request: dict[str, Any]) -> Event:
        return self._retry_unavailable(lambda: self.send_once(kind, method, path, request), path)

    def run_once(
        self,
        kind: str,
        arguments: Sequence[object],
        request: dict[str, Any],
        environment: dict[str, str] | None = None,
    ) -> Event:
        """Run one CLI command, which gets all URLs."""
        command = [*map(str, arguments), *self.cluster_arguments, "--json"]
        start_time = time.monotonic()
        result = subprocess.run(
            [*DUALGAP_COMMAND, *command],
            capture_output=True,
            env=environment,
            timeout=self._timeout,
        )
        response = decode_response(result.stderr[-2000:] if result.returncode else result.stdout)
        event = Event(
            kind, "cli", start_time, time.monotonic(), request, result.returncode, response
        )
        self.writer.write_event(event)
        return event

    def run_command(self, kind: str, arguments: Sequence[object], request: dict[str, Any]) -> Event:
        return self._retry_unavailable(lambda: self.run_once(kind, arguments, request), kind)

    def _retry_unavailable(self, send: Callable[[], Event], description: str) -> Event:
        def get_answer() -> Event | None:
            event = send()
            return None if event.status in UNAVAILABLE_STATUSES else event

        return wait_until(get_answer, f"an answer to {description}", timeout=self._timeout)

    def get_status(self) -> dict[str, Any]:
        return require_success(self.send_request("status", "GET", "/v1/status", {}))

    def read_version(self, model: str, selector: object = "latest") -> Event:
        request = {"model": model, "selector": str(selector)}
        return self.send_request("read", "GET", f"/v1/models/{model}/versions/{selector}", request)

    def download_model(self, model: str, version: int) -> Event:
        path = f"/v1/models/{model}/versions/{version}/weights"
        return self.send_request("download", "GET", path, {"model": model, "version": version})

    def submit_job(self, job_id: str, model: str, dataset: str, **options: object) -> Event:
        request = {"job_id": job_id, "model": model, "datasets": [dataset], **options}
        return self.send_request("submit", "POST", "/v1/jobs", request)

    def cancel_job(self, job_id: str) -> Event:
        return self.send_request("cancel", "DELETE", f"/v1/jobs/{job_id}", {"job_id": job_id})

    def read_job(self, job_id: str) -> Event:
        return self.send_request("job", "GET", f"/v1/jobs/{job_id}", {"job_id": job_id})

    def list_jobs(self) -> dict[str, dict[str, Any]]:
        response = require_success(self.send_request("jobs", "GET", "/v1/jobs", {}))
        return {job["id"]: job for job in response["jobs"]}

    def wait_for_job(self, job_id: str) -> dict[str, Any]:
        wait_until(
            lambda: self.list_jobs()[job_id]["state"] not in ACTIVE_STATES,
            f"the end of job {job_id}",
            timeout=self._timeout,
        )
        return require_success(self.read_job(job_id))

    def import_files(self, dataset: str, paths: Sequence[Path]) -> Event:
        request = {"dataset": dataset, "files": [path.name for path in paths]}
        return self.run_command("import", ["import", *paths, "--dataset", dataset], request)

    def read_dataset(self, dataset: str) -> Event:
        return self.run_command("dataset", ["dataset", "show", dataset], {"dataset": dataset})

    def delete_dataset(self, dataset: str) -> Event:
        return self.run_command("delete", ["dataset", "delete", dataset], {"dataset": dataset})

    def audit_version(self, model: str, version: int) -> Event:
        arguments = ["audit", "--model", model, "--version", version]
        return self.run_command("audit", arguments, {"model": model, "version": version})


def require_success(event: Event) -> Any:
    assert event.is_success, f"{event}: {event.response}"
    return event.response
