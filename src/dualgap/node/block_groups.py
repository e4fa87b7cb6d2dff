"""Decodes stored blocks in groups, because a call for each small block would cost more."""

from collections.abc import Sequence

from dualgap.data.blocks import decode_blocks
from dualgap.protocol.manifest import Block
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.matrix import BlockGroup
from dualgap.storage.digests import Buffer

GROUP_BYTES = 2**20


def decode_groups(
    blocks: Sequence[Block], buffers: Sequence[Buffer], threads: Threads
) -> list[BlockGroup]:
    contents = {block.key: buffer for block, buffer in zip(blocks, buffers, strict=True)}

    def decode_group(members: list[Block]) -> BlockGroup:
        rows = decode_blocks([contents[block.key] for block in members])
        return BlockGroup(rows, {block.key: block.reference.row_count for block in members})

    return threads.map_items(decode_group, split_blocks(blocks, GROUP_BYTES))


def split_blocks(blocks: Sequence[Block], byte_count: int) -> list[list[Block]]:
    """Return consecutive parts whose stored size is about byte_count."""
    parts, offset = dict[int, list[Block]](), 0
    for block in blocks:
        parts.setdefault(offset // byte_count, []).append(block)
        offset += block.reference.location.length
    return list(parts.values())
