"""Loads the machine code of every kernel that nodes use, by training on a few rows."""

import numpy as np
from msgspec.structs import replace

from dualgap.model.objective import Objective
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.packed.reader import decode_block
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.summary import summarize_rows
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.local.fingerprints import compute_decoded_fingerprints
from dualgap.solver.local.integer_repair import choose_dual_changes
from dualgap.solver.local.matrix import BlockGroup, BlockSelection
from dualgap.solver.local.model import ModelPayloads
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
    solver, state = WorkerSolver((), Threads()), create_solver_state(problem)
    rows, selection = (
        decode_block(encode_block(rows, EMPTY_DICTIONARY), EMPTY_DICTIONARY),
        [BlockSelection(0)],
    )
    (fingerprint,) = compute_decoded_fingerprints(rows, [2])
    solver.add_groups([BlockGroup(rows, {0: 2}, {0: fingerprint})], selection, None)
    solver.verify_state(problem, selection)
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
            step = step._replace(parameters=replace(parameters, drift_shifts=shifts))
            solver.prepare_step(step, None)
            result = solver.encode_updates(solver.solve_step(step, None, 0, never_expire))
        total = shard.create_update_sum()
        total.add_update(result.updates[0], 1)
        sums = shard.add_updates(total)
        reduction = shard.reduce_updates(sums, parameters.proximal, 0.0, None)
        decision = decide_step(problem, state, parameters, [result.report], [reduction], True)
        shard = shard.apply_step(sums, parameters.proximal, decision.step)
        state = complete_step(problem, decision, [shard.summary])
    repair, table = IntegerRepair(0, (0,), (0.0,)), solver.matrix.create_table(selection)
    choose_dual_changes(problem, repair, table, duals, np.random.default_rng(0))
    decode_shard_state(problem, 0, list(map(shard.encode_part, PARTS)))
