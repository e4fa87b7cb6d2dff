"""Jobs on ranked copies of their blocks have the results of jobs on the blocks themselves."""

import itertools

import numpy as np
import pytest

from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local import feature_space, pass_runner, ranked_copies
from dualgap.solver.local.block_table import BlockSelection, PackedBlock, pack_rows
from dualgap.solver.local.feature_space import FeatureSpace
from dualgap.solver.local.ranked_copies import create_ranked_copies
from dualgap.solver.local.worker_solver import WorkerSolver
from tests.solver.decoder_rows import generate_rows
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
    assert flags == [True, False, False, False, False, True, True]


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
    packed = pack_rows(generate_rows(0, 70, 5))
    content = np.frombuffer(bytearray(packed.content), np.uint8)
    space = create_space((), PackedBlock(content.data, packed.dictionary))
    arguments = space.blocks, space.numbering, (), space.threads
    assert create_ranked_copies(*arguments)
    for index in range(64, len(content)):
        content[index] ^= 16
        assert not create_ranked_copies(*arguments), f"index={index}"
        content[index] ^= 16


@pytest.mark.parametrize(("idle_call_count", "is_copied"), [(0, False), (2, False), (15, True)])
def test_idle_copies_are_abandoned_only_in_their_first_half(
    has_ranks, monkeypatch, idle_call_count, is_copied
):
    monkeypatch.setattr(ranked_copies, "_GROUP_BYTE_COUNT", 1)
    solver, calls = WorkerSolver(Threads(), lambda: True), itertools.count()
    solver.add_blocks({key: pack_rows(generate_rows(0, 100)) for key in range(20)})
    solver.number_features(())
    solver.copy_rows(lambda: next(calls) >= idle_call_count)
    assert solver._space.create_table([BlockSelection(0)]).has_ranks == is_copied
