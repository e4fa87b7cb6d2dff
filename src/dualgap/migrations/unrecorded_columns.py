"""Guards datasets of release 0.2.0, which lack the label, weight and vector columns of Parquet."""

import asyncio
import itertools
import os
from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from dualgap.errors import InvalidInputError
from dualgap.ingest.import_planning import ColumnChoice, SourceDescription
from dualgap.protocol.import_decision import ImportResult
from dualgap.protocol.records import Partition
from dualgap.rows.row_identity import merge_digests, sketch_rows
from dualgap.runtime.fork_locks import delay_forks
from dualgap.schema.specification import FeatureSpecification, ReadOptions

MAX_REREAD_FILE_COUNT = 3


async def confirm_columns(
    specification: FeatureSpecification,
    sources: Sequence[SourceDescription],
    written: Mapping[int, Partition],
    result: ImportResult,
) -> FeatureSpecification:
    """Refuse a source whose columns contradict a partition of release 0.2.0 that is kept.

    Return specification without the default columns that no such partition confirms.
    """
    partitions = [part for part in result.list_partitions() if part.lacks_read_options()]
    by_content = {part.identity.partition("-")[0]: part for part in partitions}
    weighted = next(filter(_has_weights, partitions), None)
    added = {part.identity for part in result.added}
    skipped = [
        part for part in result.skipped if part.lacks_read_options() and part.summary.row_count
    ]
    is_confirmed = bool(skipped)
    # A file also matches the content digest of release 0.1.0 if it is read with other columns.
    choices = filter(None, (source.column_choice for source in sources))
    ambiguities = (_describe_ambiguity(choice, skipped[-1:]) for choice in choices)
    if (
        (ambiguity := next(filter(None, ambiguities), None))
        and any(os.path.isfile(part.name) for part in skipped)
        and not await asyncio.to_thread(_reproduces_rows, specification, skipped)
    ):
        raise InvalidInputError(f"{skipped[-1].name}: {ambiguity}")
    unconfirmed_fields: list[str] = []
    for source in (sources[index] for index, part in written.items() if part.identity in added):
        if not (columns := source.column_choice) or not source.estimated_row_count:
            continue
        if copy := next(filter(None, map(by_content.get, columns.alternative_digests)), None):
            raise InvalidInputError(
                f"{source.name}: partition {copy.name!r} has this file with other label, weight or "
                "vector columns; state the --label-column, --weight-column and --ignore-columns "
                "of its import once more, or delete that partition"
            )
        if is_confirmed or not partitions:
            continue
        if weighted and columns.may_omit_weights:
            raise InvalidInputError(
                f"{source.name}: partition {weighted.name!r} has row weights, whose column the "
                "dataset does not store; state --weight-column once, as '' for unweighted files"
            )
        if ambiguity := _describe_ambiguity(columns, partitions):
            if not await asyncio.to_thread(
                _reproduces_rows, specification, partitions, list(columns.label_ranges)
            ):
                raise InvalidInputError(f"{source.name}: {ambiguity}")
            is_confirmed = True
        unconfirmed_fields += columns.default_fields
    if is_confirmed:
        return specification
    return replace(specification, **dict.fromkeys(unconfirmed_fields, msgspec.UNSET))


def _describe_ambiguity(columns: ColumnChoice, partitions: Sequence[Partition]) -> str | None:
    """Name an unused column that fits the stored rows, and the option that decides its use."""
    if not (summaries := [part.summary for part in partitions if part.summary.row_count]):
        return None
    labels = {label for summary in summaries for label, _ in summary.label_weights}
    labels.update(summary.max_label for summary in summaries)
    for name, (minimum, maximum) in columns.label_ranges.items():
        has_overlap = minimum <= max(labels) and min(labels) <= maximum
        if {minimum, maximum} <= labels or (has_overlap and len(labels) != 2):
            return (
                f"the dataset does not store its label column, and column {name!r} also fits its "
                "labels; state --label-column once, even if it is 'label'"
            )
    for name, size in columns.vector_sizes.items():
        if any(part.summary.feature_count <= size <= part.feature_count for part in partitions):
            return (
                f"the dataset does not store its vector column, and column {name!r} also fits its "
                "rows; list the unused vector columns in --ignore-columns once"
            )
    return None


def _reproduces_rows(
    specification: FeatureSpecification,
    partitions: Sequence[Partition],
    unused_columns: Sequence[str] = (),
) -> bool:
    """Return whether a file that is still local gives its partition's rows with specification.

    If specification has no weight column, each of unused_columns is tried for a weighted partition.
    """
    targets = specification.target_columns
    assert targets
    weight_columns = [targets.weight_column] if targets.weight_column else unused_columns
    local = (part for part in partitions[::-1] if part.row_identity and os.path.isfile(part.name))
    return any(
        _has_same_rows(
            part, replace(specification, target_columns=replace(targets, weight_column=name))
        )
        for part in itertools.islice(local, MAX_REREAD_FILE_COUNT)
        for name in (weight_columns if _has_weights(part) else {None, targets.weight_column})
    )


def _has_same_rows(partition: Partition, specification: FeatureSpecification) -> bool:
    with delay_forks():
        # Other imports parse only in child processes.
        from dualgap.formats.readers import read_rows

    options = ReadOptions(
        feature_count=partition.feature_count or None,
        max_invalid_rows=partition.invalid_row_count,
        dataset_specification=specification,
    )
    digest = 0
    with suppress(InvalidInputError):
        for rows in read_rows(partition.name, options):
            sketch, _ = sketch_rows(rows, specification)
            digest = merge_digests(digest, sketch.digest, rows.row_count)
    return partition.row_identity is not None and partition.row_identity.digest == digest


def _has_weights(partition: Partition) -> bool:
    summary = partition.summary
    return summary.max_weight > 1 or summary.weight_sum != summary.row_count
