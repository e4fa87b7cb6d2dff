"""Gives the files of one import the same column roles and types."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from dualgap.errors import InvalidInputError
from dualgap.ingest.import_planning import SourceDescription
from dualgap.schema.column_types import unify_types
from dualgap.schema.specification import (
    FeatureSpecification,
    ReadOptions,
    require_same_nesting,
    sort_column_types,
)


def unify_descriptions(
    descriptions: Sequence[SourceDescription], options: ReadOptions
) -> tuple[list[SourceDescription], ReadOptions]:
    """Give each column one role and one type, and let files without rows decide nothing.

    Also return the options with which each file is read as its new description states.
    """
    specifications = [file.specification for file in descriptions if file.estimated_row_count]
    default = specifications[0] if specifications else options.dataset_specification
    if default is None:
        name = descriptions[0].name if descriptions else "the input"
        raise InvalidInputError(f"{name}: neither this file nor another has rows")
    hashings = [item.hashing for item in specifications if item.hashing]
    numeric = {name for hashing in hashings for name in hashing.numeric_columns}
    for file in descriptions:
        roles = file.specification.stated_roles
        if roles and file.estimated_row_count and (names := numeric & {*roles.categorical_columns}):
            raise InvalidInputError(
                f"{file.name}: the options make the columns {sorted(names)} categorical here, but "
                "numeric in a file with another column order; list the columns by name, not by "
                "range or position"
            )

    file_types = defaultdict[str, set[str]](set)
    for file in descriptions:
        column_types = file.specification.get_column_types() if file.estimated_row_count else {}
        require_same_nesting(column_types, file_types, file.name, "an earlier file")
        for name, column_type in column_types.items():
            file_types[name].add(column_type)
    types = sort_column_types({name: unify_types(file_types[name], name) for name in file_types})

    def apply_roles(specification: FeatureSpecification) -> FeatureSpecification:
        if not (hashing := specification.hashing):
            return specification
        categorical = set(hashing.categorical_columns)
        hashing = replace(
            hashing,
            numeric_columns=tuple(sorted({*hashing.numeric_columns, *(categorical & numeric)})),
            categorical_columns=tuple(sorted(categorical - numeric)),
        )
        return replace(
            specification, hashing=hashing, column_types=types or specification.column_types
        )

    unified = [
        replace(
            file,
            specification=apply_roles(file.specification if file.estimated_row_count else default),
        )
        for file in descriptions
    ]
    return unified, replace(
        options, fractional_columns=tuple(sorted(numeric)), inferred_types=types or ()
    )
