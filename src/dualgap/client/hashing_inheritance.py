"""Keeps a new table dataset usable with the stored datasets and models that have its columns."""

import logging
from collections.abc import Iterable
from contextlib import suppress

from dualgap.client.connection import Connection
from dualgap.concurrency import gather_results
from dualgap.data.specification import (
    DEFAULT_HASHING_VERSION,
    ColumnHashing,
    FeatureSpecification,
    HashingVersion,
    ReadOptions,
)
from dualgap.errors import DualgapError
from dualgap.fork_locks import delay_forks
from dualgap.protocol.api import ListDatasets, ListVersions
from dualgap.protocol.records import Version
from dualgap.storage.placement import GetServerSet

logger = logging.getLogger(__name__)

# Version 1 lacks crosses and Hive columns, so a new dataset has it only if it is stated.
MIN_INHERITED_VERSION = 2


async def find_inherited_version(
    connection: Connection, specification: FeatureSpecification, options: ReadOptions
) -> HashingVersion | None:
    """Return the earlier hashing version that replaces the default in specification, if any.

    It is the highest among the datasets with the same columns, or without one, among the models.
    """
    hashing = specification.hashing
    if hashing is None or options.hashing_version or options.dataset_specification:
        return None
    datasets = await connection.send_read(ListDatasets())
    version = _find_highest_version(hashing, (item.specification for item in datasets.values()))
    if version is None:
        version = _find_highest_version(hashing, await _read_model_specifications(connection))
    if version is None or not MIN_INHERITED_VERSION <= version < hashing.version:
        return None
    logger.warning(
        "using hashing version %d, like the stored datasets or models with these columns; "
        "pass --hashing-version %d if these rows are not used with them",
        version,
        DEFAULT_HASHING_VERSION,
    )
    return version


def _find_highest_version(
    hashing: ColumnHashing, specifications: Iterable[FeatureSpecification]
) -> HashingVersion | None:
    """Numeric and categorical columns count alike, because the version affects their inference."""

    def get_columns(item: ColumnHashing) -> tuple[str, set[str]]:
        return item.label_column, {*item.numeric_columns, *item.categorical_columns}

    hashings = (item.hashing for item in specifications if item.hashing)
    versions = [item.version for item in hashings if get_columns(item) == get_columns(hashing)]
    return max(versions, default=None)


async def _read_model_specifications(connection: Connection) -> list[FeatureSpecification]:
    with delay_forks():
        from dualgap.node.stored_models import read_weight_index  # Imports Numba.

    async def read_specification(version: Version) -> FeatureSpecification:
        with suppress(DualgapError):  # An unreadable model must not prevent an import.
            return (await read_weight_index(connection.blobs, version)).specification
        return FeatureSpecification()

    versions = await connection.send_read(ListVersions())
    newest_versions = {version.model: version for version in versions if version.weights}
    connection.blobs.server_set = await connection.send_read(GetServerSet())
    return await gather_results(map(read_specification, newest_versions.values()))
