"""The columns of one table, which options refer to by name, position or range."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain

from dualgap.errors import InvalidInputError
from dualgap.formats.source import ReadRequest
from dualgap.formats.tables.arrow_types import normalize_name
from dualgap.formats.tables.kinds import ColumnKind, infer_text_kind
from dualgap.formats.text import quote_text
from dualgap.runtime.caching import cache_property
from dualgap.schema.specification import (
    FIRST_TYPED_VERSION,
    FeatureSpecification,
    list_parent_names,
    list_struct_fields,
)

MAX_LISTED_COLUMN_COUNT = 15


@dataclass(frozen=True)
class TableSchema:
    """names are normalized. Without a header they are the positions "0", "1" and so on.

    The last names are those of constants: the columns of Hive partition directories.
    Options may also refer to absent_names, which have no position.
    """

    names: Sequence[str]
    kinds: Sequence[ColumnKind]
    has_header: bool
    constants: dict[str, str] = field(default_factory=dict)
    absent_names: frozenset[str] = frozenset()

    @property
    def positional_column_count(self) -> int | None:
        return None if self.has_header else len(self.names) - len(self.constants)

    def add_partition_columns(self, request: ReadRequest) -> "TableSchema":
        has_types = request.hashing_version >= FIRST_TYPED_VERSION
        values = {
            normalize_name(key): text if has_types else strip_leading_zeros(text)
            for key, text in request.find_partition_values().items()
        }
        constants = {name: text for name, text in values.items() if name not in self.names}
        kinds = [*self.kinds, *(infer_text_kind([text]) for text in constants.values())]
        return TableSchema([*self.names, *constants], kinds, self.has_header, constants)

    @cache_property
    def positions(self) -> dict[str, int]:
        """Maps each name, and each position that is not also a name, to a position."""
        by_position = {str(position): position for position in range(len(self.names))}
        return by_position | {name: position for position, name in enumerate(self.names)}

    def find_column(self, reference: str, purpose: str) -> str:
        position = self.positions.get(normalize_name(reference))
        if position is None:
            raise InvalidInputError(
                f"no column {quote_text(reference)} for {purpose}; the columns are "
                f"{format_names(self.names)}"
            )
        return self.names[position]

    def find_columns(self, references: Iterable[str], purpose: str) -> set[str]:
        """Return the names of columns given as names, positions, ranges FIRST-LAST or structs."""
        names: set[str] = set()
        for reference in references:
            first, _, last = map(normalize_name, reference.partition("-"))
            start, end = self.positions.get(first, -1), self.positions.get(last, -1)
            name = normalize_name(reference)
            if (
                first
                and 0 <= start <= end
                and not (name in self.positions or name in self.absent_names)
            ):
                names.update(self.names[start : end + 1])
            elif fields := self._list_struct_fields(name):
                names.update(fields)
            elif name in self.absent_names:
                names.add(name)
            else:
                names.add(self.find_column(reference, purpose))
        return names

    def _list_struct_fields(self, parent: str) -> list[str]:
        names = () if parent in self.positions else (*self.names, *self.absent_names)
        return list_struct_fields(parent, names)

    def add_absent_columns(self, request: ReadRequest) -> "TableSchema":
        """Accept the optional columns that the file lacks. A range needs both of its ends."""
        if not (request.has_optional_columns and self.has_header):
            return self
        options, stored = request.options, request.known_specification.hashing
        references = (*options.feature_columns, *options.ignore_columns, *chain(*options.crosses))
        references += (*options.extra_label_columns, *options.attribute_columns)
        names = {
            name
            for name in map(normalize_name, references)
            if not (name.isdigit() or self.positions.keys() & name.split("-", 1))
        }
        names.update(chain(*stored.list_features()) if stored else ())
        return replace(self, absent_names=frozenset(names.difference(self.names)))

    def list_replaced_structs(self, specification: FeatureSpecification) -> set[str]:
        """Return the stored columns without a type whose struct only one side has."""
        hashing = specification.hashing
        if not hashing or hashing.version < FIRST_TYPED_VERSION:
            return set()
        names = {*hashing.numeric_columns, *hashing.categorical_columns}
        untyped = names.difference(specification.get_column_types(), self.names)
        added = {*self.names} - names
        parents = set() if specification.has_optional_columns else added
        return {
            name
            for name in untyped
            if list_struct_fields(name, added) or parents.intersection(list_parent_names(name))
        }


def strip_leading_zeros(text: str) -> str:
    """Spark and pandas read the directory hour=03 as the integer 3."""
    return str(int(text)) if text.isascii() and text.isdigit() else text


def format_names(names: Sequence[str]) -> str:
    listed = ", ".join(map(quote_text, names[:MAX_LISTED_COLUMN_COUNT]))
    omitted_count = len(names) - MAX_LISTED_COLUMN_COUNT
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed
