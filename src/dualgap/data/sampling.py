"""Corrects for downsampled negatives: a negative kept with probability r has weight 1/r."""

import dataclasses
from typing import TYPE_CHECKING

import msgspec

from dualgap.data.summary import RowSummary
from dualgap.errors import InvalidInputError

if TYPE_CHECKING:
    from dualgap.data.rows import Rows

MIN_SAMPLING_RATE = 1e-9


def validate_sampling_rate(negative_sampling_rate: float) -> None:
    if not MIN_SAMPLING_RATE <= negative_sampling_rate <= 1:
        raise InvalidInputError(
            f"--negative-sampling-rate {negative_sampling_rate} is not in [{MIN_SAMPLING_RATE}, 1]"
        )


def reweight_rows(rows: "Rows", negative_label: float, negative_sampling_rate: float) -> "Rows":
    validate_sampling_rate(negative_sampling_rate)
    if negative_sampling_rate == 1:
        return rows
    weights = rows.weights.copy()
    weights[rows.labels == negative_label] /= negative_sampling_rate
    return dataclasses.replace(rows, weights=weights)


def reweight_summary(
    summary: RowSummary, negative_label: float, negative_sampling_rate: float
) -> RowSummary:
    """Return the summary of reweight_rows, up to rounding. max_weight becomes an upper bound."""
    validate_sampling_rate(negative_sampling_rate)
    label_weights = dict(summary.label_weights)
    if negative_sampling_rate == 1 or negative_label not in label_weights:
        return summary
    negative_weight = label_weights[negative_label]
    label_weights[negative_label] = negative_weight / negative_sampling_rate
    added_weight = label_weights[negative_label] - negative_weight
    return msgspec.structs.replace(
        summary,
        weight_sum=summary.weight_sum + added_weight,
        max_weight=summary.max_weight / negative_sampling_rate,
        label_sum=summary.label_sum + added_weight * negative_label,
        label_square_sum=summary.label_square_sum + added_weight * negative_label**2,
        label_weights=tuple(label_weights.items()),
    )
