"""The exact sum of the workers' updates for one shard.

An update is two limb tables, binary and valued. Those of the statistics are indexed by position,
and all others by the rank among the shard's nonempty columns.
"""

from dualgap.solver.kernels.arrays import Buffer
from dualgap.solver.kernels.fixed_point import (
    BINARY_LIMB_COUNT,
    DUAL_LIMB_COUNT,
    VALUED_LIMB_COUNT,
)
from dualgap.solver.kernels.limb_tables import (
    LimbTable,
    TableSum,
    add_limb,
    decode_tables,
    find_ranks,
)


class StatisticsSum:
    def __init__(self) -> None:
        self.binary, self.valued = TableSum(BINARY_LIMB_COUNT), TableSum(VALUED_LIMB_COUNT)

    def add_update(self, payload: Buffer, sign: int) -> None:
        for total, table in zip((self.binary, self.valued), decode_tables(payload), strict=True):
            total.add_table(table, sign)


class DualSum:
    """Copies of the dual limbs of a state's tables, to which the updates are added."""

    def __init__(self, binary: LimbTable, valued: LimbTable) -> None:
        self.binary = binary.limbs[0].copy()
        self.valued = [limb.copy() for limb in valued.limbs[:DUAL_LIMB_COUNT]]
        self._valued_indices = valued.indices

    def add_update(self, payload: Buffer, sign: int) -> None:
        binary, valued = decode_tables(payload)
        add_limb(self.binary, binary.indices, binary.limbs[0], sign)
        ranks = find_ranks(valued.indices, self._valued_indices)
        for sums, limb in zip(self.valued, valued.limbs, strict=True):
            add_limb(sums, ranks, limb, sign)


UpdateSum = StatisticsSum | DualSum
