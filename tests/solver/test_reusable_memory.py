"""An array gets the pages of its predecessor only if nothing can read that any more."""

import numpy as np
import pytest

from dualgap.solver.kernels.arrays import MIN_MAPPED_BYTE_COUNT
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import Threads

LENGTH, INTEGERS = MIN_MAPPED_BYTE_COUNT // 8, np.dtype(np.int64)


@pytest.fixture
def memory():
    return ReusableMemory(Threads(2))


@pytest.mark.parametrize("length", [LENGTH, 2 * LENGTH + 1000])
def test_successor_has_the_same_pages_and_is_cleared_on_request(memory, length):
    first = memory.allocate_array((2 * LENGTH,), INTEGERS)
    first[:], address = 7, first.ctypes.data
    del first
    assert memory.allocate_array((length,), INTEGERS)[0] == 7
    zeros = memory.allocate_zeros((length,), INTEGERS)
    assert zeros.ctypes.data == address and not zeros.any()


@pytest.mark.parametrize("create_view", [lambda array: array[5:9].view(np.uint64), memoryview])
def test_any_view_keeps_its_content(memory, create_view):
    first = memory.allocate_array((LENGTH,), INTEGERS)
    first[:], view = 7, create_view(first)
    del first
    memory.allocate_zeros((LENGTH,), INTEGERS)
    assert view[0] == 7


@pytest.mark.parametrize(("factor", "is_in_place"), [(1.1, True), (2, False)])
def test_extended_array_starts_with_the_same_rows(memory, factor, is_in_place):
    array = memory.allocate_array((LENGTH // 2, 2), INTEGERS)
    array[:] = expected = np.arange(LENGTH).reshape(-1, 2)
    extended = memory.extend_array(array, int(factor * len(array)))
    assert extended.shape == (int(factor * len(array)), 2)
    assert np.array_equal(extended[: len(array)], expected)
    assert (extended.ctypes.data == array.ctypes.data) == is_in_place
