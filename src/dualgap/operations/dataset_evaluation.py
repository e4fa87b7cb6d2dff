"""Evaluates a model version on a stored dataset, divided among the workers."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from dualgap.checkpoints.committed_state import read_block_lists
from dualgap.checkpoints.stored_models import estimate_weight_count, read_weight_index
from dualgap.errors import ConflictError, InvalidInputError, UnavailableError
from dualgap.model.losses import Loss, require_sampling_support
from dualgap.operations.block_groups import SCAN_BATCH_SIZE, batch_blocks, measure_block
from dualgap.operations.worker_calls import Worker, create_operation_id, run_hedged_operations
from dualgap.operations.worker_operations import (
    BlockMetrics,
    BlockQuery,
    EvaluateVersion,
    merge_block_metrics,
)
from dualgap.protocol.records import Dataset, Version
from dualgap.rows.summary import estimate_column_count
from dualgap.rows.value_matches import find_unmatched_values
from dualgap.runtime.concurrency import run_blocking
from dualgap.scheduling.holders import NO_HOLDER, HolderIndex
from dualgap.schema.conditions import ALL_ROWS_QUERY, Conditions, RowQuery
from dualgap.schema.specification import (
    ExtraColumns,
    FeatureSpecification,
    require_same_specification,
)
from dualgap.storage.blob_client import BlobClient
from dualgap.training.manifest import Block, enumerate_blocks
from dualgap.training.selection import DatasetSelection

# Each worker reads the whole model, which must not cost more than its share of the rows does.
MIN_SPLIT_SIZE_PER_WEIGHT = 20
# Reading a block from the servers takes longer than evaluating it, so a holder gets larger splits.
MAX_CACHED_SPLIT_RATIO = 1.5


def validate_dataset(
    name: str, dataset: Dataset, specification: FeatureSpecification, loss: Loss
) -> None:
    """Refuse a dataset on which a model with specification and loss cannot be evaluated."""
    _require_compatible_rows(name, dataset, specification, loss)
    _require_trained_features(name, dataset, specification)


def _require_compatible_rows(
    name: str, dataset: Dataset, specification: FeatureSpecification, loss: Loss
) -> None:
    require_same_specification(
        dataset.specification, specification, f"dataset {name!r}", "the model"
    )
    if not any(partition.summary.row_count for partition in dataset.partitions):
        raise InvalidInputError(f"dataset {name!r} has no rows")
    if any(part.negative_sampling_rate != 1 for part in dataset.partitions):
        require_sampling_support(loss)


def _require_trained_features(
    name: str, dataset: Dataset, specification: FeatureSpecification
) -> None:
    """Only the scoring of files can omit the features that a model lacks."""
    if unknown := sorted(dataset.list_present_features() - specification.list_typed_features()):
        recorded = tuple(part for part in dataset.partitions if part.feature_presence)
        if not replace(dataset, partitions=recorded).list_present_features().intersection(unknown):
            raise ConflictError(
                f"dataset {name!r} may have features of {'; '.join(map(','.join, unknown))}, which "
                "had no values in training, because release 0.4.0 did not record which columns of "
                "a partition have values; import its files into a new dataset, or evaluate them"
            )
        raise ConflictError(
            f"dataset {name!r} has features of {'; '.join(map(','.join, unknown))}, which had no "
            "values in training, and in stored rows would get the weights of other features; "
            "import its files into a new dataset whose --feature-columns and --cross omit these, "
            "or evaluate the files"
        )


def _require_model_label(name: str, dataset: Dataset, specification: FeatureSpecification) -> None:
    """For tables, validate_dataset compares the labels."""
    targets = dataset.specification.target_columns
    label_column = specification.get_label_column()
    if targets and specification.target_columns and targets.label_column != label_column:
        raise ConflictError(
            f"dataset {name!r} has the label column {targets.label_column!r}, but the model has "
            f"{label_column!r}; import it with that column in --label-column or "
            f"--extra-label-columns, or evaluate with --label-column {targets.label_column}"
        )


def list_absent_features(dataset: Dataset, model: FeatureSpecification) -> list[str]:
    """Return the model's columns and crosses that some partitions were read without."""
    stored = set(map(dataset.get_specification, dataset.partitions))
    return sorted(map(",".join, set().union(*map(model.list_features_absent_from, stored))))


async def evaluate_dataset(
    blobs: BlobClient,
    workers: Sequence[Worker],
    version: Version,
    name: str,
    dataset: Dataset,
    retry_timeout: float,
    query: RowQuery = ALL_ROWS_QUERY,
    cached_keys: Mapping[str, bytes] | None = None,
    *,
    is_validated: bool = False,
) -> tuple[BlockMetrics, Conditions]:
    """Also return the values of the conditions that no row has.

    cached_keys has the keys of each worker's cached blocks, by node id. is_validated is set for
    the holdout of a job, whose submission has called validate_dataset.
    """
    if not workers:
        raise UnavailableError("the cluster has no live worker")
    index = await read_weight_index(blobs, version)
    label_column, model_label = query.label_column, index.specification.get_label_column()
    if label_column is None and model_label in _list_labels(dataset):
        label_column = model_label
    selection = DatasetSelection(name, dataset, label_column, query.conditions)
    if (group_column := query.group_column) is not None:
        group_column = selection.find_attribute(group_column, "--group-by")
    filters = {part: item for part in dataset.partitions if (item := selection.create_filter(part))}
    if not (filters or selection.has_all_rows):
        raise selection.create_empty_error()
    partitions = tuple(
        replace(part, negative_sampling_rate=1.0) if row_filter.sampling else part
        for part, row_filter in filters.items()
    )
    selected = selection.replace_partitions(partitions)
    if label_column is not None:  # Any label of the dataset may be compared with the predictions.
        selected = replace(selected, specification=selected.specification.select_label(model_label))
    if not is_validated:
        _require_model_label(name, selected, index.specification)
        _require_compatible_rows(name, selected, index.specification, index.objective.loss)
        if selection.has_all_rows:
            _require_trained_features(name, selected, index.specification)
    block_lists = list(await read_block_lists(blobs, partitions))
    blocks = enumerate_blocks(partitions, block_lists, dataset.min_interval)
    queries, query_indices = dict[BlockQuery, int](), list[int]()
    for (partition, row_filter), block_list in zip(filters.items(), block_lists, strict=True):
        names = (partition.extra_columns or ExtraColumns()).attributes
        group_index = names.index(group_column) if group_column in names else None
        block_query = BlockQuery(row_filter, group_column is not None, group_index)
        query_indices += [queries.setdefault(block_query, len(queries))] * len(block_list.blocks)
    weight_count = await estimate_weight_count(blobs, version)
    column_count = await run_blocking(estimate_column_count, [item.summary for item in partitions])
    split_size = max(
        math.ceil(sum(map(measure_block, blocks)) / len(workers)),
        MIN_SPLIT_SIZE_PER_WEIGHT * weight_count,
        SCAN_BATCH_SIZE,
    )
    splits, holders = _split_by_holder(blocks, split_size, workers, cached_keys or {})
    requests = [
        EvaluateVersion(
            create_operation_id(),
            version,
            tuple(split),
            index.class_labels,
            tuple(queries),
            tuple(query_indices[block.block_id] for block in split),
            index.feature_count,
            weight_count,
            column_count,
        )
        for split in splits
    ]
    results: list[BlockMetrics] = await run_hedged_operations(
        blobs.network, workers, requests, version.round_deadline_seconds, retry_timeout, holders
    )
    total = merge_block_metrics(results)
    unmatched = find_unmatched_values(
        f"dataset {name!r}", query.conditions, total.value_matches, [dataset.specification]
    )
    if not (total.sums.row_count or selection.has_all_rows):
        raise selection.create_empty_error()
    if not (is_validated or selection.has_all_rows):
        # Only the scan tells which partitions have selected rows.
        stops = np.cumsum([len(block_list.blocks) for block_list in block_lists])
        indices = np.unique(stops.searchsorted(total.block_ids, "right")).tolist()
        scanned = selection.replace_partitions(tuple(partitions[item] for item in indices))
        _require_trained_features(name, scanned, index.specification)
    return total, unmatched


def _split_by_holder(
    blocks: Sequence[Block],
    split_size: int,
    workers: Sequence[Worker],
    cached_keys: Mapping[str, bytes],
) -> tuple[list[list[Block]], list[Worker]]:
    """Return the splits, and the workers that cache the first ones.

    A worker's cached blocks form a split if they have at least half of split_size.
    """
    index = HolderIndex([cached_keys.get(worker.node_id, b"") for worker in workers])
    holders = index.find_holders(np.array([block.cache_key for block in blocks], np.uint64))
    groups = defaultdict(list)
    for holder, block in zip(holders.tolist(), blocks, strict=True):
        groups[holder].append(block)
    splits, first_workers, others = [], [], groups.pop(NO_HOLDER, [])
    for holder, group in groups.items():
        if 2 * sum(map(measure_block, group)) >= split_size:
            splits.append(batch_blocks(group, math.ceil(MAX_CACHED_SPLIT_RATIO * split_size))[0])
            first_workers.append(workers[holder])
            group = group[len(splits[-1]) :]
        others += group
    others.sort(key=lambda block: block.block_id)
    return splits + batch_blocks(others, split_size), first_workers


def _list_labels(dataset: Dataset) -> tuple[str, ...]:
    return (dataset.specification.extra_columns or ExtraColumns()).labels
