"""Recomputes a version and its gap from stored rows and duals, and not from any training state."""

import math
import sys
from dataclasses import dataclass
from functools import partial

from dualgap.checkpoints.committed_state import (
    RECORD_TIMEOUT,
    find_manifest,
    read_block_lists,
    read_dense_weights,
    read_manifest,
)
from dualgap.checkpoints.stored_models import read_model, read_weight_index
from dualgap.client.models.audit_runners import LocalRunner, Runner, WorkerRunner
from dualgap.client.session.connection import Connection
from dualgap.errors import CollectedError, InvalidInputError, MissingBlobError, UnavailableError
from dualgap.protocol.api import GetVersion, ListVersions
from dualgap.protocol.records import Version
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.runtime.tasks import TaskSet
from dualgap.solver.certificate.audit import audit_totals
from dualgap.solver.certificate.bounds import Bounds
from dualgap.solver.dense.block import create_dense_state
from dualgap.solver.problem import Problem
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest
from dualgap.storage.placement import ServerSet
from dualgap.storage.weights import WeightIndex
from dualgap.training.manifest import Manifest, Plan, create_weight_index
from dualgap.training.planning import find_class_mismatch

# The audit adds the same terms as the workers, but in another order.
BOUND_RELATIVE_TOLERANCE = 1e-10


@dataclass(frozen=True)
class AuditReport:
    """gap, primal and dual are recomputed, and None if stored data is missing.

    For a version of release 0.1.0, primal is its objective, and dual is the stored bound.
    """

    version: Version
    mismatches: list[str]
    gap: float | None = None
    primal: float | None = None
    dual: float | None = None

    @property
    def is_match(self) -> bool:
        return not self.mismatches


async def audit_version(
    connection: Connection, model: str, selector: str, on_workers: bool = False
) -> AuditReport:
    version = await connection.send_read(GetVersion(model, selector))
    name = f"version {version.version} of model {model!r}"
    if not version.manifest:
        raise InvalidInputError(f"{name} was loaded from a file, and has no rows or duals to audit")
    if version.is_weights_only:
        raise InvalidInputError(
            f"{name} cannot be audited: its weights are retained but not its rows, because of "
            "`model retain` or full servers; pin a version to keep its rows and duals"
        )
    runner = WorkerRunner(connection) if on_workers else LocalRunner(connection)
    try:
        async with connection.track_servers():
            server_ids = _get_server_ids(connection.blobs.server_set)
            mismatches, bounds = await _recompute_version(connection, runner, version)
    except (MissingBlobError, CollectedError) as error:
        retained = await connection.send_read(ListVersions(model))
        if all(other.state_manifest != version.state_manifest for other in retained):
            raise CollectedError(f"{name} is no longer retained") from error
        if _get_server_ids((await connection.get_status()).server_set) != server_ids:
            message = f"the servers changed during the audit of {name}; run it again"
            raise UnavailableError(message) from error
        return AuditReport(version, [f"stored data is missing: {error}"])
    if version.certified and (version.gap is None or version.gap > version.target_gap):
        mismatches.append(f"certified with gap={version.gap}, target_gap={version.target_gap}")
    gap = max(0.0, bounds.primal - bounds.dual)
    return AuditReport(version, mismatches, gap, bounds.primal, bounds.dual)


def _get_server_ids(server_set: ServerSet) -> set[str]:
    return {server.node_id for server in server_set.servers}


async def _recompute_version(
    connection: Connection, runner: Runner, version: Version
) -> tuple[list[str], Bounds]:
    blobs = connection.blobs
    if (head := await find_manifest(blobs, version.manifest)) is None:
        model = await read_model(blobs, version)
        objective = await runner.sum_losses(version) / model.metadata.weight_sum + model.penalty
        dual = version.dual or 0.0
        # The bounds are confirmed if they enclose the objective.
        bounds = Bounds(max(objective, version.primal or 0.0), min(objective, dual))
        return _compare_bounds(version, bounds), Bounds(objective, dual)
    manifest, plan = head
    # The manifest of the dual bound needs no model, so it is scanned while the other's is read.
    dual_head = None
    if version.dual_manifest and version.dual_manifest != version.manifest:
        dual_head = await read_manifest(blobs, version.dual_manifest)
    recompute = partial(_recompute_manifest, blobs, runner)
    dual_audits = [recompute(version.dual_manifest or "", *dual_head, True)] if dual_head else []
    results = await gather_results([*dual_audits, recompute(version.manifest, *head, False)])
    mismatches, bounds = results[-1]
    if await read_weight_index(blobs, version) != create_weight_index(plan, manifest):
        mismatches.append("the served model differs from the committed one")
    if dual_head:
        (dual_manifest, dual_plan), (causes, dual_bounds) = dual_head, results[0]
        mismatches += [f"round {dual_manifest.round}: {cause}" for cause in causes]
        if dual_manifest.plan != manifest.plan:
            mismatches.append(f"the dual bound belongs to another job, {dual_plan.job_id!r}")
        bounds = Bounds(bounds.primal, dual_bounds.dual)
    if version.next_manifest not in (None, version.dual_manifest):
        mismatches.append("next_manifest is not the manifest of the dual bound")
    is_calibrated = bool(manifest.step and manifest.step.intercept_change)
    return mismatches + _compare_bounds(version, bounds, is_calibrated), bounds


async def _recompute_manifest(
    blobs: BlobClient,
    runner: Runner,
    digest: Digest,
    manifest: Manifest,
    plan: Plan,
    is_dual_only: bool,
) -> tuple[list[str], Bounds]:
    """With is_dual_only, the primal bound is meaningless."""
    assert manifest.base_solver is not None and manifest.step is not None
    with TaskSet() as tasks:
        audit = tasks.start_task(runner.audit_manifest(digest, manifest, is_dual_only))
        block_lists = await read_block_lists(blobs, plan.partitions)
        block_count = await run_blocking(sum, (len(item.blocks) for item in block_lists))
        rows, shards = await audit
    mismatches, bounds = audit_totals(
        plan.problem, manifest.solver, rows, shards, manifest.base_solver, manifest.step
    )
    if not await _has_starting_weights(blobs, plan.problem, manifest):
        mismatches.append("the dense starting weights differ from those of the job")
    block_ids = sorted(block_id for group in manifest.groups for block_id in group.block_ids)
    if block_ids != list(range(block_count)):
        mismatches.append("the manifest does not list each block exactly once")
    if mismatch := find_class_mismatch(plan):
        mismatches.append(mismatch)
    return mismatches, bounds


async def _has_starting_weights(blobs: BlobClient, problem: Problem, manifest: Manifest) -> bool:
    """Check the base of a job's first version. Release 0.2.0 kept none for a warm start."""
    assert manifest.base_solver is not None
    weights = None
    if manifest.starting_weights is not None:
        index = await blobs.get_record(manifest.starting_weights, WeightIndex, RECORD_TIMEOUT)
        weights = await read_dense_weights(blobs, problem, index)
    elif manifest.base_solver.is_model or problem.is_warm:
        return True
    return manifest.base_solver.dense.weights == create_dense_state(problem, weights, None).weights


def _compare_bounds(version: Version, bounds: Bounds, is_calibrated: bool = False) -> list[str]:
    """Return the claims of version that the recomputed bounds contradict.

    A job does not evaluate a calibrated model or the duals of next_manifest, so it may report a
    weaker bound for them than the audit's.
    """
    tolerance = BOUND_RELATIVE_TOLERANCE * (abs(bounds.primal) + abs(bounds.dual))
    tolerance += sys.float_info.min  # A gap of 0 is rounded up to a subnormal number.
    primal, dual = bounds.primal, bounds.dual
    if is_calibrated and version.primal is not None:
        primal = max(primal, version.primal)
    if version.next_manifest and version.dual is not None:
        dual = min(dual, version.dual)
    return [
        f"the version reports {name}={reported!r}, recomputed {recomputed!r}"
        for name, reported, recomputed in (
            ("primal", version.primal, primal),
            ("dual", version.dual, dual),
            ("gap", version.gap, max(0.0, primal - dual)),
        )
        if reported is not None
        and not math.isclose(reported, recomputed, rel_tol=0, abs_tol=tolerance)
    ]
