"""The check of a job on many datasets and partitions."""

import asyncio
import cProfile
import pstats
from unittest import mock

import pytest

from dualgap import create_job_options
from dualgap.coordinator import operations
from dualgap.errors import InvalidInputError
from dualgap.ingest import copies, job_overlaps
from dualgap.protocol.records import Dataset
from tests.ingest.memory_partitions import SPECIFICATION, MemoryPartitions


@pytest.fixture
def store():
    return MemoryPartitions()


def describe_overlap(store, *groups):
    datasets = {
        f"d{index}": Dataset(SPECIFICATION, tuple(item)) for index, item in enumerate(groups)
    }
    return asyncio.run(job_overlaps.describe_overlap(store, datasets))


def write_days(store, count, name_format, common_count):
    def list_keys(day):
        return [*range(common_count), *range(100 * day, 100 * day + 50 + day % 7)]

    days = range(1, count + 1)
    return [store.write_partition(name_format.format(day), list_keys(day)) for day in days]


@pytest.mark.parametrize("name_format", ["log", "log.{}", "day={}/part-0.csv"])
@pytest.mark.parametrize("common_count", [0, 1, 20])
@pytest.mark.parametrize("is_one_dataset", [False, True])
def test_check_is_linear_and_reads_nothing(
    store, monkeypatch, name_format, common_count, is_one_dataset
):
    async def run_inline(function, *arguments):  # The profiler sees only one thread.
        return function(*arguments)

    def count_calls(partitions):
        groups = [partitions] if is_one_dataset else [[shared, part] for part in partitions]
        profile = cProfile.Profile()
        assert not profile.runcall(describe_overlap, store, *groups)
        return pstats.Stats(profile).total_calls

    for module in copies, job_overlaps:
        monkeypatch.setattr(module, "run_blocking", run_inline)
    shared, *partitions = write_days(store, 401, name_format, common_count)
    assert count_calls(partitions) < 6 * count_calls(partitions[:100])
    assert store.read_block_count == 0


@pytest.mark.parametrize("row_count", [10, 45])
def test_prefix_among_many_partitions_is_found(store, row_count):
    partitions = write_days(store, 1500, "day-{}", 0)
    prefix = store.write_partition("copy", range(70_000, 70_000 + row_count))
    for groups in [partitions, [prefix]], [[*partitions, prefix]]:
        assert describe_overlap(store, *groups).startswith("copy: ")
        assert "'day-700'" in describe_overlap(store, *groups)


def test_sorted_files_with_a_common_start_are_compared_exactly(store):
    def write_export(key, count):
        return store.write_partition("export", [0] * 2000 + [key] * count)

    days = [[write_export(day, 2000)] for day in range(1, 7)]
    assert not describe_overlap(store, *days)
    for count in 1999, 2001, 7000:
        assert " d2 " in describe_overlap(store, *days, [write_export(3, count)])


def test_submission_checks_again_only_if_a_dataset_has_changed(monkeypatch):
    options, root = create_job_options("model", "logs"), mock.Mock(datasets={"logs": "first"})
    messages = "", "second", "third"
    monkeypatch.setattr(operations, "describe_overlap", mock.AsyncMock(side_effect=messages))
    refuse_overlaps = operations.Operations(mock.AsyncMock())._refuse_overlaps

    async def submit_jobs():
        await asyncio.gather(refuse_overlaps(root, options), refuse_overlaps(root, options))
        for digest in "second", "second", "third":
            with pytest.raises(InvalidInputError, match=digest):
                await refuse_overlaps(mock.Mock(datasets={"logs": digest}), options)

    asyncio.run(submit_jobs())


def test_refusal_tells_apart_partitions_with_equal_names_and_row_counts(store):
    original = store.write_partition("log", range(200))
    corrected = store.write_partition("log", [*range(199), 500])
    message = describe_overlap(store, [original, corrected])
    assert f"{original.identity}` (200 rows, partition 1 of 2)" in message
    assert f"{corrected.identity}` (200 rows, partition 2 of 2)" in message
