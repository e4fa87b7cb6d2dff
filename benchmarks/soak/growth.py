"""Decides from a run's samples whether a node's use of a resource is level."""

import statistics
from collections.abc import Sequence
from typing import NamedTuple

# Growth is tolerated up to this fraction of the earlier level, plus the resource's noise.
GROWTH_TOLERANCE = 0.05
NOISE = {"memory_mb": 8.0, "disk_mb": 16.0, "descriptors": 8.0, "threads": 4.0}


class Levels(NamedTuple):
    """The medians of the quarters of a run. Caches and histories fill during the first half."""

    resource: str
    medians: tuple[float, ...]

    @property
    def is_growing(self) -> bool:
        earlier = max(self.medians[:2])
        return self.medians[-1] > earlier * (1 + GROWTH_TOLERANCE) + NOISE[self.resource]


def compute_levels(resource: str, values: Sequence[float]) -> Levels:
    count = len(values)
    quarters = (values[count * index // 4 : count * (index + 1) // 4] for index in range(4))
    return Levels(resource, tuple(map(statistics.median, quarters)))
