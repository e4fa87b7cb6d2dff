"""Orders blocks so that every contiguous range is an equal sample of all partitions.

The blocks of a partition have evenly spaced positions in [0, 1), and a stripe is an interval of
positions. The solver needs fewer rounds if the workers' rows are alike, so workers get stripes.
"""

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]
Floats = NDArray[np.float64]
# Its multiples modulo 1 are evenly distributed, and so is every contiguous range of them.
GOLDEN_RATIO = (1 + 5**0.5) / 2


def interleave_indices(count: int) -> Integers:
    """Return a permutation in which every contiguous range is spread evenly over range(count)."""
    return np.argsort(np.arange(count) * GOLDEN_RATIO % 1)


def sum_preceding(groups: Integers, values: Integers) -> Integers:
    """Return for each element the sum of the earlier values of its group."""
    order = np.argsort(groups, kind="stable")
    sorted_groups, sums = groups[order], np.cumsum(values[order]) - values[order]
    result = np.empty_like(sums)
    result[order] = sums - sums[np.searchsorted(sorted_groups, sorted_groups)]
    return result


def compute_positions(partitions: Integers, workers: Integers | int = 0) -> Floats:
    """Return the position of each block among the blocks of its partition and worker.

    The offset differs by partition and worker, so that narrow stripes cover different partitions.
    """
    sizes = np.bincount(partitions)
    ranks = sum_preceding(workers * len(sizes) + partitions, np.ones_like(partitions))
    offsets = (partitions * GOLDEN_RATIO + workers * 2**0.5) % 1
    return np.asarray((ranks + offsets) / sizes[partitions])


def cut_stripes(positions: Floats, weights: Floats) -> Integers:
    """Divide [0, 1) in proportion to weights, and return the interval of each position."""
    bounds = np.cumsum(weights)
    return np.asarray(np.searchsorted(bounds, positions * bounds[-1], side="right"))
