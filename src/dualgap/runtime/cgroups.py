"""The limits that Linux control groups, and so containers, set for this process."""

import contextlib
import functools
import math
from collections.abc import Iterator
from pathlib import Path

ROOT_DIRECTORY = Path("/")


def read_cgroup_limits(
    root_directory: Path, controller: str, v1_files: list[str], v2_files: list[str]
) -> Iterator[list[int]]:
    """Yield the numbers in the files of each of the process's cgroups and their ancestors.

    A group without a limit, which has "max", -1 or no such files, is omitted.
    """
    for line in _read_text(root_directory / "proc/self/cgroup").splitlines():
        _, controllers, group_path = line.split(":", 2)
        if not controllers:
            mount_point, file_names = root_directory / "sys/fs/cgroup", v2_files
        elif controller in controllers.split(","):
            mount_point, file_names = root_directory / "sys/fs/cgroup" / controller, v1_files
        else:
            continue
        group = Path(group_path.lstrip("/"))
        for ancestor in (group, *group.parents):
            paths = [mount_point / ancestor / name for name in file_names]
            values = " ".join(map(_read_text, paths)).split()
            if values and all(map(str.isdigit, values)):
                yield list(map(int, values))


@functools.cache
def read_cpu_quota(root_directory: Path) -> int | None:
    """Return the smallest quota in cores, rounded up. Each process reads it once."""
    v1_files = ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
    limits = read_cgroup_limits(root_directory, "cpu", v1_files, ["cpu.max"])
    return min((math.ceil(quota / period) for quota, period in limits), default=None)


def _read_text(path: Path) -> str:
    with contextlib.suppress(OSError):
        return path.read_text()
    return ""
