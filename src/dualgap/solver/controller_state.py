"""The controller's part of a job's committed state."""

import msgspec

from dualgap.solver.anderson import Anderson
from dualgap.solver.mixing import Mixing, adapt_tuning
from dualgap.solver.parameters import InterceptFeedback, NewRowShift, StartingFit
from dualgap.solver.precision import Precision
from dualgap.solver.problem import Problem
from dualgap.solver.radial_step import RadialStep
from dualgap.solver.safeguard import Safeguard
from dualgap.solver.scaling import get_mixed_tuning, get_tuning
from dualgap.solver.tuning import Tuning


class ControllerState(msgspec.Struct, frozen=True):
    """step_count counts solve steps. The rho scales are set when the sweep completes.

    residual_imbalance, is_residual_stalled and is_finishing (see rho.py) need evaluated blocks.
    safety_factor is that of StepParameters for the anchored method.
    friction_factor estimates by how much H_j overstates the curvature of nearly separable rows.
    hessian_share is that of Metric, outside the schedules of opening.py.
    is_mixed selects get_mixed_tuning, and is set when the sweep completes.
    While is_opening, the next step is one of the opening; see opening.py.
    repetition_count counts its repeated steps, which step_count omits.
    """

    step_count: int = 0
    rho_scale: float = 0.0
    initial_rho_scale: float = 0.0
    residual_imbalance: float = 0.0
    is_residual_stalled: bool = False
    is_finishing: bool = False
    safety_factor: float = 1.0
    friction_factor: float = 1.0
    precision: Precision = Precision()
    safeguard: Safeguard = Safeguard()
    feedback: InterceptFeedback = InterceptFeedback()
    is_opening: bool = False
    new_row_shift: NewRowShift = NewRowShift()
    starting_fit: StartingFit = StartingFit()
    mixing: Mixing = Mixing()
    repetition_count: int = 0
    outlier_shift: float = 0.0
    radial_step: RadialStep = RadialStep()
    anderson: Anderson = Anderson()
    hessian_share: float = 0.0
    is_mixed: bool = False


def get_acceleration(problem: Problem, controller: ControllerState) -> float:
    if problem.method == "cocoa+" or controller.safeguard.is_fallback:
        return 0.0
    return controller.safeguard.acceleration


def get_step_tuning(problem: Problem, controller: ControllerState) -> Tuning:
    tuning = get_mixed_tuning(problem) if controller.is_mixed else get_tuning(problem)
    return adapt_tuning(controller.mixing, tuning)
