"""Converts a version's shards to the stored form of weights."""

import numpy as np

from dualgap.errors import FormatVersionError
from dualgap.migrations.solver_state.records import Manifest, Plan
from dualgap.migrations.solver_state.shards import (
    compute_intercept,
    derive_shard_weights,
    list_intercept_features,
)
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.storage.weights import WeightIndex, encode_weight_part

READ_TIMEOUT = 60.0


async def derive_weights(blobs: BlobClient, digest: Digest) -> tuple[WeightIndex, list[bytes]]:
    """Return the index and the parts for a manifest. Only one shard at a time is in memory."""
    manifest = await blobs.get_record(digest, Manifest, READ_TIMEOUT)
    plan = await blobs.get_record(manifest.plan, Plan, READ_TIMEOUT)
    problem, parts = plan.problem, []
    intercept_terms = dict.fromkeys(list_intercept_features(problem), 0.0)

    def convert_shard(shard_index: int, contents: list[Buffer]) -> bytes:
        features, weights = derive_shard_weights(problem, shard_index, contents)
        is_term = np.isin(features, list(intercept_terms))
        intercept_terms.update(zip(features[is_term].tolist(), weights[is_term], strict=True))
        return encode_weight_part(features[features >= 0], weights[features >= 0])

    for shard_index, shard in enumerate(manifest.shards):
        contents = await gather_results(blobs.get_blob(part, READ_TIMEOUT) for part in shard)
        try:
            parts.append(await run_blocking(convert_shard, shard_index, contents))
        except (ValueError, IndexError) as error:
            # The contents match their digests, so they are not corrupt.
            raise FormatVersionError(
                f"shard {shard_index} has a state that this release cannot read ({error}); "
                "train the model again without a warm start"
            ) from error
    return WeightIndex(
        problem.feature_count,
        float(compute_intercept(problem, intercept_terms)),
        tuple(map(compute_digest, parts)),
        problem.objective,
        plan.specification,
        problem.row_count,
        problem.weight_sum,
        problem.class_labels,
    ), parts
