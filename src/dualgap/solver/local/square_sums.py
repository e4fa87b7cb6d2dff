"""Each record's sum S_r of weight_i * x_ij^2 over the rows of a pass. It only steers the steps."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import Floats, Integers, Singles
from dualgap.solver.kernels.fixed_point import (
    FLOAT_BITS,
    LOWER_CHANNEL,
    SQUARE_CHANNEL,
    UPPER_CHANNEL,
)
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.local.batches import RowSettings
from dualgap.solver.local.block_scanner import BlockScanner, Statistics, merge_terms
from dualgap.solver.local.block_table import BlockSelection, CorruptBlockError
from dualgap.solver.local.feature_space import FeatureSpace, Locations
from dualgap.solver.local.numbering import EMPTY_NUMBERING, move_rows
from dualgap.solver.local.scans import (
    MAX_SQUARE,
    MAX_WEIGHT,
    MIN_SQUARE,
    MIN_WEIGHT,
    SIGNED_WEIGHT_SUM,
    Limbs,
)
from dualgap.solver.problem import Problem

# Subtracting a term leaves a rounding error, which must stay far below the smallest other term.
# Weights are summed in float32, and the squares of other values in float64.
_MAX_WEIGHT_RATIO, _MAX_SQUARE_RATIO = 2.0**10, 2.0**40
_PART_LENGTH = 2**18


class RecordSums(NamedTuple):
    """For the special features of some Locations, S_kj, and its parts for each kind of record."""

    features: Floats
    shared: Floats
    slots: Floats


class SquareSums:
    """The sums of some blocks of space. Only blocks that are added or removed are read.

    shared has S_r by rank, which is S_kj unless the feature is special.
    """

    def __init__(self, space: FeatureSpace) -> None:
        self._space, self._labels, self._limit_bits = space, (0.0, 1.0), FLOAT_BITS
        self._memory = ReusableMemory(space.threads)
        self._clear_sums()

    def _clear_sums(self) -> None:
        self._numberings, self._reset_count = (EMPTY_NUMBERING,) * 2, self._space.reset_count
        self.shared, self._slots = np.zeros(1, np.float32), np.zeros(1)
        self._private, self._terms = np.zeros((2, 1)), merge_terms([])
        self._summed: dict[BlockSelection, None] = {}
        self._last_selection: list[BlockSelection] | None = None

    @property
    def weight_sum(self) -> float:
        return max(0.0, float(self._terms[SIGNED_WEIGHT_SUM]))

    def select_blocks(self, selection: Sequence[BlockSelection], problem: Problem) -> None:
        self._update_arrays(problem)
        if selection != self._last_selection:
            self._subtract_blocks(self._summed.keys() - set(selection))
            # Smaller terms can still clear sums from which others were subtracted, but only once.
            while added := [item for item in selection if item not in self._summed]:
                self._update_arrays()
                self._scan_blocks(added)
            self._last_selection = list(selection)

    def remove_blocks(self, keys: Collection[int]) -> None:
        """Call this before the space loses the blocks."""
        try:
            self._subtract_blocks([item for item in self._summed if item.key in keys])
        except CorruptBlockError:
            self._clear_sums()

    def add_statistics(
        self,
        problem: Problem,
        selection: Sequence[BlockSelection],
        limbs: Limbs,
        statistics: Statistics,
    ) -> None:
        """Take the sums of selection from its statistics, which saves a scan.

        limbs does not include the private limbs yet. Nothing changes if these sums have one of
        the current blocks already, or lack a retired one.
        """

        def sum_limits(binary: Integers) -> Floats:
            return (binary[:, UPPER_CHANNEL] + binary[:, LOWER_CHANNEL]) / limit_scale

        def sum_squares(valued: Integers) -> Floats:
            high, low = valued[:, 2 * SQUARE_CHANNEL], valued[:, 2 * SQUARE_CHANNEL + 1]
            return (high + low / max(1.0, fraction_scale)) / value_scale / limit_scale

        def add_part(start: int) -> None:
            part = slice(start, start + _PART_LENGTH)
            with np.errstate(over="ignore"):
                self.shared[part] += sum_limits(limbs.binary[part])

        self._update_arrays(problem)
        items = [item._replace(is_retired=False) for item in selection]
        if [item in self._summed for item in items] != [item.is_retired for item in selection]:
            return
        limit_scale, (value_scale, fraction_scale) = (
            problem.scales.limit_scale,
            problem.scales.squares,
        )
        self._space.threads.map_items(add_part, range(0, len(self.shared), _PART_LENGTH))
        self._slots += sum_squares(limbs.valued)
        private = statistics.private_limbs
        self._private += sum_limits(private.binary), sum_squares(private.valued)
        self._record_blocks(selection, statistics.terms)

    @property
    def min_weight(self) -> float:
        """A record that has an entry has at least one term, whatever was rounded or lost."""
        weight = float(self._terms[MIN_WEIGHT])
        return weight if weight < np.inf else 0.0

    def get_special_sums(self, locations: Locations) -> RecordSums:
        sums = RecordSums(*np.empty((3, len(locations.special_indices))))
        arrays, min_square = (self.shared, self._private, self._slots), self._terms[MIN_SQUARE]
        _gather_special_sums(*arrays, self.min_weight, min_square, locations, sums)
        return sums

    def _update_arrays(self, problem: Problem | None = None) -> None:
        space, labels = self._space, self._labels
        if problem is not None:
            labels = problem.class_labels or (0.0, 1.0)
            if problem.limit_bits != self._limit_bits:
                self._limit_bits = problem.limit_bits
                self._clear_sums()
        space.update_numberings()
        if self._reset_count != space.reset_count or (
            labels != self._labels and any(len({*item.weight_scales}) > 1 for item in self._summed)
        ):
            self._clear_sums()
        self._labels, (numbering, slots) = labels, self._numberings
        if numbering is not space.numbering:
            self.shared = move_rows(self.shared, numbering, space.numbering, self._memory)
            self._slots = move_rows(self._slots, slots, space.slots, ReusableMemory(space.threads))
            added_count = len(space.private_features) - self._private.shape[1]
            self._private = np.pad(self._private, [(0, 0), (0, added_count)])
            self._numberings = space.numberings

    def _subtract_blocks(self, items: Collection[BlockSelection]) -> None:
        """Start again instead, if that reads fewer blocks."""
        if 2 * len(items) >= len(self._summed) > 0:
            self._clear_sums()
        elif items:
            self._update_arrays()
            retired = (item._replace(is_retired=True) for item in self._summed if item in items)
            self._scan_blocks(list(retired))

    def _scan_blocks(self, selection: Sequence[BlockSelection]) -> None:
        if selection:
            negative, positive = self._labels
            settings = RowSettings(0, negative, positive - negative, 0.0, 1.0, 1.0, 0, False)
            settings = settings._replace(limit_bits=self._limit_bits)
            scanner = BlockScanner(self._space, selection, settings, np.zeros(0))
            terms = scanner.add_square_sums(self.shared, self._slots, self._private)
            self._record_blocks(selection, terms)

    def _record_blocks(self, selection: Sequence[BlockSelection], terms: Floats) -> None:
        for item in selection:
            if item.is_retired:
                del self._summed[item._replace(is_retired=False)]
            else:
                self._summed[item] = None
        self._terms, self._last_selection = merge_terms([self._terms, terms]), None
        if (
            self._terms[MAX_WEIGHT] > _MAX_WEIGHT_RATIO * self._terms[MIN_WEIGHT]
            or self._terms[MAX_SQUARE] > _MAX_SQUARE_RATIO * self._terms[MIN_SQUARE]
        ):
            self._clear_sums()


@compile_kernel()
def _gather_special_sums(
    shared: Singles,
    private: Floats,
    slots: Floats,
    min_weight: float,
    min_square: float,
    locations: Locations,
    sums: RecordSums,
) -> None:
    min_term = min(min_weight, min_square)
    for item, index in enumerate(locations.special_indices):
        number = locations.private_numbers[item]
        binary, valued = np.float64(shared[locations.ranks[index]]), slots[locations.slots[item]]
        private_binary, private_valued = private[0, number], private[1, number]
        if number == 0:
            private_binary = private_valued = 0.0
        sums.features[item] = max(binary + valued + (private_binary + private_valued), min_term)
        binary, valued = binary + private_binary, valued + private_valued
        sums.shared[item], sums.slots[item] = max(binary, min_weight), max(valued, min_square)
