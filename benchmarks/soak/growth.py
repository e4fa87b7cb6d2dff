"""Decides from a run's samples whether a node's use of a resource is level."""

from collections.abc import Sequence
from typing import NamedTuple

# Growth is tolerated up to this fraction of the earlier level, plus the resource's noise.
GROWTH_TOLERANCE = 0.05
NOISE = {"memory_mb": 8.0, "disk_mb": 16.0, "descriptors": 8.0, "threads": 4.0}


class Levels(NamedTuple):
    """The first decile of each quarter of a run. Caches and histories fill during the first half.

    A median would depend on the phase of the periodic collections.
    """

    resource: str
    deciles: tuple[float, ...]

    @property
    def is_growing(self) -> bool:
        earlier = max(self.deciles[:2])
        return self.deciles[-1] > earlier * (1 + GROWTH_TOLERANCE) + NOISE[self.resource]


def compute_levels(resource: str, values: Sequence[float]) -> Levels:
    count = len(values)
    quarters = (values[count * index // 4 : count * (index + 1) // 4] for index in range(4))
    return Levels(resource, tuple(sorted(part)[len(part) // 10] for part in quarters))
