"""`dualgap metadata` processes on loopback."""

import asyncio
import contextlib
import os
import signal
import subprocess

import psutil

from dualgap.cluster.ports import PortReservations
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.errors import UnavailableError
from dualgap.transport.tls import load_tls
from tests.helpers import DUALGAP_COMMAND, wait_until


async def retry_operation(operation, *arguments):
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(UnavailableError):
                return await operation(*arguments)
            await asyncio.sleep(0.1)


async def wait_until_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        async with asyncio.timeout(60):
            # The other threads of a zombie may still hold its sockets.
            while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                await asyncio.sleep(0.02)


class EtcdCluster:
    def __init__(self, directory, tls_directory=None, member_count=3, advertised_host="127.0.0.1"):
        self.indices = range(member_count)
        self.directories = [directory / f"metadata-{index}" for index in self.indices]
        self.tls_directory = tls_directory
        self.tls = load_tls(tls_directory).client if tls_directory else None
        self.reservations = PortReservations()
        self.ports, self.peer_ports, self.ready_ports = (
            [self.reservations.reserve_unused_port() for _ in self.indices] for _ in range(3)
        )
        scheme = "https" if tls_directory else "http"
        self.endpoints = [f"{scheme}://{advertised_host}:{port}" for port in self.ports]
        self.store = open_metadata_store(self.endpoints, self.tls)
        self.processes = {}

    async def __aenter__(self):
        self.start_members(*self.indices)
        return self

    async def __aexit__(self, *exception_info):
        await self.kill_members(*self.processes)
        await self.store.close()

    def start_members(self, *indices, member_count=None, **options):
        """member_count limits the endpoints that the members know. options are for Popen."""
        for index in indices:
            command = [*DUALGAP_COMMAND, "metadata"]
            command += ["--data-directory", self.directories[index]]
            command += ["--listen", f"127.0.0.1:{self.ports[index]}"]
            command += ["--advertise", self.endpoints[index].partition("://")[2]]
            command += ["--metadata-endpoints", ",".join(self.endpoints[:member_count])]
            command += ["--peer-ports", ",".join(map(str, self.peer_ports[:member_count]))]
            command += ["--ready-port", str(self.ready_ports[index])]
            command += ["--tls-directory", self.tls_directory] if self.tls_directory else []
            self.processes[index] = subprocess.Popen(command, process_group=0, **options)

    async def kill_members(self, *indices):
        """Kill only the supervisors, and require that their etcd processes exit too."""
        children = []
        for index in indices:
            process = self.processes.pop(index)
            children += psutil.Process(process.pid).children()
            process.kill()
            process.wait()
        for child in children:
            await wait_until_exited(child)

    @contextlib.contextmanager
    def pause_member(self, index):
        """Stop the supervisor first: a child that it is forking can miss the group's SIGCONT."""
        supervisor = psutil.Process(self.processes[index].pid)
        supervisor.suspend()
        try:
            wait_until(
                lambda: supervisor.status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE),
                f"the supervisor with pid={supervisor.pid} to stop",
            )
            os.killpg(supervisor.pid, signal.SIGSTOP)
            yield
        finally:
            os.killpg(self.processes[index].pid, signal.SIGCONT)

    async def read_from_member(self, index, key):
        """Return the value once the member is a voter with a quorum."""
        store = open_metadata_store([self.endpoints[index]], self.tls)
        try:
            return await retry_operation(store.read_value, key)
        finally:
            await store.close()

    async def read_from_all_members(self, key):
        return [await self.read_from_member(index, key) for index in self.indices]

    async def replace_value(self, expected, value):
        assert await retry_operation(self.store.swap_value, "key", expected, value) == value
