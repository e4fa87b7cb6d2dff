"""The exact sum of the workers' updates for one shard.

An update of the statistics is two limb tables, binary and valued, which are indexed by position.
Any thread may add an update. They decode at the same time, and add in turn.
"""

import threading
from functools import cached_property

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.exchange.set_cache import create_numbering
from dualgap.solver.exchange.updates import decode_changes
from dualgap.solver.kernels.arrays import Buffer, Indices, Integers
from dualgap.solver.kernels.fixed_point import (
    BINARY_LIMB_COUNT,
    DUAL_LIMB_COUNT,
    VALUED_LIMB_COUNT,
)
from dualgap.solver.kernels.limb_tables import (
    LimbTable,
    TableSum,
    create_empty_table,
    decode_tables,
)
from dualgap.solver.local.numbering import Numbering, find_feature_ranks


class StatisticsSum:
    def __init__(self, binary: LimbTable | None = None, valued: LimbTable | None = None) -> None:
        self.binary = TableSum(binary or create_empty_table(BINARY_LIMB_COUNT))
        self.valued = TableSum(valued or create_empty_table(VALUED_LIMB_COUNT))
        self._lock = threading.Lock()

    def add_update(self, payload: Buffer, sign: int) -> None:
        tables = decode_tables(payload)
        with self._lock:
            for total, table in zip((self.binary, self.valued), tables, strict=True):
                total.add_table(table, sign)


class DualSum:
    """Copies of the dual limbs of a state's tables, to which the updates are added."""

    def __init__(self, binary: LimbTable, valued: LimbTable) -> None:
        self.binary = binary.limbs[0].copy()
        self.valued = [limb.copy() for limb in valued.limbs[:DUAL_LIMB_COUNT]]
        self._valued_indices, self._lock = valued.indices, threading.Lock()

    def add_changes(self, payload: Buffer, ranks: Indices, valued: Indices, sign: int) -> None:
        """ranks has the column of each position of the update's set, and valued indexes it."""
        binary, *limbs = decode_changes(payload)
        with self._lock:
            _add_changes(self.binary, ranks, binary, sign)
            if len(valued):
                valued_ranks = find_feature_ranks(self._valued_columns, ranks.take(valued))
                for sums, limb in zip(self.valued, limbs, strict=True):
                    _add_changes(sums, valued_ranks, limb, sign)

    @cached_property
    def _valued_columns(self) -> Numbering:
        return create_numbering(self._valued_indices)


@compile_kernel()
def _add_changes(sums: Integers, ranks: Indices, changes: Integers, sign: int) -> None:
    if len(changes) != len(ranks):
        raise ValueError("an update and its feature set differ in length")
    for index in range(len(ranks)):
        if ranks[index] < len(sums):
            sums[ranks[index]] += sign * changes[index]
        elif changes[index]:
            raise ValueError("an update changes a feature that has no column")


UpdateSum = StatisticsSum | DualSum
