"""The partitions that clients import, and objective values computed without the solver."""

import functools
from dataclasses import dataclass, replace

import numpy as np
import scipy.optimize
import scipy.special

from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import Dictionary, assemble_dictionary
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.row_identity import sketch_rows
from dualgap.rows.summary import summarize_rows
from dualgap.runtime.concurrency import gather_results
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import compute_digest
from dualgap.storage.records import encode_record

# (row_count, feature_count) by identity. Later partitions add features, as in a sliding window.
PARTITION_SHAPES = {"p0": (60, 8), "p1": (40, 9), "p2": (30, 11), "large": (800, 11)}
PARTITION_SHAPES["huge"] = 3200, 11
# Each of its last five features occurs in one block, so the workers have different feature sets.
PARTITION_SHAPES["sparse"] = 160, 11
SMALL_IDENTITIES = ("p0", "p1", "p2")
# These have event times. Each has a few rows of the previous hour, which expire before its others.
HOURS = {f"hour-{hour}": hour for hour in range(1, 10)}
PARTITION_SHAPES |= {identity: (20 + hour, 11) for identity, hour in HOURS.items()}
WINDOW_HOURS, HALF_LIFE_HOURS = 6, 2
MAX_FEATURE_COUNT = 11
ROWS_PER_BLOCK = 20


@dataclass(frozen=True)
class EncodedPartition:
    partition: Partition
    segment: bytes
    block_list: BlockList
    dictionary: Dictionary

    async def write_blobs(self, blobs, write_sequence, timeout, put_segment=None):
        await gather_results(
            [
                (put_segment or blobs.put_blob)(self.segment, write_sequence, timeout),
                blobs.put_blob(self.dictionary.content, write_sequence, timeout),
                blobs.put_record(self.block_list, write_sequence, timeout),
            ]
        )


@functools.cache
def generate_arrays(identity):
    """Return a dense matrix, 0/1 labels and row weights."""
    row_count, feature_count = PARTITION_SHAPES[identity]
    generator = np.random.default_rng(row_count)
    matrix = (generator.random((row_count, MAX_FEATURE_COUNT)) < 0.3).astype(float)
    matrix[:, 0] *= generator.normal(size=row_count)
    matrix[:, feature_count:] = 0
    if identity == "sparse":
        matrix[:, 6:] *= np.arange(row_count)[:, None] // ROWS_PER_BLOCK == [0, 2, 3, 5, 7]
    margins = matrix @ np.linspace(2, -2, MAX_FEATURE_COUNT)
    labels = (margins + generator.logistic(size=row_count) > 1).astype(float)
    return matrix, labels, generator.choice([1.0, 1.0, 2.5], row_count)


def generate_hours(identity):
    return HOURS[identity] - (np.arange(PARTITION_SHAPES[identity][0]) % 7 == 6)


@functools.cache
def create_original_rows(identity):
    rows = create_rows(*generate_arrays(identity))
    return replace(rows, times=3600 * generate_hours(identity)) if identity in HOURS else rows


@functools.cache
def encode_partition(identity):
    rows = create_original_rows(identity)
    blocks = list(split_into_blocks([rows], ROWS_PER_BLOCK))
    # p0 and p1 share a dictionary, and so do the others, so the deletion of one must retain it.
    dictionary = assemble_dictionary([2.5], [0], range(1, PARTITION_SHAPES[identity][1] // 2 + 1))
    contents = [encode_block(block, dictionary) for block in blocks]
    segment = b"".join(contents)
    references, offset = [], 0
    for block, content in zip(blocks, contents, strict=True):
        location = BlobRange(compute_digest(segment), offset, len(content), compute_digest(content))
        references.append(BlockReference(location, block.row_count, block.nonzero_count))
        offset += len(content)
    intervals = {
        start: summarize_rows(
            create_rows(*(array[rows.times == start] for array in generate_arrays(identity)))
        )
        for start in (np.unique(rows.times).tolist() if identity in HOURS else ())
    }
    block_list = BlockList(tuple(references), (), dictionary.digest, tuple(intervals.values()))
    digest, feature_count = compute_digest(encode_record(block_list)), PARTITION_SHAPES[identity][1]
    specification, summary = FeatureSpecification(), summarize_rows(rows)
    row_identity = sketch_rows(rows, specification)[0].create_identity(specification)
    partition = Partition(
        identity,
        identity,
        digest,
        summary,
        feature_count,
        row_identity=row_identity,
        dictionary=dictionary.digest,
        interval_row_counts=tuple((start, item.row_count) for start, item in intervals.items()),
    )
    return EncodedPartition(partition, segment, block_list, dictionary)


@functools.cache
def concatenate_arrays(identities):
    """The row weights include the window and the half-life that every job on HOURS has."""
    arrays = zip(*map(generate_arrays, identities), strict=True)
    matrix, labels, row_weights = map(np.concatenate, arrays)
    if identities[0] in HOURS:
        hours = np.concatenate(list(map(generate_hours, identities)))
        ages = hours.max() - hours
        row_weights *= 2 ** (-ages / HALF_LIFE_HOURS) * (ages < WINDOW_HOURS)
    return matrix, labels, row_weights


def compute_objective(identities, objective, weights, intercept):
    matrix, labels, row_weights = concatenate_arrays(identities)
    margins = matrix[:, : len(weights)] @ weights + intercept
    if objective.loss == "hinge":
        losses = np.maximum(0, 1 - (2 * labels - 1) * margins)
    else:
        losses, _ = _compute_smooth_losses(objective.loss, margins, labels, 1.0)
    penalty = objective.l1 * np.abs(weights).sum() + objective.l2 / 2 * (weights @ weights)
    return float(losses @ row_weights / row_weights.sum() + penalty)


@functools.cache
def compute_optimum(identities, objective):
    """Return the objective at the minimizer that L-BFGS-B finds: a tight upper bound on P*.

    The variables are the positive and negative parts of the weights, and the intercept. The hinge
    loss is approached through softplus functions of decreasing smoothing.
    """
    matrix, labels, row_weights = concatenate_arrays(identities)
    fractions, size = row_weights / row_weights.sum(), MAX_FEATURE_COUNT

    def evaluate_point(point, smoothing):
        weights = point[:size] - point[size:-1]
        margins = matrix @ weights + point[-1]
        losses, slopes = _compute_smooth_losses(objective.loss, margins, labels, smoothing)
        gradient = (fractions * slopes) @ matrix + objective.l2 * weights
        penalty = objective.l1 * point[:-1].sum() + objective.l2 / 2 * (weights @ weights)
        parts = [objective.l1 + gradient, objective.l1 - gradient, [fractions @ slopes]]
        return fractions @ losses + penalty, np.concatenate(parts)

    point = np.zeros(2 * size + 1)
    bounds = [(0, None)] * (2 * size) + [(None, None) if objective.fit_intercept else (0, 0)]
    options = {"ftol": 1e-15, "gtol": 1e-10, "maxiter": 300}
    for smoothing in (0.1, 0.01, 1e-3, 1e-4) if objective.loss == "hinge" else (1.0,):
        point = scipy.optimize.minimize(
            evaluate_point, point, smoothing, "L-BFGS-B", jac=True, bounds=bounds, options=options
        ).x
    return compute_objective(identities, objective, point[:size] - point[size:-1], point[-1])


def _compute_smooth_losses(loss, margins, labels, smoothing):
    """Return each row's loss and its derivative with respect to the margin."""
    if loss == "squared":
        return (margins - labels) ** 2 / 2, margins - labels
    signs = 2 * labels - 1
    exponents = ((loss == "hinge") - signs * margins) / smoothing
    return smoothing * np.logaddexp(0, exponents), -signs * scipy.special.expit(exponents)
