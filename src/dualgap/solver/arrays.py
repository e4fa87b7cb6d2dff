"""Array types that the solver's modules share."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Buffer = bytes | memoryview
Bytes = NDArray[np.uint8]
Codes = NDArray[np.uint32]
Indices = NDArray[np.uint32]
Words = NDArray[np.uint64]
Integers = NDArray[np.int64]
Floats = NDArray[np.float64]
Records = NDArray[np.void]

# All that the pass needs for one feature, in half a cache line. The base weight is
# soft(point, threshold), and the local weight soft(point + offset + progress * slope, threshold).
# change is the exact change of the binary limb of v. offset and change are 0 between steps.
# From the end of a step until the next model arrives, slope holds the step's offset / gain.
RECORD_TYPE = np.dtype(
    [
        ("point", "f8"),
        ("change", "i8"),
        ("threshold", "f4"),
        ("slope", "f4"),
        ("offset", "f4"),
        ("gain", "f4"),
    ],
    align=True,
)


class Matrix(NamedTuple):
    """The two CSR parts of Rows as one kernel argument.

    Offsets and indices are unsigned, so that Numba emits no wraparound check for them.
    For the local pass, both index arrays end with LANE_COUNT valid indices as padding.
    intercept_index is the index of an implicit column of ones, or -1.
    """

    binary_offsets: Words
    binary_indices: Indices
    valued_offsets: Words
    valued_indices: Indices
    values: Floats
    intercept_index: int
