"""Guards datasets of release 0.2.0, which lack the label, weight and vector columns of Parquet."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from dualgap.client.import_changes import ImportResult
from dualgap.data.specification import FeatureSpecification
from dualgap.errors import InvalidInputError
from dualgap.protocol.import_planning import SourceDescription
from dualgap.protocol.records import Partition


def confirm_columns(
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
    is_confirmed = any(
        part.lacks_read_options() and part.summary.row_count for part in result.skipped
    )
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
        specification = replace(
            specification, **dict.fromkeys(columns.default_fields, msgspec.UNSET)
        )
    return specification


def _has_weights(partition: Partition) -> bool:
    summary = partition.summary
    return summary.max_weight > 1 or summary.weight_sum != summary.row_count
