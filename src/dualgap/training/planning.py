"""Validates a submitted job and fixes its problem."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from dualgap.errors import ConflictError, InvalidInputError
from dualgap.model.losses import LOSS_PROPERTIES, Loss, require_sampling_support
from dualgap.model.objective import resolve_objective
from dualgap.protocol.default_gap import NOMINAL_GAP, compute_default_gap
from dualgap.protocol.duplicates import remove_duplicates
from dualgap.protocol.records import Dataset, JobOptions, Partition
from dualgap.rows.feature_sketch import UNKNOWN_SKETCH
from dualgap.rows.offset_statistics import OffsetBin
from dualgap.rows.sampling import ClassLabels, add_sampling_offset, correct_summary
from dualgap.rows.summary import (
    RowSummary,
    add_feature_fields,
    estimate_column_count,
    merge_labels,
    merge_targets,
    scale_summary,
)
from dualgap.schema.specification import (
    FeatureSpecification,
    merge_specifications,
)
from dualgap.solver.certificate.bounds import estimate_rounding_error
from dualgap.solver.kernels.fixed_point import HEADROOM
from dualgap.solver.losses.kernels import LOSS_DEFINITIONS
from dualgap.solver.problem import Problem, create_problem
from dualgap.storage.digests import Digest
from dualgap.storage.weights import WeightIndex
from dualgap.training.manifest import Plan, Weighting, find_max_factor
from dualgap.training.weighting import compute_weightings, inherit_weightings

# Each shard costs every worker two calls per round, which a smaller shard would not repay.
MIN_SHARD_FEATURES = 16_384
# Smaller shards need smaller temporary arrays, and spread more evenly after the loss of a server.
PREFERRED_SHARD_FEATURES, MAX_SHARD_FEATURES = 2**20, 2**21
# Each shard costs every task a fixed time under the GIL, so shards grow before they exceed this.
MAX_PREFERRED_SHARD_COUNT = 256
# Shards are also the unit of work for threads, so few servers host several large ones each.
MIN_PARALLEL_SHARD_COUNT, PARALLEL_SHARD_FEATURES = 8, 65_536
# Another shard count costs a warm start its sums, so it keeps one within these ratios.
MIN_KEPT_SHARD_RATIO, MAX_KEPT_SHARD_RATIO = 0.5, 8
# With a half-life, each warm start has larger weights. They grow this much before it rescales them.
DECAY_HEADROOM = 32.0

# The BlockList.interval_summaries of a job's partitions, by the digest of the block list.
IntervalSummaries = Mapping[Digest, Sequence[RowSummary]]
NO_INTERVAL_SUMMARIES: IntervalSummaries = {}


class WarmStart(NamedTuple):
    """weights is the digest of model. plan is None if the version has no usable solver state."""

    weights: Digest
    model: WeightIndex
    plan: Plan | None


class _JobRows(NamedTuple):
    specification: FeatureSpecification
    partitions: tuple[Partition, ...]
    interval_summaries: IntervalSummaries
    offset_bins: tuple[OffsetBin, ...]


def create_plan(
    options: JobOptions,
    datasets: Mapping[str, Dataset],
    server_count: int,
    start: WarmStart | None,
    interval_summaries: IntervalSummaries = NO_INTERVAL_SUMMARIES,
    offset_bins: tuple[OffsetBin, ...] = (),
) -> Plan:
    """A file in two datasets counts once. offset_bins, if any, replace those of all the rows."""
    specification, partitions = _list_partitions(options, datasets)
    weightings = compute_weightings(options, datasets, partitions)
    if start is not None:
        _validate_warm_start(options, specification, start.model)
    features = (datasets[name].list_present_features() for name in options.datasets)
    specification = specification.select_features({names for item in features for names in item})
    rows = _JobRows(specification, partitions, interval_summaries, offset_bins)
    previous, inherited = start.plan if start else None, None
    if previous is not None and not _has_obsolete_correction(previous):
        inherited = inherit_weightings(partitions, weightings, previous)
    if inherited is None:
        start = start._replace(plan=None) if start else None
        return _create_weighted_plan(options, rows, weightings, server_count, start)
    factor, kept = inherited
    # A factor below 1 could take the row weights below their valid range.
    if factor > 0.5:
        plan = _create_weighted_plan(options, rows, kept, server_count, start)
        if plan.problem.keeps_sums or factor < 2:
            return plan
    # All sums are computed again, so the weights and the duals can lose the factor.
    return _create_weighted_plan(options, rows, weightings, server_count, start, 1 / factor)


def _create_weighted_plan(
    options: JobOptions,
    rows: _JobRows,
    weightings: Sequence[Weighting],
    server_count: int,
    start: WarmStart | None,
    dual_factor: float = 1.0,
) -> Plan:
    """dual_factor is the ratio of weightings to those of the warm start's plan."""
    specification, partitions, interval_summaries, offset_bins = rows
    previous = start.plan if start else None
    summary, class_labels = _summarize_partitions(
        partitions, weightings, interval_summaries, options.loss
    )
    if class_labels:
        _require_two_classes(rows, weightings, class_labels)
    summary = add_feature_fields(summary, (partition.summary for partition in partitions))
    summary = replace(summary, offset_bins=offset_bins or summary.offset_bins)
    feature_count = options.features or max(1, *(part.feature_count for part in partitions))
    if feature_count < summary.feature_count:
        raise InvalidInputError(
            f"features={feature_count}, but the rows need {summary.feature_count} features"
        )
    if start is not None:
        feature_count = max(feature_count, start.model.feature_count)
    shard_count = _count_shards(estimate_column_count([summary]), server_count)
    kept_count = previous.problem.shard_count if previous else 0
    if MIN_KEPT_SHARD_RATIO <= kept_count / shard_count <= MAX_KEPT_SHARD_RATIO:
        shard_count = kept_count
    weight_sum = summary.weight_sum / find_max_factor(partitions, weightings)
    objective = resolve_objective(
        options.loss, options.l1, options.l2, options.fit_intercept, weight_sum
    )

    def create_problem_for_gap(gap: float) -> Problem:
        inherited = previous.problem if previous else None
        return create_problem(
            objective,
            options.method,
            gap,
            summary,
            feature_count,
            shard_count,
            inherited,
            class_labels,
            DECAY_HEADROOM if options.half_life else HEADROOM,
            dual_factor,
        )

    problem = create_problem_for_gap(options.gap or NOMINAL_GAP)
    if options.gap is None:
        constant_loss = problem.constant_loss_with_offsets or 0.0
        problem = create_problem_for_gap(
            compute_default_gap(constant_loss, estimate_rounding_error(problem, constant_loss))
        )
    problem = replace(problem, has_sampling_offsets=problem.objective.has_probabilities)
    retired = None
    if previous and problem.keeps_sums:
        retired = _list_retired_partitions(partitions, weightings, previous)
    weightings = [*weightings, *(weighting for _, weighting in retired or ())]
    scales = tuple(weighting.scale for weighting in weightings)
    return Plan(
        options.job_id,
        replace(problem, is_warm=start is not None, keeps_sums=retired is not None),
        specification,
        tuple(map(_remove_sketches, partitions)),
        scales[: len(partitions)],
        retired_partitions=tuple(partition for partition, _ in retired or ()),
        retired_weight_scales=scales[len(partitions) :],
        starting_weights=start.weights if start and retired is None else None,
        inherits_duals=previous is not None,
        decays=tuple((index, item.decay) for index, item in enumerate(weightings) if item.decay),
    )


def require_partition_count(options: JobOptions, datasets: Iterable[Dataset]) -> None:
    """datasets are the stored ones, because a selection omits expired partitions."""
    if options.expected_partitions is None:
        return
    count = len(remove_duplicates(part for dataset in datasets for part in dataset.partitions))
    if count != options.expected_partitions:
        raise ConflictError(
            f"expected_partitions={options.expected_partitions}, "
            f"but the datasets have {count} partitions"
        )


def compute_weight_sum(
    options: JobOptions,
    datasets: Mapping[str, Dataset],
    interval_summaries: IntervalSummaries = NO_INTERVAL_SUMMARIES,
) -> float:
    """Return the n of a penalty such as "10/n"."""
    _, partitions = _list_partitions(options, datasets)
    weightings = compute_weightings(options, datasets, partitions)
    summary, _ = _summarize_partitions(
        _remove_offset_bins(partitions), weightings, interval_summaries, options.loss
    )
    return summary.weight_sum / find_max_factor(partitions, weightings)


def merge_offset_bins(
    partitions: Sequence[Partition], weight_scales: Sequence[float], problem: Problem
) -> tuple[OffsetBin, ...]:
    """Return the bins of a job's rows, after its corrections for negative sampling."""
    loss, class_labels = problem.objective.loss, problem.class_labels
    weightings = list(map(Weighting, weight_scales))
    return _summarize_partitions(partitions, weightings, {}, loss, class_labels)[0].offset_bins


def find_partition_classes(partitions: Sequence[Partition], loss: Loss) -> ClassLabels | None:
    """Return the class labels that the stored rows have, whatever a job does to their weights."""
    summary = merge_labels(partition.summary for partition in partitions)
    try:
        return LOSS_DEFINITIONS[loss].find_class_labels(summary)
    except InvalidInputError as error:
        names = {
            tuple(dict(item.summary.label_weights)): item.name for item in reversed(partitions)
        }
        listing = "; ".join(
            f"{name} has {', '.join(map('{:g}'.format, labels))}"
            for labels, name in sorted(names.items())[:3]
            if labels
        )
        raise InvalidInputError(f"{error} ({listing})" if len(names) > 1 else str(error)) from error


def find_class_mismatch(plan: Plan) -> str | None:
    """Describe the error of a plan in which release 0.2.0 took class labels for rates."""
    class_labels = find_partition_classes(plan.partitions, plan.problem.objective.loss)
    if plan.problem.class_labels == class_labels:
        return None
    return (
        f"the job used class_labels={plan.problem.class_labels}, but its rows have "
        f"{class_labels}; train the model again"
    )


def _remove_offset_bins(partitions: Sequence[Partition]) -> list[Partition]:
    """The bins dominate the duration of a merge, and only the constant model needs them."""
    return [replace(part, summary=replace(part.summary, offset_bins=())) for part in partitions]


def _remove_sketches(partition: Partition) -> Partition:
    """The next job inherits a selection's partitions from the plan, and needs their features."""
    sketch = partition.summary.feature_sketch if partition.selection_key else UNKNOWN_SKETCH
    summary = replace(partition.summary, feature_sketch=sketch)
    identity = partition.row_identity and replace(
        partition.row_identity, anchors=b"", overlap_keys=None
    )
    return replace(
        partition, summary=summary, row_identity=identity, byte_digest=UNSET, feature_presence=UNSET
    )


def _has_obsolete_correction(plan: Plan) -> bool:
    """Tell whether the duals of plan belong to weighted negatives, where offsets now apply."""
    return (
        plan.problem.objective.has_probabilities
        and not plan.problem.has_sampling_offsets
        and any(partition.negative_sampling_rate != 1 for partition in plan.partitions)
    )


def _list_partitions(
    options: JobOptions, datasets: Mapping[str, Dataset]
) -> tuple[FeatureSpecification, tuple[Partition, ...]]:
    specification = merge_specifications(
        (f"dataset {name!r}", datasets[name].specification) for name in options.datasets
    )
    if specification.hashing and options.features not in (None, specification.hashing.modulus):
        raise ConflictError(
            f"features={options.features}, but the rows were hashed with the modulus "
            f"{specification.hashing.modulus}; omit it, or import the files into a new dataset "
            "with --features"
        )
    partitions = remove_duplicates(
        partition for dataset in datasets.values() for partition in dataset.partitions
    )
    if not any(partition.summary.row_count for partition in partitions):
        raise InvalidInputError(
            f"{partitions[0].name}: neither this file nor another has a row with a positive weight"
        )
    return specification, partitions


def _count_shards(column_count: int, server_count: int) -> int:
    server_count = max(1, server_count)
    parallel_count = min(MIN_PARALLEL_SHARD_COUNT, column_count // PARALLEL_SHARD_FEATURES)
    preferred_count = min(MAX_PREFERRED_SHARD_COUNT, column_count / PREFERRED_SHARD_FEATURES)
    required_count = max(preferred_count, column_count / MAX_SHARD_FEATURES)
    per_server = max(parallel_count // server_count, math.ceil(required_count / server_count))
    return max(1, min(per_server * server_count, math.ceil(column_count / MIN_SHARD_FEATURES)))


def _list_retired_partitions(
    partitions: Sequence[Partition], weightings: Sequence[Weighting], previous: Plan
) -> list[tuple[Partition, Weighting]] | None:
    """Return None if subtracting them is no gain, or if a partition was imported again."""
    current = {part.identity: (part, weightings[index]) for index, part in enumerate(partitions)}
    retired = []
    for old, old_weighting in zip(previous.partitions, previous.list_weightings(), strict=False):
        new, weighting = current.get(old.identity, (old, None))
        if (new.block_list, new.negative_sampling_rate) != (
            old.block_list,
            old.negative_sampling_rate,
        ):
            return None
        if weighting != old_weighting:
            retired.append((old, old_weighting))
    row_count = sum(partition.summary.row_count for partition, _ in retired)
    return retired if 2 * row_count < previous.problem.row_count else None


def _list_weighted_summaries(
    partition: Partition, weighting: Weighting, interval_summaries: IntervalSummaries
) -> tuple[Sequence[RowSummary], list[float]]:
    """Return the summaries of the partition's rows that share a factor, and those factors."""
    if weighting.decay:
        return interval_summaries[partition.block_list], weighting.list_factors(partition)
    return [partition.summary], [weighting.scale]


def _require_two_classes(
    rows: _JobRows, weightings: Sequence[Weighting], class_labels: ClassLabels
) -> None:
    labels = set[float]()
    for partition, weighting in zip(rows.partitions, weightings, strict=True):
        parts, factors = _list_weighted_summaries(partition, weighting, rows.interval_summaries)
        for part, factor in zip(parts, factors, strict=True):
            if factor and part.row_count:
                labels |= {part.min_label, part.max_label}
    if len(labels) == 1 and labels.issubset(class_labels):
        raise InvalidInputError("the rows that have not expired have only one class")


def _summarize_partitions(
    partitions: Sequence[Partition],
    weightings: Sequence[Weighting],
    interval_summaries: IntervalSummaries,
    loss: Loss,
    class_labels: ClassLabels | None = None,
) -> tuple[RowSummary, ClassLabels | None]:
    """The result omits the features, which no weighting changes.

    A classification needs class_labels unless the summaries have the stored weights.
    Expired rows have the weight 0, but count in the sizes and bounds, because workers hold them.
    """
    class_labels = class_labels or find_partition_classes(partitions, loss)
    summaries = []
    for partition, weighting in zip(partitions, weightings, strict=True):
        parts, factors = _list_weighted_summaries(partition, weighting, interval_summaries)
        if (rate := partition.negative_sampling_rate) != 1:
            require_sampling_support(loss)
            assert class_labels
            parts = [
                add_sampling_offset(part, rate)
                if LOSS_PROPERTIES[loss].has_probabilities
                else correct_summary(part, class_labels, rate)
                for part in parts
            ]
        summaries += [scale_summary(*pair) for pair in zip(parts, factors, strict=True)]
    return merge_targets(summaries), class_labels


def _validate_warm_start(
    options: JobOptions, specification: FeatureSpecification, previous: WeightIndex
) -> None:
    owner = f"the certified version of model {options.model!r}"
    stored = previous.specification.restore_features()
    merge_specifications([(owner, stored), ("warm start", specification)])
    targets, previous_targets = specification.target_columns, previous.specification.target_columns
    if targets and previous_targets and targets.label_column != previous_targets.label_column:
        raise ConflictError(
            f"warm start with label_column={targets.label_column!r}, but {owner} has "
            f"label_column={previous_targets.label_column!r}; to change it, omit --warm-start"
        )
    if options.loss != previous.objective.loss:
        raise ConflictError(
            f"warm start with loss={options.loss}, but {owner} has loss={previous.objective.loss}"
        )
    if options.features is not None and options.features < previous.feature_count:
        raise ConflictError(
            f"warm start with features={options.features}, but {owner} has {previous.feature_count}"
        )
