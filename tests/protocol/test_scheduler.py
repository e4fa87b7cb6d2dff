import random
from collections import Counter

import pytest

from dualgap.protocol.scheduler import BlockScheduler, place_shards
from tests.protocol.builders import run_steps

BLOCK_COUNT = 60


def confirm_loads(scheduler, loads):
    for worker_id, block_ids in loads.items():
        scheduler.confirm_load(worker_id, block_ids)


def create_scheduler(worker_ids, previous_owners=None, speeds=None, costs=(10,) * BLOCK_COUNT):
    """Return a scheduler whose blocks are all loaded."""
    cached_blocks = [(owner, [block_id]) for block_id, owner in (previous_owners or {}).items()]
    scheduler = BlockScheduler(costs, cached_blocks, speeds or {})
    for worker_id in worker_ids:
        scheduler.add_worker(worker_id)
    confirm_loads(scheduler, run_steps(scheduler.plan_unowned_blocks()))
    return scheduler


def list_owners(scheduler):
    return {block: owner for owner, blocks in scheduler.owned_blocks.items() for block in blocks}


def count_blocks(blocks_by_worker):
    return {worker_id: len(block_ids) for worker_id, block_ids in blocks_by_worker.items()}


@pytest.mark.parametrize(
    ("previous_owners", "speeds", "expected_counts"),
    [
        ({}, {}, {"a": 20, "b": 20, "c": 20}),
        ({}, {"a": 0.5}, {"a": 12, "b": 24, "c": 24}),
        (dict.fromkeys(range(BLOCK_COUNT), "a"), {}, {"a": 20, "b": 20, "c": 20}),
        (dict.fromkeys(range(BLOCK_COUNT), "absent"), {}, {"a": 20, "b": 20, "c": 20}),
    ],
)
def test_assignment_is_balanced_by_speed(previous_owners, speeds, expected_counts):
    scheduler = create_scheduler("abc", previous_owners, speeds)
    assert count_blocks(scheduler.owned_blocks) == pytest.approx(expected_counts, abs=1)
    assert run_steps(scheduler.plan_rebalance()) == {}


def test_each_worker_gets_blocks_of_every_partition():
    for block_ids in create_scheduler("abc").owned_blocks.values():
        assert {block_id // 6 for block_id in block_ids} == set(range(BLOCK_COUNT // 6))


@pytest.mark.parametrize("is_between_jobs", [False, True])
def test_partitions_stay_mixed_when_workers_are_added(is_between_jobs):
    costs, old_ids, new_ids = [10] * 1000, "abcdefgh", "ijklmnopqrst"
    scheduler = create_scheduler(old_ids, costs=costs)
    if is_between_jobs:
        scheduler = create_scheduler(old_ids + new_ids, list_owners(scheduler), costs=costs)
    else:
        for worker_id in new_ids:
            scheduler.add_worker(worker_id)
        confirm_loads(scheduler, run_steps(scheduler.plan_rebalance()))
    for block_ids in scheduler.owned_blocks.values():
        counts = Counter(block_id // 250 for block_id in block_ids)
        assert min(counts[quarter] for quarter in range(4)) >= len(block_ids) / 8


def test_no_block_moves_between_jobs_on_the_same_workers():
    costs = random.Random(0).choices(range(50, 150), k=1000)
    first = create_scheduler("abcdefgh", costs=costs)
    second = create_scheduler("abcdefgh", list_owners(first), costs=costs)
    assert second.owned_blocks == first.owned_blocks


def test_blocks_return_to_the_worker_that_caches_them():
    previous_owners = {block_id: "abc"[block_id // 20] for block_id in range(BLOCK_COUNT)}
    assert create_scheduler("abc", previous_owners).owned_blocks["b"] == tuple(range(20, 40))


def test_blocks_of_a_removed_worker_spread_over_all_survivors():
    scheduler = create_scheduler("abcde")
    expected_ids = sorted(scheduler.owned_blocks["a"])
    scheduler.remove_worker("a")
    loads = run_steps(scheduler.plan_unowned_blocks())
    assert count_blocks(loads) == dict.fromkeys("bcde", 3)
    assert sorted(set().union(*loads.values())) == expected_ids
    assert run_steps(scheduler.plan_unowned_blocks()) == {}
    assert scheduler.count_unowned_blocks() == len(expected_ids)


def test_old_owner_keeps_a_block_until_the_new_one_has_loaded_it():
    scheduler = create_scheduler("a")
    scheduler.add_worker("b")
    loads = run_steps(scheduler.plan_rebalance())
    assert count_blocks(scheduler.owned_blocks) == {"a": BLOCK_COUNT, "b": 0}
    confirm_loads(scheduler, loads)
    assert count_blocks(scheduler.owned_blocks) == pytest.approx({"a": 30, "b": 30}, abs=1)


@pytest.mark.parametrize("is_rebalancing", [False, True])
def test_unowned_blocks_do_not_wait_for_a_readmitted_worker(is_rebalancing):
    scheduler = create_scheduler("abcd")
    scheduler.remove_worker("a")
    confirm_loads(scheduler, run_steps(scheduler.plan_unowned_blocks()))
    scheduler.add_worker("a")
    if is_rebalancing:
        assert "a" in run_steps(scheduler.plan_rebalance())
    scheduler.remove_worker("b")
    loads = run_steps(scheduler.plan_unowned_blocks())
    assert loads.keys() == {"c", "d"}
    confirm_loads(scheduler, loads)
    assert scheduler.count_unowned_blocks() == 0


@pytest.mark.parametrize("seed", range(20))
def test_every_block_has_one_owner_after_random_events(seed):
    generator, scheduler, pending_loads = random.Random(seed), create_scheduler("abcde"), []
    for _ in range(200):
        worker_id = generator.choice("bcde")
        if worker_id not in scheduler.owned_blocks:
            scheduler.add_worker(worker_id)
        elif generator.random() < 0.2:
            scheduler.remove_worker(worker_id)
            pending_loads = [load for load in pending_loads if load[0] != worker_id]
        elif pending_loads:
            scheduler.confirm_load(*pending_loads.pop(generator.randrange(len(pending_loads))))
        elif not scheduler.count_unowned_blocks():
            pending_loads += run_steps(scheduler.plan_rebalance()).items()
        pending_loads += run_steps(scheduler.plan_unowned_blocks()).items()
        owned_ids = [block_id for blocks in scheduler.owned_blocks.values() for block_id in blocks]
        assert (
            len(set(owned_ids)) == len(owned_ids) == BLOCK_COUNT - scheduler.count_unowned_blocks()
        )
    for load in pending_loads:
        scheduler.confirm_load(*load)
    assert scheduler.count_unowned_blocks() == 0
    assert not scheduler.has_loads()


@pytest.mark.parametrize("seed", range(20))
def test_no_block_is_lost_when_workers_change_during_a_plan(seed):
    generator, scheduler, pending_loads = random.Random(seed), create_scheduler("abcde"), []

    def apply_random_event():
        worker_id = generator.choice("bcde")
        if generator.random() < 0.1 and pending_loads:
            scheduler.confirm_load(*pending_loads.pop(generator.randrange(len(pending_loads))))
        elif generator.random() < 0.05 and worker_id not in scheduler.owned_blocks:
            scheduler.add_worker(worker_id)
        elif generator.random() < 0.01 and worker_id in scheduler.owned_blocks:
            scheduler.remove_worker(worker_id)
            pending_loads[:] = [load for load in pending_loads if load[0] != worker_id]

    for _ in range(500):
        apply_random_event()
        create_plan = generator.choice([scheduler.plan_rebalance, scheduler.plan_unowned_blocks])
        pending_loads += run_steps(create_plan(), apply_random_event).items()
    for load in [*pending_loads, *run_steps(scheduler.plan_unowned_blocks()).items()]:
        scheduler.confirm_load(*load)
    assert sorted(sum(scheduler.owned_blocks.values(), ())) == list(range(BLOCK_COUNT))
    assert sum(map(scheduler.get_load, scheduler.owned_blocks)) == 10 * BLOCK_COUNT
    assert not scheduler.count_unowned_blocks() and not scheduler.has_loads()


def test_readmitted_worker_gets_the_blocks_that_it_caches():
    scheduler = create_scheduler("abcde")
    cached_ids = scheduler.owned_blocks["a"]
    scheduler.remove_worker("a")
    confirm_loads(scheduler, run_steps(scheduler.plan_unowned_blocks()))
    scheduler.add_worker("a")
    block_ids = run_steps(scheduler.plan_rebalance())["a"]
    assert set(block_ids) <= set(cached_ids) and len(block_ids) >= len(cached_ids) - 1


@pytest.mark.parametrize(
    ("current", "server_ids", "expected"),
    [
        ([None] * 3, "cba", "abc"),
        ([None] * 3, "a", "aaa"),
        ("cab", "abcd", "cab"),
        ("abc", "acd", "adc"),
        ("abc", "ac", "aac"),
        ("aac", "abc", "abc"),
    ],
)
def test_shards_move_only_from_absent_or_overloaded_servers(current, server_ids, expected):
    assert place_shards(list(current), list(server_ids)) == list(expected)


@pytest.mark.parametrize("first_new_id", [0, 2880])
def test_new_partition_is_mixed_although_one_worker_caches_nothing(first_new_id):
    worker_ids, new_ids = "abcdefghijklmnopqrst", set(range(first_new_id, first_new_id + 120))
    previous_owners = {key: worker_ids[key % 19] for key in range(3000) if key not in new_ids}
    scheduler = create_scheduler(worker_ids, previous_owners, costs=[10] * 3000)
    counts = [len(new_ids.intersection(blocks)) for blocks in scheduler.owned_blocks.values()]
    assert counts == pytest.approx([6] * 20, abs=1)


@pytest.mark.parametrize(("uncached_count", "expected_loader_count"), [(1, 50), (2, 52)])
def test_job_starts_without_very_few_uncached_workers(uncached_count, expected_loader_count):
    cached = {str(index): list(range(index, 5000, 50)) for index in range(50)}
    scheduler = BlockScheduler([10] * 5000, cached.items(), {})
    for index in range(50 + uncached_count):
        scheduler.add_worker(str(index))
    scheduler.postpone_uncached_workers()
    loads = run_steps(scheduler.plan_unowned_blocks())
    assert len(loads) == expected_loader_count
    assert (loads == cached) == (expected_loader_count == 50)
    confirm_loads(scheduler, loads)
    confirm_loads(scheduler, run_steps(scheduler.plan_rebalance()))
    assert all(scheduler.owned_blocks.values())
