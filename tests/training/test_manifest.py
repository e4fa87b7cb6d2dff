import pytest
from msgspec import msgpack
from msgspec.structs import replace

from dualgap.protocol.records import BlockList, BlockReference, Partition
from dualgap.rows.decay import Decay
from dualgap.rows.summary import merge_summaries
from dualgap.storage.blob_client import BlobRange
from dualgap.training.block_table import concatenate_tables, create_block_table, select_partitions
from dualgap.training.manifest import (
    Block,
    GroupIndex,
    Weighting,
    enumerate_blocks,
    replace_groups,
)
from tests.protocol.builders import create_group

COMMITTED = {"x": [0, 2], "y": [1, 3]}


def create_groups(blocks_by_state):
    return [create_group(*item) for item in blocks_by_state.items()]


def describe_groups(groups):
    assert len({group.state for group in groups}) == len(groups)
    return {group.state: list(group.block_ids) for group in groups}


def create_blocks(identities):
    """Return two blocks for each partition. All blocks have the same content."""
    reference = BlockReference(BlobRange("segment", 0, 1, "content"), 10, 40)
    partitions = [Partition(name, name, "list", merge_summaries([]), 1) for name in identities]
    return enumerate_blocks(partitions, [BlockList((reference, reference))] * len(partitions))


def test_block_keys_are_unique_and_independent_of_block_ids():
    blocks = create_blocks("ab")
    assert [block.block_id for block in blocks] == [0, 1, 2, 3]
    assert len({block.key for block in blocks}) == 4
    assert [block.key for block in create_blocks("b")] == [block.key for block in blocks[2:]]


@pytest.mark.parametrize(
    ("identities", "expected"),
    [
        ("ab", COMMITTED),
        ("bc", {"x": [0], "y": [1], None: [2, 3]}),
        ("ca", {"x": [2], "y": [3], None: [0, 1]}),
        ("c", {None: [0, 1]}),
    ],
)
def test_warm_start_keeps_duals_of_remaining_blocks(identities, expected):
    previous = create_block_table(create_blocks("ab"))
    table = create_block_table(create_blocks(identities))
    groups = table.inherit_groups(create_groups(COMMITTED), previous)
    assert describe_groups(groups) == expected


@pytest.mark.parametrize(
    ("block_ids", "expected"),
    [([0, 2], {"x": [0, 2]}), ([3], {"y": [3]}), ([0, 1, 2], {"x": [0, 2], "y": [1]}), ([], {})],
)
def test_worker_gets_committed_state_of_its_blocks(block_ids, expected):
    selection = GroupIndex(create_groups(COMMITTED)).select_groups(block_ids)
    assert describe_groups(selection) == expected


@pytest.mark.parametrize(
    ("staged", "expected_remainder"),
    [
        ({}, COMMITTED),
        ({"z": [0, 2]}, {"y": [1, 3]}),
        ({"z": [0, 1]}, {"x": [2], "y": [3]}),
        ({"z": [0, 1, 2], "w": [3]}, {}),
    ],
)
def test_round_replaces_only_included_blocks(staged, expected_remainder):
    groups = replace_groups(create_groups(COMMITTED), create_groups(staged))
    assert describe_groups(groups) == staged | expected_remainder


def test_joined_table_sends_blocks_with_their_scales_and_retirement():
    table = select_partitions(
        concatenate_tables([create_block_table(create_blocks(key)) for key in "bca"]),
        [range(4, 6), range(2)],
        [Weighting(2), Weighting(0.5, Decay(7))],
        1,
        True,
    )
    first, *_, last = create_blocks("ab")
    content = msgpack.encode(table.get_encoded_blocks([0, 3]))
    assert msgpack.decode(content, type=list[Block]) == [
        replace(first, weight_scale=2.0, has_sampling_offset=True),
        replace(last, weight_scale=0.5, is_retired=True, has_sampling_offset=True, decay=Decay(7)),
    ]
    assert table.current_table.partition_indices.tolist() == [0, 0]
