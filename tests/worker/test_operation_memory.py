"""A worker's operations and jobs share one memory budget."""

import asyncio

import pytest

from dualgap.operations import audit_tasks
from dualgap.operations.worker_calls import run_operation
from dualgap.operations.worker_operations import AuditShard, AuditSplit
from dualgap.protocol import api
from dualgap.worker import row_store
from tests.coordinator.jobs.support import SmallCluster, count_row_bytes
from tests.coordinator.support import run_steps
from tests.simulation.history import History
from tests.storage.fakes import use_virtual_time
from tests.worker.support import create_store


async def hold_memory(operations, byte_count, events, name, **options):
    async with operations.reserve_memory(byte_count, **options):
        events.append(name)
        await asyncio.sleep(10)
        events.append(f"end of {name}")


@pytest.mark.parametrize(("fraction", "is_concurrent"), [(0.3, True), (0.6, False)])
@use_virtual_time
async def test_operations_run_together_only_if_they_fit(tmp_path, fraction, is_concurrent):
    store, _ = await create_store(tmp_path, True, 10)
    shared, events = store._shared, []
    byte_count = fraction * shared.memory_byte_count
    await asyncio.gather(*(hold_memory(shared.operations, byte_count, events, x) for x in "ab"))
    assert events[1] == ("b" if is_concurrent else "end of a")
    assert shared.operations.byte_count == 0


@use_virtual_time
async def test_operation_does_not_wait_for_one_that_needs_its_result(tmp_path):
    store, _ = await create_store(tmp_path, True, 10)
    operations, byte_count, events = store._shared.operations, store._shared.memory_byte_count, []
    async with operations.reserve_memory(byte_count, is_dependent=True), asyncio.timeout(60):
        other = asyncio.create_task(hold_memory(operations, 1, events, "a", is_dependent=True))
        asyncio.get_running_loop().call_later(2, operations.report_blocked_dependent)
        await hold_memory(operations, byte_count, events, "b", is_prerequisite=True)
    await other
    assert events == ["b", "end of b", "a", "end of a"]


@pytest.mark.parametrize("options", [{}, {"is_prerequisite": True}])
@use_virtual_time
async def test_operation_waits_for_one_that_does_not_need_its_result(tmp_path, options):
    store, _ = await create_store(tmp_path, True, 10)
    operations, byte_count, events = store._shared.operations, store._shared.memory_byte_count, []
    await asyncio.gather(
        hold_memory(operations, byte_count, events, "shard", is_dependent=True),
        hold_memory(operations, byte_count, events, "other", **options),
    )
    assert events == ["shard", "end of shard", "other", "end of other"]


def test_audit_shard_that_fills_the_memory_can_start_its_split(monkeypatch):
    """The worker has no result of the split, as after its restart."""
    cluster = SmallCluster(monkeypatch, {}, worker_count=1)
    client = cluster.simulation.client
    monkeypatch.setattr(audit_tasks, "estimate_shard_bytes", lambda _: 2**60)

    async def audit_shard():
        await cluster.submit_job("job", gap=0.01)
        await cluster.wait_for_state("certified")
        digest = (await client.send_request(api.GetVersion("model", "certified"))).manifest
        nodes = (await client.send_request(api.GetStatus())).nodes
        worker = next(node for node in nodes if node.role == "worker")
        request = AuditShard("shard", 0, ((worker, AuditSplit("split", digest, 0, 1, False)),))
        async with asyncio.timeout(20):
            assert await run_operation(client.network, [worker], request, 5.0)

    run_steps(cluster.simulation, audit_shard)


@use_virtual_time
async def test_step_waits_for_an_operation_that_has_its_memory_and_precedes_the_next(tmp_path):
    store, blocks = await create_store(tmp_path, True, 2)
    await store.load_rows(blocks)
    operations, events = store._shared.operations, []
    sizes = {"a": store._shared.memory_byte_count, "b": 1}
    tasks = [asyncio.create_task(hold_memory(operations, sizes[x], events, x)) for x in sizes]
    await asyncio.sleep(1)
    await store.require_step_memory()
    assert events == ["a", "end of a"]
    await asyncio.gather(*tasks)
    assert store.blocks


@use_virtual_time
async def test_running_job_numbers_its_features_again_only_after_the_operation(tmp_path):
    store, blocks = await create_store(tmp_path, True, 10)
    await store.load_rows(blocks)
    operations, events = store._shared.operations, []
    store.feature_bytes = byte_count = 0.6 * store._shared.memory_byte_count
    task = asyncio.create_task(hold_memory(operations, byte_count, events, "a"))
    await asyncio.sleep(1)
    assert store.feature_bytes == 0
    await store.require_step_memory()
    assert events == ["a", "end of a"]
    await task


@pytest.mark.parametrize(("fraction", "is_kept"), [(0.5, True), (1.0, False)])
@use_virtual_time
async def test_stopped_job_is_evicted_only_for_memory_that_is_needed(tmp_path, fraction, is_kept):
    store, blocks = await create_store(tmp_path, True, 2)
    await store.load_rows(blocks)
    store.has_stopped = lambda: True
    async with store._shared.operations.reserve_memory(fraction * store._shared.memory_byte_count):
        assert bool(store.blocks) == is_kept


@pytest.mark.parametrize(("worker_count", "state"), [(1, "failed"), (2, "certified")])
def test_worker_refuses_features_that_admission_has_underestimated(
    monkeypatch, worker_count, state
):
    """The features of the last worker exceed its memory with more than a third of the rows."""

    def estimate_feature_bytes(problem, counts, thread_count):
        is_small = asyncio.get_running_loop().name == f"worker-{worker_count - 1}"
        return is_small * 3 * memory_bytes * counts.nonzero_count / problem.nonzero_count

    memory_bytes = 100 * count_row_bytes("large")
    monkeypatch.setattr(row_store, "estimate_feature_bytes", estimate_feature_bytes)
    monkeypatch.setattr(History, "_check_job_result", lambda *_: None)  # It refuses failures.
    cluster = SmallCluster(monkeypatch, {"worker": memory_bytes}, worker_count=worker_count)

    async def run_job():
        await cluster.submit_job("job", gap=0.01)
        await cluster.wait_for_state(state)
        assert ("lack memory" in cluster.get_job().reason) == (state == "failed")

    cluster.simulation.run_scenario(run_job)
