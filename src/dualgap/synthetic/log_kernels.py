"""Draws one column of the raw logs at a time. A state is a row's hash, or the id of a cell."""

import math

import numpy as np
from numpy.typing import NDArray

from dualgap.runtime.kernels import compile_kernel
from dualgap.synthetic.random_numbers import draw_uniform, hash_pair, sum_uniform_numbers

Integers = NDArray[np.int64]
Floats = NDArray[np.float64]
HEX_DIGIT_COUNT = 16
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)
_DRIFT_PERIOD_HOURS = 500


@compile_kernel()
def hash_pairs(first: Integers, second: Integers) -> Integers:
    hashes = np.empty(len(first), np.int64)
    for row in range(len(first)):
        hashes[row] = hash_pair(first[row], second[row])
    return hashes


@compile_kernel()
def draw_uniform_numbers(states: Integers, salt: int) -> Floats:
    numbers = np.empty(len(states))
    for row in range(len(states)):
        numbers[row] = draw_uniform(states[row], salt)
    return numbers


@compile_kernel()
def draw_ranks(fractions: Floats, rank_count: int, rank_offset: float) -> Integers:
    """Return the quantiles of a density proportional to 1 / (rank + rank_offset)."""
    ranks = np.empty(len(fractions), np.int64)
    log_ratio = math.log(1 + rank_count / rank_offset)
    for row in range(len(fractions)):
        rank = int(rank_offset * (math.exp(log_ratio * fractions[row]) - 1))
        ranks[row] = min(rank, rank_count - 1)
    return ranks


@compile_kernel()
def compute_ids(parent_ids: Integers, ranks: Integers, salt: int, age: float) -> Integers:
    """Return the id that has each rank at a time of age mean lifetimes.

    Each rank has its own phase, and replaces its id at 1/8 to 15/8 times the mean rate.
    """
    ids = np.empty(len(ranks), np.int64)
    for row in range(len(ranks)):
        bits = hash_pair(salt, ranks[row])
        generation = int(age * ((bits & 7) + 0.5) / 4 + (bits >> 31) / 2**32)
        ids[row] = hash_pair(bits ^ parent_ids[row], generation)
    return ids


@compile_kernel()
def compute_effects(ids: Integers, salt: int, hour: int, drift: float) -> Floats:
    """Return each id's true weight, of variance 1. The fraction drift of that varies with hour."""
    angle = 2 * math.pi * hour / (_DRIFT_PERIOD_HOURS * (0.5 + draw_uniform(salt, 0)))
    constant = math.sqrt(1 - drift)
    cosine, sine = math.sqrt(drift) * math.cos(angle), math.sqrt(drift) * math.sin(angle)
    effects = np.empty(len(ids))
    for row in range(len(ids)):
        bits = hash_pair(ids[row], salt)
        periodic = cosine * ((bits >> 48 & 127) - 63.5) + sine * ((bits >> 55 & 127) - 63.5)
        effects[row] = constant * sum_uniform_numbers(bits) + periodic * (math.sqrt(12) / 128)
    return effects


@compile_kernel()
def draw_counts(
    states: Integers, activities: Floats, salt: int, log_mean: float
) -> tuple[Integers, Floats]:
    """Return log-normal counts that follow activities, and nearly their log(1 + count)."""
    counts, logarithms = np.empty(len(states), np.int64), np.empty(len(states))
    for row in range(len(states)):
        deviation = sum_uniform_numbers(hash_pair(states[row], salt))
        logarithm = log_mean + 1.2 * activities[row] + 0.7 * deviation
        counts[row], logarithms[row] = int(math.exp(logarithm)), max(logarithm, 0.0)
    return counts, logarithms


@compile_kernel()
def format_ids(ids: Integers, prefix: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Return a row for each id, with prefix and the id's hexadecimal digits."""
    text = np.empty((len(ids), len(prefix) + HEX_DIGIT_COUNT), np.uint8)
    for row in range(len(ids)):
        for position in range(len(prefix)):
            text[row, position] = prefix[position]
        for digit in range(HEX_DIGIT_COUNT):
            text[row, len(prefix) + digit] = _HEX_DIGITS[ids[row] >> 4 * digit & 15]
    return text
