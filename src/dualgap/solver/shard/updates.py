"""The exact sum of the workers' updates for one shard.

An update is two limb tables, binary and valued. Those of the statistics are indexed by position,
and all others by the rank among the shard's nonempty columns.
"""

import numpy as np

from dualgap.solver.kernels.arrays import Buffer, Integers
from dualgap.solver.kernels.fixed_point import (
    BINARY_LIMB_COUNT,
    DUAL_LIMB_COUNT,
    VALUED_LIMB_COUNT,
)
from dualgap.solver.kernels.limb_tables import TableSum, add_table, decode_tables


class StatisticsSum:
    def __init__(self) -> None:
        self.binary, self.valued = TableSum(BINARY_LIMB_COUNT), TableSum(VALUED_LIMB_COUNT)

    def add_update(self, payload: Buffer, sign: int) -> None:
        for total, table in zip((self.binary, self.valued), decode_tables(payload), strict=True):
            total.add_table(table, sign)


class DualSum:
    def __init__(self, column_count: int) -> None:
        self.binary: Integers = np.zeros((column_count, 1), np.int64)
        self.valued: Integers = np.zeros((column_count, DUAL_LIMB_COUNT), np.int64)

    def add_update(self, payload: Buffer, sign: int) -> None:
        for total, table in zip((self.binary, self.valued), decode_tables(payload), strict=True):
            add_table(total, table, sign)


UpdateSum = StatisticsSum | DualSum
