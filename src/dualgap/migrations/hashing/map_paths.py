"""Tells a map of structs from a struct of maps in a model of release 0.4.0, without map_paths."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

import numpy as np

from dualgap.errors import InvalidInputError


def infer_is_map(
    cell: Mapping[Any, Any], name: str, has_field: Callable[[Iterable[Any]], bool]
) -> bool:
    """has_field returns whether some key is the name of a field of the struct name."""
    if not has_field(cell):
        return True
    values = list(cell.values())
    while values:
        if isinstance(value := values.pop(), Mapping):
            if has_field(value):
                raise InvalidInputError(
                    f"column {name!r} has field names as keys at two levels, and the model does "
                    "not store which is the map; import a file with that column, and train again"
                )
        elif isinstance(value, list | tuple) or (isinstance(value, np.ndarray) and value.ndim):
            values.extend(value)
    return False
