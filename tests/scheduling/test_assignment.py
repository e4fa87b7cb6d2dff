from itertools import chain

import numpy as np
import pytest

from dualgap.checkpoints.duals import MIN_CHUNK_ROWS
from dualgap.coordinator.jobs.shard_pool import place_shards
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.scheduling.assignment import MAX_BACKUP_WORKER_COUNT, BlockAssignment
from dualgap.scheduling.history import WorkerHistory
from tests.scheduling.model import create_assignment, create_shares, create_table, load_targets

TABLE = create_table([200] * 40, np.linspace(2500, 25_000, 40).astype(int))


def compute_sample_errors(table, assignment, shares):
    """Return for each worker and partition the block count minus that of an equal sample."""
    sizes, total = np.bincount(table.partition_indices), sum(shares.values())
    return np.array(
        [
            np.bincount(table.partition_indices[list(block_ids)], minlength=len(sizes))
            - sizes * shares[worker_id] / total
            for worker_id, block_ids in assignment.owned_blocks.items()
        ]
    )


def count_blocks(loads):
    return sum(map(len, loads.values()))


@pytest.mark.parametrize("worker_count", [1, 7, 100, 1000])
def test_every_worker_gets_an_equal_sample_of_every_partition(worker_count):
    table = create_table([400] * 100, np.linspace(2500, 25_000, 100).astype(int))
    shares = create_shares(worker_count)
    assignment = create_assignment(table, shares)
    owned_ids = sorted(key for block_ids in assignment.owned_blocks.values() for key in block_ids)
    assert owned_ids == list(range(len(table)))
    assert np.abs(compute_sample_errors(table, assignment, shares)).max() <= 1
    costs = [assignment.get_fractions()[worker_id] for worker_id in shares]
    assert max(costs) <= 1.1 * min(costs)


def test_workers_sample_the_whole_of_a_sorted_file():
    assignment = create_assignment(create_table([1024]), create_shares(8))
    for block_ids in assignment.owned_blocks.values():
        assert np.abs(np.bincount(np.array(block_ids) // 128) - 16).max() <= 2


def test_samples_stay_equal_while_shares_keep_changing():
    shares, generator = create_shares(20), np.random.default_rng(0)
    assignment = create_assignment(TABLE, shares)
    for _ in range(100):
        shares = {worker_id: generator.uniform(0.6, 1.4) for worker_id in shares}
        load_targets(assignment, shares)
    # A random sample of 10 blocks from each partition would have a standard deviation of 3.
    assert compute_sample_errors(TABLE, assignment, shares).std() < 2


def test_only_the_surplus_of_a_slow_worker_moves_and_later_returns():
    shares = create_shares(20)
    assignment = create_assignment(TABLE, shares)
    before = assignment.owned_blocks
    assert not load_targets(assignment, shares | {"worker-0000": 0.97})
    loads = load_targets(assignment, shares | {"worker-0000": 0.5})
    assert count_blocks(loads) == pytest.approx(len(before["worker-0000"]) / 2, rel=0.1)
    returned_ids = load_targets(assignment, shares)["worker-0000"]
    assert len(set(returned_ids) - set(before["worker-0000"])) <= 0.1 * len(returned_ids)


def test_owner_keeps_a_block_until_its_target_has_loaded_it():
    assignment = create_assignment(TABLE, create_shares(3))
    before = assignment.owned_blocks
    assignment.update_targets(create_shares(4))
    assert assignment.start_load("worker-0003")
    assert assignment.owned_blocks == before
    assignment.remove_worker("worker-0003")
    assert (assignment.list_loaders(), assignment.count_unowned_blocks()) == ([], 0)


def test_all_survivors_share_the_blocks_of_a_removed_worker():
    shares = create_shares(10)
    assignment = create_assignment(TABLE, shares)
    lost_count = len(assignment.owned_blocks["worker-0000"])
    assignment.remove_worker("worker-0000")
    del shares["worker-0000"]
    assert assignment.count_unowned_blocks() == lost_count
    loads = load_targets(assignment, shares)
    assert (loads.keys(), count_blocks(loads)) == (shares.keys(), lost_count)


def test_others_take_the_batches_of_a_worker_that_loads_slowly():
    shares, assignment = create_shares(10), BlockAssignment(TABLE, ())
    assignment.update_targets(shares)
    first_batch = assignment.start_load("worker-0000")
    for _ in range(12):
        for worker_id in list(shares)[1:]:
            assignment.confirm_load(worker_id, assignment.start_load(worker_id))
        assignment.update_targets(shares)
    assert assignment.count_unowned_blocks() < 2.5 * len(first_batch) < len(TABLE) / 10 / 3


def test_job_starts_on_cached_blocks_before_a_new_worker_gets_any():
    before = create_assignment(TABLE, create_shares(9)).owned_blocks
    assignment = create_assignment(TABLE, create_shares(10), before.items())
    assert assignment.owned_blocks == before
    assert list(load_targets(assignment, create_shares(10))) == ["worker-0009"]


def test_job_keeps_the_last_owners_although_all_workers_have_all_blocks():
    shares = create_shares(8)
    before = create_assignment(TABLE, shares).owned_blocks
    copies = [(worker_id, range(len(TABLE))) for worker_id in shares]
    assert create_assignment(TABLE, shares, before.items(), copies).owned_blocks == before


def test_moved_window_loads_only_new_blocks_and_those_of_an_emptied_worker():
    old_table, table = create_table([200] * 40), create_table([200] * 40, first_key=400)
    shares, history = create_shares(10), WorkerHistory()
    workers = {key: NodeIdentity(key, "worker", key, "", "1") for key in shares}
    before = create_assignment(old_table, shares).owned_blocks
    history.record_placement(old_table, {workers[key]: ids for key, ids in before.items()})
    recorded = [(worker.node_id, ids) for worker, ids in history.find_blocks(table).items()]
    after = create_assignment(table, shares, recorded, copies=recorded[1:]).owned_blocks
    for worker_id in list(shares)[1:]:
        kept_ids = {key - 400 for key in before[worker_id] if key >= 400}
        assert kept_ids < set(after[worker_id])
    new_counts = [np.count_nonzero(np.array(ids) >= 7800) for ids in after.values()]
    assert new_counts == pytest.approx([20] * 10, abs=4)
    assert len(after["worker-0000"]) == pytest.approx((400 + 760) / 10, abs=2)


def test_divided_blocks_keep_their_owner():
    assignment = create_assignment(TABLE, create_shares(4))
    before = assignment.owned_blocks
    parts = assignment.divide_blocks(before["worker-0003"], create_shares(3))
    assert sorted(chain(*parts.values())) == list(before["worker-0003"])
    assert np.ptp([TABLE.row_counts[part].sum() for part in parts.values()]) <= 50_000
    assert (assignment.owned_blocks, assignment.list_loaders()) == (before, [])


def test_dropped_blocks_are_neither_owned_nor_loaded_again():
    shares = create_shares(4)
    assignment = create_assignment(TABLE, shares)
    assignment.drop_blocks(range(400))
    assert not load_targets(assignment, shares)
    assert assignment.count_unowned_blocks() == 0
    assert min(map(min, assignment.owned_blocks.values())) == 400


@pytest.mark.parametrize(
    ("current", "server_ids", "expected"),
    [("abc", "abcd", "abc"), ("abc", "acd", "adc"), ("abc", "ac", "aac"), ("aac", "abc", "abc")],
)
def test_shards_move_only_from_absent_or_overloaded_servers(current, server_ids, expected):
    assert place_shards(list(current), list(server_ids)) == list(expected)


def test_only_faster_workers_receive_the_surplus_of_a_slow_one():
    shares = create_shares(20)
    assignment = create_assignment(TABLE, shares)
    changes = {"worker-0000": 0.8, "worker-0001": 0.95, "worker-0002": 1.125, "worker-0003": 1.125}
    before, loads = assignment.owned_blocks, load_targets(assignment, shares | changes)
    assert count_blocks(loads) == pytest.approx(0.2 * len(before["worker-0000"]), rel=0.1)
    assert len(loads["worker-0002"] + loads["worker-0003"]) > 0.9 * count_blocks(loads)
    assert assignment.owned_blocks["worker-0001"] == before["worker-0001"]


def test_new_worker_gets_its_share_when_each_other_owes_less_than_a_block():
    assignment = create_assignment(create_table([100] * 40), create_shares(200))
    loads = load_targets(assignment, create_shares(201))
    assert list(loads) == ["worker-0200"]
    assert count_blocks(loads) == pytest.approx(20, abs=4)


def create_spare_copies(assignment, shares):
    spare_ids = assignment.plan_spare_copies(shares, seed=1)
    for worker_id, block_ids in spare_ids.items():
        assignment.add_copies(worker_id, block_ids)
    return spare_ids


def compute_cached_fraction(parts, spare_ids):
    cached_count = sum(np.isin(part, spare_ids[key]).sum() for key, part in parts.items())
    return cached_count / count_blocks(parts)


def count_ranges(block_ids, owned_ids):
    return 1 + np.count_nonzero(np.diff(np.searchsorted(owned_ids, sorted(block_ids))) > 1)


@pytest.mark.parametrize("worker_count", [2, 8, 64])
def test_each_block_has_one_spare_copy_from_which_others_finish_it(worker_count):
    shares = create_shares(worker_count)
    assignment = create_assignment(TABLE, shares)
    spare_ids, owned = create_spare_copies(assignment, shares), assignment.owned_blocks
    assert sorted(chain(*spare_ids.values())) == list(range(len(TABLE)))
    for worker_id, block_ids in spare_ids.items():
        assert set(block_ids).isdisjoint(owned[worker_id])
        row_count = TABLE.row_counts[block_ids].sum()
        assert row_count == pytest.approx(TABLE.row_counts.sum() / worker_count, rel=0.15)
    assert not assignment.plan_spare_copies(shares, seed=2)
    parts = assignment.divide_blocks(owned["worker-0001"], shares.keys() - {"worker-0001"})
    assert len(parts) == min(MAX_BACKUP_WORKER_COUNT, worker_count - 1)
    assert compute_cached_fraction(parts, spare_ids) > 0.9


@pytest.mark.parametrize("has_spare_copies", [False, True])
def test_backup_tasks_of_a_large_owner_have_long_runs_from_all_hours_of_day(has_spare_copies):
    table, shares = create_table([17 * 60] * 168, [13_000] * 168), create_shares(17)
    assignment = create_assignment(table, shares)
    if has_spare_copies:
        create_spare_copies(assignment, shares)
    owned_ids = assignment.owned_blocks["worker-0001"]
    parts = assignment.divide_blocks(owned_ids, shares.keys() - {"worker-0001"}).values()
    counts = np.array([np.bincount(table.partition_indices[ids] % 24, None, 24) for ids in parts])
    # One range for each task would give 1.2.
    assert counts.var() / counts.mean() ** 2 < 0.2
    assert all(len(ids) / count_ranges(ids, owned_ids) > 8 for ids in parts)


@pytest.mark.parametrize(
    ("worker_count", "lost_count", "min_fraction"), [(8, 1, 0.95), (8, 2, 0.8), (64, 16, 0.65)]
)
def test_blocks_of_lost_workers_go_to_their_spare_copies(worker_count, lost_count, min_fraction):
    shares = create_shares(worker_count)
    assignment = create_assignment(TABLE, shares)
    spare_ids = create_spare_copies(assignment, shares)
    for worker_id in create_shares(lost_count):
        assignment.remove_worker(worker_id)
        del shares[worker_id]
    assert compute_cached_fraction(load_targets(assignment, shares), spare_ids) > min_fraction
    assert max(assignment.get_fractions().values()) < 1.08 / len(shares)


@pytest.mark.parametrize("has_spare_copies", [False, True])
def test_survivor_reads_long_ranges_of_the_duals_of_a_lost_worker(has_spare_copies):
    shares = create_shares(8)
    assignment = create_assignment(TABLE, shares)
    if has_spare_copies:
        create_spare_copies(assignment, shares)
    owned_ids = assignment.owned_blocks["worker-0003"]
    assignment.remove_worker("worker-0003")
    del shares["worker-0003"]
    loads = load_targets(assignment, shares)
    for block_ids in map(list, loads.values()):
        mean_row_count = TABLE.row_counts[block_ids].sum() / count_ranges(block_ids, owned_ids)
        assert mean_row_count > 0.7 * MIN_CHUNK_ROWS


@pytest.mark.parametrize("has_disk", [False, True])
def test_returning_worker_restores_the_equal_samples(has_disk):
    shares = create_shares(8)
    assignment = create_assignment(TABLE, shares)
    owned_ids = assignment.owned_blocks["worker-0007"]
    assignment.remove_worker("worker-0007")
    load_targets(assignment, create_shares(7))
    assignment.add_copies("worker-0007", owned_ids if has_disk else [])
    (block_ids,) = load_targets(assignment, shares).values()
    assert compute_sample_errors(TABLE, assignment, shares).std() < 2
    assert np.isin(block_ids, owned_ids).mean() >= 0.95 * has_disk


def test_added_worker_loads_one_range_of_each_owner_and_most_partitions():
    assignment, shares = create_assignment(TABLE, create_shares(7)), create_shares(8)
    before = assignment.owned_blocks
    assignment.update_targets(shares)
    block_ids = set(assignment.start_load("worker-0007"))
    assert TABLE.row_counts[[*block_ids]].sum() == pytest.approx(
        TABLE.row_counts.sum() / 8, rel=0.02
    )
    assert max(count_ranges(block_ids.intersection(ids), ids) for ids in before.values()) <= 2
    assert np.count_nonzero(np.bincount(TABLE.partition_indices[[*block_ids]]) >= 10) >= 35


def test_samples_stay_nearly_equal_while_workers_are_added_and_lost():
    shares, generator = create_shares(8), np.random.default_rng(0)
    assignment = create_assignment(TABLE, shares)
    for index in range(100):
        if generator.uniform(4, 12) > len(shares):
            shares[f"added-{index}"] = 1.0
        else:
            assignment.remove_worker(worker_id := generator.choice(list(shares)))
            del shares[worker_id]
        load_targets(assignment, shares)
    assert compute_sample_errors(TABLE, assignment, shares).std() < 0.5 * 200 / len(shares)


def test_workers_that_are_added_to_a_single_one_get_equal_samples():
    assignment, shares = create_assignment(TABLE, create_shares(1)), create_shares(8)
    load_targets(assignment, shares)
    assert np.abs(compute_sample_errors(TABLE, assignment, shares)).max() <= 2


def test_only_a_share_of_zero_takes_the_blocks_of_a_worker():
    assignment = create_assignment(TABLE, create_shares(4))
    assert not load_targets(assignment, create_shares(3))
    load_targets(assignment, create_shares(3) | {"worker-0003": 0.0})
    assert assignment.owned_blocks.keys() == create_shares(3).keys()


@pytest.mark.parametrize("worker_count", [3, 100, 1000])
def test_worker_with_the_minimum_share_gets_and_keeps_blocks(worker_count):
    for first_count in worker_count - 1, worker_count:
        assignment = create_assignment(TABLE, create_shares(first_count))
        shares = create_shares(worker_count)
        shares[max(shares)] = assignment.compute_min_share(worker_count)
        load_targets(assignment, shares)
        assert max(shares) in assignment.owned_blocks


def test_blocks_that_leave_the_job_during_their_load_get_no_owner():
    assignment = BlockAssignment(create_table([4]), ())
    assignment.update_targets({"worker": 1.0})
    block_ids = assignment.start_load("worker")
    assignment.drop_blocks(block_ids)
    assignment.confirm_load("worker", block_ids)
    assert not assignment.owned_blocks
