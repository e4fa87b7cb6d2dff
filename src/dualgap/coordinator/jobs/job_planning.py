"""Plans a job, and stores the manifest that it starts from."""

from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from functools import partial

import numpy as np
from msgspec.structs import replace

from dualgap.checkpoints.committed_state import (
    RECORD_TIMEOUT,
    ManifestVersion,
    find_manifest,
    read_dense_weights,
)
from dualgap.coordinator.state.term import Term
from dualgap.errors import MissingBlobError, UnavailableError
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
    start, previous, previous_plan = None, None, None
    if source is not None:
        weights, index = await read_stored_index(term, source)
        async with _detect_lost_weights(term, source):
            head = await find_manifest(blobs, source.state_manifest)
        previous, previous_plan = head or (None, None)
        if previous and previous_plan and source.next_manifest:
            # These weights match the duals, and the nodes have them in memory.
            index = create_weight_index(previous_plan, previous)
            weights = await blobs.put_record(index, write_sequence, RECORD_TIMEOUT)
        start = WarmStart(weights, index, previous_plan)
    intervals = await term.read_interval_summaries(datasets.values())
    plan_job = partial(create_plan, options, datasets, len(servers), start, intervals)
    plan = await run_blocking(plan_job)
    if bins := await estimate_missing_offset_bins(term, plan):
        plan = await run_blocking(plan_job, bins)
    if start and previous and not (previous.has_verified_sums and _can_retire_rows(term, plan)):
        plan = _discard_sums(plan, start.weights)
    problem, table = plan.problem, await term.read_block_table(plan)
    if not is_admitted:
        list_nodes = term.registry.list_expected_nodes
        summaries = [part.summary for dataset in datasets.values() for part in dataset.partitions]
        byte_count = int(table.byte_counts[: table.current_count].sum())
        nodes = list_nodes("server"), list_nodes("worker")
        await run_blocking(admit_job, problem, summaries, byte_count, *nodes)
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
    async with _detect_lost_weights(term, source):
        dense_weights = await read_dense_weights(blobs, problem, start.model) if start else None
    manifest = Manifest(
        plan=await blobs.put_record(plan, write_sequence, RECORD_TIMEOUT),
        round=0,
        groups=groups,
        shards=shards,
        solver=create_solver_state(problem, dense_weights, previous.solver if previous else None),
        pending_block_ids=pending_ids,
        starting_weights=start.weights if start else None,
        has_verified_sums=True,
    )
    return await blobs.put_record(manifest, write_sequence, RECORD_TIMEOUT), problem.target_gap


def _list_pending_blocks(table: BlockTable, previous: BlockTable) -> tuple[int, ...]:
    """Return the ids of the blocks that are new, retired, or have new factors."""
    is_pending = previous.find_blocks(table.keys) == ABSENT_BLOCK
    is_pending[table.current_count :] = True
    is_pending[table.find_blocks(table.keys[table.current_count :])] = True
    return tuple(np.flatnonzero(is_pending).tolist())


async def read_stored_index(term: Term, version: Version) -> tuple[Digest, WeightIndex]:
    """Return version.weights and its record."""
    if (digest := version.weights) is None:
        raise UnavailableError(
            f"version {version.version} of model {version.model!r} is not migrated yet"
        )
    async with _detect_lost_weights(term, version):
        return digest, await term.blobs.get_record(digest, WeightIndex, RECORD_TIMEOUT)


@asynccontextmanager
async def _detect_lost_weights(term: Term, source: Version | None) -> AsyncIterator[None]:
    try:
        yield
    except MissingBlobError:
        if source is not None:
            await term.reader.reject_lost_weights(source)
        raise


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


def _can_retire_rows(term: Term, plan: Plan) -> bool:
    """Tell whether the workers have memory for any retired partitions beside the current ones."""
    partitions = {*plan.partitions, *plan.retired_partitions}
    required = estimate_dual_bytes(sum(item.summary.row_count for item in partitions))
    available = sum_memory(term.membership.list_available_nodes("worker").values())
    return not plan.retired_partitions or required <= MAX_MEMORY_FRACTION * available


def _discard_sums(plan: Plan, starting_weights: Digest) -> Plan:
    """Return the plan of a warm start whose statistics cover all rows."""
    plan = replace(plan.remove_retired_partitions(), starting_weights=starting_weights)
    return replace(plan, problem=replace(plan.problem, keeps_sums=False))
