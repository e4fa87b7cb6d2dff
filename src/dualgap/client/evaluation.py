"""Reports the metrics of a model version on a stored dataset."""

from typing import Any

from dualgap.client.connection import Connection
from dualgap.data.metrics import report_metrics, validate_calibration_bins
from dualgap.node.dataset_evaluation import evaluate_dataset
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.api import GetDataset
from dualgap.protocol.records import Version
from dualgap.protocol.worker_operations import BlockMetrics


async def evaluate_version(
    connection: Connection, version: Version, name: str, calibration_bins: int | None
) -> dict[str, Any]:
    async def evaluate_on_live_workers() -> BlockMetrics:
        workers = [
            node
            for node in (await connection.get_status()).nodes
            if node.role == "worker" and node.is_live and not node.is_draining
        ]
        return await evaluate_dataset(connection.blobs, workers, version, name, dataset, timeout)

    dataset, timeout = await connection.send_read(GetDataset(name)), connection.retry_timeout
    result = await retry_unavailable(evaluate_on_live_workers, timeout)
    validate_calibration_bins(result.metadata.objective.loss, calibration_bins)
    return report_metrics(result.metadata, result.sums, calibration_bins)
