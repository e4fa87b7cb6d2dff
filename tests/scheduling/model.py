"""Block tables without rows, and workers that load at once."""

import numpy as np

from dualgap.scheduling.assignment import BlockAssignment
from dualgap.training.block_table import BlockTable


def create_table(block_counts, row_counts=25_000, first_key=0):
    """block_counts and row_counts give each partition's number and size of blocks."""
    partitions = np.repeat(np.arange(len(block_counts)), block_counts)
    rows = np.broadcast_to(row_counts, len(block_counts))[partitions]
    keys = np.arange(first_key, first_key + len(rows), dtype=np.uint64)
    ones = np.ones(len(rows))
    return BlockTable(
        len(rows),
        ones,
        keys,
        rows,
        40 * rows,
        150 * rows,
        ones,
        ones,
        ones,
        partitions,
        np.full(len(rows), None),
        np.zeros(len(rows), np.uint64),
        150 * rows,
    )


def create_shares(worker_count):
    return {f"worker-{index:04}": 1.0 for index in range(worker_count)}


def load_targets(assignment, shares):
    """Plan once, finish the loads, and return the loaded blocks of each worker."""
    assignment.update_targets(shares)
    loads = {}
    for worker_id in assignment.list_loaders():
        while block_ids := assignment.start_load(worker_id):
            assignment.confirm_load(worker_id, block_ids)
            loads.setdefault(worker_id, []).extend(block_ids)
    return loads


def create_assignment(table, shares, last_owners=(), copies=None):
    """By default, the last owners still have their blocks."""
    assignment = BlockAssignment(table, last_owners)
    for worker_id, block_ids in last_owners if copies is None else copies:
        assignment.add_copies(worker_id, block_ids)
    load_targets(assignment, shares)
    return assignment
