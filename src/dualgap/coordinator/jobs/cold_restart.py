"""Continues a warm start that has stalled as a cold start, within the same job."""

import logging

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.coordinator.state.term import Term
from dualgap.protocol import transitions
from dualgap.protocol.records import Job, Root
from dualgap.solver.problem import Problem
from dualgap.solver.steps import create_solver_state
from dualgap.training.manifest import Manifest, Plan

logger = logging.getLogger(__name__)

# With fewer rounds left, a cold start is likely to end with a worse model than the stalled one.
_MIN_COLD_ROUND_COUNT = 200


def can_restart_cold(job: Job, problem: Problem, round_number: int) -> bool:
    return problem.is_warm and job.options.max_rounds - round_number >= _MIN_COLD_ROUND_COUNT


async def restart_job_cold(term: Term, job: Job, plan: Plan, round_number: int) -> None:
    """Keep the job's rows, objective, target gap and round_number.

    Its best dual bound is discarded, because an audit requires a bound of the version's own plan.
    """
    job_id = job.options.job_id
    problem = replace(plan.problem, is_warm=False, keeps_sums=False, inherited_dual_factor=1.0)
    plan = replace(plan, problem=problem, starting_weights=None, inherits_duals=False)
    plan = plan.remove_retired_partitions()
    table = await term.read_block_table(plan)
    with term.writer.hold_write_sequence() as write_sequence:
        manifest = Manifest(
            plan=await term.blobs.put_record(plan, write_sequence, RECORD_TIMEOUT),
            round=round_number,
            groups=table.inherit_groups((), table),
            shards=((),) * problem.shard_count,
            solver=create_solver_state(problem),
            has_verified_sums=True,
        )
        head = await term.blobs.put_record(manifest, write_sequence, RECORD_TIMEOUT)

        def replace_head(root: Root) -> Root:
            current = transitions.get_job_at(root, job_id, job.head)
            return transitions.replace_job(
                root, replace(current, head=head, is_dual_bound_stale=True)
            )

        await term.writer.commit_change(replace_head, write_sequence)
    logger.warning("job_restarted_cold job=%s round=%d", job_id, round_number)
