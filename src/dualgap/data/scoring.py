"""Applies a model to files, which are read with the model's feature specification."""

from collections.abc import Iterator, Sequence
from os import PathLike
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from dualgap.data.locations import AnyLocation, RemotePath
from dualgap.data.metrics import (
    MetricSums,
    compute_metric_sums,
    find_positives,
    merge_metric_sums,
    report_metrics,
)
from dualgap.data.model_file import Model
from dualgap.data.parallel import count_cores
from dualgap.data.readers import list_partition_files, open_source, read_source
from dualgap.data.rows import Rows
from dualgap.data.sampling import reweight_rows, validate_sampling_rate
from dualgap.data.specification import ReadOptions
from dualgap.errors import InvalidInputError

# The AUC of files is exact up to this number of distinct margins.
MAX_BIN_COUNT = 2**20


def predict_files(
    paths: AnyLocation | Sequence[AnyLocation], model: Model, options: ReadOptions | None = None
) -> Iterator[NDArray[np.float64]]:
    """Yield one prediction per row, in order. Labels and row weights are optional and unused."""
    files = [paths] if isinstance(paths, str | PathLike | RemotePath) else list(paths)
    specification = model.metadata.specification
    # Opening every file first refuses a mismatch before there is any output.
    sources = [
        open_source(path, options or ReadOptions(), specification, needs_labels=False)
        for path in list_partition_files(files, keep_duplicates=True)
    ]
    for source in sources:
        for rows in read_source(source, count_cores()):
            yield model.predict(rows)


def evaluate_files(
    paths: Sequence[Path],
    model: Model,
    options: ReadOptions | None = None,
    negative_sampling_rate: float = 1.0,
) -> dict[str, float | int | None]:
    """Return the fields of `evaluate` for the rows of all files."""
    validate_sampling_rate(negative_sampling_rate)
    if negative_sampling_rate != 1 and model.metadata.objective.loss == "squared":
        raise InvalidInputError("--negative-sampling-rate does not apply to the squared loss")
    parts: list[MetricSums] = []
    unmerged_bin_count = 0
    for path in list_partition_files(paths):
        source = open_source(
            path,
            options or ReadOptions(),
            model.metadata.specification,
            class_labels=model.metadata.class_labels,
        )
        for rows in read_source(source, count_cores()):
            parts.append(_evaluate_rows(model, rows, negative_sampling_rate))
            unmerged_bin_count += len(parts[-1].bins)
            if unmerged_bin_count > 2 * MAX_BIN_COUNT:
                parts, unmerged_bin_count = [merge_metric_sums(parts, MAX_BIN_COUNT)], 0
    return report_metrics(model.metadata, merge_metric_sums(parts, MAX_BIN_COUNT))


def _evaluate_rows(model: Model, rows: Rows, negative_sampling_rate: float) -> MetricSums:
    if negative_sampling_rate != 1:
        for label in np.unique(rows.labels[~find_positives(model.metadata, rows.labels)]):
            rows = reweight_rows(rows, label, negative_sampling_rate)
    return compute_metric_sums(model, rows, MAX_BIN_COUNT)
