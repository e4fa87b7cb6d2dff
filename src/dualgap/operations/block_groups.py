"""Decodes stored blocks in groups, because a call for each small block would cost more."""

from collections.abc import Iterable, Sequence

from dualgap.rows.sampling import correct_rows
from dualgap.rows.sparse_rows import Rows, concatenate_rows
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.fingerprints import compute_decoded_fingerprints
from dualgap.solver.local.matrix import BlockGroup
from dualgap.storage.stored_blocks import StoredBlock, decode_stored_blocks
from dualgap.training.manifest import Block

GROUP_BYTES = 2**20
# A scan of a dataset reads batches of this size, which bounds its memory.
SCAN_BATCH_SIZE = 2_000_000


def decode_groups(
    blocks: Sequence[Block], buffers: Sequence[StoredBlock], threads: Threads
) -> list[BlockGroup]:
    contents = {block.key: buffer for block, buffer in zip(blocks, buffers, strict=True)}

    def decode_group(members: list[Block]) -> BlockGroup:
        rows = decode_stored_blocks([contents[block.key] for block in members])
        keys = [block.key for block in members]
        row_counts = [block.reference.row_count for block in members]
        columns = row_counts, compute_decoded_fingerprints(rows, row_counts)
        return BlockGroup(rows, *(dict(zip(keys, column, strict=True)) for column in columns))

    return threads.map_items(decode_group, split_blocks(blocks, GROUP_BYTES))


def split_blocks(blocks: Sequence[Block], byte_count: int) -> list[list[Block]]:
    """Return consecutive parts whose stored size is about byte_count."""
    parts, offset = dict[int, list[Block]](), 0
    for block in blocks:
        parts.setdefault(offset // byte_count, []).append(block)
        offset += block.reference.location.length
    return list(parts.values())


def measure_block(block: Block) -> int:
    """Return a size that is proportional to the memory and time that the block's rows take."""
    return block.reference.nonzero_count + 8 * block.reference.row_count


def batch_blocks(blocks: Iterable[Block], batch_size: int = SCAN_BATCH_SIZE) -> list[list[Block]]:
    """Split blocks in order. Each batch ends with the block that makes it reach batch_size."""
    batches: list[list[Block]] = []
    size = batch_size
    for block in blocks:
        if size >= batch_size:
            batches.append([])
            size = 0
        batches[-1].append(block)
        size += measure_block(block)
    return batches


def decode_batch(
    blocks: Sequence[Block],
    contents: Sequence[StoredBlock],
    class_labels: tuple[float, float] | None,
) -> Rows:
    """Decode blocks, and weight their negatives by the inverse of their sampling rates."""
    parts = [decode_stored_blocks([content]) for content in contents]
    for index, block in enumerate(blocks):
        if class_labels is not None and block.negative_sampling_rate != 1:
            parts[index] = correct_rows(parts[index], class_labels, block.negative_sampling_rate)
    return concatenate_rows(parts)
