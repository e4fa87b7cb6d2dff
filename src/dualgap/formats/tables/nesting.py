"""Compares the structs, lists and maps of an Arrow table with those of a dataset or model."""

import re
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any

from dualgap.errors import ConflictError, InvalidInputError
from dualgap.formats.tables.arrow_types import (
    create_empty_array,
    flatten_structs,
    list_map_paths,
    list_scalars,
    list_struct_parents,
    normalize_name,
)
from dualgap.migrations.hashing.map_paths import count_shared_maps
from dualgap.schema.column_types import split_type
from dualgap.schema.specification import (
    NESTING_ADVICE,
    ColumnTypes,
    FeatureSpecification,
    find_changed_structs,
    list_parent_names,
    list_struct_fields,
)

JSON_OBJECT_START = re.compile(r'[\s\[]*\{\s*"')


class TableNesting:
    """has_values takes the name of a column that flatten_structs yields.

    inferred_types are those of the other files of an import.
    """

    def __init__(
        self,
        fields: Iterable[Any],
        specification: FeatureSpecification,
        has_values: Callable[[str], bool],
        inferred_types: ColumnTypes = (),
    ) -> None:
        self._specification, self._has_values = specification, has_values
        self._types = specification.get_column_types()
        self._all_types = dict(inferred_types) | self._types
        self._stored_map_paths = specification.get_map_paths()
        self._columns: dict[str, Any] = {}
        self._structs: dict[str, list[str]] = {}  # The columns within each struct.
        self._map_paths: dict[str, tuple[str, ...]] = {}
        for field in fields:
            root = normalize_name(field.name)
            self._map_paths.update(list_map_paths(field.type, root))
            for name, cells in flatten_structs(field, create_empty_array(field.type)):
                self._columns[name] = cells
                for parent in list_struct_parents(name, root):
                    self._structs.setdefault(parent, []).append(name)

    def find_placeholders(self, used_names: Collection[str]) -> dict[str, list[str]]:
        """Map each empty column or struct with another nesting to the columns it stands for."""
        absent = {name for name in used_names if name not in self._columns}
        incomplete = {parent for name in absent for parent in list_parent_names(name)}
        candidates = {
            name: [name]
            for name in self._columns
            if self._has_other_nesting(name) or (name in incomplete and name not in used_names)
        }
        required = () if self._specification.has_optional_columns else incomplete
        for parent, names in self._structs.items():
            if parent in required or (parent in absent and parent in self._types):
                candidates[parent] = names
        known = {*used_names, *self._all_types, *self._specification.list_unread_columns()}
        return {
            parent: [
                name
                for name in sorted(known.intersection([parent, *list_struct_fields(parent, known)]))
                if name in names or name not in self._columns
            ]
            for parent, names in candidates.items()
            if not any(map(self._has_values, names))
        }

    def refuse_changed_maps(self, source: str, owner: str) -> None:
        """Refuse a struct for a stored map of structs, as a frame infers it from rows."""
        for name, column_type in self._types.items():
            if "map<" not in column_type or name in self._columns:
                continue
            parents = self._stored_map_paths.get(name) or [
                parent
                for parent in list_parent_names(name)
                if count_shared_maps(parent, self._types)
            ]
            for parent in parents:
                for field in self._structs.get(parent, ()) if parent != name else ():
                    if (
                        f"{name.removeprefix(parent)}." in f"{field.removeprefix(parent)}."
                        and field not in self._types
                        and len(self._map_paths.get(field, ())) < column_type.count("map<")
                        and self._has_values(field)
                    ):
                        raise ConflictError(
                            f"column {parent!r} is a struct with the field {field!r} in {source}, "
                            f"but a map of structs with {name!r} in {owner}; pass it with a map "
                            f"type, or as Python objects. Otherwise {NESTING_ADVICE}"
                        )

    def is_nested(self, name: str) -> bool:
        """Return whether name is a struct, or a column with lists or maps."""
        return name in self._structs or (
            name in self._columns and bool(self._list_containers(name))
        )

    def _has_other_nesting(self, name: str) -> bool:
        if name not in self._all_types:
            return False
        if name in self._types and self._map_paths.get(name) != self._stored_map_paths.get(name):
            return True
        return self._list_containers(name) != list(split_type(self._all_types[name])[0])

    def _list_containers(self, name: str) -> list[str]:
        try:
            return list_scalars(self._columns[name], name)[0]
        except InvalidInputError:  # An unsupported column is refused only if it is used.
            return []


def list_comparable_columns(
    names: Iterable[str],
    specification: FeatureSpecification,
    used_names: Collection[str],
    has_values: Callable[[str], bool],
    is_nested: Callable[[str], bool],
    sample_texts: Callable[[str], Sequence[str]],
) -> set[str]:
    """Return the columns of a table for require_same_nesting, without those that are no change.

    A dot in a name shows no struct. So an unused column is a change only if the table has it
    in a struct, or if it has lists, maps or JSON text.
    """
    comparable = set(names) - specification.list_unread_columns()
    pairs = find_changed_structs(comparable, specification.get_column_types())
    changed = set()
    for parent, field in pairs:
        name = parent if parent in comparable else field
        if (
            name in used_names
            or is_nested(parent)
            or (name == parent and any(map(JSON_OBJECT_START.match, sample_texts(name))))
        ):
            changed.add(name)
    changed = {name for name in changed if has_values(name)}
    return comparable.difference(*pairs) | changed
