"""Evaluates a model version on a stored dataset, divided among the workers."""

import math
from typing import Any

from dualgap.client.connection import Connection
from dualgap.client.worker_calls import create_operation_id, run_operation
from dualgap.concurrency import gather_results
from dualgap.data.metrics import merge_metric_sums, report_metrics, validate_calibration_bins
from dualgap.data.specification import require_same_specification
from dualgap.data.summary import merge_summaries
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.node.block_batches import SCAN_BATCH_SIZE, batch_blocks, measure_block
from dualgap.node.committed_state import read_blocks, read_manifest
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.api import GetDataset, NodeStatus
from dualgap.protocol.records import Dataset, Version
from dualgap.protocol.worker_operations import EvaluateVersion
from dualgap.solver.problem import Problem

# Each worker reads the whole model, which must not cost more than its share of the rows does.
MIN_SHARE_SIZE_PER_FEATURE = 20


async def evaluate_version(
    connection: Connection, version: Version, dataset_name: str, calibration_bins: int | None = None
) -> dict[str, Any]:
    workers = await retry_unavailable(lambda: _list_workers(connection), connection.retry_timeout)
    dataset = await connection.send_read(GetDataset(dataset_name))
    _, plan = await read_manifest(connection.blobs, version.manifest)
    require_same_specification(
        dataset.specification, plan.specification, f"dataset {dataset_name!r}", "the model"
    )
    validate_calibration_bins(plan.problem.objective.loss, calibration_bins)
    class_labels = _find_class_labels(dataset, plan.problem)
    blocks = await read_blocks(connection.blobs, dataset.partitions)
    if not blocks:
        raise InvalidInputError(f"dataset {dataset_name!r} has no rows")
    share_size = max(
        math.ceil(sum(map(measure_block, blocks)) / len(workers)),
        MIN_SHARE_SIZE_PER_FEATURE * plan.problem.feature_count,
        SCAN_BATCH_SIZE,
    )
    results = await gather_results(
        run_operation(
            connection,
            workers[index:] + workers[:index],
            EvaluateVersion(create_operation_id(), version, tuple(share), class_labels),
        )
        for index, share in enumerate(batch_blocks(blocks, share_size))
    )
    sums = merge_metric_sums(part.sums for part in results)
    return report_metrics(results[0].metadata, sums, calibration_bins)


async def _list_workers(connection: Connection) -> list[NodeStatus]:
    workers = [
        node
        for node in (await connection.get_status()).nodes
        if node.role == "worker" and node.is_live and not node.is_draining
    ]
    if not workers:
        raise UnavailableError("the cluster has no live worker")
    return workers


def _find_class_labels(dataset: Dataset, problem: Problem) -> tuple[float, float] | None:
    """Return the labels that sampling rates apply to: 0 in place of a model's -1, for example."""
    if problem.class_labels is None:
        if any(partition.negative_sampling_rate != 1 for partition in dataset.partitions):
            raise InvalidInputError("a negative sampling rate needs loss=logistic or loss=hinge")
        return None
    min_label = merge_summaries(partition.summary for partition in dataset.partitions).min_label
    positive = problem.class_labels[1]
    return (min_label, positive) if min_label < positive else problem.class_labels
