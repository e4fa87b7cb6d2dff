"""Corrects for negatives that were kept with probability r.

Sampling adds ln(1/r) to the log odds, so logistic training adds that offset to each margin. The
hinge loss and evaluation give the negatives the weight 1/r instead.
"""

import dataclasses
import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.rows.offset_statistics import OffsetBin
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.summary import RowSummary

MIN_SAMPLING_RATE = 1e-9
ClassLabels = tuple[float, float]
Floats = NDArray[np.float64]


def validate_sampling_rate(negative_sampling_rate: float) -> None:
    if not MIN_SAMPLING_RATE <= negative_sampling_rate <= 1:
        raise InvalidInputError(
            f"--negative-sampling-rate {negative_sampling_rate} is not in [{MIN_SAMPLING_RATE}, 1]"
        )


def compute_positive_fractions(class_labels: ClassLabels, labels: Floats) -> Floats:
    """Return the fraction of each row's weight that is positive: 0, 1, or a label that is a
    rate.
    """
    if class_labels in ((0, 1), (-1, 1)):
        return np.clip(labels, 0, 1)
    return np.where(labels == class_labels[1], 1.0, 0.0)


def correct_labels_and_weights(
    labels: Floats, weights: Floats, class_labels: ClassLabels, negative_sampling_rate: float
) -> tuple[Floats, Floats]:
    """Divide the negative fraction of each weight by the rate. A label that is a rate falls."""
    validate_sampling_rate(negative_sampling_rate)
    fractions = compute_positive_fractions(class_labels, labels)
    corrected = weights * fractions + weights * (1 - fractions) / negative_sampling_rate
    is_rate = (fractions > 0) & (fractions < 1)
    return np.where(is_rate, labels * (weights / corrected), labels), corrected


def correct_rows(rows: Rows, class_labels: ClassLabels, negative_sampling_rate: float) -> Rows:
    labels, weights = correct_labels_and_weights(
        rows.labels, rows.weights, class_labels, negative_sampling_rate
    )
    return dataclasses.replace(rows, labels=labels, weights=weights)


def add_sampling_offset(summary: RowSummary, negative_sampling_rate: float) -> RowSummary:
    """Return the summary of a classification's rows with ln(1/rate) added to their offsets."""
    offset = -math.log(negative_sampling_rate)
    added_sum = offset * summary.weight_sum
    return msgspec.structs.replace(
        summary,
        base_margin_sum=summary.base_margin_sum + added_sum,
        base_margin_product_sum=summary.base_margin_product_sum
        + offset * (added_sum + 2 * (summary.base_margin_sum - summary.label_sum)),
        max_base_margin=summary.max_base_margin + offset,
        residuals=None,
        offset_bins=tuple(
            item._replace(offset=item.offset + offset) for item in summary.offset_bins
        ),
    )


def correct_summary(
    summary: RowSummary, class_labels: ClassLabels, negative_sampling_rate: float
) -> RowSummary:
    """Return the summary of correct_rows, up to rounding.

    max_weight becomes an upper bound, and so does label_square_sum if labels are rates.
    """
    weight_by_label = dict(summary.label_weights)
    negative = class_labels[0]
    negative_weight = weight_by_label.get(negative, 0.0)
    if not weight_by_label.keys() <= set(class_labels):  # The labels are rates.
        negative_weight = summary.weight_sum - summary.label_sum
    added_weight = negative_weight / negative_sampling_rate - negative_weight
    entries = [(summary.min_label, 1.0), (summary.max_label, 1.0), *summary.label_weights]
    labels, weights = np.array(entries).T
    labels, weights = correct_labels_and_weights(
        labels, weights, class_labels, negative_sampling_rate
    )

    def correct_bin(item: OffsetBin) -> OffsetBin:
        negative_fraction = max(0.0, (class_labels[1] - item.label) / (class_labels[1] - negative))
        added = item.weight * negative_fraction * (1 / negative_sampling_rate - 1)
        weight = item.weight + added
        return OffsetBin(
            item.offset, (item.weight * item.label + added * negative) / weight, weight
        )

    return msgspec.structs.replace(
        summary,
        residuals=None,
        offset_bins=tuple(map(correct_bin, summary.offset_bins)),
        weight_sum=summary.weight_sum + added_weight,
        max_weight=summary.max_weight / negative_sampling_rate,
        label_sum=summary.label_sum + added_weight * negative,
        label_square_sum=summary.label_square_sum + added_weight * negative**2,
        min_label=float(labels[0]),
        max_label=float(labels[1]),
        label_weights=tuple(zip(labels[2:].tolist(), weights[2:].tolist(), strict=True)),
    )
