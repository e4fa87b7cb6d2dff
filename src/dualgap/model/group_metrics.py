"""Evaluation metrics for each value of a column."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.model import metrics
from dualgap.model.linear_model import Model, ModelMetadata
from dualgap.model.metrics import Columns, MetricSums, merge_metric_sums, sum_metrics
from dualgap.schema.attribute_values import compute_text_key, decode_value

MAX_GROUP_COUNT = 100_000


class GroupSums:
    def __init__(self, model: Model, max_bin_count: int) -> None:
        self._model, self._max_bin_count = model, max_bin_count
        self._ids: dict[str, int] = {}
        self._sums: dict[int, list[MetricSums]] = {}
        self._pending: list[tuple[NDArray[Any], ...]] = []

    def add_rows(self, values: Iterable[bytes], indices: Any, columns: Columns) -> None:
        """Row i belongs to the group values[indices[i]]."""
        names = map(decode_value, values)
        ids = [self._ids.setdefault(name, len(self._ids)) for name in names]
        if len(self._ids) > MAX_GROUP_COUNT:
            raise InvalidInputError(f"the --group-by column has more than {MAX_GROUP_COUNT} values")
        self._pending.append((np.take(ids, indices), *columns))

    def sum_pending_rows(self) -> None:
        if not self._pending:
            return
        ids, margins, labels, weights = map(np.concatenate, zip(*self._pending, strict=True))
        self._pending.clear()
        order = np.argsort(ids)
        for rows in np.split(order, np.flatnonzero(np.diff(ids[order])) + 1):
            parts = self._sums.setdefault(int(ids[rows[0]]), [])
            columns = margins[rows], labels[rows], weights[rows]
            parts.append(sum_metrics(self._model, *columns, self._max_bin_count))
            # Merging only when the size has doubled keeps the total time linear.
            if sum(len(part.histogram) for part in parts[1:]) >= len(parts[0].histogram):
                parts[:] = [merge_metric_sums(parts, self._max_bin_count)]

    def get_sums(self) -> dict[str, MetricSums]:
        """Return those of the groups that have rows."""
        self.sum_pending_rows()
        return {
            name: merge_metric_sums(self._sums[group_id], self._max_bin_count)
            for name, group_id in self._ids.items()
            if group_id in self._sums
        }


def merge_groups(parts: Iterable[Mapping[str, MetricSums]]) -> dict[str, MetricSums]:
    groups = defaultdict(list)
    for part in parts:
        for name, sums in part.items():
            groups[name].append(sums)
    return {name: merge_metric_sums(group) for name, group in groups.items()}


def report_groups(
    metadata: ModelMetadata,
    sums: Mapping[str, MetricSums],
    column_type: str | None,
    max_bin_count: int = metrics.DEFAULT_BIN_COUNT,
) -> list[dict[str, Any]]:
    """Return the largest group first. The spellings of one value form one group."""
    spellings = defaultdict(list)
    for name in sorted(sums):
        spellings[compute_text_key(name, column_type)].append(name)
    groups = []
    for key, names in spellings.items():
        merged = merge_metric_sums((sums[name] for name in names), max_bin_count)
        groups.append(_report_group(metadata, names[-1] if key else "", merged))
    return sorted(groups, key=lambda group: (-group["row_count"], group["group"]))


def _report_group(metadata: ModelMetadata, name: str, sums: MetricSums) -> dict[str, Any]:
    fields = {"group": name, **metrics.report_metrics(metadata, sums)}
    del fields["objective"]  # The penalty belongs to no group.
    if metadata.objective.has_probabilities:
        fields |= metrics.report_calibration(sums.bins)
    return fields
