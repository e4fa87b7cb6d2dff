"""Groups blocks so that a scan of a dataset needs few calls and bounded memory."""

from collections.abc import Iterable, Sequence

from dualgap.data.blocks import decode_block
from dualgap.data.rows import Rows, concatenate_rows
from dualgap.data.sampling import correct_rows
from dualgap.protocol.manifest import Block
from dualgap.storage.digests import Buffer

SCAN_BATCH_SIZE = 2_000_000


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
    blocks: Sequence[Block], contents: Sequence[Buffer], class_labels: tuple[float, float] | None
) -> Rows:
    """Decode blocks, and weight their negatives by the inverse of their sampling rates."""
    parts = list(map(decode_block, contents))
    for index, block in enumerate(blocks):
        if class_labels is not None and block.negative_sampling_rate != 1:
            parts[index] = correct_rows(parts[index], class_labels, block.negative_sampling_rate)
    return concatenate_rows(parts)
