"""Readers and monitors that poll a cluster over HTTP. They change nothing in it."""

import asyncio
import random
import time
from collections import Counter
from collections.abc import Sequence
from typing import Any

import aiohttp

from tests.faults.checks.observations import COMPLETE_ROUND_COUNT
from tests.faults.client import ACTIVE_STATES, REQUEST_TIMEOUT, RecordedClient, load_tls_context
from tests.faults.history import Event, HistoryWriter, decode_response

DOWNLOAD_TIMEOUT = 300.0
JOB_LIST_INTERVAL = 1.0
JOB_READ_ROUND_COUNT = COMPLETE_ROUND_COUNT // 5
NODE_FIELDS = ("node_id", "role", "is_live", "block_count", "sent_byte_count")


def condense_status(status: dict[str, Any]) -> dict[str, Any]:
    return {
        "leader": status["leader"],
        "nodes": [{name: node[name] for name in NODE_FIELDS} for node in status["nodes"]],
    }


class Recorder:
    def __init__(
        self, session: aiohttp.ClientSession, urls: Sequence[str], model: str, writer: HistoryWriter
    ) -> None:
        self._session = session
        self._urls = urls
        self._model = model
        self._writer = writer
        self._latest_version = 0
        self._recorded_round_counts = Counter[str]()

    async def run_reader(self, index: int, interval: float) -> None:
        """Read the head, the certified version and versions near the head from any coordinator."""
        generator = random.Random(index)
        while True:
            await asyncio.sleep(generator.uniform(0, 2 * interval))
            number = max(1, self._latest_version + generator.randint(-4, 1))
            selector = generator.choice(["latest", "latest", "latest", "certified", str(number)])
            # Half of the readers keep one coordinator, so that a paused one cannot block them all.
            url = generator.choice(self._urls) if index % 2 else self._get_url(index // 2)
            path = f"/v1/models/{self._model}/versions/{selector}"
            request = {"model": self._model, "selector": selector}
            event = await self._send_request("read", f"reader-{index}", url, path, request)
            if event.is_success:
                self._latest_version = max(self._latest_version, event.response["version"])

    async def run_downloader(self, index: int, interval: float) -> None:
        """Download the version before the head, which is the newest that can have a gap."""
        downloaded_version = 0
        while True:
            await asyncio.sleep(interval)
            if (version := self._latest_version - 1) > downloaded_version:
                path = f"/v1/models/{self._model}/versions/{version}/weights"
                request = {"model": self._model, "version": version}
                url = self._get_url(index)
                event = await self._send_request("download", "downloader", url, path, request)
                if event.is_success:
                    downloaded_version = version

    async def run_monitor(self, kind: str, interval: float) -> None:
        """Poll /v1/status or /v1/jobs, and change the coordinator after a failure."""
        index = 0
        while True:
            url = self._get_url(index)
            event = await self._send_request(kind, "monitor", url, f"/v1/{kind}", {})
            index += not event.is_success
            if kind == "jobs" and event.is_success:
                await self._read_long_jobs(url, event.response["jobs"])
            await asyncio.sleep(interval)

    async def _read_long_jobs(self, url: str, jobs: list[dict[str, Any]]) -> None:
        """Record every round, several times, before the history of its job omits it."""
        for job in jobs:
            job_id = job["id"]
            is_due = job["rounds"] >= self._recorded_round_counts[job_id] + JOB_READ_ROUND_COUNT
            if is_due and job["state"] in ACTIVE_STATES:
                path, request = f"/v1/jobs/{job_id}", {"job_id": job_id}
                if (await self._send_request("job", "monitor", url, path, request)).is_success:
                    self._recorded_round_counts[job_id] = job["rounds"]

    def _get_url(self, index: int) -> str:
        return self._urls[index % len(self._urls)]

    async def _send_request(
        self, kind: str, client: str, url: str, path: str, request: dict[str, Any]
    ) -> Event:
        seconds = DOWNLOAD_TIMEOUT if kind == "download" else REQUEST_TIMEOUT
        timeout = aiohttp.ClientTimeout(seconds, sock_connect=REQUEST_TIMEOUT, sock_read=30)
        start_time = time.monotonic()
        try:
            async with self._session.get(url + path, timeout=timeout) as reply:
                status, content = reply.status, await reply.read()
        except (aiohttp.ClientError, OSError) as error:
            status, content = None, repr(error).encode()
        event = Event(kind, f"{client}@{url}", start_time, time.monotonic(), request, status)
        if event.is_success and kind == "download":
            event.response = await asyncio.to_thread(self._writer.store_model, content)
        elif event.is_success and kind == "status":
            event.response = condense_status(decode_response(content))
        else:
            event.response = decode_response(content)
        self._writer.write_event(event)
        return event


async def record_requests(
    client: RecordedClient,
    model: str,
    stop_event: asyncio.Event,
    *,
    reader_count: int,
    read_interval: float,
    download_interval: float,
    status_interval: float,
) -> None:
    """Poll until stop_event is set."""
    urls = client.urls
    connector = aiohttp.TCPConnector(limit=0, ssl=load_tls_context(client.tls_directory))
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as group:
        recorder = Recorder(session, urls, model, client.writer)
        coroutines = [
            *(recorder.run_reader(index, read_interval) for index in range(reader_count)),
            *(recorder.run_downloader(index, download_interval) for index in range(len(urls))),
            recorder.run_monitor("status", status_interval),
            recorder.run_monitor("jobs", JOB_LIST_INTERVAL),
        ]
        tasks = list(map(group.create_task, coroutines))
        await stop_event.wait()
        for task in tasks:
            task.cancel()


def record_final_state(client: RecordedClient, model: str) -> None:
    """Read the committed state, with which the checker compares all earlier responses."""
    for selector in "latest", "certified":
        event = client.read_version(model, selector)
        if event.is_success:
            client.download_model(model, event.response["version"])
            # A version that is still selected after the download was not collectable during it.
            client.read_version(model, selector)
            if event.response["gap"] is None and event.response["version"] > 1:
                client.download_model(model, event.response["version"] - 1)  # It has a gap.
    for job_id, job in client.list_jobs().items():
        if job["model"] == model:
            client.read_job(job_id)
