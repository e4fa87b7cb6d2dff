"""Load the machine code of every kernel that nodes use, by training on two rows."""

import numpy as np

from dualgap.data.blocks import decode_block, encode_block
from dualgap.data.objective import Objective
from dualgap.data.rows import Rows
from dualgap.data.summary import summarize_rows
from dualgap.solver.anchor import measure_shared_movement
from dualgap.solver.controller import decide_step, plan_step
from dualgap.solver.controller_state import ControllerState
from dualgap.solver.evaluation import SUM_COUNT
from dualgap.solver.feature_lists import decode_feature_list
from dualgap.solver.local_matrix import LocalMatrix
from dualgap.solver.local_problem import LocalProblem
from dualgap.solver.model_function import compute_column_metric
from dualgap.solver.outliers import bound_margin_errors, sum_clipped_squares
from dualgap.solver.problem import create_problem
from dualgap.solver.shard import create_shard_state, decode_shard_state
from dualgap.solver.skipped_shares import compute_skipped_shares
from dualgap.solver.starting_fit import measure_fit
from dualgap.solver.sweep import UNSET_DUAL
from dualgap.solver.updates import UpdateSum


def load_kernels() -> None:
    """Compile or load the kernels, so that processes forked afterwards share them.

    The loss and the penalties are run-time arguments, so one problem covers them all. Feature 2
    is large and centered, and without an intercept that uses the remaining kernels.
    """
    rows = Rows(
        binary_offsets=np.array([0, 1, 2], np.int64),
        binary_indices=np.array([0, 1], np.int32),
        valued_offsets=np.array([0, 1, 2], np.int64),
        valued_indices=np.array([2, 2], np.int32),
        values=np.array([5e4, 3e4]),
        labels=np.array([0.0, 1.0]),
        weights=np.ones(2),
    )
    objective = Objective("logistic", l1=0.0, l2=1.0, fit_intercept=False)
    problem = create_problem(objective, "anchored", 1e-4, summarize_rows(rows), 3, 1, None)
    local = LocalProblem(problem)
    local.change_blocks({0: decode_block(encode_block(rows))}, ())
    features = decode_feature_list(problem, 0, local.feature_lists[0])
    controller, shard = ControllerState(), create_shard_state(problem, 0, None)
    duals = np.full(rows.row_count, UNSET_DUAL, np.int64)
    for _ in ("sweep", "solve"):
        summaries = [shard.summary]
        parameters = plan_step(problem, controller, summaries, 1)
        result = local.run_step(parameters, duals, None, 0, lambda _: False)
        total = UpdateSum(problem, 0, parameters)
        total.add_update(features, result.updates[0], 1)
        reductions = [shard.reduce_updates(parameters, total)]
        sums = np.zeros(SUM_COUNT)
        controller, step = decide_step(
            problem, controller, parameters, summaries, [], reductions, sums, 0, True, 1
        )
        previous = shard
        shard = decode_shard_state(problem, 0, shard.apply_step(total, step).encode_parts())
        local.apply_model(0, shard.encode_model(features, previous))
        duals = duals if result.duals is None else result.duals
    local.evaluate_blocks(parameters, duals, [0])
    empty_matrix, slots = LocalMatrix(problem).matrix, np.zeros(0, np.uint16)
    bound_margin_errors(problem, empty_matrix, slots, np.zeros(2))
    sum_clipped_squares(problem, empty_matrix, slots, np.zeros(0))
    measure_fit(problem, np.zeros(2), rows.labels, rows.weights, duals > 0)
    compute_column_metric(shard.metric, shard.codes[0], False)
    compute_skipped_shares(shard.codes, shard.codes, 1.0)
    measure_shared_movement(shard.metric, shard.codes, False, np.zeros(0))
