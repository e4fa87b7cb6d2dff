"""Decides which updates an attempt includes."""

from collections.abc import Iterable, Mapping

from dualgap.storage.digests import Digest
from dualgap.training.manifest import DualGroup
from dualgap.training.messages import RunAttempt, TransferFailure, WorkerResult


def list_states(groups: Iterable[DualGroup]) -> tuple[tuple[Digest | None, tuple[int, ...]], ...]:
    return tuple((group.state, group.block_ids) for group in groups)


class Attempt:
    """groups gives each worker the committed duals of its blocks; no block has two workers.

    request has the fields that are equal for all workers. selected_ids restricts the blocks that a
    worker processes. wait_seconds preceded the start, while workers loaded blocks.
    """

    def __init__(self, request: RunAttempt, groups: Mapping[str, tuple[DualGroup, ...]]) -> None:
        self.request = request
        self.groups = groups
        self.selected_ids: dict[str, tuple[int, ...]] = {}
        self.deadline_seconds = self.wait_seconds = 0.0
        self.pending_workers = dict.fromkeys(groups)
        self.included: dict[str, WorkerResult] = {}
        self.complete_workers: list[str] = []
        self.failures: dict[str, TransferFailure] = {}

    def accept_report(self, worker_id: str, result: WorkerResult) -> bool:
        """Include the report unless it is late, a duplicate, or computed from another state."""
        if not (
            self.is_report_current(worker_id, result) and self.has_base_duals(worker_id, result)
        ):
            return False
        del self.pending_workers[worker_id]
        self.included[worker_id] = result
        if result.completed_fraction == 1:
            self.complete_workers.append(worker_id)
        return True

    def is_report_current(self, worker_id: str, result: WorkerResult) -> bool:
        expected = self.request.attempt_id, self.request.base
        return worker_id in self.pending_workers and (result.attempt_id, result.base) == expected

    def has_base_duals(self, worker_id: str, result: WorkerResult) -> bool:
        return result.starting_states == list_states(self.groups[worker_id])

    def exclude_worker(self, worker_id: str) -> None:
        self.pending_workers.pop(worker_id, None)

    def list_unfinished_blocks(self, worker_ids: Iterable[str]) -> dict[str, set[int]]:
        unfinished = {}
        for key in worker_ids:
            owned_ids = (block_id for group in self.groups[key] for block_id in group.block_ids)
            finished_ids = self.included[key].evaluated_block_ids if key in self.included else ()
            unfinished[key] = set(self.selected_ids.get(key, owned_ids)).difference(finished_ids)
        return unfinished
