"""Synthetic click logs: Zipf fields with hierarchies and crosses, drift, and size skew.

In the "ads" schema a row has 40 fields. Column 0 is constant, column 1 is the optional counter,
columns 2-5 are real-valued and far from centered, columns 6-29 are the hour and 30-36 the day of
the week. All other fields are hashed into the remaining columns, and collisions within a row are
summed. The 4 fields of a group derive from one key, so they are strongly correlated.

In the "criteo" schema a row has 39 fields. Columns 0-12 are log(1 + count) of correlated counters,
and columns 13-25 indicate the counters that are 0, on average 5. The 26 categorical fields form
pairs. The small ones have consecutive ranges of columns, as from a dictionary. The large ones, some
with more keys than there are columns, are hashed.

Every random number is a hash of (seed, partition, row, draw), and every true weight a hash of
(seed, column). Any range of rows can therefore be generated alone, with no model-sized table.
"""

import functools
import math
from collections.abc import Iterator
from typing import Literal, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.rows.normalization import normalize_rows
from dualgap.rows.sparse_rows import Rows, collect_rows
from dualgap.runtime.kernels import compile_kernel
from dualgap.runtime.parallel import run_in_order
from dualgap.schema.limits import MAX_FEATURE_COUNT
from dualgap.synthetic.random_numbers import (
    calibrate_margins,
    draw_uniform,
    hash_pair,
    sum_uniform_numbers,
    validate_ranges,
)

PartitionKey = Literal["hour", "region", "advertiser"]
PARTITION_KEYS: tuple[PartitionKey, ...] = get_args(PartitionKey)
Schema = Literal["ads", "criteo"]
SCHEMAS: tuple[Schema, ...] = get_args(Schema)
# The columns and values of each row's fields, its raw margin and its label noise.
_Sample = tuple[NDArray[np.int32], NDArray[np.float64], NDArray[np.float64], NDArray[np.float64]]

FIELD_COUNT = 40
FIELDS_PER_GROUP = 4
GROUP_COUNT = FIELD_COUNT // FIELDS_PER_GROUP
ADVERTISER_GROUPS = (4, 6)
FIRST_HOUR_COLUMN = 6
FIRST_DAY_COLUMN = 30
FIRST_HASHED_COLUMN = 37
# The mean logarithm of each counter in the "criteo" schema, which has as many pairs of fields.
COUNTER_LOG_MEANS = (-1.5, -1.0, -0.6, -0.3, -0.1, 0.1, 0.4, 0.7, 1.0, 1.5, 2.5, 4.0, 7.0)
COUNTER_COUNT = len(COUNTER_LOG_MEANS)
PERMUTATION_PRIME = 2**31 - 1
NEW_FEATURE_RATE = 0.05
MAX_PARTITION_COUNT = 10**6
BATCH_ROW_COUNT = 8192
CALIBRATION_ROW_COUNT = 32768

# Salts that separate the random streams.
ROW_SALT, WEIGHT_SALT, DRIFT_SALT, SIZE_SALT, SAMPLE_SALT = range(101, 106)


class GeneratorSettings(msgspec.Struct, frozen=True):
    """row_count is the total over partitions 0 to partition_count - 1.

    size_ratio bounds the ratio of partition sizes. signal is the standard deviation of the true
    margin. drift is the fraction of keys that come from a distribution local to 8 adjacent
    partitions. has_counter_column adds an unscaled heavy-tailed counter with values up to 1,000.
    Labels are 0 and 1, or with is_regression the true margin plus 1 plus standard normal noise.

    At the default positive_rate and signal, the constant classifier nearly minimizes the hinge
    loss; positive_rate=0.2 with signal=3 gives a non-degenerate hinge problem.
    """

    row_count: int
    feature_count: int
    partition_count: int
    seed: int = 0
    positive_rate: float = 0.03
    has_counter_column: bool = False
    partition_key: PartitionKey = "hour"
    size_ratio: float = 10.0
    is_regression: bool = False
    signal: float = 1.2
    drift: float = 0.3
    schema: Schema = "ads"

    def __post_init__(self) -> None:
        validate_ranges(
            self,
            partition_count=(1, MAX_PARTITION_COUNT),
            row_count=(self.partition_count, 10**13),
            feature_count=(FIELD_COUNT, MAX_FEATURE_COUNT),
            size_ratio=(1, 10**6),
        )
        for name, choices in (("partition_key", PARTITION_KEYS), ("schema", SCHEMAS)):
            if getattr(self, name) not in choices:
                raise InvalidInputError(f"{name}={getattr(self, name)!r} is not one of {choices}")
        if self.schema == "criteo" and (self.has_counter_column or self.partition_key != "hour"):
            raise InvalidInputError("the counter column and partition keys need schema='ads'")


def count_partition_rows(settings: GeneratorSettings, partition_index: int) -> int:
    return int(_compute_partition_sizes(settings)[partition_index % settings.partition_count])


def count_partition_features(settings: GeneratorSettings, partition_index: int) -> int:
    """Return the column count. An "ads" partition past partition_count appends new columns."""
    if settings.schema == "criteo":
        return settings.feature_count
    later_partition_count = max(0, partition_index + 1 - settings.partition_count)
    increment = max(1, settings.feature_count // (4 * settings.partition_count))
    return min(settings.feature_count + later_partition_count * increment, MAX_FEATURE_COUNT)


def generate_partition(settings: GeneratorSettings, partition_index: int) -> Rows:
    """Return one partition. Indices from partition_count on continue the timeline."""
    row_count = count_partition_rows(settings, partition_index)
    max_valued_count = 2 * COUNTER_COUNT  # Real-valued fields, and collisions of pairs.
    return collect_rows(
        generate_batches(settings, partition_index),
        row_count,
        binary_capacity=row_count * FIELD_COUNT,
        valued_capacity=row_count * max_valued_count,
    )


def generate_batches(
    settings: GeneratorSettings, partition_index: int, thread_count: int = 1
) -> Iterator[Rows]:
    """Yield the rows of generate_partition in bounded memory."""
    scale, shift = _compute_calibration(settings)
    row_count = count_partition_rows(settings, partition_index)
    new_feature_count = count_partition_features(settings, partition_index) - settings.feature_count

    def generate_batch(start: int) -> Rows:
        row_indices = np.arange(start, min(start + BATCH_ROW_COUNT, row_count))
        partitions = np.full_like(row_indices, partition_index)
        indices, values, margins, noise = _sample_rows(
            settings, partitions, row_indices, new_feature_count
        )
        targets = margins * scale + shift + noise
        labels = targets.astype(np.float32) if settings.is_regression else targets > 0
        offsets = np.arange(len(labels) + 1) * indices.shape[1]
        return normalize_rows(offsets, indices.ravel(), values.ravel(), labels)[0]

    starts = range(0, row_count, BATCH_ROW_COUNT)
    return run_in_order(
        (functools.partial(generate_batch, start) for start in starts), thread_count
    )


@functools.lru_cache(maxsize=8)
def _compute_partition_sizes(settings: GeneratorSettings) -> NDArray[np.int64]:
    """Return log-uniform sizes of at least 1 that sum to row_count."""
    exponents = _draw_uniform_array(settings.seed, SIZE_SALT, settings.partition_count)
    cumulative_fractions = np.cumsum(settings.size_ratio**exponents)
    distributed_count = settings.row_count - settings.partition_count
    offsets = np.rint(cumulative_fractions / cumulative_fractions[-1] * distributed_count)
    return np.array(np.diff(offsets, prepend=0) + 1, np.int64)


@functools.lru_cache(maxsize=8)
def _compute_calibration(settings: GeneratorSettings) -> tuple[float, float]:
    """Return the scale and shift of raw margins that give the requested signal and rate."""
    offsets = np.cumsum(_compute_partition_sizes(settings))
    sample_count = min(CALIBRATION_ROW_COUNT, max(settings.row_count, 1024))
    positions = _draw_uniform_array(settings.seed, SAMPLE_SALT, sample_count) * settings.row_count
    partitions = np.searchsorted(offsets, positions, side="right")
    margins = _sample_rows(settings, partitions, np.arange(sample_count), 0)[2]
    positive_rate = None if settings.is_regression else settings.positive_rate
    return calibrate_margins(margins, settings.signal, positive_rate)


def _sample_rows(
    settings: GeneratorSettings,
    partitions: NDArray[np.int64],
    row_indices: NDArray[np.int64],
    new_feature_count: int,
) -> _Sample:
    """Return the columns and values of each row's fields, its raw margin and its label noise."""
    if settings.schema == "criteo":
        cardinalities = 8 * settings.feature_count * 0.22 ** np.arange(COUNTER_COUNT)
        return _sample_criteo_fields(
            settings.seed,
            partitions,
            row_indices,
            cardinalities.clip(4, 2**31 - 1).astype(np.int64),
            settings.feature_count,
            float(settings.drift),
            settings.is_regression,
        )
    cardinalities = np.maximum(4, np.rint(settings.feature_count * 0.4 ** np.arange(GROUP_COUNT)))
    return _sample_fields(
        settings.seed,
        partitions,
        row_indices,
        cardinalities.astype(np.int64),
        settings.feature_count,
        new_feature_count,
        float(settings.drift),
        settings.partition_key == "hour",
        settings.partition_key == "advertiser",
        settings.has_counter_column,
        settings.is_regression,
    )


@compile_kernel()
def _draw_uniform_array(seed: int, salt: int, count: int) -> NDArray[np.float64]:
    numbers = np.empty(count)
    for draw in range(count):
        numbers[draw] = draw_uniform(hash_pair(seed, salt), draw)
    return numbers


@compile_kernel()
def _draw_normal(state: int, draw: int) -> float:
    state = hash_pair(state, draw)
    radius = math.sqrt(-2 * math.log(draw_uniform(state, draw)))
    return radius * math.cos(2 * math.pi * draw_uniform(state, draw + 1))


@compile_kernel()
def _hash_column(field: int, key: int, feature_count: int) -> int:
    fraction = hash_pair(key, field) >> 31
    return FIRST_HASHED_COLUMN + (fraction * (feature_count - FIRST_HASHED_COLUMN) >> 32)


@compile_kernel()
def _get_true_weight(weight_state: int, column: int) -> float:
    """Return 0 for 70% of columns."""
    bits = hash_pair(weight_state, column)
    return sum_uniform_numbers(bits) * (bits >> 48 < 9830)


@compile_kernel()
def _draw_key(
    state: int, group: int, log_cardinality: float, cardinality: int, shift_bits: int
) -> int:
    """Return a key that is Zipf with exponent 1, rotated by a shift that shift_bits selects."""
    key = int(math.exp(log_cardinality * draw_uniform(state, group)))
    key += (shift_bits >> 31) * cardinality >> 32
    return key - cardinality * (key >= cardinality)


@compile_kernel()
def _draw_noise(state: int, draw: int, is_regression: bool) -> float:
    """With logistic noise, margin + noise > 0 has probability sigmoid(margin)."""
    if is_regression:
        return _draw_normal(state, draw)
    return math.log(1 / draw_uniform(state, draw) - 1)


@compile_kernel()
def _sample_fields(
    seed: int,
    partitions: NDArray[np.int64],
    row_indices: NDArray[np.int64],
    cardinalities: NDArray[np.int64],
    feature_count: int,
    new_feature_count: int,
    drift: float,
    is_by_hour: bool,
    is_by_advertiser: bool,
    has_counter_column: bool,
    is_regression: bool,
) -> _Sample:
    row_count = len(row_indices)
    indices = np.empty((row_count, FIELD_COUNT), np.int32)
    values = np.empty((row_count, FIELD_COUNT))
    margins, noise = np.empty(row_count), np.empty(row_count)
    log_cardinalities = np.log(cardinalities)
    weight_state = hash_pair(seed, WEIGHT_SALT)
    for row in range(row_count):
        partition = partitions[row]
        state = hash_pair(hash_pair(hash_pair(seed, ROW_SALT), partition), row_indices[row])
        drift_state = hash_pair(hash_pair(seed, DRIFT_SALT), partition // 8)
        # Both contexts are constant within a partition: hour and day, region and country, or
        # advertiser and industry.
        fine_context = partition % 24 if is_by_hour else partition
        coarse_context = partition // 24

        for group in range(GROUP_COUNT):
            is_drifting = draw_uniform(state, GROUP_COUNT + group) < drift
            shift_bits = hash_pair(drift_state, group) * is_drifting
            key = _draw_key(
                state, group, log_cardinalities[group], cardinalities[group], shift_bits
            )
            owner = (partition + 1) << 32 if is_by_advertiser and group in ADVERTISER_GROUPS else 0
            field = group * FIELDS_PER_GROUP
            for level in range(1, FIELDS_PER_GROUP):
                key //= 3
                indices[row, field + level] = _hash_column(
                    field + level, owner + key, feature_count
                )
            context = fine_context if group % 2 else coarse_context
            cross_key = hash_pair(owner + key, context)
            indices[row, field] = _hash_column(field, cross_key, feature_count)

        draw = 2 * GROUP_COUNT
        indices[row, 0] = 0
        if is_by_hour:
            indices[row, 6] = FIRST_HOUR_COLUMN + fine_context
            indices[row, 7] = FIRST_DAY_COLUMN + coarse_context % 7
        else:
            indices[row, 6] = FIRST_HOUR_COLUMN + hash_pair(state, draw) % 24
            indices[row, 7] = _hash_column(draw + FIELD_COUNT, partition, feature_count)
        if new_feature_count and draw_uniform(state, draw + 6) < NEW_FEATURE_RATE:
            rank = int((new_feature_count + 1) ** draw_uniform(state, draw + 7))
            indices[row, 9] = feature_count + max(0, new_feature_count - rank)

        margin = 0.0
        for field in range(FIELD_COUNT):
            if field == 1 and has_counter_column:
                indices[row, field] = field
                values[row, field] = math.floor(1000 ** (draw_uniform(state, draw + field) ** 3))
                margin += 0.003 * values[row, field]
            elif 2 <= field < FIRST_HOUR_COLUMN:
                indices[row, field] = field
                value = math.log(1 + math.exp(3 + 1.5 * _draw_normal(state, draw + field)))
                # Multiples of 1/256 are exact in float32 and in 8 decimals, so every file format
                # stores the same problem.
                values[row, field] = math.ceil(value * 256) / 256
                margin += 0.3 * values[row, field]
            else:
                values[row, field] = 1
                margin += _get_true_weight(weight_state, int(indices[row, field]))
        margins[row] = margin
        noise[row] = _draw_noise(state, draw + 8, is_regression)
    return indices, values, margins, noise


@compile_kernel()
def _sample_criteo_fields(
    seed: int,
    partitions: NDArray[np.int64],
    row_indices: NDArray[np.int64],
    cardinalities: NDArray[np.int64],
    feature_count: int,
    drift: float,
    is_regression: bool,
) -> _Sample:
    row_count = len(row_indices)
    indices = np.empty((row_count, 3 * COUNTER_COUNT), np.int32)
    values = np.ones((row_count, 3 * COUNTER_COUNT))
    margins, noise = np.zeros(row_count), np.empty(row_count)
    log_cardinalities = np.log(cardinalities)
    weight_state = hash_pair(seed, WEIGHT_SALT)
    for row in range(row_count):
        partition = partitions[row]
        state = hash_pair(hash_pair(hash_pair(seed, ROW_SALT), partition), row_indices[row])
        drift_state = hash_pair(hash_pair(seed, DRIFT_SALT), partition // 8)
        first_column = FIRST_HASHED_COLUMN
        for pair in range(COUNTER_COUNT - 1, -1, -1):
            is_drifting = draw_uniform(state, COUNTER_COUNT + pair) < drift
            shift_bits = hash_pair(drift_state, pair) * is_drifting
            key = _draw_key(state, pair, log_cardinalities[pair], cardinalities[pair], shift_bits)
            key_count = cardinalities[pair]
            for field in (COUNTER_COUNT + 2 * pair, COUNTER_COUNT + 2 * pair + 1):
                if first_column + key_count < feature_count // 4:
                    column = first_column + key * PERMUTATION_PRIME % key_count
                    first_column += key_count
                else:
                    column = _hash_column(field, key, feature_count)
                indices[row, field] = column
                margins[row] += _get_true_weight(weight_state, column)
                key, key_count = key // 3, key_count // 3 + 1

        # All counters follow the activity of the first field's key, and a daily cycle.
        activity = sum_uniform_numbers(hash_pair(seed, int(indices[row, COUNTER_COUNT])))
        activity += drift * math.sin(2 * math.pi * partition / 24)
        for counter in range(COUNTER_COUNT):
            deviation = sum_uniform_numbers(hash_pair(state, 2 * COUNTER_COUNT + counter))
            count = math.floor(math.exp(COUNTER_LOG_MEANS[counter] + 1.2 * activity + deviation))
            indices[row, counter] = counter if count else COUNTER_COUNT + counter
            if count:
                values[row, counter] = math.ceil(math.log(1 + count) * 256) / 256
                margins[row] += (0.6 if counter % 3 else -0.6) * values[row, counter]
        noise[row] = _draw_noise(state, 3 * COUNTER_COUNT, is_regression)
    return indices, values, margins, noise
