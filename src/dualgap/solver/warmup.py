"""Loads the machine code of every kernel that nodes use, by training on a few rows."""

import numpy as np
from msgspec.structs import replace

from dualgap.model.objective import Objective
from dualgap.model.shard_layout import ShardLayout
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.summary import summarize_rows
from dualgap.solver.dense.algebra import solve_system
from dualgap.solver.exchange.direct import DirectExchange
from dualgap.solver.exchange.feature_sets import compare_sets, create_feature_set
from dualgap.solver.exchange.model_source import host_state
from dualgap.solver.exchange.narrow_integers import narrow_integers
from dualgap.solver.exchange.set_cache import AnnouncedSet, create_numbering
from dualgap.solver.kernels.reusable_memory import ReusableMemory
from dualgap.solver.kernels.threads import ONE_THREAD, Threads
from dualgap.solver.local.batches import create_batch, create_row_settings
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.local.block_table import BlockSelection, Targets, create_table, pack_rows
from dualgap.solver.local.chunks import Visits, create_chunk
from dualgap.solver.local.compact_duals import compact_duals
from dualgap.solver.local.coordinate_pass import DenseModel, PassSettings
from dualgap.solver.local.feature_space import FeatureSpace, ScanWeights
from dualgap.solver.local.integer_repair import choose_dual_changes
from dualgap.solver.local.numbering import EMPTY_NUMBERING, Numbering, move_rows
from dualgap.solver.local.pass_runner import PassRows, PassRunner
from dualgap.solver.local.rank_shifts import create_shifts
from dualgap.solver.local.ranked_copies import RankedCopies
from dualgap.solver.local.recoding import Recoder
from dualgap.solver.local.records import create_records
from dualgap.solver.local.scans import EVALUATION, UNSET_DUAL, Limbs, Scan, ThreadSums, scan_tiles
from dualgap.solver.local.shard_features import divide_numbering
from dualgap.solver.local.worker_solver import StepInput, WorkerSolver
from dualgap.solver.newton.shift import NewtonSolver
from dualgap.solver.parameters import DualRepair, IntegerRepair
from dualgap.solver.problem import Problem, create_problem
from dualgap.solver.shard.encoding import decode_shard_state
from dualgap.solver.shard.state import create_shard_state
from dualgap.solver.shard.transition import add_updates
from dualgap.solver.steps import complete_step, create_solver_state, decide_step, plan_step

_NO_VISITS = Visits(np.zeros(0, np.int64))


def load_kernels() -> None:
    """Otherwise a node compiles or loads them during its first round."""
    load_block_kernels()
    load_round_kernels()


def load_block_kernels() -> None:
    """Load the kernels that call neither scan_tiles nor visit_tiles, and need no shard."""
    rows, problem = _create_example()
    block, selection = pack_rows(rows), [BlockSelection(0)]
    space = FeatureSpace((), Threads(2))
    space.add_blocks({0: block})
    space.create_table(selection, 2)
    old, new = Numbering(np.array([1, 1 << 32]), 1), Numbering(np.array([3, 2 << 32]), 2)
    move_rows(np.zeros(2), old, new, space.record_memory)
    recoder = Recoder(Targets(()), EMPTY_NUMBERING, np.zeros(1, np.uint32))
    RankedCopies((), space.threads).update_blocks(space.blocks, space.numbering, recoder)
    create_shifts(old, new, space.threads)
    pass_rows = PassRows(selection, [block], create_table([block], selection, Targets(())))
    repair, generator = IntegerRepair(0, (0,), (0.0,)), np.random.default_rng(0)
    choose_dual_changes(problem, repair, pass_rows, np.zeros(2, np.int64), generator)
    space.collect_weights(lambda store_part: [store_part(space.slot_ranks[:1], np.full(1, 0.1))])
    _load_set_kernels()
    solve_system(np.eye(1), np.ones(1))


def _load_set_kernels() -> None:
    """Load the kernels for a bitmap of features, for a changed set and for large values."""
    layout, positions = ShardLayout(1, 0), np.arange(2, dtype=np.uint32)
    for features in (positions, positions * np.uint32(2**20)):
        divide_numbering(create_numbering(features), layout)(0)
    old, new = (create_feature_set(item, positions[:0]) for item in (positions[:1], positions))
    change, announcement = compare_sets(old, new)
    change.move_values(np.zeros(1))
    AnnouncedSet(announcement, AnnouncedSet(old.announce_positions()))
    narrow_integers(np.full(2, 2**20)).take_values(positions)


def load_round_kernels() -> None:
    rows, problem = _create_example()
    solver, state = WorkerSolver(Threads()), create_solver_state(problem)
    solver.add_blocks({0: pack_rows(rows)})
    shard = create_shard_state(problem, 0, np.zeros(0, np.int64), np.zeros(0))
    selection, duals = [BlockSelection(0)], np.full(2, UNSET_DUAL)
    hosted, exchange = host_state(shard), DirectExchange()
    newton = NewtonSolver(problem)
    for _ in range(2):
        parameters = replace(plan_step(problem, state, newton), measures_gram=True)
        (features,), _ = solver.list_feature_sets(problem)
        exchange.pull_model(hosted, features, is_temporary=True).compute_weights()
        models = [exchange.pull_model(hosted, features)]
        step = StepInput(problem, parameters, models, selection, duals)
        if parameters.is_statistics:
            result = solver.compute_statistics(step, never_expire)
            duals = np.asarray(compact_duals(np.asarray(result.duals), ONE_THREAD))
        else:
            solver.evaluate_blocks(step, never_expire)
            shifts = bytes(len(parameters.frequent_features))
            passes = replace(parameters.passes, revisit_fraction=1.0)
            step = step._replace(parameters=replace(parameters, drift_shifts=shifts, passes=passes))
            solver.prepare_step(step, None)
            result = solver.encode_updates(solver.solve_step(step, None, 0, never_expire))
            result = solver.add_curvature(step, result)
        total = shard.create_update_sum()
        exchange.add_update(hosted, total, result.updates[0])
        transition = add_updates(shard, total, parameters.proximal)
        reduction = transition.reduce_updates(0.0, None, state.frequent_features)
        decision = decide_step(
            problem, state, parameters, [result.report], [reduction], True, None, newton
        )
        shard = transition.apply_step(decision.step)
        state, hosted = complete_step(problem, decision, [shard.summary]), host_state(shard, hosted)
    decode_shard_state(problem, 0, shard.parts)


def load_scan_kernel() -> None:
    """Load only scan_tiles, by calling it without rows."""
    table, vector, matrix = create_table([], [], Targets(())), np.zeros(0), np.zeros((0, 0))
    settings = create_row_settings(_create_example()[1])
    scan = Scan(
        EVALUATION, settings, table, EMPTY_NUMBERING, EMPTY_NUMBERING, vector, ScanWeights()
    )
    sums = ThreadSums(vector, vector, matrix, matrix.astype(np.int64), Limbs(), matrix)
    scan_tiles(scan, _NO_VISITS, 1.0, create_chunk(table), *create_batch(0), sums)


def load_pass_kernel() -> None:
    """Load only visit_tiles, by calling it without rows."""
    _, problem = _create_example()
    terms = 1.0, 1.0, 1.0, problem.scales.sparse, DualRepair(1.0, 0.0, 0.0)
    settings = PassSettings(create_row_settings(problem), False, False, *terms)
    rows, duals = PassRows([], [], create_table([], [], Targets(()))), np.zeros(0, np.int64)
    model = DenseModel(np.zeros(1), np.eye(1), np.zeros(1), 1.0, np.zeros((1, 2)))
    records = create_records(EMPTY_NUMBERING, EMPTY_NUMBERING, 1, False, ReusableMemory(ONE_THREAD))
    generator = np.random.default_rng(0)
    runner = PassRunner(ONE_THREAD, 1, settings, rows, duals, model, records, generator)
    runner.change_duals(_NO_VISITS, np.zeros(0))


def _create_example() -> tuple[Rows, Problem]:
    offsets, indices = np.arange(3), np.arange(2, dtype=np.int32)
    rows = Rows(offsets, indices, offsets, indices + 2, np.full(2, 0.5), np.arange(2.0), np.ones(2))
    summary = replace(summarize_rows(rows), dense_columns=())
    objective = Objective("logistic", 0.1, 0.1, True)
    return rows, create_problem(objective, "anchored", 1e-9, summary, 4, 1)
