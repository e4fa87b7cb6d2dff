"""The clients that read: pollers, a download of every version, and ModelReaders."""

import asyncio
import hashlib
import itertools
import time
from collections.abc import Sequence

import aiohttp
import numpy as np

from dualgap import ModelReader
from dualgap.errors import DualgapError
from tests.faults.history import Event, HistoryWriter
from tests.faults.mixed.load import MODELS
from tests.faults.recorder import Recorder

READERS_PER_MODEL = 25
HEAD_INTERVAL = 0.1
# A model retains three versions, so a download cannot wait for a coordinator that is paused.
HEDGE_DELAY = 0.15


def hash_weights(weights: np.ndarray, intercept: float) -> str:
    return hashlib.sha256(np.append(weights, intercept).data).hexdigest()


class VersionRecorder(Recorder):
    async def download_all_versions(self) -> None:
        last_number = 0
        async with asyncio.TaskGroup() as group:
            for url in self._urls:
                group.create_task(self._poll_head(url))
            while True:
                for number in range(last_number + 1, self._latest_version + 1):
                    group.create_task(self._download_version(number, group))
                last_number = self._latest_version
                await asyncio.sleep(0.01)

    async def _poll_head(self, url: str) -> None:
        path = f"/v1/models/{self._model}/versions/latest"
        while True:
            request = {"model": self._model, "selector": "latest"}
            event = await self._send_request("read", "follower", url, path, request)
            if event.is_success:
                self._latest_version = max(self._latest_version, event.response["version"])
            await asyncio.sleep(HEAD_INTERVAL)

    async def _download_version(self, number: int, group: asyncio.TaskGroup) -> None:
        path = f"/v1/models/{self._model}/versions/{number}/weights"
        request, tasks = {"model": self._model, "version": number}, []
        for index in itertools.count(number):
            download = self._send_request(
                "download", "follower", self._get_url(index), path, request
            )
            tasks.append(group.create_task(download))
            await asyncio.sleep(HEDGE_DELAY * min(len(tasks), 10))
            if any(task.done() and task.result().status in (200, 410) for task in tasks):
                return


async def record_model_reader(urls: Sequence[str], model: str, writer: HistoryWriter) -> None:
    """Write a "held_model" event whenever a ModelReader has replaced its model."""
    reader = held = None
    while reader is None:
        try:
            reader = await asyncio.to_thread(ModelReader, urls, model, poll_seconds=0.2)
        except DualgapError:
            await asyncio.sleep(1)
    with reader:
        while True:
            if reader.model is not held:
                held, now = reader.model, time.monotonic()
                request = {"model": model, "version": held.metadata.version}
                digest = hash_weights(held.weights, held.intercept)
                writer.write_event(Event("held_model", "reader", now, now, request, 0, digest))
            await asyncio.sleep(0.05)


async def record_reads(urls: Sequence[str], writer: HistoryWriter, interval: float) -> None:
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector) as session, asyncio.TaskGroup() as group:
        for model in MODELS:
            recorder = VersionRecorder(session, urls, model, writer)
            group.create_task(recorder.download_all_versions())
            for index in range(READERS_PER_MODEL):
                group.create_task(recorder.run_reader(index, interval))
        for model in "window", "release":
            group.create_task(record_model_reader(urls, model, writer))
        group.create_task(recorder.run_monitor("status", 0.05))
        group.create_task(recorder.run_monitor("jobs", 1.0))
