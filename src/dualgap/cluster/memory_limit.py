"""The memory that this process may use."""

import contextlib
from pathlib import Path

import psutil

# The mount point and the limit's file, by the controller list of cgroup v2 and of cgroup v1.
_LIMIT_FILES = {
    "": ("sys/fs/cgroup", "memory.max"),
    "memory": ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
}


def read_memory_limit(root_directory: Path = Path("/")) -> int:
    """Return the minimum of the machine's memory and the limits of the process's cgroups."""
    limits = [int(psutil.virtual_memory().total)]
    for line in _read_lines(root_directory / "proc/self/cgroup"):
        _, controllers, group_path = line.split(":", 2)
        if controllers in _LIMIT_FILES:
            mount_point, file_name = _LIMIT_FILES[controllers]
            group = Path(group_path.lstrip("/"))
            for ancestor in (group, *group.parents):
                values = _read_lines(root_directory / mount_point / ancestor / file_name)
                limits += map(int, filter(str.isdigit, values))
    return min(limits)


def _read_lines(path: Path) -> list[str]:
    with contextlib.suppress(OSError):
        return path.read_text().splitlines()
    return []
