"""How files are read, and what a feature index means."""

from typing import Literal

import msgspec

from dualgap.data.limits import MAX_FEATURE_COUNT
from dualgap.errors import ConflictError, InvalidInputError

FileFormat = Literal["libsvm", "npz", "parquet", "csv"]
NumericTransform = Literal["identity", "log"]

DEFAULT_HASH_MODULUS = 2**20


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

    def __post_init__(self) -> None:
        if self.index_base not in (None, 0, 1):
            raise InvalidInputError(f"--index-base {self.index_base} is not 0 or 1")
        if self.feature_count is not None and not 1 <= self.feature_count <= MAX_FEATURE_COUNT:
            raise InvalidInputError(
                f"--features {self.feature_count} is not in [1, {MAX_FEATURE_COUNT}]"
            )
        if self.delimiter is not None and (
            len(self.delimiter) != 1 or not self.delimiter.isascii() or self.delimiter in '"\r\n'
        ):
            raise InvalidInputError(
                f"--delimiter {self.delimiter!r} must be one ASCII character other than a quote "
                "or a line ending"
            )


class ColumnHashing(msgspec.Struct, frozen=True):
    """Maps the cells of a table to features, as docs/input.md defines. Names are sorted."""

    function: Literal["murmur3_x86_32"]
    seed: int
    modulus: int
    label_column: str
    weight_column: str | None
    numeric_columns: tuple[str, ...]
    categorical_columns: tuple[str, ...]
    numeric_transform: NumericTransform
    positional_column_count: int | None = None  # Set iff the columns have positions as names.


class FeatureSpecification(msgspec.Struct, frozen=True):
    """Decides the meaning of a feature index. Data and models are compatible iff theirs are equal.

    Without hashing, index j of a file is feature j - index_base.
    """

    index_base: int = 0
    hashing: ColumnHashing | None = None


def require_same_specification(
    actual: FeatureSpecification,
    expected: FeatureSpecification,
    actual_source: str,
    expected_source: str,
) -> None:
    """Raise ConflictError, naming both sources and each differing field, unless equal."""
    if actual == expected:
        return
    if actual.hashing and expected.hashing:
        actual_fields = msgspec.structs.asdict(actual.hashing)
        difference = "; ".join(
            f"{name} is {actual_fields[name]!r}, expected {value!r}"
            for name, value in msgspec.structs.asdict(expected.hashing).items()
            if actual_fields[name] != value
        )
    elif actual.hashing:
        difference = "found hashed columns, expected feature indices"
    elif expected.hashing:
        difference = "found feature indices, expected hashed columns"
    else:
        difference = f"index_base is {actual.index_base}, expected {expected.index_base}"
    raise ConflictError(
        f"{actual_source}: the feature specification differs from that of {expected_source}: "
        f"{difference}"
    )
