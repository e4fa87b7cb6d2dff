"""Error feedback for the slopes that slow and absent workers do not add. The leader runs it.

The blocks of one worker form a group k, which has the fraction s_k of a column. In a pass it adds
the fraction p_k of its slope, and changes v by u_k. With the residual r and the momentum beta,

    carry_k    = pending_k - beta * change_k
    slope_k    = s_k * (r - sum(carry)) + carry_k
    mean       = sum(u_k + p_k * slope_k) / sum(s_k if p_k > 0)
    pending_k' = (1 - p_k) * slope_k if p_k > 0, else slope_k - s_k * mean
    change_k'  = u_k + pending_k - pending_k'

and the next model is the solution for v - sum(pending'). An absent group is thus assumed to reach
the others' mean local model, and its duals follow in its next pass. An interrupted group needs no
such estimate, because a few rows suffice to fit its frequent columns.

The vectors are in units of v, and have the frequent features followed by the dense block. They only
steer the steps: the bounds use the exact v, and each ShardStep records sum(pending') for audits.
"""

from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from typing import Any

import msgspec
import numpy as np

from dualgap.solver.dense.block import decode_changes, decode_matrix, decode_vector
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.method.frequent_columns import (
    decode_features,
    decode_singles,
    encode_singles,
    merge_rows,
)
from dualgap.solver.parameters import (
    PendingSlopes,
    SlopeTerms,
    StepKind,
    StepParameters,
    WorkerReport,
)
from dualgap.solver.problem import Problem
from dualgap.solver.steps import SolverState

# Shrinks the mean of a column that is mostly in absent groups.
_RIDGE = 0.3
_MIN_FRACTION = 2.0**-30
Groups = Mapping[Any, tuple[int, ...]]


@dataclass(frozen=True, eq=False)
class Feedback:
    """The state between two steps. The matrices have a row for each item of groups.

    groups has the block ids of each worker process, and under None those without an owner.
    slope_terms are the shards' for the next step; without them, that step has no feedback.
    total_change is that of v in the last step. is_local means that nothing is pending, and that
    each worker has its row of changes, so that it needs no drift shifts.
    """

    groups: Groups
    fractions: Floats
    changes: Floats
    pending: Floats
    total_change: Floats
    is_local: bool = True
    slope_terms: Sequence[SlopeTerms | None] = ()

    def divide_by_fractions(self, matrix: Floats) -> Floats:
        is_present = self.fractions > _MIN_FRACTION
        return np.divide(matrix, self.fractions, out=np.zeros_like(matrix), where=is_present)

    def assign_blocks(self, groups: Groups) -> "Feedback":
        """Divide each row among the new owners of its blocks."""
        if groups == self.groups:
            return self
        sources = {key: row for row, keys in enumerate(self.groups.values()) for key in keys}
        if unowned := sources.keys() - chain.from_iterable(groups.values()):
            groups = {**groups, None: tuple(sorted(unowned))}
        sizes = list(map(len, self.groups.values()))
        matrices = np.stack([self.fractions, self.changes, self.pending], axis=1)
        moved = np.zeros((len(groups), *matrices.shape[1:]))
        for target, keys in zip(moved, groups.values(), strict=True):
            for source, count in Counter(map(sources.__getitem__, keys)).items():
                target += count / sizes[source] * matrices[source]
        is_local = not (self.changes.any() or self.pending.any())
        fractions, changes, pending = moved.swapaxes(0, 1)
        return Feedback(
            groups, fractions, changes, pending, self.total_change, is_local, self.slope_terms
        )

    def create_columns(self, count: int) -> "Feedback":
        """Give the result of create_feedback its columns, which the statistics determine."""
        if len(self.total_change) == count:
            return self
        sizes = np.c_[list(map(len, self.groups.values()))]
        zeros = np.zeros((len(sizes), count))
        arrays = zeros + sizes / sizes.sum(), zeros, zeros, zeros[0]
        return Feedback(self.groups, *arrays, self.is_local, self.slope_terms)


def create_feedback(block_ids: Iterable[int]) -> Feedback:
    """Return the state at the start of a job, or after a leader has lost it."""
    empty = np.zeros((1, 0))
    return Feedback({None: tuple(block_ids)}, empty, empty, empty, empty[0])


def merge_reports(reports: Sequence[WorkerReport]) -> WorkerReport:
    """Return what add_reports needs of a group, from complete passes over all its parts."""
    dense_sums = np.sum([np.frombuffer(item.dense_sums, np.int64) for item in reports], axis=0)
    frequent_sums = np.sum([decode_singles(item.frequent_sums) for item in reports], axis=0)
    return msgspec.structs.replace(
        reports[0],
        weight_sum=sum(item.weight_sum for item in reports),
        dense_sums=dense_sums.tobytes(),
        frequent_sums=encode_singles(frequent_sums),
    )


class FeedbackStep:
    """The feedback of one attempt, from its parameters to its reports. It does not change base."""

    def __init__(
        self, problem: Problem, state: SolverState, parameters: StepParameters, base: Feedback
    ) -> None:
        self._sparse_count = len(decode_features(parameters.frequent_features))
        if not parameters.is_statistics:
            base = base.create_columns(self._sparse_count + problem.dense_count)
        self._problem, self._parameters, self._base = problem, parameters, base
        self._shard_terms = [terms for terms in base.slope_terms if terms is not None]
        self._rows = {worker: row for row, worker in enumerate(base.groups)}
        # The proof of the fallback, like textbook CoCoA+, requires the model of the exact v.
        self._is_enabled = (
            bool(self._shard_terms)
            and state.kind == StepKind.SOLVE
            and problem.method == "anchored"
            and state.controller.safeguard.step_fraction == 1
        )

    def create_parameters(self, worker: Hashable, is_backup: bool = False) -> StepParameters:
        """The shifted drifts include the local momentum, in place of the worker's own.

        A backup task for some of the worker's blocks has no momentum of its own.
        """
        parameters = self._parameters
        if (self._base.is_local and not is_backup) or not self._is_enabled:
            return parameters
        sparse, dense = np.split(self._shifts[self._rows[worker]], [self._sparse_count])
        drift = decode_vector(parameters.dense.drift) + self._transform @ dense
        return msgspec.structs.replace(
            parameters,
            dense=msgspec.structs.replace(parameters.dense, drift=drift.tobytes(), momentum=0.0),
            drift_shifts=encode_singles(sparse),
        )

    def add_reports(
        self, reports: Mapping[Any, WorkerReport]
    ) -> tuple[Feedback, PendingSlopes | None]:
        """Return the next state, which lacks its slope_terms, and ShardStep.pending."""
        base = self._base
        if self._parameters.is_statistics:
            return base, None
        updates, fractions, progress = self._decode_reports(reports)
        changes, total_change = updates, updates.sum(axis=0)
        if self._is_enabled and not base.is_local:
            # The shifts apply per unit of the true fractions, which base has only estimated.
            changes = updates + fractions * base.divide_by_fractions(base.pending)
        if not self._is_enabled or progress.min() == 1:
            is_local = not (self._is_enabled and base.pending.any())
            pending = np.zeros_like(updates)
            return Feedback(base.groups, fractions, changes, pending, total_change, is_local), None
        drift, _, threshold = self._terms
        slopes = drift + self._shifts
        slopes = fractions * (slopes - slopes.clip(-threshold, threshold))
        coverage = ((progress > 0) * fractions).sum(axis=0)
        mean = (total_change + (progress * slopes).sum(axis=0)) / (_RIDGE + (1 - _RIDGE) * coverage)
        pending = (1 - progress) * slopes - (progress == 0) * fractions * mean
        feedback = Feedback(base.groups, fractions, changes - pending, pending, total_change, False)
        return feedback, self._encode_pending(pending.sum(axis=0))

    def _decode_reports(self, reports: Mapping[Any, WorkerReport]) -> tuple[Floats, Floats, Floats]:
        """Return u_k, s_k and p_k."""
        problem, count = self._problem, self._sparse_count
        updates, fractions = np.zeros_like(self._base.changes), self._base.fractions.copy()
        progress, is_absent = np.zeros((len(fractions), 1)), np.ones(len(fractions), bool)
        rows, items = [self._rows[worker] for worker in reports], list(reports.values())
        sums = np.frombuffer(b"".join(item.frequent_sums for item in items), np.float32)
        sums = sums.reshape(len(rows), 2, count)
        updates[rows, :count], fractions[rows, :count] = sums.swapaxes(0, 1)
        updates[rows, count:] = decode_changes(problem, items)
        fractions[rows, count:] = np.c_[[item.weight_sum / problem.weight_sum for item in items]]
        progress[rows, 0], is_absent[rows] = [item.slope_fraction for item in items], False
        if is_absent.any():
            # Absent groups divide the remainder of each column in their previous proportions.
            estimates = fractions[is_absent] + _MIN_FRACTION
            remainder = np.maximum(0.0, 1 - fractions[~is_absent].sum(axis=0))
            fractions[is_absent] = estimates * (remainder / estimates.sum(axis=0))
        return updates, fractions, progress

    def _encode_pending(self, total: Floats) -> PendingSlopes:
        sparse, dense = np.split(total, [self._sparse_count])
        features = self._parameters.frequent_features
        return PendingSlopes(features, encode_singles(sparse), dense.tobytes())

    @cached_property
    def _transform(self) -> Floats:
        return decode_matrix(self._parameters.dense.transform)

    @cached_property
    def _terms(self) -> Floats:
        """The rows of compute_slope_terms for all columns. Dense ones have no threshold."""
        dense, parameters = np.zeros((3, self._problem.dense_count)), self._parameters.dense
        drift, dense[1] = decode_vector(parameters.drift), parameters.momentum
        for index, row in enumerate(self._transform):  # Forward substitution gives units of v.
            dense[0, index] = (drift[index] - row @ dense[0]) / row[index]
        features = [decode_features(item.features) for item in self._shard_terms]
        values = [decode_singles(item.values) for item in self._shard_terms]
        return np.hstack([merge_rows(features, values, 3), dense])

    @cached_property
    def _shifts(self) -> Floats:
        """slope_k = s_k * (drift + shift_k), where drift = r + beta * total_change."""
        base, momentum = self._base, self._terms[1]
        own = base.divide_by_fractions(base.pending - momentum * base.changes)
        shifts: Floats = own - (own * base.fractions).sum(axis=0) - momentum * base.total_change
        return shifts
