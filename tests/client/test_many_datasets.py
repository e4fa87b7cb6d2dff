"""The search for overlapping partitions among many datasets."""

import asyncio
import itertools
import random
import time
import zlib
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.data.rows import Rows, slice_rows
from dualgap.data.specification import FeatureSpecification
from dualgap.data.summary import merge_summaries
from dualgap.ingest import overlaps, prefix_search
from dualgap.ingest.stored_rows import PrefixMatch, RowComparator
from dualgap.protocol.records import Partition
from tests.client.test_many_files import require_linear_call_count
from tests.known_issues import KnownIssueError, mark_known_issue

SUMMARY = replace(merge_summaries([]), nonzero_count=200)
COMMON_ROWS = " ".join(f"row{index}" for index in range(150))


def create_partition(name, rows):
    """Return a partition of release 0.2.0, whose block_list has a word for each complete row."""
    return Partition(rows, name, rows, replace(SUMMARY, row_count=len(rows.split()) + 1), 1)


def read_words(partition, start, stop):
    labels = np.array([zlib.crc32(word) for word in partition.block_list.encode().split()] + [0.0])
    offsets, indices = np.zeros(len(labels) + 1, np.int64), np.empty(0, np.int32)
    rows = Rows(offsets, indices, offsets, indices, np.empty(0), labels, np.ones(len(labels)))
    return slice_rows(rows, start, stop)


@pytest.fixture
def finder(monkeypatch):
    async def run_inline(function, *arguments):  # The profiler sees only one thread.
        return function(*arguments)

    async def map_row_ranges(_, function, ranges):
        return [function(read_words(*item)) for item in ranges]

    monkeypatch.setattr(overlaps, "run_blocking", run_inline)
    monkeypatch.setattr(prefix_search, "map_row_ranges", map_row_ranges)
    monkeypatch.setattr(RowComparator, "match_prefix", AsyncMock(return_value=PrefixMatch.EXACT))
    return overlaps.OverlapFinder(None)


@pytest.fixture
def find_overlap(finder):
    def search_without_cache(datasets):
        return asyncio.run(type(finder)(None).find_overlap(datasets, FeatureSpecification()))

    return search_without_cache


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


def test_partitions_of_one_dataset_are_no_overlap_between_datasets(find_overlap):
    datasets = create_datasets(20)
    datasets["day3"].append(create_partition("log", "a 3 grown"))
    assert find_overlap(datasets) is None


def test_search_within_a_dataset_is_linear(finder):
    def search_dataset(count):
        partitions = [create_partition("log", f"{COMMON_ROWS} {day}") for day in range(count)]
        search = type(finder)(None).find_internal_overlap
        assert asyncio.run(search({"logs": partitions}, FeatureSpecification())) is None

    require_linear_call_count(search_dataset)


def test_search_is_linear_in_the_rotation_count(finder):
    def search_rotations(count):
        partitions = [create_partition(f"log.{index}", f"a {index}") for index in range(count)]
        search = type(finder)(None).find_internal_overlap
        assert asyncio.run(search({"logs": partitions}, FeatureSpecification())) is None

    require_linear_call_count(search_rotations)


def test_file_with_skipped_rows_is_compared_only_with_wider_relatives():
    names = [f"log-2026010{day}" for day in range(1, 9)] + ["log", "other", "other.1"]
    partitions = [
        replace(
            create_partition(name, name),
            summary=replace(SUMMARY, row_count=2, feature_count=width),
            feature_count=width,
            invalid_row_count=int(name.startswith("log")),
        )
        for width, name in enumerate(names, 10)
    ]
    selection = overlaps._select_filtered_candidates({"logs": partitions})
    assert selection == (partitions[:8], [partitions[8]])


@pytest.fixture
def search_slow_servers(finder, monkeypatch):
    """Each search stalls at its fifth read of up to 256 partitions. The last two overlap."""

    async def map_row_ranges(_, function, ranges):
        read_counts[-1] += 1
        if read_counts[-1] > 4 and len(ranges) > 2:
            await asyncio.sleep(60)
        return [function(read_words(*item)) for item in ranges]

    def search_slow_servers(timeout):
        read_counts.append(0)
        search = finder.find_internal_overlap(
            {"logs": partitions}, FeatureSpecification(), time.monotonic() + timeout
        )
        return asyncio.run(asyncio.wait_for(search, 50))

    rows = [f"{index} a" for index in range(1500)] + [COMMON_ROWS, f"{COMMON_ROWS} grown"]
    partitions, read_counts = [create_partition("log", item) for item in rows], []
    monkeypatch.setattr(prefix_search, "map_row_ranges", map_row_ranges)
    return search_slow_servers


def test_search_among_many_partitions_ends_at_its_deadline_and_resumes(search_slow_servers):
    assert search_slow_servers(4.0) is None
    assert search_slow_servers(40.0).partition.block_list == COMMON_ROWS


@mark_known_issue("overlap-search-times-out-a-submission")
def test_overlap_among_many_partitions_is_found_after_the_deadline(search_slow_servers):
    if not search_slow_servers(0.0):
        raise KnownIssueError("150 rows count twice")


@pytest.mark.parametrize(("partition_count", "expected"), [(16, True), (17, False)])
def test_deadline_applies_to_fewer_partitions_if_they_are_large(partition_count, expected):
    part = replace(create_partition("log", "a"), summary=replace(SUMMARY, nonzero_count=10**9))
    search = overlaps._run_search(asyncio.sleep(0.01, True), [part] * partition_count, 0.0)
    assert bool(asyncio.run(search)) == expected


def test_search_among_few_partitions_ignores_its_deadline(finder):
    partitions = [create_partition("log", COMMON_ROWS + suffix) for suffix in ("", " grown")]
    partitions += [create_partition(f"part-{index}", f"a {index}") for index in range(2000)]
    search = finder.find_internal_overlap({"logs": partitions}, FeatureSpecification(), 0.0)
    assert asyncio.run(search).partition == partitions[0]


def test_search_that_ends_at_its_deadline_is_logged(search_slow_servers, caplog):
    assert search_slow_servers(0.0) is None
    assert "among 1502 partitions timed out" in caplog.text


@pytest.mark.parametrize("name_format", ["clicks-2026{:06}", "host{}/views.2"])
def test_rotation_in_another_dataset_is_found_after_the_deadline(finder, monkeypatch, name_format):
    async def map_row_ranges(_, function, ranges):
        await asyncio.sleep(0.001)
        return [function(read_words(*item)) for item in ranges]

    monkeypatch.setattr(prefix_search, "map_row_ranges", map_row_ranges)
    history = [create_partition(name_format.format(index), f"{index} a") for index in range(1100)]
    history.append(create_partition("views-20260101", "a b grown"))
    recent = [create_partition("clicks.1", "c d"), create_partition("views", "a b")]
    search = finder.find_overlap({"history": history, "recent": recent}, FeatureSpecification(), 0)
    assert asyncio.run(search) == ("history", history[-1], "recent", recent[-1])


def test_names_are_related_after_the_deadline(finder):
    partitions = [create_partition("log", COMMON_ROWS)]
    partitions += [create_partition("log-20260101", f"{COMMON_ROWS} grown")]
    partitions += [create_partition(f"part-{index}", f"a {index}") for index in range(2000)]
    search = finder.find_internal_overlap({"logs": partitions}, FeatureSpecification(), 0.0)
    assert asyncio.run(search).partition == partitions[0]


@pytest.mark.parametrize(
    "name",
    [
        "ad_copy.svm-20260101",
        "ad_copy.2026-01-01.svm",
        "ad_copy-2026-01-01T10:00:00Z.svm.gz",
        "ad_copy.svm~",
        "ad_copy_bak.svm",
    ],
)
def test_log_name_may_end_in_a_backup_suffix(finder, find_overlap, name):
    log, copy = (
        create_partition("ad_copy.svm", f"{COMMON_ROWS} a"),
        create_partition(name, COMMON_ROWS),
    )
    assert find_overlap({"first": [copy], "second": [log]})
    assert asyncio.run(finder.find_internal_overlap({"logs": [copy, log]}, FeatureSpecification()))


def test_search_among_datasets_is_linear_in_the_rotation_count(find_overlap):
    def search_rotations(count):
        partitions = [create_partition(f"log.{index}", f"a {index}") for index in range(count)]
        assert find_overlap({"first": partitions[::2], "second": partitions[1::2]}) is None

    require_linear_call_count(search_rotations)


@pytest.mark.parametrize("seed", range(10))
def test_search_yields_every_prefix(finder, seed):
    async def collect_pairs():
        pairs = finder._search.iterate_pairs(partitions, FeatureSpecification())
        return {pair async for pair in pairs}

    generator, files = random.Random(seed), ["a"]
    for _ in range(40):
        length = generator.choice([1, 15, 16, 17, 127, 128, 129, 1024, generator.randrange(1, 900)])
        suffix = "".join(generator.choice("ab") * generator.randrange(300) for _ in range(2))
        files.append((generator.choice(files) + "a" * generator.randrange(900))[:length] + suffix)
        files.append(generator.choice(files)[:length])
    files.sort(key=len)
    partitions = [create_partition("log", " ".join(file)) for file in files]
    pairs = itertools.combinations(range(len(files)), 2)
    expected = {
        (first, second) for first, second in pairs if files[second].startswith(files[first])
    }
    assert not expected - (found := asyncio.run(collect_pairs()))
    assert len(found - expected) <= len(files) // 2 + 1


def test_cache_is_evicted_only_when_it_is_full(finder, monkeypatch):
    asyncio.run(finder.find_overlap(create_datasets(20), FeatureSpecification()))
    finder.evict_full_cache()
    assert finder._search.cache_size == 20
    monkeypatch.setattr(overlaps, "MAX_CACHE_SIZE", 19)
    finder.evict_full_cache()
    assert not finder._search.cache_size


@pytest.mark.parametrize("name", ["log.0.svm-20260101", "log.0-20260101.svm.gz"])
def test_log_name_may_have_an_index_before_its_date(finder, find_overlap, name):
    log = create_partition("log.0.svm", COMMON_ROWS)
    copy = create_partition(name, f"{COMMON_ROWS} a")
    assert find_overlap({"first": [copy], "second": [log]})
    assert asyncio.run(finder.find_internal_overlap({"logs": [copy, log]}, FeatureSpecification()))
