"""Random sequences of added and removed blocks."""

from dualgap.data.rows import slice_rows


def generate_block_changes(generator, rows, change_count, id_count, max_added, max_start, sizes):
    """Yield the added blocks, the removed ids, and all blocks after that change."""
    blocks = {}
    for _ in range(change_count):
        removed_share = generator.choice([0.0, 0.1, 0.3, 1.0])
        removed = [block_id for block_id in blocks if generator.random() < removed_share]
        added = {}
        for block_id in generator.integers(0, id_count, generator.integers(0, max_added)).tolist():
            start = generator.integers(0, max_start)
            added[block_id] = slice_rows(rows, start, start + generator.choice(sizes))
        blocks = {key: block for key, block in blocks.items() if key not in removed} | added
        yield added, removed, blocks
