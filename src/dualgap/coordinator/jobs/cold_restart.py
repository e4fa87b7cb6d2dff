"""Restarts a job without its duals and sums, because it has stalled or they are lost."""

import contextlib
import logging

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT, find_manifest, read_dense_weights
from dualgap.coordinator.jobs.lost_state import (
    find_intact_weights,
    is_any_blob_lost,
    list_state_blobs,
)
from dualgap.coordinator.state.term import Term
from dualgap.errors import MissingBlobError
from dualgap.ingest.damaged_partitions import find_damaged_partitions
from dualgap.protocol import transitions
from dualgap.protocol.records import Job, Root
from dualgap.solver.problem import Problem
from dualgap.solver.steps import create_solver_state
from dualgap.storage.weights import WeightIndex
from dualgap.training.manifest import Manifest, Plan, create_weight_index

logger = logging.getLogger(__name__)

# With fewer rounds left, a cold start is likely to end with a worse model than the stalled one.
_MIN_COLD_ROUND_COUNT = 200


def can_restart_cold(job: Job, problem: Problem, round_number: int) -> bool:
    return problem.is_warm and job.options.max_rounds - round_number >= _MIN_COLD_ROUND_COUNT


async def restart_job_cold(term: Term, job: Job, plan: Plan, round_number: int) -> None:
    await _restart_job(term, job, plan, round_number, None)
    logger.warning("job_restarted_cold job=%s round=%d", job.options.job_id, round_number)


async def discard_lost_state(term: Term, job_id: str) -> bool:
    """Restart a job that lacks a blob which it can do without, and return whether it did.

    It continues from its weights, unless those are lost too.
    """
    job, blobs, head = transitions.find_job(term.writer.root, job_id), term.blobs, None
    if job is None or not job.is_active or job.is_validating:
        return False
    with contextlib.suppress(MissingBlobError):
        head = await find_manifest(blobs, job.head)
    if head is None or not head[0].has_verified_sums:  # Such a plan may itself be wrong.
        return False
    manifest, plan = head
    if manifest.solver.is_model:
        index = create_weight_index(plan, manifest)
        weights = None if await is_any_blob_lost(blobs, index.parts) else index
    else:
        weights = await find_intact_weights(blobs, manifest.starting_weights)
    if not (
        (plan.problem.is_warm and weights is None)
        or await is_any_blob_lost(blobs, list_state_blobs(manifest))
        or await find_damaged_partitions(blobs, plan.retired_partitions)
    ):
        return False
    await _restart_job(term, job, plan, manifest.round, weights)
    logger.warning("lost_state_discarded job=%s has_weights=%s", job_id, weights is not None)
    return True


async def _restart_job(
    term: Term, job: Job, plan: Plan, round_number: int, weights: WeightIndex | None
) -> None:
    """Keep the job's rows, objective, target gap and round_number.

    Its best dual bound is discarded, because an audit requires a bound of the version's own plan.
    """
    job_id, blobs, is_warm = job.options.job_id, term.blobs, weights is not None
    problem = replace(plan.problem, is_warm=is_warm, keeps_sums=False, inherited_dual_factor=1.0)
    plan = replace(plan.remove_retired_partitions(), problem=problem, inherits_duals=False)
    dense_weights = await read_dense_weights(blobs, problem, weights) if weights else None
    table = await term.read_block_table(plan)
    with term.writer.hold_write_sequence() as write_sequence:
        digest = (
            await blobs.put_record(weights, write_sequence, RECORD_TIMEOUT) if weights else None
        )
        plan = replace(plan, starting_weights=digest)
        manifest = Manifest(
            plan=await blobs.put_record(plan, write_sequence, RECORD_TIMEOUT),
            round=round_number,
            groups=table.inherit_groups((), table),
            shards=((),) * problem.shard_count,
            solver=create_solver_state(problem, dense_weights),
            starting_weights=digest,
            has_verified_sums=True,
        )
        head = await blobs.put_record(manifest, write_sequence, RECORD_TIMEOUT)

        def replace_head(root: Root) -> Root:
            current = transitions.get_job_at(root, job_id, job.head)
            return transitions.replace_job(
                root, replace(current, head=head, is_dual_bound_stale=True)
            )

        await term.writer.commit_change(replace_head, write_sequence)
