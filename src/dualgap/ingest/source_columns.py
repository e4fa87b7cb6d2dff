"""Gives the files of one import the same column roles and types."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from dualgap.data.column_types import unify_types
from dualgap.data.specification import FeatureSpecification, ReadOptions, sort_column_types
from dualgap.errors import InvalidInputError
from dualgap.protocol.import_planning import SourceDescription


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
        _require_current_parser(file, options)

    file_types = defaultdict(set)
    for specification in specifications:
        for name, column_type in specification.get_column_types().items():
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
    if hashings:  # A file's parser may run another release, which has another default.
        options = replace(options, hashing_version=hashings[0].version)
    return unified, replace(
        options, fractional_columns=tuple(sorted(numeric)), inferred_types=types or ()
    )


def _require_current_parser(file: SourceDescription, options: ReadOptions) -> None:
    """A worker of release 0.2.0, which reports no revision, ignores the stored sparse columns."""
    stored = options.dataset_specification
    if file.revision is None and stored and stored.target_columns:
        raise InvalidInputError(
            f"{file.name}: its worker runs a release that cannot apply the dataset's label, weight "
            "and vector columns; upgrade the worker"
        )
