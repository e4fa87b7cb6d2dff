import numpy as np
import pytest

from dualgap.rows.packed.arrays import BUFFER_PADDING, find_array_end, pack_array, unpack_array


@pytest.mark.parametrize("width", range(32))
def test_array_has_the_specified_bits_and_round_trips(width):
    generator = np.random.default_rng(width)
    for count in (1, 7, 8, 9, 32, 101):
        values = generator.integers(0, 2**width, count, np.uint32)
        values[-1] = 2**width - 1
        packed = np.full(4 * count + BUFFER_PADDING, 255, np.uint8)
        start = packed.ctypes.data
        end = pack_array(start, values.ctypes.data, count)
        bits = sum(int(value) << index * width for index, value in enumerate(values))
        expected = bytes([width]) + bits.to_bytes(-(-count * width // 8), "little")
        assert packed[: end - start].tobytes() == expected

        packed[end - start :] = 255
        unpacked = np.empty(count + BUFFER_PADDING // 4, np.uint32)
        assert unpack_array(start, unpacked.ctypes.data, count, 5) == end
        assert find_array_end(start, count) == end
        assert (unpacked[:count] == values + 5).all()
