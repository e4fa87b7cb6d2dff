"""A server's allocated space, on a file system that another program fills."""

import subprocess
import sys

import pytest

from dualgap.storage.disk import FileDisk
from dualgap.storage.reserving_disk import ReservingDisk, get_unallocated_byte_count
from tests.faults.injection import can_mount_small_disk, create_small_disk_prefix

PROGRAM = """
import contextlib, errno, shutil, sys
from pathlib import Path
from dualgap.storage.disk import FileDisk
from dualgap.storage.reserving_disk import ReservingDisk, get_unallocated_byte_count
from dualgap.storage.reserving_disk import ALLOCATED_SIZE, ReservingDisk

directory = Path(sys.argv[1])
disk, content = ReservingDisk(directory / "blobs"), bytes(range(256)) * 4096

def fill_disk():
    with open(directory / "other", "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(content)
    assert shutil.disk_usage(directory).free == 0

disk.write_file("probe", 0, [b"probe"])
for repetition in range(2):
    for index in range(ALLOCATED_SIZE // len(content) - 2):
        if repetition:  # The other program takes all space that the end of a process frees.
            del disk
            fill_disk()
            disk = ReservingDisk(directory / "blobs")
        fill_disk()
        assert disk.get_free_byte_count() > len(content)
        disk.write_file(str(index), 0, [content])
        assert disk.read_file(str(index), 0, 2 * len(content)) == content
    try:
        disk.write_file("large", 0, [content] * 4)
        raise AssertionError("the write exceeds the allocated space")
    except OSError as error:
        assert error.errno == errno.ENOSPC
    for name in disk.list_files():
        disk.delete_file(name)
    (directory / "other").unlink()
    disk.write_file("probe", 0, [b"probe"])
    assert disk.list_files() == {"probe": 5}
    assert disk.get_free_byte_count() == shutil.disk_usage(directory).free + ALLOCATED_SIZE
"""


def test_writes_succeed_at_zero_free_bytes_and_the_space_survives_restarts(tmp_path):
    if not can_mount_small_disk(tmp_path):
        pytest.skip("mounting a file system needs a mount namespace")
    prefix = create_small_disk_prefix(tmp_path, 80 << 20)
    subprocess.run([*prefix, sys.executable, "-c", PROGRAM, str(tmp_path)], check=True)


def test_reported_free_space_omits_the_allocated_space(tmp_path, monkeypatch):
    disk = ReservingDisk(tmp_path)
    disk.write_file("pack", 0, [b"content"])
    monkeypatch.setattr(FileDisk, "get_free_byte_count", lambda _: 0)
    assert get_unallocated_byte_count(disk) == 0 < disk.get_free_byte_count()
