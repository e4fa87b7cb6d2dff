"""Bounds the leader's Python work in executed lines. Long callbacks would let its lease expire."""

import sys
from unittest.mock import AsyncMock, Mock, patch

import numpy as np
import pytest

from dualgap.coordinator.state.table_cache import _TableCache
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.rows.summary import merge_summaries
from dualgap.runtime.concurrency import SLICE_WORK
from dualgap.scheduling.assignment import BlockAssignment
from dualgap.storage.blob_client import BlobRange
from dualgap.training.manifest import GroupIndex, Plan, replace_groups
from tests.protocol.builders import create_group
from tests.scheduling import model

WORKER_IDS = [f"worker-{index}" for index in range(40)]


def distribute_blocks(block_count, worker_ids):
    step = len(worker_ids)
    return {key: range(index, block_count, step) for index, key in enumerate(worker_ids)}


def create_table(block_count):
    """Return a step for each suspension of the coroutine."""
    blocks = BlockList((BlockReference(BlobRange("segment", 0, 1, "content"), 10, 40),) * 100)
    count, summary = block_count // 100, merge_summaries([])
    partitions = tuple(Partition(name, name, "list", summary, 1) for name in map(str, range(count)))
    plan = Plan("job", Mock(has_sampling_offsets=True), None, partitions, (1.0,) * count)
    read_block_lists = AsyncMock(return_value=[blocks] * count)

    def run_callbacks():
        with patch("dualgap.checkpoints.committed_state.read_block_lists", read_block_lists):
            for _ in _TableCache(None, 1)._create_table(plan).__await__():
                yield len(blocks.blocks)

    return run_callbacks()


def commit_groups(block_count):
    """Select and replace the groups of a round without moves, in a single step."""
    assignment = distribute_blocks(block_count, WORKER_IDS)
    groups = [create_group(*item) for item in assignment.items()]
    selections = map(GroupIndex(groups).select_groups, assignment.values())
    replace_groups(groups, [group for (group,) in selections])
    yield 0


def assign_blocks(block_count):
    """Plan a job's first loads and a rebalancing, in a single step."""
    assignment = BlockAssignment(model.create_table([100] * (block_count // 100), 2000), ())
    for worker_count in (30, 40):
        model.load_targets(assignment, model.create_shares(worker_count))
    yield 0


COMPUTATIONS = {
    "table": create_table,
    "assignment": assign_blocks,
    "round": commit_groups,
}


def count_longest_slice(steps):
    """Return the most lines that run_in_slices executes at once, from any first step.

    Its actual first steps depend on the block count, and can split the costliest slice in two.
    """
    line_count, line_totals, item_totals = 0, [0], [0]

    def count_line(*_):
        nonlocal line_count
        line_count += 1
        return count_line

    previous_trace = sys.gettrace()
    sys.settrace(count_line)
    try:
        for item_count in steps:
            line_totals.append(line_count)
            item_totals.append(item_totals[-1] + item_count)
    finally:
        sys.settrace(previous_trace)
    stops = np.searchsorted(item_totals, np.add(item_totals, SLICE_WORK))
    return (np.array([*line_totals, line_count])[stops] - line_totals).max()


@pytest.mark.parametrize("name", COMPUTATIONS)
def test_longest_callback_does_not_grow_with_the_block_count(name):
    small, large = (
        count_longest_slice(COMPUTATIONS[name](slice_count * SLICE_WORK)) for slice_count in (3, 12)
    )
    assert large < 1.3 * small
