"""The rules for a dataset that mirrors a snapshot of a Delta Lake or Iceberg table."""

import dataclasses
from collections.abc import Sequence

from dualgap.errors import ConflictError, InvalidInputError
from dualgap.ingest.import_planning import SourceDescription
from dualgap.lake.snapshots import Snapshot, TableListing
from dualgap.protocol.import_decision import ImportRules
from dualgap.protocol.records import Dataset, Partition
from dualgap.schema.specification import FeatureSpecification


def get_snapshot(table: TableListing | None, requested_id: int | None) -> Snapshot | None:
    """table is None if the import has listed files."""
    if not table and requested_id is not None:
        raise InvalidInputError("--snapshot needs exactly one Delta Lake or Iceberg table")
    if table and not table.files:
        raise InvalidInputError(f"{table.snapshot} has no rows")
    return table.snapshot if table else None


def adapt_rules(
    rules: ImportRules, name: str, record: Dataset | None, snapshot: Snapshot | None
) -> ImportRules:
    """Return the rules for importing snapshot, or files if that is None, or refuse the import.

    The dataset of a snapshot has exactly its data files, whose rows are never compared.
    """
    stored = record and record.snapshot
    if snapshot and (rules.append or rules.overwrite or rules.missing):
        raise InvalidInputError(
            "--append, --overwrite and --missing do not apply to a table, whose snapshot decides "
            "the rows"
        )
    is_repeated = stored and snapshot and stored.get_key() == snapshot.get_key()
    is_replaced = rules.replace and rules.missing != "keep"
    if record and (stored or snapshot) and not (is_replaced or is_repeated):
        raise ConflictError(
            f"dataset {name!r} has {stored or 'files'}, to which {snapshot or 'files'} cannot be "
            "added; pass --replace to replace its rows, or import into another dataset"
        )
    if is_replaced and (stored or snapshot):
        rules = dataclasses.replace(rules, missing="delete")
    elif snapshot:  # The window stays, as it does for files.
        rules = dataclasses.replace(rules, replace=True, missing="keep")
    return dataclasses.replace(rules, append=True) if snapshot else rules


def omit_outdated_partitions(
    record: Dataset,
    partitions: Sequence[Partition],
    specification: FeatureSpecification,
    sources: Sequence[SourceDescription],
) -> list[Partition]:
    """Omit those that were read without a feature of specification that their data file has."""
    columns = {source.content_digest: source.stored_columns for source in sources}
    absent_features = {
        digest: specification.list_features_absent_from(record.get_specification(part))
        for digest, part in {part.options_digest: part for part in partitions}.items()
    }

    def is_outdated(part: Partition) -> bool:
        stored_columns = columns.get(part.identity.partition("-")[0], frozenset())
        return any(map(stored_columns.issuperset, absent_features[part.options_digest]))

    return [part for part in partitions if not is_outdated(part)]
