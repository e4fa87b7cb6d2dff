"""Builds the evaluations of rounds."""

import numpy as np
from msgspec.structs import replace

from dualgap.model.objective import Objective
from dualgap.rows.matrices import create_rows
from dualgap.rows.summary import summarize_rows
from dualgap.solver.parameters import ColumnSummary
from dualgap.solver.problem import create_problem
from dualgap.solver.steps import create_solver_state
from dualgap.training.evaluation import Evaluation
from tests.protocol.builders import BASE


def create_evaluation(penalty=0.0):
    summary = summarize_rows(create_rows(np.ones((7, 1)), np.arange(7) % 2))
    problem = create_problem(
        Objective("logistic", 0.0, 0.1, False), "anchored", 1e-4, summary, 1, 1
    )
    state = replace(create_solver_state(problem), sparse_summary=ColumnSummary(penalty))
    return Evaluation(BASE, problem, state, 3)
