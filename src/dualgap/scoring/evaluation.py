"""Evaluates a model on files, in total and for each value of a column."""

import dataclasses
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.files.listing import iterate_unmoved_files, list_partition_states
from dualgap.files.locations import AnyLocation, list_locations
from dualgap.formats.readers import open_source, read_batches
from dualgap.formats.source import NO_EXTRA_COLUMNS, Batch
from dualgap.migrations.hashing.legacy_keys import validate_column_spellings
from dualgap.model import metrics
from dualgap.model.group_metrics import GroupSums, report_groups
from dualgap.model.linear_model import Model
from dualgap.model.metrics import MetricSums, merge_metric_sums
from dualgap.rows.labels import validate_labels
from dualgap.rows.row_filter import (
    ALL_ROWS,
    Condition,
    RowFilter,
    correct_weights,
    list_value_keys,
    match_filters,
    select_label,
)
from dualgap.rows.sampling import validate_sampling_rate
from dualgap.rows.sparse_rows import select_rows
from dualgap.rows.value_matches import (
    ValueMatches,
    find_filter_matches,
    find_unmatched_values,
    merge_value_matches,
    report_unmatched_values,
)
from dualgap.runtime.parallel import count_cores
from dualgap.schema.conditions import Conditions, format_conditions, parse_conditions
from dualgap.schema.specification import (
    ExtraColumns,
    FeatureSpecification,
    ReadOptions,
    StatedRoles,
)

# The AUC is exact up to this number of distinct margins, in total and in each group.
MAX_BIN_COUNT = 2**20
# Histograms are merged and groups are summed once per this many rows, which amortizes both.
CHUNK_ROW_COUNT = 2**21
# The classes of a first label, which also admit -1 and click rates.
FIRST_CLASS_LABELS = 0.0, 1.0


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
    options, first_labels, sampling = options or ReadOptions(), tuple[str, ...](), None
    if negative_sampling_rate != 1 and (name := _find_first_label(metadata.specification, options)):
        first_labels, sampling = (name,), (FIRST_CLASS_LABELS, negative_sampling_rate)
        negative_sampling_rate = 1.0
    if negative_sampling_rate != 1 and not metadata.objective.has_classes:
        loss = metadata.objective.loss
        raise InvalidInputError(f"--negative-sampling-rate does not apply to the {loss} loss")
    parts, groups, pending_row_count = list[MetricSums](), GroupSums(model, MAX_BIN_COUNT), 0
    value_matches: tuple[ValueMatches, ...] = ()
    specifications = {metadata.specification}
    for path in iterate_unmoved_files(list_partition_states(list_locations(paths))):
        source = open_source(
            path,
            options,
            metadata.specification,
            class_labels=metadata.class_labels,
            group_column=group_column,
            extra_columns=ExtraColumns(first_labels, tuple(conditions)),
        )
        source.validate_columns = partial(
            validate_column_spellings, model=model, options=source.request.options
        )
        row_filter = None
        for batch in read_batches(source, count_cores()):
            if row_filter is None:  # An empty file has neither batches nor columns.
                file_conditions = _create_conditions(source.specification, conditions)
                row_filter = RowFilter(len(first_labels), file_conditions, sampling)
                specifications.add(source.specification)
            if row_filter != ALL_ROWS:
                matches = find_filter_matches(batch.rows, row_filter)
                value_matches = merge_value_matches([*value_matches, *matches])
                batch = _select_rows(batch, row_filter, f"{path}: the first label")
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
    unmatched = find_unmatched_values("the files", conditions, value_matches, [*specifications])
    if conditions and not total.row_count:
        raise InvalidInputError(f"the files have no row with {format_conditions(conditions)}")
    fields = metrics.report_metrics(metadata, total, calibration_bins)
    fields |= report_unmatched_values(unmatched)
    if group_column is not None:
        column_type = metadata.specification.get_attribute_types().get(group_column.strip().lower())
        fields["groups"] = report_groups(metadata, groups.get_sums(), column_type, MAX_BIN_COUNT)
    return fields


def _find_first_label(specification: FeatureSpecification, options: ReadOptions) -> str | None:
    """Return the column by which negatives were sampled, if an extra label is evaluated."""
    roles = specification.stated_roles or StatedRoles()
    label = (options.label_column or specification.get_label_column()).strip().lower()
    if label not in roles.extra_label_columns:
        return None
    if len(roles.first_label_columns) != 1:
        raise InvalidInputError(
            "--negative-sampling-rate describes the first label, which this model of the extra "
            f"label {label!r} does not record; import the files, and evaluate with --dataset"
        )
    return roles.first_label_columns[0]


def _create_conditions(
    specification: FeatureSpecification, conditions: Conditions
) -> tuple[Condition, ...]:
    names = (specification.extra_columns or NO_EXTRA_COLUMNS).attributes
    if positions := sorted(conditions.keys() - names):
        raise InvalidInputError(
            f"--where needs the name of a column, not its position {positions[0]}"
        )
    types = specification.get_attribute_types()
    return tuple(
        Condition(names.index(name), list_value_keys(texts, types.get(name)), types.get(name), name)
        for name, texts in conditions.items()
    )


def _select_rows(batch: Batch, row_filter: RowFilter, first_label_owner: str) -> Batch:
    rows = batch.rows
    if row_filter.sampling:  # As in a dataset, the model's label becomes the extra one.
        rows = dataclasses.replace(rows, labels=rows.extra_labels[0], extra_labels=(rows.labels,))
        try:
            validate_labels(FIRST_CLASS_LABELS, rows.labels)
        except InvalidRowError as error:
            raise InvalidInputError(
                f"{first_label_owner} has the value {rows.labels[error.row_index]:g}, but "
                "--negative-sampling-rate needs -1 or a value in [0, 1]; import the files, and "
                "evaluate with --dataset"
            ) from None
    (is_selected,) = match_filters(rows.attributes.__getitem__, rows.row_count, [row_filter])
    rows = correct_weights(select_rows(rows, is_selected), row_filter)
    groups = None if batch.groups is None else batch.groups.filter(is_selected)
    return dataclasses.replace(
        batch, rows=select_label(rows, row_filter.label_index), groups=groups
    )
