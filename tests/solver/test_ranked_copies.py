"""Jobs on ranked copies of their blocks have the results of jobs on the blocks themselves."""

import itertools
import mmap

import numpy as np
import pytest
from scipy import sparse

from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY, create_dictionary
from dualgap.solver.kernels.threads import ONE_THREAD, Threads
from dualgap.solver.local import feature_space, pass_runner, ranked_copies
from dualgap.solver.local.block_table import BlockSelection, PackedBlock, pack_rows
from dualgap.solver.local.feature_space import FeatureSpace
from dualgap.solver.local.numbering import create_hash_table
from dualgap.solver.local.rank_shifts import create_shifts, shift_ranks
from dualgap.solver.local.ranked_copies import RankedCopies
from tests.solver.decoder_rows import generate_rows
from tests.solver.hourly_logs import create_hourly_job, generate_hour
from tests.solver.oracles import Reference
from tests.solver.random_jobs import Job, create_data


@pytest.fixture
def has_ranks(monkeypatch):
    """For each kernel call of a pass, whether it read copies. Every numbering gets them."""
    flags, visit_tiles = [], pass_runner.visit_tiles

    def record_call(settings, table, *arguments):
        flags.append(table.has_ranks)
        return visit_tiles(settings, table, *arguments)

    monkeypatch.setattr(feature_space, "_MIN_UNCACHED_BYTE_COUNT", 0)
    monkeypatch.setattr(ranked_copies, "_GROUP_BYTE_COUNT", 2**16)
    monkeypatch.setattr(pass_runner, "visit_tiles", record_call)
    return flags


@pytest.mark.parametrize("l1", [0, 0.1])
def test_copies_give_the_same_model(has_ranks, monkeypatch, l1):
    data, models = create_data("logistic", row_count=5000, column_count=20_000), []
    for byte_count in (0, 2**40):
        monkeypatch.setattr(feature_space, "_MIN_UNCACHED_BYTE_COUNT", byte_count)
        list((job := Job(data, "logistic", l1)).run_rounds(4))
        models.append((job.get_model()[0].tobytes(), job.evaluate_gap()))
        assert set(has_ranks) == {byte_count == 0}
        has_ranks.clear()
    assert models[0] == models[1]


def test_sums_are_exact_while_threads_share_coded_features_and_blocks_move(has_ranks):
    data = create_data("logistic", ["weights"], row_count=40_000, column_count=5000)
    job, flags = Job(data, "logistic", worker_count=2, thread_count=4, gap=1e-12), []
    job.run_round()
    for number in range(7):
        if number == 1:
            first, second = job.assignment
            job.assign_blocks([first[1:], [*second, first[0]]])
        job.run_round()
        Reference(job).check_sums(job.head)
        flags += set(has_ranks)
        has_ranks.clear()
    assert flags == [True] * 7


def create_space(dense_features, block):
    space = FeatureSpace(dense_features, Threads())
    space.add_blocks({0: block})
    space.update_numberings()
    return space


@pytest.mark.parametrize("dense_features", [(), (9,)])
def test_uncoded_entry_of_a_dense_feature_is_never_ranked(has_ranks, dense_features):
    space = create_space(dense_features, pack_rows(generate_rows(0, 100), EMPTY_DICTIONARY))
    space.copy_blocks()
    assert space.create_table([BlockSelection(0)]).has_ranks == (not dense_features)


def test_corrupt_tile_is_not_copied():
    def is_copied():
        copies = RankedCopies((), space.threads)
        copies.update_blocks(space.blocks, space.numbering)
        return bool(copies.blocks)

    packed = pack_rows(generate_rows(0, 70, 5))
    content = np.frombuffer(bytearray(packed.content), np.uint8)
    space = create_space((), PackedBlock(content.data, packed.dictionary))
    assert is_copied()
    for index in range(64, len(content)):
        content[index] ^= 16
        assert not is_copied(), f"index={index}"
        content[index] ^= 16


def create_random_block(seed, row_count=200, feature_count=2**22):
    features = np.random.default_rng(seed).integers(feature_count, size=9 * row_count)
    matrix = sparse.csr_array((np.ones(len(features)), features, 9 * np.arange(row_count + 1)))
    rows = create_rows(matrix, np.zeros(row_count))
    return pack_rows(rows, EMPTY_DICTIONARY)


def list_contents(copies):
    return {key: bytes(block.content) for key, block in copies.blocks.items()}


@pytest.mark.parametrize("feature_count", [2**17, 2**21, 2**30])
def test_copies_follow_a_sliding_window_in_bounded_memory(has_ranks, monkeypatch, feature_count):
    """The numbering is a bitmap, changes its kind, or is a hash table."""
    monkeypatch.setattr(ranked_copies, "HUGE_PAGE_SIZE", mmap.PAGESIZE)
    monkeypatch.setattr(ranked_copies, "_SEGMENT_BYTE_COUNT", 2**15)
    monkeypatch.setattr(ranked_copies, "_PART_TILE_COUNT", 2)
    space, generator = FeatureSpace((), Threads(2)), np.random.default_rng(0)
    copies, segment_counts = RankedCopies((), space.threads), []
    for key in range(120):
        space.add_blocks({key: create_random_block(key, generator.integers(1, 200), feature_count)})
        if len(space.blocks) > 20:
            removed = [generator.choice(list(space.blocks)[:3])]
            space.remove_blocks(removed)
            copies.remove_blocks(removed)
        space.update_numberings(keeps_features=True)
        copies.update_blocks(space.blocks, space.numbering)
        (expected := RankedCopies((), space.threads)).update_blocks(space.blocks, space.numbering)
        assert copies.blocks.keys() == space.blocks.keys()
        assert list_contents(copies) == list_contents(expected)
        segment_counts.append((len(copies._segments), len(expected._segments)))
    counts, expected_counts = zip(*segment_counts, strict=True)
    assert max(counts) <= max(expected_counts) + 1


@pytest.mark.parametrize("added_count", [1, 50, 3000, 100_000])
@pytest.mark.parametrize("spread", [1, 100])
def test_shifted_ranks_are_those_of_the_larger_numbering(added_count, spread):
    """With spread=1, many features are inserted before one rank, and after the last one."""
    generator = np.random.default_rng(0)
    old = np.unique(generator.integers(2**24, size=5000, dtype=np.uint32))
    starts = generator.choice([0, old[700], old[-1]], added_count)
    added = starts + generator.integers(spread * added_count, size=added_count)
    new, ranks = np.union1d(old, added).astype(np.uint32), np.arange(len(old), dtype=np.uint32)
    shifts = create_shifts(create_hash_table(old), create_hash_table(new), ONE_THREAD)
    shift_ranks(shifts, ranks, len(ranks))
    assert (new[ranks] == old).all()


def test_corrupt_copy_does_not_get_a_valid_checksum_from_a_shift(has_ranks):
    space = create_space((), create_random_block(0))
    assert space.copy_blocks()
    content = space._copies.blocks[0].content
    content[len(content) // 2] ^= 1
    space.add_blocks({1: create_random_block(1)})
    assert not space.create_table([BlockSelection(0)]).has_ranks


def run_refreshes(hour_count, dictionary=None):
    """Yield each job of a sliding window, after its passes. Hours have their own dictionaries
    by default."""
    hours, blocks, options = {}, {}, {}
    for hour in range(20 + hour_count):
        hours[hour] = generate_hour(hour, 150)
        blocks[hour] = pack_rows(hours[hour], dictionary)
        hours.pop(hour - 20, None)
        if len(hours) == 20:
            job = create_hourly_job(dict(hours), {key: blocks[key] for key in hours}, **options)
            if options:
                job.solvers = options["previous"].solvers
                job.assign_blocks(job.assignment)
            assert list(job.run_rounds(50))[-1].is_certified
            options = {"previous": job}
            yield job


def test_refreshes_copy_only_their_added_blocks_and_give_the_same_models(has_ranks, monkeypatch):
    def record_blocks(blocks):
        copied_counts.append(len(set(blocks := list(blocks))))
        unmap_blocks(blocks)

    dictionary = create_dictionary(generate_hour(0, 150))
    copied_counts, unmap_blocks = [], ranked_copies.unmap_blocks
    monkeypatch.setattr(ranked_copies, "unmap_blocks", record_blocks)
    models = [job.get_model()[0].tobytes() for job in run_refreshes(4, dictionary)]
    assert set(has_ranks) == {True} and sum(copied_counts) == 20 + 4
    monkeypatch.setattr(feature_space, "_MIN_UNCACHED_BYTE_COUNT", 2**40)
    assert [job.get_model()[0].tobytes() for job in run_refreshes(4, dictionary)] == models


def test_idle_time_spares_refreshes_a_new_numbering(has_ranks):
    reset_counts = [1]
    for job in run_refreshes(12):
        (solver,) = job.solvers
        assert solver._space.reset_count == reset_counts[-1]
        solver.use_idle_time(lambda: False)
        assert not solver.has_idle_work()
        reset_counts.append(solver._space.reset_count)
    assert set(has_ranks) == {True} and 3 <= reset_counts[-1] <= 5


@pytest.mark.parametrize(("idle_call_count", "is_copied"), [(0, False), (2, False), (15, True)])
def test_idle_copies_are_abandoned_only_in_their_first_half(
    has_ranks, monkeypatch, idle_call_count, is_copied
):
    monkeypatch.setattr(ranked_copies, "_GROUP_BYTE_COUNT", 1)
    (solver,), calls = next(run_refreshes(0)).solvers, itertools.count()
    solver.release_memory()
    solver.use_idle_time(lambda: next(calls) >= idle_call_count)
    assert solver._space.create_table([BlockSelection(0)]).has_ranks == is_copied
    assert solver.has_idle_work() != is_copied
