"""The exact sum of the workers' updates for one shard.

An update is two limb tables, binary and valued. Those of the statistics are indexed by position,
and all others by the rank among the shard's nonempty columns.
"""

from dualgap.solver.kernels.arrays import Buffer, Integers
from dualgap.solver.kernels.fixed_point import (
    BINARY_LIMB_COUNT,
    DUAL_LIMB_COUNT,
    VALUED_LIMB_COUNT,
)
from dualgap.solver.kernels.limb_tables import TableSum, add_limb, decode_tables


class StatisticsSum:
    def __init__(self) -> None:
        self.binary, self.valued = TableSum(BINARY_LIMB_COUNT), TableSum(VALUED_LIMB_COUNT)

    def add_update(self, payload: Buffer, sign: int) -> None:
        for total, table in zip((self.binary, self.valued), decode_tables(payload), strict=True):
            total.add_table(table, sign)


class DualSum:
    """binary begins as a copy of the base's sums. Few columns are valued."""

    def __init__(self, base_binary: Integers) -> None:
        self.binary, self.valued = base_binary.copy(), TableSum(DUAL_LIMB_COUNT)

    def add_update(self, payload: Buffer, sign: int) -> None:
        binary, valued = decode_tables(payload)
        add_limb(self.binary, binary.indices, binary.limbs[0], sign)
        self.valued.add_table(valued, sign)


UpdateSum = StatisticsSum | DualSum
