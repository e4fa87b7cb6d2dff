"""The fixed plan of a job, and the manifest that each of its rounds commits."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec
import xxhash
from msgspec.structs import replace

from dualgap.data.specification import FeatureSpecification
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.solver.controller import ControllerState
from dualgap.solver.parameters import ShardStep, ShardSummary
from dualgap.solver.problem import Problem
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import Digest

ShardParts = tuple[Digest, ...]


class Plan(msgspec.Struct, frozen=True):
    """Blob: what a job fixes at submission. previous_problem is that of a warm start's source."""

    job_id: str
    problem: Problem
    previous_problem: Problem | None
    specification: FeatureSpecification
    partitions: tuple[Partition, ...]


class Block(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """block_id is the block's index in one job; key identifies its duals across jobs."""

    block_id: int
    key: int
    reference: BlockReference
    negative_sampling_rate: float


class DualGroup(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Blocks whose duals worker_id wrote together.

    chain locates the index of a snapshot, then that of each later difference. It is empty for
    blocks that have no duals yet.
    """

    worker_id: str
    chain: tuple[BlobRange, ...]
    block_ids: tuple[int, ...]

    @property
    def state(self) -> Digest | None:
        """Identifies the duals: each index includes the digest of its predecessor."""
        return self.chain[-1].digest if self.chain else None


class Manifest(msgspec.Struct, frozen=True):
    """Blob: the complete state of a job after a round. Each block is in exactly one group.

    In round 0, shards holds the warm start's shards, or no parts. If the base is a model version,
    base_shards and step let an audit replay the round's change of the anchor.
    """

    plan: Digest
    round: int
    groups: tuple[DualGroup, ...]
    shards: tuple[ShardParts, ...]
    controller: ControllerState
    summaries: tuple[ShardSummary, ...] = ()
    base: Digest | None = None
    included_workers: tuple[str, ...] = ()
    unswept_block_ids: tuple[int, ...] = ()
    base_shards: tuple[ShardParts, ...] = ()
    step: ShardStep | None = None


def enumerate_blocks(
    partitions: Iterable[Partition], block_lists: Iterable[BlockList]
) -> list[Block]:
    blocks: list[Block] = []
    for partition, block_list in zip(partitions, block_lists, strict=True):
        for index, reference in enumerate(block_list.blocks):
            name = f"{partition.identity}/{index}/{reference.location.digest}"
            key = xxhash.xxh3_64_intdigest(name.encode())
            blocks.append(Block(len(blocks), key, reference, partition.negative_sampling_rate))
    return blocks


def inherit_groups(
    groups: Iterable[DualGroup], previous_blocks: Sequence[Block], blocks: Sequence[Block]
) -> tuple[DualGroup, ...]:
    """Renumber another job's groups for blocks. Blocks that are new form a group without duals."""
    remaining_ids = {block.key: block.block_id for block in blocks}
    inherited = []
    for group in groups:
        keys = (previous_blocks[block_id].key for block_id in group.block_ids)
        block_ids = sorted(remaining_ids.pop(key) for key in keys if key in remaining_ids)
        inherited.append(replace(group, block_ids=tuple(block_ids)))
    inherited.append(DualGroup("", (), tuple(remaining_ids.values())))
    return tuple(group for group in inherited if group.block_ids)


def select_groups(
    groups: Sequence[DualGroup], assignment: Mapping[str, Sequence[int]]
) -> dict[str, tuple[DualGroup, ...]]:
    """Return for each worker the groups, restricted to the blocks that assignment gives it."""
    group_indices: dict[int, int] = {}
    for index, group in enumerate(groups):
        group_indices.update(dict.fromkeys(group.block_ids, index))
    selection = {}
    for worker_id, block_ids in assignment.items():
        members: dict[int, list[int]] = {}
        for block_id in block_ids:
            members.setdefault(group_indices[block_id], []).append(block_id)
        selection[worker_id] = tuple(
            replace(groups[index], block_ids=tuple(ids)) for index, ids in members.items()
        )
    return selection


def is_assignment_unchanged(
    manifest: Manifest, selection: Mapping[str, tuple[DualGroup, ...]]
) -> bool:
    """Tell whether the workers of manifest's step all continue, with the same blocks."""
    included = set(manifest.included_workers)
    groups = (group for group in manifest.groups if group.worker_id in included)
    return selection == {group.worker_id: (group,) for group in groups}


def replace_groups(
    groups: Iterable[DualGroup], new_groups: Sequence[DualGroup]
) -> tuple[DualGroup, ...]:
    """Return new_groups and what remains of groups without their blocks."""
    replaced_ids = set[int]().union(*(group.block_ids for group in new_groups))
    remainders = [
        replace(group, block_ids=tuple(sorted(set(group.block_ids) - replaced_ids)))
        for group in groups
        if not replaced_ids.issuperset(group.block_ids)
    ]
    return (*remainders, *new_groups)
