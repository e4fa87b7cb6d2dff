"""Estimates how many distinct features any set of partitions has, from about 400 bytes of each.

A sketch is a HyperLogLog: one byte per register, compressed with zlib. Partitions store it, so no
constant may change. Its standard error is 3.3%, so no result may depend on an estimate.
"""

import math
import zlib
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from dualgap.rows.views import view_read_only
from dualgap.runtime.kernels import compile_lazy_kernel

REGISTER_COUNT = 1024
# That of rows which a release before 0.4.0 stored, until the leader has read them.
UNKNOWN_SKETCH = b""
_MAX_HASH = np.uint64(2**64 - 1)


def sketch_features(*index_arrays: NDArray[np.int32]) -> bytes:
    """The result depends only on the set of the indices."""
    minima = np.full(REGISTER_COUNT, _MAX_HASH)
    for indices in index_arrays:
        _update_minima(view_read_only(indices), minima)
    # A register is 1 plus the number of leading zeros of its smallest hash, or 0 without a hash.
    bit_lengths = np.frexp(minima >> np.uint64(11))[1]
    return _encode_registers(np.where(minima == _MAX_HASH, 0, 54 - bit_lengths).astype(np.uint8))


def merge_feature_sketches(sketches: Sequence[bytes]) -> bytes:
    """Return exactly the sketch of the union."""
    if UNKNOWN_SKETCH in sketches:
        return UNKNOWN_SKETCH
    registers = np.zeros(REGISTER_COUNT, np.uint8)
    for sketch in sketches:
        np.maximum(registers, _decode_registers(sketch), out=registers)
    return _encode_registers(registers)


def estimate_distinct_count(sketch: bytes) -> float:
    """Return infinity for UNKNOWN_SKETCH.

    This is the improved raw estimator of Ertl, "New cardinality estimation algorithms for
    HyperLogLog sketches" (2017), which needs no correction for small counts.
    """
    if sketch == UNKNOWN_SKETCH:
        return math.inf
    registers = _decode_registers(sketch)
    if not len(ranks := registers[registers > 0].astype(int)):
        return 0.0
    empty_fraction = 1 - len(ranks) / REGISTER_COUNT
    sigma = empty_fraction + sum(empty_fraction**2**k * 2.0 ** (k - 1) for k in range(1, 20))
    total = REGISTER_COUNT * sigma + math.fsum(np.ldexp(1.0, -ranks))
    return float(REGISTER_COUNT**2 / (2 * math.log(2) * total))


@compile_lazy_kernel
def _update_minima(indices: NDArray[np.int32], minima: NDArray[np.uint64]) -> None:
    """The low bits of a hash select its register. The multipliers are those of SplitMix64."""
    for index in indices:
        bits = np.uint64(index + 1) * np.uint64(0xBF58476D1CE4E5B9)
        bits = (bits ^ (bits >> np.uint64(32))) * np.uint64(0x94D049BB133111EB)
        bits ^= bits >> np.uint64(32)
        register = bits & np.uint64(REGISTER_COUNT - 1)
        if bits < minima[register]:
            minima[register] = bits


def _encode_registers(registers: NDArray[np.uint8]) -> bytes:
    # The default buffers take longer to initialize than the registers take to compress.
    compressor = zlib.compressobj(wbits=10, memLevel=5, strategy=zlib.Z_HUFFMAN_ONLY)
    return compressor.compress(registers.data) + compressor.flush()


def _decode_registers(sketch: bytes) -> NDArray[np.uint8]:
    return np.frombuffer(zlib.decompress(sketch), np.uint8)
