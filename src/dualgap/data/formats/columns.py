"""Decides the role of each column of a table from the options, the model and the defaults."""

import functools
import logging
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

from dualgap.data.formats.source import ReadRequest
from dualgap.data.formats.text import quote_text
from dualgap.data.limits import MAX_COLUMN_COUNT
from dualgap.data.specification import DEFAULT_HASH_MODULUS, ColumnHashing, ReadOptions
from dualgap.errors import InvalidInputError

logger = logging.getLogger(__name__)

ColumnKind = Literal["real", "integer", "other"]

DEFAULT_LABEL_COLUMN = "label"
# pandas writes its row index under these names, and spreadsheets add unnamed empty columns.
UNNAMED_COLUMN = re.compile(r"|unnamed: \d+|__index_level_\d+__")
MAX_LISTED_COLUMN_COUNT = 15


@dataclass(frozen=True)
class TableSchema:
    """names are normalized. Without a header they are the positions "0", "1" and so on."""

    names: Sequence[str]
    kinds: Sequence[ColumnKind]
    has_header: bool

    @functools.cached_property
    def positions(self) -> dict[str, int]:
        """Maps each name, and each position that is not also a name, to a position."""
        by_position = {str(position): position for position in range(len(self.names))}
        return by_position | {name: position for position, name in enumerate(self.names)}

    def find_column(self, reference: str, purpose: str) -> str:
        position = self.positions.get(normalize_name(reference))
        if position is None:
            raise InvalidInputError(
                f"no column {quote_text(reference)} for {purpose}; the columns are "
                f"{_list_names(self.names)}"
            )
        return self.names[position]

    def find_columns(self, references: Iterable[str], purpose: str) -> set[str]:
        """Return the names of columns given as names, positions or ranges FIRST-LAST."""
        names: set[str] = set()
        for reference in references:
            first, _, last = map(normalize_name, reference.partition("-"))
            start, end = self.positions.get(first, -1), self.positions.get(last, -1)
            if first and 0 <= start <= end and normalize_name(reference) not in self.positions:
                names.update(self.names[start : end + 1])
            else:
                names.add(self.find_column(reference, purpose))
        return names


def normalize_name(name: str) -> str:
    return name.strip().lower()


def validate_column_count(column_count: int) -> None:
    if column_count > MAX_COLUMN_COUNT:
        raise InvalidInputError(f"{column_count} columns exceed the limit of {MAX_COLUMN_COUNT}")


def resolve_hashing(schema: TableSchema, request: ReadRequest) -> ColumnHashing:
    request.refuse_options(("index_base",), "tables, whose columns are hashed")
    model_hashing = request.model_hashing
    if request.model_specification and not model_hashing:
        raise InvalidInputError(
            "the feature specification differs from that of the model: found a table of columns, "
            "expected feature indices"
        )
    if model_hashing:
        _require_same_layout(schema, model_hashing)
    defaults = model_hashing or _infer_hashing(schema, request.options)
    hashing = _apply_options(schema, request.options, defaults)

    counts = Counter(schema.names)
    used_columns = list_used_columns(hashing, request.needs_labels)
    for problem, names in (
        (
            "are in the model's feature specification but not in the file",
            [name for name in used_columns if not counts[name]],
        ),
        (
            "occur more than once, ignoring case",
            [name for name in used_columns if counts[name] > 1],
        ),
    ):
        if names:
            raise InvalidInputError(f"these columns {problem}: {_list_names(names)}")
    if not hashing.numeric_columns and not hashing.categorical_columns:
        raise InvalidInputError("the table has no feature columns; check --delimiter")
    if not (
        model_hashing or request.options.numeric_columns or request.options.categorical_columns
    ):
        kinds = dict(zip(schema.names, schema.kinds, strict=True))
        if names := [name for name in hashing.categorical_columns if kinds[name] == "integer"]:
            _log_integer_columns(_list_names(names))
    return hashing


def list_used_columns(hashing: ColumnHashing, needs_labels: bool) -> list[str]:
    targets = (hashing.label_column, hashing.weight_column) if needs_labels else ()
    names = (*targets, *hashing.numeric_columns, *hashing.categorical_columns)
    return [name for name in names if name is not None]


def _require_same_layout(schema: TableSchema, model_hashing: ColumnHashing) -> None:
    """Positions identify the same columns only in files with the same number of columns."""
    expected_count = model_hashing.positional_column_count
    if expected_count and not schema.has_header and len(schema.names) != expected_count:
        raise InvalidInputError(
            f"found {len(schema.names)} columns including the label; the model's feature "
            f"specification has {expected_count}. For a file without its label column, "
            "use predict --no-label"
        )


def _infer_hashing(schema: TableSchema, options: ReadOptions) -> ColumnHashing:
    if options.label_column is not None:
        label_column = schema.find_column(options.label_column, "--label-column")
    elif schema.has_header:
        label_column = schema.find_column(DEFAULT_LABEL_COLUMN, "the label (set --label-column)")
    else:
        label_column = schema.names[0]
    kinds = {
        name: kind
        for name, kind in zip(schema.names, schema.kinds, strict=True)
        if not UNNAMED_COLUMN.fullmatch(name)
    }
    return ColumnHashing(
        function="murmur3_x86_32",
        seed=0,
        modulus=DEFAULT_HASH_MODULUS,
        label_column=label_column,
        weight_column=None,
        numeric_columns=tuple(name for name in kinds if kinds[name] == "real"),
        categorical_columns=tuple(name for name in kinds if kinds[name] != "real"),
        numeric_transform="identity",
        positional_column_count=None if schema.has_header else len(schema.names),
    )


def _apply_options(
    schema: TableSchema, options: ReadOptions, defaults: ColumnHashing
) -> ColumnHashing:
    label_column, weight_column = defaults.label_column, defaults.weight_column
    if options.label_column is not None:
        label_column = schema.find_column(options.label_column, "--label-column")
    if options.weight_column is not None:
        weight_column = schema.find_column(options.weight_column, "--weight-column")
    numeric = schema.find_columns(options.numeric_columns, "--numeric-columns")
    categorical = schema.find_columns(options.categorical_columns, "--categorical-columns")
    ignored = schema.find_columns(options.ignore_columns, "--ignore-columns")
    role_counts = Counter([label_column, weight_column, *numeric, *categorical, *ignored])
    if conflicts := sorted(name for name, count in role_counts.items() if name and count > 1):
        raise InvalidInputError(
            "a column can be only one of label, weight, numeric, categorical and ignored: "
            f"{_list_names(conflicts)}"
        )
    features = {*defaults.numeric_columns, *defaults.categorical_columns, *numeric, *categorical}
    features -= {label_column, weight_column, *ignored}
    numeric = numeric or (features.intersection(defaults.numeric_columns) - categorical)
    if options.numeric_transform == "log" and not numeric:
        raise InvalidInputError("--numeric-transform log needs --numeric-columns")
    return msgspec.structs.replace(
        defaults,
        modulus=options.feature_count or defaults.modulus,
        label_column=label_column,
        weight_column=weight_column,
        numeric_columns=tuple(sorted(numeric)),
        categorical_columns=tuple(sorted(features - numeric)),
        numeric_transform=options.numeric_transform or defaults.numeric_transform,
    )


@functools.lru_cache(maxsize=16)  # Logs once for all partitions that have the same columns.
def _log_integer_columns(names: str) -> None:
    logger.warning(
        "integer columns are read as categories; list quantities in --numeric-columns columns=%s",
        names,
    )


def _list_names(names: Sequence[str]) -> str:
    listed = ", ".join(map(quote_text, names[:MAX_LISTED_COLUMN_COUNT]))
    omitted_count = len(names) - MAX_LISTED_COLUMN_COUNT
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed
