"""A recoded block has the rows of its original, and needs neither a lookup nor an alias."""

import numpy as np
import pytest

from benchmarks import in_process
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, assemble_dictionary
from dualgap.solver.local import chunks, feature_space, pass_runner
from dualgap.solver.local.block_table import (
    BlockSelection,
    PackedBlock,
    Targets,
    create_table,
    list_tiles,
    pack_rows,
)
from dualgap.solver.local.chunks import Visits, create_chunk
from dualgap.solver.local.decoder import decode_chunk
from dualgap.solver.local.numbering import create_hash_table
from dualgap.solver.local.recoding import BlockCopy, Recoder
from tests.solver.decoder_rows import FEATURE_COUNT, generate_rows, read_chunks
from tests.solver.oracles import Reference
from tests.solver.random_jobs import Job, create_data

RANDOM = np.random.default_rng(0)
PRIVATE = np.r_[0, 4 + RANDOM.permutation(FEATURE_COUNT - 4)[:15_000]].astype(np.uint32)
IS_SPREAD = RANDOM.random(len(PRIVATE)) < 0.9


def recode_blocks(blocks, dense_features=()):
    order, copies = 1 + PRIVATE[1:].argsort(), list(map(BlockCopy, blocks))
    numbers = np.append(order * IS_SPREAD[order], 0).astype(np.uint32)
    targets = Targets(dense_features, PRIVATE, IS_SPREAD)
    Recoder(targets, create_hash_table(PRIVATE[order]), numbers).recode_blocks(copies)
    return copies, targets


@pytest.mark.parametrize("row_length", [0, 30, 600])
@pytest.mark.parametrize("dense_features", [(), (0, 2)])
def test_recoded_blocks_have_the_same_rows(dense_features, row_length):
    parts = [generate_rows(seed, count, row_length) for seed, count in enumerate([300, 1, 33, 64])]
    large = assemble_dictionary([2.5], [0, 2], 4 + RANDOM.permutation(FEATURE_COUNT // 2))
    blocks = list(map(pack_rows, parts, [large, large, EMPTY_DICTIONARY, None]))
    copies, targets = recode_blocks(blocks, dense_features)
    assert all(block.is_recoded for block in copies)
    selection, results = list(map(BlockSelection, range(len(blocks)))), []
    for table in (create_table(items, selection, targets) for items in (blocks, copies)):
        results.append(read_chunks(table, Visits(list_tiles(table.first_rows)), PRIVATE, selection))
    (_, expected_fields, expected), (_, fields, matrix) = results
    assert np.array_equal(fields, expected_fields) and (matrix != expected).nnz == 0


def test_only_features_that_are_not_spread_remain_shared():
    copies, targets = recode_blocks([pack_rows(generate_rows(0, 200), EMPTY_DICTIONARY)])
    table = create_table(copies, [BlockSelection(0)], targets)
    decode_chunk(table, Visits(list_tiles(table.first_rows)), 0, chunk := create_chunk(table))
    private_count, shared_count, _ = chunk.ends[:, chunk.status[chunks.ROW_COUNT]]
    assert private_count > shared_count > 0
    assert not np.isin(chunk.shared[:shared_count], PRIVATE[1:][IS_SPREAD[1:]]).any()


def test_block_with_a_binary_code_of_a_dense_feature_is_not_recoded():
    dictionary = assemble_dictionary([], [], np.arange(100))
    (block,), _ = recode_blocks([pack_rows(generate_rows(0, 100), dictionary)], (1,))
    assert not block.is_recoded


def test_corrupt_tile_is_not_recoded():
    packed = pack_rows(generate_rows(0, 70, 5))
    content = np.frombuffer(bytearray(packed.content), np.uint8)
    block = PackedBlock(content.data, packed.dictionary)
    for index in range(block.tile_offsets[0], block.tile_offsets[-1], 7):
        content[index] ^= 16
        assert not recode_blocks([block])[0][0].is_recoded, f"index={index}"
        content[index] ^= 16
    assert recode_blocks([block])[0][0].is_recoded


@pytest.mark.parametrize(("thread_count", "l1"), [(1, 0), (4, 0), (4, 0.1)])
def test_sums_are_exact_on_recoded_blocks_that_move(monkeypatch, thread_count, l1):
    def record_call(settings, table, *arguments):
        flags.append((table.blocks["identity_count"] > table.blocks["target_count"]).all())
        return visit_tiles(settings, table, *arguments)

    def pack_blocks(blocks, _):
        return {key: pack_rows(rows, create_codes(key)) for key, rows in blocks.items()}

    def create_codes(seed):
        features = 20 + np.random.default_rng(seed).permutation(4000)[:2000]
        return assemble_dictionary([], np.arange(20), features)

    flags, visit_tiles = [], pass_runner.visit_tiles
    monkeypatch.setattr(pass_runner, "visit_tiles", record_call)
    monkeypatch.setattr(in_process, "pack_blocks", pack_blocks)
    monkeypatch.setattr(feature_space, "_MIN_UNCACHED_BYTE_COUNT", 0)
    monkeypatch.setattr(feature_space, "_MAX_REMOVED_FRACTION", 1.0)
    data = create_data("logistic", ["weights"], row_count=40_000, column_count=5000)
    job = Job(data, "logistic", l1, worker_count=2, thread_count=thread_count, gap=1e-12)
    job.run_round()
    for _ in range(3):
        job.run_round()
        Reference(job).check_sums(job.head)
        first, second = job.assignment
        job.assign_blocks([[*first[1:], second[0]], [*second[1:], first[0]]])
    assert flags and all(flags)
