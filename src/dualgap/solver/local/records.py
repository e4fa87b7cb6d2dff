"""The records of a pass: all that it reads and changes for each sparse feature.

A feature has a private record in each thread if it is spread, a shared one for its other entries
of 1, and a slot record for its other values. Each record acts as a worker of its own, so its gain
is the feature's times S_kj / S_r, where S_r is the record's part of the worker's square sum S_kj.
"""

from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import prefetch_element
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Floats, Indices, Integers, Records, allocate_aligned
from dualgap.solver.kernels.fixed_point import DUAL_LIMB_COUNT
from dualgap.solver.local.numbering import LOOKAHEAD, Numbering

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
_MAX_GAIN_FACTOR = 2.0**30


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
    numbering: Numbering, slots: Numbering, private_count: int, is_wide: bool
) -> SparseRecords:
    count, slot_count = numbering.feature_count + 1, slots.feature_count + 1
    compact = allocate_aligned((count * (not is_wide),), COMPACT_TYPE)
    wide = allocate_aligned((count * is_wide,), RECORD_TYPE)
    return SparseRecords(
        numbering,
        slots,
        is_wide,
        compact,
        wide,
        (wide if is_wide else compact).view(np.int64),
        allocate_aligned((slot_count,), RECORD_TYPE),
        np.zeros((slot_count, DUAL_LIMB_COUNT), np.int64),
        allocate_aligned((private_count,), RECORD_TYPE),
        np.zeros((private_count, DUAL_LIMB_COUNT), np.int64),
    )


@compile_inline_kernel
def _round_to_bfloat(value: float) -> int:
    return int(np.float32(value).view(np.uint32)) + 0x8000 >> 16


@compile_kernel()
def store_records(
    terms: Records,
    feature_sums: Floats,
    record_sums: Floats,
    numbers: Indices,
    wide: Records,
    compact: Records,
) -> bool:
    """Give each number its terms, in the array that is not empty. The sums are S_kj and S_r.

    Return whether all weights are stored exactly.
    """
    is_exact = True
    for index in range(len(numbers)):
        upcoming, source = numbers[min(index + LOOKAHEAD, len(numbers) - 1)], terms[index]
        factor = feature_sums[index] / record_sums[index]
        gain = min(MAX_SINGLE, source.gain * (min(_MAX_GAIN_FACTOR, factor) if factor > 1 else 1.0))
        if len(wide):
            prefetch_element(wide, upcoming)
            record = wide[numbers[index]]
            record.weight, record.change, record.threshold = source.weight, 0, source.threshold
            record.slope, record.offset, record.gain = source.slope, source.offset, gain
        else:
            prefetch_element(compact, upcoming)
            short = compact[numbers[index]]
            short.change, short.weight = 0, source.weight
            short.slope, short.gain = _round_to_bfloat(source.slope), _round_to_bfloat(gain)
            is_exact &= short.weight == source.weight
    return is_exact
