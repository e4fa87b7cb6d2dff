"""Operations that a client polls on a worker."""

import asyncio
from types import SimpleNamespace

import pytest

from dualgap.errors import UnavailableError
from dualgap.operations.import_requests import ListWorkerFiles
from dualgap.operations.worker_calls import run_operation
from dualgap.worker import operations


@pytest.mark.parametrize("failure_count", [1, 20])
def test_slow_failure_is_retried_a_bounded_number_of_times(monkeypatch, failure_count):
    monkeypatch.setattr(operations, "POLL_SECONDS", 0.01)
    polled, start_count, has_replied = operations.PolledOperations(), 0, asyncio.Event()

    async def fail_after_one_poll(_):
        nonlocal start_count
        start_count += 1
        has_replied.clear()
        await has_replied.wait()
        if start_count <= failure_count:
            raise UnavailableError("the listing failed")
        return "listing"

    async def call_worker(address, request, timeout):
        reply = await polled.poll_operation(fail_after_one_poll, request)
        has_replied.set()
        return reply

    network, worker = SimpleNamespace(call=call_worker), SimpleNamespace(node_id="a", address="")
    operation = run_operation(
        network, [worker], ListWorkerFiles("id", (), worker.node_id), retry_timeout=3
    )
    if failure_count == 1:
        assert asyncio.run(operation) == "listing"
    else:
        with pytest.raises(UnavailableError, match="a: the listing failed"):
            asyncio.run(operation)
