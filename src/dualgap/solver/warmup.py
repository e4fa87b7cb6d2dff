"""Loads the machine code of every kernel that nodes use, by training on a few rows."""

import numpy as np
from msgspec.structs import replace

from dualgap.data.blocks import decode_block, encode_block
from dualgap.data.objective import Objective
from dualgap.data.rows import Rows
from dualgap.data.summary import summarize_rows
from dualgap.solver.in_process import InProcessJob
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.local.worker_solver import WorkerSolver
from dualgap.solver.problem import create_problem
from dualgap.solver.shard.state import PARTS, decode_shard_state
from dualgap.solver.steps import plan_step


def load_kernels() -> None:
    """Otherwise a node compiles or loads them during its first round."""
    offsets, indices = np.arange(3), np.arange(2, dtype=np.int32)
    rows = Rows(offsets, indices, offsets, indices + 2, np.full(2, 0.5), np.arange(2.0), np.ones(2))
    blocks = {0: decode_block(encode_block(rows))}
    summary = replace(summarize_rows(rows), dense_columns=())
    problem = create_problem(Objective("logistic", 0.1, 0.1, True), "anchored", 1e-9, summary, 4, 1)
    job = InProcessJob(problem, blocks, [[0]])
    for _ in range(3):
        job.run_round()
    decode_shard_state(problem, 0, list(map(job.head.shards[0].encode_part, PARTS)))
    step = job.create_input(0, replace(plan_step(problem, job.head.state), measures_gram=True))
    solver: WorkerSolver = job.solvers[0]
    solver.evaluate_blocks(step, never_expire)
    solver.prepare_step(step, None)
    solver.solve_step(step, None, 0, never_expire)
