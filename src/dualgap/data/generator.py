"""Synthetic click logs: Zipf fields with hierarchies and crosses, drift, and size skew.

A row has 40 fields. Column 0 is constant, column 1 is the optional counter, columns 2-5 are
real-valued and far from centered, columns 6-29 are the hour and 30-36 the day of the week. All
other fields are hashed into the remaining columns, and collisions within a row are summed. The 4
fields of a group derive from one key, so they are strongly correlated.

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

from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.data.normalization import normalize_rows
from dualgap.data.parallel import run_in_order
from dualgap.data.rows import Rows, collect_rows
from dualgap.errors import InvalidInputError
from dualgap.kernels import compile_kernel

PartitionKey = Literal["hour", "region", "advertiser"]
PARTITION_KEYS: tuple[PartitionKey, ...] = get_args(PartitionKey)

FIELD_COUNT = 40
FIELDS_PER_GROUP = 4
GROUP_COUNT = FIELD_COUNT // FIELDS_PER_GROUP
ADVERTISER_GROUPS = (4, 6)
FIRST_HOUR_COLUMN = 6
FIRST_DAY_COLUMN = 30
FIRST_HASHED_COLUMN = 37
NEW_FEATURE_RATE = 0.05
MAX_PARTITION_COUNT = 10**6
BATCH_ROW_COUNT = 8192
CALIBRATION_ROW_COUNT = 32768

# Salts that separate the random streams.
ROW_SALT, WEIGHT_SALT, DRIFT_SALT, SIZE_SALT, SAMPLE_SALT = range(101, 106)


class GeneratorSettings(msgspec.Struct, frozen=True):
    """row_count is the total over partitions 0 to partition_count - 1.

    size_ratio bounds the ratio of partition sizes. signal is the standard deviation of the true
    margin. drift is the share of keys that come from a distribution local to 8 adjacent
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

    def __post_init__(self) -> None:
        for name, minimum, maximum in (
            ("partition_count", 1, MAX_PARTITION_COUNT),
            ("row_count", self.partition_count, 10**13),
            ("feature_count", FIELD_COUNT, MAX_FEATURE_COUNT),
            ("seed", 0, 2**63 - 1),
            ("positive_rate", 1e-6, 1 - 1e-6),
            ("size_ratio", 1, 10**6),
            ("signal", 0, 10),
            ("drift", 0, 1),
        ):
            if not minimum <= getattr(self, name) <= maximum:
                raise InvalidInputError(
                    f"{name}={getattr(self, name)} is not in [{minimum}, {maximum}]"
                )
        if self.partition_key not in PARTITION_KEYS:
            raise InvalidInputError(
                f"partition_key={self.partition_key!r} is not one of {PARTITION_KEYS}"
            )


def count_partition_rows(settings: GeneratorSettings, partition_index: int) -> int:
    return int(_compute_partition_sizes(settings)[partition_index % settings.partition_count])


def count_partition_features(settings: GeneratorSettings, partition_index: int) -> int:
    """Return the column count. Each partition past partition_count appends new columns."""
    later_partition_count = max(0, partition_index + 1 - settings.partition_count)
    increment = max(1, settings.feature_count // (4 * settings.partition_count))
    return min(settings.feature_count + later_partition_count * increment, MAX_FEATURE_COUNT)


def generate_partition(settings: GeneratorSettings, partition_index: int) -> Rows:
    """Return one partition. Indices from partition_count on continue the timeline."""
    row_count = count_partition_rows(settings, partition_index)
    max_valued_count = 5 + (FIELD_COUNT - 5) // 2  # Real-valued fields, and collisions of pairs.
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
    scale, shift = _calibrate_margins(settings)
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
        offsets = np.arange(len(labels) + 1) * FIELD_COUNT
        return normalize_rows(offsets, indices.ravel(), values.ravel(), labels)[0]

    starts = range(0, row_count, BATCH_ROW_COUNT)
    return run_in_order(
        (functools.partial(generate_batch, start) for start in starts), thread_count
    )


@functools.lru_cache(maxsize=8)
def _compute_partition_sizes(settings: GeneratorSettings) -> NDArray[np.int64]:
    """Return log-uniform sizes of at least 1 that sum to row_count."""
    exponents = _draw_uniform_array(settings.seed, SIZE_SALT, settings.partition_count)
    cumulative_shares = np.cumsum(settings.size_ratio**exponents)
    distributed_count = settings.row_count - settings.partition_count
    offsets = np.rint(cumulative_shares / cumulative_shares[-1] * distributed_count)
    return np.array(np.diff(offsets, prepend=0) + 1, np.int64)


@functools.lru_cache(maxsize=8)
def _calibrate_margins(settings: GeneratorSettings) -> tuple[float, float]:
    """Return the scale and shift of raw margins that give the requested signal and rate."""
    offsets = np.cumsum(_compute_partition_sizes(settings))
    sample_count = min(CALIBRATION_ROW_COUNT, max(settings.row_count, 1024))
    positions = _draw_uniform_array(settings.seed, SAMPLE_SALT, sample_count) * settings.row_count
    partitions = np.searchsorted(offsets, positions, side="right")
    margins = _sample_rows(settings, partitions, np.arange(sample_count), 0)[2]
    # Rounding hides last-bit differences between the vectorized functions of different CPUs.
    scale = round(settings.signal / float(margins.std()), 6)
    mean = scale * float(margins.mean())
    if settings.is_regression:
        return scale, round(1 - mean, 6)
    negative_odds = np.exp(mean - scale * margins)
    low, high = -100.0, 100.0
    while high - low > 1e-5:
        bias = (low + high) / 2
        rate = np.mean(1 / (1 + negative_odds * math.exp(-bias)))
        low, high = (bias, high) if rate < settings.positive_rate else (low, bias)
    return scale, round(low - mean, 6)


def _sample_rows(
    settings: GeneratorSettings,
    partitions: NDArray[np.int64],
    row_indices: NDArray[np.int64],
    new_feature_count: int,
) -> tuple[NDArray[np.int32], NDArray[np.float64], NDArray[np.float64], NDArray[np.float64]]:
    """Return the columns and values of each row's fields, its raw margin and its label noise."""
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
def _hash_pair(first: int, second: int) -> int:
    """Return a non-negative 63-bit hash: output number `second` of SplitMix64 from state first."""
    state = np.uint64(first) + np.uint64(second + 1) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return int(np.int64((state ^ (state >> np.uint64(31))) >> np.uint64(1)))


@compile_kernel()
def _draw_uniform(state: int, draw: int) -> float:
    """Return a number in the open interval (0, 1)."""
    return ((_hash_pair(state, draw) >> 11) + 0.5) / (1 << 52)


@compile_kernel()
def _draw_uniform_array(seed: int, salt: int, count: int) -> NDArray[np.float64]:
    numbers = np.empty(count)
    for draw in range(count):
        numbers[draw] = _draw_uniform(_hash_pair(seed, salt), draw)
    return numbers


@compile_kernel()
def _draw_normal(state: int, draw: int) -> float:
    state = _hash_pair(state, draw)
    radius = math.sqrt(-2 * math.log(_draw_uniform(state, draw)))
    return radius * math.cos(2 * math.pi * _draw_uniform(state, draw + 1))


@compile_kernel()
def _hash_column(field: int, key: int, feature_count: int) -> int:
    fraction = _hash_pair(key, field) >> 31
    return FIRST_HASHED_COLUMN + (fraction * (feature_count - FIRST_HASHED_COLUMN) >> 32)


@compile_kernel()
def _get_true_weight(weight_state: int, column: int) -> float:
    """Return 0 for 70% of columns, else a sum of 4 uniform numbers with mean 0 and variance 1."""
    bits = _hash_pair(weight_state, column)
    total = (bits & 4095) + (bits >> 12 & 4095) + (bits >> 24 & 4095) + (bits >> 36 & 4095)
    return (total - 8190) * (bits >> 48 < 9830) * (math.sqrt(3) / 4096)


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
) -> tuple[NDArray[np.int32], NDArray[np.float64], NDArray[np.float64], NDArray[np.float64]]:
    row_count = len(row_indices)
    indices = np.empty((row_count, FIELD_COUNT), np.int32)
    values = np.empty((row_count, FIELD_COUNT))
    margins, noise = np.empty(row_count), np.empty(row_count)
    log_cardinalities = np.log(cardinalities)
    weight_state = _hash_pair(seed, WEIGHT_SALT)
    for row in range(row_count):
        partition = partitions[row]
        state = _hash_pair(_hash_pair(_hash_pair(seed, ROW_SALT), partition), row_indices[row])
        drift_state = _hash_pair(_hash_pair(seed, DRIFT_SALT), partition // 8)
        # Both contexts are constant within a partition: hour and day, region and country, or
        # advertiser and industry.
        fine_context = partition % 24 if is_by_hour else partition
        coarse_context = partition // 24

        for group in range(GROUP_COUNT):
            # Zipf with exponent 1.
            key = int(math.exp(log_cardinalities[group] * _draw_uniform(state, group)))
            shift = (_hash_pair(drift_state, group) >> 31) * cardinalities[group] >> 32
            key += shift * (_draw_uniform(state, GROUP_COUNT + group) < drift)
            key -= cardinalities[group] * (key >= cardinalities[group])
            owner = (partition + 1) << 32 if is_by_advertiser and group in ADVERTISER_GROUPS else 0
            field = group * FIELDS_PER_GROUP
            for level in range(1, FIELDS_PER_GROUP):
                key //= 3
                indices[row, field + level] = _hash_column(
                    field + level, owner + key, feature_count
                )
            context = fine_context if group % 2 else coarse_context
            cross_key = _hash_pair(owner + key, context)
            indices[row, field] = _hash_column(field, cross_key, feature_count)

        draw = 2 * GROUP_COUNT
        indices[row, 0] = 0
        if is_by_hour:
            indices[row, 6] = FIRST_HOUR_COLUMN + fine_context
            indices[row, 7] = FIRST_DAY_COLUMN + coarse_context % 7
        else:
            indices[row, 6] = FIRST_HOUR_COLUMN + _hash_pair(state, draw) % 24
            indices[row, 7] = _hash_column(draw + FIELD_COUNT, partition, feature_count)
        if new_feature_count and _draw_uniform(state, draw + 6) < NEW_FEATURE_RATE:
            rank = int((new_feature_count + 1) ** _draw_uniform(state, draw + 7))
            indices[row, 9] = feature_count + max(0, new_feature_count - rank)

        margin = 0.0
        for field in range(FIELD_COUNT):
            if field == 1 and has_counter_column:
                indices[row, field] = field
                values[row, field] = math.floor(1000 ** (_draw_uniform(state, draw + field) ** 3))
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
        if is_regression:
            noise[row] = _draw_normal(state, draw + 8)
        else:  # Logistic noise: margin + noise > 0 has probability sigmoid(margin).
            noise[row] = math.log(1 / _draw_uniform(state, draw + 8) - 1)
    return indices, values, margins, noise
