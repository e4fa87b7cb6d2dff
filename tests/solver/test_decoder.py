"""A chunk has exactly the rows that were encoded, and no content makes the decoder misbehave."""

import dataclasses
import mmap

import numpy as np
import pytest

from benchmarks.matrices import convert_to_csr
from dualgap.rows.decay import Decay
from dualgap.rows.packed.arrays import copy_with_checksum
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, assemble_dictionary, create_dictionary
from dualgap.rows.packed.layout import HEADER_SIZE
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.solver.local import chunks
from dualgap.solver.local.block_table import (
    SHARED,
    BlockSelection,
    CorruptBlockError,
    PackedBlock,
    Targets,
    create_table,
    list_tiles,
    pack_rows,
)
from dualgap.solver.local.chunks import Visits, check_chunk, create_chunk
from dualgap.solver.local.decoder import decode_chunk, list_uncoded_items
from tests.rows.sections import read_offsets
from tests.solver.decoder_rows import FEATURE_COUNT, generate_rows, read_chunks


@pytest.mark.parametrize("order", ["sequential", "masked", "shuffled"])
@pytest.mark.parametrize("dense_features", [(), (0, 1, 2, 3), (1, 3, 7, 40, 4103, 9000)])
def test_chunks_have_the_encoded_rows(dense_features, order):
    random = np.random.default_rng(0)
    parts = [generate_rows(seed, count) for seed, count in enumerate([1000, 1, 33, 700, 64])]
    large = assemble_dictionary([2.5], [0, 2], 4 + random.permutation(FEATURE_COUNT // 2))
    common = create_dictionary(parts[0])
    blocks = list(map(pack_rows, parts, [common, common, EMPTY_DICTIONARY, large, None]))
    selection = [BlockSelection(key, (1.0 + key, 0.5), False, 0.25 * key) for key in range(5)]
    private = np.r_[0, random.permutation(FEATURE_COUNT)[:15_000]].astype(np.uint32)
    targets = Targets(dense_features, private, random.random(len(private)) < 0.9)
    table = create_table(blocks, selection, targets)
    visits, expected_positions = Visits(list_tiles(table.first_rows)), np.arange(1798)
    if order == "masked":
        expected_positions = np.flatnonzero(random.random(1798) < 0.4)
        tiles, masks = chunks.select_rows(table, expected_positions)
        starts = random.permutation(np.flatnonzero(np.diff(tiles, prepend=-1)))
        masks = [masks[tiles == tiles[start]].sum() for start in starts]
        visits = Visits(tiles[starts], np.array(masks, np.uint32))

    positions, fields, matrix = read_chunks(table, visits, private, selection, order == "shuffled")

    assert np.array_equal(np.sort(positions), expected_positions)
    assert (np.diff(positions) > 0).all() == (order == "sequential")
    rows, keys = concatenate_rows(parts), table.first_rows.searchsorted(positions, "right") - 1
    expected = convert_to_csr(rows, FEATURE_COUNT)[positions]
    dense = expected[:, list(dense_features)].toarray()
    expected = expected.multiply(~np.isin(np.arange(FEATURE_COUNT), dense_features)).tocsr()
    assert (matrix != expected).nnz == 0
    assert np.array_equal(fields[chunks.DENSE_VALUES :], dense.T)
    assert np.array_equal(fields[chunks.ENTRY_COUNTS], (expected != 0).sum(axis=1))
    assert np.array_equal(fields[chunks.LABELS], rows.labels[positions])
    assert np.array_equal(fields[chunks.WEIGHTS], rows.weights[positions])
    assert np.array_equal(fields[chunks.OFFSETS], rows.base_margins[positions] + 0.25 * keys)
    assert np.array_equal(fields[chunks.NEGATIVE_SCALES], 1.0 + keys)
    assert (fields[chunks.POSITIVE_SCALES] == 0.5).all()


def test_chunk_of_long_rows_has_fewer_tiles(monkeypatch):
    monkeypatch.setattr(chunks, "_MAX_ENTRY_COUNT", 1)
    rows, selection = generate_rows(0, 200, 3000), [BlockSelection(0)]
    blocks = [pack_rows(rows)]
    table = create_table(blocks, selection, Targets(()))
    visits = Visits(list_tiles(table.first_rows))
    assert decode_chunk(table, visits, 0, create_chunk(table)) == 1
    _, _, matrix = read_chunks(table, visits, np.zeros(1), selection)
    assert (matrix != convert_to_csr(rows, FEATURE_COUNT)).nnz == 0


def test_rows_have_the_selected_label_and_the_factors_of_their_intervals():
    random = np.random.default_rng(0)
    times, labels = 3600 * random.integers(-2, 5, 100), random.normal(size=(2, 100))
    rows = dataclasses.replace(generate_rows(0, 100), times=times, extra_labels=tuple(labels))
    packed, decay = pack_rows(rows), Decay(0, 7200, 3 * 3600)
    blocks = [packed, PackedBlock(packed.content, packed.dictionary, label_index=2)]
    selection = [BlockSelection(0), BlockSelection(0, (3.0, 1.0), decay=decay)]
    table = create_table(blocks, selection, Targets((0,)))
    _, fields, _ = read_chunks(table, Visits(list_tiles(table.first_rows)), np.zeros(1), selection)
    factors = decay.compute_factors(times)
    assert 0 in factors
    assert np.array_equal(fields[chunks.LABELS], np.r_[rows.labels, labels[1]])
    assert np.array_equal(fields[chunks.NEGATIVE_SCALES], np.r_[np.ones(100), 3 * factors])
    assert np.array_equal(fields[chunks.POSITIVE_SCALES], np.r_[np.ones(100), factors])


def create_writable_block(rows):
    packed = pack_rows(rows)
    content = np.frombuffer(mmap.mmap(-1, len(packed.content)), np.uint8)
    content[:] = np.frombuffer(packed.content, np.uint8)
    return PackedBlock(content.data, packed.dictionary), content


def test_every_changed_byte_after_the_header_is_detected():
    block, content = create_writable_block(generate_rows(0, 70, 5))
    selection, random = [BlockSelection(7)], np.random.default_rng(0)
    table = create_table([block], selection, Targets((0, 1)))
    visits = Visits(list_tiles(table.first_rows))
    # The decoder reads the block's copy of the offsets.
    offsets = block.tile_offsets.view(np.uint8)
    for index in range(HEADER_SIZE, len(content)):
        # The three low bits of the last offset locate no word.
        bit = 1 << random.integers(3 * (index == HEADER_SIZE + 12), 8)
        is_offset = index < HEADER_SIZE + len(offsets)
        array, position = (offsets, index - HEADER_SIZE) if is_offset else (content, index)
        array[position] ^= bit
        decode_chunk(table, visits, 0, chunk := create_chunk(table))
        array[position] ^= bit
        with pytest.raises(CorruptBlockError, match="key=7"):
            check_chunk(chunk, selection)


def add_guards(array, guards):
    """Return a copy of array within a larger one, whose other bytes are appended to guards."""
    memory = np.full(array.nbytes + 2 * 2**14, 0xA5, np.uint8)
    guards += [memory[: 2**14], memory[-(2**14) :]]
    copy = memory[2**14 : -(2**14)].view(array.dtype).reshape(array.shape)
    copy[...] = array
    return copy


@pytest.mark.parametrize("dense_features", [(), (0, 2, 9, 700)])
def test_arbitrary_content_with_a_valid_checksum_stays_in_bounds(dense_features):
    block, content = create_writable_block(generate_rows(1, 256, 10))
    private, selection = np.r_[0, block.dictionary.features[::2]], [BlockSelection(0)]
    table = create_table([block], selection, Targets(dense_features, private.astype(np.uint32)))
    chunk, guards, random = create_chunk(table), [], np.random.default_rng(0)
    *arrays, capacity = chunk.buffers
    buffers = chunks.TileBuffers(*(add_guards(item, guards) for item in arrays), capacity)
    chunk = chunks.Chunk(*(add_guards(item, guards) for item in chunk[:-1]), buffers)
    # A read beyond the targets would give one that the assertions reject.
    table = table._replace(targets=add_guards(table.targets, []))
    original, offsets = content.copy(), read_offsets(block.content, block.header).tolist()
    visits, copy, outcomes = Visits(list_tiles(table.first_rows)), content.copy(), set()
    for _ in range(5000):
        content[:], chunk.status[:], tile = original, 0, int(random.integers(8))
        start, stop = offsets[tile : tile + 2]
        indices = random.integers(start + 8, stop, random.choice([1, 3, 50]))
        content[indices] = random.choice([0, 1, 31, 63, 255, random.integers(256)], len(indices))
        seed = np.uint64((block.header.seed + tile) % 2**64).view(np.int64)
        content[start : start + 8].view(np.int64)[0] = copy_with_checksum(
            copy.ctypes.data, block.address + start + 8, (stop - start) // 8 - 1, seed
        )
        stop, shared_count, _ = list_uncoded_items(table, visits, 0, chunk)
        assert stop == 8 and chunk.shared[:shared_count].max(initial=0) < 2**30
        chunk.status[:] = 0
        assert decode_chunk(table, visits, 0, chunk) == 8
        outcomes.add(count := chunk.status[chunks.ROW_COUNT])
        assert bool(count) != bool(chunk.status[chunks.CORRUPT_BLOCK])
        private_end, shared_end, valued_end = chunk.ends[:, count]
        assert chunk.private[:private_end].max(initial=0) < len(private)
        assert chunk.shared[:shared_end].max(initial=0) < 2**30
        assert 0xA5A5A5A5 - SHARED not in chunk.shared[:shared_end]
        valued = chunk.valued[:valued_end]
        assert ((valued < len(private)) | (valued >> 30 == 2)).all()
    assert outcomes == {0, 256}
    assert all((guard == 0xA5).all() for guard in guards)
