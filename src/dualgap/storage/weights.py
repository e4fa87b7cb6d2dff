"""The stored weights of a version, which do not depend on the solver.

Version.weights is the digest of a WeightIndex, which lists the digests of its parts, so reading
them verifies the whole model. Readers import this module, so it must not import Numba.
"""

from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.model.objective import Objective
from dualgap.rows.byte_planes import decompress_bytes, encode_planes, merge_planes
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.records import decode_record, encode_record

# Follows the format version and the field count in both records. No other blob has it there.
_TAG_OFFSET, _ENCODED_TAG = 2, b"\xa4type\xa7weights"
HEADER_SIZE = _TAG_OFFSET + len(_ENCODED_TAG)
# Larger batches cause page faults, and smaller ones make the threads wait for the GIL.
BATCH_SIZE = 2**18


class WeightIndex(msgspec.Struct, frozen=True, tag="weights"):
    """Blob: a model. Its parts have disjoint features; a feature that none lists has the weight 0.

    extra_weights holds (feature, weight), and overrides the parts. stripe_bits is that of the
    ShardLayout of a job's parts. Release 0.3.0 ignores it, and accepts parts in any order.
    """

    feature_count: int
    intercept: float
    parts: tuple[Digest, ...]
    objective: Objective
    specification: FeatureSpecification
    row_count: int
    weight_sum: float
    class_labels: tuple[float, float] | None
    extra_weights: tuple[tuple[int, float], ...] = ()
    stripe_bits: int = 0


class _WeightPart(msgspec.Struct, frozen=True, tag="weights"):
    """Blob: the byte planes of uint32 differences of ascending features, and of float64 weights."""

    differences: memoryview
    values: memoryview


def is_weight_blob(header: Buffer) -> bool:
    """Return whether a blob that starts with header is a WeightIndex or one of its parts."""
    return header[_TAG_OFFSET:HEADER_SIZE] == _ENCODED_TAG


def encode_weight_part(features: NDArray[np.integer[Any]], values: NDArray[np.float64]) -> bytes:
    """Encode the values other than +0.0. features must ascend within [0, 2^32)."""
    bits = np.ascontiguousarray(values, "<f8").view("<u8")
    indices = np.flatnonzero(bits != 0)
    differences = np.diff(features.astype("<u4").take(indices), prepend=np.zeros(1, "<u4"))
    planes = [memoryview(encode_planes(array)) for array in (differences, bits.take(indices))]
    return encode_record(_WeightPart(*planes))


def decode_weight_part(content: Buffer) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """Return the features and the values that encode_weight_part kept."""
    features, values = zip(*iterate_weight_part(content), strict=True)
    return np.concatenate(features, dtype=np.int64), np.concatenate(values)


def iterate_weight_part(
    content: Buffer,
) -> Iterator[tuple[NDArray[np.uint32], NDArray[np.float64]]]:
    """Like decode_weight_part, in batches. The last one is empty."""
    part = decode_record(content, _WeightPart)
    differences, values = (
        decompress_bytes(array[1:]).reshape(array[0].bit_count(), -1)
        for array in (part.differences, part.values)
    )
    previous = 0
    for start in range(0, values.shape[1] + BATCH_SIZE, BATCH_SIZE):
        batch = np.s_[:, start : start + BATCH_SIZE]
        features = merge_planes(differences[batch], "<u4", part.differences[0])
        features[:1] += previous
        features = features.cumsum(dtype=np.uint32)  # In place, it would hold the GIL.
        previous = int(features[-1:].sum())
        yield features, merge_planes(values[batch], "<f8", part.values[0])
