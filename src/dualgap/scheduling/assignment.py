"""Decides which worker loads and owns each block of a job."""

from collections.abc import Iterable, Mapping, Sequence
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
    sum_preceding,
)
from dualgap.training.block_table import BlockTable

Flags = NDArray[np.bool_]
NO_WORKER = 0
# The fixed work of a row's coordinate step, in units of the work for one nonzero.
ROW_COST = 10
# A worker is unbalanced if its cost differs from its quota by this fraction and one block.
BALANCE_TOLERANCE = 0.25
# Unowned blocks change their target when a worker lags by more than a batch.
LOAD_TOLERANCE = 0.14
# A worker loads its share in several batches, so that others can take the batches of a slow one.
BATCHES_PER_SHARE = 8
MIN_BATCH_BYTES, MAX_BATCH_BYTES = 2**21, 2**28


class BlockAssignment:
    """Each block has a target worker, which becomes its owner once it has loaded the block.

    Until then the previous owner, if any, uses it. cached_blocks pairs a worker with blocks that
    it probably has in memory. A share is a worker's relative throughput.
    """

    def __init__(self, table: BlockTable, cached_blocks: Iterable[tuple[str, ArrayLike]]) -> None:
        self._table = table
        self._costs = table.nonzero_counts + ROW_COST * table.row_counts
        self._order = interleave_indices(len(table))
        self._is_active = np.ones(len(table), bool)
        self._worker_indices = {"": NO_WORKER}
        # Each holds a worker index for each block. A caching worker has the block but does not own
        # it.
        self._owners, self._targets, self._loaders, self._caching_workers = np.zeros(
            (4, len(table)), int
        )
        for worker_id, block_ids in cached_blocks:
            self._caching_workers[np.asarray(block_ids, int)] = self._get_index(worker_id)

    @cached_property
    def owned_blocks(self) -> dict[str, tuple[int, ...]]:
        """The ascending block ids of each worker that owns a block."""
        ends = np.cumsum(np.bincount(self._owners, minlength=len(self._worker_indices)))
        parts = np.split(np.argsort(self._owners, kind="stable"), ends[:-1])
        pairs = zip(self._worker_indices, parts, strict=True)
        return {key: tuple(part.tolist()) for key, part in pairs if key and len(part)}

    def list_owned_blocks(self, worker_id: str) -> tuple[int, ...]:
        """Unlike owned_blocks, this does not sort all blocks after each change."""
        return tuple(np.flatnonzero(self._owners == self._get_index(worker_id)).tolist())

    def get_costs(self) -> dict[str, float]:
        """Return the work of a pass over each worker's own blocks."""
        costs = np.bincount(self._owners, self._costs, len(self._worker_indices))
        return dict(zip(self._worker_indices, costs.tolist(), strict=True))

    def count_unowned_blocks(self) -> int:
        return int(np.count_nonzero(self._find_unowned()))

    def list_loaders(self, of_unowned_blocks: bool = False) -> list[str]:
        """Return the workers that have blocks to load."""
        is_selected = self._find_unowned() if of_unowned_blocks else self._targets != self._owners
        counts = np.bincount(self._targets[is_selected], minlength=len(self._worker_indices))
        return [key for key, index in self._worker_indices.items() if key and counts[index]]

    def start_load(self, worker_id: str, max_count: int | None = None) -> list[int]:
        """Return the worker's next batch: cached blocks, else unowned ones, else moving ones."""
        index = self._get_index(worker_id)
        ids = np.flatnonzero(self._targets == index)
        share_bytes = self._table.byte_counts[ids].sum()
        ids = ids[self._owners[ids] != index]
        if (is_unowned := self._owners[ids] == NO_WORKER).any():
            ids = ids[is_unowned]
        if is_unowned.any() and (is_cached := self._caching_workers[ids] == index).any():
            ids = ids[is_cached]
        else:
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
        self._targets[ids[(self._owners[ids] == NO_WORKER) & self._is_active[ids]]] = index
        self._set_owners(ids[self._targets[ids] == index], index)

    def abandon_load(self, worker_id: str) -> None:
        """Let others load the worker's batch too. The first to finish owns an unowned block."""
        self._loaders[self._loaders == self._get_index(worker_id)] = NO_WORKER

    def remove_worker(self, worker_id: str) -> None:
        index = self._get_index(worker_id)
        self._set_owners(np.flatnonzero(self._owners == index), NO_WORKER)
        self.cancel_loads(worker_id)

    def cancel_loads(self, worker_id: str) -> None:
        """Leave the blocks that the worker has yet to load with their owners, or unowned."""
        self.abandon_load(worker_id)
        np.copyto(self._targets, self._owners, where=self._targets == self._get_index(worker_id))

    def return_blocks(self, worker_id: str, block_ids: ArrayLike) -> None:
        """Make a worker the owner of blocks again, which it has kept since it owned them."""
        index, ids = self._get_index(worker_id), np.asarray(block_ids, int)
        ids = ids[self._is_active[ids]]
        self._targets[ids] = index
        self._set_owners(ids[self._owners[ids] != index], index)

    def drop_blocks(self, block_ids: ArrayLike) -> None:
        """Remove blocks from the job. Later attempts omit them."""
        ids = np.asarray(block_ids, int)
        self._is_active[ids], self._targets[ids] = False, NO_WORKER
        self._set_owners(ids, NO_WORKER)

    def compute_imbalance(self, shares: Mapping[str, float]) -> float:
        """Return the fraction of all costs by which workers exceed BALANCE_TOLERANCE."""
        weights = self._get_weights(shares)
        costs = np.bincount(self._targets, self._costs * self._is_active, len(weights))
        weights[(costs == 0) & (weights > 0)] = 1.0  # An idle worker may have recovered.
        quotas = weights / weights.sum()
        deficits, margins = quotas - costs / costs.sum(), BALANCE_TOLERANCE * quotas
        return max(float((sign * deficits - margins).clip(0).sum()) for sign in (1, -1))

    def update_targets(self, shares: Mapping[str, float]) -> None:
        """Give every block an owner as soon as possible, and only then balance the workers."""
        weights, is_unowned = self._get_weights(shares), self._find_unowned()
        if not is_unowned.any():
            return self._balance_targets(self._is_active, weights, BALANCE_TOLERANCE)
        is_waiting = is_unowned & (self._loaders == NO_WORKER)
        is_cached = is_waiting & (weights[self._caching_workers] > 0)
        self._targets[is_cached] = self._caching_workers[is_cached]
        self._balance_targets(is_waiting & ~is_cached, weights, LOAD_TOLERANCE)

    def spread_blocks(self, block_ids: ArrayLike, shares: Mapping[str, float]) -> None:
        """Divide those blocks that are not moving yet among shares, whatever else those own."""
        is_selected = np.zeros_like(self._is_active)
        is_selected[np.asarray(block_ids, int)] = True
        is_selected &= self._targets == self._owners
        self._targets[is_selected] = NO_WORKER
        self._balance_targets(is_selected, self._get_weights(shares), 0.0)

    def _balance_targets(self, is_selected: Flags, weights: Floats, tolerance: float) -> None:
        """Bring each worker's cost among the selected blocks within tolerance of its quota."""
        ids = self._order[is_selected[self._order]]
        if not len(ids):
            return
        targets, owners, costs = self._targets[ids], self._owners[ids], self._costs[ids]
        fractions = weights / weights.sum()
        quotas = fractions * costs.sum()
        deficits = quotas - np.bincount(targets, costs, len(weights))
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
        # Each worker rounds differently, so that changes of less than a block have their effect.
        roundings = 0.01 + 0.98 * (np.arange(len(weights)) * GOLDEN_RATIO % 1)
        # A worker above its quota releases the blocks that are cheapest to move, and then those of
        # the partitions of which it has the largest fraction.
        partitions = self._table.partition_indices[ids]
        caching_workers = np.where(
            (owners != targets) & (owners != NO_WORKER), owners, self._caching_workers[ids]
        )
        is_cheap = (owners != targets) | (deficits > margins)[caching_workers]
        order = np.argsort(compute_positions(partitions, targets) + is_cheap)
        new_targets = np.zeros_like(targets)
        for candidates in (targets, caching_workers):
            indices = order[new_targets[order] == NO_WORKER]
            workers, sizes = candidates[indices], costs[indices]
            fits = sum_preceding(workers, sizes) + sizes * roundings[workers] < quotas[workers]
            new_targets[indices[fits]] = workers[fits]
            quotas -= np.bincount(workers[fits], sizes[fits], len(quotas))
        if len(indices := np.flatnonzero(new_targets == NO_WORKER)):
            indices = indices[np.argsort(compute_positions(partitions[indices]))]
            sizes = costs[indices]
            midpoints = (np.cumsum(sizes) - sizes / 2) / sizes.sum()
            new_targets[indices] = cut_stripes(midpoints, quotas.clip(1e-9) * (changes > 0))
        self._targets[ids] = new_targets

    def _set_owners(self, block_ids: Integers, index: int) -> None:
        self._caching_workers[block_ids], self._owners[block_ids] = self._owners[block_ids], index
        self.__dict__.pop("owned_blocks", None)

    def _find_unowned(self) -> Flags:
        return np.asarray(self._is_active & (self._owners == NO_WORKER))

    def _get_weights(self, shares: Mapping[str, float]) -> Floats:
        indices = [self._get_index(worker_id) for worker_id in sorted(shares)]
        weights = [shares[worker_id] for worker_id in sorted(shares)]
        return np.bincount(indices, weights, len(self._worker_indices)).astype(float)

    def _get_index(self, worker_id: str) -> int:
        return self._worker_indices.setdefault(worker_id, len(self._worker_indices))
