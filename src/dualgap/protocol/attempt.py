"""Decides which updates an attempt includes, and when it stops waiting."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from dualgap.protocol.heartbeats import AttemptId
from dualgap.protocol.manifest import DualGroup
from dualgap.protocol.messages import Ready
from dualgap.storage.digests import Digest


def list_states(groups: Iterable[DualGroup]) -> tuple[tuple[Digest | None, tuple[int, ...]], ...]:
    return tuple((group.state, group.block_ids) for group in groups)


def _share_block_ids(ready: Ready, groups: tuple[DualGroup, ...]) -> Ready:
    """Return an equal report that uses the tuples of groups in place of its own copies.

    The copies are then freed while they are in the processor's cache, and later comparisons of
    the shared tuples do not visit the integers.
    """
    block_ids, states, staged = groups[0].block_ids, list_states(groups), ready.staged_group
    if ready.starting_states == states:
        ready = replace(ready, starting_states=states)
    if staged is not None and staged.block_ids == block_ids:
        ready = replace(ready, staged_group=replace(staged, block_ids=block_ids))
    if ready.evaluated_block_ids == block_ids:
        ready = replace(ready, evaluated_block_ids=block_ids)
    return ready


class Attempt:
    """groups gives each worker the committed duals of its blocks; no block has two workers."""

    def __init__(
        self,
        attempt_id: AttemptId,
        base: Digest,
        groups: Mapping[str, tuple[DualGroup, ...]],
        deadline_seconds: float,
    ) -> None:
        self.attempt_id = attempt_id
        self.base = base
        self.groups = groups
        self.deadline_seconds = deadline_seconds
        self.pending_workers = dict.fromkeys(groups)
        self.included: dict[str, Ready] = {}
        self._min_wait_seconds = 0.0

    def compute_blocks_per_worker(self) -> float:
        counts = (len(group.block_ids) for groups in self.groups.values() for group in groups)
        return sum(counts) / max(1, len(self.groups))

    def accept_report(self, worker_id: str, ready: Ready, elapsed_seconds: float) -> bool:
        """Include the report unless it is late, a duplicate, or computed from another state."""
        if not (self.is_report_current(worker_id, ready) and self.has_base_duals(worker_id, ready)):
            return False
        if not self.has_ready_majority():
            # A worker is late only relative to its peers: when all are slow, nobody is evicted.
            self._min_wait_seconds = 2 * elapsed_seconds
            self.deadline_seconds = max(self.deadline_seconds, self._min_wait_seconds)
        del self.pending_workers[worker_id]
        self.included[worker_id] = _share_block_ids(ready, self.groups[worker_id])
        return True

    def is_report_current(self, worker_id: str, ready: Ready) -> bool:
        is_pending = worker_id in self.pending_workers
        return is_pending and (ready.attempt_id, ready.base) == (self.attempt_id, self.base)

    def has_base_duals(self, worker_id: str, ready: Ready) -> bool:
        return ready.starting_states == list_states(self.groups[worker_id])

    def exclude_worker(self, worker_id: str) -> None:
        self.pending_workers.pop(worker_id, None)

    def is_worker_late(self, elapsed_seconds: float, running_attempt: AttemptId | None) -> bool:
        """Tell whether to give up on a pending worker whose heartbeat names running_attempt."""
        return elapsed_seconds > self.deadline_seconds and (
            self.has_ready_majority() or running_attempt != self.attempt_id
        )

    def is_worker_stalled(self, transfer_seconds: float) -> bool:
        """Tell whether a worker has waited for servers half as long as an isolated one."""
        return self.has_ready_majority() and transfer_seconds > self.deadline_seconds / 4

    def is_worker_isolated(self, elapsed_seconds: float, transfer_seconds: float) -> bool:
        """Tell whether a worker that has waited transfer_seconds for servers cannot reach them."""
        has_waited = self.has_ready_majority() and elapsed_seconds > self._min_wait_seconds
        return has_waited and transfer_seconds > self.deadline_seconds / 2

    def has_ready_majority(self) -> bool:
        return len(self.included) >= 2 * len(self.pending_workers)
