"""Reports the metrics of a model version on a stored dataset."""

import math
from typing import Any

from dualgap.client.connection import Connection
from dualgap.concurrency import get_loop_time
from dualgap.data.metrics import report_metrics, validate_calibration_bins
from dualgap.errors import MissingBlobError, RetryTimeoutError
from dualgap.node.dataset_evaluation import evaluate_dataset
from dualgap.protocol.api import GetDataset, GetVersion
from dualgap.protocol.records import Version


async def evaluate_version(
    connection: Connection, version: Version, name: str, calibration_bins: int | None
) -> dict[str, Any]:
    """Start again if the rows are replaced and collected during the evaluation."""
    dataset, deadline = await connection.send_read(GetDataset(name)), math.inf
    while True:
        workers = await connection.list_workers()
        try:
            async with connection.track_servers():
                evaluation = evaluate_dataset(
                    connection.blobs, workers, version, name, dataset, connection.retry_timeout
                )
                result = await connection.blobs.await_with_servers(evaluation)
            break
        except MissingBlobError as error:
            # These reads raise the error of a version or dataset that no longer exists.
            await connection.send_read(GetVersion(version.model, str(version.version)))
            previous, dataset = dataset, await connection.send_read(GetDataset(name))
            if dataset.partitions == previous.partitions:
                raise
            if get_loop_time() >= deadline:
                message = f"dataset {name!r} changed during each evaluation; run it again"
                raise RetryTimeoutError(message) from error
            deadline = min(deadline, get_loop_time() + connection.retry_timeout)
    validate_calibration_bins(result.metadata.objective.loss, calibration_bins)
    return report_metrics(result.metadata, result.sums, calibration_bins)
