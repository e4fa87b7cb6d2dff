"""The committed column sums must equal a recomputation from the committed duals, bit for bit."""

from fractions import Fraction

import msgspec
import numpy as np
import pytest
from scipy import sparse

from dualgap.errors import FormatVersionError
from dualgap.model.objective import LOSSES
from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.solver.controller import rules
from dualgap.solver.exchange.updates import encode_changes
from dualgap.solver.kernels.limb_tables import MISSING, LimbTable, create_empty_table
from dualgap.solver.local import feature_space, pass_runner
from dualgap.solver.local.block_table import pack_rows
from dualgap.solver.parameters import DualRepair
from dualgap.solver.shard.encoding import FORMAT_VERSION, decode_shard_state
from dualgap.solver.shard.state import MODEL_PART
from dualgap.solver.shard.updates import DualSum
from tests.solver.oracles import Reference
from tests.solver.random_jobs import TRAITS, Data, Job, create_data


def check_rounds(job, round_count, run_round=None):
    reference = Reference(job)
    while round_count:
        (run_round or job.run_round)()
        if job.head.state.is_model:
            reference.check_sums(job.head)
            round_count -= 1


@pytest.mark.parametrize("trait", TRAITS)
@pytest.mark.parametrize("loss", LOSSES)
def test_sums_are_exact_on_unusual_rows(loss, trait):
    check_rounds(Job(create_data(loss, [trait], column_count=300), loss, 0.1, 0.1), 3)


def test_change_of_a_feature_without_a_column_is_refused():
    binary = LimbTable(np.zeros(1, np.uint32), [np.zeros(1, np.int64)])
    total, ranks = DualSum(binary, create_empty_table(2)), np.array([0, MISSING], np.uint32)
    total.add_changes(encode_changes(np.array([5, 0]), [[]]), ranks, ranks[:0], 1)
    assert total.binary.tolist() == [5]
    with pytest.raises(ValueError, match="no column"):
        total.add_changes(encode_changes(np.array([0, 1]), [[]]), ranks, ranks[:0], 1)


def test_features_of_rates_with_tiny_weights_have_columns(monkeypatch):
    """Decay gives some rows dual limits of one unit, and a REPAIR step has a quantum of 1."""
    monkeypatch.setattr(rules, "convert_quantum", lambda *_: 1)
    indices = np.arange(1000)
    labels = np.where(indices % 2, indices % 10 == 1, 0.5)
    weights = np.where(indices % 2, 1.0, 2.0 ** np.linspace(-50, -44, len(indices)))
    rows = create_rows(sparse.eye_array(len(indices), format="csr"), labels, weights)
    job = Job(Data({0: rows}, len(indices), {0: (1.0, 1.0)}), "logistic", worker_count=1, gap=1e-12)
    check_rounds(job, 3)
    assert (abs(job.head.duals[0]) == 1).any()


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_sums_are_exact_after_threaded_passes(loss, is_shuffled, monkeypatch):
    # Few features are private, so the threads contend for shared records and slots.
    monkeypatch.setattr(feature_space, "MAX_PRIVATE_COUNT", 50)
    monkeypatch.setattr(pass_runner, "_MIN_UNSHUFFLED_ROW_COUNT", 10**6 * is_shuffled)
    data = create_data(loss, ["weights"], row_count=60_000, column_count=1000)
    job = Job(data, loss, worker_count=1, thread_count=4, gap=1e-12)
    check_rounds(job, 3)
    assert job.run_round().reports[0].thread_count == 4


@pytest.mark.parametrize("loss", LOSSES)
def test_sums_are_exact_with_moved_blocks_and_absent_and_slow_workers(loss):
    data = create_data(loss, ["sampling"], row_count=30_000, column_count=300)
    job, random = Job(data, loss, thread_count=2, gap=1e-12), np.random.default_rng(1)
    assert not job.run_round(slow=[0]).base.state.is_model and not job.head.state.is_model
    check_rounds(job, 8, lambda: job.run_faulty_round(random))
    reports = job.run_round(absent=[1], slow=[0]).reports
    assert 0 < reports[0].processed_row_count < reports[0].row_count
    Reference(job).check_sums(job.head)


@pytest.mark.parametrize("l1", [0, 0.1])
def test_sums_are_exact_for_blocks_with_different_dictionaries(l1):
    data = create_data("logistic", ["weights", "base_margins", "sampling"], column_count=300)
    job = Job(data, "logistic", l1, worker_count=1)
    for key, dictionary in zip(data.blocks, [None, EMPTY_DICTIONARY] * 4, strict=False):
        job.packed_blocks[key] = pack_rows(data.blocks[key], dictionary)
    job.assign_blocks([[]])
    job.assign_blocks([list(data.blocks)])
    check_rounds(job, 3)
    record = job.run_round()
    value = Reference(job).compute_value(*job.get_sparse_model(record.base))
    assert record.bounds.primal == pytest.approx(float(value))


@pytest.mark.parametrize("shard_count", [2, 3])
@pytest.mark.parametrize("loss", LOSSES)
def test_sums_of_a_moving_window_equal_a_recomputation(loss, shard_count):
    data = create_data(loss, ["weights", "sampling"], row_count=1200, column_count=2000)
    job, random = Job(data.select_blocks(range(8)), loss), np.random.default_rng(0)
    check_rounds(job, 3)
    for start in (1, 4):
        is_same_layout = shard_count == job.problem.shard_count
        window = data.select_blocks(range(start, start + 8))
        job = Job(window, loss, shard_count=shard_count, thread_count=2, previous=job)
        assert job.problem.keeps_sums == is_same_layout
        check_rounds(job, 3, lambda job=job: job.run_faulty_round(random))


@pytest.mark.parametrize("trait", ["weights", "large_values"])
def test_v_is_within_its_stated_error_of_the_rational_sum(trait):
    job = Job(create_data("logistic", [trait], column_count=300), "logistic", shard_count=1)
    list(job.run_rounds(3))
    reference, (shard,) = Reference(job), job.head.shards
    duals = np.concatenate([job.head.duals[key] for key in job.data.blocks]).astype(object)
    values, errors = shard.sums.repair_dual_aggregate(DualRepair())
    assert np.count_nonzero(values) > 100
    for feature, value, error in zip(shard.sums.binary.indices, values, errors, strict=True):
        column = reference.matrix @ (reference.features == feature)
        total = sum(Fraction(column[row]) * duals[row] for row in np.flatnonzero(column))
        assert abs(total * Fraction(job.problem.scales.dual_unit) - Fraction(value)) <= error


@pytest.mark.parametrize("loss", ["logistic", "hinge", "squared"])
@pytest.mark.parametrize("trait", ["weights", "large_values", "empty_rows"])
def test_job_continues_identically_from_stored_shards(trait, loss):
    data = create_data(loss, [trait], row_count=30_000, column_count=300)
    first, second = (Job(data, loss, 1, 1, shard_count=3) for _ in range(2))
    for job in (first, second):  # Incomplete statistics are never stored.
        job.run_round(slow=[0])
    for slow in ([], [], [1], [], []):
        for job in (first, second):
            job.run_round(slow=slow)
        shards = [
            decode_shard_state(job.problem, item.index, item.parts) for item in job.head.shards
        ]
        second.head = second.head._replace(shards=shards)
        for expected, actual in zip(first.head.shards, shards, strict=True):
            assert actual.parts == expected.parts
            assert np.array_equal(actual.anchor, expected.anchor)
            assert np.array_equal(actual.model[1:], expected.model[1:])
            assert np.array_equal(actual.sums.binary.limbs, expected.sums.binary.limbs)
            assert actual.summary == expected.summary
            assert actual.weights.tobytes() == expected.weights.tobytes()


def test_shard_with_another_format_version_is_refused():
    job = Job(create_data("logistic"), "logistic")
    job.run_round()
    parts = list(job.head.shards[0].parts)
    fields = msgspec.msgpack.decode(parts[MODEL_PART]) | {"format_version": FORMAT_VERSION + 1}
    parts[MODEL_PART] = msgspec.msgpack.encode(fields)
    with pytest.raises(FormatVersionError, match=f"format version {FORMAT_VERSION + 1}"):
        decode_shard_state(job.problem, 0, parts)


def test_statistics_of_a_few_new_blocks_number_only_their_features():
    data = create_data("logistic", ["weights"], row_count=1200, column_count=2000)
    previous = Job(data.select_blocks(range(11)), "logistic", worker_count=1)
    check_rounds(previous, 3)
    feature_count = previous.solvers[0].count_features()
    job = Job(data.select_blocks(range(1, 12)), "logistic", worker_count=1, previous=previous)
    assert job.problem.keeps_sums and job.run_round().parameters.is_statistics
    assert job.solvers[0].count_features() == feature_count
    check_rounds(job, 3)
    assert job.solvers[0].count_features() > feature_count
