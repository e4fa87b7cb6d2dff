"""Builds a job's options, and interprets its result."""

import secrets
import time
from collections.abc import Sequence
from typing import Any

import msgspec

from dualgap.errors import InvalidInputError, NotCertifiedError
from dualgap.model.losses import LOSS_PROPERTIES
from dualgap.protocol.records import Job, JobOptions, Version
from dualgap.protocol.validation import parse_options
from dualgap.rows.value_matches import report_unmatched_values
from dualgap.schema.specification import (
    DEFAULT_LABEL_COLUMN,
    FeatureSpecification,
    ReadOptions,
    TargetColumns,
    merge_specifications,
)

NamedSpecification = tuple[str, FeatureSpecification]

MIN_RELATIVE_GAP, SUGGESTED_RELATIVE_GAP = 1e-6, 1e-4


def create_job_options(
    model: str, datasets: str | Sequence[str], job_id: str | None = None, **options: Any
) -> JobOptions:
    """options are the other fields of JobOptions. Without job_id, a unique one is generated."""
    if job_id is None:
        job_id = f"{time.strftime('%Y%m%d-%H%M%S', time.gmtime())}-{secrets.token_hex(4)}"
    names = [datasets] if isinstance(datasets, str) else list(datasets)
    # NumPy scalars and arrays, as in a grid of penalties, convert to Python's numbers and lists.
    fields = msgspec.to_builtins(options, enc_hook=_convert_numpy_value)
    return parse_options({"job_id": job_id, "model": model, "datasets": names, **fields})


def _convert_numpy_value(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise InvalidInputError(f"invalid job options: {value!r} is not a number, text or list")
    return value.tolist()


def combine_features(specifications: Sequence[NamedSpecification]) -> FeatureSpecification | None:
    """Return the first specification, with the optional columns and crosses of the others."""
    if not specifications:
        return None
    (owner, first), *others = specifications
    if not (first.hashing and any(item.has_optional_columns for _, item in specifications)):
        return first
    label = first.get_label_column()
    selected = [(name, item.select_label(label)) for name, item in others]
    merged = merge_specifications([(owner, first), *selected])
    return msgspec.structs.replace(merged, delimiter=first.delimiter or merged.delimiter)


def adapt_holdout_specification(
    holdout: NamedSpecification, training: FeatureSpecification | None
) -> FeatureSpecification:
    """The holdout adds features to training, but does not decide its weights or sparse labels."""
    replace = msgspec.structs.replace
    merged = combine_features([holdout, *([("the model", training)] if training else [])])
    training = training or FeatureSpecification()
    assert merged
    if merged.hashing and training.hashing:
        hashing = replace(merged.hashing, weight_column=training.hashing.weight_column)
        merged = replace(merged, hashing=hashing)
    if merged.target_columns or training.target_columns:
        targets = training.target_columns or TargetColumns(DEFAULT_LABEL_COLUMN, None)
        merged = replace(merged, target_columns=targets)
    return replace(merged, vector_column=merged.vector_column or training.vector_column)


def add_condition_columns(read_options: ReadOptions, options: JobOptions) -> ReadOptions:
    """A job's own files store the attributes by which it selects rows."""
    columns = (*read_options.attribute_columns, *options.where)
    return msgspec.structs.replace(read_options, attribute_columns=columns)


def select_extra_label(
    read_options: ReadOptions, options: JobOptions
) -> tuple[ReadOptions, JobOptions]:
    """If label_column is an extra label of the job's dataset, its files store it as one too."""
    stored, name = read_options.dataset_specification, read_options.label_column or ""
    if stored and stored.extra_columns and name.strip().lower() in stored.extra_columns.labels:
        read_options = msgspec.structs.replace(read_options, label_column=None)
        options = msgspec.structs.replace(options, label_column=options.label_column or name)
    return read_options, options


def refuse_sampled_extra_label(read_options: ReadOptions, negative_sampling_rate: float) -> None:
    """Files that are read like the model of an extra label would be corrected by that label."""
    stored = read_options.dataset_specification
    if not (stored and stored.stated_roles) or negative_sampling_rate == 1:
        return
    if (name := stored.get_label_column()) in stored.stated_roles.extra_label_columns:
        raise InvalidInputError(
            f"--negative-sampling-rate describes the first label, but the model has the extra "
            f"label {name!r}; import the files with --extra-label-columns, and train with --dataset"
        )


def warn_of_unmatched_values(job: Job) -> Job:
    """Return job."""
    report_unmatched_values(job.unmatched_values or {})
    return job


def get_certified_version(job: Job) -> Version:
    """Raises NotCertifiedError, with the reason and the last gap, unless job is certified."""
    version = job.evaluated_version
    if job.state == "certified" and version is not None:
        return version
    last_gap = "no version has a gap and the model's latest may be from an earlier job"
    if version is not None:
        last_gap = f"last gap={version.gap:.6g}"
        last_gap += f" at version {version.version}" if version.version else " of a candidate"
    if job.unpublished_gap:
        last_gap += f", a diverged model with gap={job.unpublished_gap:.6g} was not published"
    raise NotCertifiedError(
        f"job {job.options.job_id!r} is not certified ({job.state}: {job.reason}); "
        f"{last_gap}, target gap={job.target_gap:g}{_suggest_gap(job)}"
    )


def _suggest_gap(job: Job) -> str:
    """With labels such as prices, a gap of 1e-4 is below the objective's rounding error."""
    version = job.evaluated_version
    if LOSS_PROPERTIES[job.options.loss].has_classes or version is None or not version.dual:
        return ""
    if job.target_gap > MIN_RELATIVE_GAP * version.dual:
        return ""
    return (
        f"; the gap is absolute and the objective is {version.dual:.3g}, "
        f"so try gap={SUGGESTED_RELATIVE_GAP * version.dual:.1g}"
    )
