"""Translates a label column and conditions into a RowFilter for each partition of a dataset."""

from collections.abc import Callable
from functools import cached_property, partial

import msgspec
from msgspec.structs import replace

from dualgap.errors import InvalidInputError
from dualgap.protocol.records import Dataset, Partition
from dualgap.rows.feature_presence import ATTRIBUTE_KIND, LABEL_KIND, Selector
from dualgap.rows.row_filter import Condition, RowFilter, list_value_keys
from dualgap.rows.sampling import ClassLabels
from dualgap.schema.attribute_values import compute_value_key
from dualgap.schema.conditions import Conditions, format_conditions
from dualgap.schema.specification import ExtraColumns
from dualgap.storage.digests import Digest, compute_digest
from dualgap.training.planning import find_partition_classes


class DatasetSelection:
    """The rows that have label_column and meet conditions. An unknown column is refused.

    A column that a partition was imported without is missing in all its rows.
    """

    def __init__(
        self, name: str, dataset: Dataset, label_column: str | None, conditions: Conditions
    ) -> None:
        self.name, self.dataset, self._conditions = name, dataset, conditions
        stored = dataset.specification
        self._columns = stored.extra_columns or ExtraColumns()
        label = stored.get_label_column() if label_column is None else label_column.strip().lower()
        labels = stored.get_label_column(), *self._columns.labels
        if label not in labels:
            raise InvalidInputError(
                f"dataset {name!r} has no label column {label!r}, only {', '.join(labels)}; "
                "import it with --extra-label-columns"
            )
        self._extra_label = None if label == labels[0] else label
        self.specification = stored.select_label(label)
        self._types = types = stored.get_column_types()
        self._values = {
            self.find_attribute(column, "--where"): list_value_keys(values, types.get(column))
            for column, values in conditions.items()
        }

    @property
    def has_all_rows(self) -> bool:
        return not (self._extra_label or self._values)

    def find_attribute(self, column: str, option: str) -> str:
        if (column := column.strip().lower()) not in self._columns.attributes:
            raise InvalidInputError(
                f"dataset {self.name!r} has no attribute column {column!r} for {option} (it has "
                f"{', '.join(self._columns.attributes) or 'none'}); import it with "
                "--attribute-columns"
            )
        return column

    def create_filter(self, partition: Partition) -> RowFilter | None:
        """Return None if partition has no selected row, whatever its blocks contain."""
        columns, conditions = partition.extra_columns or ExtraColumns(), []
        if not partition.summary.row_count or self._extra_label not in (None, *columns.labels):
            return None
        for column, values in self._values.items():
            if column in columns.attributes:
                index = columns.attributes.index(column)
                conditions.append(Condition(index, values, self._types.get(column), column))
            elif b"" not in values:
                return None
        if self._extra_label is None:
            return RowFilter(0, tuple(conditions))
        # The rows were sampled by the first label, so the offset of its model would bias this one.
        rate = partition.negative_sampling_rate
        sampling = None if rate == 1 else (self._class_labels, rate)
        return RowFilter(1 + columns.labels.index(self._extra_label), tuple(conditions), sampling)

    def create_empty_error(self) -> InvalidInputError:
        label = f"a value in label column {self._extra_label!r}" if self._extra_label else ""
        criteria = " and ".join(filter(None, [label, format_conditions(self._conditions)]))
        return InvalidInputError(f"dataset {self.name!r} has no row with {criteria}")

    def replace_partitions(self, partitions: tuple[Partition, ...]) -> Dataset:
        """Return the dataset of the selected rows, which partitions have."""
        selected = replace(self.dataset, specification=self.specification, partitions=partitions)
        if self.has_all_rows:
            return selected
        predicates: dict[Selector, Callable[..., bool]] = {
            (ATTRIBUTE_KIND, column): partial(_has_key, set(keys), self._types.get(column))
            for column, keys in self._values.items()
        }
        if self._extra_label:
            predicates[LABEL_KIND, self._extra_label] = bool
        identities = {part.identity for part in partitions if part.summary.row_count}
        stored = tuple(part for part in self.dataset.partitions if part.identity in identities)
        features = replace(self.dataset, partitions=stored).list_present_features(predicates)
        return replace(selected, selected_features=tuple(sorted(features)))

    @cached_property
    def _class_labels(self) -> ClassLabels:
        class_labels = find_partition_classes(self.dataset.partitions, "logistic")
        assert class_labels
        return class_labels


def _has_key(keys: set[bytes], column_type: str | None, value: bytes) -> bool:
    return compute_value_key(value, column_type) in keys


def compute_selection_key(partition: Partition, row_filter: RowFilter | None) -> Digest:
    selector = row_filter and (row_filter.label_index, row_filter.conditions, row_filter.sampling)
    fields = partition.identity, partition.block_list, selector
    return compute_digest(msgspec.msgpack.encode(fields))
