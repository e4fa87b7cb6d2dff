"""The interface between readers.py and the file formats."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Generator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError, InvalidRowError
from dualgap.files.locations import Location, find_partition_values
from dualgap.lake.snapshots import LakeFile
from dualgap.rows.feature_presence import FeaturePresence
from dualgap.rows.normalization import find_out_of_range, find_row, normalize_rows
from dualgap.rows.sparse_rows import Rows
from dualgap.schema.limits import MAX_FEATURE_COUNT
from dualgap.schema.specification import (
    DEFAULT_HASHING_VERSION,
    ColumnHashing,
    ExtraColumns,
    FeatureSpecification,
    HashingVersion,
    ReadOptions,
    StatedRoles,
)

LABEL_OPTIONS = (
    *("label_column", "weight_column", "offset_column", "time_column", "time_resolution"),
    *("extra_label_columns", "attribute_columns"),
)
HASHING_OPTIONS = (
    "feature_columns",
    "numeric_columns",
    "categorical_columns",
    "string_columns",
    "numeric_transform",
    "crosses",
)
TEXT_TABLE_OPTIONS = ("header", "delimiter")
TABLE_OPTIONS = (*LABEL_OPTIONS, *HASHING_OPTIONS, "ignore_columns", *TEXT_TABLE_OPTIONS)
WHOLE_CHUNK = slice(None)
NO_EXTRA_COLUMNS = ExtraColumns()


@dataclass(frozen=True)
class ReadRequest:
    """model_specification supplies what options leave unstated.

    Without needs_labels, labels may be absent and row weights are not read, so no row is dropped.
    With class_labels, a row of another class is an error. group_column is returned as text.
    With model_specification, the rows have only the extra labels and attributes of extra_columns.
    With lake_file, path is a data file of a Delta Lake or Iceberg table.
    """

    path: Location
    options: ReadOptions
    model_specification: FeatureSpecification | None
    needs_labels: bool
    class_labels: tuple[float, float] | None
    group_column: str | None = None
    extra_columns: ExtraColumns = NO_EXTRA_COLUMNS
    lake_file: LakeFile | None = None

    def find_partition_values(self) -> dict[str, str]:
        """Return those of the Hive directories, or those that a table's log has instead."""
        if not self.lake_file:
            return find_partition_values(self.path)
        return self.lake_file.data_file.format_partition_values()

    @property
    def known_specification(self) -> FeatureSpecification:
        stored = self.model_specification or self.options.dataset_specification
        return stored or FeatureSpecification()

    @property
    def stored_roles(self) -> StatedRoles:
        return self.known_specification.stated_roles or StatedRoles()

    @property
    def hashing_version(self) -> HashingVersion:
        hashing = self.known_specification.hashing
        default_version = hashing.version if hashing else DEFAULT_HASHING_VERSION
        return self.options.hashing_version or default_version

    @property
    def has_optional_columns(self) -> bool:
        return bool(self.options.feature_columns or self.known_specification.has_optional_columns)

    @property
    def infers_roles(self) -> bool:
        return not (self.model_specification or self.options.numeric_columns)

    @property
    def model_hashing(self) -> ColumnHashing | None:
        return self.model_specification.hashing if self.model_specification else None

    @property
    def expects_single_column(self) -> bool:
        """Whether rows have one cell and no header, so that even blank lines alone are rows."""
        hashing = self.model_hashing
        has_two_columns = hashing is not None and hashing.positional_column_count == 2
        return has_two_columns and self.options.is_label_absent

    def refuse_options(self, names: tuple[str, ...], format_name: str) -> None:
        """Raise InvalidInputError if one of the named options is set, rather than ignore it."""
        if self.group_column is not None and "label_column" in names:
            raise InvalidInputError(f"--group-by does not apply to {format_name}")
        if self.extra_columns.attributes and "label_column" in names:
            raise InvalidInputError(f"--where does not apply to {format_name}")
        if self.extra_columns.labels and "label_column" in names:
            raise InvalidInputError(
                f"--negative-sampling-rate describes column {self.extra_columns.labels[0]!r}, "
                f"which {format_name} lack"
            )
        for name in names:
            if getattr(self.options, name):
                option = "cross" if name == "crosses" else name.replace("_", "-")
                raise InvalidInputError(f"--{option} does not apply to {format_name}")


@dataclass(frozen=True)
class Batch:
    """position_count is the number of lines or rows of the file that the batch consumed.

    groups is an Arrow DictionaryArray with the category of each row in the request's group_column.
    With Source.keeps_cells, cells has a table's Arrow arrays and whether they have decimal commas.
    """

    rows: Rows
    duplicate_count: int
    position_count: int
    groups: Any = None
    cells: tuple[Mapping[str, Any], bool] | None = None
    presence: FeaturePresence | None = None  # Set for the rows of an import with typed columns.


class Chunk(NamedTuple):
    """A part of a file that is not yet parsed. Positions count position_units from its start.

    convert parses a range of positions, from whose start an InvalidRowError counts its row_index.
    list_row_starts returns the positions at which such a range may start or end.
    """

    convert: Callable[[slice], Batch]
    list_row_starts: Callable[[], Sequence[int]]


Chunks = Generator[Chunk, None, None]


class Source(ABC):
    """An inspected file. It holds no open file descriptor outside its methods."""

    specification: FeatureSpecification
    feature_count = 0  # As declared by the file or by the hash modulus.
    absent_columns: tuple[str, ...] = ()  # The optional columns that the file lacks.
    column_names: Sequence[str] = ()  # Those of a table, including its Hive directories.
    keeps_cells = False
    part: range | None = None  # If set, read_chunks reads only between these two part bounds.
    position_unit = "row"
    first_position = 1

    def __init__(self, request: ReadRequest) -> None:
        self.request = request
        # The used Hive columns of a table, or the columns that were chosen for sparse rows.
        self.row_parameters: dict[str, str] = {}
        # The row_parameters that an import of release 0.2.0 may have had for this file.
        self.alternative_parameters: list[dict[str, str]] = []
        self.invalid_row_count = 0
        self.unterminated_length = 0  # Set by the read of a text file that ends within a line.
        self.revision = ""  # If set, the object must still have it after the last row.
        # A table passes it the Arrow arrays of each batch, keyed by normalized name.
        self.validate_columns: Callable[[Mapping[str, Any]], None] = lambda columns: None

    def find_label_ranges(self) -> dict[str, tuple[float, float]]:
        """Return the extrema of each unused column that may have the labels of the dataset."""
        return {}

    def find_vector_sizes(self) -> dict[str, int]:
        """Return the size of each unused vector that may have the features of the dataset."""
        return {}

    def list_part_bounds(self) -> Sequence[int]:
        """Return the start of each part that can be read alone, and then the end.

        The parts depend only on the content, so that any number of workers gives the same blocks.
        """
        return ()

    def list_column_mapping(self) -> list[tuple[str, ...]]:
        """Return an entry for each column that the request's lake_file stores.

        It has the table's and the file's name at each level of the column, and then its type.
        """
        raise NotImplementedError

    def count_earlier_positions(self) -> int:
        """Return how far part is after first_position. It may read the file up to there."""
        return 0

    def format_position(self, position: int) -> str:
        """Describe a position that counts from first_position at the start of part, quickly."""
        return f"{self.position_unit} {position + self.count_earlier_positions()}"

    @abstractmethod
    def estimate_row_count(self) -> int: ...

    @abstractmethod
    def read_chunks(self) -> Chunks:
        """Read the file sequentially, and yield parts that threads may convert in parallel."""


class EmptySource(Source):
    """A file without content, which is compatible with every specification."""

    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        self.specification = request.known_specification

    def estimate_row_count(self) -> int:
        return 0

    def read_chunks(self) -> Chunks:
        yield from ()


class IndexedSource(Source):
    """A file that holds feature indices, as opposed to columns that are hashed."""

    def __init__(self, request: ReadRequest) -> None:
        super().__init__(request)
        index_base = request.options.index_base
        if index_base is None:
            index_base = request.known_specification.index_base
        self.specification = FeatureSpecification(index_base)

    def create_batch(
        self,
        offsets: NDArray[Any],
        indices: NDArray[Any],
        values: NDArray[Any],
        labels: NDArray[Any] | None,
        weights: NDArray[Any] | None = None,
        base_margins: NDArray[Any] | None = None,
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
            base_margins,
        )
        return Batch(rows, duplicate_count, row_count)
