"""Arithmetic with about 104 bits, on unevaluated sums of two float64 values.

A value is stored as a complex128 whose real part is the high term and whose imaginary part is the
low term, so that NumPy can index, negate and copy arrays of them. A float is also a valid operand.
Complex addition and multiplication are meaningless for these values.
"""

import numpy as np
from numpy.typing import NDArray

from dualgap.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.intrinsics import fuse_multiply_add

Pairs = NDArray[np.complex128]
# Bounds the error of a sum relative to |left| + |right|, and the relative error of a product.
PAIR_EPSILON = 2.0**-103


def decode_pairs(content: bytes) -> Pairs:
    """Return a copy, because a read-only array would need another specialization of a kernel."""
    return np.frombuffer(content, np.complex128).copy()


@compile_kernel(forceinline=True)
def add_exactly(left: float, right: float) -> tuple[float, float]:
    """Return the rounded sum and its rounding error (Knuth's TwoSum)."""
    total = left + right
    part = total - left
    return total, (left - (total - part)) + (right - part)


@compile_kernel(forceinline=True)
def add_pairs(left: complex, right: complex) -> complex:
    high, low = add_exactly(left.real, right.real)
    return complex(*add_exactly(high, low + (left.imag + right.imag)))


@compile_kernel(forceinline=True)
def multiply_pairs(left: complex, right: complex) -> complex:
    high = left.real * right.real
    low = fuse_multiply_add(left.real, right.real, -high)
    low += fuse_multiply_add(left.real, right.imag, left.imag * right.real)
    total = high + low
    return complex(total, low - (total - high))


@compile_kernel(forceinline=True)
def divide_pairs(left: complex, right: complex) -> complex:
    high = left.real / right.real
    remainder = add_pairs(left, -multiply_pairs(right, complex(high)))
    return complex(*add_exactly(high, remainder.real / right.real))


@compile_inline_kernel
def add_multiple(totals: Pairs, factor: complex, terms: Pairs) -> None:
    """Add factor * terms to totals in place."""
    for index in range(len(totals)):
        totals[index] = add_pairs(totals[index], multiply_pairs(factor, terms[index]))


@compile_inline_kernel
def sum_products(left: Pairs, right: Pairs) -> complex:
    total = 0j
    for index in range(len(left)):
        total = add_pairs(total, multiply_pairs(left[index], right[index]))
    return total
