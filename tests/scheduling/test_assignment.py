import numpy as np
import pytest

from dualgap.coordinator.jobs.shard_pool import place_shards
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.scheduling.assignment import BlockAssignment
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
    costs = [assignment.get_costs()[worker_id] for worker_id in shares]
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


def test_moved_window_loads_only_new_blocks_and_those_of_a_restarted_worker():
    old_table, table = create_table([200] * 40), create_table([200] * 40, first_key=400)
    shares, history = create_shares(10), WorkerHistory()
    workers = {key: NodeIdentity(key, "worker", key, "", "1") for key in shares}
    before = create_assignment(old_table, shares).owned_blocks
    for worker_id, block_ids in before.items():
        history.record_blocks(workers[worker_id], old_table.keys[list(block_ids)])
    workers["worker-0000"] = NodeIdentity("worker-0000", "worker", "", "", "2")
    after = create_assignment(table, shares, history.take_blocks(table, workers)).owned_blocks
    for worker_id in list(shares)[1:]:
        kept_ids = {key - 400 for key in before[worker_id] if key >= 400}
        assert kept_ids < set(after[worker_id])
    assert len(after["worker-0000"]) == pytest.approx((400 + 760) / 10, abs=2)


def test_lent_blocks_return_without_a_load():
    shares = create_shares(4)
    assignment = create_assignment(TABLE, shares)
    before = assignment.owned_blocks
    assignment.spread_blocks(before["worker-0003"], create_shares(3))
    assignment.confirm_load("worker-0000", assignment.start_load("worker-0000"))
    late_ids = assignment.start_load("worker-0001")
    assert assignment.owned_blocks != before
    assignment.return_blocks("worker-0003", before["worker-0003"])
    assignment.confirm_load("worker-0001", late_ids)
    assert assignment.owned_blocks == before
    assert not load_targets(assignment, shares)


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
    changes = {"worker-0000": 0.7, "worker-0001": 0.9, "worker-0002": 1.2, "worker-0003": 1.2}
    before, loads = assignment.owned_blocks, load_targets(assignment, shares | changes)
    assert count_blocks(loads) == pytest.approx(0.3 * len(before["worker-0000"]), rel=0.1)
    assert len(loads["worker-0002"] + loads["worker-0003"]) > 0.9 * count_blocks(loads)
    assert assignment.owned_blocks["worker-0001"] == before["worker-0001"]


def test_new_worker_gets_its_share_when_each_other_owes_less_than_a_block():
    assignment = create_assignment(create_table([100] * 40), create_shares(200))
    loads = load_targets(assignment, create_shares(201))
    assert list(loads) == ["worker-0200"]
    assert count_blocks(loads) == pytest.approx(20, abs=4)


def test_imbalance_counts_only_the_costs_beyond_the_tolerance():
    shares = create_shares(10)
    assignment = create_assignment(TABLE, shares)
    assert assignment.compute_imbalance(shares | {"worker-0000": 0.85}) == 0
    shares["worker-0000"] = 0.5
    assert assignment.compute_imbalance(shares) == pytest.approx(0.1 - 1.25 * 0.5 / 9.5, rel=0.05)


def test_lent_blocks_that_have_left_the_job_are_not_returned():
    assignment = create_assignment(create_table([4]), {"worker": 1.0})
    assignment.drop_blocks([2, 3])
    assignment.return_blocks("worker", [1, 2])
    assert assignment.owned_blocks == {"worker": (0, 1)}
