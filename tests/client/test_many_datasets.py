"""The search for overlapping partitions among many datasets."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from dualgap.data.specification import FeatureSpecification
from dualgap.data.summary import merge_summaries
from dualgap.ingest import overlaps
from dualgap.ingest.stored_rows import PrefixMatch, RowComparator
from dualgap.protocol.records import Partition
from tests.client.test_many_files import require_linear_call_count

SUMMARY = replace(merge_summaries([]), row_count=200)


def create_partition(name, rows):
    """Return a partition of release 0.2.0, whose block_list has the digests of its first rows."""
    return Partition(rows, name, rows, SUMMARY, 1)


@pytest.fixture
def find_overlap(monkeypatch):
    async def run_inline(function, *arguments):  # The profiler sees only one thread.
        return function(*arguments)

    async def hash_first_rows(_, partition):
        return partition.block_list.split()

    monkeypatch.setattr(overlaps, "run_blocking", run_inline)
    monkeypatch.setattr(RowComparator, "hash_first_rows", hash_first_rows)
    monkeypatch.setattr(RowComparator, "match_prefix", AsyncMock(return_value=PrefixMatch.EXACT))
    finder = overlaps.OverlapFinder(None)
    return lambda datasets: asyncio.run(finder.find_overlap(datasets, FeatureSpecification()))


def create_datasets(count):
    shared = create_partition("log", "a shared")
    return {f"day{day}": [shared, create_partition("log", f"a {day}")] for day in range(count)}


def test_search_is_linear_in_the_dataset_count(find_overlap):
    def search_datasets(count):
        assert find_overlap(create_datasets(count)) is None

    require_linear_call_count(search_datasets)


@pytest.mark.parametrize(("name", "expected"), [("log", True), ("log.1.gz", True), ("b", False)])
def test_overlap_among_many_datasets_needs_a_related_name(find_overlap, name, expected):
    datasets, grown = create_datasets(20), create_partition(name, "a 3 grown")
    datasets["day17"].append(grown)
    overlap = "day3", datasets["day3"][1], "day17", grown
    assert find_overlap(datasets) == (overlap if expected else None)


def test_partitions_of_one_dataset_are_not_compared(find_overlap):
    datasets = create_datasets(20)
    datasets["day3"].append(create_partition("log", "a 3 grown"))
    assert find_overlap(datasets) is None
