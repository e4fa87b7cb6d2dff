"""Recomputes a version and its gap from stored rows and duals, without trusting any worker."""

import math
import threading
from contextlib import nullcontext
from dataclasses import dataclass

import numpy as np

from dualgap.client.connection import Connection
from dualgap.client.downloads import download_version
from dualgap.concurrency import map_concurrently, run_blocking
from dualgap.data.model_file import Model, decode_model
from dualgap.data.parallel import count_cores
from dualgap.errors import CollectedError, NotFoundError
from dualgap.node.block_batches import batch_blocks, decode_batch
from dualgap.node.committed_state import (
    CONCURRENT_SHARD_READS,
    read_blocks,
    read_manifest,
    read_shard,
)
from dualgap.node.duals import read_duals
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.api import ListVersions
from dualgap.protocol.manifest import Manifest, Plan, select_groups
from dualgap.protocol.records import Version
from dualgap.solver.audit import Auditor, AuditResult, verify_step
from dualgap.solver.certificate import Bounds
from dualgap.solver.problem import Problem
from dualgap.solver.shard import ShardState, assemble_weights
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest

READ_TIMEOUT = 60.0
MAX_CONCURRENT_BATCHES = 6
# In a batch of more blocks they are so small that decoding threads would mostly wait for the GIL.
MAX_PARALLEL_BLOCK_COUNT = 32
# The audit adds the same terms as the workers, but in another order.
BOUND_RELATIVE_TOLERANCE = 1e-10
# Projected duals come from an ill-conditioned system, which amplifies the effect of that order.
PROJECTION_GAP_SHARE, MAX_PROJECTION_TOLERANCE = 1e-4, 1e-6


@dataclass(frozen=True)
class AuditReport:
    """gap, primal and dual are recomputed, and None if stored data is missing."""

    version: Version
    mismatches: list[str]
    gap: float | None = None
    primal: float | None = None
    dual: float | None = None

    @property
    def is_match(self) -> bool:
        return not self.mismatches


@dataclass(frozen=True)
class _CommittedState:
    manifest: Manifest
    plan: Plan
    shards: list[ShardState]


async def audit_version(connection: Connection, model: str, selector: str) -> AuditReport:
    version, content = await download_version(connection, model, selector)
    try:
        async with connection.track_servers():
            return await _compare_version(connection, version, decode_model(content))
    except NotFoundError as error:
        retained = await connection.send_read(ListVersions(model))
        if all(other.manifest != version.manifest for other in retained):
            raise CollectedError(
                f"retention removed version {version.version} of model {model!r} during the audit"
            ) from error
        return AuditReport(version, [f"stored data is missing: {error}"])


async def _compare_version(connection: Connection, version: Version, served: Model) -> AuditReport:
    state = await _read_state(connection.blobs, version.manifest)
    mismatches = await run_blocking(_compare_served_model, state, served)
    mismatches += await _replay_step(connection.blobs, state)
    result = await _recompute_state(connection, state)
    mismatches += result.mismatches
    bounds, plan_digest = result.bounds, state.manifest.plan
    if result.objective is not None and version.primal is not None:
        # Where huge terms cancel, the rounding errors of the margins are not reproducible.
        bounds = Bounds(max(result.objective, version.primal), bounds.dual)
    if version.dual_manifest is not None and version.dual_manifest != version.manifest:
        del state  # Only one set of shards is in memory at a time.
        state = await _read_state(connection.blobs, version.dual_manifest)
        result = await _recompute_state(connection, state)
        mismatches += [f"round {state.manifest.round}: {cause}" for cause in result.mismatches]
        if state.manifest.plan != plan_digest:
            mismatches.append(f"the dual bound belongs to another job, {state.plan.job_id!r}")
        bounds = Bounds(bounds.primal, result.bounds.dual)
    if version.dual is not None and is_dual_confirmed(state.plan.problem, version.dual, bounds):
        bounds = Bounds(bounds.primal, version.dual)
    mismatches += compare_certificate(version, bounds)
    gap = max(0.0, bounds.primal - bounds.dual)
    return AuditReport(version, mismatches, gap, bounds.primal, bounds.dual)


def is_dual_confirmed(problem: Problem, reported_dual: float, bounds: Bounds) -> bool:
    """Return whether bounds confirm reported_dual without having to equal it.

    Earlier releases bounded the cost of large columns less tightly. Their bounds are true.
    """
    tolerance = PROJECTION_GAP_SHARE * max(0.0, bounds.primal - bounds.dual)
    max_dual = bounds.dual + problem.projects_duals * min(tolerance, MAX_PROJECTION_TOLERANCE)
    return bool(problem.large_columns) and reported_dual <= max_dual


def compare_certificate(version: Version, bounds: Bounds) -> list[str]:
    """Return the claims of version that the recomputed bounds contradict."""
    tolerance = BOUND_RELATIVE_TOLERANCE * (abs(bounds.primal) + abs(bounds.dual))
    mismatches = [
        f"the version reports {name}={reported!r}, recomputed {recomputed!r}"
        for name, reported, recomputed in (
            ("primal", version.primal, bounds.primal),
            ("dual", version.dual, bounds.dual),
            ("gap", version.gap, max(0.0, bounds.primal - bounds.dual)),
        )
        if reported is not None
        and not math.isclose(reported, recomputed, rel_tol=0, abs_tol=tolerance)
    ]
    if version.certified and (version.gap is None or version.gap > version.target_gap):
        mismatches.append(f"certified with gap={version.gap}, target_gap={version.target_gap}")
    return mismatches


async def _read_state(blobs: BlobClient, digest: Digest) -> _CommittedState:
    manifest, plan = await read_manifest(blobs, digest)
    shards = await map_concurrently(
        lambda index: read_shard(blobs, plan.problem, index, manifest.shards[index]),
        range(len(manifest.shards)),
        CONCURRENT_SHARD_READS,
    )
    return _CommittedState(manifest, plan, shards)


def _compare_served_model(state: _CommittedState, served: Model) -> list[str]:
    problem = state.plan.problem
    weights, intercept = assemble_weights(problem, [shard.get_weights() for shard in state.shards])
    comparisons = {
        "weights": np.array_equal(served.weights.view(np.int64), weights.view(np.int64)),
        "intercept": served.intercept == intercept,
        "objective": served.metadata.objective == problem.objective,
    }
    return [
        f"the downloaded model differs from the committed state in its {name}"
        for name, is_equal in comparisons.items()
        if not is_equal
    ]


async def _replay_step(blobs: BlobClient, state: _CommittedState) -> list[str]:
    step, base_shards = state.manifest.step, state.manifest.base_shards
    if step is None:
        return []

    async def verify_shard(index: int) -> bool:
        base = await read_shard(blobs, state.plan.problem, index, base_shards[index])
        return await run_blocking(verify_step, base, state.shards[index], step)

    results = await map_concurrently(verify_shard, range(len(base_shards)), CONCURRENT_SHARD_READS)
    return [
        f"shard {index}: the anchor does not follow from the previous version"
        for index, is_match in enumerate(results)
        if not is_match
    ]


async def _recompute_state(connection: Connection, state: _CommittedState) -> AuditResult:
    blobs, problem, groups = connection.blobs, state.plan.problem, state.manifest.groups
    blocks = await read_blocks(blobs, state.plan.partitions)
    auditor = await run_blocking(Auditor, problem, state.manifest.controller, state.shards)
    # In group order, the blocks of a batch share their chunks of duals.
    block_ids = [block_id for group in groups for block_id in group.block_ids]
    batches = batch_blocks(blocks[block_id] for block_id in block_ids)
    batch_groups = select_groups(
        groups,
        {str(index): [block.block_id for block in batch] for index, batch in enumerate(batches)},
    )
    decoding_lock = threading.Lock()

    async def audit_batch(index: int) -> None:
        batch = batches[index]
        locations = [block.reference.location for block in batch]
        contents = await blobs.get_ranges(locations, READ_TIMEOUT)
        duals = await read_duals(blobs, batch_groups[str(index)], blocks, READ_TIMEOUT)

        def add_blocks() -> None:
            with decoding_lock if len(batch) > MAX_PARALLEL_BLOCK_COUNT else nullcontext():
                rows = decode_batch(batch, contents, problem.class_labels)
            auditor.add_block(rows, np.concatenate([duals[block.block_id] for block in batch]))

        await run_blocking(add_blocks)

    await map_concurrently(
        lambda index: retry_unavailable(lambda: audit_batch(index), connection.retry_timeout),
        range(len(batches)),
        min(count_cores() + 1, MAX_CONCURRENT_BATCHES),
    )
    result = await run_blocking(auditor.finish_audit)
    if sorted(block_ids) != list(range(len(blocks))):
        result.mismatches.append("the manifest does not list each block exactly once")
    return result
