"""What CSV and Parquet tables share once their cells are Arrow arrays."""

import dataclasses
from abc import abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from dualgap.errors import InvalidInputError
from dualgap.formats.source import NO_EXTRA_COLUMNS, Batch, Source
from dualgap.formats.tables.columns import (
    check_roles,
    list_absent_columns,
    list_crossed_columns,
    list_used_columns,
    resolve_specification,
)
from dualgap.formats.tables.extra_columns import add_extra_columns, convert_targets, encode_groups
from dualgap.formats.tables.hashing import flag_present_rows, hash_columns
from dualgap.formats.tables.nesting import list_comparable_columns
from dualgap.formats.tables.table_schema import TableSchema, strip_leading_zeros
from dualgap.formats.tables.times import convert_times
from dualgap.formats.text import quote_text
from dualgap.rows.feature_presence import tabulate_presence
from dualgap.schema.column_types import (
    MISSING_NUMBERS,
    NULL_TEXT,
    choose_text_type,
    is_hashed_as_string,
    list_text_types,
    nest_type,
    split_type,
)
from dualgap.schema.specification import (
    FIRST_TYPED_VERSION,
    StatedRoles,
    find_changed_structs,
    list_parent_names,
    merge_roles,
    require_same_nesting,
    sort_column_types,
)


class TableSource(Source):
    def resolve_columns(self, stored_schema: TableSchema) -> None:
        request = self.request
        schema = stored_schema.add_partition_columns(request).add_absent_columns(request)
        self._schema, self.column_names = schema, schema.names
        self.specification = resolve_specification(schema, request)
        assert self.specification.hashing
        self.hashing = self.specification.hashing
        self.feature_count = self.hashing.modulus
        self.absent_columns = list_absent_columns(schema, self.hashing, request.options)
        self.used_names = list_used_columns(self.specification, request.needs_labels)
        if event_time := self.specification.event_time:
            self.used_names = list(dict.fromkeys([*self.used_names, *event_time.columns]))
        if extra_columns := self.specification.extra_columns:
            absent = set(extra_columns.list_names()).difference(schema.names)
            self.absent_columns = tuple(sorted({*self.absent_columns, *absent}))
            self.used_names = list(dict.fromkeys([*self.used_names, *extra_columns.list_names()]))
        self._group_column = None
        if request.group_column is not None:
            self._group_column = schema.find_column(request.group_column, "--group-by")
            self.used_names = list(dict.fromkeys([*self.used_names, self._group_column]))
        self.row_parameters = {
            name: text for name, text in schema.constants.items() if name in self.used_names
        }

    def resolve_types(self) -> None:
        """Add the stored types to the specification, and infer those that an import lacks."""
        if self.hashing.version < FIRST_TYPED_VERSION:
            return
        request, hashing, constants = self.request, self.hashing, self._schema.constants
        known = dict(request.options.inferred_types or ())
        known |= request.known_specification.get_column_types()
        strings = self._schema.find_columns(request.options.string_columns, "--string-columns")
        stored_types = request.known_specification.get_column_types()
        strings.update(
            name for name in request.stored_roles.string_columns if name not in stored_types
        )
        stated = dict.fromkeys(strings, "string") | dict.fromkeys(hashing.numeric_columns, "number")
        names = {*hashing.numeric_columns, *hashing.categorical_columns}
        names.update(list_crossed_columns(hashing))
        attributes = {*(self.specification.extra_columns or NO_EXTRA_COLUMNS).attributes}
        attribute_types = {}
        if model := request.model_specification:  # A type in column_types would add features.
            attributes.update(filter(None, [self._group_column]))
            compared = self._infer_directory_types(attributes) | model.get_attribute_types()
            attribute_types = {name: compared[name] for name in attributes.intersection(compared)}
        else:
            names |= attributes
        types = {name: known[name] for name in names if name in known}
        if not request.model_specification and request.options.inferred_types is None:
            unknown = sorted(names.intersection(self._schema.names) - types.keys())
            types |= self.infer_types([name for name in unknown if name not in constants], stated)
            types |= self._infer_directory_types(unknown)
        for name in types.keys() & stated.keys():
            types[name] = nest_type(split_type(types[name])[0], stated[name])
        map_paths = request.known_specification.get_map_paths()
        if not request.model_specification:
            map_paths |= {name: paths for name, paths in self.list_map_paths() if name in types}
        self.specification = msgspec.structs.replace(
            self.specification,
            column_types=sort_column_types(types),
            map_paths=tuple(sorted(map_paths.items())) or msgspec.UNSET,
            attribute_types=sort_column_types(attribute_types),
        )
        self._refuse_changed_structs()
        if request.has_optional_columns and not request.model_specification:
            self._ignore_parent_columns()

    def _refuse_changed_structs(self) -> None:
        """Optional columns would be absent in this file, but not in its rows as JSON."""
        known, is_import = self.request.known_specification, not self.request.model_specification
        stored = known.get_column_types()
        names = list_comparable_columns(
            {*self._schema.names} - self._schema.constants.keys(),
            msgspec.structs.replace(self.specification, column_types=known.column_types),
            self.used_names,
            self.has_values,
            self.is_nested,
            self.sample_texts,
        )
        # Release 0.4.0 stored a type for a scalar placeholder. Later models are served both forms.
        for parent, field in find_changed_structs(names, stored) if is_import else ():
            if parent in stored and "<" not in stored[parent] and field in self.used_names:
                names.discard(field)
        require_same_nesting(names, stored, "the file", "the dataset" if is_import else "the model")

    def _ignore_parent_columns(self) -> None:
        """Record an unused column site beside site.category, so that it is no struct in a row."""
        unused = {*self._schema.names}.difference(self.used_names)
        present = set(self.used_names).intersection(self._schema.names)
        parents = unused.intersection(chain.from_iterable(map(list_parent_names, present)))
        roles = merge_roles(self.specification.stated_roles, StatedRoles(tuple(parents)))
        self.specification = msgspec.structs.replace(self.specification, stated_roles=roles)

    def is_nested(self, name: str) -> bool:
        """Return whether name is a struct, or a column with lists or maps."""
        return False

    def list_map_paths(self) -> Iterable[tuple[str, tuple[str, ...]]]:
        return ()

    def has_values(self, name: str) -> bool:
        """A text file has no structs, so its first rows suffice for a column without a type."""
        is_typed = name in self.specification.get_column_types()
        return is_typed or not {"", NULL_TEXT}.issuperset(self.sample_texts(name))

    def _infer_directory_types(self, names: Iterable[str]) -> dict[str, str]:
        constants = self._schema.constants
        return {
            name: choose_text_type(list_text_types([strip_leading_zeros(constants[name])]))
            for name in names
            if constants.get(name, "") not in ("", NULL_TEXT)
        }

    @abstractmethod
    def infer_types(self, names: Sequence[str], stated: Mapping[str, str]) -> dict[str, str]:
        """Return the type of each named column that has a value. stated has some scalar types."""

    @abstractmethod
    def sample_texts(self, name: str) -> Sequence[str]:
        """Return the first cells of a column if they are text."""

    def _refuse_conflicting_texts(self) -> None:
        stored_types = self.request.known_specification.get_column_types()
        for name, column_type in self.specification.get_column_types().items():
            is_parsed = column_type not in ("string", "number") and "<" not in column_type
            if not (is_parsed and name in stored_types and name in self._schema.names):
                continue
            sample = () if name in self._schema.constants else self.sample_texts(name)
            texts = {text for text in sample if text.strip().lower() not in MISSING_NUMBERS}
            if len(texts) > 1 and all(is_hashed_as_string(text, column_type) for text in texts):
                raise InvalidInputError(
                    f"column {quote_text(name)} has text such as {quote_text(min(texts))}, but "
                    f"its stored type is {column_type}; to hash it as text, import into a new "
                    "dataset with --string-columns"
                )

    def check_roles(self) -> list[str]:
        self._refuse_conflicting_texts()
        return check_roles(self._schema, self.hashing, self.request)

    def convert_columns(self, columns: Mapping[str, Any], has_decimal_comma: bool = False) -> Batch:
        row_count = len(next(iter(columns.values())))
        types = self.specification.get_attribute_types()
        columns = dict(columns)
        for name, text in self.row_parameters.items():
            cell = strip_leading_zeros(text) if types.get(name) == "integer" else text
            columns[name] = pa.repeat(cell, row_count)
        self.validate_columns(columns)
        labels, weights = np.zeros(row_count), None
        if self.request.needs_labels:
            names = self.hashing.label_column, self.hashing.weight_column
            labels, weights = convert_targets(columns, *names, self.request, has_decimal_comma)
        class_labels = self.request.class_labels
        rows, fields = hash_columns(
            columns, self.specification, labels, weights, class_labels, has_decimal_comma
        )
        if event_time := self.specification.event_time:
            times = convert_times(
                columns, event_time, self.request, self.row_parameters, weights, self.sample_texts
            )
            rows = dataclasses.replace(rows, times=times)
        rows = add_extra_columns(rows, columns, self.specification, weights, has_decimal_comma)
        groups = encode_groups(columns, self._group_column, weights, self.specification)
        cells = (columns, has_decimal_comma) if self.keeps_cells else None
        presence = None
        is_typed = self.hashing.version >= FIRST_TYPED_VERSION
        if is_typed and rows.row_count and not self.request.model_specification:
            kept = slice(None) if weights is None else weights > 0
            flags = {names: item[kept] for names, item in flag_present_rows(fields).items()}
            extra_columns = self.specification.extra_columns or NO_EXTRA_COLUMNS
            presence = tabulate_presence(flags, rows, extra_columns)
        return Batch(rows, 0, row_count, groups, cells, presence)
