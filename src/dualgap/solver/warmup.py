"""Loads the machine code of every kernel that nodes use, by training on a few rows."""

import numpy as np
from msgspec.structs import replace

from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.summary import summarize_rows
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.local.block_table import BlockSelection, Targets, create_table, pack_rows
from dualgap.solver.local.feature_space import FeatureSpace
from dualgap.solver.local.integer_repair import choose_dual_changes
from dualgap.solver.local.model import ModelPayloads
from dualgap.solver.local.pass_runner import PassRows
from dualgap.solver.local.ranked_copies import create_ranked_copies
from dualgap.solver.local.scans import UNSET_DUAL
from dualgap.solver.local.worker_solver import StepInput, WorkerSolver
from dualgap.solver.method.frequent_columns import count_frequent_columns
from dualgap.solver.parameters import IntegerRepair
from dualgap.solver.problem import create_problem
from dualgap.solver.shard.state import PARTS, create_shard_state, decode_shard_state
from dualgap.solver.steps import complete_step, create_solver_state, decide_step, plan_step


def load_kernels() -> None:
    """Otherwise a node compiles or loads them during its first round."""
    offsets, indices = np.arange(3), np.arange(2, dtype=np.int32)
    rows = Rows(offsets, indices, offsets, indices + 2, np.full(2, 0.5), np.arange(2.0), np.ones(2))
    summary = replace(summarize_rows(rows), dense_columns=())
    problem = create_problem(Objective("logistic", 0.1, 0.1, True), "anchored", 1e-9, summary, 4, 1)
    solver, state = WorkerSolver(Threads()), create_solver_state(problem)
    block, selection = pack_rows(rows), [BlockSelection(0)]
    solver.add_blocks({0: block})
    shard = create_shard_state(problem, 0, np.zeros(0, np.int64), np.zeros(0))
    duals = np.full(2, UNSET_DUAL)
    for _ in range(2):
        parameters = replace(plan_step(problem, state), measures_gram=True)
        payloads = [ModelPayloads(*shard.parts[:2])]
        step = StepInput(problem, parameters, payloads, selection, duals)
        if parameters.is_statistics:
            result = solver.compute_statistics(step, never_expire)
            duals = np.asarray(result.duals)
        else:
            solver.evaluate_blocks(step, never_expire)
            shifts = bytes(4 * count_frequent_columns(problem))
            passes = replace(parameters.passes, revisit_fraction=1.0)
            step = step._replace(parameters=replace(parameters, drift_shifts=shifts, passes=passes))
            solver.prepare_step(step, None)
            result = solver.encode_updates(solver.solve_step(step, None, 0, never_expire))
        total = shard.create_update_sum()
        total.add_update(result.updates[0], 1)
        sums = shard.add_updates(total)
        reduction = shard.reduce_updates(sums, parameters.proximal, 0.0, None)
        decision = decide_step(problem, state, parameters, [result.report], [reduction], True)
        shard = shard.apply_step(sums, parameters.proximal, decision.step)
        state = complete_step(problem, decision, [shard.summary])
    pass_rows = PassRows(selection, [block], create_table([block], selection, Targets(())))
    repair, generator = IntegerRepair(0, (0,), (0.0,)), np.random.default_rng(0)
    choose_dual_changes(problem, repair, pass_rows, duals, generator)
    space = FeatureSpace((), Threads(2))
    space.add_blocks({0: block})
    space.create_table(selection, 2)
    create_ranked_copies(space.blocks, space.numbering, (), space.threads)
    decode_shard_state(problem, 0, list(map(shard.encode_part, PARTS)))
