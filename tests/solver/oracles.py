"""The objective, its optimum and the column sums of a Job, computed without the solver's code."""

import functools
import math

import numpy as np
from scipy import optimize, sparse, special

from dualgap.rows.normalization import merge_entries
from dualgap.solver.dense.block import decode_sums


class Reference:
    """The job's rows as a matrix of their nonempty columns."""

    def __init__(self, job):
        self.job, self.objective, self.rows = job, job.problem.objective, job.data.get_all_rows()
        offsets, indices, values = merge_entries(self.rows)
        self.features, columns = np.unique(indices, return_inverse=True)
        shape = self.rows.row_count, len(self.features)
        self.matrix = sparse.csr_array((values, columns, offsets), shape)
        negative, positive = job.problem.class_labels or (0.0, 1.0)
        self.labels = (self.rows.labels - negative) / (positive - negative)
        self.base_margins = 0.0 if self.rows.base_margins is None else self.rows.base_margins

    def compute_value(self, weights, intercept):
        """Return P in extended precision. weights maps features to their weights."""
        extended = np.longdouble
        coefficients = np.array([weights.get(feature, 0) for feature in self.features], extended)
        # Labels that are far from 0 must cancel with the intercept before any rounding.
        center = extended(self.labels[0] * (self.objective.loss == "squared"))
        margins = (
            self.matrix.astype(extended) @ coefficients + (intercept - center) + self.base_margins
        )
        fractions = self.rows.weights.astype(extended) / self.rows.weights.sum(dtype=extended)
        magnitudes = abs(np.array(list(weights.values()), extended))
        penalty = (
            self.objective.l1 * magnitudes.sum() + self.objective.l2 * (magnitudes**2).sum() / 2
        )
        return fractions @ self._compute_losses(margins, self.labels - center, 0)[0] + penalty

    def compute_dual_value(self, version, repair):
        """Return D of the repaired duals in extended precision, or 0 if that is larger."""
        integers = np.array(self._get_feasible_duals(version)[:3], float)
        factors = np.array(repair, np.longdouble) * (1, 1, -1) * self.job.problem.scales.dual_unit
        alpha, row_weights = factors @ integers, self.rows.weights.astype(np.longdouble)
        labels, unit_alpha = self.labels.astype(np.longdouble), alpha / row_weights
        if self.objective.fit_intercept:
            total = abs(integers[0]).sum() * self.job.problem.scales.dual_unit
            assert abs(alpha.sum()) <= 1e-15 * total
        if self.objective.loss == "squared":
            center = self.objective.fit_intercept * self.job.problem.constant_margin
            values = unit_alpha * (labels - center - unit_alpha / 2)
        elif self.objective.loss == "hinge":
            values = np.minimum(2 * labels - unit_alpha, 2 - 2 * labels + unit_alpha)
        else:
            fractions = np.array([labels - unit_alpha, 1 - labels + unit_alpha]).clip(1e-300)
            values = -(fractions * np.log(fractions)).sum(axis=0)
        value = (row_weights * values - alpha * self.base_margins).sum() / row_weights.sum()
        # The terms of a column of timestamps cancel beyond extended precision, so fsum adds them.
        entries, sums = self.matrix.tocsc(), []
        terms = np.stack(_multiply_exactly(integers[:, entries.indices], entries.data), axis=-1)
        for column in np.split(terms, entries.indptr[1:-1], axis=1):
            sums.append([math.fsum(channel.ravel()) for channel in column])
        magnitudes = abs(sums @ factors)
        if version.state.dense.tolerances:
            # Changing v by e keeps the bound true if it subtracts e.w for the minimizer w.
            tolerances = np.frombuffer(version.state.dense.tolerances)[::-1]
            pairs = dict(zip(self.job.problem.dense_features[::-1], tolerances, strict=False))
            changes = np.array([pairs.get(feature, 0) for feature in self.features])
            value -= changes @ abs(self.minimizer[0]) / row_weights.sum()
            magnitudes -= changes
        excess = (magnitudes / row_weights.sum() - self.objective.l1).clip(0)
        if excess.any():
            value -= excess @ excess / (2 * self.objective.l2) if self.objective.l2 else np.inf
        return max(0, value)

    def find_optimum(self):
        """Return P at an approximate minimizer, which is an upper bound on P*."""
        weights, intercept = self.minimizer
        return self.compute_value(dict(zip(self.features, weights, strict=True)), intercept)

    @functools.cached_property
    def minimizer(self):
        fractions, has_intercept = (
            self.rows.weights / self.rows.weights.sum(),
            self.objective.fit_intercept,
        )
        matrix, l1, l2 = self.matrix.toarray(), self.objective.l1, self.objective.l2
        means = has_intercept * (fractions @ matrix)
        scales = 1 / np.sqrt(fractions @ (matrix - means) ** 2 + l2 + l1**2)
        matrix = (matrix - means) * scales
        offset = has_intercept * (self.objective.loss == "squared") * (fractions @ self.labels)

        def evaluate_point(point, smoothing):
            """point has the intercept, and the positive and negative parts of the weights."""
            positive, negative = np.split(point[1:], 2)
            margins = matrix @ (positive - negative) + point[0] + offset + self.base_margins
            losses, slopes = self._compute_losses(margins, self.labels, smoothing)
            weights = scales * (positive - negative)
            value = (
                fractions @ losses
                + l1 * scales @ (positive + negative)
                + l2 * weights @ weights / 2
            )
            gradient = (fractions * slopes) @ matrix + l2 * scales * weights
            return value, np.r_[fractions @ slopes, l1 * scales + gradient, l1 * scales - gradient]

        point = np.zeros(1 + 2 * len(scales))
        bounds = [(None, None) if has_intercept else (0, 0), *[(0, None)] * (len(point) - 1)]
        options = {"ftol": 0, "gtol": 1e-10, "maxiter": 500, "maxcor": 30}
        for smoothing in (0.1, 1e-2, 1e-3, 1e-4) if self.objective.loss == "hinge" else (0,):
            point = optimize.minimize(
                evaluate_point, point, smoothing, jac=True, bounds=bounds, options=options
            ).x
        weights = scales * np.subtract(*np.split(point[1:], 2))
        return weights, point[0] + offset - means @ weights

    def check_sums(self, version):
        """Assert that the duals are feasible, and that every limb is the sum of the rows' terms."""
        problem, scales = self.job.problem, self.job.problem.scales
        channels = np.array(self._get_feasible_duals(version), np.int64)
        duals = channels[0]

        expected, entries = {}, self.matrix.tocsc()
        for column, feature in enumerate(self.features.tolist()):
            part = slice(*entries.indptr[column : column + 2])
            coefficients, values = channels[:, entries.indices[part]], entries.data[part]
            if feature not in problem.dense_features:
                binary = coefficients[:3, values == 1].sum(axis=1).tolist()
                arrays = coefficients[:, values != 1], values[values != 1]
                limbs = binary + _sum_limbs(*arrays, scales.sparse, scales.squares)
                if any(limbs):
                    expected[feature] = limbs
        actual = {}
        for shard in version.shards:
            binary, valued = shard.sums.binary, shard.sums.valued
            limbs = np.zeros((len(binary.indices), 12), np.int64)
            limbs[:, :3], limbs[valued.indices, 3:] = (
                np.transpose(binary.limbs),
                np.transpose(valued.limbs),
            )
            features = problem.layout.find_features(shard.index, binary.indices.astype(int))
            actual.update(zip(features.tolist(), limbs.tolist(), strict=True))
        assert actual == expected

        columns = [np.ones(len(duals))] * problem.objective.fit_intercept
        columns += [entries @ (self.features == feature) for feature in problem.dense_features]
        dense_limbs = np.transpose(decode_sums(problem, version.state.dense).valued.limbs)
        for values, (scale, fraction), limbs in zip(
            columns, scales.dense, dense_limbs, strict=True
        ):
            expected = _sum_limbs(channels, values, (scale, fraction), (scale**2, fraction))
            assert limbs[:8].tolist() == expected[:8]

    def _get_feasible_duals(self, version):
        """Return the duals, the limits for the truncated weights, and the weights, as integers."""
        duals = np.concatenate([version.duals[key] for key in self.job.data.blocks])
        upper, lower = self._compute_limits(self.rows.weights)
        minimum = -upper if self.objective.loss == "squared" else -lower
        assert ((minimum <= duals) & (duals <= upper)).all()
        (mantissas, exponents), bits = np.frexp(self.rows.weights), self.job.problem.limit_bits
        truncated = np.ldexp(np.floor(mantissas * 2.0**bits), exponents - bits)
        is_tiny = self.rows.weights * self.job.problem.scales.limit_scale < 4
        truncated = np.where(is_tiny, self.rows.weights, truncated)
        return duals, *self._compute_limits(truncated), upper + lower

    def _compute_limits(self, weights):
        """Return the upper limits, and the negated lower limits or 0."""
        limits = weights * self.job.problem.scales.limit_scale
        if self.objective.loss == "squared":
            return np.floor(limits), np.zeros(len(limits))
        exact_upper = limits * self.labels.astype(np.longdouble)
        reduced = limits * np.where(self.labels % 1, 1 - 2.0**-50, 1)
        upper, lower = np.floor(reduced * self.labels), np.floor(reduced * (1 - self.labels))
        assert ((upper <= exact_upper) & (lower <= limits - exact_upper)).all()
        return upper, lower

    def _compute_losses(self, margins, labels, smoothing):
        """Return the losses and their slopes. A softplus of width smoothing replaces a hinge."""
        if self.objective.loss == "squared":
            return (margins - labels) ** 2 / 2, margins - labels
        shift, width = (1, smoothing) if self.objective.loss == "hinge" else (0, 1)
        excesses, fractions = (
            np.array([shift - margins, shift + margins]),
            np.array([labels, 1 - labels]),
        )
        if not width:
            return (fractions * np.maximum(0, excesses)).sum(axis=0), None
        slopes = fractions * special.expit(excesses / width)
        return (fractions * width * np.logaddexp(0, excesses / width)).sum(axis=0), slopes[
            1
        ] - slopes[0]


def _sum_limbs(channels, values, scales, square_scales):
    limbs = []
    for channel, coefficients in enumerate(channels):
        value_scale, fraction_scale = square_scales if channel == 3 else scales
        scaled = (values * values if channel == 3 else values) * value_scale
        assert abs(scaled).max(initial=0) <= 1, "a limb could overflow"
        product, error = _multiply_exactly(scaled, coefficients.astype(float))
        high = np.rint(product)
        low = np.rint((product - high + error) * fraction_scale)
        limbs += (sum(limb.astype(np.int64).tolist()) for limb in (high, low))
    return [*limbs, sum(channels[3].tolist())]


def _multiply_exactly(left, right):
    """Return the rounded product and its error, by Dekker's algorithm."""
    halves = []
    for factor in (left, right):
        scaled = factor * (2.0**27 + 1)
        halves += (high := scaled - (scaled - factor)), factor - high
    left_high, left_low, right_high, right_low = halves
    product = left * right
    error = left_high * right_high - product + left_high * right_low + left_low * right_high
    return product, error + left_low * right_low
