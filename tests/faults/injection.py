"""Faults of a node's speed and disk."""

import contextlib
import errno
import os
import random
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from tests.faults.clusters import Cluster

RUN_SECONDS = 0.01
CORRUPTION_STRIDE = 2000
MOUNT_NAMESPACE = ("unshare", "--map-root-user", "--mount")


@contextlib.contextmanager
def slow_down_node(cluster: Cluster, node_id: str, factor: int) -> Iterator[None]:
    """Let the node run for only 1 / factor of the time."""
    stop_event = threading.Event()

    def alternate_signals() -> None:
        while not stop_event.wait(RUN_SECONDS):
            cluster.pause_nodes([node_id])
            stop_event.wait((factor - 1) * RUN_SECONDS)
            cluster.resume_nodes([node_id])

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def corrupt_files(directory: Path) -> None:
    """Invert about one byte in CORRUPTION_STRIDE of every file, in place."""
    generator, corrupted_count = random.Random(0), 0
    for path in filter(Path.is_file, sorted(directory.rglob("*"))):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as stream:
            descriptor, size = stream.fileno(), os.fstat(stream.fileno()).st_size
            for offset in generator.sample(range(size), -(-size // CORRUPTION_STRIDE)):
                os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 0xFF]), offset)
                corrupted_count += 1
    assert corrupted_count, f"{directory} has no data"


def measure_directory_size(directory: Path) -> int:
    byte_count = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def create_small_disk_prefix(directory: Path, byte_count: int) -> list[str]:
    """Return a command prefix that mounts a private, empty file system on directory."""
    script = f'mount -t tmpfs -o size={byte_count},mode=700 tmpfs "$0" && exec "$@"'
    return [*MOUNT_NAMESPACE, "sh", "-c", script, str(directory)]


def can_mount_small_disk(directory: Path) -> bool:
    command = [*create_small_disk_prefix(directory, 4096), "true"]
    return subprocess.run(command, capture_output=True).returncode == 0


def fill_small_disk(cluster: Cluster, node_id: str, byte_count: int) -> Path:
    """Fill the node's private file system of byte_count bytes, and return the file to delete."""
    path = Path(f"/proc/{cluster.pids[node_id]}/root{cluster.data_directories[node_id]}/filler")
    with open(path, "ab", buffering=0) as stream:
        try:
            for _ in range(byte_count // 2**20 + 2):
                stream.write(bytes(2**20))
        except OSError as error:
            if error.errno == errno.ENOSPC:
                return path
            raise
    raise AssertionError(f"{path} is on a file system larger than byte_count={byte_count}")
