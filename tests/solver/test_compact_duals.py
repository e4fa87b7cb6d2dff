import numpy as np
import pytest

from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.compact_duals import (
    compact_duals,
    concatenate_duals,
    concatenate_ranges,
    expand_duals,
)
from dualgap.solver.local.scans import UNSET_DUAL


@pytest.mark.parametrize("shift", [0, 19])
@pytest.mark.parametrize(("bit_count", "item_size"), [(7, 1), (15, 2), (31, 4)])
def test_values_at_the_limits_of_a_type_are_exact(shift, bit_count, item_size):
    limit = 2**bit_count
    cases = {
        (-limit, limit - 1): item_size,
        (1, limit): 2 * item_size,
        (-limit - 1,): 2 * item_size,
    }
    for values, expected_size in cases.items():
        duals = np.array(values) << shift
        compact = compact_duals(duals, Threads())
        assert np.asarray(compact).tolist() == duals.tolist()
        assert compact.pieces[0].values.itemsize == expected_size


def test_slices_and_concatenations_equal_those_of_arrays():
    generator, threads = np.random.default_rng(0), Threads(2)
    arrays = [generator.integers(-999, 999, 700_001) << 20, np.zeros(5, np.int64)]
    arrays += [generator.integers(-(2**51), 2**51, 400_000), np.zeros(0, np.int64)]
    unset = np.broadcast_to(UNSET_DUAL, 7)
    compact = concatenate_duals([unset, *(compact_duals(array, threads) for array in arrays)])
    expected = np.concatenate([unset, *arrays])
    assert np.array_equal(expand_duals(compact, ReusableMemory(threads)), expected)
    for start, stop in [
        (0, 0),
        (7, 7 + 2**16),
        *np.sort(generator.integers(0, 1_200_000, (50, 2))),
    ]:
        assert np.array_equal(compact[start:stop], expected[start:stop])


def test_only_adjacent_ranges_of_one_array_are_merged():
    first, second = np.arange(100), np.arange(100, 200)
    ranges = [(first, 0, 10), (first, 10, 30), (first, 40, 50), (second, 50, 60), (second, 60, 61)]
    compact = concatenate_ranges(ranges)
    assert np.array_equal(compact, [*range(30), *range(40, 50), *range(150, 161)])
    assert len(compact.pieces) == 3
