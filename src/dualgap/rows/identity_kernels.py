"""The kernels of row_identity.py. Partitions store their results, so no constant may change."""

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.row_identity import (
    ANCHOR_COUNT,
    DIGEST_BASE,
    DIGEST_MODULUS,
    MIN_DISTINCT_COUNT,
    WINDOW_RUN_COUNT,
    Hashes,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel

GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)
WINDOW_POWER = np.uint64(pow(int(GOLDEN_RATIO), WINDOW_RUN_COUNT, 2**64))
ONE_BITS = np.float64(1).view(np.uint64)
# A feature's key is its index. Other fields of a row have negative keys.
LABEL_KEY, WEIGHT_KEY, OFFSET_KEY, TIME_KEY = -1, -2, -3, -4
FIRST_EXTRA_KEY = -5


@compile_inline_kernel
def _mix_bits(bits: np.uint64) -> np.uint64:
    """The finalizer of SplitMix64."""
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


@compile_inline_kernel
def _hash_field(key: int, bits: np.uint64) -> np.uint64:
    return _mix_bits(np.uint64(np.int64(key)) * GOLDEN_RATIO + bits)


@compile_inline_kernel
def _hash_number(key: int, number: float, default: float) -> np.uint64:
    if number == default:  # Also -0.0 for 0.0.
        return np.uint64(0)
    return _hash_field(key, np.float64(number).view(np.uint64))


@compile_kernel()
def hash_rows(
    binary_offsets: NDArray[np.int64],
    binary_indices: NDArray[np.int32],
    valued_offsets: NDArray[np.int64],
    valued_indices: NDArray[np.int32],
    value_bits: Hashes,
    labels: NDArray[np.float64],
    weights: NDArray[np.float64],
    base_margins: NDArray[np.float64],
    time_bits: Hashes,
    extra_bits: Hashes,
    rounded_bit_count: int,
) -> tuple[Hashes, Hashes]:
    """Return the hash of each row, and that of its features alone.

    extra_bits has a row for each extra label and attribute, in which 0 means missing.
    """
    unit = np.uint64(1) << np.uint64(rounded_bit_count)
    half_unit, mask = unit >> np.uint64(1), ~(unit - np.uint64(1))
    row_hashes, feature_hashes = np.empty(len(labels), np.uint64), np.empty(len(labels), np.uint64)
    for row in range(len(labels)):
        total = np.uint64(0)
        for entry in range(np.uint64(binary_offsets[row]), np.uint64(binary_offsets[row + 1])):
            total += _hash_field(binary_indices[entry], ONE_BITS)
        for entry in range(np.uint64(valued_offsets[row]), np.uint64(valued_offsets[row + 1])):
            total += _hash_field(valued_indices[entry], (value_bits[entry] + half_unit) & mask)
        feature_hashes[row] = _mix_bits(total + GOLDEN_RATIO)
        total += _hash_number(LABEL_KEY, labels[row], 0.0)
        total += _hash_number(WEIGHT_KEY, weights[row], 1.0)
        if len(base_margins):
            total += _hash_number(OFFSET_KEY, base_margins[row], 0.0)
        if len(time_bits):
            total += _hash_field(TIME_KEY, time_bits[row])
        for field in range(len(extra_bits)):
            if extra_bits[field, row]:
                total += _hash_field(FIRST_EXTRA_KEY - field, extra_bits[field, row])
        row_hashes[row] = _mix_bits(total + GOLDEN_RATIO)
    return row_hashes, feature_hashes


@compile_kernel()
def accumulate_digests(row_hashes: Hashes) -> Hashes:
    """Return the digest of the first n rows at index n: digest * DIGEST_BASE + hash, per row."""
    base, modulus = np.uint64(DIGEST_BASE), np.uint64(DIGEST_MODULUS)
    digests = np.zeros(len(row_hashes) + 1, np.uint64)
    digest = np.uint64(0)
    for row, row_hash in enumerate(row_hashes):
        high, low = (digest >> np.uint64(32)) * base, (digest & np.uint64(2**32 - 1)) * base
        digest = (high >> np.uint64(29)) + ((high << np.uint64(32)) & modulus)  # 2**61 is 1.
        digest += (low >> np.uint64(61)) + (low & modulus) + (row_hash >> np.uint64(3))
        digest = (digest >> np.uint64(61)) + (digest & modulus)
        digests[row + 1] = digest = digest - modulus if digest >= modulus else digest
    return digests


@compile_kernel()
def find_first_distinct(hashes: Hashes, max_count: int) -> NDArray[np.int64]:
    """Return the indices of the first max_count distinct hashes, or of all if fewer."""
    indices, count = np.empty(max_count, np.int64), 0
    for index in range(len(hashes)):
        is_new = True
        for previous in range(count):
            is_new &= hashes[indices[previous]] != hashes[index]
        if is_new:
            indices[count] = index
            count += 1
            if count == max_count:
                break
    return indices[:count]


@compile_kernel()
def list_runs(row_hashes: Hashes, feature_hashes: Hashes) -> Hashes:
    """Return the row hash, the feature hash and the length of each run."""
    runs, count = np.zeros((len(row_hashes), 3), np.uint64), 0
    for row, row_hash in enumerate(row_hashes):
        count += row == 0 or row_hash != row_hashes[row - 1]
        runs[count - 1, 0], runs[count - 1, 1] = row_hash, feature_hashes[row]
        runs[count - 1, 2] += np.uint64(1)
    return runs[:count]


@compile_kernel()
def _hash_window(run_hashes: Hashes, stop: int) -> np.uint64:
    """Return 0 for a window with too few distinct runs, which unrelated logs can share."""
    window, anchor = run_hashes[stop - WINDOW_RUN_COUNT : stop], np.uint64(0)
    if len(find_first_distinct(window, MIN_DISTINCT_COUNT)) == MIN_DISTINCT_COUNT:
        for run_hash in window:
            anchor = _mix_bits(anchor + run_hash)
    return anchor


@compile_kernel()
def sample_windows(runs: Hashes) -> tuple[Hashes, Hashes]:
    """Return RowSketch.samples and RowSketch.end_anchors for the windows of runs[1:-1].

    The first and the last run may continue in adjacent rows.
    """
    run_hashes = np.empty(len(runs), np.uint64)
    samples, count = np.zeros((ANCHOR_COUNT + 1, 3), np.uint64), 0
    rolling_hash = np.uint64(0)
    for index in range(1, len(runs) - 1):
        run_hashes[index] = runs[index, 0] + runs[index, 2] * GOLDEN_RATIO
        rolling_hash = rolling_hash * GOLDEN_RATIO + runs[index, 1]
        if index > WINDOW_RUN_COUNT:
            rolling_hash -= runs[index - WINDOW_RUN_COUNT, 1] * WINDOW_POWER
        rank = _mix_bits(rolling_hash)
        if index < WINDOW_RUN_COUNT or (count == ANCHOR_COUNT and rank > samples[count - 1, 0]):
            continue
        position = np.searchsorted(samples[:count, 0], rank)
        if position == count or samples[position, 0] != rank:
            for moved in range(count, position, -1):
                for column in range(3):
                    samples[moved, column] = samples[moved - 1, column]
            samples[position, 0], samples[position, 2] = rank, 0
            samples[position, 1] = _hash_window(run_hashes, index + 1)
            count = min(count + 1, ANCHOR_COUNT)
        samples[position, 2] += np.uint64(1)
    end_anchors = np.zeros(2, np.uint64)
    for side in range(2):
        for step in range(len(runs) - WINDOW_RUN_COUNT - 1):
            stop = len(runs) - 1 - step if side else WINDOW_RUN_COUNT + 1 + step
            end_anchors[side] = _hash_window(run_hashes, stop)
            if end_anchors[side] != 0:
                break
        if end_anchors[side] == 0:
            return samples[:count], end_anchors[:0]
    return samples[:count], end_anchors
