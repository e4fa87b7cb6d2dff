"""Stores a warm start's weights in the layout of its shards, so that each reads only its own."""

import logging
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT, SHARD_TIMEOUT
from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.model.shard_layout import ShardLayout
from dualgap.protocol import transitions
from dualgap.protocol.records import Job, Root
from dualgap.runtime.concurrency import await_with_check, gather_results
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex
from dualgap.training.manifest import Manifest, Plan
from dualgap.training.messages import MergeWeights, SplitWeights
from dualgap.transport.calls import Reply, Request

logger = logging.getLogger(__name__)
# A part has about 2^20 weights. Each request gives one fragment per shard, whatever its size.
SPLIT_PART_COUNT = 4


async def partition_starting_weights(
    term: Term, job: Job, manifest: Manifest, plan: Plan
) -> tuple[Job, Manifest, Plan]:
    """Commit a new head and return it, unless the shards read each part only once already.

    A WeightIndex cannot record a layout with stripe_bits=0, which only tiny and old jobs have.
    """
    blobs, job_id, layout = term.blobs, job.options.job_id, plan.problem.layout
    is_divided = layout.shard_count > 1 and layout.stripe_bits > 0
    if plan.starting_weights is None or any(manifest.shards) or not is_divided:
        return job, manifest, plan
    index = await blobs.get_record(plan.starting_weights, WeightIndex, RECORD_TIMEOUT)
    if index.layout == layout or not index.parts:
        return job, manifest, plan
    with term.writer.hold_write_sequence() as write_sequence:
        try:
            parts = await write_shard_parts(term, index.parts, layout, write_sequence)
        except UnavailableError as error:  # Such as full disks, which the job's rounds deal with.
            logger.warning("starting_weights_not_partitioned job=%s error=%r", job_id, str(error))
            return job, manifest, plan
        put_record = partial(
            blobs.put_record, write_sequence=write_sequence, timeout=RECORD_TIMEOUT
        )
        weights = await put_record(replace(index, parts=parts, stripe_bits=layout.stripe_bits))
        plan = replace(plan, starting_weights=weights)
        manifest = replace(manifest, plan=await put_record(plan), starting_weights=weights)
        head = await put_record(manifest)

        def replace_head(root: Root) -> Root:
            current = transitions.get_job_at(root, job_id, job.head)
            return transitions.replace_job(root, replace(current, head=head))

        root = await term.writer.commit_change(replace_head, write_sequence)
    logger.info("starting_weights_partitioned job=%s shards=%d", job_id, layout.shard_count)
    return transitions.get_job_at(root, job_id, head), manifest, plan


async def write_shard_parts(
    term: Term, parts: Sequence[Digest], layout: ShardLayout, write_sequence: int
) -> tuple[Digest, ...]:
    """Return a part for each shard. No weight passes the leader."""
    splits = [
        SplitWeights(tuple(parts[start : start + SPLIT_PART_COUNT]), layout, write_sequence)
        for start in range(0, len(parts), SPLIT_PART_COUNT)
    ]
    shards = zip(*await _call_servers(term, splits), strict=True)
    return tuple(await _call_servers(term, [MergeWeights(item, write_sequence) for item in shards]))


async def _call_servers(term: Term, requests: Sequence[Request[Reply]]) -> list[Reply]:
    """Each server takes one request at a time, until it fails. Raise once all have failed."""

    def require_available(server: NodeIdentity) -> None:
        if membership.list_available_nodes("server").get(server.node_id) != server:
            raise UnavailableError(f"server {server.node_id} is absent, cut off or restarted")

    async def call_server(server: NodeIdentity) -> None:
        while pending:
            index, check = pending.pop(), partial(require_available, server)
            call = term.context.network.call(server.address, requests[index], SHARD_TIMEOUT)
            try:
                replies[index] = await await_with_check(call, check, term.get_tick_seconds())
            except UnavailableError as error:
                pending.append(index)
                errors.append(error)
                return servers.remove(server)

    membership, pending, replies = term.membership, list(range(len(requests))), dict[int, Reply]()
    servers = list(membership.list_available_nodes("server").values())
    errors = [UnavailableError("no server is available")]
    while pending:
        if not servers:
            raise errors[-1]
        await gather_results(map(call_server, list(servers)))
    return [replies[index] for index in range(len(requests))]
