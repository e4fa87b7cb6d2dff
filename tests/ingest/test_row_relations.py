"""Equal partitions, prefixes and shared runs of rows."""

import asyncio
import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.ingest import segments
from dualgap.migrations import row_identities
from dualgap.protocol.duplicates import find_overlap
from dualgap.schema.specification import FeatureSpecification, TargetColumns
from tests.ingest.memory_partitions import SPECIFICATION, MemoryPartitions

LOG = list(range(900))
OTHER = list(range(1000, 1900))


@pytest.fixture
def store():
    return MemoryPartitions()


def test_equal_rows_are_found_without_a_read(store):
    files = [("a", LOG), ("b", [1]), ("c", LOG), ("d", [1]), ("e", OTHER), ("f", LOG)]
    partitions = [store.write_partition(*file) for file in files]
    assert store.find_copies(partitions[:1], partitions[1:]) == ({2: 0, 5: 0, 3: 1}, {})
    assert store.read_block_count == 0


@pytest.mark.parametrize("row_count", [8, 31, 33, 100, 101, 555, 899])
def test_prefix_is_found_under_any_name_with_one_block(store, row_count):
    shorter, longer = store.write_partition("a", LOG[:row_count]), store.write_partition("b", LOG)
    assert store.find_copies([shorter], [longer]).prefixes == {0: 1}
    assert store.read_block_count <= 1
    assert store.find_copies([longer], [shorter]).prefixes == {1: 0}
    assert store.find_copies([], [shorter, longer]).prefixes == {0: 1}
    assert store.find_copies([shorter, longer], []).prefixes == {}


def test_digests_continue_across_runs_and_segments(store, monkeypatch):
    expected = store.write_partition("a", LOG)
    monkeypatch.setattr(segments, "RUN_ROW_COUNT", 200)
    monkeypatch.setattr(segments, "MAX_SEGMENT_BYTES", 1)
    longer = store.write_partition("a", LOG)
    assert longer.block_list != expected.block_list
    assert longer.row_identity == expected.row_identity
    assert store.find_copies([longer], [store.write_partition("b", LOG[:750])]).prefixes == {1: 0}


@pytest.mark.parametrize("index", [0, 7, 40, 300, 598, 599])
def test_one_other_row_is_a_shared_run_and_no_prefix(store, index):
    shorter = store.write_partition("log", LOG[:600], np.arange(600) == index)
    longer = store.write_partition("log", LOG)
    assert store.find_copies([shorter], [longer]) == ({}, {})
    assert find_overlap([shorter], [longer])[:2] == (longer, shorter)


@pytest.mark.parametrize("row_count", [2, 20, 600, 900])
@pytest.mark.parametrize("is_terminated", [False, True])
def test_only_an_unterminated_last_row_is_not_compared(store, row_count, is_terminated):
    cut = store.write_partition("log", [*LOG[: row_count - 1], 5000], 0, int(not is_terminated))
    longer = store.write_partition("log", LOG)
    assert store.find_copies([longer], [cut]).prefixes == ({} if is_terminated else {1: 0})
    assert store.find_copies([cut], [longer]).prefixes == ({} if is_terminated else {0: 1})


def test_longer_of_two_unterminated_last_lines_is_kept(store):
    cut, longer = (store.write_partition("log", [*LOG, key], 0, key) for key in (5, 6))
    assert store.find_copies([longer], [cut]).prefixes == {1: 0}
    assert store.find_copies([cut], [longer]).prefixes == {0: 1}


def test_single_unterminated_row_is_compared(store):
    row, longer = store.write_partition("log", [7], 0, 5), store.write_partition("log", LOG)
    assert store.find_copies([row], [longer]).prefixes == {}


@pytest.mark.parametrize(
    ("names", "is_prefix"),
    [
        (("log", "log"), True),
        (("log", "log.1.gz"), True),
        (("log-20260101", "log"), True),
        (("log.1", "log.2"), False),
        (("hour-1", "hour-10"), False),
        (("logs", "logs.old/hour"), False),
    ],
)
def test_prefix_of_few_distinct_rows_needs_an_equal_or_extended_path(store, names, is_prefix):
    shorter, longer = map(store.write_partition, names, (LOG[:7], LOG))
    assert bool(store.find_copies([shorter], [longer]).prefixes) == is_prefix
    assert find_overlap([shorter], [longer]) is None


def test_long_prefix_of_a_log_with_two_distinct_rows_is_found(store):
    keys = np.random.default_rng(0).integers(2, size=3000)
    shorter, longer = store.write_partition("a", keys[:1000]), store.write_partition("b", keys)
    assert store.find_copies([shorter], [longer]).prefixes == {0: 1}


def test_appended_partitions_are_only_compared_for_equality(store):
    stored = store.write_partition("log", LOG[:600])
    new = [store.write_partition("log", keys, is_appended=True) for keys in (LOG, LOG[:600])]
    assert store.find_copies([stored], new) == ({2: 0}, {})
    assert find_overlap([stored], new[:1]) is None
    assert find_overlap(new[:1], [stored])
    assert find_overlap([stored, stored], [store.write_partition("log", OTHER)]) is None


def test_lost_rows_contain_no_prefix(store):
    shorter, longer = store.write_partition("a", LOG[:555]), store.write_partition("b", LOG)
    del store.blobs[longer.block_list]
    assert store.find_copies([longer], [shorter]) == ({}, {})


@pytest.mark.parametrize("seed", range(20))
def test_every_prefix_of_diverging_logs_is_found(store, seed):
    generator = random.Random(seed)
    logs = [LOG[: generator.choice([0, 10, 200])] + OTHER[index::4] for index in range(4)]
    files = [generator.choice(logs)[: generator.randint(8, 400)] for _ in range(25)]
    copies = store.find_copies([], list(map(store.write_partition, map(str, range(25)), files)))
    for index, keys in enumerate(files):
        has_longer = any(other[: len(keys)] == keys != other for other in files)
        assert copies.equal.get(index, index) == files.index(keys)
        assert (files.index(keys) in copies.prefixes) == has_longer
    for index, longer in copies.prefixes.items():
        assert files[longer][: len(files[index])] == files[index] and longer not in copies.prefixes


SHARED_RUNS = {
    "concatenation": (LOG, OTHER + LOG + [key + 2000 for key in OTHER]),
    "trimmed_start": (LOG[:600], LOG[300:]),
    "32_first_rows": (LOG, LOG[:32] + OTHER),
    "32_last_rows": (LOG, OTHER + LOG[-32:]),
    "32_rows_of_short_files": (LOG[:95], OTHER[:30] + LOG[40:72] + OTHER[30:60]),
    "repeated_rows": (np.repeat(LOG, 3), np.repeat(LOG, 3)[1000:]),
}


@pytest.mark.parametrize("files", SHARED_RUNS.values(), ids=SHARED_RUNS)
def test_shared_run_is_found_and_names_both_files(store, files):
    partitions = list(map(store.write_partition, ("first", "second"), files))
    message = find_overlap([], partitions).format_message()
    assert message.startswith("second: it shares a run of rows with 'first'")


HOURLY_LOGS = {
    "one_row": lambda generator, count: np.zeros(count, int),
    "two_rows": lambda generator, count: generator.integers(2, size=count),
    "ten_rows": lambda generator, count: generator.integers(10, size=count),
    "skewed": lambda generator, count: generator.zipf(3.0, count) % 1000,
    "sorted": lambda generator, count: np.sort(generator.integers(20, size=count)),
    "round_robin": lambda generator, count: (np.arange(count) + generator.integers(12)) % 12,
    "short_cycle": lambda generator, count: (np.arange(count) + generator.integers(5)) % 5,
    "health_checks": lambda generator, count: np.r_[
        [1, 2] * 40, generator.integers(99, size=count)
    ],
}


@pytest.mark.parametrize("generate_keys", HOURLY_LOGS.values(), ids=HOURLY_LOGS)
@pytest.mark.parametrize("row_count", [300, 3000])
def test_hourly_logs_with_repeated_rows_are_unrelated(store, generate_keys, row_count):
    generator, partitions = np.random.default_rng(row_count), []
    for hour in range(168):
        keys = generate_keys(generator, row_count + hour)
        partitions.append(
            store.write_partition(str(hour), keys, generator.random(len(keys)) < 0.05)
        )
    assert store.find_copies([], partitions) == ({}, {})
    assert find_overlap([], partitions) is None


@pytest.mark.parametrize("period", [5, 12, 100])
def test_cycle_of_features_with_rare_clicks_has_no_anchors(store, period):
    clicks = np.isin(np.arange(500), [200, 213, 227])
    assert not store.write_partition("log", np.arange(500) % period, clicks).row_identity.anchors


def test_same_features_need_other_target_columns_to_be_refused(store):
    def write_labels(name, label):
        specification = FeatureSpecification(target_columns=TargetColumns(name, None))
        return store.write_partition("log", LOG, label, specification=specification)

    clicks = write_labels("click", 0)
    assert find_overlap([clicks], [write_labels("click", 1)]) is None
    assert "--label-column" in find_overlap([clicks], [write_labels("sale", 1)]).format_message()
    earlier = replace(clicks, interval_row_counts=((0, 1), (3600, 1)))
    for start, is_found in (3600, True), (7200, False):
        later = replace(write_labels("sale", 1), interval_row_counts=((start, 2),))
        assert bool(find_overlap([earlier], [later])) == is_found


@pytest.mark.parametrize(
    ("invalid_row_count", "limit", "is_refused"),
    [(1, 900, True), (0, 900, False), (1, 1900, False)],
)
def test_filtered_partition_is_refused_beside_a_wider_one(
    store, invalid_row_count, limit, is_refused
):
    fields = {"invalid_row_count": invalid_row_count, "stated_feature_count": limit}
    partitions = [store.write_partition("a", LOG, **fields), store.write_partition("b", OTHER)]
    for stored, new in partitions, partitions[::-1]:
        overlap = find_overlap([stored], [new])
        assert bool(overlap) == is_refused
        assert not overlap or (overlap.partition == new and "--features 900" in overlap.reason)


def test_partition_of_an_earlier_release_gets_the_same_relations(store, monkeypatch):
    monkeypatch.setattr(row_identities, "BATCH_BYTE_COUNT", 200)
    written = store.write_partition("a", LOG)
    store.blobs[written.block_list] = replace(store.blobs[written.block_list], row_digests=())
    sketches = asyncio.run(row_identities.sketch_partition(store, SPECIFICATION, written))
    assert sketches == (written.row_identity, written.summary.feature_sketch)
    new = [store.write_partition("b", LOG[:count]) for count in (250, 555)]
    assert store.find_copies([written], new).prefixes == {1: 0, 2: 0}


def test_identity_of_a_large_partition_is_small(store):
    identity = store.write_partition("log", range(100_000)).row_identity
    assert len(msgspec.msgpack.encode(identity)) <= 1050
