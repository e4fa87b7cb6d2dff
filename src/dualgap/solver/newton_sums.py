"""v and the metric G = sum_i d_i z_i z_i^T of a Newton round, from the rows and their stored duals.

z_i is the row in the columns of newton_basis.py, whereas v uses the original columns.
The curvature d_i is the inverse of the concavity of the subproblem of newton_rows.py at alpha_i.
v is exact: integer bins cover the whole exponent range of float64, so the order of the rows has no
effect. The other sums are double-double. Those that newton_bounds.py needs are:

DUAL_TERMS        -loss_i*(-alpha_i)
DUAL_SQUARES      for squared loss alpha_i^2 / weight_i, and otherwise its limit weight_i
UNLISTED_SQUARES  weight_i * x_ij^2 over the columns that NewtonPoint does not list
"""

from fractions import Fraction
from typing import NamedTuple

import numpy as np

from dualgap.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.arrays import Floats, Integers
from dualgap.solver.double_double import (
    PAIR_EPSILON,
    Pairs,
    add_multiple,
    add_pairs,
    decode_pairs,
    multiply_pairs,
)
from dualgap.solver.intrinsics import cast_to_bits
from dualgap.solver.losses import HINGE, SQUARED, compute_dual_term, compute_matching_margin
from dualgap.solver.newton_basis import reduce_entries
from dualgap.solver.newton_rows import NewtonRows, decode_dual, load_row
from dualgap.solver.problem import Problem

_SCALAR_COUNT = 3
DUAL_TERMS, DUAL_SQUARES, UNLISTED_SQUARES = range(_SCALAR_COUNT)
# A mantissa spans 3 bins, and 2^36 rows cannot overflow one. Bin 0 has the unit 2^-1075.
_BIN_BITS, _BIN_COUNT, _EXPONENT_BIAS = 26, 81, 1075
_MANTISSA_BITS = 52


class NewtonSums(NamedTuple):
    """shared is v, rounded once. gram is G.

    slopes is the last row that G would have if z_i ended with the derivative of its dual term.
    """

    scalars: Floats
    shared: Pairs
    gram: Pairs
    slopes: Pairs

    @property
    def norms(self) -> Floats:
        return np.sqrt(self.gram.diagonal().real)


class NewtonAccumulator:
    """The sums of some rows over size columns."""

    def __init__(self, size: int) -> None:
        self._bins = np.zeros((size, _BIN_COUNT), np.int64)
        # The scalars, the lower triangle of G by rows, and the slopes.
        self._pairs = np.zeros(_SCALAR_COUNT + (size + 1) * (size + 2) // 2, np.complex128)

    def add_rows(self, rows: NewtonRows, duals: Integers) -> int:
        """Return the number of infeasible duals."""
        return _add_rows(rows, duals, self._bins, self._pairs)

    def encode_part(self) -> bytes:
        return self._bins.tobytes() + self._pairs.tobytes()

    def add_part(self, content: bytes) -> None:
        self._bins += np.frombuffer(content, np.int64, self._bins.size).reshape(self._bins.shape)
        add_multiple(self._pairs, 1 + 0j, decode_pairs(content[self._bins.nbytes :]))

    def encode_total(self) -> bytes:
        """Return the argument of decode_newton_sums."""
        shared = [_round_bins(bins) for bins in self._bins.tolist()]
        return np.array(shared).tobytes() + self._pairs.tobytes()


def decode_newton_sums(size: int, content: bytes) -> NewtonSums:
    shared, scalars, triangle = np.split(decode_pairs(content), [size, size + _SCALAR_COUNT])
    gram, is_lower = np.empty((size, size), np.complex128), np.tri(size, dtype=bool)
    gram[is_lower] = gram.T[is_lower] = triangle[: -size - 1]
    return NewtonSums(scalars.real, shared, gram, triangle[-size - 1 :])


def bound_gram_error(problem: Problem) -> float:
    """Bound the error of G_jk for any order of the rows, relative to sqrt(G_jj * G_kk)."""
    return 2 * PAIR_EPSILON * (problem.row_count + 2)


def _round_bins(bins: list[int]) -> complex:
    total = sum(value << (_BIN_BITS * index) for index, value in enumerate(bins) if value)
    exact = Fraction(total, 2**_EXPONENT_BIAS)
    return complex(float(exact), float(exact - Fraction(float(exact))))


@compile_kernel()
def _add_rows(rows: NewtonRows, duals: Integers, bins: Integers, pairs: Pairs) -> int:
    loss, infeasible_count = rows.loss, 0
    entries, slots = np.empty(len(bins)), np.empty(len(bins) + 1, np.int64)
    terms, reduced = np.empty(_SCALAR_COUNT), np.empty(len(slots), np.complex128)
    for row in range(len(duals)):
        weight, label = rows.weights[row], rows.labels[row] - rows.label_center
        alpha = decode_dual(rows, row, duals[row])
        is_feasible = abs(alpha) <= weight * (rows.limit_scale * rows.dual_unit)
        infeasible_count += not is_feasible
        if not (is_feasible and weight):
            continue
        dual, curvature = alpha / weight, 1.0
        if loss != SQUARED:
            share, rest = abs(dual), (weight - abs(alpha)) / weight
            concavity = rows.barrier / weight * (share**2 + rest**2)
            curvature = (share * rest) ** 2 / (concavity + (loss != HINGE) * share * rest)
        reduced[-1] = compute_matching_margin(loss, dual, label) if curvature else 0.0
        terms[DUAL_TERMS] = compute_dual_term(loss, dual, label)
        terms[DUAL_SQUARES] = dual * dual if loss == SQUARED else 1.0
        terms[UNLISTED_SQUARES] = _sum_unlisted_squares(rows, row)
        for index in range(_SCALAR_COUNT):
            pairs[index] = add_pairs(pairs[index], complex(weight * terms[index]))
        count = load_row(rows, row, entries, slots)
        for slot in slots[:count]:
            product = multiply_pairs(complex(alpha), complex(entries[slot]))
            _add_to_bins(bins, slot, product.real)
            _add_to_bins(bins, slot, product.imag)
        reduce_entries(rows.reductions, entries, reduced)
        _add_outer_product(reduced, slots, weight * curvature, pairs[_SCALAR_COUNT:])
    return infeasible_count


@compile_inline_kernel
def _add_to_bins(bins: Integers, slot: int, value: float) -> None:
    exponent, mantissa = divmod(cast_to_bits(abs(value)), 1 << _MANTISSA_BITS)
    mantissa += min(exponent, 1) << _MANTISSA_BITS
    index, shift = divmod(max(exponent, 1), _BIN_BITS)
    sign, mask = -1 if value < 0 else 1, (1 << _BIN_BITS) - 1
    bins[slot, index] += sign * ((mantissa & mask) << shift & mask)
    bins[slot, index + 1] += sign * (mantissa >> (_BIN_BITS - shift) & mask)
    bins[slot, index + 2] += sign * (mantissa >> (2 * _BIN_BITS - shift))


@compile_kernel(_nrt=False)
def _sum_unlisted_squares(rows: NewtonRows, row: int) -> float:
    matrix, total = rows.matrix, 0.0
    for entry in range(matrix.binary_offsets[row], matrix.binary_offsets[row + 1]):
        total += rows.slots[matrix.binary_indices[entry]] < 0
    for entry in range(matrix.valued_offsets[row], matrix.valued_offsets[row + 1]):
        total += matrix.values[entry] ** 2 * (rows.slots[matrix.valued_indices[entry]] < 0)
    return total


@compile_kernel(_nrt=False)
def _add_outer_product(entries: Pairs, slots: Integers, factor: float, triangle: Pairs) -> None:
    """slots is a buffer. For a dense row, a loop over all entries vectorizes."""
    count = 0
    for slot, entry in enumerate(entries):
        if not entry.real:
            continue
        slots[count] = slot
        count += 1
        product, totals = multiply_pairs(complex(factor), entry), triangle[slot * (slot + 1) // 2 :]
        if 3 * count > slot:
            add_multiple(totals[: slot + 1], product, entries)
        else:
            for other in slots[:count]:
                totals[other] = add_pairs(totals[other], multiply_pairs(product, entries[other]))
