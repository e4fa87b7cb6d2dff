"""Reports the metrics of a model version on a stored dataset."""

from typing import Any

from dualgap.client.connection import Connection
from dualgap.data.metrics import report_metrics, validate_calibration_bins
from dualgap.node.dataset_evaluation import evaluate_dataset
from dualgap.protocol.api import GetDataset
from dualgap.protocol.records import Version


async def evaluate_version(
    connection: Connection, version: Version, name: str, calibration_bins: int | None
) -> dict[str, Any]:
    workers, dataset = await connection.list_workers(), await connection.send_read(GetDataset(name))
    async with connection.track_servers():
        evaluation = evaluate_dataset(
            connection.blobs, workers, version, name, dataset, connection.retry_timeout
        )
        result = await connection.blobs.await_with_servers(evaluation)
    validate_calibration_bins(result.metadata.objective.loss, calibration_bins)
    return report_metrics(result.metadata, result.sums, calibration_bins)
