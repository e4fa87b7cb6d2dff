"""Downloads the stored weights or the partition list of a version directly from the servers."""

from dualgap.checkpoints.stored_models import read_model, reject_retained_version
from dualgap.checkpoints.weight_loader import BaseWeights
from dualgap.client.models.prefetch import WeightPrefetch, count_download_threads
from dualgap.client.session.connection import Connection
from dualgap.errors import CollectedError, UnavailableError
from dualgap.model.linear_model import Model
from dualgap.protocol.api import GetVersion, ListVersions
from dualgap.protocol.records import Dataset, Partition, Version
from dualgap.runtime.fork_locks import delay_forks
from dualgap.runtime.retries import retry_unavailable
from dualgap.storage.digests import Digest
from dualgap.storage.placement import GetServerSet


async def download_model(
    connection: Connection,
    model: str,
    selector: str,
    base: BaseWeights | None = None,
    prefetch: WeightPrefetch | None = None,
) -> tuple[Version, Model]:
    """Return a version and its verified model. This needs no leader.

    Each attempt resolves selector again. That follows "latest" past a version that retention has
    removed, and raises the error of a version that does not exist.
    """
    options = (
        base,
        count_download_threads(base is not None),
        prefetch.take_weights if prefetch else None,
    )

    async def attempt_download() -> tuple[Version, Model]:
        version = await connection.send_read(GetVersion(model, selector))
        connection.blobs.server_set = await connection.send_read(GetServerSet())
        try:
            return version, await read_model(connection.blobs, version, *options)
        except CollectedError as error:
            request = ListVersions(model, unreadable_version=version.version)
            reject_retained_version(version, await connection.send_read(request))
            if selector.isdigit():
                raise
            raise UnavailableError(str(error)) from error

    return await retry_unavailable(attempt_download, connection.retry_timeout)


async def read_trained_partitions(
    connection: Connection, version: Version
) -> tuple[Partition, ...]:
    return (
        (await read_training_rows(connection, version.manifest)).partitions
        if version.manifest
        else ()
    )


async def read_training_rows(connection: Connection, manifest_digest: Digest) -> Dataset:
    """Return the specification and the partitions of a manifest's plan."""
    blobs = connection.blobs
    blobs.server_set = await connection.send_read(GetServerSet())
    with delay_forks():  # It imports Numba, which a ModelReader does not need.
        from dualgap.checkpoints.committed_state import RECORD_TIMEOUT, ManifestVersion

    manifest = await blobs.get_record(manifest_digest, ManifestVersion, RECORD_TIMEOUT)
    # The plans of every release have the fields of a dataset.
    return await blobs.get_record(manifest.plan, Dataset, RECORD_TIMEOUT)
