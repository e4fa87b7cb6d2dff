"""Which jobs fit a cluster together, and which stopped ones its nodes retain."""

import pytest

from dualgap.membership.heartbeats import NodeIdentity
from dualgap.scheduling.admission import ClusterCapacity, JobDemand, Reservation
from dualgap.training.memory import select_evicted_jobs

MAIN = JobDemand(8_400_000_000, 270 * 10**9, 540 * 10**9, 2**30, 376e9)
SMALL = JobDemand(42_000_000, 1_350_000_000, 2_700_000_000, 27_000_000, 9.5e9)


def create_capacity(worker_count=64, slow_ids=()):
    workers = [
        NodeIdentity(f"w{index:02}", "worker", "", "", "", 32 * 10**9, thread_count=8)
        for index in range(worker_count)
    ]
    servers = [NodeIdentity(f"s{index}", "server", "", "", "", 8 * 10**9) for index in range(128)]
    return ClusterCapacity(workers, servers, slow_ids)


def test_24_small_models_fit_beside_the_main_job_at_the_target_size():
    capacity, running = create_capacity(), [Reservation(MAIN)]
    total_row_count = MAIN.row_count + 24 * SMALL.row_count
    for _ in range(24):
        count = capacity.count_workers(SMALL, total_row_count)
        running.append(capacity.place_job(SMALL, count, running))
        assert len(running[-1].worker_ids) == 6
    count = capacity.count_workers(MAIN, total_row_count)
    assert capacity.place_job(MAIN, count, running[1:]) == Reservation(MAIN)
    assert capacity.place_job(MAIN, count, running) == "memory: other jobs fill the servers"
    assert "the workers" in capacity.place_job(MAIN._replace(server_byte_count=0), count, running)


@pytest.mark.parametrize("worker_count", [0, 1, 2, 3, 64])
@pytest.mark.parametrize("demand", [MAIN, SMALL])
def test_job_that_is_alone_uses_all_workers(demand, worker_count):
    capacity = create_capacity(worker_count)
    count = capacity.count_workers(demand, demand.row_count)
    assert capacity.place_job(demand, count, []) == Reservation(demand)


def test_small_job_avoids_slow_and_busy_workers_and_then_prefers_its_own():
    capacity, demand = create_capacity(8, {"w00"}), SMALL._replace(previous_ids={"w01", "w07"})
    running = [Reservation(SMALL, ("w01", "w02"))]
    assert capacity.place_job(demand, 2, running).worker_ids == ("w07", "w03")


@pytest.mark.parametrize(
    ("required", "expected"), [(0, ["old"]), (25, ["new", "old"]), (45, ["large", "old"])]
)
def test_largest_stopped_job_is_evicted_last(required, expected):
    sizes = {"large": 60, "old": 20, "new": 20}
    assert select_evicted_jobs(sizes, required, 100) == expected
