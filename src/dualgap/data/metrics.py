"""Evaluation metrics as sums that can be computed on parts of a dataset and merged."""

import math
from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.data.labels import validate_labels
from dualgap.data.model_file import Model, ModelMetadata, compute_sigmoid
from dualgap.data.rows import Rows
from dualgap.errors import InvalidInputError

DEFAULT_BIN_COUNT = 4096
BIN_TYPE = np.dtype([("key", "<i8"), ("negative_weight", "<f8"), ("positive_weight", "<f8")])


class MetricSums(msgspec.Struct, frozen=True):
    """Weighted sums over rows, and a sparse histogram of margins for the AUC.

    histogram is an array of BIN_TYPE with ascending keys. A margin's key is its bit pattern, mapped
    to an integer of the same order, without the lowest key_shift bits. key_shift is the smallest
    that keeps the number of bins within a limit, so the histogram adapts to any scale of margins,
    does not depend on how rows were split into parts, and is exact for few distinct margins.
    """

    row_count: int
    weight_sum: float
    loss_sum: float
    probability_sum: float
    penalty: float
    histogram: bytes
    key_shift: int

    @property
    def bins(self) -> NDArray[np.void]:
        return np.frombuffer(self.histogram, BIN_TYPE)


def compute_metric_sums(
    model: Model, rows: Rows, max_bin_count: int = DEFAULT_BIN_COUNT
) -> MetricSums:
    loss = model.metadata.objective.loss
    margins = model.compute_margins(rows)
    histogram, key_shift, probability_sum = b"", 0, 0.0
    if loss == "squared":
        losses = np.square(margins - rows.labels) / 2
    else:
        is_positive = find_positives(model.metadata, rows.labels)
        signed_margins = np.where(is_positive, margins, -margins)
        if loss == "logistic":
            losses = np.logaddexp(0, -signed_margins)
            probability_sum = float((rows.weights * compute_sigmoid(margins)).sum())
        else:
            losses = np.maximum(0, 1 - signed_margins)
        magnitudes = np.abs(margins).view(np.int64)
        histogram, key_shift = _build_histogram(
            np.where(margins < 0, -magnitudes, magnitudes),
            rows.weights * ~is_positive,
            rows.weights * is_positive,
            max_bin_count,
        )
    return MetricSums(
        row_count=rows.row_count,
        weight_sum=float(rows.weights.sum()),
        loss_sum=float((rows.weights * losses).sum()),
        probability_sum=probability_sum,
        penalty=model.penalty,
        histogram=histogram,
        key_shift=key_shift,
    )


def merge_metric_sums(
    parts: Iterable[MetricSums], max_bin_count: int = DEFAULT_BIN_COUNT
) -> MetricSums:
    """Merge sums that were computed with one model on disjoint rows."""
    parts = list(parts) or [MetricSums(0, 0.0, 0.0, 0.0, 0.0, b"", 0)]
    key_shift = max(part.key_shift for part in parts)
    histogram, added_shift = _build_histogram(
        np.concatenate([part.bins["key"] >> (key_shift - part.key_shift) for part in parts]),
        np.concatenate([part.bins["negative_weight"] for part in parts]),
        np.concatenate([part.bins["positive_weight"] for part in parts]),
        max_bin_count,
    )
    return MetricSums(
        row_count=sum(part.row_count for part in parts),
        weight_sum=math.fsum(part.weight_sum for part in parts),
        loss_sum=math.fsum(part.loss_sum for part in parts),
        probability_sum=math.fsum(part.probability_sum for part in parts),
        penalty=max(part.penalty for part in parts),
        histogram=histogram,
        key_shift=key_shift + added_shift,
    )


def report_metrics(metadata: ModelMetadata, sums: MetricSums) -> dict[str, float | int | None]:
    """Return the fields of `evaluate`. A metric that needs an absent class is None."""
    if sums.row_count == 0:
        raise InvalidInputError("the input has no rows with a positive weight")
    mean_loss = sums.loss_sum / sums.weight_sum
    common = {"row_count": sums.row_count, "objective": mean_loss + sums.penalty}
    if metadata.objective.loss == "squared":
        return {**common, "rmse": math.sqrt(2 * mean_loss)}
    negatives, positives = sums.bins["negative_weight"], sums.bins["positive_weight"]
    positive_weight = float(positives.sum())
    pair_weight = positive_weight * float(negatives.sum())
    ordered_pair_weight = float((positives * (np.cumsum(negatives) - negatives / 2)).sum())
    auc = ordered_pair_weight / pair_weight if pair_weight else None
    if metadata.objective.loss == "hinge":
        return {**common, "hinge_loss": mean_loss, "auc": auc}
    ratio = sums.probability_sum / positive_weight if positive_weight else None
    return {**common, "log_loss": mean_loss, "auc": auc, "calibration_ratio": ratio}


def find_positives(metadata: ModelMetadata, labels: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return a mask of the positive labels."""
    assert metadata.class_labels is not None
    validate_labels(metadata.class_labels, labels)
    return np.asarray(labels == metadata.class_labels[1])


def _build_histogram(
    keys: NDArray[np.int64],
    negative_weights: NDArray[np.float64],
    positive_weights: NDArray[np.float64],
    max_bin_count: int,
) -> tuple[bytes, int]:
    """Return the encoded bins, and the number of bits that were removed from the keys."""
    if len(keys) == 0:
        return b"", 0
    order = np.argsort(keys)
    keys = keys[order]
    # Adjacent keys share a bin iff the shift removes every bit in which they differ.
    differences = (keys[1:] ^ keys[:-1]).view(np.uint64)
    shift = 0
    if len(differences) >= max_bin_count:
        shift = int(np.partition(differences, -max_bin_count)[-max_bin_count]).bit_length()
    starts = np.append(0, np.flatnonzero(differences >> np.uint64(shift)) + 1)
    bins = np.empty(len(starts), BIN_TYPE)
    bins["key"] = keys[starts] >> shift
    bins["negative_weight"] = np.add.reduceat(negative_weights[order], starts)
    bins["positive_weight"] = np.add.reduceat(positive_weights[order], starts)
    return bins.tobytes(), shift
