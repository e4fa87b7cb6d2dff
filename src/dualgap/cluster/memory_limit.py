"""The memory that this process may use."""

from pathlib import Path

import psutil

from dualgap.cluster.settings import NodeSettings
from dualgap.runtime.cgroups import ROOT_DIRECTORY, read_cgroup_limits
from dualgap.runtime.parallel import count_cores

# The interpreter, the kernels and the buffers.
PROCESS_BYTES = 300 * 10**6


def get_memory_limit(settings: NodeSettings) -> int:
    """A local cluster divides the machine's memory by cores."""
    return settings.memory_limit or read_memory_limit() * settings.core_count // count_cores()


def read_memory_limit(root_directory: Path = ROOT_DIRECTORY) -> int:
    """Return the minimum of the machine's memory and the limits of the process's cgroups."""
    limits = [
        *read_cgroup_limits(root_directory, "memory", ["memory.limit_in_bytes"], ["memory.max"]),
        # Above this, the kernel throttles the process until it has freed memory.
        *read_cgroup_limits(root_directory, "memory", [], ["memory.high"]),
    ]
    return min([int(psutil.virtual_memory().total), *(limit for (limit,) in limits)])
