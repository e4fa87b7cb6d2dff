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
            (part < 100) != (part < changed_label_count),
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


@pytest.mark.parametrize("counts", [(1, 1), (4, 4), (4, 3), (1, 30), (30, 1)])
@pytest.mark.parametrize("changed_label_count", [1, 60])
def test_rerun_that_changes_some_rows_is_found(store, counts, changed_label_count):
    original = write_run(store, 1, counts[0])
    rerun = write_run(store, 1, counts[1], "b", changed_label_count)
    stored = [*write_run(store, 0, 3), *original, *write_run(store, 2, 3)]
    overlap = find_overlap(stored, [*rerun, *write_run(store, 3, 2)])
    assert overlap.partition in rerun and overlap.other in original
    assert "would count twice" in overlap.format_message()
    assert find_overlap(stored + rerun, write_run(store, 3, 2)) is None


def test_rerun_with_late_rows_is_found(store):
    keys = np.random.default_rng(0).permutation(5500)
    assert find_overlap(
        [store.write_partition("a", range(5000))], [store.write_partition("b", keys)]
    )


def test_first_file_of_a_rerun_is_found(store):
    assert find_overlap(write_run(store, 1, 4), write_run(store, 1, 3, "b")[:1])


@pytest.mark.parametrize("file_count", [2, 3, 40])
@pytest.mark.parametrize("distinct_count", [100, 500, 1000, 4000, 20_000])
def test_independent_files_with_recurring_rows_are_unrelated(store, file_count, distinct_count):
    keys = np.random.default_rng(distinct_count).integers(distinct_count, size=(file_count, 500))
    assert find_overlap([], [store.write_partition("hour", item) for item in keys]) is None


@pytest.mark.parametrize("distinct_count", [5, 60, 10**6])
def test_row_samples_do_not_depend_on_batches(store, monkeypatch, distinct_count):
    keys = np.random.default_rng(0).integers(distinct_count, size=3000)
    expected = store.write_partition("a", keys).row_identity
    monkeypatch.setattr(segments, "RUN_ROW_COUNT", 100)
    assert store.write_partition("a", keys).row_identity == expected


@mark_known_issue("reordered-rows-count-twice")
@pytest.mark.parametrize(("changed_label_count", "file_count"), [(600, 20), (0, 1)])
def test_rerun_with_few_equal_rows_in_each_file_is_found(store, changed_label_count, file_count):
    """It changes half of the rows, or only the first of its 20 files is imported."""
    original = [store.write_partition("a", range(HOUR_ROW_COUNT))]
    keys = np.random.default_rng(0).permutation(HOUR_ROW_COUNT).reshape(20, -1)[:file_count]
    rerun = [store.write_partition("b", item, item < changed_label_count) for item in keys]
    if not find_overlap(original, rerun):
        raise KnownIssueError("the rerun counts twice")


def test_same_features_with_other_labels_are_other_rows(store):
    rerun = write_run(store, 1, 2, "b", HOUR_ROW_COUNT)
    assert find_overlap(write_run(store, 1, 2), rerun) is None


def test_range_limit_bounds_the_files_of_a_run(store, monkeypatch):
    original, rerun = write_run(store, 1, 4), write_run(store, 1, 6, "b")
    for max_length, is_found in (6, True), (5, False):
        monkeypatch.setattr(reordered_rows, "MAX_RANGE_COUNT", 10 * max_length)
        assert bool(find_overlap(original, rerun).groups) == is_found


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
