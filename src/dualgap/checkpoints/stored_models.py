"""Reads the model of a version from its stored weights. Readers import this without Numba."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import CollectedError, MissingBlobError, UnavailableError
from dualgap.migrations.solver_state.versions import derive_weights
from dualgap.model.model_file import Certificate, Model, ModelMetadata
from dualgap.protocol.records import Version
from dualgap.runtime.concurrency import map_concurrently, run_blocking
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.weights import WeightIndex, decode_weight_part

READ_TIMEOUT = 120.0
CONCURRENT_PART_COUNT = 8


async def read_weight_index(blobs: BlobClient, version: Version) -> WeightIndex:
    """The parts of the result are stored only if version.weights is set."""
    return (await _read_index_and_parts(blobs, version))[0]


async def read_model(blobs: BlobClient, version: Version) -> Model:
    """Raises CollectedError if no server that blobs knows has the weights."""
    try:
        index, derived_parts = await _read_index_and_parts(blobs, version)
        weights = await read_weights(blobs, index, derived_parts)
    except MissingBlobError as error:
        raise CollectedError(
            f"the weights of version {version.version} of model {version.model!r} are not retained"
        ) from error
    return Model(weights, index.intercept, _create_metadata(version, index))


async def read_weights(
    blobs: BlobClient, index: WeightIndex, known_parts: Mapping[Digest, bytes] = {}
) -> NDArray[np.float64]:
    def scatter_part(content: Buffer) -> None:
        features, values = decode_weight_part(content)
        weights[features] = values

    async def read_part(digest: Digest) -> None:
        content = known_parts.get(digest) or await blobs.get_blob(digest, READ_TIMEOUT)
        await run_blocking(scatter_part, content)

    weights = np.zeros(index.feature_count)
    await map_concurrently(read_part, index.parts, CONCURRENT_PART_COUNT)
    for feature, weight in index.extra_weights:
        weights[feature] = weight
    return weights


def reject_retained_version(version: Version, retained: Sequence[Version]) -> None:
    """Call this after a CollectedError: the blobs may be on servers that are not known yet."""
    if any(other.version == version.version for other in retained):
        raise UnavailableError(
            f"no known server has the weights of version {version.version} of {version.model!r}"
        )


async def _read_index_and_parts(
    blobs: BlobClient, version: Version
) -> tuple[WeightIndex, dict[Digest, bytes]]:
    """Also return the parts that are not stored, because the migration has not finished."""
    if version.weights is not None:
        return await blobs.get_record(version.weights, WeightIndex, READ_TIMEOUT), {}
    try:
        index, parts = await derive_weights(blobs, version.manifest)
    except UnavailableError as error:  # A reader's credential gives no access to shards.
        raise UnavailableError(
            f"version {version.version} of model {version.model!r} is not migrated yet: {error}"
        ) from error
    return index, dict(zip(index.parts, parts, strict=True))


def _create_metadata(version: Version, index: WeightIndex) -> ModelMetadata:
    certificate = None
    if version.gap is not None and version.primal is not None and version.dual is not None:
        certificate = Certificate(
            version.gap, version.primal, version.dual, version.target_gap, version.manifest
        )
    return ModelMetadata(
        model=version.model,
        version=version.version,
        job=version.job,
        objective=index.objective,
        specification=index.specification,
        row_count=index.row_count,
        weight_sum=index.weight_sum,
        class_labels=index.class_labels,
        certificate=certificate,
    )
