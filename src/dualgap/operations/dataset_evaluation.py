"""Evaluates a model version on a stored dataset, divided among the workers."""

import math
from collections.abc import Sequence

from dualgap.checkpoints.committed_state import read_blocks
from dualgap.checkpoints.stored_models import estimate_weight_count, read_weight_index
from dualgap.errors import ConflictError, InvalidInputError, UnavailableError
from dualgap.model.metrics import merge_metric_sums
from dualgap.model.objective import CLASSIFICATION_LOSSES, Loss
from dualgap.operations.block_groups import SCAN_BATCH_SIZE, batch_blocks, measure_block
from dualgap.operations.worker_calls import Worker, create_operation_id, run_hedged_operations
from dualgap.operations.worker_operations import BlockMetrics, EvaluateVersion
from dualgap.protocol.records import Dataset, Version
from dualgap.schema.specification import FeatureSpecification, require_same_specification
from dualgap.storage.blob_client import BlobClient

# Each worker reads the whole model, which must not cost more than its share of the rows does.
MIN_SPLIT_SIZE_PER_WEIGHT = 20


def validate_dataset(
    name: str, dataset: Dataset, specification: FeatureSpecification, loss: Loss
) -> None:
    """Refuse a dataset on which a model with specification and loss cannot be evaluated."""
    require_same_specification(
        dataset.specification, specification, f"dataset {name!r}", "the model"
    )
    if not any(partition.summary.row_count for partition in dataset.partitions):
        raise InvalidInputError(f"dataset {name!r} has no rows")
    is_sampled = any(part.negative_sampling_rate != 1 for part in dataset.partitions)
    if is_sampled and loss not in CLASSIFICATION_LOSSES:
        raise InvalidInputError("a negative sampling rate needs loss=logistic or loss=hinge")


def compare_features(name: str, dataset: Dataset, model: FeatureSpecification) -> list[str]:
    """Return the model's columns and crosses that some partitions were read without.

    Refuse stored features that the model lacks, because only the scoring of files can omit them.
    """
    stored = set(map(dataset.get_specification, dataset.partitions))
    features = {names for item in stored for names in item.list_typed_features()}
    if unknown := sorted(features - model.list_typed_features()):
        raise ConflictError(
            f"dataset {name!r} has features of {'; '.join(map(','.join, unknown))}, which had no "
            "values in training, and in stored rows would get the weights of other features; "
            "evaluate the files, or import them into a new dataset whose --feature-columns and "
            "--cross omit these"
        )
    return sorted(map(",".join, set().union(*map(model.list_features_absent_from, stored))))


async def evaluate_dataset(
    blobs: BlobClient,
    workers: Sequence[Worker],
    version: Version,
    name: str,
    dataset: Dataset,
    retry_timeout: float,
) -> BlockMetrics:
    if not workers:
        raise UnavailableError("the cluster has no live worker")
    index = await read_weight_index(blobs, version)
    validate_dataset(name, dataset, index.specification, index.objective.loss)
    blocks = await read_blocks(blobs, dataset.partitions, dataset.min_interval)
    split_size = max(
        math.ceil(sum(map(measure_block, blocks)) / len(workers)),
        MIN_SPLIT_SIZE_PER_WEIGHT * await estimate_weight_count(blobs, version),
        SCAN_BATCH_SIZE,
    )
    requests = [
        EvaluateVersion(create_operation_id(), version, tuple(split), index.class_labels)
        for split in batch_blocks(blocks, split_size)
    ]
    results: list[BlockMetrics] = await run_hedged_operations(
        blobs.network, workers, requests, version.round_deadline_seconds, retry_timeout
    )
    return BlockMetrics(results[0].metadata, merge_metric_sums(part.sums for part in results))
