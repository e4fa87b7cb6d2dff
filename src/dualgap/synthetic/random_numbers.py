"""Counter-based random numbers, and the calibration of the labels that are drawn with them."""

import math

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.runtime.kernels import compile_kernel


@compile_kernel()
def hash_pair(first: int, second: int) -> int:
    """Return a non-negative 63-bit hash: output number `second` of SplitMix64 from state first."""
    state = np.uint64(first) + np.uint64(second + 1) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return int(np.int64((state ^ (state >> np.uint64(31))) >> np.uint64(1)))


@compile_kernel()
def draw_uniform(state: int, draw: int) -> float:
    """Return a number in the open interval (0, 1)."""
    return ((hash_pair(state, draw) >> 11) + 0.5) / (1 << 52)


@compile_kernel()
def sum_uniform_numbers(bits: int) -> float:
    """Return a nearly normal number with mean 0 and variance 1, from the low 48 bits."""
    total = (bits & 4095) + (bits >> 12 & 4095) + (bits >> 24 & 4095) + (bits >> 36 & 4095)
    return (total - 8190) * (math.sqrt(3) / 4096)


def calibrate_margins(
    margins: NDArray[np.float64], signal: float, positive_rate: float | None
) -> tuple[float, float]:
    """Return the scale and shift that give margins the standard deviation signal.

    The mean of their sigmoids becomes positive_rate, or without one their own mean becomes 1.
    """
    # Rounding hides last-bit differences between the vectorized functions of different CPUs.
    scale = round(signal / float(margins.std()), 6)
    mean = scale * float(margins.mean())
    if positive_rate is None:
        return scale, round(1 - mean, 6)
    negative_odds = np.exp(mean - scale * margins)
    low, high = -100.0, 100.0
    while high - low > 1e-5:
        bias = (low + high) / 2
        rate = np.mean(1 / (1 + negative_odds * math.exp(-bias)))
        low, high = (bias, high) if rate < positive_rate else (low, bias)
    return scale, round(low - mean, 6)


def validate_ranges(settings: object, **ranges: tuple[float, float]) -> None:
    """Check the attributes that all schemas have, and those that ranges names."""
    common = {
        "seed": (0, 2**63 - 1),
        "positive_rate": (1e-6, 1 - 1e-6),
        "signal": (0, 10),
        "drift": (0, 1),
    }
    for name, (minimum, maximum) in (ranges | common).items():
        if not minimum <= (value := getattr(settings, name)) <= maximum:
            raise InvalidInputError(f"{name}={value} is not in [{minimum}, {maximum}]")
