"""The stored weights of a version, which do not depend on the solver.

Version.weights is the digest of a WeightIndex, which lists the digests of its parts, so reading
them verifies the whole model. Readers import this module, so it must not import Numba.
"""

from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.model.objective import Objective
from dualgap.model.shard_layout import ShardLayout
from dualgap.model.weight_parts import Batch
from dualgap.rows.byte_planes import decompress_bytes, encode_planes, merge_planes
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.records import decode_record, encode_record
from dualgap.transport.calls import Request

# Follows the format version and the field count in both records. No other blob has it there.
_TAG_OFFSET, _ENCODED_TAG = 2, b"\xa4type\xa7weights"
HEADER_SIZE = _TAG_OFFSET + len(_ENCODED_TAG)
# In a sparser model, decoding a step for every feature would take longer than a whole part.
MAX_FEATURES_PER_CHANGED_WEIGHT = 4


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

    @property
    def layout(self) -> ShardLayout | None:
        """That of the parts, if it is known."""
        return ShardLayout(len(self.parts), self.stripe_bits) if self.stripe_bits else None

    def get_extra_weights(self, part_index: int | None = None) -> Batch:
        """With part_index, return only those in the stripes of that part."""
        pairs = sorted(
            pair
            for pair in self.extra_weights
            if part_index is None or (pair[0] >> self.stripe_bits) % len(self.parts) == part_index
        )
        features, values = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
        return np.array(features, np.int64), np.array(values, np.float64)


class WeightChanges(msgspec.Struct, frozen=True):
    """Turns the old weights of stripes into a WeightPart, whose arrays have this checksum.

    steps has an int8 for each feature of stripes, in zstd, and the feature's weight changes by
    step * unit. The elements at literal_indices get literal_codes instead. The other arrays are
    byte planes, those of indices as uint32 differences.
    """

    stripes: memoryview
    unit: float
    steps: memoryview
    literal_indices: memoryview
    literal_codes: memoryview
    exceptions: memoryview
    checksum: Digest

    @property
    def byte_count(self) -> int:
        literals = self.literal_indices, self.literal_codes, self.exceptions
        return sum(map(len, (self.stripes, self.steps, *literals)))


class GetWeightChanges(Request[WeightChanges | None], frozen=True):
    """Compare one part of two WeightIndex blobs. The reply is None if the new part is smaller."""

    has_idle_timeout = True

    base: Digest
    weights: Digest
    part_index: int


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
    return encode_weight_arrays(differences, bits.take(indices).view("<f8"))


def encode_weight_arrays(differences: NDArray[np.uint32], values: NDArray[np.float64]) -> bytes:
    planes = [memoryview(encode_planes(array)) for array in (differences, values)]
    return encode_record(_WeightPart(*planes))


def decode_weight_part(content: Buffer) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """Return the features and the values that encode_weight_part kept."""
    differences, difference_mask, values, value_mask = decompress_weight_part(content)
    features = merge_planes(differences, "<u4", difference_mask).cumsum(dtype=np.int64)
    return features, merge_planes(values, "<f8", value_mask)


def decompress_weight_part(
    content: Buffer,
) -> tuple[NDArray[np.uint8], int, NDArray[np.uint8], int]:
    """Return the planes and the mask of the differences, and those of the values."""
    part = decode_record(content, _WeightPart)
    differences, values = (
        decompress_bytes(array[1:]).reshape(array[0].bit_count(), -1)
        for array in (part.differences, part.values)
    )
    if differences.shape[1] != values.shape[1] or part.differences[0] >> 4:
        raise InvalidInputError("the features of a part of the weights do not match its values")
    return differences, part.differences[0], values, part.values[0]


def count_stored_weights(content: Buffer) -> int:
    values = decode_record(content, _WeightPart).values
    return zstandard.frame_content_size(values[1:]) // values[0].bit_count()
