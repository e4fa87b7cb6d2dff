"""The factor sigma_kj by which worker k multiplies its own change of v_j.

S_j / S_kj is safe even if all rows take equal steps. In classification, few rows take large steps.
If the share p of the duals changes, a changing row meets p * S_j of feature j in all changing rows,
and p * S_kj on its own worker, besides its own M_j:

    sigma_kj = (S_j + offset * M_j) / (S_kj + offset * M_j),   offset = (1 / p - 1) * mean weight

This lengthens the steps on rare features. Tuning enlarges the offset for unequal steps. It is an
estimate, so the safeguard scales it down.
"""

from collections.abc import Sequence

from dualgap.kernels import compile_kernel
from dualgap.solver.model_function import decode_magnitude, decode_scale
from dualgap.solver.parameters import WorkerReport
from dualgap.solver.problem import Problem
from dualgap.solver.tuning import Tuning


def choose_scale_offset(problem: Problem, tuning: Tuning, reports: Sequence[WorkerReport]) -> float:
    """Return the offset for the step after the solve step that gave reports."""
    row_count = sum(report.processed_row_count for report in reports)
    changed_count = max(1, sum(report.changed_row_count + 1 for report in reports))
    offset = tuning.min_scale_offset + tuning.scale_offset_factor * (row_count / changed_count - 1)
    # This limit keeps the factors of dense columns safe when almost no dual has changed.
    max_offset = row_count / max(1, len(reports)) - 1
    return max(0.0, min(offset, max_offset)) * problem.weight_sum / problem.row_count


@compile_kernel(forceinline=True)
def compute_safety_factor(code: int, local_code: int, offset: float) -> float:
    shift = offset * decode_magnitude(code)
    return max(1.0, (decode_scale(code) + shift) / max(decode_scale(local_code) + shift, 1e-100))
