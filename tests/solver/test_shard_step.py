"""The chunks and the scales of a shard's step."""

import numpy as np
import pytest

from dualgap.solver.method.anchor import ANCHOR_ROW_COUNT, unpack_anchor
from dualgap.solver.method.model_payloads import create_columns
from dualgap.solver.parameters import AnchorRule, ProximalParameters
from dualgap.solver.shard.step_kernels import (
    CHUNK_SIZE,
    ColumnValues,
    StepColumns,
    solve_shard,
    step_shard,
)

COUNT = 2 * CHUNK_SIZE + 7
RANKS = np.array([0, CHUNK_SIZE - 1, CHUNK_SIZE, COUNT - 1])
PROXIMAL = ProximalParameters(l2=2.0, weight_resolution=1e-3, drift_resolution=1e-3)


@pytest.fixture
def columns():
    aggregate, anchor = np.arange(COUNT) / 8, np.zeros((ANCHOR_ROW_COUNT, COUNT), np.uint16)
    scales = np.ones((2, COUNT), np.float32)
    return StepColumns(scales, np.zeros(COUNT), anchor, np.zeros(COUNT), aggregate)


def test_pending_slopes_reach_their_columns_in_every_chunk(columns):
    slopes, expected = np.array([1.0, 2, 3, 4]), columns.aggregate / 2
    expected[RANKS] -= slopes / 2
    solution, totals = solve_shard(columns, PROXIMAL, 0.0, ColumnValues(RANKS, slopes), False)
    assert solution.tolist() == expected.tolist()
    assert (totals[0], totals[3]) == (COUNT, abs(expected).sum())


@pytest.mark.parametrize("anchor_resolution", [0.0, 0.25])
def test_shift_reaches_its_columns_in_every_chunk(columns, anchor_resolution):
    shift, solution = ColumnValues(RANKS, np.array([-1.0, -2, -3, -4])), columns.aggregate / 3
    arguments = (PROXIMAL, PROXIMAL), AnchorRule(), shift, True, anchor_resolution
    _, _, weights, anchor = step_shard(columns, solution, *arguments)
    solution[RANKS] = shift.values
    assert abs(weights - solution).max() <= 2.0**-12
    assert abs(unpack_anchor(anchor, 0, weights)[:3] - solution).max() <= 2.0**-14


def test_only_the_scales_of_rare_columns_are_rounded_up():
    square_sums = np.array([0.0, 1.0, 17.0, 255.0, 257.0, 17.0 * 2**20])
    weight_sums = np.array([0.0, 1.0, 17.0, 255.0, 257.0, 17.0])
    scales = create_columns(np.arange(6, dtype=np.uint32), square_sums, weight_sums, 256.0).scales
    assert scales[0].tolist() == [np.float32(1e-37), 1, 18, 256, 257, 18 * 2**20]
    assert scales[1].tolist() == [1, 1, 1, 1, 1, 2**20]
