"""Plans a job, and stores the manifest that it starts from."""

import logging
from collections.abc import Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace

from dualgap.checkpoints.committed_state import (
    RECORD_TIMEOUT,
    ManifestVersion,
    read_dense_weights,
)
from dualgap.coordinator.jobs.lost_state import find_intact_state, find_intact_weights
from dualgap.coordinator.state.term import Term
from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.ingest.damaged_partitions import find_damaged_partitions
from dualgap.migrations.offset_sampling import estimate_missing_offset_bins
from dualgap.protocol import transitions
from dualgap.protocol.records import Dataset, Job, JobOptions, Root, Version
from dualgap.runtime.concurrency import run_blocking
from dualgap.solver.steps import create_solver_state
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex
from dualgap.training.block_table import ABSENT_BLOCK, BlockTable
from dualgap.training.manifest import DualGroup, Manifest, Plan, ShardParts, create_weight_index
from dualgap.training.memory import MAX_MEMORY_FRACTION, admit_job, estimate_dual_bytes, sum_memory
from dualgap.training.planning import WarmStart, create_plan

logger = logging.getLogger(__name__)


async def write_initial_manifest(
    term: Term,
    options: JobOptions,
    datasets: Mapping[str, Dataset],
    source: Version | None,
    write_sequence: int,
    is_admitted: bool = False,
) -> tuple[Digest, float]:
    """Return the manifest and the target gap. source is the version of a warm start.

    A job that is_admitted is not refused for a lack of memory, because its runner waits for nodes.
    """
    blobs = term.blobs
    datasets = {name: datasets[name] for name in options.datasets}
    servers = term.membership.list_available_nodes("server").values()
    start, previous = await _find_start(term, source, write_sequence) if source else (None, None)
    previous_plan = start.plan if start else None
    intervals = await term.read_interval_summaries(datasets.values())
    plan_job = partial(create_plan, options, datasets, len(servers), start, intervals)
    plan = await run_blocking(plan_job)
    if bins := await estimate_missing_offset_bins(term, plan):
        plan = await run_blocking(plan_job, bins)
    if start and previous and not await _can_keep_sums(term, previous, plan):
        plan = _discard_sums(plan, start.weights)
    problem, table = plan.problem, await term.read_block_table(plan)
    if not is_admitted:
        list_nodes = term.registry.list_expected_nodes
        summaries = [part.summary for dataset in datasets.values() for part in dataset.partitions]
        byte_count = int(table.byte_counts[: table.current_count].sum())
        nodes = list_nodes("server"), list_nodes("worker")
        is_validated = options.validation_dataset is not None
        await run_blocking(admit_job, problem, summaries, byte_count, *nodes, is_validated)
    pending_ids = None
    shards: tuple[ShardParts, ...] = ((),) * problem.shard_count
    if previous is not None and previous_plan is not None and plan.inherits_duals:
        previous_table = await term.read_block_table(previous_plan)
        groups = await run_blocking(table.inherit_groups, previous.groups, previous_table)
        if problem.keeps_sums:
            shards = previous.shards
            pending_ids = await run_blocking(_list_pending_blocks, table, previous_table)
    else:
        groups = (DualGroup("", (), tuple(range(len(table)))),)
    try:
        dense_weights = await read_dense_weights(blobs, problem, start.model) if start else None
    except MissingBlobError:  # A server finds a corrupt part only when it is read.
        return await write_initial_manifest(
            term, options, datasets, None, write_sequence, is_admitted
        )
    manifest = Manifest(
        plan=await term.put_record(plan, write_sequence),
        round=0,
        groups=groups,
        shards=shards,
        solver=create_solver_state(problem, dense_weights, previous.solver if previous else None),
        pending_block_ids=pending_ids,
        starting_weights=start.weights if start else None,
        has_verified_sums=True,
    )
    return await blobs.put_record(manifest, write_sequence, RECORD_TIMEOUT), problem.target_gap


async def _find_start(
    term: Term, source: Version, write_sequence: int
) -> tuple[WarmStart | None, Manifest | None]:
    """Use what is intact of source: its state, or else its weights, or else nothing."""
    weights = _get_weights_digest(source)
    if head := await find_intact_state(term, source.state_manifest):
        manifest, plan = head
        if source.next_manifest:  # These weights match the duals, and nodes have them in memory.
            index = create_weight_index(plan, manifest)
            weights = await term.blobs.put_record(index, write_sequence, RECORD_TIMEOUT)
            return WarmStart(weights, index, plan), manifest
    if stored := await find_intact_weights(term.blobs, weights):
        return WarmStart(weights, stored, head[1] if head else None), head[0] if head else None
    logger.warning("starting_weights_lost model=%s version=%d", source.model, source.version)
    return None, None


def _list_pending_blocks(table: BlockTable, previous: BlockTable) -> tuple[int, ...]:
    """Return the ids of the blocks that are new, retired, or have new factors."""
    is_pending = previous.find_blocks(table.keys) == ABSENT_BLOCK
    is_pending[table.current_count :] = True
    is_pending[table.find_blocks(table.keys[table.current_count :])] = True
    return tuple(np.flatnonzero(is_pending).tolist())


async def read_stored_index(term: Term, version: Version) -> tuple[Digest, WeightIndex]:
    """Return version.weights and its record."""
    digest = _get_weights_digest(version)
    try:
        return digest, await term.blobs.get_record(digest, WeightIndex, RECORD_TIMEOUT)
    except MissingBlobError:
        await term.reader.reject_lost_weights(version)
        raise


def _get_weights_digest(version: Version) -> Digest:
    if version.weights is None:
        raise UnavailableError(
            f"version {version.version} of model {version.model!r} is not migrated yet"
        )
    return version.weights


async def restart_job(term: Term, job: Job) -> Job:
    """Plan a job that release 0.1.0 left active again, on the same rows."""
    blobs, options = term.blobs, job.options
    manifest = await blobs.get_record(job.head, ManifestVersion, RECORD_TIMEOUT)
    # A plan has the fields of a dataset.
    dataset = await blobs.get_record(manifest.plan, Dataset, RECORD_TIMEOUT)
    certified = transitions.find_certified_version(term.writer.root, options.model)
    source = certified if job.warm_start_version else None
    with term.writer.hold_write_sequence() as write_sequence:
        head, _ = await write_initial_manifest(
            term, options, dict.fromkeys(options.datasets, dataset), source, write_sequence
        )

        def replace_head(root: Root) -> Root:
            current = transitions.get_job_at(root, options.job_id, job.head)
            current = replace(current, round_count=0, history=None, recent_rounds=())
            return transitions.replace_job(
                root, replace(current, head=head, evaluated_version=None)
            )

        root = await term.writer.commit_change(replace_head, write_sequence)
    return transitions.get_job_at(root, options.job_id, head)


async def recompute_job_sums(term: Term, job: Job, manifest: Manifest, plan: Plan) -> Job:
    """Continue a job of release 0.2.0 from its weights and duals, without its sums and bounds."""
    blobs, job_id = term.blobs, job.options.job_id
    with term.writer.hold_write_sequence() as write_sequence:
        if any(manifest.shards):
            table, index = await term.read_block_table(plan), create_weight_index(plan, manifest)
            plan = _discard_sums(
                plan, await blobs.put_record(index, write_sequence, RECORD_TIMEOUT)
            )
            problem = replace(plan.problem, is_warm=True, inherited_dual_factor=1.0)
            plan = replace(plan, problem=problem)
            dense_weights = await read_dense_weights(blobs, problem, index)
            manifest = Manifest(
                plan=await blobs.put_record(plan, write_sequence, RECORD_TIMEOUT),
                round=manifest.round,
                groups=table.remove_retired_blocks(manifest.groups),
                shards=((),) * problem.shard_count,
                solver=create_solver_state(problem, dense_weights),
                pending_block_ids=tuple(range(table.current_count)),
            )
        manifest = replace(manifest, starting_weights=plan.starting_weights, has_verified_sums=True)
        head = await blobs.put_record(manifest, write_sequence, RECORD_TIMEOUT)

        def replace_head(root: Root) -> Root:
            current = replace(transitions.get_job_at(root, job_id, job.head), head=head)
            return transitions.replace_job(root, replace(current, is_dual_bound_stale=True))

        root = await term.writer.commit_change(replace_head, write_sequence)
    return transitions.get_job_at(root, job_id, head)


async def _can_keep_sums(term: Term, previous: Manifest, plan: Plan) -> bool:
    """The rows of the retired partitions must be read to subtract them."""
    is_possible = previous.has_verified_sums and _can_retire_rows(term, plan)
    return is_possible and not await find_damaged_partitions(term.blobs, plan.retired_partitions)


def _can_retire_rows(term: Term, plan: Plan) -> bool:
    """Tell whether the workers have memory for any retired partitions beside the current ones."""
    partitions = {
        (item.identity, item.block_list): item for item in plan.partitions + plan.retired_partitions
    }
    required = estimate_dual_bytes(sum(item.summary.row_count for item in partitions.values()))
    available = sum_memory(term.membership.list_available_nodes("worker").values())
    return not plan.retired_partitions or required <= MAX_MEMORY_FRACTION * available


def _discard_sums(plan: Plan, starting_weights: Digest) -> Plan:
    """Return the plan of a warm start whose statistics cover all rows."""
    plan = replace(plan.remove_retired_partitions(), starting_weights=starting_weights)
    return replace(plan, problem=replace(plan.problem, keeps_sums=False))
