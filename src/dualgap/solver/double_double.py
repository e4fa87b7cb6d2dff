"""Arithmetic with about 104 bits, on unevaluated sums of two float64 values.

A value is a complex number whose real part is the high term and whose imaginary part is the low
term. Complex addition and multiplication are meaningless for these values.
"""

from dualgap.kernels import compile_kernel
from dualgap.solver.intrinsics import fuse_multiply_add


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
