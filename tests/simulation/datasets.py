"""The partitions that clients import, and objective values computed without the solver."""

import functools
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec
import numpy as np
import scipy.optimize
import scipy.special

from dualgap.operations.selection_tasks import MAX_READ_AMPLIFICATION
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.rows.blocks import split_into_blocks
from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import Dictionary, assemble_dictionary
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.row_identity import sketch_rows
from dualgap.rows.sparse_rows import Attribute
from dualgap.rows.summary import summarize_rows
from dualgap.runtime.concurrency import gather_results
from dualgap.schema.specification import EventTime, ExtraColumns, FeatureSpecification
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
# These also have a market and an extra label. Selections copy most rows of the market "se".
LOG_HOURS = {f"log-hour-{hour}": hour for hour in range(1, 7)}
HOLDOUT_HOURS = {f"holdout-hour-{hour}": hour for hour in range(1, 4)}
PARTITION_SHAPES |= {identity: (70 + hour, 11) for identity, hour in LOG_HOURS.items()}
PARTITION_SHAPES |= {identity: (80 + hour, 11) for identity, hour in HOLDOUT_HOURS.items()}
SELECTABLE_HOURS = LOG_HOURS | HOLDOUT_HOURS
EVENT_HOURS = HOURS | SELECTABLE_HOURS
MARKET_FRACTIONS = {"us": 0.6, "de": 0.28, "se": 0.12}
EXTRA_COLUMNS = ExtraColumns(("conversion",), ("market",))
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


class RowChoice(NamedTuple):
    """The rows of SELECTABLE_HOURS that a job uses. Without markets, it uses all."""

    markets: tuple[str, ...]
    has_extra_label: bool
    min_hour: int
    has_half_life: bool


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
    return EVENT_HOURS[identity] - (np.arange(PARTITION_SHAPES[identity][0]) % 7 == 6)


@functools.cache
def generate_extra_columns(identity):
    """Return each row's market, and its extra label or NaN."""
    matrix, _, _ = generate_arrays(identity)
    generator, count = np.random.default_rng([len(matrix), 1]), len(matrix)
    markets = generator.choice(list(MARKET_FRACTIONS), count, p=list(MARKET_FRACTIONS.values()))
    labels = matrix[:, 1] - matrix[:, 2] + generator.logistic(size=count) > 0
    return markets, np.where(generator.random(count) < 0.8, labels, np.nan)


def select_arrays(identity, choice):
    """Return the indices of the rows that choice has apart from their age, and their arrays."""
    matrix, labels, row_weights = generate_arrays(identity)
    markets, extra_labels = generate_extra_columns(identity)
    labels = extra_labels if choice.has_extra_label else labels
    indices = np.flatnonzero(np.isin(markets, choice.markets or markets) & ~np.isnan(labels))
    return indices, (matrix[indices], labels[indices], row_weights[indices])


def create_specification(identity):
    event_time = EventTime(("time",), 3600)
    if identity in SELECTABLE_HOURS:
        return FeatureSpecification(event_time=event_time, extra_columns=EXTRA_COLUMNS)
    return FeatureSpecification(**{"event_time": event_time} if identity in HOURS else {})


@functools.cache
def create_original_rows(identity):
    rows = create_rows(*generate_arrays(identity))
    if identity in SELECTABLE_HOURS:
        markets, labels = generate_extra_columns(identity)
        values, indices = np.unique(markets, return_inverse=True)
        attribute = Attribute(tuple(value.encode() for value in values), indices.astype(np.int32))
        rows = replace(rows, extra_labels=(labels,), attributes=(attribute,))
    return replace(rows, times=3600 * generate_hours(identity)) if identity in EVENT_HOURS else rows


@functools.cache
def create_job_rows(identity, choice):
    """Return the rows in the order of their duals: those of referenced blocks come first."""
    if choice is None:
        return create_original_rows(identity)
    indices, arrays = select_arrays(identity, choice)
    block_ids = np.arange(PARTITION_SHAPES[identity][0]) // ROWS_PER_BLOCK
    own_ids, sizes = block_ids[indices], np.bincount(block_ids)
    is_copied = MAX_READ_AMPLIFICATION * np.bincount(own_ids, minlength=len(sizes)) < sizes
    order = np.argsort(is_copied[own_ids], kind="stable")
    rows = create_rows(*(array[order] for array in arrays))
    return replace(rows, times=3600 * generate_hours(identity)[indices[order]])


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
        for start in (np.unique(rows.times).tolist() if identity in EVENT_HOURS else ())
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
        extra_columns=EXTRA_COLUMNS if identity in SELECTABLE_HOURS else msgspec.UNSET,
    )
    return EncodedPartition(partition, segment, block_list, dictionary)


@functools.cache
def concatenate_arrays(identities, choice=None):
    """The row weights include the window and half-life of choice, or of every job on HOURS."""
    if choice is not None:
        indices, arrays = zip(*(select_arrays(item, choice) for item in identities), strict=True)
        matrix, labels, row_weights = map(np.concatenate, zip(*arrays, strict=True))
        hours = np.concatenate(list(map(np.take, map(generate_hours, identities), indices)))
        factors = 2 ** (hours / HALF_LIFE_HOURS) if choice.has_half_life else 1
        return matrix, labels, row_weights * factors * (hours >= choice.min_hour)
    arrays = zip(*map(generate_arrays, identities), strict=True)
    matrix, labels, row_weights = map(np.concatenate, arrays)
    if identities[0] in HOURS:
        hours = np.concatenate(list(map(generate_hours, identities)))
        ages = hours.max() - hours
        row_weights *= 2 ** (-ages / HALF_LIFE_HOURS) * (ages < WINDOW_HOURS)
    return matrix, labels, row_weights


def compute_objective(identities, objective, weights, intercept, choice=None):
    matrix, labels, row_weights = concatenate_arrays(identities, choice)
    margins = matrix[:, : len(weights)] @ weights + intercept
    if objective.loss == "hinge":
        losses = np.maximum(0, 1 - (2 * labels - 1) * margins)
    else:
        losses, _ = _compute_smooth_losses(objective.loss, margins, labels, 1.0)
    penalty = objective.l1 * np.abs(weights).sum() + objective.l2 / 2 * (weights @ weights)
    return float(losses @ row_weights / row_weights.sum() + penalty)


@functools.cache
def compute_optimum(identities, objective, choice=None):
    """Return the objective at the minimizer that L-BFGS-B finds: a tight upper bound on P*.

    The variables are the positive and negative parts of the weights, and the intercept. The hinge
    loss is approached through softplus functions of decreasing smoothing.
    """
    matrix, labels, row_weights = concatenate_arrays(identities, choice)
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
    weights = point[:size] - point[size:-1]
    return compute_objective(identities, objective, weights, point[-1], choice)


def _compute_smooth_losses(loss, margins, labels, smoothing):
    """Return each row's loss and its derivative with respect to the margin."""
    if loss == "squared":
        return (margins - labels) ** 2 / 2, margins - labels
    signs = 2 * labels - 1
    exponents = ((loss == "hinge") - signs * margins) / smoothing
    return smoothing * np.logaddexp(0, exponents), -signs * scipy.special.expit(exponents)
