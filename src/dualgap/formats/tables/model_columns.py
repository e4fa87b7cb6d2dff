"""Finds the columns of a model among the keys of a table, a row or a struct in memory.

An absent key of a row or struct is an omitted null, unless the same object has an unknown key that
may be its misspelling. That is any unknown key, except where --feature-columns has declared that
rows have other columns: there it must differ only in letter case and punctuation.
"""

import functools
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.arrow_types import normalize_name
from dualgap.formats.tables.columns import get_hashing, list_optional_columns, list_used_columns
from dualgap.formats.text import quote_text
from dualgap.migrations.hashing.map_paths import count_shared_maps, infer_struct_depth
from dualgap.schema.specification import (
    FIRST_TYPED_VERSION,
    FeatureSpecification,
    StatedRoles,
    list_parent_names,
)

KeyIndex = dict[str, list[Any]]  # The keys of one object, by normalized name.


class FieldKey(NamedTuple):
    """path is the end of a column's name, which selects a field of the structs under key."""

    key: Any
    path: str


class ModelColumns:
    """In each method, name is that of a column, and path its end from the given object on."""

    def __init__(self, specification: FeatureSpecification) -> None:
        hashing = get_hashing(specification)
        self._has_structs = hashing.version >= FIRST_TYPED_VERSION
        self._types = specification.get_column_types()
        self._map_paths = specification.get_map_paths()
        self._used_names = list_used_columns(specification, needs_labels=False)
        self._features = set(itertools.chain(*hashing.list_features()))
        self._optional_names = list_optional_columns(specification)
        # A row without one of its positions may have shifted the others.
        self._omissible_names = set() if hashing.positional_column_count else self._features
        self._known_names = {
            *list_used_columns(specification, needs_labels=True),
            *(specification.stated_roles or StatedRoles()).ignored_columns,
            *(specification.event_time.columns if specification.event_time else ()),
            *(specification.extra_columns.list_names() if specification.extra_columns else ()),
        }
        self.struct_names = {name for item in self._known_names for name in list_parent_names(item)}
        self._typed_structs = {name for item in self._types for name in list_parent_names(item)}
        self._count_maps = functools.cache(functools.partial(count_shared_maps, types=self._types))
        self.find_struct_field = functools.lru_cache(maxsize=256)(self._find_struct_field)

    def find_row_fields(self, keys: Iterable[Any]) -> dict[str, FieldKey]:
        """Return the key of each used column that is present."""
        index = _index_keys(keys)
        unknown = self._list_unknown_keys(index, "")
        fields = {name: self._find_field(index, unknown, name, name) for name in self._used_names}
        if unknown and not any(map(fields.get, self._features)):
            raise InvalidInputError(_describe_absent_key(min(self._features), unknown[0]))
        return {name: field for name, field in fields.items() if field}

    def find_table_fields(self, keys: Iterable[Any]) -> dict[str, FieldKey]:
        """Like a file, a table may lack only optional columns, and not all of them."""
        index = _index_keys(keys)
        fields = {name: self._match_key(index, name, name) for name in self._used_names}
        optional = self._optional_names if any(map(fields.get, self._optional_names)) else ()
        for name, field in fields.items():
            if not field or self.is_in_column(name, field.path):
                if name not in optional:
                    raise InvalidInputError(f"table has 0 columns named {name!r}; expected 1")
                self.refuse_misspellings(index, name, name)
        return {name: field for name, field in fields.items() if field}

    def refuse_misspellings(self, keys: Iterable[str], name: str, path: str) -> None:
        """keys are the normalized ones of an object that lacks path."""
        if self._has_structs and name not in self._types:  # It has no features.
            return
        unknown = self._list_unknown_keys(keys, name.removesuffix(path))
        if self._optional_names:
            spellings = set(map(_remove_punctuation, [path, *list_parent_names(path)]))
            unknown = [key for key in unknown if _remove_punctuation(key) in spellings]
        if unknown:
            raise InvalidInputError(_describe_absent_key(name, unknown[0]))

    def is_in_column(self, name: str, path: str) -> bool:
        """Return whether the cell that would have the field path is itself a column.

        A feature without a type is none, because it may have been the struct's placeholder.
        """
        parent = _get_parent_name(name, path)
        is_column = parent in (self._types if parent in self._features else self._known_names)
        return bool(path) and is_column

    def is_map(self, cell: Mapping[Any, Any], name: str, path: str, map_index: int) -> bool:
        """Return whether cell is the map number map_index of the column's type, and no struct."""
        parent = _get_parent_name(name, path)
        if name in self._map_paths:
            return self._map_paths[name][map_index] == parent
        return self.infer_struct_depth([cell], parent, map_index) != 0

    def infer_struct_depth(
        self, objects: Sequence[Mapping[Any, Any]], name: str, map_index: int
    ) -> int | None:
        """Count the maps around the struct name within objects, which are in map_index maps."""

        def classify_keys(keys: Iterable[Any]) -> set[bool]:
            return {not self._list_unknown_keys([key], f"{name}.") for key in _index_keys(keys)}

        max_depth = max(0, self._count_maps(name) - map_index)
        is_optional = bool(self._optional_names)
        return infer_struct_depth(objects, name, max_depth, classify_keys, is_optional)

    def has_typed_field(self, cell: Mapping[Any, Any], name: str) -> bool:
        """Return whether cell is a struct of the model, as name may be in some of its files."""
        return name in self._typed_structs and any(
            f"{name}.{key}" in self._types or f"{name}.{key}" in self._typed_structs
            for key in _index_keys(cell)
        )

    def _find_struct_field(self, keys: Sequence[Any], name: str, path: str) -> FieldKey | None:
        if "map<" in self._types.get(parent := _get_parent_name(name, path), ""):
            raise InvalidInputError(
                f"the model was trained on column {parent!r} both as a map and as a struct, so an "
                f"object is ambiguous; pass the map as JSON text, or each field as a column such "
                f"as {name!r}, or train on a new dataset"
            )
        index = _index_keys(keys)
        return self._find_field(index, self._list_unknown_keys(index, f"{parent}."), name, path)

    def _find_field(
        self, index: KeyIndex, unknown_keys: list[str], name: str, path: str
    ) -> FieldKey | None:
        field = self._match_key(index, name, path)
        if not field or (field.path and self.is_in_column(name, field.path)):
            if not field and name not in self._omissible_names:
                raise InvalidInputError(f"table has 0 columns named {name!r}; expected 1")
            if unknown_keys:
                self.refuse_misspellings(unknown_keys, name, path)
        return field

    def _match_key(self, index: KeyIndex, name: str, path: str) -> FieldKey | None:
        """Find the longest key that is path or starts it."""
        prefix = path
        while self._has_structs and prefix not in index and "." in prefix:
            prefix = prefix.rpartition(".")[0]
        if len(keys := index.get(prefix, ())) > 1:
            raise InvalidInputError(f"table has {len(keys)} columns named {name!r}; expected 1")
        return FieldKey(keys[0], path[len(prefix) + 1 :]) if keys else None

    def _list_unknown_keys(self, keys: Iterable[str], prefix: str) -> list[str]:
        return [
            key
            for key in keys
            if prefix + key not in self._known_names and prefix + key not in self.struct_names
        ]


@functools.lru_cache(maxsize=16)
def get_model_columns(specification: FeatureSpecification) -> ModelColumns:
    return ModelColumns(specification)


def _index_keys(keys: Iterable[Any]) -> KeyIndex:
    index: KeyIndex = {}
    for key in keys:
        index.setdefault(normalize_name(str(key)), []).append(key)
    return index


def _get_parent_name(name: str, path: str) -> str:
    return name[: -len(path) - 1]


@functools.lru_cache(maxsize=256)
def _remove_punctuation(name: str) -> str:
    return "".join(filter(str.isalnum, name))


def _describe_absent_key(name: str, unknown_key: str) -> str:
    return (
        f"column {name!r} is absent, and the unknown key {quote_text(unknown_key)} may be its "
        "misspelling; correct or remove that key, or pass a missing cell as null"
    )
