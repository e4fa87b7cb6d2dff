"""Evaluates a model on files, in total and for each value of a column."""

import dataclasses
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.files.locations import AnyLocation, list_locations
from dualgap.formats.readers import list_partition_files, open_source, read_batches
from dualgap.formats.source import Batch
from dualgap.migrations.hashing.categories import list_value_spellings
from dualgap.migrations.hashing.legacy_keys import validate_column_spellings
from dualgap.model import metrics
from dualgap.model.group_metrics import GroupSums, report_groups
from dualgap.model.linear_model import Model
from dualgap.model.metrics import MetricSums, merge_metric_sums
from dualgap.rows.row_filter import match_values
from dualgap.rows.sampling import validate_sampling_rate
from dualgap.rows.sparse_rows import select_rows
from dualgap.runtime.parallel import count_cores
from dualgap.schema.conditions import Conditions, format_conditions, parse_conditions
from dualgap.schema.specification import FeatureSpecification, ReadOptions

# The AUC is exact up to this number of distinct margins, in total and in each group.
MAX_BIN_COUNT = 2**20
# Histograms are merged and groups are summed once per this many rows, which amortizes both.
CHUNK_ROW_COUNT = 2**21


def evaluate_files(
    paths: Sequence[AnyLocation],
    model: Model,
    options: ReadOptions | None = None,
    negative_sampling_rate: float = 1.0,
    calibration_bins: int | None = None,
    group_column: str | None = None,
    where: Mapping[str, Any] | Sequence[str] | None = None,
) -> dict[str, Any]:
    """Return the fields of `evaluate` for the rows of all files that meet the conditions where."""
    metadata, conditions = model.metadata, parse_conditions(where)
    validate_sampling_rate(negative_sampling_rate)
    metrics.validate_calibration_bins(metadata.objective.loss, calibration_bins)
    if negative_sampling_rate != 1 and not metadata.objective.has_classes:
        loss = metadata.objective.loss
        raise InvalidInputError(f"--negative-sampling-rate does not apply to the {loss} loss")
    parts, groups, pending_row_count = list[MetricSums](), GroupSums(model, MAX_BIN_COUNT), 0
    for path in list_partition_files(list_locations(paths)):
        source = open_source(
            path,
            options or ReadOptions(),
            metadata.specification,
            class_labels=metadata.class_labels,
            group_column=group_column,
            condition_columns=tuple(conditions),
        )
        source.validate_columns = partial(
            validate_column_spellings, model=model, options=source.request.options
        )
        for batch in read_batches(source, count_cores()):
            if conditions:
                batch = _select_rows(batch, source.specification, conditions)
            if not (rows := batch.rows).row_count:
                continue
            columns = model.compute_margins(rows), rows.labels, rows.weights
            sums, columns = metrics.sum_sampled_metrics(
                model, columns, negative_sampling_rate, MAX_BIN_COUNT
            )
            parts.append(sums)
            if group_column is not None:
                values = batch.groups.dictionary.cast("binary").to_pylist()
                groups.add_rows(values, batch.groups.indices, columns)
            pending_row_count += rows.row_count
            if pending_row_count >= CHUNK_ROW_COUNT:
                parts, pending_row_count = [merge_metric_sums(parts, MAX_BIN_COUNT)], 0
                groups.sum_pending_rows()
    total = merge_metric_sums(parts, MAX_BIN_COUNT)
    if conditions and not total.row_count:
        raise InvalidInputError(f"the files have no row with {format_conditions(conditions)}")
    fields = metrics.report_metrics(metadata, total, calibration_bins)
    if group_column is not None:
        fields["groups"] = report_groups(metadata, groups.get_sums())
    return fields


def _select_rows(
    batch: Batch, specification: FeatureSpecification, conditions: Conditions
) -> Batch:
    assert specification.extra_columns
    types, is_selected = specification.get_column_types(), np.ones(batch.rows.row_count, bool)
    attributes = dict(
        zip(specification.extra_columns.attributes, batch.rows.attributes, strict=True)
    )
    for name, values in conditions.items():
        if name not in attributes:
            raise InvalidInputError(f"--where needs the name of a column, not its position {name}")
        is_selected &= match_values(attributes[name], list_value_spellings(values, types.get(name)))
    groups = None if batch.groups is None else batch.groups.filter(is_selected)
    return dataclasses.replace(batch, rows=select_rows(batch.rows, is_selected), groups=groups)
