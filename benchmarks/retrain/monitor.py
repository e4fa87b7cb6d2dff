"""Observes a cluster from outside: version reads, node states, and the reports of processes."""

import asyncio
import contextlib
import json
import random
import socket
import threading
import time
from typing import Any

import aiohttp
import numpy as np

from benchmarks.retrain.readers import MODEL, POLL_SECONDS
from benchmarks.retrain.usage import UsageLog

READ_TIMEOUT = aiohttp.ClientTimeout(total=5)
# Each status request makes the leader probe all servers.
STATUS_POLL_SECONDS = 1.0


class Monitor(asyncio.DatagramProtocol):
    """Runs in its own thread. Each poller reads the latest version once a second, without retry.

    reader_versions maps each reader to its version, and live_roles has each live node's role.
    """

    def __init__(self, urls: list[str], poller_count: int, report_socket: socket.socket) -> None:
        self.usage = UsageLog()
        self.live_roles: list[str] = []
        self._report_socket = report_socket
        self.reader_versions: dict[str, int] = {}
        self._urls = urls
        self._latencies: list[float] = []
        self._refusal_count = self._regression_count = 0
        self._node_events: list[str] = []
        coroutine = self._run(poller_count)
        threading.Thread(target=asyncio.run, args=(coroutine,), daemon=True).start()

    def pop_measurements(self) -> dict[str, Any]:
        """Return what was observed since the last call."""
        latencies, events = self._latencies, self._node_events
        measurements = {
            "reads": len(latencies),
            "read_median_seconds": float(np.median(latencies or [0])),
            "read_p99_seconds": float(np.quantile(latencies or [0], 0.99)),
            "read_max_seconds": max(latencies, default=0.0),
            "refused_reads": self._refusal_count,
            "backward_reads": self._regression_count,
            "evictions": sum(event.endswith(" suspended") for event in events),
            "absences": sum(event.endswith(" absent") for event in events),
            "node_events": events,
        }
        self._latencies, self._node_events = [], []
        self._refusal_count = self._regression_count = 0
        return measurements

    def datagram_received(self, data: bytes, address: Any) -> None:
        report, now = json.loads(data), time.monotonic()
        name = report["name"]
        if "version" not in report:
            self.usage.cpu_seconds[name].append((now, report["cpu_seconds"]))
            self.usage.memory_bytes[name].append((now, report["memory_bytes"]))
        else:
            self.reader_versions[name] = report["version"]

    async def _run(self, poller_count: int) -> None:
        loop = asyncio.get_running_loop()
        await loop.create_datagram_endpoint(lambda: self, sock=self._report_socket)
        connector = aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(connector=connector, timeout=READ_TIMEOUT) as session:
            pollers = (self._poll_versions(session, index) for index in range(poller_count))
            await asyncio.gather(self._poll_status(session), *pollers)

    async def _poll_versions(self, session: aiohttp.ClientSession, url_index: int) -> None:
        newest_version = 0
        await asyncio.sleep(random.random() * POLL_SECONDS)
        while True:
            url = f"{self._urls[url_index % len(self._urls)]}/v1/models/{MODEL}/versions/latest"
            start_time = time.monotonic()
            try:
                async with session.get(url) as response:
                    if response.status != 404:  # The model has no version yet.
                        response.raise_for_status()
                        version = (await response.json())["version"]
                        self._regression_count += version < newest_version
                        newest_version = max(newest_version, version)
            except (aiohttp.ClientError, TimeoutError):
                self._refusal_count += 1
                url_index += 1
            self._latencies.append(time.monotonic() - start_time)
            await asyncio.sleep(start_time + POLL_SECONDS - time.monotonic())

    async def _poll_status(self, session: aiohttp.ClientSession) -> None:
        previous_states: set[str] = set()
        while True:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                url = f"{random.choice(self._urls)}/v1/status"
                async with session.get(url, raise_for_status=True) as response:
                    nodes = (await response.json())["nodes"]
                self.live_roles = [node["role"] for node in nodes if node["is_live"]]
                for node in nodes:
                    sample = time.monotonic(), node["sent_byte_count"]
                    if node["is_live"]:
                        self.usage.sent_bytes[f"{node['role']}-{node['node_id']}"].append(sample)
                states = {
                    f"{node['node_id']} {'suspended' if node['is_live'] else 'absent'}"
                    for node in nodes
                    if node["is_suspended"] or not node["is_live"]
                }
                for event in sorted(states - previous_states):
                    self._node_events.append(event)
                    print(f"  ! {time.strftime('%X')} {event}", flush=True)
                previous_states = states
            await asyncio.sleep(STATUS_POLL_SECONDS)
