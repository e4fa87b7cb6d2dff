"""A shard's part of Anderson acceleration (see anderson.py): its snapshots of past models.

A history has the shape (snapshot, vector, element), oldest first. The differences of consecutive
snapshots are the directions of the subspace.
"""

import numpy as np

from dualgap.solver.anchor import Anchor
from dualgap.solver.arrays import Buffer, Codes, Floats
from dualgap.solver.centering import VirtualRowSums
from dualgap.solver.codecs import decode_floats, encode_floats
from dualgap.solver.model_function import compute_column_metric
from dualgap.solver.parameters import Metric, SubspaceTerms
from dualgap.solver.pivots import PivotSolution

# The solver's weights, the user's weights (see pivots.py), and v.
_VECTOR_COUNT = 3
EMPTY_HISTORY: Floats = np.empty((0, _VECTOR_COUNT, 0))


def append_snapshot(history: Floats, weights: Floats, sums: VirtualRowSums) -> Floats:
    """A snapshot must satisfy the virtual rows, or their duals turn its error into a slope."""
    snapshot = np.array([weights, weights, sums.shared])
    if solution := sums.pivot_solution:
        snapshot[:2, solution.elements] = solution.solver_weights, solution.user_weights
    return np.array([*history, snapshot])


def decode_history(buffer: Buffer, element_count: int) -> Floats:
    return decode_floats(buffer).reshape(-1, _VECTOR_COUNT, element_count)


def measure_subspace(
    metric: Metric,
    codes: Codes,
    has_intercept: bool,
    solution: PivotSolution | None,
    history: Floats,
) -> SubspaceTerms:
    """-v is the gradient of the loss, up to the error that the row residual measures."""
    steps, user_steps, shared_steps = np.diff(history, axis=0).transpose(1, 0, 2)
    _, weights, shared = history[-1]
    user_steps[:, : int(has_intercept)] = 0.0
    moved = np.flatnonzero(user_steps.any(axis=0) & (metric.l1 > 0))
    # With another l1_j than the steps between them, the shifts would never let a job converge.
    overrides = solution.l1_by_element if solution else {}
    l1 = [
        overrides.get(element) or compute_column_metric(metric, codes[element], False).l1
        for element in moved.tolist()
    ]
    l1_terms = np.vstack([weights, user_steps])[:, moved] * l1
    return SubspaceTerms(
        gradient=encode_floats(metric.l2 * user_steps @ weights - steps @ shared),
        hessian=encode_floats(
            (metric.l2 * user_steps @ user_steps.T - steps @ shared_steps.T).ravel()
        ),
        l1_terms=encode_floats(l1_terms.T.ravel()),
    )


def shift_anchor(anchor: Anchor, history: Floats, coefficients: tuple[float, ...]) -> Anchor:
    """Move the last solution too, so that momentum does not repeat the shift.

    Audits replay this, so the sum has a fixed order.
    """
    shift = np.zeros(len(anchor.center))
    for coefficient, step in zip(coefficients, np.diff(history[:, 0], axis=0), strict=True):
        shift += coefficient * step
    return anchor._replace(center=anchor.center + shift, solution=anchor.solution + shift)
