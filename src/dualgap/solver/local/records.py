"""The records of a pass: all that it reads and changes for each sparse feature.

A spread feature has a private record in each thread. The entries of blocks whose dictionaries lack
it lead to its other records, which are aliases of that one, so that all rows share one local model.

Any other feature has a shared record for its entries of 1, and a slot record for its other values.
Each of those acts as a worker of its own, so its gain is the feature's times S_kj / S_r, where S_r
is the record's part of the worker's square sum S_kj.
"""

from typing import Any, NamedTuple

import numpy as np

from dualgap.runtime.kernels import compile_inline_kernel
from dualgap.solver.kernels.arrays import Integers, Records, allocate_aligned
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.local.numbering import Numbering

# Half a cache line. weight is that of the base model. change is the exact change of the binary limb
# of v. An offset starts within +-threshold.
_FLOAT_FIELDS = [(name, "f4") for name in ("threshold", "slope", "offset", "gain")]
RECORD_TYPE = np.dtype([("weight", "f8"), ("change", "i8"), *_FLOAT_FIELDS], align=True)
# A shared record without a threshold, if every weight is a float32. slope and gain are bfloat16,
# and the offset is gain * change * dual_unit.
COMPACT_TYPE = np.dtype(
    [("change", "i8"), ("weight", "f4"), ("slope", "u2"), ("gain", "u2")], align=True
)
MAX_SINGLE = 1e37
# An alias has a negative gain. A wide one has minus the private number there, and a compact one has
# that number in the other 31 bits of its gain and slope.
_SIGN_BIT = 2**15
_HASH_MULTIPLIER = 0x9E3779B1


class SparseRecords(NamedTuple):
    """The shared records are wide or compact, and the other array is empty. words has them as
    int64. Each array has a spare element, which for private is the first: it stays zero.

    private has the gains of a single thread. The sums are the two limbs of each valued change.
    """

    numbering: Numbering
    slots: Numbering
    is_wide: bool
    compact: Records
    wide: Records
    words: Integers
    slot_records: Records
    slot_sums: Integers
    private: Records
    private_sums: Integers


def create_records(
    numbering: Numbering,
    slots: Numbering,
    private_count: int,
    is_wide: bool,
    memory: ReusableMemory,
) -> SparseRecords:
    """The shared records have arbitrary content."""
    count, slot_count = numbering.feature_count + 1, slots.feature_count + 1
    shared = memory.allocate_array((count,), RECORD_TYPE if is_wide else COMPACT_TYPE)
    shared[-1] = 0
    return SparseRecords(
        numbering,
        slots,
        is_wide,
        np.zeros(0, COMPACT_TYPE) if is_wide else shared,
        shared if is_wide else np.zeros(0, RECORD_TYPE),
        shared.view(np.int64),
        allocate_aligned((slot_count,), RECORD_TYPE),
        np.zeros((slot_count, DUAL_LIMB_COUNT), np.int64),
        allocate_aligned((private_count,), RECORD_TYPE),
        np.zeros((private_count, DUAL_LIMB_COUNT), np.int64),
    )


@compile_inline_kernel
def compute_dither(seed: Any) -> int:
    """Return an integer below 2^16. Those of consecutive seeds are spread evenly."""
    return int(np.int64(seed) * _HASH_MULTIPLIER >> 16 & 0xFFFF)


@compile_inline_kernel
def _cast_to_single_bits(value: float) -> int:
    return int(np.float32(value).view(np.uint32))


@compile_inline_kernel
def store_record(wide: Records, compact: Records, number: Any, terms: tuple[float, ...]) -> bool:
    """Store the weight, threshold, slope, offset and gain in the array that is not empty.

    Return whether the weight is stored exactly.
    """
    weight, threshold, slope, offset, gain = terms
    gain = abs(min(MAX_SINGLE, gain))
    if len(wide):
        record = wide[number]
        record.weight, record.change, record.threshold = weight, 0, threshold
        record.slope, record.offset, record.gain = slope, offset, gain
        return True
    short, gain_bits = compact[number], _cast_to_single_bits(gain)
    # All workers have one slope and similar gains. Their rounding errors average out only with a
    # dither, and what remains of a frequent feature's slope is part of the gap.
    dither = compute_dither(gain_bits)
    short.change, short.weight, short.gain = 0, weight, gain_bits + dither >> 16
    short.slope = _cast_to_single_bits(slope) + dither >> 16
    return bool(short.weight == weight)


@compile_inline_kernel
def store_alias(wide: Records, compact: Records, number: Any, private_number: int) -> None:
    """After store_record, make that record an alias, unless private_number is 0."""
    if private_number and len(wide):
        wide[number].gain = -private_number
    elif private_number:
        short = compact[number]
        short.gain, short.slope = _SIGN_BIT + (private_number >> 16), private_number & 0xFFFF


@compile_inline_kernel
def is_wide_alias(record: Any) -> bool:
    return bool(record.gain < 0)


@compile_inline_kernel
def read_wide_alias(record: Any) -> Any:
    return np.uint32(-record.gain)


@compile_inline_kernel
def is_compact_alias(record: Any) -> bool:
    return bool(record.gain >= _SIGN_BIT)


@compile_inline_kernel
def read_compact_alias(record: Any) -> Any:
    return np.uint32((np.int64(record.gain) - _SIGN_BIT << 16) + record.slope)
