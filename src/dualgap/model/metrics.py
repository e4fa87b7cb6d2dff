"""Evaluation metrics as sums that can be computed on parts of a dataset and merged."""

import math
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.model.linear_model import Model, ModelMetadata, compute_sigmoid
from dualgap.model.losses import LOSS_PROPERTIES, Loss
from dualgap.rows.labels import validate_labels
from dualgap.rows.sampling import Floats, compute_positive_fractions, correct_labels_and_weights

DEFAULT_BIN_COUNT = 4096
MAX_CALIBRATION_BIN_COUNT = 100
# The weights of a bin's negatives and positives, and the weighted sum of its probabilities.
SUM_NAMES = ("negative_weight", "positive_weight", "predicted_weight")
BIN_TYPE = np.dtype([("key", "<i8"), *((name, "<f8") for name in SUM_NAMES)])
# The margins, the labels and the weights of some rows.
Columns = tuple[Floats, Floats, Floats]


class MetricSums(msgspec.Struct, frozen=True, array_like=True):
    """Weighted sums over rows, and a sparse histogram of margins for the AUC and calibration.

    histogram is an array of BIN_TYPE with ascending keys. A margin's key is its bit pattern, mapped
    to an integer of the same order, without the lowest key_shift bits. key_shift is the smallest
    that keeps the number of bins within a limit, so the histogram adapts to any scale of margins,
    does not depend on how rows were split into parts, and is exact for few distinct margins.

    training_sums has the weight and loss sums of the training objective, where they differ.
    """

    row_count: int = 0
    weight_sum: float = 0.0
    loss_sum: float = 0.0
    penalty: float = 0.0
    histogram: bytes = b""
    key_shift: int = 0
    training_sums: tuple[float, float] | None = None

    def get_training_sums(self) -> tuple[float, float]:
        return self.training_sums or (self.weight_sum, self.loss_sum)

    @property
    def bins(self) -> NDArray[np.void]:
        return np.frombuffer(self.histogram, BIN_TYPE)


def sum_checked_metrics(
    model: Model, columns: Columns, negative_sampling_rate: float
) -> tuple[MetricSums, Columns]:
    if class_labels := model.metadata.class_labels:
        validate_labels(class_labels, columns[1])
    return sum_sampled_metrics(model, columns, negative_sampling_rate)


def sum_sampled_metrics(
    model: Model,
    columns: Columns,
    negative_sampling_rate: float,
    max_bin_count: int = DEFAULT_BIN_COUNT,
) -> tuple[MetricSums, Columns]:
    """Also return the columns with the labels and weights that estimate the unsampled rows."""
    (margins, labels, weights), training_sums = columns, None
    if (class_labels := model.metadata.class_labels) and negative_sampling_rate != 1:
        if model.metadata.objective.has_probabilities:
            shifted = margins - math.log(negative_sampling_rate)
            training_sums = sum_metrics(model, shifted, labels, weights).get_training_sums()
        rate = negative_sampling_rate
        columns = margins, *correct_labels_and_weights(labels, weights, class_labels, rate)
    sums = sum_metrics(model, *columns, max_bin_count)
    return msgspec.structs.replace(sums, training_sums=training_sums), columns


def sum_metrics(
    model: Model,
    margins: Floats,
    labels: Floats,
    weights: Floats,
    max_bin_count: int = DEFAULT_BIN_COUNT,
) -> MetricSums:
    """A classifier's row counts as a positive and a negative row that share its weight."""
    histogram, key_shift = b"", 0
    if class_labels := model.metadata.class_labels:
        labels = compute_positive_fractions(class_labels, labels)
        magnitudes = np.abs(margins).view(np.int64)
        histogram, key_shift = _build_histogram(
            np.where(margins < 0, -magnitudes, magnitudes),
            [weights * (1 - labels), weights * labels, weights * compute_sigmoid(margins)],
            max_bin_count,
        )
    losses = weights * LOSS_PROPERTIES[model.metadata.objective.loss].compute_losses(
        margins, labels
    )
    return MetricSums(
        len(labels), float(weights.sum()), float(losses.sum()), model.penalty, histogram, key_shift
    )


def merge_metric_sums(
    parts: Iterable[MetricSums], max_bin_count: int = DEFAULT_BIN_COUNT
) -> MetricSums:
    """Merge sums that were computed with one model on disjoint rows."""
    parts = list(parts) or [MetricSums()]
    key_shift = max(part.key_shift for part in parts)
    histogram, added_shift = _build_histogram(
        np.concatenate([part.bins["key"] >> (key_shift - part.key_shift) for part in parts]),
        [np.concatenate([part.bins[name] for part in parts]) for name in SUM_NAMES],
        max_bin_count,
    )
    weight_sums, loss_sums = zip(*(part.get_training_sums() for part in parts), strict=True)
    return MetricSums(
        row_count=sum(part.row_count for part in parts),
        weight_sum=math.fsum(part.weight_sum for part in parts),
        loss_sum=math.fsum(part.loss_sum for part in parts),
        penalty=max(part.penalty for part in parts),
        histogram=histogram,
        key_shift=key_shift + added_shift,
        training_sums=(math.fsum(weight_sums), math.fsum(loss_sums)),
    )


def validate_calibration_bins(loss: Loss, calibration_bins: int | None) -> None:
    if calibration_bins is None:
        return
    if not LOSS_PROPERTIES[loss].has_probabilities:
        raise InvalidInputError(f"--calibration-bins needs loss=logistic; the model has {loss}")
    if not 1 <= calibration_bins <= MAX_CALIBRATION_BIN_COUNT:
        raise InvalidInputError(
            f"--calibration-bins {calibration_bins} is not in [1, {MAX_CALIBRATION_BIN_COUNT}]"
        )


def report_metrics(
    metadata: ModelMetadata, sums: MetricSums, calibration_bins: int | None = None
) -> dict[str, Any]:
    """Return the fields of `evaluate`. A metric that needs an absent class is None."""
    if sums.row_count == 0:
        raise InvalidInputError("the input has no rows with a positive weight")
    loss = LOSS_PROPERTIES[metadata.objective.loss]
    weight_sum, loss_sum = sums.get_training_sums()
    fields: dict[str, Any] = {
        "row_count": sums.row_count,
        "objective": loss_sum / weight_sum + sums.penalty,
        loss.metric_name: loss.compute_metric(sums.loss_sum / sums.weight_sum),
    }
    if not loss.has_classes:
        return fields
    negatives, positives = sums.bins["negative_weight"], sums.bins["positive_weight"]
    pair_weight = float(positives.sum() * negatives.sum())
    ordered_pair_weight = float((positives * (np.cumsum(negatives) - negatives / 2)).sum())
    fields["auc"] = ordered_pair_weight / pair_weight if pair_weight else None
    if not loss.has_probabilities:
        return fields
    fields["calibration_ratio"] = report_calibration(sums.bins)["calibration_ratio"]
    if calibration_bins is None:
        return fields
    parts = _split_histogram(sums.bins, calibration_bins)
    return {**fields, "calibration_bins": list(map(report_calibration, parts))}


def report_calibration(bins: NDArray[np.void]) -> dict[str, float | None]:
    negative, observed, predicted = (float(bins[name].sum()) for name in SUM_NAMES)
    return {
        "mean_prediction": predicted / (negative + observed),
        "predicted_positives": predicted,
        "observed_positives": observed,
        "calibration_ratio": predicted / observed if observed else None,
    }


def _split_histogram(bins: NDArray[np.void], part_count: int) -> list[NDArray[np.void]]:
    """Return at most part_count ranges that predict about equally many positives.

    Their ratios then have equal sampling noise. Ranges of equal weight would leave the lowest
    ones almost without positives.
    """
    predicted = bins["predicted_weight"]
    limits = predicted.sum() * np.arange(1, part_count) / part_count
    starts = np.searchsorted(np.cumsum(predicted) - predicted / 2, limits)
    return [part for part in np.split(bins, starts) if len(part)]


def _build_histogram(
    keys: NDArray[np.int64], columns: list[Floats], max_bin_count: int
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
    for name, column in zip(SUM_NAMES, columns, strict=True):
        bins[name] = np.add.reduceat(column[order], starts)
    return bins.tobytes(), shift
