"""scikit-learn estimators. docs/python.md describes their parameters and attributes."""

import math
import warnings
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import KW_ONLY, dataclass, field
from numbers import Integral, Real
from typing import Any, ClassVar, Self

import numpy as np

from dualgap.client.client import AnyPath, Client
from dualgap.client.estimator_data import Floats, create_canonical_rows
from dualgap.client.estimator_jobs import train_on_rows
from dualgap.client.jobs import get_certified_version
from dualgap.client.temporary_cluster import SharedCluster, TemporaryClient, choose_worker_count
from dualgap.errors import InvalidInputError, NotCertifiedError
from dualgap.model.linear_model import compute_sigmoid
from dualgap.model.losses import Loss

try:
    from sklearn.base import BaseEstimator, ClassifierMixin, RegressorMixin
    from sklearn.exceptions import ConvergenceWarning
    from sklearn.utils import check_array, check_scalar
    from sklearn.utils.class_weight import compute_class_weight
    from sklearn.utils.multiclass import check_classification_targets
    from sklearn.utils.validation import check_is_fitted, validate_data
except ImportError as error:
    raise ImportError("the estimators need `pip install 'dualgap[sklearn]'`") from error

BYTES_PER_NONZERO = 8
_shared_cluster = SharedCluster()


@dataclass(eq=False, repr=False)
class _LinearModel(BaseEstimator, ABC):  # type: ignore[misc]
    _loss: ClassVar[Loss]

    _: KW_ONLY
    fit_intercept: bool = True
    tol: float = 1e-4
    max_iter: int = 1000
    cluster: str | None = None
    workers: int | None = None
    tls_directory: AnyPath | None = None

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.input_tags.sparse = True
        return tags

    def fit(self, X: Any, y: Any, sample_weight: Any = None) -> Self:
        """Train until dual_gap_ <= tol, or warn with ConvergenceWarning after max_iter rounds."""
        check_scalar(self.tol, "tol", Real, min_val=0, include_boundaries="neither")
        check_scalar(self.max_iter, "max_iter", Integral, min_val=1)
        matrix, y = validate_data(self, X, y, accept_sparse="csr", dtype=[np.float64, np.float32])
        labels, weights = self._encode_targets(y, _validate_weights(sample_weight, len(y)))
        rows = create_canonical_rows(matrix, labels, weights)
        l1, l2 = self._compute_penalties(float(rows.weights.sum()))
        with self._open_client(rows.nonzero_count) as client:
            job, model = train_on_rows(
                client,
                rows,
                matrix.shape[1],
                loss=self._loss,
                l1=l1,
                l2=l2,
                fit_intercept=self.fit_intercept,
                gap=self._compute_target_gap(rows.labels, rows.weights),
                max_rounds=self.max_iter,
            )
        self._store_coefficients(model.weights, model.intercept)
        certificate = model.metadata.certificate
        self.dual_gap_ = certificate.gap if certificate else math.inf
        self.n_iter_ = job.round_count
        try:
            get_certified_version(job)
        except NotCertifiedError as error:
            warnings.warn(str(error), ConvergenceWarning, stacklevel=2)
        return self

    @abstractmethod
    def _encode_targets(self, y: Any, weights: Floats) -> tuple[Floats, Floats]:
        """Return numeric labels and the final row weights."""

    @abstractmethod
    def _compute_penalties(self, weight_sum: float) -> tuple[float, float]:
        """Return l1 and l2 in mean-loss units."""

    @abstractmethod
    def _store_coefficients(self, weights: Floats, intercept: float) -> None:
        """Set coef_ and intercept_ with the shapes that scikit-learn uses."""

    def _compute_target_gap(self, labels: Floats, weights: Floats) -> float:
        return self.tol

    def _compute_margins(self, X: Any) -> Floats:
        check_is_fitted(self, "coef_")
        matrix = validate_data(self, X, accept_sparse="csr", dtype=np.float64, reset=False)
        return np.asarray(matrix @ self.coef_.ravel() + self.intercept_)

    @contextmanager
    def _open_client(self, nonzero_count: int) -> Iterator[Client]:
        if self.cluster is not None:
            if self.workers is not None:
                raise InvalidInputError("workers sizes a local cluster and excludes cluster")
            with Client(self.cluster, tls_directory=self.tls_directory) as client:
                yield client
            return
        worker_count = self.workers
        if worker_count is None:
            worker_count = choose_worker_count(BYTES_PER_NONZERO * nonzero_count)
        check_scalar(worker_count, "workers", Integral, min_val=1)
        with (
            _shared_cluster.acquire_cluster(int(worker_count)) as cluster,
            TemporaryClient(cluster) as client,
        ):
            yield client


def _validate_weights(sample_weight: Any, row_count: int) -> Floats:
    if sample_weight is None or isinstance(sample_weight, Real):
        sample_weight = np.full(row_count, 1.0 if sample_weight is None else sample_weight)
    weights: Floats = check_array(
        sample_weight,
        dtype=np.float64,
        ensure_2d=False,
        ensure_non_negative=True,
        input_name="sample_weight",
    )
    if weights.shape != (row_count,):
        raise InvalidInputError(f"sample_weight has shape {weights.shape}, expected ({row_count},)")
    if not weights.any():
        raise InvalidInputError("every sample weight is zero")
    return weights


def _split_penalty(strength: float, l1_ratio: float) -> tuple[float, float]:
    check_scalar(l1_ratio, "l1_ratio", Real, min_val=0, max_val=1)
    return strength * l1_ratio, strength * (1 - l1_ratio)


@dataclass(eq=False, repr=False)
class _BinaryClassifier(ClassifierMixin, _LinearModel):  # type: ignore[misc]
    _: KW_ONLY
    C: float = 1.0
    alpha: float | None = None
    l1_ratio: float = 0.0
    class_weight: dict[Any, float] | str | None = None

    def __sklearn_tags__(self) -> Any:
        tags = super().__sklearn_tags__()
        tags.classifier_tags.multi_class = False
        return tags

    def decision_function(self, X: Any) -> Floats:
        """Return the margins, which are positive for classes_[1]."""
        return self._compute_margins(X)

    def predict(self, X: Any) -> Any:
        is_positive = self._compute_margins(X) > 0
        return self.classes_[is_positive.astype(np.intp)]

    def _encode_targets(self, y: Any, weights: Floats) -> tuple[Floats, Floats]:
        check_classification_targets(y)
        classes, indices = np.unique(y, return_inverse=True)
        if len(classes) > 2:
            raise InvalidInputError(
                f"Only binary classification is supported. y has {len(classes)} classes; "
                "use sklearn.multiclass.OneVsRestClassifier"
            )
        class_sums = np.bincount(indices, weights)
        if np.count_nonzero(class_sums) < 2:
            raise InvalidInputError("y has only one class with a positive weight; expected 2")
        factors = compute_class_weight(
            self.class_weight, classes=classes, y=y, sample_weight=weights
        )
        self.classes_ = classes
        return indices.astype(np.float64), _validate_weights(weights * factors[indices], len(y))

    def _compute_penalties(self, weight_sum: float) -> tuple[float, float]:
        if self.alpha is not None and self.C != 1:
            raise InvalidInputError(f"alpha={self.alpha} means C=1/alpha; omit C={self.C}")
        name, value = ("C", self.C) if self.alpha is None else ("alpha", self.alpha)
        check_scalar(value, name, Real, min_val=0, max_val=math.inf, include_boundaries="neither")
        alpha = 1 / self.C if self.alpha is None else self.alpha
        return _split_penalty(alpha / weight_sum, self.l1_ratio)

    def _store_coefficients(self, weights: Floats, intercept: float) -> None:
        self.coef_ = weights[np.newaxis]
        self.intercept_ = np.array([intercept])


class LogisticRegression(_BinaryClassifier):
    """Minimizes C * sum of logistic losses + l1_ratio * |w|_1 + (1 - l1_ratio) * |w|^2 / 2.

    alpha is 1 / C, as in scikit-learn 1.10. Give at most one of them.
    """

    _loss = "logistic"

    def predict_proba(self, X: Any) -> Floats:
        margins = self._compute_margins(X)
        return compute_sigmoid(np.column_stack([-margins, margins]))

    def predict_log_proba(self, X: Any) -> Floats:
        margins = self._compute_margins(X)
        return np.asarray(-np.logaddexp(0, np.column_stack([margins, -margins])))


class LinearSVC(_BinaryClassifier):
    """Minimizes C * sum of hinge losses + l1_ratio * |w|_1 + (1 - l1_ratio) * |w|^2 / 2.

    scikit-learn's LinearSVC defaults to the squared hinge, and penalizes the intercept.
    """

    _loss = "hinge"


@dataclass(eq=False, repr=False)
class _Regressor(RegressorMixin, _LinearModel):  # type: ignore[misc]
    _loss = "squared"
    alpha: float = 1.0

    def predict(self, X: Any) -> Floats:
        return self._compute_margins(X)

    def _encode_targets(self, y: Any, weights: Floats) -> tuple[Floats, Floats]:
        return np.asarray(y, np.float64), weights

    def _compute_penalties(self, weight_sum: float) -> tuple[float, float]:
        check_scalar(self.alpha, "alpha", Real, min_val=0, include_boundaries="neither")
        return _split_penalty(self.alpha, self.l1_ratio)

    def _compute_target_gap(self, labels: Floats, weights: Floats) -> float:
        """With targets of small variance, even the constant model would be within tol."""
        mean = np.average(labels, weights=weights) if self.fit_intercept else 0.0
        variance = float(np.average(np.square(labels - mean), weights=weights))
        return self.tol * min(1.0, variance) if np.ptp(labels) > 0 else self.tol

    def _store_coefficients(self, weights: Floats, intercept: float) -> None:
        self.coef_ = weights
        self.intercept_ = intercept


@dataclass(eq=False, repr=False)
class ElasticNet(_Regressor):
    """Minimizes MSE / 2 + alpha * (l1_ratio * |w|_1 + (1 - l1_ratio) * |w|^2 / 2)."""

    l1_ratio: float = field(default=0.5, kw_only=True)


class Lasso(_Regressor):
    """Minimizes MSE / 2 + alpha * |w|_1."""

    l1_ratio = 1.0
