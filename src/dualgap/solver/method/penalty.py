"""The penalty g(w) = l1 * |w|_1 + (l2 / 2) * |w|^2 and its conjugate, for one feature."""

from dualgap.runtime.kernels import compile_kernel


@compile_kernel(forceinline=True)
def apply_soft_threshold(value: float, threshold: float) -> float:
    return value - min(threshold, max(-threshold, value))


@compile_kernel(forceinline=True)
def compute_penalty(weight: float, l1: float, l2: float) -> float:
    return abs(weight) * (l1 + 0.5 * l2 * abs(weight))


@compile_kernel(forceinline=True)
def compute_conjugate(value: float, l1: float, l2: float) -> float:
    """Return g*(value) for l2 > 0."""
    excess = max(abs(value) - l1, 0.0)
    return excess * excess / (2 * l2)
