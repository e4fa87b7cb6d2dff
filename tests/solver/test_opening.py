"""The scheduled first steps of a logistic job on few workers."""

import pytest

from benchmarks.simulation import Simulation, generate_partitions, split_partitions
from dualgap.data.generator import GeneratorSettings
from dualgap.data.objective import Objective
from dualgap.solver import local_problem, opening
from dualgap.solver.audit import verify_step
from dualgap.solver.parameters import AnchorMode
from dualgap.solver.shard import decode_shard_state

ROW_COUNT, WORKER_COUNT = 200_000, 4


@pytest.fixture(scope="module")
def partitions():
    return generate_partitions(GeneratorSettings(ROW_COUNT, ROW_COUNT // 80, 8))


def create_simulation(partitions, blocks_per_worker=160, loss="logistic", **options):
    blocks = split_partitions(partitions, blocks_per_worker * WORKER_COUNT)
    objective = Objective(loss, 0.0, 10 / ROW_COUNT, True)
    return Simulation(blocks, objective, WORKER_COUNT, shard_count=2, **options)


def test_opening_saves_rounds_and_passes_the_audit(partitions, monkeypatch):
    simulation = create_simulation(partitions)
    for record in simulation.run_rounds(15):
        if not record.parameters.is_sweep:
            base = decode_shard_state(simulation.problem, 0, record.base[0].encode_parts())
            assert verify_step(base, simulation.shards[0], record.step)
    assert record.gap <= 1e-4
    assert simulation.audit_state().mismatches == []
    monkeypatch.setattr(opening, "MAX_OPENING_WORKER_COUNT", 0)
    assert len(list(create_simulation(partitions).run_rounds(15))) >= record.index + 2


def test_adaptive_controller_continues_after_the_opening(partitions):
    records = list(create_simulation(partitions, target_gap=1e-7).run_rounds(100))
    modes = [record.step.mode for record in records]
    step_count = len(opening.OPENING_STEPS)
    assert set(modes[:step_count]) == {AnchorMode.RESTART}
    assert set(modes[step_count:]) == {AnchorMode.EXTRAPOLATE}
    assert records[-1].gap <= 1e-7


@pytest.mark.parametrize("complete_round_count", range(1, 6))
def test_absent_worker_repeats_the_step_from_the_previous_solution(
    partitions, complete_round_count
):
    simulation = create_simulation(partitions)
    list(simulation.run_rounds(complete_round_count))
    record = simulation.run_round(absent={1})
    assert simulation.controller.is_opening
    assert simulation.controller.step_count == complete_round_count - 1
    for base, shard in zip(record.base, simulation.shards, strict=True):
        assert (shard.anchor.solution == base.anchor.solution).all()
        assert verify_step(base, shard, record.step)
    undisturbed_count = len(list(create_simulation(partitions).run_rounds(15)))
    assert list(simulation.run_rounds(25))[-1].index <= undisturbed_count + 2


@pytest.mark.parametrize("complete_round_count", [1, 4])
def test_long_absence_ends_the_opening(partitions, complete_round_count):
    simulation = create_simulation(partitions)
    list(simulation.run_rounds(complete_round_count))
    for _ in range(opening.MAX_REPETITION_COUNT + 1):
        assert simulation.run_round(absent={1}).step.mode == AnchorMode.ROLL_BACK
    assert not simulation.controller.is_opening
    assert list(simulation.run_rounds(25))[-1].gap <= 1e-4


def test_opening_follows_a_sweep_of_two_rounds(partitions):
    expected_count = len(list(create_simulation(partitions).run_rounds(15)))
    simulation = create_simulation(partitions)
    simulation.run_round(absent={0})
    simulation.run_round(absent=range(1, WORKER_COUNT))
    assert simulation.controller.is_opening
    assert list(simulation.run_rounds(expected_count - 1))[-1].gap <= 1e-4


def test_interrupted_passes_cost_one_round_and_pass_the_audit(partitions, monkeypatch):
    monkeypatch.setattr(local_problem, "_NONZEROS_PER_POLL", 200_000)
    blocks = split_partitions(partitions, 160 * 16)
    objective = Objective("logistic", 0.0, 10 / ROW_COUNT, True)
    undisturbed_count = len(list(Simulation(blocks, objective, 16).run_rounds(15)))
    simulation = Simulation(blocks, objective, 16, shard_count=2)
    simulation.run_round()
    for worker_index in range(5):
        record = simulation.run_round(slow={worker_index})
        for index, (base, shard) in enumerate(zip(record.base, simulation.shards, strict=True)):
            stored = decode_shard_state(simulation.problem, index, shard.encode_parts())
            assert verify_step(base, stored, record.step)
            stored.skipped_shares[0] += 1
            assert not verify_step(base, stored, record.step)
    assert list(simulation.run_rounds(15))[-1].index <= undisturbed_count + 1
    assert simulation.audit_state().mismatches == []


@pytest.mark.parametrize(("slow_count", "expected_step_count"), [(1, 6), (2, 5), (3, 4), (6, 3)])
def test_third_step_is_repeated_if_a_worker_skips_two_passes(
    partitions, slow_count, expected_step_count
):
    simulation = create_simulation(partitions)
    simulation.run_round()
    for index in range(6):
        simulation.run_round(slow={0} if index < slow_count else ())
    assert simulation.controller.step_count == expected_step_count
    assert list(simulation.run_rounds(25))[-1].gap <= 1e-4


@pytest.mark.parametrize(
    "options", [{"blocks_per_worker": 64}, {"loss": "hinge"}, {"method": "cocoa+"}], ids=str
)
def test_other_jobs_have_no_opening(partitions, options):
    assert create_simulation(partitions, **options).run_round().step.mode == AnchorMode.EXTRAPOLATE
