"""Changes of one dataset cannot starve each other."""

import asyncio
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from dualgap import Client
from dualgap.client.session.connection import Connection
from dualgap.coordinator import dataset_queue
from dualgap.errors import StaleRequestError
from dualgap.protocol.api import AddPartitions, DeleteDataset
from dualgap.runtime.concurrency import get_loop_time
from tests.client.problems import create_problem
from tests.simulation.loop import Scheduler

ATTEMPT_LIMIT = 10


@pytest.mark.parametrize("competitor", ["import", "deletion"])
def test_import_commits_although_a_change_precedes_each_attempt(
    shared_cluster, shared_client, unique_name, monkeypatch, competitor
):
    call_coordinators, (matrix, labels) = Connection._call_coordinators, create_problem()
    identities = {
        factor: shared_client.import_matrix(unique_name, matrix * factor, labels).added[0].identity
        for factor in range(2, 2 + ATTEMPT_LIMIT)
    }
    futures = []

    def commit_competing_change(factor, identity):
        if competitor == "import":
            other_client.import_matrix(unique_name, matrix * -factor, labels)
        else:
            other_client.delete_dataset(unique_name, [identity])

    async def intercept_call(connection, request, *arguments):
        """The first change commits. The others have a second, unless the leader delays them."""
        if connection is shared_client._connection and isinstance(request, AddPartitions):
            assert identities, f"{ATTEMPT_LIMIT} attempts had a conflict"
            futures.append(executor.submit(commit_competing_change, *identities.popitem()))
            await asyncio.wait([asyncio.wrap_future(futures[-1])], timeout=1 if futures[1:] else 60)
        return await call_coordinators(connection, request, *arguments)

    monkeypatch.setattr(Connection, "_call_coordinators", intercept_call)
    with Client(shared_cluster.urls) as other_client, ThreadPoolExecutor(1) as executor:
        assert shared_client.import_matrix(unique_name, matrix, labels).added
        assert not any(future.result() for future in futures)
    change = len(futures) if competitor == "import" else -len(futures)
    assert len(shared_client.get_dataset(unique_name).partitions) == ATTEMPT_LIMIT + 1 + change


@pytest.mark.parametrize("is_repeated", [True, False])
def test_stale_command_stays_first_until_its_retry_or_the_timeout(monkeypatch, is_repeated):
    queue, admitted = dataset_queue.DatasetQueue(), []

    async def send_request(dataset, command_id, error=None):
        async with queue.admit_request(DeleteDataset(dataset, command_id=command_id)):
            admitted.append(command_id)
            if error:
                raise error

    async def send_requests():
        with pytest.raises(StaleRequestError):
            await send_request("logs", "stale", StaleRequestError())
        waiting = [asyncio.create_task(send_request("logs", name)) for name in ("second", "third")]
        await asyncio.sleep(0)
        await send_request("other", "unrelated")
        if is_repeated:
            await send_request("logs", "stale")
        await asyncio.wait_for(asyncio.gather(*waiting), 60)

    monkeypatch.setattr(dataset_queue, "RETRY_TIMEOUT", 600 if is_repeated else 0.1)
    asyncio.run(send_requests())
    assert admitted == ["stale", "unrelated", *["stale"] * is_repeated, "second", "third"]


def test_backlog_of_abandoned_commands_costs_one_timeout():
    queue = dataset_queue.DatasetQueue()

    async def send_stale_request(command_id):
        with pytest.raises(StaleRequestError):
            async with queue.admit_request(DeleteDataset("logs", command_id=command_id)):
                raise StaleRequestError

    async def send_requests():
        start_time = get_loop_time()
        await asyncio.gather(*(send_stale_request(f"command-{index}") for index in range(10)))
        return get_loop_time() - start_time

    seconds = Scheduler(random.Random(0), 0.0).run_coroutine(send_requests())
    assert dataset_queue.RETRY_TIMEOUT <= seconds < 2 * dataset_queue.RETRY_TIMEOUT
