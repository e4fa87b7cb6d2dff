"""Identifies a sequence of rows by its content, in about 1 kB.

A row's hash is a sum over its fields that differ from their defaults. It depends on no encoding or
entry order, and a new field does not change the hashes of the rows that lack it.

A digest is a polynomial of row hashes, and decides whether rows are equal or a prefix. A run is a
maximal sequence of equal rows, and an anchor is the hash of a window of consecutive runs. Every
sequence keeps the anchors of its windows of the lowest ranks, so shared rows give shared anchors.
journal/row-identity.md and journal/reordered-rows.md have the measurements behind the constants.
"""

from dataclasses import dataclass
from types import ModuleType
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from dualgap.rows.sparse_rows import Rows
from dualgap.rows.views import view_read_only
from dualgap.runtime.fork_locks import delay_forks_during_first_call
from dualgap.schema.specification import FeatureSpecification

Hashes = NDArray[np.uint64]

DIGEST_MODULUS, DIGEST_BASE = 2**61 - 1, 0x9E3779B1  # A prime, and a primitive root of it.
ANCHOR_COUNT = 64
# With the incomplete run at each of its ends, a window needs 32 runs.
WINDOW_RUN_COUNT = 30
# Unrelated logs can have a start or a window of fewer distinct rows in common.
MIN_DISTINCT_COUNT = 8
# Unrelated files of fewer distinct rows can have equal counts of each.
DIVERSE_ROW_COUNT = 32
# A file has the anchors of its first EDGE_ANCHOR_COUNT edge windows, and of as many at that stride
# from its end. A start that repeats up to EDGE_ANCHOR_COUNT**2 windows of an end thus has one.
EDGE_WINDOW_RUN_COUNT, EDGE_ANCHOR_COUNT = 12, 16
START_RUN_COUNT = EDGE_WINDOW_RUN_COUNT + EDGE_ANCHOR_COUNT - 1
END_RUN_COUNT = EDGE_WINDOW_RUN_COUNT + EDGE_ANCHOR_COUNT * (EDGE_ANCHOR_COUNT - 1)
TAIL_RUN_COUNT = START_RUN_COUNT + END_RUN_COUNT
FEATURE_ANCHOR_COUNT = 16
# The last bits of the logarithms of hashing version 1 differ by CPU.
ROUNDED_LOGARITHM_BIT_COUNT = 20


class OverlapKeys(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """row_sum adds the rows' hashes, so it depends on neither their order nor their files.

    is_diverse means that unrelated rows have an equal row_sum only by a collision of hashes.
    The anchors of edge windows omit the lengths of runs. feature_anchors hash only features.
    """

    row_sum: int
    is_diverse: bool
    start_anchors: bytes = b""
    end_anchors: bytes = b""
    feature_anchors: bytes = b""


class RowIdentity(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """feature_digest omits the order, labels, weights, offsets and times of the rows.

    column_digest hashes the names of the label, weight and extra columns. head_digests hash the
    first MIN_DISTINCT_COUNT distinct rows and the first window, as far as they exist. anchors has
    little-endian 64-bit integers. overlap_keys is None in a plan, and until the leader has hashed
    the rows of release 0.4.0 again.
    """

    digest: int
    digest_without_last_row: int
    feature_digest: int
    column_digest: int
    first_row_hash: int
    head_digests: tuple[int, ...]
    anchors: bytes
    overlap_keys: OverlapKeys | None = None


@dataclass(frozen=True, eq=False)
class RowSketch:
    """What the identity needs of a non-empty part of a sequence. merge_sketches joins two parts.

    first_distinct has a row hash and its first index in each row, and head_runs and tail_runs a
    row hash, a feature hash and a length. samples has the rank, the first anchor and the count of
    each sampled window. A rank hashes only the features of a window. end_anchors are those of the
    first and the last window that has one. A window of too few distinct runs has the anchor 0.
    """

    row_count: int
    digest: int
    digest_without_last_row: int
    feature_digest: int
    row_sum: int
    first_distinct: Hashes
    head_runs: Hashes
    tail_runs: Hashes
    samples: Hashes
    end_anchors: Hashes

    def create_identity(self, specification: FeatureSpecification) -> RowIdentity:
        """Rows that mostly repeat a cycle of features get no anchors: other logs have them too."""
        distinct = {*self.samples[:, 1].tolist(), *self.end_anchors.tolist()} - {0}
        anchors = np.array(sorted(distinct), np.uint64)
        is_cyclic = 2 * np.count_nonzero(self.samples[:, 2] > 1) > len(self.samples)
        head_digests = self.end_anchors[:1].tolist()
        if len(self.first_distinct) >= MIN_DISTINCT_COUNT:
            head_digests.insert(0, _hash_array(self.first_distinct[:MIN_DISTINCT_COUNT]))
        columns = specification.hashing or specification.target_columns
        names = [columns.label_column, columns.weight_column] if columns else []
        if specification.extra_columns:
            names += specification.extra_columns.list_names()
        return RowIdentity(
            self.digest,
            self.digest_without_last_row,
            self.feature_digest,
            xxhash.xxh32_intdigest(msgspec.json.encode(names)),
            int(self.first_distinct[0, 0]),
            tuple(head_digests),
            b"" if is_cyclic else _encode_hashes(anchors),
            OverlapKeys(self.row_sum, False) if is_cyclic else self._create_overlap_keys(),
        )

    def _create_overlap_keys(self) -> OverlapKeys:
        """No window of the end includes the start, which tables of the same keys can share."""
        size, stride = EDGE_WINDOW_RUN_COUNT, EDGE_ANCHOR_COUNT
        start, end = self.head_runs[:START_RUN_COUNT, 0], self.tail_runs[START_RUN_COUNT:, 0]
        start_windows = [start[index : index + size] for index in range(len(start) - size + 1)]
        end_windows = [end[index : index + size] for index in range(len(end) - size, -1, -stride)]
        feature_windows = [self.head_runs[1:, 1], self.tail_runs[-WINDOW_RUN_COUNT - 1 : -1, 1]]
        ranks = self.samples[:FEATURE_ANCHOR_COUNT]
        return OverlapKeys(
            self.row_sum,
            len(self.first_distinct) == DIVERSE_ROW_COUNT,
            _hash_windows(start_windows, size),
            _hash_windows(end_windows, size),
            _hash_windows(feature_windows, size) + _encode_hashes(ranks[ranks[:, 1] != 0, 0]),
        )


def _hash_windows(windows: list[Hashes], min_distinct_count: int) -> bytes:
    anchors = [_hash_array(item) for item in windows if len({*item.tolist()}) >= min_distinct_count]
    return _encode_hashes(np.array(anchors, np.uint64))


def _hash_array(hashes: Hashes) -> int:
    return xxhash.xxh3_64_intdigest(_encode_hashes(hashes))


def encode_sketch(sketch: RowSketch) -> bytes:
    fields = list(vars(sketch).values())
    arrays = [(array.shape, _encode_hashes(array)) for array in fields[5:]]
    return msgspec.msgpack.encode((fields[:5], arrays))


def decode_sketch(content: bytes) -> RowSketch:
    numbers, arrays = msgspec.msgpack.decode(content)
    numbers += (np.frombuffer(item, np.uint64).reshape(shape) for shape, item in arrays)
    return RowSketch(*numbers)


@delay_forks_during_first_call
def _import_kernels() -> ModuleType:
    from dualgap.rows import identity_kernels  # It imports Numba.

    return identity_kernels


def sketch_rows(rows: Rows, specification: FeatureSpecification) -> tuple[RowSketch, Hashes]:
    """Return the sketch of non-empty rows, and the digest of the first n of them at index n."""
    kernels, hashing = _import_kernels(), specification.hashing
    depends_on_cpu = hashing and (hashing.version, hashing.numeric_transform) == (1, "log")
    base_margins = np.empty(0) if rows.base_margins is None else rows.base_margins
    arrays: list[NDArray[Any]] = [rows.binary_offsets, rows.binary_indices, rows.valued_offsets]
    arrays += rows.valued_indices, rows.values.view(np.uint64)
    times = np.empty(0, np.int64) if rows.times is None else rows.times
    arrays += rows.labels, rows.weights, base_margins, times.view(np.uint64)
    arrays.append(_list_extra_bits(rows))
    row_hashes, feature_hashes = kernels.hash_rows(
        *map(view_read_only, arrays), ROUNDED_LOGARITHM_BIT_COUNT if depends_on_cpu else 0
    )
    digests = kernels.accumulate_digests(row_hashes)
    first_indices = kernels.find_first_distinct(row_hashes, DIVERSE_ROW_COUNT)
    runs = kernels.list_runs(row_hashes, feature_hashes)
    sketch = RowSketch(
        rows.row_count,
        int(digests[-1]),
        int(digests[-2]),
        int(feature_hashes.sum()),
        int(row_hashes.sum()),
        np.column_stack([row_hashes[first_indices], first_indices.astype(np.uint64)]),
        runs[: WINDOW_RUN_COUNT + 1].copy(),
        runs[-TAIL_RUN_COUNT:].copy(),
        *kernels.sample_windows(runs),
    )
    return sketch, digests


def _list_extra_bits(rows: Rows) -> Hashes:
    fields = [
        np.where(np.isnan(labels), np.uint64(0), ~labels.view(np.uint64))
        for labels in rows.extra_labels
    ]
    for values, indices in rows.attributes:
        hashes = [xxhash.xxh3_64_intdigest(value) if value else 0 for value in values]
        fields.append(np.array(hashes, np.uint64)[indices])
    return np.array(fields, np.uint64).reshape(len(fields), rows.row_count)


def merge_digests(digest: int, next_digest: int, next_row_count: int) -> int:
    """Return the digest of two consecutive sequences of rows."""
    shift = pow(DIGEST_BASE, next_row_count, DIGEST_MODULUS)
    return (digest * shift + next_digest) % DIGEST_MODULUS


def merge_sketches(first: RowSketch, second: RowSketch) -> RowSketch:
    """Return exactly the sketch of the rows of first, followed by those of second."""
    kernels = _import_kernels()
    shifted = second.first_distinct + np.array([0, first.row_count], np.uint64)
    distinct = np.concatenate([first.first_distinct, shifted])
    boundary_runs = _join_runs(first.tail_runs[-WINDOW_RUN_COUNT - 1 :], second.head_runs)
    samples, end_anchors = kernels.sample_windows(boundary_runs)
    samples = np.concatenate([first.samples, samples, second.samples])
    _, first_indices, groups = np.unique(samples[:, 0], return_index=True, return_inverse=True)
    merged_samples = samples[first_indices]
    merged_samples[:, 2] = np.bincount(groups, samples[:, 2].astype(float))
    end_anchors = np.concatenate([first.end_anchors, end_anchors, second.end_anchors])
    return RowSketch(
        first.row_count + second.row_count,
        merge_digests(first.digest, second.digest, second.row_count),
        merge_digests(first.digest, second.digest_without_last_row, second.row_count - 1),
        (first.feature_digest + second.feature_digest) % 2**64,
        (first.row_sum + second.row_sum) % 2**64,
        distinct[kernels.find_first_distinct(distinct[:, 0].copy(), DIVERSE_ROW_COUNT)],
        _join_runs(first.head_runs, second.head_runs)[: WINDOW_RUN_COUNT + 1],
        _join_runs(first.tail_runs, second.tail_runs)[-TAIL_RUN_COUNT:],
        merged_samples[:ANCHOR_COUNT],
        np.concatenate([end_anchors[:1], end_anchors[-1:]]),
    )


@delay_forks_during_first_call
def load_merge_kernels() -> None:
    """Load the kernels of merge_sketches, and no others."""
    kernels = _import_kernels()
    kernels.sample_windows(np.zeros((1, 3), np.uint64))
    kernels.find_first_distinct(np.zeros(1, np.uint64), DIVERSE_ROW_COUNT)


def _join_runs(first: Hashes, second: Hashes) -> Hashes:
    is_continued = int(first[-1, 0] == second[0, 0])
    runs = np.concatenate([first, second[is_continued:]])
    runs[len(first) - 1, 2] += second[:is_continued, 2].sum()
    return runs


def _encode_hashes(hashes: Hashes) -> bytes:
    return hashes.astype("<u8").tobytes()
