"""Passes over rows that take no coordinate step: evaluation, statistics and square sums.

They are kinds of one kernel, because every caller of the decoder takes seconds to compile.
"""

from typing import Any, NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import (
    add_element,
    get_array_address,
    prefetch_address,
    prefetch_to_level_2,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.algebra import add_factor_rows
from dualgap.solver.kernels.arrays import Floats, Integers, Singles
from dualgap.solver.kernels.fixed_point import (
    BINARY_LIMB_COUNT,
    DUAL_CHANNEL,
    LOWER_CHANNEL,
    SQUARE_CHANNEL,
    UPPER_CHANNEL,
    VALUED_LIMB_COUNT,
    WEIGHT_LIMB,
    ProductScales,
    split_product,
    truncate_weight,
)
from dualgap.solver.kernels.vectors import add_integer_pair
from dualgap.solver.local.batches import (
    BASE_MARGIN,
    BATCH_SIZE,
    DUAL,
    DUAL_SCALE,
    LABEL,
    LOWER,
    MARGIN,
    SCRATCH,
    UPPER,
    WEIGHT,
    RowSettings,
    add_probe_sums,
    add_row_sums,
    compute_summed_limits,
    load_batch,
    stack_probes,
    sum_dense_products,
)
from dualgap.solver.local.block_table import SHARED, TARGET_MASK, BlockTable
from dualgap.solver.local.buckets import Buckets, append_entries, create_buckets
from dualgap.solver.local.chunks import (
    PRIVATE_ENDS,
    PRIVATE_GROUP_SIZE,
    ROW_COUNT,
    SHARED_ENDS,
    VALUED_ENDS,
    Chunk,
    Visits,
)
from dualgap.solver.local.decoder import decode_chunk
from dualgap.solver.local.feature_space import ScanWeights, rank_chunk
from dualgap.solver.local.numbering import EMPTY_NUMBERING, Numbering
from dualgap.solver.local.records import compute_dither
from dualgap.solver.losses.kernels import (
    compute_derivatives,
    compute_dual_slack,
    compute_loss,
    select_summed_lower_limit,
)
from dualgap.solver.method.columns import floor_spacing
from dualgap.solver.parameters import DualRepair

# The dual of a row that no job has seen.
UNSET_DUAL = -(2**62)
EVALUATION, MARGINS, SLACK_FACTOR, SQUARE_SUMS, STATISTICS = range(5)
# The elements of ThreadSums.terms. A square is weight_i * x_ij^2 of a valued entry. The sum has
# the sign of the scan, the minima are of positive terms, and the maxima of subtracted ones.
SIGNED_WEIGHT_SUM, MIN_WEIGHT, MIN_SQUARE, MAX_WEIGHT, MAX_SQUARE = range(5)
NO_TERMS = 0.0, np.inf, np.inf, 0.0, 0.0
# A float32 below this multiple of a truncated weight adds that weight without rounding it.
_MAX_EXACT_SUM_RATIO, _SINGLE_EPSILON = 2.0**16, 2.0**-23
# The coefficients of the four channels, and the squares of one dense column.
_COEFFICIENTS, _SQUARES = SCRATCH, SCRATCH + 4 * BATCH_SIZE
# The random lines of other arrays evict the rare private numbers from the cache.
_PRIVATE_LOOKAHEAD = np.uint64(96)
_PAIR_SIZE = 16


class StatisticsSettings(NamedTuple):
    """A stored dual is multiplied by dual_factor, and a new one is a multiple of quantum.
    It fits the row's margin plus margin_shift. With is_warm, the constant model is evaluated too.

    dense_scales has the ProductScales of each dense column.
    """

    dual_factor: float = 1.0
    quantum: float = 1.0
    margin_shift: float = 0.0
    scales: ProductScales = ProductScales(1.0, 0.0)
    square_scales: ProductScales = ProductScales(1.0, 0.0)
    dense_scales: Floats = np.zeros((0, 2))
    is_warm: bool = False
    constant_margin: float = 0.0


class Limbs(NamedTuple):
    """The limbs of fixed_point.py, with a row for each rank and slot, or each private number."""

    binary: Integers = np.zeros((0, BINARY_LIMB_COUNT), np.int64)
    valued: Integers = np.zeros((0, VALUED_LIMB_COUNT), np.int64)


class Scan(NamedTuple):
    """What all threads have in common. The row sums are for the duals after repair.

    columns receives the margin, the label and the weight of each row.
    """

    kind: int
    settings: RowSettings
    table: BlockTable
    numbering: Numbering
    slots: Numbering
    dense_weights: Floats
    weights: ScanWeights
    duals: Integers = np.zeros(0, np.int64)
    repair: DualRepair = DualRepair(1.0, 0.0, 0.0)
    statistics: StatisticsSettings = StatisticsSettings()
    limbs: Limbs = Limbs()
    squares: Singles = np.zeros(0, np.float32)
    slot_squares: Floats = np.zeros(0)
    columns: Floats = np.zeros((3, 0))
    probes: Floats = stack_probes(())


class ThreadSums(NamedTuple):
    """row_sums is followed by the probe sums of an evaluation, or by the loss of the constant
    model in statistics. factor is triangular.

    limbs and squares are those of the private numbers, whose squares are binary and valued. The
    binary limbs are pairs of a dual and a limit: first for the lower, and then for the upper ones.
    """

    row_sums: Floats
    terms: Floats
    factor: Floats
    dense_sums: Integers
    limbs: Limbs
    squares: Floats
    buckets: Buckets = create_buckets(EMPTY_NUMBERING, False)


@compile_kernel(_nrt=False)
def scan_tiles(
    scan: Scan,
    visits: Visits,
    sign: float,
    chunk: Chunk,
    batch: Floats,
    dense: Floats,
    sums: ThreadSums,
) -> None:
    """sign is -1 to subtract the rows from the square sums or the statistics."""
    settings, weights, next_visit = scan.settings, scan.weights, 0
    while next_visit < len(visits.tiles):
        next_visit = decode_chunk(scan.table, visits, next_visit, chunk)
        row_count = chunk.status[ROW_COUNT]
        if scan.kind != SLACK_FACTOR:
            rank_chunk(scan.numbering, scan.slots, chunk, sums.buckets.has_features)
        for start in range(0, row_count, BATCH_SIZE):
            size = min(BATCH_SIZE, row_count - start)
            load_batch(settings, chunk, start, size, scan.duals, scan.dense_weights, batch, dense)
            if len(weights.singles):
                _add_margins(weights, weights.singles, chunk, start, size, batch)
            elif len(weights.doubles):
                _add_margins(weights, weights.doubles, chunk, start, size, batch)
            if scan.kind == EVALUATION:
                add_row_sums(settings, scan.repair, size, batch, sums.row_sums)
                add_probe_sums(settings, scan.probes, DUAL, size, batch, sums.row_sums[SUM_COUNT:])
            elif scan.kind == MARGINS:
                _store_columns(chunk, start, size, batch, scan.columns)
            elif scan.kind == SLACK_FACTOR:
                _compute_slacks(settings.loss, size, batch)
                _add_weighted_rows(batch, SCRATCH, size, dense, sums.factor)
            else:
                _measure_terms(scan.settings, chunk, start, size, sign, batch, sums.terms)
                if scan.kind == SQUARE_SUMS:
                    _add_squares(scan, chunk, start, size, sign, batch, sums.squares)
                else:
                    _add_statistics(scan, chunk, start, size, sign, batch, dense, sums)


@compile_inline_kernel
def _get_entries(chunk: Chunk, kind: int, row: int, row_count: int) -> tuple[Any, Any]:
    """Return the range of the items of row_count rows in a list."""
    ends = chunk.ends
    return np.uint64(ends[kind, np.uint64(row)]), np.uint64(ends[kind, np.uint64(row + row_count)])


@compile_inline_kernel
def _prefetch_row(array: Any, index: Any) -> None:
    address = get_array_address(array) + array.strides[0] * index
    prefetch_to_level_2(address)
    if array.ndim > 1:  # A row of limbs ends in the next line.
        prefetch_to_level_2(address + array.strides[0] - 1)


@compile_inline_kernel
def _prefetch_private(chunk: Chunk, entry: Any, private: Any) -> None:
    for lane in range(PRIVATE_GROUP_SIZE):
        number = chunk.private[entry + _PRIVATE_LOOKAHEAD + np.uint64(lane)]
        prefetch_address(get_array_address(private) + private.strides[0] * number, False)


@compile_inline_kernel
def _prefetch_group(chunk: Chunk, entry: Any, private: Any, cursor: Any, shared: Any) -> Any:
    """Prefetch a later group of private entries, and the shared entry at cursor, which advances.

    The misses then overlap with the work on the private entries.
    """
    index, stop = cursor
    _prefetch_private(chunk, entry, private)
    if index < stop:
        _prefetch_row(shared, chunk.shared[index])
    return index + np.uint64(1), stop


@compile_inline_kernel
def _finish_prefetches(
    chunk: Chunk, start: int, size: int, cursor: Any, shared: Any, slots: Any
) -> None:
    for entry in range(*cursor):
        _prefetch_row(shared, chunk.shared[entry])
    _prefetch_slots(chunk, start, size, slots)


@compile_inline_kernel
def _prefetch_slots(chunk: Chunk, start: int, size: int, slots: Any) -> None:
    for entry in range(*_get_entries(chunk, VALUED_ENDS, start, size)):
        if chunk.valued[entry] >= SHARED:
            _prefetch_row(slots, chunk.valued[entry] - SHARED)


@compile_inline_kernel
def _sum_private_group(chunk: Chunk, entry: Any, weights: Floats) -> float:
    numbers = chunk.private
    pair: float = weights[numbers[entry]] + weights[numbers[entry + np.uint64(1)]]
    other: float = weights[numbers[entry + np.uint64(2)]] + weights[numbers[entry + np.uint64(3)]]
    return pair + other


@compile_inline_kernel
def _get_groups(chunk: Chunk, row: int) -> tuple[Any, Any, Any]:
    """Return the range of the first entries of a row's private groups."""
    first, stop = _get_entries(chunk, PRIVATE_ENDS, row, 1)
    return first, stop, np.uint64(PRIVATE_GROUP_SIZE)


@compile_kernel(_nrt=False)
def _add_margins(
    weights: ScanWeights, shared: Any, chunk: Chunk, start: int, size: int, batch: Floats
) -> None:
    private, slots = weights.private, weights.slots
    cursor = _get_entries(chunk, SHARED_ENDS, start, size)
    for index in range(size):
        margin = 0.0
        for entry in range(*_get_groups(chunk, start + index)):
            cursor = _prefetch_group(chunk, entry, private, cursor, shared)
            margin += _sum_private_group(chunk, entry, private)
        batch[MARGIN + index] += margin
    _finish_prefetches(chunk, start, size, cursor, shared, slots)
    for index in range(size):
        margin = 0.0
        for entry in range(*_get_entries(chunk, SHARED_ENDS, start + index, 1)):
            margin += shared[chunk.shared[entry]]
        for entry in range(*_get_entries(chunk, VALUED_ENDS, start + index, 1)):
            target = chunk.valued[entry]
            weight = private[target] if target < SHARED else slots[np.uint64(target - SHARED)]
            margin += chunk.values[entry] * weight
        batch[MARGIN + index] += margin


@compile_kernel(_nrt=False)
def _store_columns(chunk: Chunk, start: int, size: int, batch: Floats, columns: Floats) -> None:
    for index in range(size):
        position = np.uint64(chunk.positions[np.uint64(start + index)])
        columns[0, position], columns[1, position] = batch[MARGIN + index], batch[LABEL + index]
        columns[2, position] = batch[WEIGHT + index]


@compile_kernel(_nrt=False)
def _compute_slacks(loss: int, size: int, batch: Floats) -> None:
    for index in range(size):
        dual = batch[DUAL + index] * batch[DUAL_SCALE + index]
        slack = compute_dual_slack(loss, dual, batch[LABEL + index])
        batch[SCRATCH + index] = batch[WEIGHT + index] * slack


@compile_kernel(_nrt=True)
def _add_weighted_rows(batch: Floats, field: int, size: int, dense: Floats, factor: Floats) -> None:
    """Add the dense values times the root of field to factor. This overwrites field and dense."""
    for index in range(size):
        batch[np.uint64(field + index)] = np.sqrt(batch[np.uint64(field + index)])
    for column in range(len(dense)):
        for index in range(size):
            dense[column, index] *= batch[np.uint64(field + index)]
    add_factor_rows(factor, dense, size)


@compile_kernel(_nrt=False)
def _measure_terms(
    settings: RowSettings,
    chunk: Chunk,
    start: int,
    size: int,
    sign: float,
    batch: Floats,
    terms: Floats,
) -> None:
    total, min_weight, min_square, max_weight, max_square = NO_TERMS
    for index in range(size):
        weight = batch[WEIGHT + index]
        total, max_weight = total + weight, max(max_weight, weight)
        summed_weight = truncate_weight(weight, settings.limit_bits)
        min_weight = min(min_weight, summed_weight if summed_weight > 0 else np.inf)
        for entry in range(*_get_entries(chunk, VALUED_ENDS, start + index, 1)):
            square = weight * chunk.values[entry] ** 2
            max_square = max(max_square, square)
            min_square = min(min_square, square if square > 0 else np.inf)
    terms[SIGNED_WEIGHT_SUM] += sign * total
    terms[MIN_WEIGHT] = min(terms[MIN_WEIGHT], min_weight)
    terms[MIN_SQUARE] = min(terms[MIN_SQUARE], min_square)
    terms[MAX_WEIGHT] = max(terms[MAX_WEIGHT], -sign * max_weight)
    terms[MAX_SQUARE] = max(terms[MAX_SQUARE], -sign * max_square)


@compile_kernel(_nrt=False)
def _add_squares(
    scan: Scan, chunk: Chunk, start: int, size: int, sign: float, batch: Floats, private: Floats
) -> None:
    cursor, binary = _get_entries(chunk, SHARED_ENDS, start, size), private[0]
    is_cross_thread, limit_bits = scan.settings.is_cross_thread, scan.settings.limit_bits
    for index in range(size):  # Binary entries have the weights of the column sums.
        weight = sign * truncate_weight(batch[WEIGHT + index], limit_bits)
        for entry in range(*_get_groups(chunk, start + index)):
            cursor = _prefetch_group(chunk, entry, binary, cursor, scan.squares)
            for lane in range(PRIVATE_GROUP_SIZE):
                binary[chunk.private[entry + np.uint64(lane)]] += weight
    _finish_prefetches(chunk, start, size, cursor, scan.squares, scan.slot_squares)
    for index in range(size):
        weight = sign * batch[WEIGHT + index]
        summed_weight = truncate_weight(weight, limit_bits)
        position = chunk.positions[np.uint64(start + index)]
        for entry in range(*_get_entries(chunk, SHARED_ENDS, start + index, 1)):
            term = _round_term(summed_weight, scan.squares[chunk.shared[entry]], position)
            add_element(scan.squares, chunk.shared[entry], term, is_cross_thread)
        for entry in range(*_get_entries(chunk, VALUED_ENDS, start + index, 1)):
            target, square = chunk.valued[entry], weight * chunk.values[entry] ** 2
            if target < SHARED:
                private[1, target] += square
            else:
                add_element(scan.slot_squares, target - SHARED, square, is_cross_thread)


@compile_inline_kernel
def _round_term(term: float, total: float, position: Any) -> float:
    """Round term to the float32 grid at total without bias, with a dither from the row's position.

    Rounding to nearest repeats one error for all rows of equal weight. The workers' fractions of a
    frequent column would then not sum to 1, and its slopes would not cancel.
    """
    if total <= _MAX_EXACT_SUM_RATIO * abs(term):
        return term
    spacing = floor_spacing(np.float64(total)) * _SINGLE_EPSILON
    rounded: float = spacing * np.floor(term / spacing + compute_dither(position) / 2**16)
    return rounded


@compile_inline_kernel
def _add_statistics(
    scan: Scan,
    chunk: Chunk,
    start: int,
    size: int,
    sign: float,
    batch: Floats,
    dense: Floats,
    sums: ThreadSums,
) -> None:
    """Make the duals feasible, deriving unset ones from the model, and add the rows to all sums."""
    settings, statistics = scan.settings, scan.statistics
    _start_duals(settings, statistics, sign, size, batch)
    for index in range(size):
        scan.duals[np.uint64(chunk.positions[start + index])] = np.int64(batch[DUAL + index])
    _add_private_sums(chunk, start, size, batch, sums.limbs.binary, scan.limbs)
    _add_dense_sums(statistics.dense_scales, size, batch, dense, sums.dense_sums)
    if sign > 0:
        add_row_sums(settings, scan.repair, size, batch, sums.row_sums)
        for index in range(size if statistics.is_warm else 0):
            margin = batch[BASE_MARGIN + index] + statistics.constant_margin
            loss = compute_loss(settings.loss, margin, batch[LABEL + index])
            sums.row_sums[SUM_COUNT] += batch[WEIGHT + index] * loss
        _add_weighted_rows(batch, WEIGHT, size, dense, sums.factor)
    _add_shared_sums(scan, chunk, start, size, batch, sums.buckets)
    _add_valued_sums(scan, chunk, start, size, batch, sums.limbs.valued)


@compile_kernel(_nrt=False)
def _start_duals(
    settings: RowSettings, statistics: StatisticsSettings, sign: float, size: int, batch: Floats
) -> None:
    quantum = statistics.quantum
    for index in range(size):
        lower, upper = batch[LOWER + index], batch[UPPER + index]
        derivative, _ = compute_derivatives(
            settings.loss, batch[MARGIN + index] + statistics.margin_shift, batch[LABEL + index]
        )
        derived = -derivative * batch[WEIGHT + index] / settings.dual_unit
        stored = np.rint(batch[DUAL + index] * statistics.dual_factor)
        # One dual that is no multiple of quantum would lengthen all sums of its shards.
        count = min(np.floor(upper / quantum), max(np.ceil(lower / quantum), derived / quantum))
        count = np.rint(count) if derived == derived else 0.0
        dual = count * quantum if batch[DUAL + index] == UNSET_DUAL else stored
        batch[DUAL + index] = dual = min(upper, max(lower, dual)) if dual == dual else 0.0
        weight = upper - select_summed_lower_limit(settings.loss, lower)
        lower, upper = compute_summed_limits(settings, batch, index)
        lower = select_summed_lower_limit(settings.loss, lower)
        batch[_COEFFICIENTS + DUAL_CHANNEL * BATCH_SIZE + index] = sign * dual
        batch[_COEFFICIENTS + UPPER_CHANNEL * BATCH_SIZE + index] = sign * upper
        batch[_COEFFICIENTS + LOWER_CHANNEL * BATCH_SIZE + index] = -sign * lower
        batch[_COEFFICIENTS + SQUARE_CHANNEL * BATCH_SIZE + index] = sign * weight


@compile_kernel(_nrt=False)
def _add_private_sums(
    chunk: Chunk, start: int, size: int, batch: Floats, private: Integers, shared: Limbs
) -> None:
    """Only a row whose label is a rate has two limits that are not 0."""
    count = len(private) // 2
    for index in range(size):
        dual, upper, lower = _get_coefficients(batch, index)
        pairs, limit = (private[count:], upper) if upper else (private[:count], lower)
        address = get_array_address(pairs)
        for entry in range(*_get_groups(chunk, start + index)):
            _prefetch_private(chunk, entry, pairs)
            for lane in range(PRIVATE_GROUP_SIZE):
                number = chunk.private[entry + np.uint64(lane)]
                add_integer_pair(address + _PAIR_SIZE * number, dual, limit)
        if upper != 0 and lower != 0:
            for entry in range(*_get_entries(chunk, PRIVATE_ENDS, start + index, 1)):
                private[chunk.private[entry], 1] += lower
    _prefetch_slots(chunk, start, size, shared.valued)


@compile_kernel(_nrt=False)
def _add_shared_sums(
    scan: Scan, chunk: Chunk, start: int, size: int, batch: Floats, buckets: Buckets
) -> None:
    numbering, limbs, is_cross_thread = (
        scan.numbering,
        scan.limbs.binary,
        scan.settings.is_cross_thread,
    )
    for index in range(size):
        dual, upper, lower = _get_coefficients(batch, index)
        entries = _get_entries(chunk, SHARED_ENDS, start + index, 1)
        for part in range(2 if upper != 0 and lower != 0 else 1):
            is_upper = upper != 0 and part == 0
            pair = 0 if part else dual, upper if is_upper else lower
            append_entries(
                buckets, chunk.shared, entries, is_upper, pair, numbering, limbs, is_cross_thread
            )


@compile_inline_kernel
def _get_coefficients(batch: Floats, index: int) -> tuple[Any, Any, Any]:
    return (
        np.int64(batch[_COEFFICIENTS + DUAL_CHANNEL * BATCH_SIZE + index]),
        np.int64(batch[_COEFFICIENTS + UPPER_CHANNEL * BATCH_SIZE + index]),
        np.int64(batch[_COEFFICIENTS + LOWER_CHANNEL * BATCH_SIZE + index]),
    )


@compile_kernel(_nrt=False)
def _add_valued_sums(
    scan: Scan, chunk: Chunk, start: int, size: int, batch: Floats, private: Integers
) -> None:
    statistics = scan.statistics
    for index in range(size):
        for entry in range(*_get_entries(chunk, VALUED_ENDS, start + index, 1)):
            target, value = chunk.valued[entry], chunk.values[entry]
            sums = private if target < SHARED else scan.limbs.valued
            is_cross_thread = scan.settings.is_cross_thread and target >= SHARED
            first_limb = VALUED_LIMB_COUNT * (target & TARGET_MASK)
            for channel in range(SQUARE_CHANNEL + 1):
                coefficient = batch[_COEFFICIENTS + channel * BATCH_SIZE + index]
                if channel == SQUARE_CHANNEL:
                    high, low = split_product(coefficient, value * value, statistics.square_scales)
                    add_element(
                        sums, first_limb + WEIGHT_LIMB, np.int64(coefficient), is_cross_thread
                    )
                else:
                    high, low = split_product(coefficient, value, statistics.scales)
                if high != 0:
                    add_element(sums, first_limb + 2 * channel, high, is_cross_thread)
                if low != 0:
                    add_element(sums, first_limb + 2 * channel + 1, low, is_cross_thread)


@compile_kernel(_nrt=False)
def _add_dense_sums(
    scales: Floats, size: int, batch: Floats, dense: Floats, dense_sums: Integers
) -> None:
    squares = batch[_SQUARES : _SQUARES + BATCH_SIZE]
    for column in range(len(dense)):
        values, value_scale = dense[column], scales[column, 0]
        for channel in range(SQUARE_CHANNEL + 1):
            if channel == SQUARE_CHANNEL:
                for index in range(size):
                    squares[index] = values[index] * values[index]
                values, value_scale = squares, value_scale * value_scale
            field = _COEFFICIENTS + channel * BATCH_SIZE
            high, low = sum_dense_products(
                batch, field, size, values, ProductScales(value_scale, scales[column, 1])
            )
            dense_sums[2 * channel, column] += high
            dense_sums[2 * channel + 1, column] += low
