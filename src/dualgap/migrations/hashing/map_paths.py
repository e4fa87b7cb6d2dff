"""Tells a map of structs from a struct of maps in a model of release 0.4.0, without map_paths."""

import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.python_cells import is_list_cell, is_missing_cell, is_missing_text
from dualgap.schema.column_types import split_type
from dualgap.schema.specification import list_struct_fields

Objects = Sequence[Mapping[Any, Any]]


def count_shared_maps(name: str, types: Mapping[str, str]) -> int:
    """Return how many maps may be around the struct name. The types of all its fields have them."""
    containers = [split_type(types[field])[0] for field in list_struct_fields(name, types)]
    levels = map(set, zip(*containers, strict=False))
    return list(itertools.takewhile(lambda level: len(level) == 1, levels)).count({"map"})


def infer_struct_depth(
    objects: Objects,
    name: str,
    max_depth: int,
    classify_keys: Callable[[Iterable[Any]], set[bool]],
    has_optional_columns: bool,
) -> int | None:
    """Return how many maps are around the struct name within objects, or None if it is absent.

    The result of classify_keys has True if some key is a field, and False if some key is unknown.
    """
    levels = {}
    for depth in range(max_depth + 1):
        if any(map(any, classes := list(map(classify_keys, objects)))):
            levels[depth] = classes
        objects = _list_objects(value for item in objects for value in item.values())
    if any(all(map(all, classes)) for classes in levels.values()):
        # Prefer the level without unknown keys. Optional columns allow one beside a field.
        refuted = [{False}] if has_optional_columns else [{False}, {False, True}]
        levels = {
            key: items for key, items in levels.items() if not any(c in refuted for c in items)
        }
    if 0 in levels and len(levels) > 1:
        raise InvalidInputError(
            f"column {name!r} has field names as keys at two levels, and the model does "
            "not store which is the map; import a file with that column, and train again"
        )
    return min(levels, default=None)


def _list_objects(values: Iterable[Any]) -> Objects:
    """Return the mappings in values and in their lists, or none if there is also a scalar."""
    objects, pending = [], list(values)
    while pending:
        if isinstance(value := pending.pop(), Mapping):
            objects.append(value)
        elif is_list_cell(value, False):
            pending.extend(value)
        elif not (is_missing_cell(value) or is_missing_text(value)):
            return []
    return objects
