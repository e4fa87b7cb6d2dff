"""Plans a job, and stores the manifest that it starts from."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from dualgap.concurrency import run_blocking
from dualgap.coordinator.term import Term
from dualgap.errors import UnavailableError
from dualgap.node.committed_state import (
    RECORD_TIMEOUT,
    ManifestVersion,
    find_manifest,
    read_sparse_weights,
)
from dualgap.protocol import transitions
from dualgap.protocol.block_table import ABSENT_BLOCK
from dualgap.protocol.manifest import Manifest, Plan, ShardParts
from dualgap.protocol.memory import admit_job
from dualgap.protocol.planning import WarmStart, create_plan
from dualgap.protocol.records import Dataset, Job, JobOptions, Root, Version
from dualgap.solver.kernels.arrays import Floats
from dualgap.solver.steps import create_solver_state, select_dense_weights
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex


async def write_initial_manifest(
    term: Term,
    options: JobOptions,
    datasets: Mapping[str, Dataset],
    source: Version | None,
    stamp: int,
) -> tuple[Digest, float]:
    """Return the manifest and the target gap. source is the version of a warm start."""
    blobs = term.blobs
    datasets = {name: datasets[name] for name in options.datasets}
    servers = term.membership.list_available_nodes("server").values()
    workers = term.membership.list_available_nodes("worker").values()
    start, previous, previous_plan = None, None, None
    if source is not None:
        if source.weights is None:
            raise UnavailableError(
                f"version {source.version} of model {source.model!r} is not migrated yet"
            )
        previous, previous_plan = await find_manifest(blobs, source.manifest) or (None, None)
        index = await blobs.get_record(source.weights, WeightIndex, RECORD_TIMEOUT)
        start = WarmStart(source.weights, index, previous_plan)
    plan = await run_blocking(create_plan, options, datasets, len(servers), start)
    problem, table = plan.problem, await term.read_block_table(plan)
    admit_job(problem, servers, workers)
    groups, pending_ids = table.inherit_groups((), table), None
    shards: tuple[ShardParts, ...] = ((),) * problem.shard_count
    if previous is not None and previous_plan is not None and plan.inherits_duals:
        previous_table = await term.read_block_table(previous_plan)
        groups = table.inherit_groups(previous.groups, previous_table)
        if problem.keeps_sums:
            is_pending = previous_table.find_blocks(table.keys) == ABSENT_BLOCK
            is_pending[table.current_count :] = True
            shards, pending_ids = previous.shards, tuple(np.flatnonzero(is_pending).tolist())
    dense_weights = (
        await _read_dense_weights(term, plan, start.model, previous_plan) if start else None
    )
    manifest = Manifest(
        plan=await blobs.put_record(plan, stamp, RECORD_TIMEOUT),
        round=0,
        groups=groups,
        shards=shards,
        solver=create_solver_state(problem, dense_weights, previous.solver if previous else None),
        pending_block_ids=pending_ids,
    )
    return await blobs.put_record(manifest, stamp, RECORD_TIMEOUT), problem.target_gap


async def restart_job(term: Term, job: Job) -> Job:
    """Plan a job that release 0.1.0 left active again, on the same rows."""
    blobs, options = term.blobs, job.options
    manifest = await blobs.get_record(job.head, ManifestVersion, RECORD_TIMEOUT)
    # A plan has the fields of a dataset.
    dataset = await blobs.get_record(manifest.plan, Dataset, RECORD_TIMEOUT)
    certified = transitions.find_certified_version(term.writer.root, options.model)
    source = certified if job.warm_start_version else None
    with term.writer.hold_stamp() as stamp:
        head, _ = await write_initial_manifest(
            term, options, dict.fromkeys(options.datasets, dataset), source, stamp
        )

        def replace_head(root: Root) -> Root:
            current = transitions.get_job_at(root, options.job_id, job.head)
            current = replace(current, round_count=0, history=None, recent_rounds=())
            return transitions.replace_job(
                root, replace(current, head=head, evaluated_version=None)
            )

        root = await term.writer.commit_change(replace_head, stamp)
    return transitions.get_job_at(root, options.job_id, head)


async def _read_dense_weights(
    term: Term, plan: Plan, index: WeightIndex, previous: Plan | None
) -> Floats:
    """The weights of a job's own dense features are in its index, so no part is read for them."""
    dense_features = plan.problem.dense_features
    is_in_index = previous and set(dense_features) <= set(previous.problem.dense_features)
    parts = () if is_in_index else index.parts
    features, weights = await read_sparse_weights(
        term.blobs, index, parts, lambda features: np.isin(features, dense_features)
    )
    return select_dense_weights(plan.problem, index.intercept, features, weights)
