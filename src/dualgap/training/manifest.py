"""The fixed plan of a job, and the manifest that each of its rounds commits."""

import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import ClassVar, NamedTuple

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from dualgap.protocol.intervals import count_expired_rows
from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.rows.decay import Decay
from dualgap.schema.specification import FeatureSpecification
from dualgap.solver.local.block_table import BlockSelection
from dualgap.solver.parameters import ShardStep
from dualgap.solver.problem import Problem
from dualgap.solver.shard.state import WEIGHTS_PART
from dualgap.solver.steps import SolverState, get_dense_model
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex

ShardParts = tuple[Digest, ...]
MANIFEST_VERSION = 2


class Weighting(NamedTuple):
    """Multiplies the weights of a partition's rows."""

    scale: float
    decay: Decay | None = None

    def list_factors(self, partition: Partition) -> list[float]:
        """Return one for each interval of partition, or a single one if it has no times."""
        (scale, decay), intervals = self, partition.interval_row_counts
        if not (decay and intervals):
            return [scale] * (len(intervals) or 1)
        return [scale * decay.compute_factor(start) for start, _ in intervals]

    def compute_max_factor(self, partition: Partition) -> float:
        """The intervals ascend, and a later one never has a smaller factor."""
        (scale, decay), intervals = self, partition.interval_row_counts
        return scale * decay.compute_factor(intervals[-1][0]) if decay and intervals else scale


class Plan(msgspec.Struct, frozen=True):
    """Blob: what a job fixes at submission. weight_scales multiplies each partition's weights.

    A warm start with problem.keeps_sums subtracts retired_partitions from the previous job's sums.
    Any other begins at the WeightIndex starting_weights, and may inherit that job's duals.

    decays has further factors, by index into partitions + retired_partitions. A partition whose
    factors have changed is in both.
    """

    record_version: ClassVar[int] = 4
    job_id: str
    problem: Problem
    specification: FeatureSpecification
    partitions: tuple[Partition, ...]
    weight_scales: tuple[float, ...]
    retired_partitions: tuple[Partition, ...] = ()
    retired_weight_scales: tuple[float, ...] = ()
    starting_weights: Digest | None = None
    inherits_duals: bool = False
    decays: tuple[tuple[int, Decay], ...] = ()

    def list_weightings(self) -> list[Weighting]:
        """Return those of partitions + retired_partitions."""
        decays, scales = dict(self.decays), self.weight_scales + self.retired_weight_scales
        return [Weighting(scale, decays.get(index)) for index, scale in enumerate(scales)]

    def remove_retired_partitions(self) -> "Plan":
        decays = tuple(item for item in self.decays if item[0] < len(self.partitions))
        return replace(self, retired_partitions=(), retired_weight_scales=(), decays=decays)


def find_max_factor(partitions: Sequence[Partition], weightings: Sequence[Weighting]) -> float:
    """Return the factor that users see as 1."""
    return max(map(Weighting.compute_max_factor, weightings, partitions))


class Block(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """block_id is the block's index in one job; key identifies its duals across jobs.

    decay, if any, multiplies weight_scale for each row. If it differs from that of the previous
    job, the statistics have the key twice: once retired, with the previous decay.
    """

    block_id: int
    key: int
    reference: BlockReference
    negative_sampling_rate: float
    weight_scale: float = 1.0
    is_retired: bool = False
    has_sampling_offset: bool = False
    decay: Decay | None = None

    @property
    def cache_key(self) -> int:
        """The key by which a worker's disk cache reports the stored bytes."""
        return self.reference.source_key or self.key


def select_block(block: Block) -> BlockSelection:
    scale, rate = block.weight_scale, block.negative_sampling_rate
    if block.has_sampling_offset:
        shift = abs(math.log(rate))
        return BlockSelection(block.key, (scale, scale), block.is_retired, shift, block.decay)
    return BlockSelection(block.key, (scale / rate, scale), block.is_retired, 0.0, block.decay)


class DualGroup(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Blocks whose duals worker_id wrote together.

    chain locates the indices of checkpoints/duals.py, oldest first. It is empty for blocks that
    have no duals yet.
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

    In round 0, shards holds the shards that a warm start continues, or no parts. Until the
    statistics are complete, pending_block_ids are those that they lack, or None for all. step,
    base_solver and base_shards let an audit replay the round. Up to the first version, base_shards
    is empty, and starting_weights is the WeightIndex of a warm start's source.

    has_verified_sums is false if release 0.2.0 wrote the manifest, whose sums may then be wrong.
    """

    record_version: ClassVar[int] = 4
    plan: Digest
    round: int
    groups: tuple[DualGroup, ...]
    shards: tuple[ShardParts, ...]
    solver: SolverState
    pending_block_ids: tuple[int, ...] | None = None
    base: Digest | None = None
    included_workers: tuple[str, ...] = ()
    base_shards: tuple[ShardParts, ...] = ()
    base_solver: SolverState | None = None
    step: ShardStep | None = None
    starting_weights: Digest | None = None
    has_verified_sums: bool = False
    format_version: int = MANIFEST_VERSION


def create_weight_index(plan: Plan, manifest: Manifest) -> WeightIndex:
    problem = plan.problem
    intercept, dense_weights = get_dense_model(problem, manifest.solver)
    weightings = plan.list_weightings()
    expired_row_count = sum(
        count_expired_rows(partition, decay.min_interval)
        for partition, (_, decay) in zip(plan.partitions, weightings, strict=False)
        if decay
    )
    return WeightIndex(
        feature_count=problem.feature_count,
        intercept=intercept,
        parts=tuple(parts[WEIGHTS_PART] for parts in manifest.shards),
        objective=problem.objective,
        specification=plan.specification,
        row_count=problem.row_count - expired_row_count,
        weight_sum=problem.weight_sum / find_max_factor(plan.partitions, weightings),
        class_labels=problem.class_labels,
        extra_weights=tuple(dense_weights),
        stripe_bits=problem.stripe_bits,
    )


def compute_block_key(identity: str, index: int, reference: BlockReference) -> int:
    """Blocks have equal keys only if they have the same rows and the same label."""
    text = f"{identity}/{index}/{reference.location.digest}"
    key = reference.source_key or xxhash.xxh3_64_intdigest(text.encode())
    if reference.row_filter is None:
        return key
    fields = key, reference.row_filter.list_key_fields(), *filter(None, [reference.conditions_blob])
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(fields))


def enumerate_blocks(
    partitions: Iterable[Partition],
    block_lists: Iterable[BlockList],
    min_interval: int | None = None,
) -> list[Block]:
    blocks: list[Block] = []
    for partition, block_list in zip(partitions, block_lists, strict=True):
        rate, decay = partition.negative_sampling_rate, None
        if min_interval is not None and count_expired_rows(partition, min_interval):
            decay = Decay(min_interval)
        for index, reference in enumerate(block_list.blocks):
            key = compute_block_key(partition.identity, index, reference)
            blocks.append(Block(len(blocks), key, reference, rate, decay=decay))
    return blocks


class GroupIndex:
    """Finds blocks among disjoint groups. Finding a whole group needs no Python code per block."""

    def __init__(self, groups: Sequence[DualGroup]) -> None:
        self._groups = groups
        self._by_first_block = {group.block_ids[:1]: group for group in groups}

    def find_group(self, block_ids: tuple[int, ...]) -> DualGroup | None:
        """Return the group that consists of exactly block_ids."""
        group = self._by_first_block.get(block_ids[:1])
        return group if group is not None and group.block_ids == block_ids else None

    def select_groups(self, block_ids: Sequence[int]) -> tuple[DualGroup, ...]:
        """Return the groups, restricted to block_ids."""
        if group := self.find_group(block_ids := tuple(block_ids)):
            return (replace(group, block_ids=block_ids),)  # One tuple compares faster than copies.
        members: dict[int, list[int]] = {}
        indices = self._group_indices[np.array(block_ids, np.int64)].tolist()
        for index, block_id in zip(indices, block_ids, strict=True):
            members.setdefault(index, []).append(block_id)
        return tuple(
            replace(self._groups[index], block_ids=tuple(ids)) for index, ids in members.items()
        )

    @cached_property
    def _group_indices(self) -> NDArray[np.int32]:
        """The index of each block's group. It is out of range for a block that has none."""
        members = [np.array(group.block_ids, np.int64) for group in self._groups]
        block_ids = np.concatenate(members)
        indices = np.full(block_ids.max() + 1, len(members), np.int32)
        indices[block_ids] = np.repeat(np.arange(len(members)), list(map(len, members)))
        return indices


def replace_groups(
    groups: Sequence[DualGroup], new_groups: Sequence[DualGroup]
) -> tuple[DualGroup, ...]:
    """Return new_groups and what remains of groups without their blocks."""
    index, new_index = GroupIndex(groups), GroupIndex(new_groups)
    replaced_ids = set[int]().union(
        *(group.block_ids for group in new_groups if not index.find_group(group.block_ids))
    )
    remainders = [
        replace(group, block_ids=tuple(sorted(set(group.block_ids) - replaced_ids)))
        for group in groups
        if not (new_index.find_group(group.block_ids) or replaced_ids.issuperset(group.block_ids))
    ]
    return (*remainders, *new_groups)
