import numpy as np
import pytest
import sklearn.linear_model
import sklearn.svm
from sklearn.base import is_regressor
from sklearn.exceptions import ConvergenceWarning
from sklearn.utils.estimator_checks import parametrize_with_checks

from dualgap import ElasticNet, Lasso, LinearSVC, LogisticRegression
from tests.client.problems import create_problem

EQUIVALENT_ESTIMATORS = [
    (
        LogisticRegression(C=0.3, class_weight="balanced"),
        sklearn.linear_model.LogisticRegression(C=0.3, class_weight="balanced"),
    ),
    (
        LogisticRegression(C=0.1, l1_ratio=0.5),
        sklearn.linear_model.LogisticRegression(C=0.1, l1_ratio=0.5, solver="saga", max_iter=10**5),
    ),
    (
        LogisticRegression(alpha=10, l1_ratio=0.5),
        sklearn.linear_model.LogisticRegression(C=0.1, l1_ratio=0.5, solver="saga", max_iter=10**5),
    ),
    (LinearSVC(C=0.05), sklearn.svm.SVC(C=0.05, kernel="linear")),
    (Lasso(0.05), sklearn.linear_model.Lasso(0.05)),
    (
        ElasticNet(0.05, l1_ratio=0.3, fit_intercept=False),
        sklearn.linear_model.ElasticNet(0.05, l1_ratio=0.3, fit_intercept=False),
    ),
]


@parametrize_with_checks([LogisticRegression(), LinearSVC(), Lasso(), ElasticNet()])
def test_scikit_learn_conventions(estimator, check):
    check(estimator)


@pytest.mark.parametrize(("estimator", "reference"), EQUIVALENT_ESTIMATORS)
def test_parameters_mean_what_they_do_in_scikit_learn(estimator, reference):
    matrix, labels = create_problem(is_regression=is_regressor(estimator))
    weights = np.random.default_rng(0).uniform(0.5, 2, len(labels))
    estimator.set_params(tol=1e-7, max_iter=10_000).fit(matrix, labels, weights)
    reference.set_params(tol=1e-9).fit(matrix.toarray(), labels, sample_weight=weights)
    assert 0 <= estimator.dual_gap_ <= 1e-7
    np.testing.assert_allclose(estimator.coef_, reference.coef_, atol=0.01, strict=True)
    np.testing.assert_allclose(estimator.intercept_, reference.intercept_, atol=0.01)


@pytest.mark.parametrize("parameters", [{"alpha": 2, "C": 2}, {"alpha": 0}, {"alpha": np.inf}])
def test_an_ambiguous_or_invalid_alpha_is_refused(parameters):
    with pytest.raises(ValueError, match="alpha"):
        LogisticRegression(**parameters).fit(*create_problem())


def test_small_targets_are_fitted_accurately():
    matrix, labels = create_problem(is_regression=True)
    expected = Lasso(0.01).fit(matrix, labels).coef_
    np.testing.assert_allclose(
        Lasso(1e-6).fit(matrix, labels / 1e4).coef_ * 1e4, expected, atol=0.1
    )


@pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning")
def test_dual_gap_is_true_for_a_column_with_a_sentinel():
    random, true_weights = np.random.default_rng(0), np.array([2.0, 1.0, 1.0])
    matrix = random.normal(size=(1000, 3))
    signs = np.sign(matrix @ true_weights + random.logistic(size=1000))
    # Subtracting this column's mean in float64 would erase its other values.
    matrix[np.flatnonzero(signs > 0)[::10], 0] = 2.0**63

    def compute_objective(weights, intercept):
        losses = np.logaddexp(0, -signs * (matrix @ weights + intercept))
        return losses.mean() + weights @ weights / 2000

    estimator = LogisticRegression(max_iter=200).fit(matrix, signs)
    objective = compute_objective(estimator.coef_[0], estimator.intercept_)
    assert objective - compute_objective(true_weights, 0.0) <= estimator.dual_gap_


def test_fit_on_remote_cluster_warns_and_leaves_nothing(shared_cluster, shared_client):
    datasets, versions = shared_client.list_datasets(), shared_client.list_versions()
    estimator = LogisticRegression(cluster=shared_cluster.url, max_iter=3, tol=1e-9)
    with pytest.warns(ConvergenceWarning, match="target gap=1e-09"):
        estimator.fit(*create_problem())
    assert estimator.n_iter_ == 3 and 1e-9 < estimator.dual_gap_ < np.inf
    assert (shared_client.list_datasets(), shared_client.list_versions()) == (datasets, versions)
