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


def sort_by_group(groups: Integers) -> Integers:
    """Return the stable argsort of groups, which are in [0, 2^31), in a tenth of its time."""
    return np.sort(groups << 32 | np.arange(len(groups))) & (2**32 - 1)


def sum_preceding(groups: Integers, values: Integers) -> Integers:
    """Return for each element the sum of the earlier values of its group."""
    order = sort_by_group(groups)
    sorted_values = values[order]
    sums = np.cumsum(sorted_values) - sorted_values
    starts = np.flatnonzero(np.diff(groups[order], prepend=-1))
    result = np.empty_like(sums)
    result[order] = sums - np.repeat(sums[starts], np.diff(starts, append=len(sums)))
    return result


def compute_positions(
    partitions: Integers, workers: Integers | int = 0, sizes: Integers | None = None
) -> Floats:
    """Return the position of each block among the blocks of its partition and worker.

    The offset differs by partition and worker, so that narrow stripes cover different partitions.
    sizes has the block count of each partition, if some workers' blocks are omitted.
    """
    sizes = np.bincount(partitions) if sizes is None else sizes
    ranks = sum_preceding(workers * len(sizes) + partitions, np.ones_like(partitions))
    offsets = (partitions * GOLDEN_RATIO + workers * 2**0.5) % 1
    return np.asarray((ranks + offsets) / sizes[partitions])


def cut_stripes(positions: Floats, weights: Floats) -> Integers:
    """Divide [0, 1) in proportion to weights, and return the interval of each position."""
    bounds = np.cumsum(weights)
    return np.asarray(np.searchsorted(bounds, positions * bounds[-1], side="right"))
