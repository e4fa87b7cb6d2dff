"""Reports the metrics of a model version on a stored dataset."""

import asyncio
import contextlib
import logging
import math
from typing import Any

from dualgap.client.session.connection import Connection
from dualgap.errors import CollectedError, MissingBlobError, RetryTimeoutError, UnavailableError
from dualgap.model.group_metrics import report_groups
from dualgap.model.metrics import report_metrics, validate_calibration_bins
from dualgap.operations.dataset_evaluation import evaluate_dataset, list_absent_features
from dualgap.protocol.api import GetDataset, GetVersion, ListCachedBlocks
from dualgap.protocol.records import Dataset, Version
from dualgap.rows.value_matches import report_unmatched_values
from dualgap.runtime.concurrency import get_loop_time
from dualgap.schema.conditions import ALL_ROWS_QUERY, RowQuery

logger = logging.getLogger(__name__)
# After an outage, the check for a replacement must not take another retry_timeout.
CHANGE_CHECK_TIMEOUT = 1.0


async def read_version_and_dataset(
    connection: Connection, model: str, selector: str, name: str
) -> tuple[Version, Dataset]:
    """Return values of one state: reads alternate until one of them repeats its result."""
    version = await connection.send_read(GetVersion(model, selector))
    dataset = None
    while dataset != (dataset := await connection.send_read(GetDataset(name))):
        if version == (version := await connection.send_read(GetVersion(model, selector))):
            break
    return version, dataset


async def evaluate_version(
    connection: Connection,
    model: str,
    selector: str,
    name: str,
    calibration_bins: int | None,
    query: RowQuery = ALL_ROWS_QUERY,
) -> dict[str, Any]:
    """Start again if the rows or weights are replaced and collected during the evaluation."""
    version, dataset = await read_version_and_dataset(connection, model, selector, name)
    deadline = math.inf
    while True:
        workers = await connection.list_workers()
        cached_keys = await connection.send_read(ListCachedBlocks())
        try:
            async with connection.track_servers():
                evaluation = evaluate_dataset(
                    connection.blobs,
                    workers,
                    version,
                    name,
                    dataset,
                    connection.retry_timeout,
                    query,
                    cached_keys,
                )
                result, unmatched = await connection.blobs.await_with_servers(evaluation)
            break
        except (MissingBlobError, CollectedError, UnavailableError) as error:
            previous = version.version, dataset.partitions
            # While a server is down, a collected blob is unavailable and not missing.
            timeout = CHANGE_CHECK_TIMEOUT if isinstance(error, UnavailableError) else None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    # These reads raise the error of a version or dataset that no longer exists.
                    state = await read_version_and_dataset(connection, model, selector, name)
                    version, dataset = state
            if (version.version, dataset.partitions) == previous:
                raise
            if get_loop_time() >= deadline:
                message = f"model {model!r} or dataset {name!r} changed during each evaluation"
                raise RetryTimeoutError(message) from error
            deadline = min(deadline, get_loop_time() + connection.retry_timeout)
    validate_calibration_bins(result.metadata.objective.loss, calibration_bins)
    metrics = report_metrics(result.metadata, result.sums, calibration_bins)
    if absent := list_absent_features(dataset, result.metadata.specification):
        logger.warning(
            "partitions that were imported without a feature count it as missing dataset=%s "
            "features=%s",
            name,
            ";".join(absent),
        )
        metrics["absent_features"] = absent
    label_column = query.label_column or result.metadata.specification.get_label_column()
    columns = label_column, query.group_column, *query.conditions
    if message := dataset.describe_absent_columns(name, columns):
        logger.warning("%s", message)
    metrics |= report_unmatched_values(unmatched)
    if query.group_column is not None:
        types = dataset.specification.get_column_types()
        column_type = types.get(query.group_column.strip().lower())
        metrics["groups"] = report_groups(result.metadata, result.groups, column_type)
    return {"version": version.version, **metrics}
