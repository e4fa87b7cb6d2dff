"""Data directories on loop devices, which lose their unsynced writes. This needs root."""

import os
import subprocess
from collections.abc import Collection
from pathlib import Path

from tests.faults.client import wait_until
from tests.faults.clusters import ProxiedCluster

IMAGE_SIZE = "256M"


def create_image(directory: Path, image: Path) -> None:
    """Write a sparse ext4 image with the files of directory."""
    options = "-q", "-b4096", "-Elazy_itable_init=0,lazy_journal_init=0"
    subprocess.run(["mkfs.ext4", *options, "-d", directory, image, IMAGE_SIZE], check=True)


def create_mount_prefix(directory: Path, image: Path) -> list[str]:
    """Return a command prefix whose private mount ends with the command."""
    script = 'mount -o loop,commit=600 "$0" "$1" && chmod 700 "$1" && shift && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, str(image), str(directory)]


def can_mount_image(directory: Path) -> bool:
    (directory := directory / "probe").mkdir()
    try:
        create_image(directory, image := directory.with_suffix(".img"))
        subprocess.run([*create_mount_prefix(directory, image), "true"], check=True)
    except (OSError, subprocess.CalledProcessError):
        return False
    return True


def copy_image(image: Path) -> Path:
    """The copy has what the file system has written to its device, and nothing of its cache."""
    copy = image.with_stem(f"{image.stem}-copy")

    def is_copy_atomic() -> bool:
        modification_time = image.stat().st_mtime_ns
        subprocess.run(["cp", "--sparse=always", image, copy], check=True)
        return image.stat().st_mtime_ns == modification_time

    wait_until(is_copy_atomic, f"a copy of {image} without a concurrent write-back")
    return copy


class LoopDisks:
    """Restarts nodes of a cluster on loop devices, with their current files."""

    def __init__(self, cluster: ProxiedCluster, node_ids: Collection[str]) -> None:
        self._cluster = cluster
        self._images = {key: cluster.directory / f"{key}.img" for key in node_ids}
        cluster.kill_nodes(node_ids)
        for node_id, image in self._images.items():
            create_image(cluster.data_directories[node_id], image)
        self.start_nodes()

    def start_nodes(self) -> None:
        for node_id, image in self._images.items():
            prefix = create_mount_prefix(self._cluster.data_directories[node_id], image)
            self._cluster.start_nodes([node_id], prefix)

    def cut_power(self) -> None:
        """Kill the nodes. Their images are copied first, because an unmount would sync them."""
        self._cluster.pause_nodes(self._images)
        for node_id, image in self._images.items():
            os.waitid(os.P_PID, self._cluster.pids[node_id], os.WSTOPPED)
            self._images[node_id] = copy_image(image)
        self._cluster.kill_nodes(self._images)
