"""The memory that this process may use."""

from pathlib import Path

import psutil

from dualgap.runtime.cgroups import ROOT_DIRECTORY, read_cgroup_limits


def read_memory_limit(root_directory: Path = ROOT_DIRECTORY) -> int:
    """Return the minimum of the machine's memory and the limits of the process's cgroups."""
    limits = read_cgroup_limits(root_directory, "memory", ["memory.limit_in_bytes"], ["memory.max"])
    return min([int(psutil.virtual_memory().total), *(limit for (limit,) in limits)])
