"""Decides which worker owns each block, and which server hosts each shard."""

import heapq
import random
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from dualgap.concurrency import SLICE_WORK, Steps
from dualgap.protocol.pacing import DISPENSABLE_WORKER_SHARE

Loads = dict[str, list[int]]
# Blocks move only when a worker's share of the work is outside these multiples of the mean.
MAX_SHARE = 1.15
MIN_SHARE = 0.75
GOLDEN_RATIO = (1 + 5**0.5) / 2


class BlockScheduler:
    """A block changes owner when its new owner has loaded it; until then the old one uses it.

    cached_blocks has pairs of a worker and blocks that are probably in its cache, and speeds maps
    a worker to its relative throughput. Both may be incomplete. Each of owned_blocks ascends.

    One plan may be in progress at a time. Workers may change and loads may end between its steps.
    """

    def __init__(
        self,
        costs: ArrayLike,
        cached_blocks: Iterable[tuple[str, Sequence[int]]],
        speeds: Mapping[str, float],
    ) -> None:
        self.owned_blocks: dict[str, tuple[int, ...]] = {}
        self._costs = np.asarray(costs, np.int64)
        self._total_cost = int(self._costs.sum())
        self._speeds = speeds
        # These two hold a worker id or None for each block.
        self._owners = np.full(len(self._costs), None)
        self._previous_owners = self._owners.copy()
        for worker_id, block_ids in cached_blocks:
            self._previous_owners[list(block_ids)] = worker_id
        self._unowned_count = len(self._costs)
        self._is_unplanned = np.ones(len(self._costs), bool)
        self._loading_blocks: dict[str, NDArray[np.int64]] = {}
        self._owned_costs: dict[str, int] = {}
        self._failed_workers: set[str] = set()
        self._random = random.Random(0)
        self._sequence_positions: dict[str, float] = {}

    def count_unowned_blocks(self) -> int:
        return self._unowned_count

    def has_unplanned_blocks(self) -> bool:
        return bool(self._unowned_count and self._is_unplanned.any())

    def count_new_workers(self) -> int:
        """Count the workers that have neither owned a block nor failed."""
        idle_ids = {worker_id for worker_id, blocks in self.owned_blocks.items() if not blocks}
        return len(idle_ids - self._failed_workers)

    def has_loads(self) -> bool:
        return any(map(len, self._loading_blocks.values()))

    def get_load(self, worker_id: str) -> int:
        """Return the cost of the blocks that a worker owns or is loading."""
        loading_ids = self._loading_blocks[worker_id]
        loading_cost = int(self._costs[loading_ids].sum()) if len(loading_ids) else 0
        return self._owned_costs[worker_id] + loading_cost

    def add_worker(self, worker_id: str) -> None:
        self.owned_blocks[worker_id], self._owned_costs[worker_id] = (), 0
        self._loading_blocks[worker_id] = np.empty(0, np.int64)

    def postpone_uncached_workers(self) -> None:
        """Treat a few workers without cached blocks as readmitted, if most blocks are cached.

        The others start at once, and would lose more by waiting for a whole load than it gains.
        """
        cached_ids = self._previous_owners[self._previous_owners.astype(bool)]
        uncached_ids = self.owned_blocks.keys() - cached_ids.tolist()
        is_few = len(uncached_ids) <= DISPENSABLE_WORKER_SHARE * len(self.owned_blocks)
        if is_few and 2 * len(cached_ids) > len(self._costs):
            self._failed_workers.update(uncached_ids)

    def remove_worker(self, worker_id: str) -> None:
        self._failed_workers.add(worker_id)
        del self._owned_costs[worker_id]
        owned_ids = np.array(self.owned_blocks.pop(worker_id), np.int64)
        self._previous_owners[owned_ids], self._owners[owned_ids] = worker_id, None
        self._unowned_count += len(owned_ids)
        self._is_unplanned[owned_ids] = True
        self._cancel_load(self._loading_blocks.pop(worker_id))

    def confirm_load(self, worker_id: str, block_ids: Sequence[int]) -> None:
        self._failed_workers.discard(worker_id)
        indices = np.array(block_ids, np.int64)
        for owner, moved_ids in _group_blocks(indices, self._owners).items():
            if owner is None:
                self._unowned_count -= len(moved_ids)
                continue
            self.owned_blocks[owner] = _remove_sorted(self.owned_blocks[owner], moved_ids)
            self._owned_costs[owner] -= sum(map(self._costs.item, moved_ids))
        self._owners[indices], self._is_unplanned[indices] = worker_id, False
        self.owned_blocks[worker_id] = tuple(sorted([*self.owned_blocks[worker_id], *block_ids]))
        self._owned_costs[worker_id] += int(self._costs[indices].sum())
        remaining_ids = set(self._loading_blocks[worker_id].tolist()).difference(block_ids)
        self._loading_blocks[worker_id] = np.array(sorted(remaining_ids), np.int64)

    def plan_unowned_blocks(self) -> Steps[Loads]:
        """Return the loads that give every block an owner.

        Blocks go to the least loaded worker in id order. Consecutive blocks therefore reach
        different workers, and each worker receives a stratified sample of all partitions.
        A readmitted worker may still be faulty, so no unowned block waits for it: it receives
        blocks by rebalancing, during which their old owners keep using them.
        """
        if not self.has_unplanned_blocks() or not self.owned_blocks:
            return {}
        failed_ids = self._failed_workers.intersection(self.owned_blocks)
        excluded_ids = failed_ids if 2 * len(failed_ids) < len(self.owned_blocks) else ()
        scales = self._compute_share_scales(excluded_ids)
        shares = self._compute_shares(scales)
        is_pending, self._is_unplanned = self._is_unplanned, np.zeros_like(self._is_unplanned)
        for worker_id in shares:
            is_pending[self._loading_blocks[worker_id]] = False
        loads: Loads = {}
        # New blocks come first. Otherwise a worker without cached blocks would get all of them.
        is_new = is_pending & ~self._previous_owners.astype(bool)
        yield from self._spread_blocks(is_new, shares, scales, loads)
        is_pending &= ~is_new
        cached = yield from self._group_by_previous_owner(np.flatnonzero(is_pending))
        for worker_id in filter(cached.__contains__, shares):
            block_ids = self._select_cached_blocks(
                worker_id, cached[worker_id], shares, scales[worker_id]
            )
            loads.setdefault(worker_id, []).extend(block_ids)
            is_pending[block_ids] = False
            yield len(cached[worker_id])
        yield from self._spread_blocks(is_pending, shares, scales, loads)
        return (yield from self._record_loads(loads))

    def compute_imbalance(self) -> float:
        """Return the fraction by which the longest pass exceeds a balanced one; 0 if tolerable."""
        shares = self._compute_shares(self._compute_share_scales()).values()
        return 0.0 if all(MIN_SHARE <= share <= MAX_SHARE for share in shares) else max(shares) - 1

    def plan_rebalance(self) -> Steps[Loads]:
        """Return loads that equalize pass times; none while a block is unowned or loading."""
        if self._unowned_count or self.has_loads() or not self.compute_imbalance():
            return {}
        scales = self._compute_share_scales()
        shares = self._compute_shares(scales)
        movable = {worker_id: list(blocks) for worker_id, blocks in self.owned_blocks.items()}
        donors = [(-share, worker_id) for worker_id, share in shares.items() if share > 1]
        receivers = [(share, worker_id) for worker_id, share in shares.items() if share <= 1]
        heapq.heapify(donors)
        heapq.heapify(receivers)
        owners, cached_by_donor = self._owners.copy(), {}
        cached = yield from self._group_by_previous_owner(np.arange(len(owners)))
        for _, receiver in receivers:
            cached_ids = np.array(cached.get(receiver, ()), np.int64)
            cached_by_donor[receiver] = _group_blocks(cached_ids, owners)
            yield len(cached_ids)
        loads: Loads = {}
        while donors and receivers:
            donor, receiver = heapq.heappop(donors)[1], receivers[0][1]
            if not movable[donor]:
                continue
            cached_candidates = cached_by_donor[receiver].get(donor, ())
            index = self._choose_block(movable[donor], cached_candidates, receiver)
            cost = self._costs.item(movable[donor][index])
            # The margin of half a block avoids moves that only exchange two similar shares.
            if shares[receiver] + 1.5 * cost * scales[receiver] < shares[donor]:
                loads.setdefault(receiver, []).append(movable[donor].pop(index))
                shares[donor] -= cost * scales[donor]
                shares[receiver] += cost * scales[receiver]
                heapq.heapreplace(receivers, (shares[receiver], receiver))
                heapq.heappush(donors, (-shares[donor], donor))
            yield 1 + len(cached_candidates)
        return (yield from self._record_loads(loads))

    def _spread_blocks(
        self,
        is_selected: NDArray[np.bool_],
        shares: dict[str, float],
        scales: Mapping[str, float],
        loads: Loads,
    ) -> Steps[None]:
        """Add each selected block to the loads and the share of the least loaded worker."""
        if not is_selected.any():
            return
        heap = [(share, self._random.random(), worker_id) for worker_id, share in shares.items()]
        heapq.heapify(heap)
        for block_id in np.flatnonzero(is_selected).tolist():
            share, _, worker_id = heap[0]
            share += self._costs.item(block_id) * scales[worker_id]
            heapq.heapreplace(heap, (share, self._random.random(), worker_id))
            loads.setdefault(worker_id, []).append(block_id)
            yield 1
        shares.update((worker_id, share) for share, _, worker_id in heap)

    def _group_by_previous_owner(
        self, block_ids: NDArray[np.int64]
    ) -> Steps[dict[str | None, list[int]]]:
        groups: dict[str | None, list[int]] = defaultdict(list)
        cached_ids = block_ids[self._previous_owners[block_ids].astype(bool)]
        for start in range(0, len(cached_ids), SLICE_WORK):
            part = cached_ids[start : start + SLICE_WORK]
            for owner, owned_ids in _group_blocks(part, self._previous_owners).items():
                groups[owner] += owned_ids
            yield len(part)
        return groups

    def _select_cached_blocks(
        self, worker_id: str, cached_ids: list[int], shares: dict[str, float], scale: float
    ) -> list[int]:
        """Return those of cached_ids that fit the worker's share, and add them to shares."""
        costs = self._costs[cached_ids]
        limit = 1 + scale * (int(costs.max()) - 0.5)
        if (share := shares[worker_id] + scale * int(costs.sum())) < limit:
            shares[worker_id] = share
            return cached_ids
        candidates, selected_ids = list(cached_ids), []
        while candidates:
            block_id = candidates.pop(self._choose_index(worker_id, len(candidates)))
            if (share := shares[worker_id] + scale * self._costs.item(block_id)) < limit:
                shares[worker_id] = share
                selected_ids.append(block_id)
        return selected_ids

    def _choose_block(self, block_ids: list[int], cached_ids: Sequence[int], receiver: str) -> int:
        """Return an index into the ascending block_ids, preferably that of one of cached_ids."""
        indices = [
            index
            for block_id in cached_ids
            if block_ids[index := bisect_left(block_ids, block_id) % len(block_ids)] == block_id
        ] or range(len(block_ids))
        return indices[self._choose_index(receiver, len(indices))]

    def _choose_index(self, worker_id: str, count: int) -> int:
        """Return the next index below count of the worker's low-discrepancy sequence.

        Block ids follow the partitions, and the solver needs each worker to cover them evenly.
        """
        position = self._sequence_positions.get(worker_id) or self._random.random()
        self._sequence_positions[worker_id] = (position + GOLDEN_RATIO) % 1
        return int(position * count)

    def _compute_share_scales(self, excluded_ids: Collection[str] = ()) -> dict[str, float]:
        """Return each worker's pass time per unit of cost, where a balanced pass takes 1."""
        worker_ids = sorted(self.owned_blocks.keys() - excluded_ids)
        speeds = {worker_id: self._speeds.get(worker_id, 1.0) for worker_id in worker_ids}
        balanced_time = self._total_cost / sum(speeds.values())
        return {worker_id: 1 / (speed * balanced_time) for worker_id, speed in speeds.items()}

    def _compute_shares(self, scales: Mapping[str, float]) -> dict[str, float]:
        return {worker_id: self.get_load(worker_id) * scale for worker_id, scale in scales.items()}

    def _record_loads(self, planned: Loads) -> Steps[Loads]:
        """Omit the workers that were removed during the planning."""
        arrays = {}
        for worker_id in list(planned):
            arrays[worker_id] = np.sort(np.array(planned.pop(worker_id), np.int64))
            yield len(arrays[worker_id])
        loads = {}
        for worker_id, block_ids in arrays.items():
            if worker_id not in self.owned_blocks:
                self._cancel_load(block_ids)
            elif len(block_ids):
                loading_ids = self._loading_blocks[worker_id]
                self._loading_blocks[worker_id] = np.concatenate([loading_ids, block_ids])
                loads[worker_id] = block_ids.tolist()
        return loads

    def _cancel_load(self, block_ids: NDArray[np.int64]) -> None:
        self._is_unplanned[block_ids] |= ~self._owners[block_ids].astype(bool)


def _group_blocks(
    block_ids: NDArray[np.int64], owners: NDArray[np.object_]
) -> dict[str | None, list[int]]:
    groups = defaultdict(list)
    for block_id, owner in zip(block_ids.tolist(), owners[block_ids].tolist(), strict=True):
        groups[owner].append(block_id)
    return groups


def _remove_sorted(block_ids: Sequence[int], removed_ids: Iterable[int]) -> tuple[int, ...]:
    remaining_ids = list(block_ids)
    for block_id in removed_ids:
        del remaining_ids[bisect_left(remaining_ids, block_id)]
    return tuple(remaining_ids)


def place_shards(current: Sequence[str | None], server_ids: Collection[str]) -> list[str]:
    """Return a balanced server id for each shard, keeping current ones where possible."""
    capacity = -(-len(current) // len(server_ids))
    counts = dict.fromkeys(sorted(server_ids), 0)
    placement: dict[int, str] = {}
    for index, server_id in enumerate(current):
        if server_id in counts and counts[server_id] < capacity:
            placement[index] = server_id
            counts[server_id] += 1
    for index in range(len(current)):
        if index not in placement:
            placement[index] = min(counts, key=counts.__getitem__)
            counts[placement[index]] += 1
    return [placement[index] for index in range(len(current))]
