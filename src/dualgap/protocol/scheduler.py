"""Decides which worker owns each block, and which server hosts each shard."""

import heapq
import random
from collections.abc import Collection, Mapping, Sequence

# Blocks move only when a worker's share of the work is outside these multiples of the mean.
MAX_SHARE = 1.15
MIN_SHARE = 0.75
GOLDEN_RATIO = (1 + 5**0.5) / 2


class BlockScheduler:
    """A block changes owner when its new owner has loaded it; until then the old one uses it.

    previous_owners maps a block to the worker that probably has it in its cache, and speeds maps
    a worker to its relative throughput. Both may be incomplete.
    """

    def __init__(
        self,
        costs: Sequence[int],
        previous_owners: dict[int, str],
        speeds: Mapping[str, float],
    ) -> None:
        self.owned_blocks: dict[str, set[int]] = {}
        self._costs = costs
        self._total_cost = sum(costs)
        self._previous_owners = previous_owners
        self._speeds = speeds
        self._owners: dict[int, str] = {}
        self._loading_blocks: dict[str, set[int]] = {}
        self._unplanned_blocks = set(range(len(costs)))
        self._failed_workers: set[str] = set()
        self._random = random.Random(0)
        self._sequence_positions: dict[str, float] = {}

    def count_unowned_blocks(self) -> int:
        return len(self._costs) - len(self._owners)

    def has_loads(self) -> bool:
        return any(self._loading_blocks.values())

    def get_load(self, worker_id: str) -> int:
        """Return the cost of the blocks that a worker owns or is loading."""
        block_ids = self.owned_blocks[worker_id] | self._loading_blocks[worker_id]
        return sum(map(self._costs.__getitem__, block_ids))

    def add_worker(self, worker_id: str) -> None:
        self.owned_blocks[worker_id], self._loading_blocks[worker_id] = set(), set()

    def remove_worker(self, worker_id: str) -> None:
        self._failed_workers.add(worker_id)
        for block_id in self.owned_blocks.pop(worker_id):
            self._previous_owners[block_id] = self._owners.pop(block_id)
            self._unplanned_blocks.add(block_id)
        self._unplanned_blocks.update(
            block_id
            for block_id in self._loading_blocks.pop(worker_id)
            if block_id not in self._owners
        )

    def confirm_load(self, worker_id: str, block_ids: Collection[int]) -> None:
        self._failed_workers.discard(worker_id)
        for block_id in block_ids:
            if block_id in self._owners:
                self.owned_blocks[self._owners[block_id]].remove(block_id)
            self._owners[block_id] = worker_id
        self.owned_blocks[worker_id].update(block_ids)
        self._loading_blocks[worker_id].difference_update(block_ids)
        self._unplanned_blocks.difference_update(block_ids)

    def plan_unowned_blocks(self) -> dict[str, list[int]]:
        """Return the loads that give every block an owner.

        Blocks go to the least loaded worker in id order. Consecutive blocks therefore reach
        different workers, and each worker receives a stratified sample of all partitions.
        A readmitted worker may still be faulty, so no unowned block waits for it: it receives
        blocks by rebalancing, during which their old owners keep using them.
        """
        if not self._unplanned_blocks or not self.owned_blocks:
            return {}
        shares = self._compute_shares()
        if 2 * len(self._failed_workers.intersection(shares)) < len(shares):
            shares = {
                key: share for key, share in shares.items() if key not in self._failed_workers
            }
        loading_blocks = (self._loading_blocks[worker_id] for worker_id in shares)
        block_ids = sorted(self._unplanned_blocks.difference(*loading_blocks))
        self._unplanned_blocks = set()
        scales = self._compute_share_scales()
        loads = self._select_cached_blocks(block_ids, shares, scales)
        uncached_ids = sorted(set(block_ids).difference(*loads.values()))
        heap = [(share, self._random.random(), worker_id) for worker_id, share in shares.items()]
        heapq.heapify(heap)
        for block_id in uncached_ids:
            share, _, worker_id = heap[0]
            share += self._costs[block_id] * scales[worker_id]
            heapq.heapreplace(heap, (share, self._random.random(), worker_id))
            loads.setdefault(worker_id, []).append(block_id)
        return self._record_loads(loads)

    def compute_imbalance(self) -> float:
        """Return the fraction by which the longest pass exceeds a balanced one; 0 if tolerable."""
        shares = self._compute_shares().values()
        return 0.0 if all(MIN_SHARE <= share <= MAX_SHARE for share in shares) else max(shares) - 1

    def plan_rebalance(self) -> dict[str, list[int]]:
        """Return loads that equalize pass times. Requires that no block is unowned or loading."""
        if not self.compute_imbalance():
            return {}
        shares = self._compute_shares()
        scales = self._compute_share_scales()
        movable = {worker_id: sorted(blocks) for worker_id, blocks in self.owned_blocks.items()}
        donors = [(-share, worker_id) for worker_id, share in shares.items() if share > 1]
        receivers = [(share, worker_id) for worker_id, share in shares.items() if share <= 1]
        heapq.heapify(donors)
        heapq.heapify(receivers)
        loads: dict[str, list[int]] = {}
        while donors and receivers:
            donor, receiver = heapq.heappop(donors)[1], receivers[0][1]
            if not movable[donor]:
                continue
            block_id = self._choose_block(movable[donor], receiver)
            cost = self._costs[block_id]
            # The margin of half a block avoids moves that only exchange two similar shares.
            if shares[receiver] + 1.5 * cost * scales[receiver] < shares[donor]:
                movable[donor].remove(block_id)
                loads.setdefault(receiver, []).append(block_id)
                shares[donor] -= cost * scales[donor]
                shares[receiver] += cost * scales[receiver]
                heapq.heapreplace(receivers, (shares[receiver], receiver))
                heapq.heappush(donors, (-shares[donor], donor))
        return self._record_loads(loads)

    def _select_cached_blocks(
        self, block_ids: Sequence[int], shares: dict[str, float], scales: Mapping[str, float]
    ) -> dict[str, list[int]]:
        """Return the cached blocks that fit each worker's share, and add them to shares."""
        cached: dict[str, list[int]] = {}
        for block_id in block_ids:
            if (owner := self._previous_owners.get(block_id)) in shares:
                cached.setdefault(owner, []).append(block_id)
        loads: dict[str, list[int]] = {}
        for worker_id, candidates in cached.items():
            scale = scales[worker_id]
            limit = 1 + scale * (max(map(self._costs.__getitem__, candidates)) - 0.5)
            while candidates:
                block_id = candidates.pop(self._choose_index(worker_id, len(candidates)))
                if (share := shares[worker_id] + scale * self._costs[block_id]) < limit:
                    shares[worker_id] = share
                    loads.setdefault(worker_id, []).append(block_id)
        return loads

    def _choose_block(self, block_ids: Sequence[int], receiver: str) -> int:
        cached_ids = [block for block in block_ids if self._previous_owners.get(block) == receiver]
        candidates = cached_ids or block_ids
        return candidates[self._choose_index(receiver, len(candidates))]

    def _choose_index(self, worker_id: str, count: int) -> int:
        """Return the next index below count of the worker's low-discrepancy sequence.

        Block ids follow the partitions, and the solver needs each worker to cover them evenly.
        """
        position = self._sequence_positions.get(worker_id) or self._random.random()
        self._sequence_positions[worker_id] = (position + GOLDEN_RATIO) % 1
        return int(position * count)

    def _compute_share_scales(self) -> dict[str, float]:
        """Return each worker's pass time per unit of cost, where a balanced pass takes 1."""
        speeds = {worker: self._speeds.get(worker, 1.0) for worker in sorted(self.owned_blocks)}
        balanced_time = self._total_cost / sum(speeds.values())
        return {worker_id: 1 / (speed * balanced_time) for worker_id, speed in speeds.items()}

    def _compute_shares(self) -> dict[str, float]:
        scales = self._compute_share_scales()
        return {worker_id: self.get_load(worker_id) * scale for worker_id, scale in scales.items()}

    def _record_loads(self, loads: dict[str, list[int]]) -> dict[str, list[int]]:
        for worker_id, block_ids in loads.items():
            block_ids.sort()
            self._loading_blocks[worker_id].update(block_ids)
        return loads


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
