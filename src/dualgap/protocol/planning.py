"""Validates a submitted job and fixes its problem."""

import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from dualgap.data.objective import resolve_objective
from dualgap.data.sampling import reweight_summary
from dualgap.data.specification import FeatureSpecification, require_same_specification
from dualgap.data.summary import RowSummary, merge_summaries
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.protocol.default_gap import NOMINAL_GAP, compute_default_gap
from dualgap.protocol.duplicates import remove_duplicates
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.manifest import Plan
from dualgap.protocol.records import Dataset, JobOptions, Partition
from dualgap.solver.problem import Problem, create_problem, limit_shard_count
from dualgap.solver.starting_fit import plan_warm_start

# Each shard costs every worker two calls per round, which a smaller shard would not repay.
MIN_SHARD_FEATURES = 16_384
# A lower bound. The peak, during the sweep, is about 350 bytes.
MIN_SERVER_BYTES_PER_FEATURE = 200


def create_plan(
    options: JobOptions,
    datasets: Mapping[str, Dataset],
    servers: Collection[NodeIdentity],
    previous: Plan | None,
) -> Plan:
    """previous is the plan of the warm start's source. A file in two datasets counts once."""
    specification = datasets[options.datasets[0]].specification
    for name, dataset in datasets.items():
        require_same_specification(
            dataset.specification, specification, f"dataset {name!r}", "the first dataset"
        )
    partitions = remove_duplicates(
        partition for dataset in datasets.values() for partition in dataset.partitions
    )
    if options.expected_partitions not in (None, len(partitions)):
        raise ConflictError(
            f"expected_partitions={options.expected_partitions}, "
            f"but the datasets have {len(partitions)} partitions"
        )
    if not any(partition.summary.row_count for partition in partitions):
        raise InvalidInputError(
            f"{partitions[0].name}: neither this file nor another has a row with a positive weight"
        )

    summary = _summarize_partitions(partitions, options)
    feature_count = options.features or max(1, *(part.feature_count for part in partitions))
    if feature_count < summary.feature_count:
        raise InvalidInputError(
            f"features={feature_count}, but the rows need {summary.feature_count} features"
        )
    shard_count = max(1, min(len(servers), math.ceil(feature_count / MIN_SHARD_FEATURES)))
    if previous is not None:
        _validate_warm_start(options, specification, previous)
        feature_count = max(feature_count, previous.problem.feature_count)
        # Pivots save more rounds than a warm start, which needs the previous number of shards.
        shard_count = previous.problem.shard_count
    shard_count = limit_shard_count(options.fit_intercept, summary, feature_count, shard_count)

    _require_memory(feature_count, servers)
    objective = resolve_objective(
        options.loss, options.l1, options.l2, options.fit_intercept, summary.weight_sum
    )
    previous_problem = previous.problem if previous else None

    def create_problem_for_gap(gap: float) -> Problem:
        return create_problem(
            objective, options.method, gap, summary, feature_count, shard_count, previous_problem
        )

    problem = create_problem_for_gap(options.gap or NOMINAL_GAP)
    if options.gap is None:
        problem = create_problem_for_gap(
            compute_default_gap(objective, summary, problem.constant_loss, problem.summation_error)
        )
    problem = plan_warm_start(problem, previous_problem)
    source = previous_problem if problem.is_warm else None
    # Every worker reads the plan, and none needs the profiles.
    partitions = tuple(
        replace(partition, summary=replace(partition.summary, profile=None))
        for partition in partitions
    )
    return Plan(options.job_id, problem, source, specification, partitions)


def _require_memory(feature_count: int, servers: Collection[NodeIdentity]) -> None:
    """A job outlives the servers that it exhausts, so it would stop each of them in turn."""
    required = MIN_SERVER_BYTES_PER_FEATURE * feature_count
    available = sum(server.memory_byte_count or math.inf for server in servers)
    if servers and required > available:
        raise InvalidInputError(
            f"{feature_count} features need more than {required / 1e9:.1f} GB of memory, but the "
            f"servers have {available / 1e9:.1f} GB; use smaller feature indices or more servers"
        )


def _summarize_partitions(partitions: tuple[Partition, ...], options: JobOptions) -> RowSummary:
    summary = merge_summaries(partition.summary for partition in partitions)
    if all(partition.negative_sampling_rate == 1 for partition in partitions):
        return summary
    if options.loss == "squared":
        raise InvalidInputError("a negative sampling rate needs loss=logistic or loss=hinge")
    return merge_summaries(
        reweight_summary(partition.summary, summary.min_label, partition.negative_sampling_rate)
        for partition in partitions
    )


def _validate_warm_start(
    options: JobOptions, specification: FeatureSpecification, previous: Plan
) -> None:
    owner = f"the certified version of model {options.model!r}"
    require_same_specification(specification, previous.specification, "warm start", owner)
    if options.loss != previous.problem.objective.loss:
        raise ConflictError(
            f"warm start with loss={options.loss}, "
            f"but {owner} has loss={previous.problem.objective.loss}"
        )
    if options.features is not None and options.features < previous.problem.feature_count:
        raise ConflictError(
            f"warm start with features={options.features}, "
            f"but {owner} has {previous.problem.feature_count}"
        )
