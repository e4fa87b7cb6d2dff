"""A cluster whose nodes each have their own memory cgroup and a small tmpfs."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

from benchmarks.memory_limit import COMMAND, create_cgroup, wrap_in_cgroup
from dualgap.cluster.ports import PortReservations

MEBIBYTE = 2**20


@dataclass(frozen=True)
class RoleLimits:
    """The pages of a tmpfs count toward the memory of the node that has written them."""

    node_count: int
    memory_mebibytes: int
    disk_mebibytes: int


LIMITS = {
    "metadata": RoleLimits(3, 768, 512),
    "coordinator": RoleLimits(2, 512, 16),
    "server": RoleLimits(3, 1024, 384),
    "worker": RoleLimits(3, 1024, 576),  # Its cache leaves 512 MiB free.
}


@dataclass(frozen=True)
class LimitedNode:
    node_id: str
    url: str
    directory: Path
    group: Path
    process: psutil.Popen

    def find_failure(self) -> str | None:
        """A kill of a child process, such as etcd or a parser, also counts."""
        events = "".join(
            path.read_text()
            for name in ("memory.oom_control", "memory.events")
            for path in self.group.glob(name)
        )
        if re.search(r"^oom_kill [1-9]", events, re.MULTILINE):
            return f"{self.node_id} has exceeded its memory limit"
        if (status := self.process.poll()) is not None:
            return f"{self.node_id} has exited with {status=}"
        return None

    def measure_usage(self) -> dict[str, float]:
        """memory_mb is the anonymous memory of the node and its children."""
        usage = dict.fromkeys(("memory_mb", "descriptors", "threads"), 0.0)
        for process_id in (self.group / "cgroup.procs").read_text().split():
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(int(process_id))
                memory = process.memory_info()
                usage["memory_mb"] += (memory.rss - memory.shared) / 1e6
                usage["descriptors"] += process.num_fds()
                usage["threads"] += process.num_threads()
        return usage | {"disk_mb": shutil.disk_usage(self.directory).used / 1e6}


@contextlib.contextmanager
def mount_tmpfs(directory: Path, byte_count: int) -> Iterator[None]:
    directory.mkdir()
    options = f"size={byte_count},mode=700"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)
        directory.rmdir()


@contextlib.contextmanager
def run_limited_node(
    role: str, node_id: str, address: str, options: list[str], directory: Path, cgroup: Path
) -> Iterator[LimitedNode]:
    limits, data_directory = LIMITS[role], directory / node_id
    command = [*COMMAND, role, f"--node-id={node_id}", f"--listen={address}", *options]
    command.append(f"--data-directory={data_directory}")
    with (
        create_cgroup(cgroup, limits.memory_mebibytes * MEBIBYTE, node_id) as group,
        mount_tmpfs(data_directory, limits.disk_mebibytes * MEBIBYTE),
        (directory / f"{node_id}.log").open("w") as log,
    ):
        process = psutil.Popen(wrap_in_cgroup(command, group), stderr=log, start_new_session=True)
        try:
            yield LimitedNode(node_id, f"http://{address}", data_directory, group, process)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


@contextlib.contextmanager
def run_cluster(directory: Path, cgroup: Path) -> Iterator[list[LimitedNode]]:
    """The nodes' data is deleted afterwards, and their logs remain in directory."""
    reserve_port = PortReservations().reserve_unused_port
    addresses = {
        role: [f"127.0.0.1:{reserve_port()}" for _ in range(limits.node_count)]
        for role, limits in LIMITS.items()
    }
    endpoints = ",".join(f"http://{address}" for address in addresses["metadata"])
    peer_ports = ",".join(str(reserve_port()) for _ in addresses["metadata"])
    with contextlib.ExitStack() as stack:
        nodes = []
        for role, role_addresses in addresses.items():
            for index, address in enumerate(role_addresses):
                options = [f"--metadata-endpoints={endpoints}"]
                if role == "metadata":
                    options += f"--peer-ports={peer_ports}", f"--ready-port={reserve_port()}"
                if role == "worker":
                    options.append("--threads=1")
                node = run_limited_node(
                    role, f"{role}-{index}", address, options, directory, cgroup
                )
                nodes.append(stack.enter_context(node))
        yield nodes
