"""Tables whose extreme entries classify some rows certify, with true bounds in every round."""

from argparse import Namespace

import msgspec
import numpy as np
import pytest

from benchmarks.hard_inputs import (
    create_objective,
    draw_labels,
    draw_small_columns,
    generate_partial_sentinels,
)
from benchmarks.matrices import convert_to_csr
from benchmarks.sentinel_tables import count_table_rounds
from dualgap.data.column_profile import decode_profile, get_sample
from dualgap.data.matrices import create_rows
from dualgap.data.rows import slice_rows
from dualgap.data.summary import merge_summaries, summarize_rows
from dualgap.errors import FormatVersionError, NotCertifiedError
from dualgap.solver.audit import verify_step
from dualgap.solver.separation import separate_rows
from dualgap.solver.shard import decode_shard_state
from tests.solver.problems import compute_objective, create_simulation
from tests.solver.test_ill_conditioned_columns import solve_precisely

SENTINEL = 999999999.0


def generate_patterns(patterns: dict[str, int], row_count: int = 400):
    """A pattern such as "1101+" names the columns with a sentinel, and the class of its rows."""
    generator = np.random.default_rng(0)
    matrix = draw_small_columns(generator, row_count)
    labels = draw_labels(generator, matrix)
    names = np.repeat([*patterns], [*patterns.values()])
    for row, name in zip(generator.permutation(row_count), names, strict=False):
        matrix[row, [index for index in range(4) if name[index] == "1"]] = SENTINEL
        labels[row] = name[-1] == "+"
    return create_rows(matrix, labels)


def assert_certifies(rows, loss, penalty, fit_intercept, max_round_count):
    objective = create_objective(rows, loss, penalty, fit_intercept)
    reference = compute_objective(rows, objective, *solve_precisely(rows, objective))
    simulation = create_simulation(rows, objective)
    for record in simulation.run_rounds(max_round_count):
        if record.bounds:
            primal = compute_objective(rows, objective, *simulation.get_model(record.base))
            assert record.bounds.dual <= min(reference, primal) and primal <= record.bounds.primal
            assert verify_step(record.base[0], simulation.shards[0], record.step)
    assert record.gap <= 1e-4
    assert simulation.audit_state().mismatches == []
    return simulation.problem


@pytest.mark.parametrize("fit_intercept", [True, False])
@pytest.mark.parametrize(
    ("sentinel", "shares", "overlap", "loss", "penalty"),
    [
        (SENTINEL, (0.9, 0.02), 0.99, "logistic", "l1"),
        (SENTINEL, (0.3, 0.0), 0.9, "hinge", "both"),
        (SENTINEL, (0.3, 0.0), 0.5, "logistic", "l2"),
        (-9999, (0.9, 0.0), 0.9, "logistic", "l1"),
        (SENTINEL, (0.3, 0.0), 1.0, "squared", "l2"),
    ],
)
def test_overlapping_sentinels_certify(sentinel, shares, overlap, loss, penalty, fit_intercept):
    rows = generate_partial_sentinels(1, sentinel, shares, overlap, 400)
    assert_certifies(rows, loss, penalty, fit_intercept, 600)


def test_hinge_loss_certifies_with_one_sentinel_in_each_class():
    """The two rows' losses have a constant sum, and both duals are at their limits."""
    rows = generate_patterns({"1000+": 1, "1000-": 1, "0110+": 1, "0110-": 1})
    assert_certifies(rows, "hinge", "l2", True, 600)


def test_wide_table_with_a_small_shared_sentinel_certifies():
    generator = np.random.default_rng(0)
    matrix = generator.normal(size=(1000, 40))
    labels = draw_labels(generator, matrix)
    matrix[:, ::2] += 40
    matrix[:100, :30] = -999  # The other blocks have no profile.
    rows = create_rows(matrix, labels)
    simulation = create_simulation(rows, create_objective(rows, "logistic", "l2"))
    *_, record = simulation.run_rounds(150)
    assert record.gap <= 1e-4 and simulation.problem.has_pivots


def test_table_too_wide_for_a_sample_certifies_with_a_sentinel_in_one_class(monkeypatch):
    monkeypatch.setattr("dualgap.data.column_profile.MAX_SAMPLED_COLUMN_COUNT", 2)
    rows = generate_patterns({"1000-": 5, "0100+": 5, "0010-": 5})
    assert not summarize_rows(rows).profile.sample
    assert assert_certifies(rows, "logistic", "l2", True, 300).has_outliers


def test_merged_sample_shows_which_rare_patterns_are_separable():
    patterns = {"1111+": 9000, "1111-": 6000, "1101+": 1, "1101-": 1, "1011+": 1, "0111-": 2}
    rows = generate_patterns(patterns, 20_000)
    parts = [summarize_rows(slice_rows(rows, row, row + 500)) for row in range(0, 20_000, 500)]
    summary = merge_summaries([merge_summaries(parts[:9]), *parts[9:]])
    sample, (factor, _) = get_sample(summary), decode_profile(summary)
    assert len(sample.labels) < 100 and sample.counts.sum() == pytest.approx(20_000)
    is_separable = separate_rows(sample, factor, fit_intercept=True).is_separable
    separable_patterns = {tuple(row) for row in sample.values[is_separable] == SENTINEL}
    assert separable_patterns == {(1, 0, 1, 1), (0, 1, 1, 1)}


def test_heavy_tailed_counters_are_not_outliers():
    generator = np.random.default_rng(0)
    factors = generator.normal(size=(20_000, 13))
    rows = create_rows(np.exp(2 + 2 * factors).round(), draw_labels(generator, factors))
    problem = create_simulation(rows, create_objective(rows, "logistic", "l2")).problem
    assert problem.large_columns and not problem.has_outliers and problem.shard_count == 2


def test_warm_start_on_several_shards_keeps_the_offsets_of_outlier_columns():
    rows = generate_patterns({"1000-": 5, "0010-": 5, "0001-": 5})
    objective = create_objective(rows, "logistic", "l2")
    previous = create_simulation(rows, objective)
    *_, cold_record = previous.run_rounds(300)
    matrix = convert_to_csr(rows, 9).toarray()
    matrix[:10, 2:4] += 1
    simulation = create_simulation(create_rows(matrix, rows.labels), objective, previous=previous)
    problem = simulation.problem
    assert problem.is_warm and problem.has_outliers and problem.shard_count == 2
    *_, record = simulation.run_rounds(cold_record.index)
    assert record.gap <= 1e-4


@pytest.mark.parametrize("sentinel", [-9.2e18, 1e29])
def test_shared_sentinel_beyond_float64_fails_with_its_features(sentinel):
    rows = generate_partial_sentinels(1, sentinel, (0.3, 0.1), 1.0, 100)
    simulation = create_simulation(rows, create_objective(rows, "logistic", "l2"), 1)
    with pytest.raises(NotCertifiedError, match=r"features \[0, 1, 2, 3\].*sentinel"):
        list(simulation.run_rounds(4000))


def test_state_whose_weights_an_older_format_derived_differently_is_refused():
    rows = generate_patterns({"1000-": 5})
    simulation = create_simulation(rows, create_objective(rows, "logistic", "l1"))
    list(simulation.run_rounds(3))
    state, *statistics = simulation.shards[0].encode_parts()
    old_state = msgspec.msgpack.encode(msgspec.msgpack.decode(state) | {"format_version": 2})
    with pytest.raises(FormatVersionError, match="train the model again"):
        decode_shard_state(simulation.problem, 0, [old_state, *statistics])


@pytest.mark.parametrize("seed", range(20))
def test_column_whose_unit_changes_in_late_rows_has_no_outliers(seed):
    generator = np.random.default_rng(seed)
    matrix = generator.normal(size=(2400, 2))
    labels = draw_labels(generator, matrix)
    matrix[1680:, 0] *= 1e5
    rows = create_rows(matrix, labels)
    simulation = create_simulation(rows, create_objective(rows, "hinge", "l2"), worker_count=8)
    assert not simulation.problem.has_outliers


def test_job_certifies_although_the_margin_shift_exceeds_its_budget():
    arguments = Namespace(rows=[300, 1000, 4000], columns=[3, 6, 10, 20], max_rounds=3000)
    assert count_table_rounds(arguments, 10786)[1] <= 3000
