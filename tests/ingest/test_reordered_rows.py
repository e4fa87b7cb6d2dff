"""Copies that share no long run of rows with their original."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.ingest import segments
from dualgap.ingest.job_overlaps import describe_overlap
from dualgap.protocol import reordered_rows
from dualgap.protocol.duplicates import find_overlap
from dualgap.protocol.records import Dataset
from tests.ingest.memory_partitions import SPECIFICATION, MemoryPartitions
from tests.known_issues import KnownIssueError, mark_known_issue

HOUR_ROW_COUNT = 1200


@pytest.fixture
def store():
    return MemoryPartitions()


def write_run(store, hour, file_count, run="a", changed_label_count=0):
    """Return the files of one run of the job that writes an hour's rows in a random order."""
    keys = np.random.default_rng([hour, ord(run)]).permutation(HOUR_ROW_COUNT)
    return [
        store.write_partition(
            f"hour={hour}/part-{index}-{run}.csv",
            part + hour * HOUR_ROW_COUNT,
            part < 100 + changed_label_count,
        )
        for index, part in enumerate(np.array_split(keys, file_count))
    ]


@pytest.mark.parametrize("counts", [(1, 1), (4, 4), (4, 3), (1, 200), (200, 1)])
def test_rerun_is_found_among_other_hours_in_any_division(store, counts):
    original, rerun = write_run(store, 1, counts[0]), write_run(store, 1, counts[1], "b")
    stored = [*write_run(store, 0, 3), *original, *write_run(store, 2, 3)]
    new = [*write_run(store, 3, 2), *rerun, *write_run(store, 4, 2)]
    assert find_overlap(stored, new).groups == (rerun, original)
    assert find_overlap([], stored + new).groups == (rerun, original)
    assert find_overlap(stored + rerun, new[:2]) is None


def test_runs_whose_names_alternate_are_found(store):
    original, rerun = write_run(store, 1, 4), write_run(store, 1, 3, "b")
    overlap = find_overlap([], sorted(original + rerun, key=lambda part: part.name))
    assert overlap.groups == (original, rerun)
    assert "it and 3 more files have the same 1200 rows as" in overlap.format_message()


@pytest.mark.parametrize("name_format", ["part-{}-{}.csv", "clicks-2026010505-{}-{}.csv"])
def test_late_rows_do_not_separate_a_file_from_its_run(store, name_format):
    partitions = [
        replace(
            part,
            name=name_format.format(index, run),
            interval_row_counts=((0, 1), (3600, 299))[index % 2 :],
        )
        for run, count in (("a", 4), ("b", 3))
        for index, part in enumerate(write_run(store, 1, count, run))
    ]
    assert find_overlap([], sorted(partitions, key=lambda part: part.name))


def test_rerun_is_found_when_its_last_file_arrives(store):
    original, rerun = write_run(store, 1, 2), write_run(store, 1, 3, "b")
    assert find_overlap(original + rerun[:2], rerun[2:]).groups == (rerun, original)


@mark_known_issue("reordered-rows-count-twice")
@pytest.mark.parametrize(
    ("row_count", "changed_label_count"), [(1201, 0), (1200, 1), (1200, 180), (400, 0)]
)
def test_rerun_that_changes_some_rows_is_found(store, row_count, changed_label_count):
    """It adds a row, changes labels, or only the first of its three files is imported."""
    original = store.write_partition("a", range(HOUR_ROW_COUNT))
    keys = np.random.default_rng(0).permutation(max(row_count, HOUR_ROW_COUNT))[:row_count]
    rerun = store.write_partition("b", keys, keys < changed_label_count)
    if not find_overlap([original], [rerun]):
        raise KnownIssueError("the rerun counts twice")


@pytest.mark.parametrize("file_count", [2, 3])
def test_imports_and_jobs_accept_tables_of_the_same_keys_with_rare_clicks(store, file_count):
    generator = np.random.default_rng(0)
    tables = [
        store.write_partition(
            f"{hour}.csv", generator.permutation(600), generator.random(600) < 0.03
        )
        for hour in range(file_count)
    ]
    assert find_overlap(tables[:-1], tables[-1:]) is None
    datasets = {"clicks": Dataset(SPECIFICATION, tuple(tables))}
    assert asyncio.run(describe_overlap(store, datasets)) == ""


def test_same_features_with_other_labels_are_other_rows(store):
    assert find_overlap(write_run(store, 1, 2), write_run(store, 1, 2, "b", 1)) is None


def test_range_limit_bounds_the_files_of_a_run(store, monkeypatch):
    original, rerun = write_run(store, 1, 4), write_run(store, 1, 6, "b")
    for max_length, is_found in (6, True), (5, False):
        monkeypatch.setattr(reordered_rows, "MAX_RANGE_COUNT", 10 * max_length)
        assert bool(find_overlap(original, rerun)) == is_found


@pytest.mark.parametrize("distinct_count", [2, 5, 31])
def test_equal_counts_of_few_distinct_rows_are_no_evidence(store, distinct_count):
    keys, generator = np.arange(93) % distinct_count, np.random.default_rng(0)
    hours = [store.write_partition(name, generator.permutation(keys)) for name in "ab"]
    assert find_overlap([], [*hours, *write_run(store, 1, 2)]) is None


def test_refusal_of_a_job_names_all_files_of_each_run(store):
    runs = {"first": write_run(store, 1, 2), "second": write_run(store, 1, 3, "b")}
    datasets = {name: Dataset(SPECIFICATION, tuple(run)) for name, run in runs.items()}
    message = asyncio.run(describe_overlap(store, datasets))
    for name, run in runs.items():
        selectors = " ".join(f"--partition {part.identity}" for part in run)
        assert f"`dualgap dataset delete {name} {selectors}` (1200 rows" in message


def test_start_that_repeats_the_end_of_a_large_file_is_found(store, monkeypatch):
    monkeypatch.setattr(segments, "RUN_ROW_COUNT", 100)
    stored = store.write_partition("a", range(20_000))
    for shared_count in range(268):
        new = store.write_partition("b", range(20_000 - shared_count, 20_400))
        assert bool(find_overlap([stored], [new])) == (shared_count >= 12), shared_count
        assert bool(find_overlap([new], [stored])) == (shared_count >= 12), shared_count


@pytest.mark.parametrize("key_count", [30, 60, 250])
def test_tables_of_the_same_keys_with_other_labels_are_unrelated(store, key_count):
    labels = np.random.default_rng(0).integers(2, size=(300, key_count))
    days = [store.write_partition("day", range(key_count), item) for item in labels]
    assert find_overlap([], days) is None
