"""What the solver needs to know about a loss, apart from the kernels of kernels.py."""

import abc
from typing import ClassVar, NamedTuple

from dualgap.model.losses import Loss
from dualgap.rows.summary import RowSummary
from dualgap.solver.parameters import DualRepair

ClassLabels = tuple[float, float]


class ConstantModel(NamedTuple):
    """The best model without features. Problem describes the fields."""

    mean_label: float
    margin: float
    loss: float
    curvature: float
    loss_with_offsets: float


class LossDefinition(abc.ABC):
    name: ClassVar[Loss]
    # The first argument of the functions in kernels.py.
    code: ClassVar[int]
    # Whether the derivative is continuous, and whether the second derivative is constant.
    is_smooth: ClassVar[bool] = True
    is_quadratic: ClassVar[bool] = False
    # A bound, in multiples of EPSILON, on the error of one row's loss or dual term that is not
    # relative to the term.
    row_error: ClassVar[int]

    @abc.abstractmethod
    def find_class_labels(self, summary: RowSummary) -> ClassLabels | None:
        """summary must be that of the stored rows, without any factor of the weights."""

    @abc.abstractmethod
    def fit_constant_model(
        self, summary: RowSummary, class_labels: ClassLabels | None, has_intercept: bool
    ) -> ConstantModel: ...

    @abc.abstractmethod
    def compute_starting_margin(self, mean_label: float) -> float:
        """Return the margin that cold duals fit in a job without an intercept."""

    @abc.abstractmethod
    def bound_duals(self, summary: RowSummary, constant_margin: float) -> tuple[float, float]:
        """Return bounds on a dual per unit of row weight, and on a base margin in the kernels."""

    @abc.abstractmethod
    def estimate_slope(self, mean_loss: float) -> float:
        """Return the root mean square of the loss's derivative at mean_loss, or a bound on it."""

    @abc.abstractmethod
    def choose_intercept_repair(
        self, dual_sum: float, upper_sum: float, lower_sum: float
    ) -> DualRepair:
        """Return the repair that makes the duals sum to 0. lower_sum is of the negated limits."""

    @abc.abstractmethod
    def bound_repairable_sum(self, upper_sum: float, lower_sum: float) -> float:
        """Return the largest |dual_sum| that a repair can cancel with either sign."""
