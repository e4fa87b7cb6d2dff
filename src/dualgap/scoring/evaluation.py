"""Evaluates a model on files, in total and for each value of a column."""

from collections.abc import Sequence
from functools import partial
from typing import Any
from uuid import UUID

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.files.locations import AnyLocation, list_locations
from dualgap.formats.readers import list_partition_files, open_source, read_batches
from dualgap.migrations.hashing.legacy_keys import validate_column_spellings
from dualgap.model import metrics
from dualgap.model.linear_model import Model, ModelMetadata
from dualgap.model.metrics import MetricSums, merge_metric_sums, sum_metrics
from dualgap.rows.sampling import Floats, validate_sampling_rate
from dualgap.runtime.parallel import count_cores
from dualgap.schema.specification import ReadOptions

# The AUC is exact up to this number of distinct margins, in total and in each group.
MAX_BIN_COUNT = 2**20
MAX_GROUP_COUNT = 100_000
# Histograms are merged and groups are summed once per this many rows, which amortizes both.
CHUNK_ROW_COUNT = 2**21


def evaluate_files(
    paths: Sequence[AnyLocation],
    model: Model,
    options: ReadOptions | None = None,
    negative_sampling_rate: float = 1.0,
    calibration_bins: int | None = None,
    group_column: str | None = None,
) -> dict[str, Any]:
    """Return the fields of `evaluate` for the rows of all files."""
    metadata = model.metadata
    validate_sampling_rate(negative_sampling_rate)
    metrics.validate_calibration_bins(metadata.objective.loss, calibration_bins)
    if negative_sampling_rate != 1 and not metadata.objective.has_classes:
        raise InvalidInputError("--negative-sampling-rate does not apply to the squared loss")
    parts, groups, pending_row_count = list[MetricSums](), _GroupSums(model), 0
    for path in list_partition_files(list_locations(paths)):
        source = open_source(
            path,
            options or ReadOptions(),
            metadata.specification,
            class_labels=metadata.class_labels,
            group_column=group_column,
        )
        source.validate_columns = partial(
            validate_column_spellings, model=model, options=source.request.options
        )
        for batch in read_batches(source, count_cores()):
            rows = batch.rows
            columns = model.compute_margins(rows), rows.labels, rows.weights
            sums, columns = metrics.sum_sampled_metrics(
                model, columns, negative_sampling_rate, MAX_BIN_COUNT
            )
            parts.append(sums)
            if group_column is not None:
                groups.add_rows(batch.groups, columns)
            pending_row_count += rows.row_count
            if pending_row_count >= CHUNK_ROW_COUNT:
                parts, pending_row_count = [merge_metric_sums(parts, MAX_BIN_COUNT)], 0
                groups.sum_pending_rows()
    total = merge_metric_sums(parts, MAX_BIN_COUNT)
    fields = metrics.report_metrics(metadata, total, calibration_bins)
    return fields if group_column is None else {**fields, "groups": groups.report_groups()}


class _GroupSums:
    def __init__(self, model: Model) -> None:
        self._model = model
        self._ids: dict[str, int] = {}
        self._sums: dict[int, list[MetricSums]] = {}
        self._pending: list[tuple[NDArray[Any], ...]] = []

    def add_rows(self, groups: Any, columns: tuple[Floats, Floats, Floats]) -> None:
        """groups is a pyarrow DictionaryArray. columns are the margins, labels and weights."""
        names = map(_decode_group_name, groups.dictionary.cast("binary").to_pylist())
        ids = [self._ids.setdefault(name, len(self._ids)) for name in names]
        if len(self._ids) > MAX_GROUP_COUNT:
            raise InvalidInputError(f"the --group-by column has more than {MAX_GROUP_COUNT} values")
        self._pending.append((np.take(ids, groups.indices), *columns))

    def sum_pending_rows(self) -> None:
        if not self._pending:
            return
        ids, margins, labels, weights = map(np.concatenate, zip(*self._pending, strict=True))
        self._pending.clear()
        order = np.argsort(ids)
        for rows in np.split(order, np.flatnonzero(np.diff(ids[order])) + 1):
            parts = self._sums.setdefault(int(ids[rows[0]]), [])
            columns = margins[rows], labels[rows], weights[rows]
            parts.append(sum_metrics(self._model, *columns, MAX_BIN_COUNT))
            # Merging only when the size has doubled keeps the total time linear.
            if sum(len(part.histogram) for part in parts[1:]) >= len(parts[0].histogram):
                parts[:] = [merge_metric_sums(parts, MAX_BIN_COUNT)]

    def report_groups(self) -> list[dict[str, Any]]:
        """Return the groups that have rows, largest first."""
        self.sum_pending_rows()
        groups = [
            _report_group(
                self._model.metadata, name, merge_metric_sums(self._sums[group_id], MAX_BIN_COUNT)
            )
            for name, group_id in sorted(self._ids.items())
            if group_id in self._sums
        ]
        return sorted(groups, key=lambda group: -group["row_count"])


def _decode_group_name(name: bytes) -> str:
    try:
        return name.decode()
    except UnicodeDecodeError:  # Polars writes a UUID as its 16 bytes.
        return str(UUID(bytes=name)) if len(name) == 16 else name.decode(errors="backslashreplace")


def _report_group(metadata: ModelMetadata, name: str, sums: MetricSums) -> dict[str, Any]:
    fields = {"group": name, **metrics.report_metrics(metadata, sums)}
    del fields["objective"]  # The penalty belongs to no group.
    if metadata.objective.has_probabilities:
        fields |= metrics.report_calibration(sums.bins)
    return fields
