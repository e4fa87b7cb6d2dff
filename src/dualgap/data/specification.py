"""How files are read, and what a feature index means."""

from typing import Any, Literal

import msgspec

from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.errors import ConflictError, InvalidInputError

FileFormat = Literal["libsvm", "npz", "parquet", "csv"]
NumericTransform = Literal["identity", "log"]
HashingVersion = Literal[1, 2]

DEFAULT_HASH_MODULUS = 2**20


class ColumnHashing(msgspec.Struct, frozen=True, omit_defaults=True):
    """Maps the cells of a table to features, as docs/input.md defines. Names are sorted.

    The identities of stored partitions hash the JSON form, so a new field is omitted by default.
    """

    function: Literal["murmur3_x86_32"]
    seed: int
    modulus: int
    label_column: str
    weight_column: str | None
    numeric_columns: tuple[str, ...]
    categorical_columns: tuple[str, ...]
    numeric_transform: NumericTransform
    # Set iff the columns have positions as names. A default from a factory is never omitted.
    positional_column_count: int | None = msgspec.field(default_factory=lambda: None)
    version: HashingVersion = 1
    crosses: tuple[tuple[str, ...], ...] = ()


class FeatureSpecification(msgspec.Struct, frozen=True):
    """Decides the meaning of a feature index, and the column that holds base margins.

    Without hashing, index j of a file is feature j - index_base.
    """

    index_base: int = 0
    hashing: ColumnHashing | None = None
    offset_column: str | msgspec.UnsetType = msgspec.UNSET


class ReadOptions(msgspec.Struct, frozen=True):
    """What the user stated about the input files. None means not stated.

    feature_count bounds the indices of LIBSVM and .npz files, and is the hash modulus for tables.
    Columns are given by name, by 0-based position, or as an inclusive range FIRST-LAST of either.
    """

    index_base: int | None = None
    feature_count: int | None = None
    label_column: str | None = None
    weight_column: str | None = None
    numeric_columns: tuple[str, ...] = ()
    categorical_columns: tuple[str, ...] = ()
    ignore_columns: tuple[str, ...] = ()
    numeric_transform: NumericTransform | None = None
    header: bool | None = None
    delimiter: str | None = None
    file_format: FileFormat | None = None
    is_label_absent: bool = False  # For predictions on a table without a header.
    offset_column: str | None = None
    crosses: tuple[tuple[str, ...], ...] = ()
    hashing_version: HashingVersion | None = None
    max_invalid_rows: int = 0
    # An import sets these two: the specification that its rows are added to, which supplies what
    # is not stated, and the columns that are numeric in any of its files.
    dataset_specification: FeatureSpecification | None = None
    fractional_columns: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        if self.index_base not in (None, 0, 1):
            raise InvalidInputError(f"--index-base {self.index_base} is not 0 or 1")
        if self.feature_count is not None and not 1 <= self.feature_count <= MAX_FEATURE_COUNT:
            raise InvalidInputError(
                f"--features {self.feature_count} is not in [1, {MAX_FEATURE_COUNT}]"
            )
        if self.max_invalid_rows < 0:
            raise InvalidInputError(f"--max-invalid-rows {self.max_invalid_rows} is negative")
        if self.delimiter is not None and (
            len(self.delimiter) != 1 or not self.delimiter.isascii() or self.delimiter in '"\r\n'
        ):
            raise InvalidInputError(
                f"--delimiter {self.delimiter!r} must be one ASCII character other than a quote "
                "or a line ending"
            )


def require_same_specification(
    actual: FeatureSpecification,
    expected: FeatureSpecification,
    actual_source: str,
    expected_source: str,
) -> None:
    """Raise ConflictError, naming both sources and each field in which their margins differ."""
    if actual.hashing and not expected.hashing:
        difference = "found hashed columns, expected feature indices"
    elif expected.hashing and not actual.hashing:
        difference = "found feature indices, expected hashed columns"
    else:
        fields = _list_fields(actual)
        difference = "; ".join(
            f"{name} is {fields[name]!r}, expected {value!r}"
            for name, value in _list_fields(expected).items()
            if fields[name] != value
        )
    if difference:
        raise ConflictError(
            f"{actual_source}: the feature specification differs from that of {expected_source}: "
            f"{difference}"
        )


def _list_fields(specification: FeatureSpecification) -> dict[str, Any]:
    fields = msgspec.structs.asdict(specification.hashing) if specification.hashing else {}
    fields.pop("weight_column", None)
    fields["--hashing-version"] = fields.pop("version", None)
    return fields | {
        "index_base": specification.index_base,
        "offset_column": specification.offset_column or None,
    }
