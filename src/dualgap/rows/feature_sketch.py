"""Estimates how many distinct features any set of partitions has, from about 400 bytes of each.

A sketch is a HyperLogLog: one byte per register, compressed with zlib. Partitions store it, so no
constant may change. Its standard error is 3.3%, so no result may depend on an estimate.

The registers of the features that have a value other than 1 follow in a second zlib stream. It is
absent if there is none, and in the sketches of release 0.4.0.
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
_NO_INDICES = np.zeros(0, np.int32)


def sketch_features(
    binary_indices: NDArray[np.int32], valued_indices: NDArray[np.int32] = _NO_INDICES
) -> bytes:
    """The result depends only on the sets of the indices."""
    minima = np.full((2, REGISTER_COUNT), _MAX_HASH)
    _update_minima(view_read_only(valued_indices), minima[1])
    minima[0] = minima[1]
    _update_minima(view_read_only(binary_indices), minima[0])
    # A register is 1 plus the number of leading zeros of its smallest hash, or 0 without a hash.
    bit_lengths = np.frexp(minima >> np.uint64(11))[1]
    return _encode_registers(np.where(minima == _MAX_HASH, 0, 54 - bit_lengths).astype(np.uint8))


def merge_feature_sketches(sketches: Sequence[bytes]) -> bytes:
    """Return exactly the sketch of the union."""
    if UNKNOWN_SKETCH in sketches:
        return UNKNOWN_SKETCH
    registers = np.zeros((2, REGISTER_COUNT), np.uint8)
    for sketch in sketches:
        np.maximum(registers, _decode_registers(sketch), out=registers)
    return _encode_registers(registers)


def estimate_distinct_count(sketch: bytes, is_valued: bool = False) -> float:
    """Return infinity for UNKNOWN_SKETCH. is_valued selects the features with other values than 1.

    This is the improved raw estimator of Ertl, "New cardinality estimation algorithms for
    HyperLogLog sketches" (2017), which needs no correction for small counts.
    """
    if sketch == UNKNOWN_SKETCH:
        return math.inf
    registers = _decode_registers(sketch)[int(is_valued)]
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
    def compress_row(index: int, strategy: int) -> bytes:
        # The default buffers take longer to initialize than the registers take to compress.
        compressor = zlib.compressobj(wbits=10, memLevel=5, strategy=strategy)
        return compressor.compress(registers[index].data) + compressor.flush()

    valued = compress_row(1, zlib.Z_RLE) if registers[1].any() else b""
    return compress_row(0, zlib.Z_HUFFMAN_ONLY) + valued


def _decode_registers(sketch: bytes) -> NDArray[np.uint8]:
    content = (decompressor := zlib.decompressobj()).decompress(sketch)
    valued = decompressor.unused_data
    content += zlib.decompress(valued) if valued else bytes(REGISTER_COUNT)
    return np.frombuffer(content, np.uint8).reshape(2, -1)
