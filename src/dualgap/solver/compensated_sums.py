"""Dot products as accurate as in twice the precision of float64."""

from dualgap.kernels import compile_kernel
from dualgap.solver.intrinsics import fuse_multiply_add


@compile_kernel(forceinline=True)
def add_exactly(left: float, right: float) -> tuple[float, float]:
    """Return the rounded sum and its rounding error (Knuth's TwoSum)."""
    total = left + right
    part = total - left
    return total, (left - (total - part)) + (right - part)


@compile_kernel(forceinline=True)
def add_product(total: float, error: float, left: float, right: float) -> tuple[float, float]:
    """Add left * right to total, and the rounding errors of both operations to error."""
    product = left * right
    total, sum_error = add_exactly(total, product)
    return total, error + (sum_error + fuse_multiply_add(left, right, -product))
