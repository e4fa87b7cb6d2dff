"""Passes over rows that take no coordinate step: evaluation, statistics and square sums."""

from typing import NamedTuple

import numpy as np

from dualgap.runtime.intrinsics import add_element
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.dense.algebra import add_factor_rows
from dualgap.solver.kernels.arrays import Floats, Integers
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
)
from dualgap.solver.local.batches import (
    ADDRESS,
    BASE_MARGIN,
    BATCH_SIZE,
    DUAL,
    DUAL_SCALE,
    LABEL,
    LOWER,
    MARGIN,
    POSITION,
    SCRATCH,
    UPPER,
    WEIGHT,
    RowSettings,
    add_row_sums,
    list_rows,
    load_batch,
    prefetch_rows,
    prefetch_slots,
    sum_dense_products,
)
from dualgap.solver.local.matrix import PRIVATE_COUNT, RowTable, read_entries
from dualgap.solver.method.losses import (
    SQUARED,
    compute_derivatives,
    compute_dual_slack,
    compute_loss,
)
from dualgap.solver.parameters import DualRepair

# The dual of a row that no job has seen.
UNSET_DUAL = -(2**62)
RUN_LENGTH = 256
# The coefficients of the four channels.
_COEFFICIENTS = SCRATCH


class Scan(NamedTuple):
    """The rows of runs, and a model. The first column of sparse_weights has the weight of each
    number. If it is empty, all are 0. sign is -1 to subtract the rows from sums."""

    settings: RowSettings
    table: RowTable
    runs: Integers
    sign: float
    dense_weights: Floats
    sparse_weights: Floats


class StatisticsSettings(NamedTuple):
    """A stored dual is multiplied by dual_factor, and a new one is a multiple of quantum.
    It fits the row's margin plus margin_shift. With is_warm, the constant model is evaluated too.

    dense_scales has the ProductScales of each dense column.
    """

    dual_factor: float
    quantum: float
    margin_shift: float
    scales: ProductScales
    square_scales: ProductScales
    dense_scales: Floats
    is_warm: bool
    constant_margin: float


class SparseSums(NamedTuple):
    """The limbs of fixed_point.py, with a row for each number and for each slot.

    A row of binary has the layout of a record: the limbs follow the weight.
    """

    binary: Integers
    valued: Integers


@compile_kernel(_nrt=False)
def _load_margins(
    scan: Scan, rows: Integers, start: int, size: int, duals: Integers, batch: Floats, dense: Floats
) -> None:
    settings, weights = scan.settings, scan.sparse_weights
    load_batch(settings, scan.table, rows, start, size, duals, scan.dense_weights, batch, dense)
    for index in range(size if len(weights) else 0):
        prefetch_rows(rows, start + index, weights, weights, None, False)
        entries = read_entries(rows[start + index, ADDRESS])
        margin = other_margin = 0.0
        for entry in range(entries.private_count):
            margin += weights[entries.private[entry], 0]
        for entry in range(entries.shared_count):
            other_margin += weights[entries.shared[entry], 0]
        margin += other_margin
        for entry in range(entries.valued_count):
            margin += entries.values[entry] * weights[entries.valued[entry], 0]
        batch[MARGIN + index] += margin


@compile_kernel(inline="always")
def _start_scan(scan: Scan) -> tuple[Integers, int, Floats, Floats]:
    return list_rows(scan.table, scan.runs, RUN_LENGTH, len(scan.dense_weights))


@compile_kernel()
def evaluate_rows(scan: Scan, repair: DualRepair, duals: Integers) -> Floats:
    """Return the row sums."""
    rows, row_count, batch, dense = _start_scan(scan)
    row_sums = np.zeros(SUM_COUNT)
    for start in range(0, row_count, BATCH_SIZE):
        size = min(BATCH_SIZE, row_count - start)
        _load_margins(scan, rows, start, size, duals, batch, dense)
        add_row_sums(scan.settings, repair, size, batch, row_sums)
    return row_sums


@compile_kernel()
def add_slack_factor(scan: Scan, duals: Integers, factor: Floats) -> None:
    """Add the rows sqrt(weight_i * slack_i) * x_i of the dense values to the triangular factor."""
    rows, row_count, batch, dense = _start_scan(scan)
    for start in range(0, row_count, BATCH_SIZE):
        size = min(BATCH_SIZE, row_count - start)
        _load_margins(scan, rows, start, size, duals, batch, dense)
        for index in range(size):
            dual = batch[DUAL + index] * batch[DUAL_SCALE + index]
            slack = compute_dual_slack(scan.settings.loss, dual, batch[LABEL + index])
            batch[SCRATCH + index] = batch[WEIGHT + index] * slack
        _add_weighted_rows(batch, SCRATCH, size, dense, factor)


@compile_kernel()
def _add_weighted_rows(batch: Floats, field: int, size: int, dense: Floats, factor: Floats) -> None:
    """field has the weights. This overwrites it and dense."""
    for index in range(size):
        batch[np.uint64(field + index)] = np.sqrt(batch[np.uint64(field + index)])
    for column in range(len(dense)):
        for index in range(size):
            dense[column, index] *= batch[np.uint64(field + index)]
    add_factor_rows(factor, dense, size)


@compile_kernel()
def add_square_sums(scan: Scan, private: Floats, shared: Floats) -> float:
    """Add weight_i * x_ij^2 for each number, and return the sum of the weights."""
    rows, row_count, batch, dense = _start_scan(scan)
    settings, no_duals, weight_sum = scan.settings, np.empty(0, np.int64), 0.0
    for start in range(0, row_count, BATCH_SIZE):
        size = min(BATCH_SIZE, row_count - start)
        _load_margins(scan, rows, start, size, no_duals, batch, dense)
        for index in range(size):
            prefetch_rows(rows, start + index, private, shared, None, True)
            entries = read_entries(rows[start + index, ADDRESS])
            weight = batch[WEIGHT + index]
            weight_sum += weight
            for entry in range(entries.private_count):
                private[entries.private[entry]] += weight
            for entry in range(entries.shared_count):
                add_element(shared, entries.shared[entry], weight, settings.is_cross_thread)
            for entry in range(entries.valued_count):
                number, square = entries.valued[entry], weight * entries.values[entry] ** 2
                if number < PRIVATE_COUNT:
                    private[number] += square
                else:
                    add_element(shared, number, square, settings.is_cross_thread)
    return weight_sum


@compile_kernel()
def add_statistics(
    scan: Scan,
    statistics: StatisticsSettings,
    duals: Integers,
    private: SparseSums,
    shared: SparseSums,
    dense_sums: Integers,
    factor: Floats,
) -> Floats:
    """Make duals feasible, deriving unset ones from the model, and add the rows to every sum.

    Return the row sums, followed by the loss of the constant model.
    """
    rows, row_count, batch, dense = _start_scan(scan)
    settings, row_sums = scan.settings, np.zeros(SUM_COUNT + 1)
    for start in range(0, row_count, BATCH_SIZE):
        size = min(BATCH_SIZE, row_count - start)
        _load_margins(scan, rows, start, size, duals, batch, dense)
        _start_duals(scan, statistics, size, batch)
        for index in range(size):
            duals[rows[start + index, POSITION]] = np.int64(batch[DUAL + index])
        _add_sparse_sums(settings, statistics, rows, start, size, batch, private, shared)
        _add_dense_sums(statistics.dense_scales, size, batch, dense, dense_sums)
        if scan.sign > 0:
            add_row_sums(settings, DualRepair(1.0, 0.0, 0.0), size, batch, row_sums)
            for index in range(size if statistics.is_warm else 0):
                margin = batch[BASE_MARGIN + index] + statistics.constant_margin
                loss = compute_loss(settings.loss, margin, batch[LABEL + index])
                row_sums[SUM_COUNT] += batch[WEIGHT + index] * loss
            _add_weighted_rows(batch, WEIGHT, size, dense, factor)
    return row_sums


@compile_kernel(_nrt=False)
def _start_duals(scan: Scan, statistics: StatisticsSettings, size: int, batch: Floats) -> None:
    settings, sign, quantum = scan.settings, scan.sign, statistics.quantum
    for index in range(size):
        lower, upper = batch[LOWER + index], batch[UPPER + index]
        derivative, _ = compute_derivatives(
            settings.loss, batch[MARGIN + index] + statistics.margin_shift, batch[LABEL + index]
        )
        derived = -derivative * batch[WEIGHT + index] / settings.dual_unit
        stored = np.rint(batch[DUAL + index] * statistics.dual_factor)
        dual = np.rint(derived / quantum) * quantum if batch[DUAL + index] == UNSET_DUAL else stored
        batch[DUAL + index] = dual = min(upper, max(lower, dual)) if dual == dual else 0.0
        # The limits of squared loss are symmetric, so the upper one is the row's whole weight.
        lower *= settings.loss != SQUARED
        batch[_COEFFICIENTS + DUAL_CHANNEL * BATCH_SIZE + index] = sign * dual
        batch[_COEFFICIENTS + UPPER_CHANNEL * BATCH_SIZE + index] = sign * upper
        batch[_COEFFICIENTS + LOWER_CHANNEL * BATCH_SIZE + index] = -sign * lower
        batch[_COEFFICIENTS + SQUARE_CHANNEL * BATCH_SIZE + index] = sign * (upper - lower)


@compile_kernel(_nrt=False)
def _add_sparse_sums(
    settings: RowSettings,
    statistics: StatisticsSettings,
    rows: Integers,
    start: int,
    size: int,
    batch: Floats,
    private: SparseSums,
    shared: SparseSums,
) -> None:
    for index in range(size):
        upcoming = prefetch_rows(rows, start + index, private.binary, shared.binary, None, True)
        prefetch_slots(upcoming, private.valued, shared.valued)
        entries = read_entries(rows[start + index, ADDRESS])
        for channel in range(BINARY_LIMB_COUNT):
            integer = np.int64(batch[_COEFFICIENTS + channel * BATCH_SIZE + index])
            if integer != 0:
                for entry in range(entries.private_count):
                    private.binary[entries.private[entry], 1 + channel] += integer
                for entry in range(entries.shared_count):
                    limb = (1 + BINARY_LIMB_COUNT) * np.int64(entries.shared[entry]) + 1 + channel
                    add_element(shared.binary, limb, integer, settings.is_cross_thread)
        for entry in range(entries.valued_count):
            slot, value = np.int64(entries.slots[entry]), entries.values[entry]
            is_private = slot < PRIVATE_COUNT
            sums = private.valued if is_private else shared.valued
            is_cross_thread, first_limb = (
                settings.is_cross_thread and not is_private,
                VALUED_LIMB_COUNT * slot,
            )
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


@compile_kernel()
def _add_dense_sums(
    scales: Floats, size: int, batch: Floats, dense: Floats, dense_sums: Integers
) -> None:
    squares = np.empty(BATCH_SIZE)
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
