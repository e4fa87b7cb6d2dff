"""Gives the files of one import the same column roles."""

from collections.abc import Sequence

from msgspec.structs import replace

from dualgap.data.specification import FeatureSpecification, ReadOptions
from dualgap.errors import InvalidInputError
from dualgap.protocol.import_planning import SourceDescription


def unify_descriptions(
    descriptions: Sequence[SourceDescription], options: ReadOptions
) -> tuple[list[SourceDescription], ReadOptions]:
    """Make a column numeric if it is in any file, and let files without rows decide nothing.

    Also return the options with which each file is read as its new description states.
    """
    specifications = [file.specification for file in descriptions if file.estimated_row_count]
    default = specifications[0] if specifications else options.dataset_specification
    if default is None:
        name = descriptions[0].name if descriptions else "the input"
        raise InvalidInputError(f"{name}: neither this file nor another has rows")
    hashings = [item.hashing for item in specifications if item.hashing]
    numeric = {name for hashing in hashings for name in hashing.numeric_columns}

    def apply_roles(specification: FeatureSpecification) -> FeatureSpecification:
        if not (hashing := specification.hashing):
            return specification
        categorical = set(hashing.categorical_columns)
        hashing = replace(
            hashing,
            numeric_columns=tuple(sorted({*hashing.numeric_columns, *(categorical & numeric)})),
            categorical_columns=tuple(sorted(categorical - numeric)),
        )
        return replace(specification, hashing=hashing)

    unified = [
        replace(
            file,
            specification=apply_roles(file.specification if file.estimated_row_count else default),
        )
        for file in descriptions
    ]
    return unified, replace(options, fractional_columns=tuple(sorted(numeric)))
