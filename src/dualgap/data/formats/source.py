"""The interface between readers.py and the file formats."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Generator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.data.normalization import find_out_of_range, find_row, normalize_rows
from dualgap.data.rows import Rows
from dualgap.data.specification import ColumnHashing, FeatureSpecification, ReadOptions
from dualgap.errors import InvalidInputError, InvalidRowError

LABEL_OPTIONS = ("label_column", "weight_column")
HASHING_OPTIONS = ("numeric_columns", "categorical_columns", "ignore_columns", "numeric_transform")
TEXT_TABLE_OPTIONS = ("header", "delimiter")


@dataclass(frozen=True)
class ReadRequest:
    """model_specification supplies what options leave unstated.

    Without needs_labels, labels may be absent and row weights are not read, so no row is dropped.
    With class_labels, a row of another class is an error.
    """

    path: Path
    options: ReadOptions
    model_specification: FeatureSpecification | None
    needs_labels: bool
    class_labels: tuple[float, float] | None

    @property
    def model_hashing(self) -> ColumnHashing | None:
        return self.model_specification.hashing if self.model_specification else None

    def refuse_options(self, names: tuple[str, ...], format_name: str) -> None:
        """Raise InvalidInputError if one of the named options is set, rather than ignore it."""
        for name in names:
            if getattr(self.options, name):
                raise InvalidInputError(
                    f"--{name.replace('_', '-')} does not apply to {format_name}"
                )


@dataclass(frozen=True)
class Batch:
    """position_count is the number of lines or rows of the file that the batch consumed."""

    rows: Rows
    duplicate_count: int
    position_count: int


BatchTasks = Generator[Callable[[], Batch], None, None]


class Source(ABC):
    """An inspected file. It holds no open file descriptor outside its methods."""

    specification: FeatureSpecification
    feature_count = 0  # As declared by the file or by the hash modulus.
    position_unit = "row"
    first_position = 1

    def __init__(self, request: ReadRequest) -> None:
        self.request = request

    @abstractmethod
    def estimate_row_count(self) -> int: ...

    @abstractmethod
    def plan_batches(self) -> BatchTasks:
        """Read the file sequentially, and yield tasks that may parse its parts in parallel.

        The row_index of a task's InvalidRowError counts position_units from the start of its part.
        """


class IndexedSource(Source):
    """A file that holds feature indices, as opposed to columns that are hashed."""

    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        index_base = request.options.index_base
        if index_base is None:
            index_base = (request.model_specification or FeatureSpecification()).index_base
        self.specification = FeatureSpecification(index_base)

    def create_batch(
        self,
        offsets: NDArray[Any],
        indices: NDArray[Any],
        values: NDArray[Any],
        labels: NDArray[Any] | None,
        weights: NDArray[Any] | None,
    ) -> Batch:
        """Validate and convert CSR arrays whose indices are as written in the file."""
        index_base = self.specification.index_base
        feature_count = self.request.options.feature_count
        max_index = (feature_count or MAX_FEATURE_COUNT) - 1 + index_base
        entry = find_out_of_range(indices, index_base, max_index)
        if entry is not None:
            limit = f"--features {feature_count}" if feature_count else "the feature count limit"
            raise InvalidRowError(
                f"feature index {indices[entry]} is outside [{index_base}, {max_index}], the "
                f"range for --index-base {index_base} and {limit}",
                find_row(offsets, entry),
            )
        row_count = len(offsets) - 1
        rows, duplicate_count = normalize_rows(
            offsets,
            indices - index_base if index_base else indices,
            values,
            np.zeros(row_count) if labels is None else labels,
            weights,
            self.request.class_labels,
        )
        return Batch(rows, duplicate_count, row_count)
