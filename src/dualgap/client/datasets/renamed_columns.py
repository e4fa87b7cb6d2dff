"""Refuses a file in which one of --feature-columns has probably been renamed."""

from collections.abc import Collection, Sequence
from itertools import chain

from dualgap.errors import ConflictError
from dualgap.ingest.import_planning import SourceDescription
from dualgap.protocol.records import ColumnHistory
from dualgap.schema.specification import ExtraColumns, FeatureSpecification, StatedRoles


def update_column_history(
    history: ColumnHistory,
    specification: FeatureSpecification,
    sources: Sequence[SourceDescription],
    added_indices: Collection[int],
) -> ColumnHistory:
    """Raise ConflictError if an added file loses a feature's column and has an unknown one.

    A column is no new name if another added file has it beside the lost ones.
    """
    if not (specification.has_optional_columns and specification.hashing):
        return history
    features = set(chain(*specification.hashing.list_features()))
    declared = features.union(
        (specification.stated_roles or StatedRoles()).ignored_columns,
        (specification.extra_columns or ExtraColumns()).list_names(),
    )
    known, absent = set(history.known_columns), history.absent_columns
    for index, source in enumerate(sources):
        known.update(source.stored_columns if index not in added_indices else ())
    added = [sources[index] for index in sorted(added_indices)]
    layouts = {source.stored_columns for source in added}
    for source in added:
        vanished = (features & known).intersection(source.absent_columns).difference(absent)
        unknown = source.stored_columns - known - declared
        if vanished and (
            unknown := unknown.difference(*(names for names in layouts if vanished <= names))
        ):
            raise ConflictError(
                f"{source.name}: it lacks the feature columns {sorted(vanished)} and has the new "
                f"columns {sorted(unknown)}, so one may have been renamed; add the new name to "
                "--feature-columns to use it, or list the new columns in --ignore-columns"
            )
        known |= source.stored_columns
        absent = source.absent_columns
    return ColumnHistory(tuple(sorted(known)), absent)
