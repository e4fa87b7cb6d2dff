"""Stores an exported model as a version."""

from itertools import islice, starmap

from dualgap.client.datasets.import_lease import RenewedLease, run_with_lease
from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError
from dualgap.model.linear_model import Model
from dualgap.model.weight_codes import Floats
from dualgap.model.weight_parts import Integers
from dualgap.protocol.api import IMPORT_LEASE_SECONDS, AddVersion
from dualgap.protocol.records import Version
from dualgap.protocol.validation import validate_name
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex, encode_weight_part

CONCURRENT_PART_COUNT = 4


async def upload_model(connection: Connection, name: str, model: Model) -> Version:
    validate_name("model", name)
    metadata, certificate, blobs = model.metadata, model.metadata.certificate, connection.blobs
    if certificate is None or not certificate.gap <= certificate.target_gap:
        raise InvalidInputError(
            f"version {metadata.version} of {metadata.model!r} is not certified"
        )

    async def write_weights(lease: RenewedLease) -> Version:
        async def write_part(features: Integers, values: Floats) -> Digest:
            content = await run_blocking(encode_weight_part, features, values)
            return await blobs.put_blob(content, lease.write_sequence, IMPORT_LEASE_SECONDS)

        batches, parts = model.sparse_weights.iterate_batches(), []
        while group := await run_blocking(lambda: list(islice(batches, CONCURRENT_PART_COUNT))):
            parts += await gather_results(starmap(write_part, group))
        index = WeightIndex(
            model.feature_count,
            model.intercept,
            tuple(parts),
            metadata.objective,
            metadata.specification,
            metadata.row_count,
            metadata.weight_sum,
            metadata.class_labels,
        )
        return Version(
            model=name,
            version=0,
            job=metadata.job,
            round=0,
            manifest="",
            target_gap=certificate.target_gap,
            round_deadline_seconds=0.0,
            included_workers=0,
            committed_at=0.0,
            gap=certificate.gap,
            primal=certificate.primal,
            dual=certificate.dual,
            certified=True,
            weights=await blobs.put_record(index, lease.write_sequence, IMPORT_LEASE_SECONDS),
        )

    async def add_version(lease: RenewedLease) -> Version:
        version = await lease.run_until_expired(write_weights(lease))
        return await connection.send_write(AddVersion(version, lease.write_sequence))

    return await run_with_lease(connection, add_version)
