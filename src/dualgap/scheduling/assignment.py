"""Decides which worker loads and owns each block of a job, and which holds its spare copy.

Duals are stored in chunks of one owner's consecutive blocks. If many workers divide the blocks of
a few, or a few take theirs from many, consecutive ranges therefore move. Other moves keep stripes.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike, NDArray

from dualgap.scheduling.stripes import (
    GOLDEN_RATIO,
    Floats,
    Integers,
    compute_positions,
    cut_stripes,
    interleave_indices,
    sort_by_group,
    sum_preceding,
)
from dualgap.training.block_table import BlockTable

Flags = NDArray[np.bool_]
NO_WORKER = 0
# The fixed work of a row's coordinate step, in units of the work for one nonzero.
ROW_COST = 10
# A worker is unbalanced if its cost differs from its quota by this fraction and one block.
BALANCE_TOLERANCE = 0.15
# A worker loads its share in several batches, so that others can take the batches of a slow one.
BATCHES_PER_SHARE = 8
MIN_BATCH_BYTES, MAX_BATCH_BYTES = 2**21, 2**28
# The number of workers that are recorded as having a block, the most recent first.
MAX_COPY_COUNT = 4
# This many workers hold the spare copies of one worker's blocks, and can finish its work. More
# would add their fixed costs, and end no sooner (journal/backup-budget.md).
MAX_BACKUP_WORKER_COUNT = 10
# Stored duals are read in chunks of this many consecutive rows of one owner.
RUN_ROW_COUNT = 2**17


class BlockAssignment:
    """Each block has a target worker, which becomes its owner once it has loaded the block.

    Until then the previous owner, if any, uses it. last_owners pairs a worker with blocks that it
    had in an earlier job, and keeps if it still has their copies. A share is a relative throughput.
    """

    def __init__(self, table: BlockTable, last_owners: Iterable[tuple[str, ArrayLike]]) -> None:
        self._table = table
        self._costs = table.nonzero_counts + ROW_COST * table.row_counts
        self._order = interleave_indices(len(table))
        self._is_active = np.ones(len(table), bool)
        self._worker_indices = {"": NO_WORKER}
        # Each holds a worker index for each block. Every load scans the narrow ones.
        self._owners, self._targets, self._loaders = np.zeros((3, len(table)), np.uint16)
        self._last_owners = np.zeros(len(table), int)
        self._copies = np.zeros((MAX_COPY_COUNT, len(table)), np.uint16)
        self._is_orphaned = np.zeros(len(table), bool)  # Whether its last move was for a loss.
        self._is_retained = np.zeros(len(table), bool)  # Whether its last owner still has it.
        for worker_id, block_ids in last_owners:
            self._last_owners[np.asarray(block_ids, int)] = self._get_index(worker_id)

    @cached_property
    def owned_blocks(self) -> dict[str, tuple[int, ...]]:
        """The ascending block ids of each worker that owns a block."""
        ends = np.cumsum(np.bincount(self._owners, minlength=len(self._worker_indices)))
        parts = np.split(sort_by_group(self._owners.astype(int)), ends[:-1])
        pairs = zip(self._worker_indices, parts, strict=True)
        return {key: tuple(part.tolist()) for key, part in pairs if key and len(part)}

    def list_owned_blocks(self, worker_id: str) -> tuple[int, ...]:
        """Unlike owned_blocks, this does not sort all blocks after each change."""
        return tuple(np.flatnonzero(self._owners == self._get_index(worker_id)).tolist())

    def get_fractions(self) -> dict[str, float]:
        """Return each worker's fraction of the work of a pass."""
        costs = np.bincount(self._owners, self._costs * self._is_active, len(self._worker_indices))
        return dict(zip(self._worker_indices, (costs / costs.sum()).tolist(), strict=True))

    def compute_min_share(self, worker_count: int) -> float:
        """Return the share with which a worker gets blocks, despite rounding and the tolerance."""
        return min(1.0, float(3 * self._costs.max() * worker_count / self._costs.sum()))

    def count_unowned_blocks(self) -> int:
        return int(np.count_nonzero(self._find_unowned()))

    def list_loaders(self, of_unowned_blocks: bool = False) -> list[str]:
        """Return the workers that have blocks to load."""
        is_selected = self._find_unowned() if of_unowned_blocks else self._targets != self._owners
        return self._list_workers(self._targets[is_selected])

    def list_handover_owners(self) -> list[str]:
        """Return the workers that own blocks which others have yet to load."""
        return self._list_workers(self._owners[self._targets != self._owners])

    def list_unowned_blocks(self, block_ids: ArrayLike) -> list[int]:
        ids = np.asarray(block_ids, int)
        return list(ids[self._owners[ids] == NO_WORKER].tolist())

    def list_target_blocks(self, worker_id: str) -> Integers:
        return np.flatnonzero(self._targets == self._get_index(worker_id))

    def add_copies(self, worker_id: str, block_ids: ArrayLike) -> None:
        """Note that the worker has the blocks in memory or on its disk."""
        index, ids = self._get_index(worker_id), np.asarray(block_ids, int)
        self._is_retained[ids] |= self._last_owners[ids] == index
        ids = ids[(self._copies.take(ids, 1) != index).all(axis=0)]
        for row in reversed(range(MAX_COPY_COUNT)):
            self._copies[row, ids] = self._copies[row - 1].take(ids) if row else index

    def start_load(self, worker_id: str, max_count: int | None = None) -> list[int]:
        """Return the worker's next batch: retained blocks, else unowned ones, else moving ones.

        No attempt waits for the last kind on an idle worker, which therefore gets them all at once.
        """
        index = self._get_index(worker_id)
        ids = np.flatnonzero(self._targets == index)
        if not (is_missing := self._owners[ids] != index).any():
            return []
        share_bytes, is_idle = self._table.byte_counts[ids].sum(), is_missing.all()
        ids = ids[is_missing]
        if (is_unowned := self._owners[ids] == NO_WORKER).any():
            ids = ids[is_unowned]
        if (is_retained := self._find_retaining_workers(ids) == index).any():
            ids = ids[is_retained]
        elif is_unowned.any() or not is_idle:
            if 2 * self._table.byte_counts[ids].sum() > share_bytes:
                ids = ids[interleave_indices(len(ids))]
            sizes = self._table.byte_counts[ids]
            limit = np.clip(share_bytes / BATCHES_PER_SHARE, MIN_BATCH_BYTES, MAX_BATCH_BYTES)
            ids = np.sort(ids[np.cumsum(sizes) - sizes < limit])
        ids = ids[:max_count]
        self._loaders[ids] = index
        return list(ids.tolist())

    def confirm_load(self, worker_id: str, block_ids: Sequence[int]) -> None:
        index, ids = self._get_index(worker_id), np.asarray(block_ids, int)
        self._loaders[ids] = NO_WORKER
        self.add_copies(worker_id, ids)
        self._targets[ids[(self._owners[ids] == NO_WORKER) & self._is_active[ids]]] = index
        self._set_owners(ids[self._targets[ids] == index], index)

    def abandon_load(self, worker_id: str) -> None:
        """Let others load the worker's batch too. The first to finish owns an unowned block."""
        self._loaders[self._loaders == self._get_index(worker_id)] = NO_WORKER

    def remove_worker(self, worker_id: str) -> None:
        index = self._get_index(worker_id)
        self._is_orphaned |= self._last_owners == index
        self._copies[self._copies == index] = NO_WORKER
        ids = np.flatnonzero(self._owners == index)
        self._targets[ids] = self._loaders[ids] = NO_WORKER
        self._set_owners(ids, NO_WORKER)
        self.cancel_loads(worker_id)

    def cancel_loads(self, worker_id: str) -> None:
        """Leave the blocks that the worker has yet to load with their owners, or unowned."""
        self.abandon_load(worker_id)
        np.copyto(self._targets, self._owners, where=self._targets == self._get_index(worker_id))

    def drop_blocks(self, block_ids: ArrayLike) -> None:
        """Remove blocks from the job. Later attempts omit them."""
        ids = np.asarray(block_ids, int)
        self._is_active[ids], self._targets[ids] = False, NO_WORKER
        self._set_owners(ids, NO_WORKER)

    def update_targets(self, shares: Mapping[str, float], has_idle_workers: bool = False) -> None:
        """Give every block an owner as soon as possible, and only then balance the workers.

        An owner that shares omits keeps its blocks, and one with a share of 0 loses them. With
        has_idle_workers, no worker keeps a longer queue of unowned blocks than the others.
        """
        weights, tolerance = self._get_weights(shares), BALANCE_TOLERANCE
        if self._find_unowned().any():
            ids = np.flatnonzero(self._find_unowned() & (self._loaders == NO_WORKER))
            workers = self._find_retaining_workers(ids)
            is_retained = weights[workers] > 0
            self._targets[ids[is_retained]] = workers[is_retained]
            is_selected = np.zeros_like(self._is_active)
            is_selected[ids[~is_retained]] = True
            if has_idle_workers and self._loaders.any():
                tolerance = 0.0
        else:
            is_selected = (self._get_weights(dict.fromkeys(shares, 1.0)) > 0)[self._owners]
        self._balance_targets(is_selected, weights, tolerance)

    def divide_blocks(
        self,
        block_ids: Collection[int],
        worker_ids: Collection[str],
        max_count: int = MAX_BACKUP_WORKER_COUNT,
    ) -> dict[str, list[int]]:
        """Return equal parts for the workers that have the most copies, and of equals for the
        first. No state changes."""
        ids, names = np.array(sorted(block_ids), int), list(worker_ids)
        if not (len(ids) and names):
            return {}
        indices = np.array([*map(self._get_index, names)])
        counts = np.bincount(self._copies.take(ids, 1).ravel(), minlength=len(self._worker_indices))
        indices = indices[np.argsort(-counts[indices], kind="stable")[:max_count]]
        quotas = np.bincount(indices, minlength=len(counts)) * self._costs[ids].sum() / len(indices)
        workers = self._fill_quotas(ids, np.zeros_like(ids), quotas, np.ones(len(ids), bool))
        parts = {
            key: ids[workers == self._worker_indices[key]] for key in self._list_workers(workers)
        }
        return {key: part.tolist() for key, part in parts.items()}

    def plan_spare_copies(self, worker_ids: Collection[str], seed: int) -> dict[str, Integers]:
        """Return the blocks that each worker should fetch, so that each has a second holder."""
        names, is_owned = sorted(worker_ids), self._owners != NO_WORKER
        has_spare = ((self._copies != NO_WORKER) & (self._copies != self._owners)).any(axis=0)
        ids, count = (
            np.flatnonzero(is_owned & ~has_spare),
            min(MAX_BACKUP_WORKER_COUNT, len(names) - 1),
        )
        if count < 1:
            return {}
        ranks = self._get_weights({key: rank for rank, key in enumerate(names)}).astype(int)
        positions = (self._compute_runs(ids, count) + seed * GOLDEN_RATIO) % 1
        # Neighbouring ids often fail together, so the holders are spread over all ids.
        distances = 1 + (positions * count).astype(int) * (len(names) - 1) // count
        holders = (ranks[self._owners[ids]] + distances) % len(names)
        ends = np.cumsum(np.bincount(holders, minlength=len(names)))
        parts = np.split(ids[sort_by_group(holders)], ends[:-1])
        return {key: part for key, part in zip(names, parts, strict=True) if len(part)}

    def _balance_targets(self, is_selected: Flags, weights: Floats, tolerance: float) -> None:
        """Bring each worker's cost among the selected blocks within tolerance of its quota."""
        costs, fractions = self._costs * is_selected, weights / weights.sum()
        quotas = fractions * costs.sum()
        deficits = quotas - np.bincount(self._targets, costs, len(weights))
        margins = tolerance * fractions * self._costs.sum() + costs.max() * (weights > 0)
        is_unbalanced = np.abs(deficits) > margins
        if not is_unbalanced.any():
            return
        # The other workers change only as far as is needed to compensate for the unbalanced ones.
        net_deficit = deficits[is_unbalanced].sum()
        changes = deficits * (~is_unbalanced & (deficits * net_deficit < 0))
        changes *= -net_deficit / (changes.sum() or 1.0)
        changes[is_unbalanced] = deficits[is_unbalanced]
        quotas += changes - deficits
        moved_cost = changes.clip(0).sum()
        is_small = 2 * moved_cost < (fractions * self._costs.sum())[changes > 0].sum()
        # Only the blocks of the workers that release some need to be sorted.
        is_keeping = changes >= 0
        is_keeping[NO_WORKER] = False
        quotas -= is_keeping * np.bincount(self._targets, costs, len(weights))
        ids = self._order[(is_selected & ~is_keeping[self._targets])[self._order]]
        if self._targets[is_selected].any():
            is_ranged = not is_small and 2 * moved_cost < self._costs.sum()
            sizes = np.bincount(self._table.partition_indices[is_selected])
            ids = self._sort_for_release(ids, sizes, changes, deficits > margins, is_ranged)
        targets = self._targets[ids].astype(int)
        targets *= self._take_quotas(ids, targets, quotas)
        quotas = quotas.clip(1e-9) * (changes > 0)
        last_owners = self._last_owners[ids]
        released = np.bincount(last_owners, self._costs[ids] * (targets == NO_WORKER), len(weights))
        is_leaving = 2 * released > np.bincount(self._last_owners, self._costs, len(weights))
        is_consecutive = is_small & is_leaving[last_owners] & (last_owners != NO_WORKER)
        self._targets[ids] = self._fill_quotas(ids, targets, quotas, is_consecutive)

    def _sort_for_release(
        self, ids: Integers, sizes: Integers, changes: Floats, is_receiver: Flags, is_ranged: bool
    ) -> Integers:
        """Return ids in the order in which their targets keep them. sizes is by partition.

        Those that are cheap to move come last, and before them those of the partitions of which
        the worker has the largest fraction. With is_ranged, it releases what it has inherited from
        a lost worker, a clear excess, and then a range that differs from the other workers'.
        """
        targets, partitions = self._targets[ids].astype(int), self._table.partition_indices[ids]
        keys = compute_positions(partitions, targets, sizes)
        if is_ranged:
            order, ranges = np.argsort(ids), np.empty(len(ids))
            ranges[order] = self._compute_ranges(ids[order])
            offsets = np.cumsum(changes < 0) / np.count_nonzero(changes < 0)
            limits = (1 + BALANCE_TOLERANCE) * np.bincount(targets)[targets] / sizes.sum()
            is_excess = keys > limits + 1 / sizes[partitions]
            keys = np.where(is_excess, 1 + keys, (ranges + offsets[targets]) % 1)
            keys = np.where(self._is_orphaned[ids], 1.99, keys)
        is_cached = is_receiver[self._copies.take(ids, 1)].any(axis=0)
        return ids[np.argsort(keys + 2 * (is_cached | (self._owners[ids] != targets)))]

    def _fill_quotas(
        self, ids: Integers, workers: Integers, quotas: Floats, is_consecutive: Flags
    ) -> Integers:
        """Complete workers, which has one for each of ids. Those that have a copy are preferred."""
        is_receiver = quotas > 0
        for copies in *filter(np.any, self._copies.take(ids, 1).astype(int)), np.zeros_like(ids):
            indices = np.flatnonzero((workers == NO_WORKER) & (is_receiver[copies] | ~copies.any()))
            indices = indices[np.argsort(ids[indices])]
            ranged, striped = indices[is_consecutive[indices]], indices[~is_consecutive[indices]]
            offsets = self._last_owners[ids[ranged]] * GOLDEN_RATIO
            striped = striped[interleave_indices(len(striped))]
            positions = [
                (self._compute_runs(ids[ranged], int(is_receiver.sum())) + offsets) % 1,
                compute_positions(self._table.partition_indices[ids[striped]], copies[striped]),
            ]
            indices = np.concatenate([ranged, striped])[np.argsort(np.concatenate(positions))]
            if copies.any():
                fits = self._take_quotas(ids[indices], copies[indices], quotas)
                workers[indices] = copies[indices] * fits
            elif len(indices):
                sizes = self._costs[ids[indices]]
                midpoints = (np.cumsum(sizes) - sizes / 2) / sizes.sum()
                workers[indices] = cut_stripes(midpoints, quotas.clip(1e-9) * is_receiver)
        return workers

    def _take_quotas(self, ids: Integers, workers: Integers, quotas: Floats) -> Flags:
        """Return which of ids fit their workers' quotas, in order, and subtract their costs."""
        # Each worker rounds differently, so that changes of less than a block have their effect.
        sizes, roundings = self._costs[ids], 0.01 + 0.98 * (workers * GOLDEN_RATIO % 1)
        fits = sum_preceding(workers, sizes) + sizes * roundings < quotas[workers]
        quotas -= np.bincount(workers[fits], sizes[fits], len(quotas))
        return np.asarray(fits)

    def _compute_ranges(self, ids: Integers) -> Floats:
        """Return the position in [0, 1) of each of the ascending ids among its last owner's."""
        owners, sizes = self._last_owners[ids], self._costs[ids]
        totals = np.bincount(owners, sizes)[owners]
        return np.asarray((sum_preceding(owners, sizes) + sizes / 2) / totals)

    def _compute_runs(self, ids: Integers, part_count: int) -> Floats:
        """Return positions modulo 1, at which each of part_count equal intervals has runs of about
        RUN_ROW_COUNT rows from the whole range of each last owner.

        With one range of an event log, a worker could not cancel the slopes of its hours' columns.
        """
        owners = self._last_owners[ids]
        row_counts = np.bincount(owners, self._table.row_counts[ids])[owners]
        cycle_counts = np.maximum(1, row_counts // (RUN_ROW_COUNT * max(1, part_count)))
        cycles = self._compute_ranges(ids) * cycle_counts
        return np.asarray(cycles + np.floor(cycles) * GOLDEN_RATIO)

    def _find_retaining_workers(self, ids: Integers) -> Integers:
        """Return the worker that has kept each unowned block since an earlier job, if any."""
        is_retained = self._is_retained[ids] & ~self._is_orphaned[ids]
        return np.asarray(self._last_owners[ids] * (is_retained & (self._owners[ids] == NO_WORKER)))

    def _set_owners(self, block_ids: Integers, index: int) -> None:
        if index != NO_WORKER:
            self._is_orphaned[block_ids] &= self._owners[block_ids] == NO_WORKER
            self._last_owners[block_ids] = index
        self._owners[block_ids] = index
        self.__dict__.pop("owned_blocks", None)

    def _list_workers(self, indices: NDArray[np.uint16] | Integers) -> list[str]:
        counts = np.bincount(indices, minlength=len(self._worker_indices))
        return [key for key, index in self._worker_indices.items() if key and counts[index]]

    def _find_unowned(self) -> Flags:
        return np.asarray(self._is_active & (self._owners == NO_WORKER))

    def _get_weights(self, shares: Mapping[str, float]) -> Floats:
        indices = [self._get_index(worker_id) for worker_id in sorted(shares)]
        weights = [shares[worker_id] for worker_id in sorted(shares)]
        return np.bincount(indices, weights, len(self._worker_indices)).astype(float)

    def _get_index(self, worker_id: str) -> int:
        return self._worker_indices.setdefault(worker_id, len(self._worker_indices))
