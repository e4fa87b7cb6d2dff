"""Decides which results an attempt includes, so that no block counts twice."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from dualgap.storage.digests import Digest
from dualgap.training.manifest import DualGroup
from dualgap.training.messages import RunAttempt, TransferFailure, WorkerResult

NO_WORKER = ""


def list_states(groups: Iterable[DualGroup]) -> tuple[tuple[Digest | None, tuple[int, ...]], ...]:
    return tuple((group.state, group.block_ids) for group in groups)


class Task(NamedTuple):
    """worker_id processes blocks of owner_id: those of groups, or only selected_ids."""

    worker_id: str
    owner_id: str
    groups: tuple[DualGroup, ...]
    selected_ids: tuple[int, ...] | None = None

    def list_blocks(self) -> Iterable[int]:
        return self.selected_ids or chain.from_iterable(group.block_ids for group in self.groups)


class Attempt:
    """groups gives each owner the committed duals of its blocks; no block has two owners.

    request has the fields that are equal for all tasks. An owner's task has the id of that worker,
    and selected_ids restricts it. reports and failures have the replies to these tasks.
    Backup tasks may repeat their blocks. wait_seconds preceded the start, while workers loaded.
    """

    def __init__(
        self,
        request: RunAttempt,
        groups: Mapping[str, tuple[DualGroup, ...]],
        selected_ids: Mapping[str, tuple[int, ...]] | None = None,
    ) -> None:
        self.request, self.groups, self.selected_ids = request, groups, selected_ids or {}
        self.deadline_seconds = self.wait_seconds = 0.0
        self.tasks = {
            key: Task(key, key, item, self.selected_ids.get(key)) for key, item in groups.items()
        }
        self.pending_tasks = dict(self.tasks)
        # The tasks whose missing blocks have been given to backup tasks.
        self.divided_ids: set[str] = set()
        self.included: dict[str, WorkerResult] = {}
        self.reports: dict[str, WorkerResult] = {}
        self.failures: dict[str, TransferFailure] = {}
        self._included_by_owner = defaultdict[str, dict[str, tuple[int, ...]]](dict)

    def add_task(self, task: Task) -> str:
        """Return the task's id, which no node has. A task on NO_WORKER is never pending."""
        task_id = f"{task.worker_id}/{len(self.tasks)}"
        self.tasks[task_id] = task
        if task.worker_id != NO_WORKER:
            self.pending_tasks[task_id] = task
        return task_id

    def accept_report(self, task_id: str, result: WorkerResult) -> bool:
        """Return False if the report is late, a duplicate, or computed from another state."""
        if not (self.is_report_current(task_id, result) and self.has_base_duals(task_id, result)):
            return False
        task = self.pending_tasks.pop(task_id)
        if task_id in self.groups:
            self.reports[task_id] = result
        else:
            # The solver counts the threads of a pass, and a new leader looks for cached rows.
            group = result.staged_group and replace(result.staged_group, worker_id=task.owner_id)
            report = replace(result.report, thread_count=0)
            result = replace(result, staged_group=group, report=report)
        if result.completed_fraction == 1:
            self._include_result(task_id, result)
        return True

    def close(self) -> None:
        """In a pass, an owner's backup tasks count only if they have all its blocks.

        Otherwise its own interrupted pass does. That has no complete block, and the fractions of
        S_j of all blocks, so it cannot be combined with them.
        """
        self.pending_tasks.clear()
        for owner_id in self.groups if self.request.phase == "pass" else ():
            if self.list_missing_blocks(owner_id):
                for task_id in self._included_by_owner.pop(owner_id):
                    del self.included[task_id]
                if owner_id in self.reports:
                    self._include_result(owner_id, self.reports[owner_id])

    def list_replacements(self) -> dict[str, list[WorkerResult]]:
        """Return the included results of backup tasks by owner."""
        replacements = defaultdict[str, list[WorkerResult]](list)
        for task_id in sorted(self.included.keys() - self.groups.keys()):
            replacements[self.tasks[task_id].owner_id].append(self.included[task_id])
        return dict(replacements)

    def is_report_current(self, task_id: str, result: WorkerResult) -> bool:
        expected = self.request.attempt_id, self.request.base
        return task_id in self.pending_tasks and (result.attempt_id, result.base) == expected

    def has_base_duals(self, task_id: str, result: WorkerResult) -> bool:
        return result.starting_states == list_states(self.tasks[task_id].groups)

    def exclude_task(self, task_id: str) -> None:
        self.pending_tasks.pop(task_id, None)

    def has_moved_blocks(self, worker_id: str) -> bool:
        return any(group.worker_id != worker_id for group in self.groups[worker_id])

    def count_included_workers(self) -> int:
        return len({self.tasks[task_id].worker_id for task_id in self.included})

    def list_missing_blocks(self, task_id: str) -> list[int]:
        """Return the blocks of a task that no included result has."""
        task = self.tasks[task_id]
        if task_id in self.included and self.included[task_id].completed_fraction == 1:
            return []
        included_ids = self._included_by_owner[task.owner_id].values()
        return sorted(set(task.list_blocks()).difference(*included_ids))

    def has_missing_blocks(self) -> bool:
        return any(map(self.list_missing_blocks, self.tasks))

    def _include_result(self, task_id: str, result: WorkerResult) -> None:
        """A result replaces those whose blocks it all has. Any other overlap excludes it."""
        included = self._included_by_owner[self.tasks[task_id].owner_id]
        block_ids = set(result.evaluated_block_ids if included else ())
        overlapped = [key for key, ids in included.items() if not block_ids.isdisjoint(ids)]
        if all(block_ids.issuperset(included[key]) for key in overlapped):
            for key in overlapped:
                del included[key], self.included[key]
            included[task_id], self.included[task_id] = result.evaluated_block_ids, result
