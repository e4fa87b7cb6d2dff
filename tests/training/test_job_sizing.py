"""Shards, admission and certificates follow the features that occur, not the nominal dimension."""

from types import SimpleNamespace

import numpy as np
import pytest
import scipy.sparse
from msgspec.structs import replace

from dualgap.cluster.memory_limit import PROCESS_BYTES
from dualgap.errors import InvalidInputError
from dualgap.protocol.records import Dataset, JobOptions, Partition
from dualgap.rows.matrices import create_rows
from dualgap.rows.summary import summarize_rows
from dualgap.schema.specification import FeatureSpecification
from dualgap.training import memory, planning
from dualgap.training.planning import WarmStart, create_plan
from dualgap.worker.shared_rows import MAX_COPIED_FRACTION
from tests.known_issues import KnownIssueError, mark_known_issue

ROW_COUNT, ROW_LENGTH = 4000, 25
STORED_BYTES = 10**9


def create_partition(first_id, id_count, feature_count=2**30):
    """Its 100,000 entries cycle through id_count features, which are spread over all indices."""
    ids = first_id + np.arange(ROW_COUNT * ROW_LENGTH) % id_count
    offsets = np.arange(ROW_COUNT + 1) * ROW_LENGTH
    matrix = scipy.sparse.csr_matrix((np.ones(len(ids)), ids * 40503 % feature_count, offsets))
    summary = summarize_rows(create_rows(matrix, np.arange(ROW_COUNT) % 2))
    return Partition(f"{first_id}", f"{first_id}", "", summary, feature_count)


def plan_job(partitions, previous=None):
    options, specification = JobOptions("job", "model", ("rows",), l2=0.01), FeatureSpecification()
    start = None
    if previous:
        problem = previous.problem
        model = SimpleNamespace(
            specification=specification, objective=problem.objective, feature_count=1
        )
        start = WarmStart("weights", model, previous)
    return create_plan(options, {"rows": Dataset(specification, tuple(partitions))}, 64, start)


def admit_partitions(partitions, server_bytes, worker_bytes, worker_count=5, disk_bytes=None):
    servers = [SimpleNamespace(memory_byte_count=server_bytes)]
    workers = [
        SimpleNamespace(memory_byte_count=worker_bytes, disk_byte_count=disk_bytes, thread_count=1)
    ]
    summaries = [partition.summary for partition in partitions]
    memory.admit_job(
        plan_job(partitions).problem, summaries, STORED_BYTES, servers, workers * worker_count
    )


def test_problem_does_not_depend_on_the_nominal_dimension():
    small, large = (
        plan_job([create_partition(index, 20_000, count) for index in range(20)]).problem
        for count in (2**22, 2**30)
    )
    assert small.shard_count == large.shard_count == 2
    assert large.summation_error == pytest.approx(small.summation_error, rel=0.1)
    assert large.scales == small.scales


def test_servers_need_memory_for_the_features_that_occur():
    partitions = [create_partition(index, 20_000) for index in range(20)]
    required = memory.SERVER_BYTES_PER_COLUMN * 20_000
    admit_partitions(partitions, 1.2 * required, None)
    with pytest.raises(InvalidInputError, match=r"\d+ distinct features need .* servers have"):
        admit_partitions(partitions, 0.8 * required, None)


@pytest.mark.parametrize(("id_step", "column_count"), [(1, 100_000), (100_000, 200_000)])
def test_workers_need_memory_for_the_features_of_their_rows(id_step, column_count):
    partitions = [create_partition(index * id_step, 100_000) for index in range(8)]
    row_bytes = memory.estimate_dual_bytes(2 * ROW_COUNT)
    counts = memory.FeatureCounts(column_count, 0, 2 * ROW_COUNT * ROW_LENGTH)
    column_bytes = memory.estimate_feature_bytes(plan_job(partitions).problem, counts, 1)
    admit_partitions(partitions, None, row_bytes + 1.2 * column_bytes)
    with pytest.raises(InvalidInputError, match="workers have"):
        admit_partitions(partitions, None, row_bytes + 0.8 * column_bytes)


@pytest.mark.parametrize(
    ("sizes", "worker_count", "worker_bytes", "thread_count", "column_count", "row_bytes"),
    [
        ((8.4e9, 2**30, 1024, 0.0), 64, 31.7e9, 8, 2.8e8, 70),
        ((4e9, 5e7, 64, 0.0), 400, 3.4e9, 1, 2.2e7, 65),
        ((4e9, 5e7, 64, 1 / 4e9), 400, 3.4e9, 1, 2.2e7, 65),
    ],
)
def test_measured_layouts_keep_their_ranked_copies(
    sizes, worker_count, worker_bytes, thread_count, column_count, row_bytes
):
    row_count, feature_count, shard_count, l1 = sizes
    problem = plan_job([create_partition(0, 1000)]).problem
    problem = replace(
        problem,
        objective=replace(problem.objective, l1=l1),
        feature_count=feature_count,
        shard_count=shard_count,
    )
    row_count /= worker_count
    counts = memory.FeatureCounts(column_count, 13, 30 * row_count)
    feature_bytes = memory.estimate_feature_bytes(problem, counts, thread_count)
    resident_bytes = memory.compute_resident_bytes(worker_bytes, row_count, feature_bytes)
    assert row_bytes * row_count < MAX_COPIED_FRACTION * resident_bytes


def test_penalty_selection_is_refused_if_a_worker_cannot_load_its_model():
    partitions = [create_partition(index * 100_000, 100_000) for index in range(8)]
    problem = plan_job(partitions).problem
    model_bytes = memory.estimate_model_bytes(problem.feature_count, problem.column_count)
    worker = SimpleNamespace(memory_byte_count=model_bytes, disk_byte_count=None, thread_count=1)
    arguments = problem, [partition.summary for partition in partitions], 0, [], [worker] * 100
    memory.admit_job(*arguments)
    with pytest.raises(InvalidInputError, match="--validation-dataset"):
        memory.admit_job(*arguments, is_validated=True)


@pytest.mark.parametrize(("worker_count", "survivor_count"), [(1, 1), (3, 3), (10, 7)])
def test_rows_need_only_disk_space_also_after_a_loss_of_workers(worker_count, survivor_count):
    partitions, size = [create_partition(0, 1000)], STORED_BYTES / survivor_count
    admit_partitions(partitions, None, 0.1 * size, worker_count, 0.95 * size)
    with pytest.raises(InvalidInputError, match="GB of memory and disk"):
        admit_partitions(partitions, None, 0.1 * size, worker_count, 0.85 * size)


def test_sliding_window_keeps_its_shards_and_sums_while_its_estimate_changes():
    partitions = [create_partition(index * 10**5, 5000 + 500 * index) for index in range(16)]
    first = plan = plan_job(partitions[:10])
    for start in range(1, 7):
        plan = plan_job(window := partitions[start : start + 10], plan)
        assert plan.problem.keeps_sums
    assert plan.problem.column_count > 1.2 * first.problem.column_count
    assert plan.problem.shard_count == first.problem.shard_count
    assert plan_job(window).problem.shard_count > first.problem.shard_count


def test_warm_start_abandons_the_shards_of_a_nominal_dimension():
    partitions = [create_partition(index, 20_000) for index in range(4)]
    previous = plan_job(partitions)
    previous = replace(previous, problem=replace(previous.problem, shard_count=600))
    plan = plan_job(partitions, previous)
    assert (plan.problem.shard_count, plan.inherits_duals) == (2, True)


@pytest.mark.parametrize(
    ("column_count", "server_count", "expected_count"),
    [(2**24, 2, 16), (2**28, 32, 256), (2**29, 64, 256), (10**9, 128, 512), (2**31, 128, 1024)],
)
def test_shards_grow_before_they_become_numerous(column_count, server_count, expected_count):
    assert planning._count_shards(column_count, server_count) == expected_count


@mark_known_issue("default-workers-lack-memory-for-a-wide-index")
def test_seven_local_workers_with_four_gibibytes_hold_a_wide_index():
    partitions = [create_partition(index * 10**5, 10**5) for index in range(50)]
    counts = {"row_count": 80_000, "nonzero_count": 2_800_000}
    partitions = [replace(part, summary=replace(part.summary, **counts)) for part in partitions]
    try:
        admit_partitions(partitions, 2**32, 2**32 / 7 - PROCESS_BYTES, 7)
    except InvalidInputError as error:
        assert "the workers have" in str(error)
        raise KnownIssueError(str(error)) from error
