"""The weight factor that a job gives to the rows of each interval of event time."""

import functools
from collections.abc import Iterable
from decimal import Context
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

# A smaller factor could take the weights of rows that have not expired out of their valid range.
MIN_EXPONENT = -200.0
NO_MIN_INTERVAL = -(2**63)


class Decay(NamedTuple):
    """Intervals are their starts in seconds since 1970. Those below min_interval have expired.

    The factor is 1 from newest_interval on, and halves for every half_life seconds before it.
    A half_life of 0 means that it is constant.
    """

    min_interval: int = NO_MIN_INTERVAL
    half_life: int = 0
    newest_interval: int = 0

    def compute_factor(self, interval: int) -> float:
        if interval < self.min_interval:
            return 0.0
        seconds = min(0, interval - self.newest_interval)
        return _raise_two(max(MIN_EXPONENT, seconds / self.half_life)) if self.half_life else 1.0

    def compute_factors(self, intervals: Iterable[int]) -> NDArray[np.float64]:
        return np.array([self.compute_factor(int(interval)) for interval in intervals], np.float64)


@functools.lru_cache(2**16)
def _raise_two(exponent: float) -> float:
    """Every machine needs the same bits for exact sums, which the C library does not promise."""
    context = Context(prec=25)
    return float(context.power(2, context.create_decimal_from_float(exponent)))
