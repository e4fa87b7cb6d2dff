"""The changes of one part of the weights between two versions. They are never stored.

A refresh moves nearly all weights by a few grid steps, which take about a third of the bytes of
the part. Importing this module imports Numba.
"""

from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from dualgap.model.sparse_weights import SparseWeights, convert_batches
from dualgap.model.weight_codes import CODE_VALUES, Codes
from dualgap.model.weight_kernels import apply_steps, compute_steps, convert_planes, expand_part
from dualgap.model.weight_parts import STRIPE_LENGTH, Batch, Bitmaps, Integers, WeightPart
from dualgap.rows.byte_planes import compress_bytes, decode_planes, decompress_bytes, encode_planes
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.weights import (
    MAX_FEATURES_PER_CHANGED_WEIGHT,
    WeightChanges,
    decompress_weight_part,
    encode_weight_part,
)

UNIT_SAMPLE_SIZE = 4096


def convert_stored_part(content: Buffer, overrides: Batch) -> WeightPart:
    """Like decode_weight_part, override_weights and encode_part, in an eighth of their time."""
    features, bits = overrides[0].astype(np.int64), overrides[1].view(np.int64)
    return WeightPart(*convert_planes(*decompress_weight_part(content), features, bits))


def encode_changes(old: WeightPart, new: WeightPart) -> WeightChanges | None:
    """Return None for sparse parts, because the changes have a byte for every feature."""
    stripes = np.union1d(old.stripes, new.stripes).astype(np.uint32)
    if len(stripes) * STRIPE_LENGTH > 2 * MAX_FEATURES_PER_CHANGED_WEIGHT * len(new.codes):
        return None
    old_codes, new_codes = (
        expand_part(_align_directory(part, stripes), part.words, part.codes) for part in (old, new)
    )
    unit = _choose_unit(old_codes, new_codes)
    steps, is_literal = compute_steps(old_codes, new_codes, unit)
    indices = np.flatnonzero(is_literal)
    return WeightChanges(
        _encode_indices(stripes),
        unit,
        memoryview(compress_bytes(steps.view(np.uint8))),
        _encode_indices(indices),
        memoryview(encode_planes(new_codes[indices])),
        memoryview(encode_planes(new.exceptions)),
        _compute_checksum(new),
    )


def apply_changes(base: SparseWeights, changes: WeightChanges) -> WeightPart | None:
    """Return None unless the result is the part from which the changes were computed."""
    stripes, indices = _decode_indices(changes.stripes), _decode_indices(changes.literal_indices)
    steps = decompress_bytes(changes.steps).view(np.int8)
    literals = decode_planes(changes.literal_codes, np.uint16)
    if len(steps) != len(stripes) * STRIPE_LENGTH or len(indices) != len(literals):
        return None
    old = base.get_part(stripes[stripes < len(base.get_directory())], has_exceptions=False)
    directory, words, codes = apply_steps(
        _align_directory(old, stripes), old.words, old.codes, steps, changes.unit, indices, literals
    )
    exceptions = decode_planes(changes.exceptions, np.float64)
    part = WeightPart(stripes[directory != 0], directory[directory != 0], words, codes, exceptions)
    return part if _compute_checksum(part) == changes.checksum else None


def load_weight_kernels() -> None:
    """Load or compile a reader's kernels, which would otherwise delay its first refresh."""
    batch = np.arange(STRIPE_LENGTH), np.ones(STRIPE_LENGTH)
    part = convert_stored_part(encode_weight_part(*batch), (batch[0][:0], batch[1][:0]))
    changes = encode_changes(part, part)
    assert changes is not None
    apply_changes(convert_batches(STRIPE_LENGTH, [batch]), changes)


def _align_directory(part: WeightPart, stripes: Integers) -> Bitmaps:
    directory = np.zeros(len(stripes), np.uint32)
    directory[stripes.searchsorted(part.stripes)] = part.directory
    return directory


def _choose_unit(old: Codes, new: Codes) -> float:
    """Return the power of two of which the most differences are a multiple below 128."""
    sample = np.s_[:: len(new) // UNIT_SAMPLE_SIZE | 1]
    old, new = old[sample].copy(), new[sample].copy()
    differences = (CODE_VALUES[new] - CODE_VALUES[old])[new != old]
    exponent = np.median(np.frexp(differences)[1]) if len(differences) else 0
    units = [2.0 ** (int(exponent) - shift) for shift in range(1, 8)]
    return min(units, key=lambda unit: np.count_nonzero(compute_steps(old, new, unit)[1]))


def _encode_indices(indices: Integers) -> memoryview:
    return memoryview(encode_planes(np.diff(indices, prepend=0).astype(np.uint32)))


def _decode_indices(content: Buffer) -> NDArray[Any]:
    return decode_planes(content, np.uint32).cumsum(dtype=np.uint32)


def _compute_checksum(part: WeightPart) -> Digest:
    digest = xxhash.xxh3_128()
    for array in part:
        digest.update(array.data)
    return digest.hexdigest()
